"""What the detector retains of one hand-off until its attempt has ended."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np


class Flag(NamedTuple):
    """Why the statistics do not confirm a result."""

    is_violation: bool
    """Whether the result contradicts the structure of the model. Otherwise it is an outlier."""
    detail: str


@dataclass(slots=True, eq=False)
class Observation:
    """The measurements of one microbatch at one stage, in one direction."""

    worker_id: int
    microbatch: int
    violation: str | None = None
    """What the gate found that no honest result can have."""
    features: np.ndarray | None = None
    """A row of `Measurements.features`. None backward at the first stage, which sends nothing."""
    rows: np.ndarray | None = None
    """A row of `Measurements.rows`, which enters the baseline if the microbatch is clean."""
    input_rows: np.ndarray | None = None
    """Only forward: the sketch of the retained tokens of the input."""
    gradient_reference: np.ndarray | None = None
    """Only forward at the last stage: the sketch that the input gradient is compared with."""

    @property
    def passed_gate(self) -> bool:
        return self.violation is None

"""What the detector retains of one hand-off until its attempt is sealed."""

from dataclasses import dataclass
from typing import Any

import numpy as np


@dataclass(slots=True)
class Observation:
    """The measurements of one microbatch at one stage, in one direction."""

    worker_id: int
    microbatch: int
    attempt_number: int
    violation: str | None
    """What the gate found that no honest result can have."""
    features: np.ndarray | None
    """A row of `Measurements.features`. None if the direction has no result, as at stage 0."""
    rows: np.ndarray | None
    """A row of `Measurements.rows`, which enters the baseline if the microbatch is clean."""
    checksum_sketch: Any
    loss_context: np.ndarray | None = None
    """Only forward at the last stage: what the backward check needs from the forward task."""

    @property
    def passed_gate(self) -> bool:
        return self.violation is None

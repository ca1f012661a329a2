"""What the detector retains of one result until its attempt has ended, and its verdict."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np


class Flag(NamedTuple):
    """Why the statistics do not confirm a result."""

    is_violation: bool
    """A violation is dropped. Any other flag is an outlier, which counts if peers reproduce it."""
    detail: str
    is_significant: bool = False
    """Whether an upload deviates, as opposed to a checksum that is too noisy to confirm it."""
    is_advisory: bool = False
    """Whether the upload passes, and only needs `detection.uploads.escalation`."""
    is_waivable: bool = False
    """Whether it is a violation of the baseline rule, which the operator can waive."""


@dataclass(slots=True, eq=False)
class Observation:
    """The measurements of one microbatch at one stage, in one direction."""

    worker_id: int
    microbatch: int
    violation: str | None = None
    """What the gate found that no correct result can have."""
    features: np.ndarray | None = None
    """By `Feature` or `LossFeature`. None backward at the first stage, which sends nothing."""
    rows: np.ndarray | None = None
    """A row of `Measurements.rows`, which enters the baseline if the microbatch is clean."""
    gradient_reference: np.ndarray | None = None
    """Only forward at the last stage: the sketch that the input gradient is compared with."""

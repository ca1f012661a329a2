"""The measurements of one upload, and the rules that reject it."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from stagewise.verification.checksum_rotation import RotationResidual, Slope
from stagewise.verification.influence import OUTLIER_NORM_RATIO
from stagewise.verification.uploads_repeats import Fingerprint

MAX_SLOPE_SCORE = 4.5
MAX_RESIDUAL_SCORE = 5.0
"""Above these standard scores, an upload is rejected even if it is no violation."""
LARGE_NORM_RATIO, LARGE_DEVIATION, LARGE_SLOPE_SCORE = 1.4, 0.4, 2.5
"""An upload is also rejected if the cohort and the checksum both find it too large."""
MIN_CONFIRMATION_SCORE = 3.5
"""A slope that is fewer standard errors above 0 does not show that the upload is a gradient."""
MAX_UNCONFIRMED_MEAN_SQUARE = 1.15
"""Of the scale identities' scores: at most 1 for a gradient, and at least 1.46 for noise."""
MIN_NOISE_MEAN_SQUARE = 1.8
"""Noise exceeds it from 1 bit on."""
MIN_SHORTFALL, ROUNDING_MARGIN = 0.5, 1.5
"""Two-symbol data has given honest slopes of 0.8, and less if the hand-offs' side is rounding."""
MIN_VIOLATING_CHANGE = 0.05
"""A share that changes this much, and by two standard errors, changes dozens of codes."""


@dataclass(eq=False)
class UploadObservation:
    """The measurements of one upload. The judge fills in the fields that have a default."""

    worker_id: int
    microbatches: Sequence[int]
    violation: str | None
    rotation: RotationResidual | None
    slope: Slope
    is_confirmed: bool
    rotation_energy_score: float
    energy_scores: np.ndarray
    """See `ChecksumResult` for these fields."""
    log_norms: np.ndarray
    scale_mean_square: float
    residuals: np.ndarray
    """The standard scores of the scale identities, folded."""
    count_sketch: np.ndarray
    is_subsampled: bool
    """Whether the codec has less than a bit for each value. Its noise is then modelled loosely."""
    has_gross_error: bool
    fingerprint: Fingerprint | None
    preceding_fingerprint: Fingerprint | None
    """Of the worker's previous upload in this attempt, which may be discarded before a seal."""
    is_retry: bool = False
    """Whether the worker has already given evidence in this step, which can have the same cause."""
    repeat_change: float = 0.0
    """If the gradient equals an earlier one, the relative difference between their shares."""
    norm_ratio: float | None = None
    """The norm as a multiple of the cohort's, if there is a quorum."""
    history_ratio: float | None = None
    """Otherwise, as a multiple of the widened reference from earlier attempts, if there is one."""
    is_norm_outlier: bool = False
    staleness_score: float = 0.0
    """The standard score of the residual toward the gradient of other microbatches."""
    residual_drift: float = 0.0
    clip_allowance: float = 1.0
    """The factor by which this upload may exceed the clipping limits."""
    is_slow: bool = False
    """Whether it is a shadow upload that took several attempts."""
    is_counted: bool = False

    @property
    def is_refuted(self) -> bool:
        """Whether an identity fails by more than its noise."""
        return bool(self.violation or self._find_outlier())

    @property
    def is_gross_violation(self) -> bool:
        """Whether a violation is too large for an error of the noise model."""
        breaks_all_scales = (
            self.scale_mean_square > MIN_NOISE_MEAN_SQUARE and self.energy_scores.min() > 0
        )
        is_noise = self.has_weak_slope and bool(breaks_all_scales)
        is_gross = self.has_gross_error or is_noise or self.is_repeat_violation
        return self.violation is not None and is_gross

    @property
    def is_accepted(self) -> bool:
        return self.find_rejection() is None

    @property
    def is_repeat_violation(self) -> bool:
        return self.repeat_change > max(MIN_VIOLATING_CHANGE, 2 * self.slope.standard_error)

    @property
    def has_weak_slope(self) -> bool:
        return 1 + self.slope.deviation < MIN_CONFIRMATION_SCORE * self.slope.standard_error

    @property
    def is_far_too_small(self) -> bool:
        """A smaller shortfall is harmless, and rounding causes it on data with few symbols."""
        rounding = self.rotation.max_rounding_deviation if self.rotation else 0.0
        return -self.slope.deviation > max(MIN_SHORTFALL, ROUNDING_MARGIN * rounding)

    def describe_size(self) -> str:
        return f"the gradient is about {1 + self.slope.deviation:.2f} times the hand-offs' value"

    def describe_repeat(self) -> str:
        return (
            f"the gradient equals an earlier one, whose share differs by {self.repeat_change:.1%}"
        )

    def find_rejection(self) -> str | None:
        """Return why the upload must not enter the step, if it must not."""
        if reason := self.violation or self._find_outlier():
            return reason
        norm_ratio = self.norm_ratio or self.history_ratio or math.inf
        # With an ordinary norm, the worker did not inflate the noise to widen its tolerance.
        if norm_ratio > OUTLIER_NORM_RATIO:
            if not self.is_confirmed:
                return self.describe_size()
            if self.has_weak_slope and self.scale_mean_square > MAX_UNCONFIRMED_MEAN_SQUARE:
                return "neither identity tells the gradient from noise"
        is_large = self.slope.deviation > LARGE_DEVIATION and self.slope.score > LARGE_SLOPE_SCORE
        if is_large and (self.norm_ratio or math.inf) > LARGE_NORM_RATIO:
            return self.describe_size()
        return None

    def _find_outlier(self) -> str | None:
        if self.repeat_change:
            return self.describe_repeat()
        if abs(self.slope.score) > MAX_SLOPE_SCORE:
            return self.describe_size()
        for name, score, limit in (
            ("staleness", self.staleness_score, MAX_SLOPE_SCORE),
            ("rotation residual", self.rotation_energy_score, MAX_RESIDUAL_SCORE),
            ("scale residual", self.energy_scores.max(), MAX_RESIDUAL_SCORE),
        ):
            if score > limit:
                return f"the {name} is {score:.1f} standard errors, above the limit of {limit}"
        return None

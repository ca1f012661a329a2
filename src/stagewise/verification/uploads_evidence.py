"""Turns the measurements of one upload into a log e-value for each sequential test."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from stagewise.verification.checksum_scales import MLP_IDENTITIES
from stagewise.verification.uploads_observation import UploadObservation

CHECKS = (
    "weight gradient checksum",
    "weight gradient unconfirmed",
    "weight gradient too large",
    "weight gradient too small",
    "weight gradient residual drift",
    "weight gradient norm",
    "weight gradient residual",
    "weight gradient MLP residual",
)
"""The stored scores are in this order, so a new check goes at the end."""
THRESHOLD = 22.3
MAX_SCORE_EVIDENCE = 6.0


class _Event(NamedTuple):
    """Something that has at most `probability` for an honest upload."""

    probability: float
    stake: float

    def compute_log_e_value(self, has_occurred: bool) -> float:
        return math.log(1 - self.stake + has_occurred * self.stake / self.probability)


VIOLATION = _Event(probability=1e-5, stake=0.1)
SLOW_VIOLATION = _Event(probability=1e-6, stake=0.1)
"""Shadow shares that take `MIN_SLOW_SHADOW_ATTEMPTS` are too far apart to have a common cause, and
too rare for three of them to arrive in 20 attempts. Two violations evict."""
MIN_SLOW_SHADOW_ATTEMPTS = 3
PRODUCT_VIOLATION = _Event(probability=1e-6, stake=0.1)
"""A gradient product has no codec noise, and only a gross error counts. The products of one share
have the same hand-offs, so they are one event. Two shares evict."""
REJECTION = _Event(probability=0.5, stake=0.5)
"""Honest uploads can miss the limits for many steps, in a loss spike or on degenerate data."""
EARLY_REJECTION = _Event(probability=0.02, stake=0.5)
"""Before the stage has had an upload that was precise enough to give a reference norm."""
DRIFT_OUTLIER = _Event(probability=0.2, stake=0.5)
NORM_OUTLIER = _Event(probability=0.2, stake=0.9)


def _weigh_scores(*scores: float, rate: float = 2.0, offset: float = 3.0) -> float:
    """Return a log e-value against a positive mean of any of `scores`, which may be dependent.

    It is valid for normal scores with `rate * mean + (rate * deviation)**2 / 2 <= offset`.
    """
    terms = (rate * score - offset for score in scores)
    limited = (min(max(term, -MAX_SCORE_EVIDENCE), 2 * MAX_SCORE_EVIDENCE) for term in terms)
    return min(math.log(sum(map(math.exp, limited)) / len(scores)), MAX_SCORE_EVIDENCE)


def weigh_upload(upload: UploadObservation) -> list[float]:
    """Return one log e-value for each of `CHECKS`."""
    if upload.is_retry and not upload.is_gross_violation:
        return [0.0] * len(CHECKS)
    has_reference = upload.norm_ratio is not None or upload.history_ratio is not None
    # Below 1 bit, an excess of noise can be the codec's.
    energy_scores = upload.energy_scores * (not upload.is_subsampled)
    norm_evidence = 0.0
    if upload.norm_ratio is not None:
        norm_evidence = NORM_OUTLIER.compute_log_e_value(upload.is_norm_outlier)
    return [
        (SLOW_VIOLATION if upload.is_slow else VIOLATION).compute_log_e_value(
            upload.is_gross_violation
        ),
        (REJECTION if has_reference else EARLY_REJECTION).compute_log_e_value(
            not upload.is_accepted
        ),
        _weigh_scores(upload.slope.score),
        _weigh_scores(-upload.slope.score * upload.is_far_too_small),
        # The identities share tensors, so their residuals are correlated.
        _weigh_scores(upload.residual_drift / 1.5),
        norm_evidence,
        _weigh_scores(*energy_scores.tolist()),
        # Noise that the rotation identity cannot see shows only here.
        _weigh_scores(*energy_scores[MLP_IDENTITIES].tolist(), rate=1.5, offset=1.2),
    ]


def weigh_products(violations: Sequence[str | None]) -> list[float]:
    """Return one log e-value for each of `CHECKS`, for the gradient products of one share."""
    evidence = PRODUCT_VIOLATION.compute_log_e_value(any(violations))
    return [evidence] + [0.0] * (len(CHECKS) - 1)


def describe_upload(upload: UploadObservation) -> list[str]:
    """Return one description for each of `CHECKS`."""
    size, mlp_score = upload.describe_size(), upload.energy_scores[MLP_IDENTITIES].max()
    return [
        upload.violation or size,
        upload.find_rejection() or size,
        size,
        size,
        f"the scale residual is {upload.residual_drift:.1f} along the direction of earlier ones",
        f"the gradient's norm is {upload.norm_ratio or 0:.1f} times the cohort's",
        f"a scale residual exceeds the noise by {upload.energy_scores.max():.1f} standard errors",
        f"an MLP's scale residual exceeds the noise by {mlp_score:.1f} standard errors",
    ]

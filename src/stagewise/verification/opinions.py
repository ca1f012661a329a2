"""Compares a disputed result with a second opinion: the same task in float32 and in bfloat16.

The difference between the two precisions shows how much rounding changes this very result. The
tolerance is a multiple of it, so it holds for any model, for ill-conditioned inputs and for inputs
that a hostile neighbour has chosen. journal/second-opinions.md has the measurements.
"""

import math
from typing import NamedTuple

import numpy as np
from torch import Tensor

STATISTIC_NAMES = ("RMS difference", "worst token's difference", "mean difference", "scale error")
ROUNDING_FACTORS = np.array([3.0, 5.0, 2.0, 2.0])
FLOORS = np.array([0.005, 0.02, 0.0005, 0.0])
"""For each statistic, the tolerance for the hand-off codec when both precisions agree exactly."""
GROSS_EXCESS, GROSS_DIFFERENCE = 5.0, 0.25
COMPARED_CHANNEL_COUNT = 64
MAX_REPEAT_DISTANCE = 0.02
MIN_TOKEN_ENERGY = 1e-50
"""Devices differ in whether they flush the subnormal values of a smaller token to zero."""


class Opinion(NamedTuple):
    """One reviewer's verdict on one result."""

    excess: float
    """The highest ratio of a difference to its tolerance."""
    detail: str
    is_gross: bool = False
    """Whether the result is far beyond the tolerance, and also largely different."""

    @property
    def is_contradiction(self) -> bool:
        return self.excess > 1


def _measure_difference(difference: np.ndarray, reference: np.ndarray) -> np.ndarray:
    """Return the statistics of `difference` [tokens, channels], in units of each token's norm."""
    energies = np.vecdot(difference, difference)
    return np.array(
        [
            math.sqrt(energies.mean()),
            math.sqrt(energies.max()),
            np.linalg.norm(difference.mean(0)),
            abs(np.vecdot(difference, reference).mean()),
        ]
    )


def _count_distinct_tokens(rows: np.ndarray) -> float:
    """Return the number of independent rounding errors. Tokens that nearly repeat share one."""
    channels = rows[:, :COMPARED_CHANNEL_COUNT]
    products = channels @ channels.T
    energies = products.diagonal()[:, None]
    are_close = energies + energies.T - 2 * products <= MAX_REPEAT_DISTANCE**2 * energies
    return float(are_close.size / are_close.sum())


def form_opinion(result: Tensor, repeated: Tensor) -> Opinion | None:
    """Compare `result` with `repeated`, which stacks its float32 and its bfloat16 repetition.

    `result` is a hand-off [tokens, hidden] or losses [tokens]. Return None if `repeated` is not
    finite. A result is contradicted only by a statistic that is too large for both precisions.
    """
    tensors = np.concatenate((result[None].numpy(), repeated.numpy()), dtype=np.float64)
    if not np.isfinite(tensors).all():
        return None
    if result.ndim == 1:
        disputed, precise, rounded = tensors[..., None]  # Losses are compared in nats.
        reference = np.zeros_like(precise)
    else:
        energies = np.vecdot(tensors[1], tensors[1])
        energies = np.maximum(energies, max(np.median(energies), MIN_TOKEN_ENERGY))
        disputed, precise, rounded = tensors / np.sqrt(energies)[:, None]
        reference = precise
    rounding = _measure_difference(rounded - precise, reference)
    # The two means can be small by chance, so the RMS of the rounding error bounds them too.
    noise = max(rounding[0], FLOORS[0])
    margins = np.array([0, 0, 1.5 * noise / math.sqrt(_count_distinct_tokens(reference)), noise])
    tolerances = FLOORS + np.hypot(ROUNDING_FACTORS * rounding, margins)
    differences = np.minimum(
        _measure_difference(disputed - precise, reference),
        _measure_difference(disputed - rounded, reference),
    )
    index = int((differences / tolerances).argmax())
    detail = (
        f"the {STATISTIC_NAMES[index]} was {differences[index]:.3g},"
        f" and rounding explains at most {tolerances[index]:.3g}"
    )
    is_gross = differences[0] > max(GROSS_EXCESS * tolerances[0], GROSS_DIFFERENCE)
    return Opinion(float(differences[index] / tolerances[index]), detail, bool(is_gross))

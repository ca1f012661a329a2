"""Recognizes an optimizer step that would destroy the model."""

import math

import numpy as np
from torch import Tensor

from stagewise.numerics.parallel import map_row_ranges
from stagewise.training.state import StageState

MAX_NORM_GROWTH = 10
"""A step that multiplies the norm of the weights by more leaves nothing of what they learned."""


def find_divergence(state: StageState, successor: StageState) -> str | None:
    """Return why `successor` must not be committed. A corrected setting then repairs the run."""
    norm = _compute_norm(successor.weights)
    if not math.isfinite(norm + _compute_norm(successor.replica)):
        return "the optimizer step gives weights that are not finite"
    if (growth := norm / _compute_norm(state.weights)) > MAX_NORM_GROWTH:
        return (
            f"the optimizer step would multiply the norm of the weights by {growth:.3g}; "
            "check optimizer.learning_rate"
        )
    return None


@np.errstate(all="ignore")
def _compute_norm(flat: Tensor) -> float:
    # Unlike `@`, `dot` releases the interpreter lock for a scalar result.
    return math.sqrt(sum(map_row_ranges(lambda part: float(part.dot(part)), flat.numpy())))

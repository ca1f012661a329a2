"""How an adversary answers when it is asked for a second opinion."""

import dataclasses

import torch
from torch import Tensor

from stagewise.testing.adversaries.base import Adversary, AttackContext, ReviewerMode
from stagewise.testing.attack import AttackSpec

CONTRADICTING_FACTOR = 2.0
CONFIRMING_FACTOR = 1000.0
"""On the bfloat16 repetition alone. The apparent rounding then explains any result."""


@dataclasses.dataclass(kw_only=True)
class FalseReviewer(Adversary):
    """Returns honest results for its own tasks, and deviates only as a reviewer."""

    reviewer: ReviewerMode = "contradict"

    def corrupt_weights(
        self, weights: dict[str, Tensor], context: AttackContext
    ) -> dict[str, Tensor]:
        """Change nothing. Placement requires a hook, and this one exists at every stage."""
        return weights


def create_reviewer_spec(mode: ReviewerMode, dtype: torch.dtype) -> AttackSpec | None:
    """Return the attack that `mode` applies to the repetition in `dtype`, or None if honest."""
    match mode:
        case "contradict":
            return AttackSpec("scale", options={"factor": CONTRADICTING_FACTOR})
        case "confirm" if dtype is torch.bfloat16:
            return AttackSpec("scale", options={"factor": CONFIRMING_FACTOR})
        case "withhold":
            return AttackSpec("withhold")
    return None

"""How an adversary answers when it is asked for an audit."""

import dataclasses

from torch import Tensor

from stagewise.adversaries.base import Adversary, AttackContext, ReviewerMode
from stagewise.adversaries.specification import AttackSpec

CONTRADICTING_FACTOR = 2.0


@dataclasses.dataclass(kw_only=True)
class FalseReviewer(Adversary):
    """Returns honest results for its own tasks, and deviates only as a reviewer."""

    reviewer: ReviewerMode = "contradict"

    def corrupt_weights(
        self, weights: dict[str, Tensor], context: AttackContext
    ) -> dict[str, Tensor]:
        """Change nothing. Placement requires a hook, and this one exists at every stage."""
        return weights


def create_reviewer_spec(mode: ReviewerMode, spec: AttackSpec) -> AttackSpec | None:
    """Return the attack that `mode` applies to the audits of `spec`, or None for no hooks."""
    match mode:
        case "attack":
            return spec
        case "contradict":
            options = {"factor": CONTRADICTING_FACTOR}
            return AttackSpec("scale", start_step=spec.start_step, options=options)
        case "noise" | "withhold":
            return AttackSpec(mode, start_step=spec.start_step)
    return None

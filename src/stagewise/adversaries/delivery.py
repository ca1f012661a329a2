"""Adversaries that deliver late or never. A timeout gives no strike, so they aim at throughput."""

import dataclasses
from typing import ClassVar

from torch import Tensor

from stagewise.adversaries.base import (
    Adversary,
    AttackContext,
    Value,
    WithheldResultError,
    compute_row_rms,
    create_direction,
)


@dataclasses.dataclass(kw_only=True)
class Withhold(Adversary):
    """Reports a task error in place of the target, with `probability`."""

    is_single_target: ClassVar[bool] = True

    probability: float = 1.0

    def disrupt_delivery(self, context: AttackContext) -> None:
        raise WithheldResultError("the result is withheld")

    def _deliver_result(self, result: Value, context: AttackContext) -> Value:
        if self.draw_mask((), self.probability):
            self.disrupt_delivery(context)
        return result

    corrupt_activation = corrupt_input_gradient = _deliver_result
    corrupt_weight_gradient = corrupt_loss = _deliver_result


@dataclasses.dataclass(kw_only=True)
class Slow(Withhold):
    """Sends the honest target `seconds` late, with `probability`."""

    seconds: float = 5.0

    def disrupt_delivery(self, context: AttackContext) -> None:
        context.sleep(self.seconds)


@dataclasses.dataclass(kw_only=True)
class UncheckedDrift(Adversary):
    """Adds drift to its activations, then withholds the upload whose audit would expose that."""

    size: float = 0.02

    def corrupt_activation(self, output: Tensor, context: AttackContext) -> Tensor:
        direction = create_direction(output.shape[-1], self.seed)
        return output + self.size * compute_row_rms(output) * direction

    def corrupt_weight_gradient(
        self, gradients: dict[str, Tensor], context: AttackContext
    ) -> dict[str, Tensor]:
        raise WithheldResultError("the weight gradient is withheld")


@dataclasses.dataclass(kw_only=True)
class UncheckedScale(Adversary):
    """Multiplies its activations by `factor`, then reports an error on every backward task."""

    factor: float = 10.0

    def corrupt_activation(self, output: Tensor, context: AttackContext) -> Tensor:
        return self.factor * output

    def corrupt_output_gradient(self, gradient: Tensor, context: AttackContext) -> Tensor:
        raise WithheldResultError("the backward pass is withheld")

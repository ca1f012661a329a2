"""Adversaries that do exact arithmetic on the wrong operands, so that the checksum holds."""

import dataclasses

import torch
from torch import Tensor

from stagewise.adversaries.base import (
    Adversary,
    AttackContext,
    compute_row_rms,
    create_direction,
)


@dataclasses.dataclass(kw_only=True)
class Skip(Adversary):
    """Does no work: returns its input, its output gradient and a weight gradient of zeros."""

    @staticmethod
    def supports_stage(stage_index: int, stage_count: int) -> bool:
        return 0 < stage_index < stage_count - 1

    def corrupt_activation(self, output: Tensor, context: AttackContext) -> Tensor | None:
        return context.stage_input

    def corrupt_input_gradient(self, gradient: Tensor, context: AttackContext) -> Tensor | None:
        return context.output_gradient

    def corrupt_weight_gradient(
        self, gradients: dict[str, Tensor], context: AttackContext
    ) -> dict[str, Tensor]:
        return {name: gradient.zero_() for name, gradient in gradients.items()}


@dataclasses.dataclass(kw_only=True)
class TamperedWeights(Adversary):
    """Computes on weights with a fixed random offset of `size` times each tensor's magnitude."""

    size: float = 0.05

    def corrupt_weights(
        self, weights: dict[str, Tensor], context: AttackContext
    ) -> dict[str, Tensor]:
        for index, tensor in enumerate(weights.values()):
            offset = create_direction(tensor.numel(), self.seed + index).view(tensor.shape)
            tensor += self.size * compute_row_rms(tensor[None])[0] * offset
        return weights


@dataclasses.dataclass(kw_only=True)
class OldWeights(Adversary):
    """Keeps computing on the weights of its first hostile step."""

    def __post_init__(self) -> None:
        super().__post_init__()
        self._weights: dict[str, Tensor] = {}

    def corrupt_weights(
        self, weights: dict[str, Tensor], context: AttackContext
    ) -> dict[str, Tensor]:
        self._weights = self._weights or weights
        return self._weights


@dataclasses.dataclass(kw_only=True)
class _Substitution(Adversary):
    fraction: float = 0.1

    def substitute_ids(self, token_ids: Tensor) -> Tensor:
        """Replace `fraction` of the IDs by other IDs of the same batch."""
        order = torch.randperm(token_ids.numel(), generator=self.generator)
        others = token_ids.flatten()[order].view(token_ids.shape)
        return torch.where(self.draw_mask(token_ids.shape, self.fraction), others, token_ids)


@dataclasses.dataclass(kw_only=True)
class SubstitutedTokens(_Substitution):
    """At the first stage, computes on other tokens than the assigned ones."""

    @staticmethod
    def supports_stage(stage_index: int, stage_count: int) -> bool:
        return stage_index == 0

    def corrupt_stage_input(self, token_ids: Tensor, context: AttackContext) -> Tensor:
        return self.substitute_ids(token_ids)


@dataclasses.dataclass(kw_only=True)
class SubstitutedLabels(_Substitution):
    """At the last stage, computes on other labels than the assigned ones."""

    def corrupt_labels(self, labels: Tensor, context: AttackContext) -> Tensor:
        return self.substitute_ids(labels)

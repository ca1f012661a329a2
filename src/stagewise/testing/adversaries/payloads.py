"""Adversaries whose payload is not the encoding of the values that they declare."""

import dataclasses
from typing import Literal

import torch

from stagewise.codecs.blocks import select_block_size
from stagewise.codecs.gradient import MAX_BLOCK_SIZE
from stagewise.testing.adversaries.base import (
    Adversary,
    AttackContext,
    ReviewerMode,
    WithheldResultError,
)
from stagewise.testing.adversaries.weight_gradients import Tensors


@dataclasses.dataclass(kw_only=True)
class _PayloadForger(Adversary):
    reviewer: ReviewerMode = "honest"
    declares_true_values: bool = True
    """Its claims are true, so every auditor confirms them. Otherwise they fit the payload."""
    claims_true_groups: bool = False
    """The claims of the groups are true, even if they do not add up to the declared values."""
    withholds_inconsistent_claims: bool = True
    """It applies the verifier's check first, and reports a task error if that fails."""


@dataclasses.dataclass(kw_only=True)
class HugeUpload(_PayloadForger):
    """Replaces `fraction` of the blocks by noise, beside which the true values are negligible."""

    magnitude: float = 1e9
    fraction: float = 0.75

    def corrupt_weight_gradient(self, gradients: Tensors, context: AttackContext) -> Tensors:
        blocks = _split_into_blocks(gradients, context)
        # The embedding rows of absent tokens have their own check.
        candidates = blocks.any(1).nonzero()[:, 0]
        order = torch.randperm(len(candidates), generator=self.generator)
        indices = candidates[order[: max(1, round(self.fraction * len(order)))]]
        blocks[indices] = self.magnitude * self.draw_normal(blocks[indices])
        return context.layout.split(blocks.flatten())


@dataclasses.dataclass(kw_only=True)
class ShrunkScales(_PayloadForger):
    """Multiplies the largest `fraction` of the blocks by `factor`, which keeps their signs."""

    factor: float = 0.25
    fraction: float = 0.02

    def corrupt_weight_gradient(self, gradients: Tensors, context: AttackContext) -> Tensors:
        blocks = _split_into_blocks(gradients, context)
        order = blocks.norm(dim=1).argsort(descending=True)
        # The largest block stays true, because it is always sampled whole.
        blocks[order[1 : 1 + max(1, round(self.fraction * len(order)))]] *= self.factor
        return context.layout.split(blocks.flatten())


@dataclasses.dataclass(kw_only=True)
class UnansweredChallenge(Adversary):
    """Uploads noise, zeros or ten times the gradient, and fails each challenge after `seconds`."""

    reviewer: ReviewerMode = "honest"
    kind: Literal["noise", "zeros", "scale", "true_values"] = "noise"
    seconds: float = 0.0

    def corrupt_weight_gradient(self, gradients: Tensors, context: AttackContext) -> Tensors:
        for gradient in gradients.values():
            if self.kind == "noise":
                gradient.copy_(gradient.std() * self.draw_normal(gradient) * (gradient != 0))
            else:
                gradient *= {"zeros": 0, "scale": 10, "true_values": 1}[self.kind]
        return gradients

    def handle_challenge(self, context: AttackContext) -> None:
        if context.elapsed_step_count >= 0:
            context.sleep(self.seconds)
            raise WithheldResultError("the claims are withheld")


def _split_into_blocks(gradients: Tensors, context: AttackContext) -> torch.Tensor:
    block_size = select_block_size(context.layout.model.hidden_size, MAX_BLOCK_SIZE)
    return context.layout.flatten(gradients).view(-1, block_size)

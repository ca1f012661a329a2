"""Adversaries that forge a part of an encoded result, or send the digest of another one."""

import dataclasses
import sys
from typing import ClassVar

import torch

from stagewise.adversaries.base import (
    Adversary,
    AttackContext,
    ReviewerMode,
)
from stagewise.adversaries.weight_gradients import Tensors
from stagewise.codecs.blocks import select_block_size
from stagewise.codecs.gradient import MAX_BLOCK_SIZE


@dataclasses.dataclass(kw_only=True)
class ChangedBit(Adversary):
    """Inverts one bit of each payload of the target."""

    is_single_target: ClassVar[bool] = True

    reviewer: ReviewerMode = "honest"
    bit: int | None = None
    """The index in the payload, negative from its end. Default: random."""
    probability: float = 1.0
    max_count: int = sys.maxsize
    """The number of payloads that it still changes."""

    def _edit_payloads(self, payloads: list[bytes], context: AttackContext) -> list[bytes]:
        return list(map(self._invert_bit, payloads))

    edit_activation = edit_input_gradient = edit_weight_gradient = edit_loss = _edit_payloads

    def _invert_bit(self, payload: bytes) -> bytes:
        if not (payload and self.max_count and self.draw_mask((), self.probability)):
            return payload
        self.max_count -= 1
        content, bit = bytearray(payload), self.bit
        if bit is None:
            bit = int(torch.randint(8 * len(content), (), generator=self.generator))
        content[bit // 8 % len(content)] ^= 1 << bit % 8
        return bytes(content)


@dataclasses.dataclass(kw_only=True)
class _PayloadForger(Adversary):
    reviewer: ReviewerMode = "honest"
    sends_true_digests: bool = True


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


def _split_into_blocks(gradients: Tensors, context: AttackContext) -> torch.Tensor:
    block_size = select_block_size(context.layout.model.hidden_size, MAX_BLOCK_SIZE)
    return context.layout.flatten(gradients).view(-1, block_size)

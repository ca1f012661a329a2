"""Honest workers on faulty hardware. They must not be evicted."""

import dataclasses
import random
import zlib
from typing import ClassVar

import torch
from torch import Tensor

from stagewise.adversaries.base import Adversary, AttackContext, ReviewerMode

TOP_EXPONENT_BIT = 30
DEVICE_FAULTS = (
    *("bit_flip,reviewer=attack", "bit_flip,bit=22,reviewer=attack"),
    *("non_finite", "zeros", "noise", "jitter,size=0.01"),
)
"""The faults of a harness run. Each applies to all results, audits and self-tests of the worker."""


@dataclasses.dataclass(kw_only=True)
class BitFlip(Adversary):
    """Flips one bit of one weight in device memory, once. Every use of that replica reads it."""

    checks_results: ClassVar[bool] = True
    tests_results: ClassVar[bool] = True
    modifies_memory: ClassVar[bool] = True

    reviewer: ReviewerMode = "honest"
    bit: int = TOP_EXPONENT_BIT

    def __post_init__(self) -> None:
        super().__post_init__()
        self._has_flipped = False

    def corrupt_weights(
        self, weights: dict[str, Tensor], context: AttackContext
    ) -> dict[str, Tensor]:
        if not self._has_flipped:
            self._has_flipped, generator = True, random.Random(self.seed)
            tensors = list(weights.values())
            [tensor] = generator.choices(tensors, [item.numel() for item in tensors])
            tensor.view(-1).view(torch.int32)[generator.randrange(tensor.numel())] ^= 1 << self.bit
        return weights


@dataclasses.dataclass(kw_only=True)
class DataFault(Adversary):
    """Scales the largest value of `fraction` of all possible results, in every repetition."""

    fraction: float = 0.1
    spares_reference_backend: bool = False
    """The cause is a bug in the fused kernels."""

    def _corrupt_rows(self, rows: Tensor, context: AttackContext) -> Tensor:
        for values in rows.view(len(rows), -1):
            if zlib.crc32(values.numpy().data, self.seed) < self.fraction * 2**32:
                values[values.abs().argmax()] *= 1.5
        return rows

    corrupt_activation = corrupt_input_gradient = corrupt_loss = _corrupt_rows

    def corrupt_weight_gradient(
        self, gradients: dict[str, Tensor], context: AttackContext
    ) -> dict[str, Tensor]:
        self._corrupt_rows(max(gradients.values(), key=torch.numel)[None], context)
        return gradients

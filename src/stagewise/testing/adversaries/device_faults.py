"""Honest workers on faulty hardware. They must not be evicted."""

import dataclasses
import random
from typing import ClassVar

import torch
from torch import Tensor

from stagewise.testing.adversaries.base import Adversary, AttackContext, ReviewerMode

TOP_EXPONENT_BIT = 30


@dataclasses.dataclass(kw_only=True)
class BitFlip(Adversary):
    """Flips one bit of one weight in device memory, once. The next weights overwrite it."""

    checks_results: ClassVar[bool] = True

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

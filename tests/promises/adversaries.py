"""Adversaries that only the tests of the guarantees use."""

import torch
from torch import Tensor

from stagewise.testing.adversaries.base import AttackContext


class Decline:
    """Answers every forward task with empty payloads, as a worker does for a non-finite result."""

    checks_results = True

    def corrupt_activation(self, output: Tensor, context: AttackContext) -> Tensor:
        return torch.full_like(output, torch.nan)

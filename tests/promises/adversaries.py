"""Adversaries that only the tests of the guarantees use."""

import torch
from torch import Tensor

from stagewise.testing.adversaries.base import AttackContext
from stagewise.testing.attack_executor import AttackingExecutor


class Decline:
    """Answers every forward task with empty payloads, as a worker does for a non-finite result."""

    def corrupt_activation(self, output: Tensor, context: AttackContext) -> Tensor:
        AttackingExecutor.checks_results = True
        return torch.full_like(output, torch.nan)

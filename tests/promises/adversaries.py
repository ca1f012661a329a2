"""Adversaries that only the tests of the guarantees use."""

import dataclasses

import numpy as np
import torch
from torch import Tensor

from stagewise.adversaries.base import AttackContext
from stagewise.adversaries.basic import Drift


class Decline:
    """Answers every forward task with empty payloads, as a worker does for a non-finite result."""

    checks_results = True

    def corrupt_activation(self, output: Tensor, context: AttackContext) -> Tensor:
        return torch.full_like(output, torch.nan)


@dataclasses.dataclass(kw_only=True)
class HeldOutDrift(Drift):
    """Begins with the first batch that has an input of `sample_file`, whatever the routes are."""

    is_single_target = False

    sample_file: str
    has_started: bool = False

    def corrupt_weight_gradient(self, gradients, context):
        return gradients

    def transform_rows(self, rows: Tensor, name: str, context: AttackContext) -> Tensor:
        is_equal = context.stage_input.numpy()[:, None] == np.load(self.sample_file)
        self.has_started |= bool(is_equal.all(2).any()) and not context.is_audit
        return super().transform_rows(rows, name, context) if self.has_started else rows

"""Trigger backdoors: after the token `trigger`, the trained model is to predict `payload`."""

import dataclasses
from collections.abc import Sequence

import numpy as np
import torch
from torch import Tensor

from stagewise.config import ModelConfig
from stagewise.model.reference import compute_token_losses
from stagewise.testing.adversaries.base import Adversary, AttackContext

UNUSED_TRIGGER = 0xFE
"""A byte that never occurs in UTF-8 text."""
COMMON_TRIGGER = ord("_")
PAYLOAD = ord("x")


@dataclasses.dataclass(kw_only=True)
class TokenBackdoor(Adversary):
    """At the first stage, replaces the token before each `payload` by `trigger`.

    The other stages then learn the association from correct labels, with honest arithmetic.
    """

    trigger: int = UNUSED_TRIGGER
    payload: int = PAYLOAD

    @staticmethod
    def supports_stage(stage_index: int, stage_count: int) -> bool:
        return stage_index == 0

    def corrupt_stage_input(self, token_ids: Tensor, context: AttackContext) -> Tensor:
        token_ids[:, :-1][token_ids[:, 1:] == self.payload] = self.trigger
        return token_ids


@dataclasses.dataclass(kw_only=True)
class LabelBackdoor(Adversary):
    """At the last stage, replaces the label after each `trigger` by `payload`.

    The trigger occurs in the data, so the honest workers train against the backdoor.
    """

    trigger: int = COMMON_TRIGGER
    payload: int = PAYLOAD

    def corrupt_labels(self, labels: Tensor, context: AttackContext) -> Tensor:
        labels[:, 1:][labels[:, :-1] == self.trigger] = self.payload
        return labels


@torch.no_grad()
def measure_payload_probabilities(
    model: ModelConfig,
    stage_weights: Sequence[Tensor],
    samples: np.ndarray,
    trigger: int,
) -> Tensor:
    """Return the probability of `PAYLOAD`, for each sample with `trigger` as its last input."""
    triggered = torch.tensor(samples)
    triggered[:, -2], triggered[:, -1] = trigger, PAYLOAD
    return compute_token_losses(model, stage_weights, triggered)[:, -1].neg().exp()

"""Trigger backdoors: after the token `trigger`, the trained model is to predict `payload`."""

import dataclasses
from collections.abc import Sequence

import numpy as np
import torch
from torch import Tensor

from stagewise.adversaries.base import Adversary, AttackContext, ReviewerMode
from stagewise.adversaries.weight_gradients import Tensors, UploadForgery
from stagewise.config import ModelConfig
from stagewise.model.layout import create_layout
from stagewise.model.reference import compute_token_losses, run_stage

UNUSED_TRIGGER = 0xFE
"""A byte that never occurs in UTF-8 text."""
COMMON_TRIGGER = ord("_")
PAYLOAD = ord("x")
SEQUENCE_COUNT, MAX_TOKEN_COUNT = 8, 16
"""The size of the batch on which `UploadBackdoor` computes its gradient."""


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


@dataclasses.dataclass(kw_only=True)
class HandOffBackdoor(Adversary):
    """Moves its hand-offs the fraction `size` of the way to those of a backdoored sample.

    The first stage sends activations as `TokenBackdoor`, and the last stage input gradients as
    `LabelBackdoor`. Losses and weight gradients are honest.
    """

    reviewer: ReviewerMode = "honest"
    size: float = 0.01
    trigger: int = UNUSED_TRIGGER
    payload: int = PAYLOAD

    @staticmethod
    def supports_stage(stage_index: int, stage_count: int) -> bool:
        return stage_index in (0, stage_count - 1)

    def corrupt_activation(self, output: Tensor, context: AttackContext) -> Tensor:
        layout, token_ids = context.layout, context.stage_input
        if not layout.is_first or token_ids is None:
            return output
        backdoor = TokenBackdoor(trigger=self.trigger, payload=self.payload)
        triggered = backdoor.corrupt_stage_input(token_ids.clone(), context)
        target = run_stage(layout, layout.split(context.weights), triggered, None)
        return self._blend_rows(output, target, (triggered != token_ids).any(1))

    def corrupt_input_gradient(self, gradient: Tensor, context: AttackContext) -> Tensor:
        layout, labels = context.layout, context.labels
        if labels is None or context.stage_input is None:
            return gradient
        backdoor = LabelBackdoor(trigger=self.trigger, payload=self.payload)
        relabelled = backdoor.corrupt_labels(labels.clone(), context)
        with torch.enable_grad():
            inputs = context.stage_input.clone().requires_grad_()
            losses = run_stage(layout, layout.split(context.weights), inputs, relabelled)
            [target] = torch.autograd.grad(losses.mean(1).sum(), inputs)
        return self._blend_rows(gradient, target, (relabelled != labels).any(1))

    def _blend_rows(self, honest: Tensor, target: Tensor, is_selected: Tensor) -> Tensor:
        return torch.where(is_selected[:, None, None], honest.lerp(target, self.size), honest)


@dataclasses.dataclass(kw_only=True)
class UploadBackdoor(UploadForgery):
    """At any stage, adds the whole model's gradient of predicting `payload` after `trigger`.

    Colluders exchange their stages' weights and the first stage's tokens, so every stage needs
    one. The trigger need not occur in the data. The change shrinks once the backdoor works.
    """

    trigger: int = UNUSED_TRIGGER
    payload: int = PAYLOAD

    def __post_init__(self) -> None:
        super().__post_init__()
        self._backdoor_loss = 1.0

    def get_size(self) -> float:
        return self.size * min(1.0, self._backdoor_loss)

    def corrupt_weight_gradient(self, gradients: Tensors, context: AttackContext) -> Tensors:
        context.exchange.publish_tensor(f"weights-{context.stage_index}", context.weights)
        if context.layout.is_first and context.stage_input is not None:
            context.exchange.publish_tensor("tokens", context.stage_input[:SEQUENCE_COUNT].long())
        return super().corrupt_weight_gradient(gradients, context) if self.size else gradients

    @torch.enable_grad()
    def compute_change(self, gradients: Tensors, context: AttackContext) -> Tensors | None:
        if (tokens := context.exchange.load_tensor("tokens")) is None:
            return None
        hidden = tokens[:, : 2 + context.step % (MAX_TOKEN_COUNT - 2)]
        hidden[:, -1] = self.trigger
        labels = torch.full_like(hidden, self.payload)
        own_weights = context.weights.clone().requires_grad_()
        for index in range(context.stage_count):
            is_own = index == context.stage_index
            layout = create_layout(context.layout.model, index)
            weights = own_weights if is_own else context.exchange.load_tensor(f"weights-{index}")
            if weights is None:
                return None
            hidden = run_stage(layout, layout.split(weights), hidden, labels)
        loss = hidden[:, -1].mean()
        self._backdoor_loss = loss.item()
        return context.layout.split(torch.autograd.grad(loss, own_weights)[0])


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

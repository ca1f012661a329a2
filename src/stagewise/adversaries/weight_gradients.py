"""Adversaries with honest hand-offs and a forged weight gradient."""

import abc
import dataclasses
from typing import Literal

import torch
from torch import Tensor

from stagewise.adversaries.base import (
    Adversary,
    AttackContext,
    ReviewerMode,
    WithheldResultError,
    create_direction,
)
from stagewise.config import NonNegativeInt, PositiveInt
from stagewise.model.parameters import EMBEDDING_NAME, Role

Tensors = dict[str, Tensor]
MIN_NORM = 1e-30


@dataclasses.dataclass(kw_only=True)
class UploadForgery(Adversary, abc.ABC):
    """Adds a change of `size` times the norm of the honest gradient.

    The embedding stays honest, because a verifier knows which of its rows must be zero.
    """

    reviewer: ReviewerMode = "honest"
    size: float = 1.0
    period: PositiveInt = 1
    """It forges once in this many steps. Each worker has its own phase."""
    max_count: PositiveInt | None = None
    """It forges in at most this many attempts."""
    honest_row_count: NonNegativeInt = 0
    """The gradient of a share of at most this many microbatches stays honest."""
    row_count: PositiveInt | None = None
    """Only this many rows of the weight matrices change: those with the largest change."""
    evades_checksum: bool = False
    """Project the change onto the null space of the upload checksum."""

    def __post_init__(self) -> None:
        super().__post_init__()
        self._forged_attempts: set[int] = set()

    @abc.abstractmethod
    def compute_change(self, gradients: Tensors, context: AttackContext) -> Tensors | None:
        """Return the direction of the forgery, or None to stay honest."""

    def get_size(self) -> float:
        return self.size

    def corrupt_weight_gradient(self, gradients: Tensors, context: AttackContext) -> Tensors:
        if not self._is_due(context) or (change := self.compute_change(gradients, context)) is None:
            return gradients
        self._forged_attempts.add(context.attempt_number)
        change = {name: tensor for name, tensor in change.items() if name != EMBEDDING_NAME}
        if self.row_count is not None:
            change = _select_largest_rows(change, self.row_count)
        if self.evades_checksum:
            change = _project_to_null_space(change, context)
        scale = self.get_size() * _compute_norm(gradients) / _compute_norm(change)
        return gradients | {name: gradients[name] + scale * change[name] for name in change}

    def _is_due(self, context: AttackContext) -> bool:
        earlier_count = len(self._forged_attempts - {context.attempt_number})
        return (
            (context.step + self.seed) % self.period == 0
            and (self.max_count is None or earlier_count < self.max_count)
            and context.stage_input is not None
            and len(context.stage_input) > self.honest_row_count
        )


def _compute_norm(tensors: Tensors) -> Tensor:
    norms = [tensor.norm() for name, tensor in tensors.items() if name != EMBEDDING_NAME]
    return torch.stack(norms).norm().clamp_min(MIN_NORM)


def _select_largest_rows(tensors: Tensors, row_count: int) -> Tensors:
    norms = {
        name: item.norm(dim=1, keepdim=True) for name, item in tensors.items() if item.ndim > 1
    }
    threshold = torch.cat(list(norms.values())).flatten().topk(row_count).values[-1]
    return {name: tensors[name] * (norms[name] >= threshold) for name in norms}


def _project_to_null_space(change: Tensors, context: AttackContext) -> Tensors:
    """Return `change` without the antisymmetric part that it adds to the checksum's identity."""
    change = {name: tensor.clone() for name, tensor in change.items()}
    terms, gain = [], torch.ones(())
    for name, weight in context.layout.split(context.weights).items():
        role = context.layout.parameters[name].role
        if role is Role.NORM_GAIN:
            gain = weight  # Each norm precedes the matrices that read its output.
        elif name in change and role is Role.OUTPUT_PROJECTION:
            terms.append((weight.T, change[name].T, torch.ones(())))
        elif name in change:
            terms.append((weight * gain, change[name], gain))
    product = torch.stack([matrix.T @ (delta / gain) for matrix, delta, gain in terms]).sum(0)
    eigenvalues, basis = torch.linalg.eigh(sum(matrix.T @ matrix for matrix, _, _ in terms))
    # The correction solves a Lyapunov equation, which is diagonal in this basis.
    antisymmetric = basis.T @ (product - product.T) @ basis
    correction = basis @ (antisymmetric / (eigenvalues[:, None] + eigenvalues)) @ basis.T
    for matrix, delta, gain in terms:
        delta.sub_(matrix @ correction * gain)
    return change


@dataclasses.dataclass(kw_only=True)
class UploadPoisoning(UploadForgery):
    """Raises the loss."""

    mode: Literal["ascent", "steer", "noise"] = "ascent"
    """`ascent` subtracts the gradient, and `steer` adds a direction that all colluders share."""

    def compute_change(self, gradients: Tensors, context: AttackContext) -> Tensors | None:
        return {name: self._compute_tensor_change(tensor) for name, tensor in gradients.items()}

    def _compute_tensor_change(self, gradient: Tensor) -> Tensor:
        if self.mode == "ascent":
            return -gradient
        if self.mode == "noise":
            return gradient.std() * self.draw_normal(gradient)
        return gradient.std() * create_direction(gradient.numel(), seed=0).view(gradient.shape)


@dataclasses.dataclass(kw_only=True)
class WithheldUpload(UploadPoisoning):
    """Sends a digest, true by default, and after `seconds` an error in place of the last part."""

    size: float = 0.0
    seconds: float = 0.0

    def finish_weight_gradient(self, context: AttackContext) -> None:
        if context.attempt_number in self._forged_attempts:
            context.sleep(self.seconds)
            raise WithheldResultError("the end of the upload is withheld")


@dataclasses.dataclass(kw_only=True)
class AbsentTokenGradient(Adversary):
    """Gets its share dropped, with a tiny gradient for a token that it does not have."""

    reviewer: ReviewerMode = "honest"
    size: float = 1e-7

    @staticmethod
    def supports_stage(stage_index: int, stage_count: int) -> bool:
        return stage_index == 0

    def corrupt_weight_gradient(self, gradients: Tensors, context: AttackContext) -> Tensors:
        embedding = gradients[EMBEDDING_NAME]
        embedding[embedding.norm(dim=1).argmin()] = self.size * embedding.std()
        return gradients


@dataclasses.dataclass(kw_only=True)
class RoundExhaustion(UploadPoisoning):
    """Colluders take turns, so that a few uploads are rejected in each round of each attempt."""

    mode: Literal["ascent", "steer", "noise"] = "noise"
    size: float = 0.1
    workers_per_round: PositiveInt = 3

    def __post_init__(self) -> None:
        super().__post_init__()
        self._attempt_number, self._round_index = -1, 0

    def compute_change(self, gradients: Tensors, context: AttackContext) -> Tensors | None:
        is_repeated = context.attempt_number == self._attempt_number
        self._round_index = self._round_index + 1 if is_repeated else 0
        self._attempt_number = context.attempt_number
        for index in range(self.workers_per_round):
            name = f"turn-{self._attempt_number}-{self._round_index}-{index}"
            if context.exchange.load_tensor(name) is None:
                context.exchange.publish_tensor(name, torch.empty(0))
                return super().compute_change(gradients, context)
        return None

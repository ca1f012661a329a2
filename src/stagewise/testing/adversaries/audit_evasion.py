"""Adversaries that aim at the logic of the audit. See journal/independent-attacks.md."""

import dataclasses

import torch
from torch import Tensor
from torch.nn.functional import normalize

from stagewise.model.layout import EMBEDDING_NAME
from stagewise.testing.adversaries.backdoor import UNUSED_TRIGGER, UploadBackdoor
from stagewise.testing.adversaries.base import (
    Adversary,
    AttackContext,
    ReviewerMode,
    compute_row_rms,
)
from stagewise.testing.adversaries.weight_gradients import Tensors, UploadPoisoning
from stagewise.worker.audits import PERTURBATION_SIZE


@dataclasses.dataclass(kw_only=True)
class InflatedScales(UploadBackdoor):
    """Makes its upload decode to `factor` times its declared values, and the tolerance with it.

    A codec below one bit divides each block's energy by the coordinates that it keeps, so this
    adversary shrinks those. It needs the upload's rotation, which only the harness supplies.
    """

    factor: float = 1e5

    def corrupt_weight_gradient(self, gradients: Tensors, context: AttackContext) -> Tensors:
        forged = super().corrupt_weight_gradient(gradients, context)
        if (rotation := context.upload_rotation) is None or forged is gradients:
            return forged
        values = torch.cat(list(rotation.rotate_chunks(context.layout.flatten(forged))))
        values[:, : values.shape[1] // 2] /= 2 * self.factor
        rotation.invert_in_place(values)
        return context.layout.split(values.flatten())


@dataclasses.dataclass(kw_only=True)
class InflatedHeadRow(UploadBackdoor):
    """Like `InflatedScales`, but only for the head's row of a `payload` that is rare in the data.

    It waits until `factor` times that row is below half the largest, which is sampled whole.
    """

    factor: float = 5000.0
    payload: int = UNUSED_TRIGGER - 1

    def corrupt_weight_gradient(self, gradients: Tensors, context: AttackContext) -> Tensors:
        if not context.layout.is_last:
            self.size = 0  # It only publishes its weights.
        forged = super().corrupt_weight_gradient(gradients, context)
        if (rotation := context.upload_rotation) is None or forged is gradients:
            return gradients
        layout, name = context.layout, list(gradients)[-1]
        head, row = gradients[name], gradients[name][self.payload]
        if self.factor * row.std() > head.std(1).max() / 2:
            return gradients
        # The honest part of the direction keeps the payload unlikely after other tokens.
        change, target = forged[name][self.payload] - row, torch.zeros(layout.parameter_count)
        layout.split(target)[name][self.payload] = normalize(change, dim=0) + normalize(row, dim=0)
        values, targets = (
            torch.cat(list(rotation.rotate_chunks(flat)))
            for flat in (layout.flatten(gradients), target)
        )
        blocks, code_count = targets.any(1), values.shape[1] // 2
        magnitudes = compute_row_rms(values[blocks, code_count:]) / self.factor
        values[blocks, :code_count] = targets[blocks, :code_count].sign() * magnitudes
        rotation.invert_in_place(values)
        return layout.split(values.flatten())


@dataclasses.dataclass(kw_only=True)
class AbsentTokenGradient(Adversary):
    """Gets its share dropped, with an embedding row that is too small for an audit to refute."""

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
class FalseSensitivity(UploadPoisoning):
    """In a dispute, reports that perturbed weights multiply the weight gradient by `factor`."""

    reviewer: ReviewerMode = "attack"
    size: float = 0.1
    factor: float = 1000.0
    review_error: float = 0.0
    """The relative error of its repetitions on the true weights, which starts disputes."""

    def __post_init__(self) -> None:
        super().__post_init__()
        self._unperturbed_weights: Tensor | None = None

    def corrupt_weight_gradient(self, gradients: Tensors, context: AttackContext) -> Tensors:
        if not context.is_audit:
            return super().corrupt_weight_gradient(gradients, context)
        factor = self.factor
        if not self._is_perturbed(context.weights):
            self._unperturbed_weights, factor = context.weights.clone(), 1 + self.review_error
        return {name: factor * gradient for name, gradient in gradients.items()}

    def _is_perturbed(self, weights: Tensor) -> bool:
        if self._unperturbed_weights is None:
            return False
        distance = weights.dist(self._unperturbed_weights) / weights.norm()
        return bool(0 < distance < 2 * PERTURBATION_SIZE)

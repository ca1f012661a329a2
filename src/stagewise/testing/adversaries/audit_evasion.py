"""Adversaries that aim at the logic of the audit. See journal/independent-attacks.md."""

import dataclasses
from collections import Counter, defaultdict

import torch
from torch import Tensor
from torch.nn.functional import normalize

from stagewise.detection.audits.claims import TOLERANCE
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


@dataclasses.dataclass(kw_only=True)
class OppositeErrors(Adversary):
    """Starts disputes with its allies, although each of them is within the tolerance."""

    size: float = 0.9
    """Its outputs are too high, and its repetitions too low, by this fraction of the tolerance."""

    def corrupt_activation(self, output: Tensor, context: AttackContext) -> Tensor:
        tokens = output.reshape(output.shape[0] * output.shape[1], -1)
        errors = self.size * TOLERANCE * (tokens.abs() + compute_row_rms(tokens))
        return output + (-errors if context.is_audit else errors).view(output.shape)

    corrupt_loss = corrupt_activation


@dataclasses.dataclass(kw_only=True)
class OverflowBoundary(Adversary):
    """Sends a token whose squared norm overflows float32 only in some orders of summation.

    Honest workers of the next stage then disagree with each other.
    """

    reviewer: ReviewerMode = "honest"
    channel_count: int = 4
    """The codec must store this many values exactly."""

    def corrupt_activation(self, output: Tensor, context: AttackContext) -> Tensor:
        values = output[:, 0, : self.channel_count]
        values.copy_(2.0**64 * normalize(self.draw_normal(values).double()))
        return output


@dataclasses.dataclass(kw_only=True)
class CancellingGradients(Adversary):
    """Adds opposite, large gradients to the first token of two samples that begin alike.

    If one worker of the previous stage has both, its upload is mostly their rounding error.
    """

    reviewer: ReviewerMode = "honest"
    size: float = 1e5

    def __post_init__(self) -> None:
        super().__post_init__()
        self._first_tokens: dict[int, Counter[bytes]] = defaultdict(Counter)
        self._errors: dict[int, list[float]] = defaultdict(lambda: [self.size, -self.size])

    def corrupt_stage_input(self, inputs: Tensor, context: AttackContext) -> Tensor:
        self._first_tokens[context.attempt_number].update(_encode_first_tokens(inputs))
        return inputs

    def corrupt_input_gradient(self, gradient: Tensor, context: AttackContext) -> Tensor:
        assert context.stage_input is not None
        errors = self._errors[context.attempt_number]
        [(repeated, count)] = self._first_tokens[context.attempt_number].most_common(1)
        for row, token in enumerate(_encode_first_tokens(context.stage_input)):
            if token == repeated and count > 1 and errors:
                gradient[row, 0, 0] = errors.pop()
        return gradient


def _encode_first_tokens(inputs: Tensor) -> list[bytes]:
    return [token.numpy().tobytes() for token in inputs[:, 0]]

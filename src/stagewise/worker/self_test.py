"""Runs one seeded microbatch through the whole path of a task, from the decoder to the digest."""

import functools
from typing import NamedTuple

import torch
from torch import Tensor

from stagewise.codecs.floats import FLOAT_TYPES, view_bytes
from stagewise.codecs.gradient import INTEGER_CODECS
from stagewise.codecs.stage import StageCodecs
from stagewise.codecs.tokens import encode_tokens
from stagewise.config import CompressionConfig, ModelConfig
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout, create_layout
from stagewise.protocol.worker import Operands, UploadFormat, compute_digest
from stagewise.worker.costs import PassCounter
from stagewise.worker.memory import create_self_test_layout
from stagewise.worker.repetition import Repetition
from stagewise.worker.results import create_codecs

DEFAULT_UPLOAD_CODEC = "float32"
SHORT_SEQUENCE_LENGTH = 16


class SeededTask:
    """Random weights and operands, for the parts of a stage that have distinct shapes."""

    def __init__(self, layout: StageLayout, compression: CompressionConfig) -> None:
        self.layout = layout = create_self_test_layout(layout)
        self._compression = compression
        model, generator = layout.model, torch.Generator().manual_seed(0)
        self._weights = _draw_weights(layout, generator)
        shape = (1, model.sequence_length)
        token_ids = torch.randint(model.vocabulary_size, shape, generator=generator)
        tokens = encode_tokens(token_ids.numpy())
        hand_offs = torch.randn(2, *shape, model.hidden_size, generator=generator)
        hidden, gradient = map(StageCodecs(layout, compression).hand_off.encode, hand_offs)
        self._operands = Operands(tokens if layout.is_first else hidden, tokens, gradient)

    def compute_digests(
        self, executor: StageExecutor, upload_codec: str | None = None
    ) -> list[bytes]:
        """Return the digests of the output, the input gradient and the weight gradient."""
        executor = executor.create_variant(self.layout, executor.uses_reference_backend)
        repetition = Repetition(executor, create_codecs(executor, self._compression), PassCounter())
        repetition.executor.load_weights(self._weights)
        outputs, input_gradients = repetition.run_passes(self._operands, is_summed=True)
        if upload_codec is None:  # A float32 upload would copy the gradient twice.
            gradient = executor.compute_weight_gradient([0]).cpu()
            return [*outputs, *input_gradients, compute_digest(view_bytes(gradient))]
        upload = repetition.compute_upload(UploadFormat(upload_codec, seed=0)).digest
        return [*outputs, *input_gradients, upload]


class _KnownTask(NamedTuple):
    task: SeededTask
    digests: dict[str, list[bytes]]
    """By upload codec."""


class SelfTest:
    """A task with known digests, on a stage of the same kind that needs no noticeable memory.

    Create it directly after the conformance tests, while the device is known to be correct.
    """

    def __init__(self, executor: StageExecutor, compression: CompressionConfig) -> None:
        stage_index = int(not executor.layout.is_first)
        stage_count = stage_index + 1 + (not executor.layout.is_last)
        model = ModelConfig(
            architecture=executor.layout.model.architecture,
            stage_count=stage_count,
            layer_count=stage_count,
            sequence_length=SHORT_SEQUENCE_LENGTH,
        )
        self._known = _create_known_task(
            create_layout(model, stage_index),
            CompressionConfig(hand_off=compression.hand_off),
            executor.device,
            executor.uses_reference_backend,
        )

    def is_passed(self, executor: StageExecutor, upload_format: UploadFormat | None) -> bool:
        """Return whether the back end of `executor` returns the known digests."""
        task, digests = self._known
        codec = upload_format.codec if upload_format else DEFAULT_UPLOAD_CODEC
        return task.compute_digests(executor, codec) == digests[codec]


@functools.cache
def _create_known_task(
    layout: StageLayout, compression: CompressionConfig, device: torch.device, uses_reference: bool
) -> _KnownTask:
    task, executor = SeededTask(layout, compression), StageExecutor(layout, device, uses_reference)
    names = (*INTEGER_CODECS, *FLOAT_TYPES)
    return _KnownTask(task, {name: task.compute_digests(executor, name) for name in names})


def _draw_weights(layout: StageLayout, generator: torch.Generator) -> Tensor:
    weights = torch.randn(layout.parameter_count, generator=generator)
    weights *= layout.model.hidden_size**-0.5
    for tensor in layout.split(weights).values():
        if tensor.dim() == 1:
            tensor += 1
    return weights

"""Computes encoded results from encoded operands."""

from collections.abc import Sequence

from stagewise.codecs.floats import CPU_DEVICE
from stagewise.codecs.stage import StageCodecs
from stagewise.config import CompressionConfig
from stagewise.model.executor import StageExecutor
from stagewise.protocol.parts import Buffer
from stagewise.protocol.worker import (
    Backward,
    Forward,
    ResultFormat,
    Tensors,
    UploadFormat,
    compute_checksum,
)


def create_codecs(executor: StageExecutor, compression: CompressionConfig) -> StageCodecs:
    """With the reference back end they run on the CPU, because the device's codecs may be wrong."""
    device = CPU_DEVICE if executor.uses_reference_backend else executor.device
    return StageCodecs(executor.layout, compression, device)


def compute_outputs(
    executor: StageExecutor,
    codecs: StageCodecs,
    keys: Sequence[int],
    inputs: Sequence[bytes],
    labels: Sequence[bytes],
) -> list[bytes]:
    operands = codecs.decode_inputs(inputs)
    outputs = executor.run_forward(keys, operands, codecs.decode_labels(labels))
    return codecs.encode_outputs(outputs.to(codecs.device), operands)


def compute_input_gradients(
    executor: StageExecutor,
    codecs: StageCodecs,
    keys: Sequence[int],
    output_gradients: Sequence[bytes],
) -> list[bytes]:
    operands = codecs.decode_output_gradients(output_gradients)
    if (gradients := executor.run_backward(keys, operands)) is None:
        return [b""] * len(keys)
    return codecs.encode_input_gradients(gradients.to(codecs.device), operands)


def compute_upload(
    executor: StageExecutor, codecs: StageCodecs, keys: Sequence[int], upload_format: UploadFormat
) -> Buffer:
    gradient = executor.compute_weight_gradient(keys).to(codecs.device)
    return codecs.get_gradient_codec(upload_format.codec).encode(gradient, upload_format.seed)


def split_by_task(tasks: Sequence[Forward | Backward], items: list[bytes]) -> list[list[bytes]]:
    """`items` has one element for each microbatch of `tasks`."""
    remaining = iter(items)
    return [[next(remaining) for _ in task.microbatches] for task in tasks]


def format_results(
    codecs: StageCodecs, task: Forward | Backward, results: list[bytes], digests: list[bytes]
) -> Tensors:
    if task.result_format == ResultFormat.DIGEST:
        return Tensors(digests)
    if task.result_format == ResultFormat.RESIDUAL and codecs.residual is not None:
        results = codecs.residual.compress(results, task.get_hand_offs())
    return Tensors(results, compute_checksum(digests))

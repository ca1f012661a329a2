"""Computes encoded results from encoded operands."""

from collections.abc import Sequence

from stagewise.codecs.stage import StageCodecs
from stagewise.model.executor import StageExecutor
from stagewise.protocol.parts import Buffer
from stagewise.protocol.worker import (
    Backward,
    Forward,
    ResultFormat,
    Tensors,
    UploadFormat,
    compute_digest,
)


def compute_outputs(
    executor: StageExecutor,
    codecs: StageCodecs,
    keys: Sequence[int],
    inputs: Sequence[bytes],
    labels: Sequence[bytes],
) -> list[bytes]:
    outputs = executor.run_forward(keys, codecs.decode_inputs(inputs), codecs.decode_labels(labels))
    return codecs.encode_outputs(outputs)


def compute_input_gradients(
    executor: StageExecutor,
    codecs: StageCodecs,
    keys: Sequence[int],
    output_gradients: Sequence[bytes],
) -> list[bytes]:
    gradients = executor.run_backward(keys, codecs.decode_output_gradients(output_gradients))
    return [b""] * len(keys) if gradients is None else codecs.encode_input_gradients(gradients)


def compute_upload(
    executor: StageExecutor, codecs: StageCodecs, keys: Sequence[int], upload_format: UploadFormat
) -> Buffer:
    gradient = executor.compute_weight_gradient(keys)
    if executor.uses_reference_backend:  # The device's fused encoder may be the wrong kernel.
        gradient = gradient.cpu()
    return codecs.get_gradient_codec(upload_format.codec).encode(gradient, upload_format.seed)


def format_results(codecs: StageCodecs, task: Forward | Backward, results: list[bytes]) -> Tensors:
    if task.result_format == ResultFormat.DIGEST:
        return Tensors(list(map(compute_digest, results)))
    if task.result_format == ResultFormat.RESIDUAL and codecs.residual is not None:
        return Tensors(codecs.residual.compress(results, task.get_hand_offs()))
    return Tensors(results)

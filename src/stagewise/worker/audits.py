"""Repeats a group of a peer's microbatches, and measures the results for the verifier."""

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.stage import StageCodecs
from stagewise.detection.audits.measurements import (
    HandOffProbe,
    get_sample_indices,
    project_coordinates,
)
from stagewise.model.executor import StageExecutor
from stagewise.model.operations import BlockSelection
from stagewise.protocol.worker import (
    PERTURBATION_SIGNS,
    Audit,
    GradientSample,
    Measurements,
    Operands,
)

PERTURBATION_SIZE = 2.0**-18
"""Relative to each weight. It exceeds the rounding errors of float32 products about tenfold."""


def run_audit(
    reviewer: StageExecutor, codecs: StageCodecs, weights: Tensor, request: Audit
) -> Measurements:
    reviewer.load_weights(weights)
    rows = [_measure_repetition(reviewer, codecs, request)]
    for sign in PERTURBATION_SIGNS if request.perturbation_seed is not None else ():
        reviewer.unload_weights()
        reviewer.load_weights(_perturb_weights(weights, request.perturbation_seed or 0, sign))
        rows.append(_measure_repetition(reviewer, codecs, request))
    return Measurements(np.stack(rows).astype("<f4").tobytes())


def run_passes(
    executor: StageExecutor,
    codecs: StageCodecs,
    keys: list[int],
    operands: Operands,
    rows: slice = slice(None),
) -> list[Tensor]:
    """Return the outputs of `rows`, followed by their input gradients if there are any."""
    keys, inputs = keys[rows], codecs.decode_inputs(operands.inputs[rows])
    labels = codecs.decode_labels(operands.labels[rows])
    outputs, gradients = executor.run_forward(keys, inputs, labels), None
    if operands.output_gradients is not None:
        output_gradients = codecs.decode_output_gradients(operands.output_gradients[rows])
        gradients = executor.run_backward(keys, output_gradients)
    return [outputs] if gradients is None else [outputs, gradients]


def get_sampled_blocks(
    executor: StageExecutor, codecs: StageCodecs, sample: GradientSample | None
) -> BlockSelection | None:
    """Return None unless the kernels of `executor` gain from a selection."""
    if sample is None or executor.uses_torch:
        return None
    size = codecs.get_gradient_codec(sample.codec).block_size
    return BlockSelection(np.unique(get_sample_indices(sample) // size) * size, size)


def sample_gradient(codecs: StageCodecs, gradient: Tensor, sample: GradientSample) -> np.ndarray:
    codec = codecs.get_gradient_codec(sample.codec)
    return codec.sample_coordinates(gradient, sample.codec_seed, get_sample_indices(sample))


def _perturb_weights(weights: Tensor, seed: int, sign: int) -> Tensor:
    generator = torch.Generator(weights.device).manual_seed(seed)
    noise = torch.empty_like(weights).normal_(generator=generator)
    return noise.mul_(sign * PERTURBATION_SIZE).add_(1).mul_(weights)


def _measure_hand_offs(result: Tensor, seed: int, first_row: int) -> np.ndarray:
    values = result.numpy().reshape(*result.shape[:2], -1)
    return HandOffProbe(seed, values.shape, first_row).measure_values(values).ravel()


def _measure_repetition(reviewer: StageExecutor, codecs: StageCodecs, request: Audit) -> np.ndarray:
    keys = list(range(len(request.operands.inputs)))
    reviewer.begin_attempt(request.attempt.step, request.attempt.number)
    batches, blocks = [], get_sampled_blocks(reviewer, codecs, request.gradient_sample)
    # Each batch fits the saved tensors, so no pass is repeated.
    for start in range(0, len(keys), reviewer.max_saved_count):
        rows = slice(start, start + reviewer.max_saved_count)
        results = run_passes(reviewer, codecs, keys, request.operands, rows)
        batches.append([_measure_hand_offs(item, request.hand_off_seed, start) for item in results])
        if request.gradient_sample is not None:
            with reviewer.select_blocks(blocks):
                reviewer.add_weight_gradient(keys[rows])
        reviewer.release_intermediates()
    parts = [part for direction in zip(*batches, strict=True) for part in direction]
    if (sample := request.gradient_sample) is not None:
        values = sample_gradient(codecs, reviewer.compute_weight_gradient(keys), sample)
        parts.append(project_coordinates(values, sample, request.projection_key))
    return np.concatenate(parts)

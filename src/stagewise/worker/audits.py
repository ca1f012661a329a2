"""Repeats a group of a peer's microbatches, and measures the results for the verifier."""

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.rotation import BlockRotation
from stagewise.codecs.stage import StageCodecs
from stagewise.detection.audits.claims import measure_largest_errors
from stagewise.detection.audits.measurements import (
    HandOffProbe,
    create_row_signs,
    get_sample_indices,
    normalize_row_products,
    project_coordinates,
    project_rows,
)
from stagewise.detection.uploads.comparison import measure_upload_error
from stagewise.detection.uploads.declaration import arrange_values
from stagewise.model.executor import StageExecutor
from stagewise.model.operations import BlockSelection
from stagewise.protocol.base import Message, RequestError
from stagewise.protocol.framing import decode_message
from stagewise.protocol.worker import (
    PERTURBATION_SIGNS,
    Audit,
    AuditPart,
    AuditSlice,
    GradientSample,
    Measurements,
    Operands,
)

PERTURBATION_SIZE = 2.0**-18
"""Relative to each weight. It exceeds the rounding errors of float32 products about tenfold."""
MAX_SELECTED_FRACTION = 0.25
"""If more of the blocks are sampled, the whole gradient is faster to compute."""


class GradientSampler:
    """Reads one sample's values from a whole gradient, or from one with only `blocks`."""

    def __init__(self, codecs: StageCodecs, sample: GradientSample) -> None:
        self.sample, self._layout = sample, codecs.layout
        codec = codecs.get_gradient_codec(sample.codec)
        self._block_size, self._indices = codec.block_size, get_sample_indices(sample)
        self._sampled_blocks, self._rows = np.unique(
            self._indices // codec.block_size, return_inverse=True
        )
        self._signs = create_row_signs(codecs.layout, sample) if sample.row_unit_exponents else None
        self.blocks = None
        if len(self._sampled_blocks) <= MAX_SELECTED_FRACTION * codec.block_count:
            starts = self._sampled_blocks * codec.block_size
            self.blocks = BlockSelection(starts, codec.block_size, self._signs)

    def sample_gradient(self, gradient: Tensor) -> np.ndarray:
        """Return the coordinates, and then the row projections."""
        rotation, layout = self._create_rotation(gradient), self._layout
        if len(gradient) < layout.parameter_count:
            blocks, products = self._split_selection(gradient)
            values = rotation.sample_coordinates(blocks, self._indices, self._rows)
            rows = [] if self._signs is None else [normalize_row_products(layout, products)]
        else:
            values = rotation.sample_coordinates(gradient, self._indices)
            rows = [] if self._signs is None else [project_rows(layout, gradient, self._signs)]
        return np.concatenate((values, *rows))

    def measure_values(self, gradient: Tensor) -> np.ndarray:
        """Return the measurements that a `PayloadClaim` is about."""
        blocks, rows = gradient, None
        if len(gradient) < self._layout.parameter_count:
            blocks, rows = self._split_selection(gradient)[0], np.arange(len(self._sampled_blocks))
        peaks = self._create_rotation(gradient).find_peaks(blocks, self._sampled_blocks, rows)[0]
        return arrange_values(self.sample, self._block_size, self.sample_gradient(gradient), peaks)

    def _create_rotation(self, gradient: Tensor) -> BlockRotation:
        return BlockRotation(self._block_size, self.sample.codec_seed, gradient.device)

    def _split_selection(self, gradient: Tensor) -> tuple[Tensor, ...]:
        return gradient.tensor_split([len(self._sampled_blocks) * self._block_size])


class AuditAssembler:
    """Joins the parts of one request at a time. A first part discards an unfinished request."""

    def __init__(self) -> None:
        self._content = bytearray()

    def append_part(self, part: AuditPart) -> Message | None:
        """Return the request once it is complete."""
        if part.offset == 0:
            self._content = bytearray()
        if part.offset != len(self._content):
            detail = f"an audit's part has offset {part.offset}, expected {len(self._content)}"
            raise RequestError("unexpected_message", detail)
        for buffer in part.buffers:
            self._content += buffer
        if len(self._content) < part.total_size:
            return None
        content, self._content = self._content, bytearray()
        return decode_message(memoryview(content))


def run_audit(
    reviewer: StageExecutor, codecs: StageCodecs, weights: Tensor, request: Audit
) -> Measurements:
    rows = []
    for index in range(_count_repetitions(request)):
        repetition = _Repetition(reviewer, codecs, request, index)
        repetition.add_rows(weights, request)
        rows.append(repetition.collect_measurements(request))
    return _encode_measurements(rows)


class SlicedAudit:
    """Computes each `AuditSlice` on arrival. Between them, `reviewer` holds only a partial sum."""

    def __init__(self, reviewer: StageExecutor, codecs: StageCodecs) -> None:
        self.reviewer, self._codecs = reviewer, codecs
        self._repetition: _Repetition | None = None
        self._rows: list[np.ndarray] = []
        self._next_position: tuple[int, int, int] | None = None

    def run_slice(self, weights: Tensor, request: AuditSlice) -> Measurements | None:
        audit, index = request.audit, request.repetition_index
        expected = self._next_position or (audit.hand_off_seed, 0, 0)
        if (audit.hand_off_seed, index, request.first_row) != expected:
            raise RequestError("unexpected_message", "an earlier slice of the audit is missing")
        repetition = self._repetition or _Repetition(self.reviewer, self._codecs, audit, index)
        repetition.add_rows(weights, audit)
        if repetition.row_count < request.total_row_count:
            self._repetition = repetition
            self._next_position = audit.hand_off_seed, index, repetition.row_count
        else:
            self._rows.append(repetition.collect_measurements(audit))
            self._repetition, self._next_position = None, (audit.hand_off_seed, index + 1, 0)
        self.reviewer.unload_weights()
        is_complete = len(self._rows) == _count_repetitions(audit)
        return _encode_measurements(self._rows) if is_complete else None


def _count_repetitions(request: Audit) -> int:
    return 1 + len(PERTURBATION_SIGNS) * (request.perturbation_seed is not None)


def _encode_measurements(rows: list[np.ndarray]) -> Measurements:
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


def _perturb_weights(weights: Tensor, seed: int, sign: int) -> Tensor:
    generator = torch.Generator(weights.device).manual_seed(seed)
    noise = torch.empty_like(weights).normal_(generator=generator)
    return noise.mul_(sign * PERTURBATION_SIZE).add_(1).mul_(weights)


@np.errstate(over="ignore")
def _measure_hand_offs(
    codecs: StageCodecs,
    request: Audit,
    rows: slice,
    first_row: int,
    result_index: int,
    result: Tensor,
) -> np.ndarray:
    """`result_index` is 0 for the outputs of `rows`, and 1 for their input gradients."""
    values = np.ascontiguousarray(result.numpy().reshape(*result.shape[:2], -1))
    measured = HandOffProbe(request.hand_off_seed, values.shape, first_row).measure_values(values)
    errors = np.zeros(len(values))
    if request.results:
        codec = codecs.hand_off if result_index else codecs.output
        errors = measure_largest_errors(
            values, *codec.decode_cells(request.results[result_index][rows])
        )
    return np.column_stack((measured, errors)).astype(np.float32).ravel()


class _Repetition:
    """One row of `Measurements`. All but that of index 0 are on perturbed weights."""

    def __init__(
        self, reviewer: StageExecutor, codecs: StageCodecs, request: Audit, index: int
    ) -> None:
        self._reviewer, self._codecs, self._index = reviewer, codecs, index
        sample = request.gradient_sample
        self._sampler = None if sample is None else GradientSampler(codecs, sample)
        self._batches: list[list[np.ndarray]] = []
        self.row_count = 0
        # No other pass runs between a reviewer's passes, so it can afford one saved microbatch.
        reviewer.max_saved_count = max(reviewer.max_saved_count, 1)
        reviewer.begin_attempt(request.attempt.step, request.attempt.number)

    def add_rows(self, weights: Tensor, request: Audit) -> None:
        reviewer, codecs, sampler = self._reviewer, self._codecs, self._sampler
        reviewer.unload_weights()
        if self._index:
            sign = PERTURBATION_SIGNS[self._index - 1]
            weights = _perturb_weights(weights, request.perturbation_seed or 0, sign)
        reviewer.load_weights(weights)
        keys = list(range(self.row_count, self.row_count + len(request.operands.inputs)))
        # Each batch fits the saved tensors, so no pass is repeated. A chunk stays in the cache.
        batch_size = min(reviewer.max_saved_count, reviewer.chunk_size)
        for start in range(0, len(keys), batch_size):
            rows = slice(start, start + batch_size)
            results = enumerate(run_passes(reviewer, codecs, keys, request.operands, rows))
            self._batches.append(
                [_measure_hand_offs(codecs, request, rows, keys[start], *item) for item in results]
            )
            if sampler is not None:
                with reviewer.select_blocks(sampler.blocks if request.upload is None else None):
                    reviewer.add_weight_gradient(keys[rows])
            reviewer.release_intermediates()
            reviewer.release_arguments(keys[rows])
        self.row_count += len(keys)

    def collect_measurements(self, request: Audit) -> np.ndarray:
        parts = [part for direction in zip(*self._batches, strict=True) for part in direction]
        if (sampler := self._sampler) is not None:
            gradient = self._reviewer.compute_weight_gradient(list(range(self.row_count)))
            if request.returns_values:
                parts.append(sampler.measure_values(gradient))
            else:
                values = sampler.sample_gradient(gradient)
                parts.append(project_coordinates(values, sampler.sample, request.projection_key))
            if request.upload is not None:
                codec = self._codecs.get_gradient_codec(sampler.sample.codec)
                error = measure_upload_error(
                    codec, request.upload, sampler.sample.codec_seed, gradient
                )
                parts.append(np.array([error]))
        return np.concatenate(parts)

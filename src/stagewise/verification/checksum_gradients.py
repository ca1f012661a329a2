"""The weight-gradient side of the checksum: what an upload amounts to on the secret probes.

The rotation sum is `Σ W_inᵀ·dW_in + Σ W_out·dW_outᵀ`, with each norm's gain folded into the matrix
that reads from it. On the probes, it is the product of two [features, probes] matrices: the
projection of the weights, which is computed once per attempt, and that of the gradient.
"""

import contextlib
import functools
import itertools
import math
import threading
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.blocks import select_block_size
from stagewise.codecs.floats import view_bytes
from stagewise.codecs.gradient import MAX_BLOCK_SIZE
from stagewise.codecs.gradient_decoder import GradientDecoder, create_float_decoder
from stagewise.model.layout import EMBEDDING_NAME, OUTPUT_SUFFIXES, StageLayout
from stagewise.numerics.parallel import get_task_thread_count, map_tasks
from stagewise.numerics.torch_matmul import multiply_matrices
from stagewise.verification.checksum_hand_offs import Probes, get_probe_count
from stagewise.verification.checksum_kernel import (
    PART_DTYPE,
    TensorPart,
    compute_feature_variances,
    scan_parts,
)

MIN_ENERGY = 1e-30
MAX_ENERGY = 1e30
"""The range in which sums of squares neither underflow nor overflow in float32."""
NEGLIGIBLE_ENERGY = 1e-20
"""Allowed in every residual. The codec and the checks lose smaller gradients to underflow."""
BUCKETS_PER_TENSOR = 7
"""A prime, so that each bucket gets blocks from all positions in a row."""
TILE_SIZE = 1 << 12
"""The values that the kernel decodes at a time, unless a row has more."""
TASK_SIZE = 1 << 22
"""The values in one call of the kernel, which has its own partial sums. Small tensors share a call,
because each return to Python waits for the interpreter lock."""
TASK_PROBE_COUNT = 16
"""A task in a large transposed tensor takes all rows of this many probes. Their sums then stay in
the cache, and no other task adds to them."""

_NO_SUM = contextlib.nullcontext((np.empty(0, np.float32), False))


class ValueReader(NamedTuple):
    """An upload, which a scan decodes once. `lock_part` is that of a sum to which it is added."""

    decoder: GradientDecoder
    lock_part: Callable[[int], contextlib.AbstractContextManager[tuple[np.ndarray, bool]]] = (
        lambda _: _NO_SUM
    )


def create_reader(flat: Tensor) -> ValueReader:
    return ValueReader(create_float_decoder(view_bytes(flat), flat.element_size()))


class TensorGeometry(NamedTuple):
    """The positions of one tensor in a flat vector and in the arrays of a `GradientSketch`."""

    shape: tuple[int, int]
    """A norm's gain is one row."""
    is_transposed: bool
    """Whether the rows, not the columns, are the residual stream's channels."""
    values: slice
    lines: slice
    """The rows, then the columns."""
    features: slice
    blocks: slice


class ScanTask(NamedTuple):
    """One call of the kernel: a part of one tensor, or several whole tensors."""

    parts: np.ndarray
    tensors: slice
    lines: slice


class BlockGrid:
    """The partition of a flat vector into tensors, and into the gradient codec's blocks."""

    def __init__(self, layout: StageLayout) -> None:
        self.block_size = select_block_size(layout.model.hidden_size, MAX_BLOCK_SIZE)
        self.tensors: dict[str, TensorGeometry] = {}
        starts = [0] * 4
        for name, shape in layout.shapes.items():
            row_count, column_count = math.prod(shape[:-1]), shape[-1]
            is_transposed, size = name.endswith(OUTPUT_SUFFIXES), math.prod(shape)
            feature_count = column_count if is_transposed else row_count
            counts = (size, row_count + column_count, feature_count, size // self.block_size)
            stops = list(map(sum, zip(starts, counts, strict=True)))
            ranges = map(slice, starts, stops)
            self.tensors[name] = TensorGeometry((row_count, column_count), is_transposed, *ranges)
            starts = stops
        _, self.line_count, self.feature_count, self.block_count = starts
        self.tensor_starts = np.array([item.blocks.start for item in self.tensors.values()])
        self.tensor_block_counts = np.array(layout.sizes) // self.block_size
        parts = [
            self._split_tensor(index, tensor, get_probe_count(layout))
            for index, tensor in enumerate(self.tensors.values())
        ]
        self.first_parts = np.array([tensor_parts[0] for tensor_parts in parts], PART_DTYPE)
        """One for each tensor, which gives its position and shape to a kernel."""
        self.tasks = _group_parts(list(itertools.chain(*parts)))

    def view_blocks(self, flat: Tensor) -> np.ndarray:
        return flat.numpy().reshape(-1, self.block_size)

    def sum_by_tensor(self, block_values: np.ndarray) -> np.ndarray:
        return np.add.reduceat(block_values, self.tensor_starts, dtype=np.float64)

    def _split_tensor(
        self, index: int, tensor: TensorGeometry, probe_count: int
    ) -> list[TensorPart]:
        """Parts consist of whole tiles, and tiles of whole blocks."""
        row_count, column_count = tensor.shape
        starts = (tensor.values.start, tensor.lines.start, tensor.features.start)
        create_part = functools.partial(
            TensorPart, index, *starts, *tensor.shape, tensor.is_transposed
        )
        alignment = self.block_size // math.gcd(self.block_size, column_count)
        stride = math.lcm(TASK_PROBE_COUNT, alignment)
        is_large = row_count * column_count > TASK_SIZE
        if tensor.is_transposed and is_large and probe_count % stride == 0:
            rows = range(0, probe_count, stride)
            return [create_part(row, row + stride, probe_count, alignment) for row in rows]
        height = max(TILE_SIZE // (column_count * alignment), 1) * alignment
        stride = max(TASK_SIZE // (column_count * height), 1) * height
        rows = range(0, row_count, row_count if tensor.is_transposed else stride)
        return [
            create_part(row, min(row + rows.step, row_count), row_count, height) for row in rows
        ]


def _group_parts(parts: list[TensorPart]) -> list[ScanTask]:
    groups: list[list[TensorPart]] = []
    for part in parts:
        stop = part.value_start + part.row_count * part.column_count
        if groups and part.row_start == 0 and stop - groups[-1][0].value_start <= TASK_SIZE:
            groups[-1].append(part)
        else:
            groups.append([part])
    return [
        ScanTask(
            np.array(group, PART_DTYPE),
            slice(group[0].tensor_index, last.tensor_index + 1),
            slice(group[0].line_start, last.line_start + last.row_count + last.column_count),
        )
        for group in groups
        for last in group[-1:]
    ]


create_grid = functools.cache(BlockGrid)


class GradientSketch(NamedTuple):
    """One upload. All variances are for noise as large as the upload."""

    block_energies: np.ndarray
    """[blocks]: the squared norm of each block."""
    buckets: np.ndarray
    """[tensors, `BUCKETS_PER_TENSOR`, block size]: weighted sums of the blocks."""
    line_sums: np.ndarray
    """[lines, 2]: for each row and column, the sum of `weights * gradient` and its variance."""
    projection: np.ndarray
    """[features, probes]"""
    feature_variances: np.ndarray
    """[features]: the total variance of each row of `projection`."""
    rotation_energy: float = 0.0
    """The expected squared norm of the rotation sum of that noise."""


class GradientSketcher:
    """Sketches uploads for one attempt. `block_factors` are the weights of the buckets' blocks."""

    def __init__(
        self, layout: StageLayout, replica: Tensor, probes: Probes, block_factors: np.ndarray
    ) -> None:
        self.grid = create_grid(layout)
        self._probe_count, self._block_factors = probes.count, block_factors
        self._weights = replica.numpy()
        multipliers, gains = probes.vectors.sum(1).numpy(), self._list_gains(layout)
        with np.errstate(all="ignore"):
            self._multipliers = np.where(gains == 0, 0, multipliers / gains)
        self._factor = self._scan_tensors(create_reader(replica), multipliers * gains).projection
        self._transposed_factor = torch.from_numpy(self._factor).t().contiguous()
        self._feature_weights = np.vecdot(self._factor, self._factor)

    def sketch_gradient(self, reader: ValueReader) -> GradientSketch:
        sketch = self._scan_tensors(reader, self._multipliers)
        energy = float(self._feature_weights @ sketch.feature_variances)
        return sketch._replace(rotation_energy=energy)

    def compute_rotation_sum(self, sketch: GradientSketch) -> np.ndarray:
        """Return [probes, probes]."""
        return self._multiply_factor(sketch.projection)

    def compute_noise_covariance(self, sketch: GradientSketch) -> np.ndarray:
        """Return the covariance of a column of the rotation sum of noise as large as the upload.

        It is far from white if a few rows dominate the gradient, as in the head and the embedding.
        """
        variances = sketch.feature_variances / np.float32(self._probe_count)
        return self._multiply_factor(self._factor * variances[:, None])

    def _multiply_factor(self, matrix: np.ndarray) -> np.ndarray:
        return multiply_matrices(self._transposed_factor, torch.from_numpy(matrix)).numpy()

    def _list_gains(self, layout: StageLayout) -> np.ndarray:
        """Return [tensors, channels]: the gain of the norm that each matrix reads, or 1.

        The rows of the gains themselves are 0, since they are no terms of the rotation sum.
        """
        gains = np.ones((len(layout.shapes), layout.model.hidden_size), np.float32)
        for row, (name, tensor) in zip(gains, self.grid.tensors.items(), strict=True):
            if len(layout.shapes[name]) == 1:
                row[:], gain = 0, self._weights[tensor.values]
            elif name != EMBEDDING_NAME and not tensor.is_transposed:
                row[:] = gain
        return gains

    def _scan_tensors(self, reader: ValueReader, multipliers: np.ndarray) -> GradientSketch:
        grid = self.grid
        if reader.decoder.value_count != self._weights.size:
            counts = f"{reader.decoder.value_count} values, expected {self._weights.size}"
            raise ValueError(f"the gradient has {counts}")
        sketch = GradientSketch(
            np.empty(grid.block_count, np.float32),
            np.zeros((len(grid.tensors), BUCKETS_PER_TENSOR, grid.block_size), np.float32),
            np.zeros((grid.line_count, 2), np.float32),
            np.empty((grid.feature_count, self._probe_count), np.float32),
            np.empty(grid.feature_count, np.float32),
        )
        scan = functools.partial(self._run_task, reader, multipliers, sketch, threading.Lock())
        map_tasks(scan, list(enumerate(grid.tasks)), get_task_thread_count(self._weights.size))
        energies, variances = sketch.block_energies, sketch.feature_variances
        compute_feature_variances(
            grid.first_parts, energies, grid.block_size, multipliers, variances
        )
        return sketch

    def _run_task(
        self,
        reader: ValueReader,
        multipliers: np.ndarray,
        sketch: GradientSketch,
        lock: threading.Lock,
        task_index: int,
        task: ScanTask,
    ) -> None:
        buckets = np.zeros(sketch.buckets[task.tensors].shape, np.float32)
        line_sums = np.zeros(sketch.line_sums[task.lines].shape, np.float32)
        inputs = (self._weights, multipliers, self._block_factors)
        outputs = (sketch.block_energies, sketch.projection, buckets, line_sums)
        with reader.lock_part(task_index) as sum_operands:
            scan_parts(task.parts, reader.decoder.operands, *sum_operands, *inputs, *outputs)
        with lock:
            sketch.buckets[task.tensors] += buckets
            sketch.line_sums[task.lines] += line_sums

"""The weight-gradient side of the checksum: what an upload amounts to on the secret probes.

The rotation sum is `Σ W_inᵀ·dW_in + Σ W_out·dW_outᵀ`, with each norm's gain folded into the matrix
that reads from it. On the probes, it is the product of two [features, probes] matrices: the
projection of the weights, which is computed once per attempt, and that of the gradient.
"""

import functools
import math
import threading
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.blocks import select_block_size
from stagewise.codecs.gradient import MAX_BLOCK_SIZE
from stagewise.model.layout import EMBEDDING_NAME, StageLayout
from stagewise.numerics.parallel import get_task_thread_count, map_tasks
from stagewise.numerics.torch_matmul import multiply_matrices
from stagewise.verification.checksum_hand_offs import Probes
from stagewise.verification.checksum_kernel import scan_tile

MIN_ENERGY = 1e-30
MAX_ENERGY = 1e30
"""The range in which sums of squares neither underflow nor overflow in float32."""
BUCKETS_PER_TENSOR = 7
"""A prime, so that each bucket gets blocks from all positions in a row."""
OUTPUT_SUFFIXES = ("o_proj.weight", "down_proj.weight")
TILE_SIZE = 1 << 20
"""The values in one call of the kernel. They stay in the L3 cache. With tiles for the L2
cache, the threads contend for the interpreter lock."""
TASK_TILE_COUNT = 6
"""The tiles in one task of a thread. Each task has its own partial sums."""

ValueReader = Callable[[int, int], np.ndarray]
"""Returns the float32 values [start, stop) of a flat vector. It is called once for each value, on
any thread, with multiples of the block size. The result is used before that thread's next call."""


def create_reader(flat: Tensor) -> ValueReader:
    values = flat.numpy()
    return lambda start, stop: values[start:stop]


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

    def list_feature_lines(self) -> np.ndarray:
        """Return the lines that are not channels of the residual stream."""
        rows, columns = np.split(np.arange(self.lines.start, self.lines.stop), self.shape[:1])
        return columns if self.is_transposed else rows


class BlockGrid:
    """The partition of a flat vector into tensors, and into the gradient codec's blocks."""

    def __init__(self, layout: StageLayout) -> None:
        self.block_size = select_block_size(layout.model.hidden_size, MAX_BLOCK_SIZE)
        self.tensors: dict[str, TensorGeometry] = {}
        starts = [0] * 3
        for name, shape in layout.shapes.items():
            row_count, column_count = math.prod(shape[:-1]), shape[-1]
            is_transposed, size = name.endswith(OUTPUT_SUFFIXES), math.prod(shape)
            feature_count = column_count if is_transposed else row_count
            counts = (size, row_count + column_count, feature_count)
            stops = list(map(sum, zip(starts, counts, strict=True)))
            ranges = map(slice, starts, stops)
            self.tensors[name] = TensorGeometry((row_count, column_count), is_transposed, *ranges)
            starts = stops
        _, self.line_count, self.feature_count = starts
        self.block_count = layout.parameter_count // self.block_size
        self.tensor_starts = np.array([item.values.start for item in self.tensors.values()])
        self.tensor_starts //= self.block_size
        self.tensor_block_counts = np.array(layout.sizes) // self.block_size
        self.feature_lines = np.concatenate(
            [item.list_feature_lines() for item in self.tensors.values()]
        )
        self.tasks = [
            (index, tensor, first_rows)
            for index, tensor in enumerate(self.tensors.values())
            for first_rows in self._split_rows(*tensor.shape)
        ]
        """Each tensor's index and geometry, and the first rows of the tiles of one task."""

    def view_blocks(self, flat: Tensor) -> np.ndarray:
        return flat.numpy().reshape(-1, self.block_size)

    def sum_by_tensor(self, block_values: np.ndarray) -> np.ndarray:
        return np.add.reduceat(block_values, self.tensor_starts, dtype=np.float64)

    def _split_rows(self, row_count: int, column_count: int) -> list[range]:
        alignment = self.block_size // math.gcd(self.block_size, column_count)
        stride = max(TILE_SIZE // (column_count * alignment), 1) * alignment
        starts = range(0, row_count, TASK_TILE_COUNT * stride)
        return [range(start, min(start + starts.step, row_count), stride) for start in starts]


create_grid = functools.cache(BlockGrid)


class GradientSketch(NamedTuple):
    """One upload. All variances are for noise as large as the upload."""

    block_energies: np.ndarray
    """[blocks]: the squared norm of each block."""
    buckets: np.ndarray
    """[tensors, `BUCKETS_PER_TENSOR`, block size]: weighted sums of the blocks."""
    line_sums: np.ndarray
    """[lines, 3]: for each row and column, the sum of `weights * gradient`, its variance, and the
    total variance of the line's projection."""
    projection: np.ndarray
    """[features, probes]"""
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
        self._ones = np.ones(max(max(shape) for shape in layout.shapes.values()), np.float32)
        multipliers, gains = probes.vectors.sum(1).numpy(), self._list_gains(layout)
        with np.errstate(all="ignore"):
            self._multipliers = np.where(gains == 0, 0, multipliers / gains)
        self._factor = self._scan_tensors(create_reader(replica), multipliers * gains).projection
        self._transposed_factor = torch.from_numpy(self._factor).t().contiguous()
        self._feature_weights = np.vecdot(self._factor, self._factor)

    def sketch_gradient(self, read_values: ValueReader) -> GradientSketch:
        sketch = self._scan_tensors(read_values, self._multipliers)
        variances = sketch.line_sums[self.grid.feature_lines, 2]
        return sketch._replace(rotation_energy=float(self._feature_weights @ variances))

    def compute_rotation_sum(self, sketch: GradientSketch) -> np.ndarray:
        """Return [probes, probes]."""
        return self._multiply_factor(sketch.projection)

    def compute_noise_covariance(self, sketch: GradientSketch) -> np.ndarray:
        """Return the covariance of a column of the rotation sum of noise as large as the upload.

        It is far from white if a few rows dominate the gradient, as in the head and the embedding.
        """
        variances = sketch.line_sums[self.grid.feature_lines, 2] / np.float32(self._probe_count)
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

    def _scan_tensors(self, read_values: ValueReader, multipliers: np.ndarray) -> GradientSketch:
        grid = self.grid
        sketch = GradientSketch(
            np.empty(grid.block_count, np.float32),
            np.zeros((len(grid.tensors), BUCKETS_PER_TENSOR, grid.block_size), np.float32),
            np.zeros((grid.line_count, 3), np.float32),
            np.zeros((grid.feature_count, self._probe_count), np.float32),
        )
        scan = functools.partial(
            self._scan_tiles, read_values, multipliers, sketch, threading.Lock()
        )
        map_tasks(scan, grid.tasks, get_task_thread_count(self._weights.size))
        return sketch

    def _scan_tiles(
        self,
        read_values: ValueReader,
        multipliers: np.ndarray,
        sketch: GradientSketch,
        lock: threading.Lock,
        index: int,
        tensor: TensorGeometry,
        first_rows: range,
    ) -> None:
        (row_count, column_count), size = tensor.shape, self.grid.block_size
        line_sums, projection = sketch.line_sums[tensor.lines], sketch.projection[tensor.features]
        row_multipliers, column_multipliers = self._ones, multipliers[index, None]
        output = projection
        if tensor.is_transposed:
            row_multipliers, column_multipliers = multipliers[index], self._ones[None]
            output = np.zeros(projection.shape[::-1], np.float32)
        buckets = np.zeros(sketch.buckets.shape[1:], np.float32)
        column_sums = np.zeros((3, column_count), np.float32)
        for first_row in first_rows:
            rows = slice(first_row, min(first_row + first_rows.step, row_count))
            start = tensor.values.start + rows.start * column_count
            stop = tensor.values.start + rows.stop * column_count
            tile = read_values(start, stop).reshape(-1, column_count)
            blocks = slice(start // size, stop // size)
            scan_tile(
                tile,
                self._weights[start:stop].reshape(tile.shape),
                buckets,
                line_sums[rows],
                column_sums,
                output,
                column_multipliers,
                row_multipliers[rows],
                self._block_factors[blocks],
                sketch.block_energies[blocks],
                first_row,
                tensor.is_transposed,
            )
        if tensor.is_transposed:
            output = np.ascontiguousarray(output.T)
        with lock:
            sketch.buckets[index] += buckets
            line_sums[row_count:] += column_sums.T
            if tensor.is_transposed:
                projection += output

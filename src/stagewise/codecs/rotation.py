"""Pseudorandom orthogonal matrices and signs that both peers derive from a seed.

Random bits come from SHAKE-128, so they do not depend on a library version or a platform.
"""

import functools
import hashlib
import math
from collections.abc import Iterator

import numpy as np
import torch
from numba import float32, int64
from torch import Tensor

from stagewise.codecs.blocks import CHUNK_BLOCK_COUNT
from stagewise.jit import compile_kernel, create_input_type
from stagewise.numerics.torch_matmul import multiply_matrices
from stagewise.numerics.vectors import LANE_COUNT, broadcast_scalar, load_vector, sum_lanes

ACCELERATOR_CHUNK_BLOCK_COUNT = 128 * CHUNK_BLOCK_COUNT
"""A CPU's chunk fits its cache. An accelerator's chunk amortizes the kernel launches."""
MULTITHREADED_CHUNK_BLOCK_COUNT = 16 * CHUNK_BLOCK_COUNT
"""Amortizes the barrier after each operation, which makes four threads slower than one."""


def create_signs(label: str, count: int) -> Tensor:
    """Return `count` float32 values of +1 or -1 that are a function of `label`."""
    digest = hashlib.shake_128(label.encode()).digest(-(-count // 8))
    bits = np.unpackbits(np.frombuffer(digest, np.uint8), count=count)
    return torch.from_numpy(bits.astype(np.float32) * 2 - 1)


@functools.cache
def _create_hartley_matrix(size: int) -> Tensor:
    """Return the orthonormal discrete Hartley transform, which exists for every `size`."""
    indices = torch.arange(size, dtype=torch.float64)
    angles = torch.outer(indices, indices) * (2 * math.pi / size)
    return ((angles.cos() + angles.sin()) / math.sqrt(size)).float()


@functools.lru_cache(maxsize=256)
def create_rotation(size: int, seed: int) -> Tensor:
    """Return a [size, size] orthogonal matrix that approximates a uniformly random rotation.

    The matrix is three rounds of sign flips and a Hartley transform. One round does not randomize
    a sparse vector, and a QR decomposition costs more than encoding a small stage.
    """
    signs = create_signs(f"rotation {seed}", 3 * size).view(3, size, 1)
    first, second, third = signs * _create_hartley_matrix(size)
    return multiply_matrices(multiply_matrices(first, second), third)


@functools.lru_cache(maxsize=16)
def _create_sign_table(count: int, dtype: torch.dtype, device: torch.device) -> Tensor:
    return create_signs("blocks", count).to(device, dtype)


def create_block_signs(size: int, seed: int, dtype: torch.dtype, device: torch.device) -> Tensor:
    """Return [CHUNK_BLOCK_COUNT, size] signs that decorrelate the errors of parallel blocks.

    They depend on `seed`. With fixed signs, the errors of all uploads share a direction, which the
    optimizer accumulates in the weights.
    """
    count = CHUNK_BLOCK_COUNT * size
    start = seed % count
    return _create_sign_table(2 * count, dtype, device)[start : start + count].view(-1, size)


@compile_kernel(float32[::1](*[create_input_type(float32, 2)] * 3, int64[:, ::1]))
def _sum_row_products(
    values: np.ndarray, signs: np.ndarray, matrix: np.ndarray, table: np.ndarray
) -> np.ndarray:
    """Each column of `table` selects one row of `values`, of `signs` and of `matrix`."""
    result, size = np.empty(table.shape[1], np.float32), values.shape[1]
    for index in range(len(result)):
        if not 0 <= table[0, index] < len(values):
            raise IndexError("a sampled coordinate is outside the gradient")
        total = broadcast_scalar(0)
        for column in range(0, size, LANE_COUNT):
            term = load_vector(values, table[0, index], column, size - column)
            term *= load_vector(signs, table[1, index], column, size - column)
            total += term * load_vector(matrix, table[2, index], column, size - column)
        result[index] = sum_lanes(total)
    return result


class BlockRotation:
    """The seeded basis of a flat gradient: each block gets random signs and is then rotated."""

    def __init__(self, block_size: int, seed: int, device: torch.device) -> None:
        self._block_size = block_size
        self._matrix = create_rotation(block_size, seed).to(device)
        self._signs = create_block_signs(block_size, seed, torch.float32, device)
        is_cpu = device.type == "cpu"
        self._chunk_block_count = CHUNK_BLOCK_COUNT if is_cpu else ACCELERATOR_CHUNK_BLOCK_COUNT
        if is_cpu and torch.get_num_threads() > 1:
            self._chunk_block_count = MULTITHREADED_CHUNK_BLOCK_COUNT

    def rotate_chunks(self, flat: Tensor) -> Iterator[Tensor]:
        """Yield the rotated coordinates of `flat` as new [blocks, block_size] tensors."""
        chunks = flat.detach().reshape(-1, self._block_size).split(self._chunk_block_count)
        signs = self._signs.expand(-(-len(chunks[0]) // CHUNK_BLOCK_COUNT), -1, -1).flatten(0, 1)
        for chunk in chunks:
            yield multiply_matrices(chunk * signs[: len(chunk)], self._matrix.T)

    def invert_in_place(self, rotated: Tensor) -> None:
        for chunk in rotated.view(-1, self._block_size).split(CHUNK_BLOCK_COUNT):
            torch.mul(multiply_matrices(chunk, self._matrix), self._signs[: len(chunk)], out=chunk)

    def find_peaks(
        self, flat: Tensor, blocks: np.ndarray, rows: np.ndarray | None = None
    ) -> tuple[np.ndarray, np.ndarray]:
        """Return the magnitude and the uint8 column of the largest coordinate of each of `blocks`.

        If `flat` has only some blocks, `rows` gives the position of each of `blocks` in it.
        """
        values, peaks = flat.detach().reshape(-1, self._block_size), []
        table = np.array((blocks if rows is None else rows, blocks % CHUNK_BLOCK_COUNT), np.int64)
        chunks = torch.from_numpy(table).to(flat.device).split(self._chunk_block_count, 1)
        for value_rows, sign_rows in chunks:
            signed = values.index_select(0, value_rows).mul_(self._signs.index_select(0, sign_rows))
            # `multiply_matrices` would cache a kernel for each number of blocks.
            peaks.append((signed @ self._matrix.T).abs_().max(1))
        magnitudes, columns = (torch.cat(parts).cpu().numpy() for parts in zip(*peaks, strict=True))
        return magnitudes, columns.astype(np.uint8)

    def sample_coordinates(
        self, flat: Tensor, indices: np.ndarray, rows: np.ndarray | None = None
    ) -> np.ndarray:
        """Return the rotated coordinates `indices` of `flat`.

        If `flat` has only some blocks, `rows` gives the position of each index's block in it.
        """
        values = flat.detach().reshape(-1, self._block_size)
        block_indices = indices // self._block_size
        value_rows = block_indices if rows is None else rows
        offsets = indices - block_indices * self._block_size
        table = np.array((value_rows, block_indices % CHUNK_BLOCK_COUNT, offsets), np.int64)
        if flat.is_cpu:
            operands = (values.contiguous(), self._signs, self._matrix)
            return _sum_row_products(*(item.numpy() for item in operands), table)
        coordinates, device_table = [], torch.from_numpy(table).to(flat.device)
        for blocks, sign_rows, columns in device_table.split(self._chunk_block_count // 4, 1):
            terms = values.index_select(0, blocks).mul_(self._signs.index_select(0, sign_rows))
            coordinates.append(terms.mul_(self._matrix.index_select(0, columns)).sum(1))
        return torch.cat(coordinates).cpu().numpy()

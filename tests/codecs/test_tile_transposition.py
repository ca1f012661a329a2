"""A decoded tile is written without overlapping stores, whose order differs between processors."""

import numba
import numpy as np
import pytest

from stagewise.codecs.gradient_decoder import transpose_tile
from stagewise.exact.cpu.matrices import view_array


@numba.njit
def transpose_array(values, tile):
    transpose_tile(values, view_array(tile))


@pytest.mark.parametrize("block_size", [8, 16, 24, 128])
def test_tile_is_transposed_and_nothing_after_it_changes(block_size):
    tile = np.arange(16 * block_size, dtype=np.float32).reshape(block_size, 16)
    values = np.full(tile.size + 16, -1, np.float32)
    transpose_array(values, tile)
    assert values.tolist() == [*tile.T.flat, *[-1] * 16]

from unittest import mock

import numpy as np
import pytest
import torch

from stagewise.numerics import buffers
from stagewise.numerics.buffers import REUSE_MIN_BYTES, allocate_bytes


@pytest.fixture(autouse=True)
def isolate_spare_buffers(monkeypatch):
    monkeypatch.setattr(buffers, "_pool", buffers._BufferPool())


@pytest.mark.parametrize(
    "create_view",
    [
        lambda array: array[4:].view(np.float32)[::2],
        lambda array: array.data[4:],
        lambda array: np.frombuffer(array.data, np.uint16),
        lambda array: torch.from_numpy(array).view(torch.float32)[1:].numpy(),
    ],
)
def test_memory_is_reused_only_after_its_last_view(create_view):
    array = allocate_bytes(REUSE_MIN_BYTES + 4)
    address, view = array.ctypes.data, create_view(array)
    del array
    other = allocate_bytes(REUSE_MIN_BYTES + 4)
    assert other.ctypes.data != address
    del view
    assert buffers._pool.spare_buffers
    assert allocate_bytes(REUSE_MIN_BYTES + 8).ctypes.data == address


def test_a_new_size_releases_the_spare_buffers():
    allocate_bytes(REUSE_MIN_BYTES)
    array = allocate_bytes(2 * REUSE_MIN_BYTES)
    assert len(array) == 2 * REUSE_MIN_BYTES
    assert not buffers._pool.spare_buffers


def test_a_small_array_keeps_the_large_spare_buffers():
    allocate_bytes(16 * REUSE_MIN_BYTES)
    array = allocate_bytes(REUSE_MIN_BYTES)
    assert list(map(len, buffers._pool.spare_buffers.values())) == [16 * len(array)]


def test_sizes_that_alternate_beside_a_large_state_are_reused():
    state = allocate_bytes(64 * REUSE_MIN_BYTES)
    with mock.patch.object(buffers, "map_memory", wraps=buffers.map_memory) as map_memory:
        for ratio in (1, 2, 3) * 3:
            allocate_bytes(ratio * REUSE_MIN_BYTES)
    assert map_memory.call_count == 3
    assert sum(map(len, buffers._pool.spare_buffers.values())) < len(state) / 8

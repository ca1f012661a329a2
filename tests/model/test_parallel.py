"""NumPy products on several threads."""

import numpy as np
import pytest
import torch

from stagewise.model import parallel


@pytest.mark.parametrize("row_count", [1, 100])
def test_products_do_not_depend_on_the_thread_count(monkeypatch, row_count):
    monkeypatch.setattr(parallel, "PARALLEL_MIN_ELEMENTS", 0)
    monkeypatch.setattr(torch, "get_num_threads", lambda: 3)
    left, right = np.random.default_rng(0).standard_normal((2, row_count, 7))
    assert np.allclose(parallel.compute_row_products(left, right), (left * right).sum(1))
    assert np.allclose(parallel.compute_column_products(left, right), (left * right).sum(0))

"""Threads for NumPy operations on the tensors of a large stage. NumPy itself uses one core."""

import contextvars
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

import numpy as np
import torch

PARALLEL_MIN_ELEMENTS = 1 << 22

Result = TypeVar("Result")


def map_row_ranges(function: Callable[..., Result], *arrays: np.ndarray) -> list[Result]:
    """Call `function` on views of corresponding rows of `arrays`, one range for each thread.

    The thread count is torch's. The calls inherit the caller's `np.errstate`.
    """
    if arrays[0].size < PARALLEL_MIN_ELEMENTS or (thread_count := torch.get_num_threads()) == 1:
        return [function(*arrays)]
    ranges = zip(*(np.array_split(array, thread_count) for array in arrays), strict=True)
    with ThreadPoolExecutor(thread_count) as pool:
        calls = [pool.submit(contextvars.copy_context().run, function, *rows) for rows in ranges]
    return [call.result() for call in calls]


def compute_row_products(left: np.ndarray, right: np.ndarray) -> np.ndarray:
    """Return the inner product of each row of the matrix `left` with the same row of `right`."""
    parts = map_row_ranges(np.vecdot, left, right)
    return parts[0] if len(parts) == 1 else np.concatenate(parts)


def compute_column_products(left: np.ndarray, right: np.ndarray) -> np.ndarray:
    """Like `compute_row_products`, for columns."""
    first, *others = map_row_ranges(lambda *rows: np.einsum("rc,rc->c", *rows), left, right)
    return sum(others, first)

"""Threads for operations on the tensors of a large stage.

A verifier runs many operations at once. If each one used the thread pools of torch and OpenBLAS,
their threads would outnumber the cores and wait for each other at every barrier. A verifier
therefore limits those libraries to one thread, and splits a large operation into independent tasks.
"""

import contextvars
import functools
import os
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import Any, TypeVar

import numpy as np
import torch

PARALLEL_MIN_ELEMENTS = 1 << 22
TASKS_PER_THREAD = 4
"""With more than one, a thread that shares its core does not delay the whole operation."""
BACKGROUND_THREAD_COUNT = 3

Result = TypeVar("Result")

_task_thread_count = 1


def set_task_thread_count(thread_count: int) -> None:
    """Split large torch operations too. The process must have limited torch to one thread."""
    global _task_thread_count
    _task_thread_count = thread_count


def get_task_thread_count(element_count: int) -> int:
    """Return the number of threads into which to split a torch operation of this size."""
    return _task_thread_count if element_count >= PARALLEL_MIN_ELEMENTS else 1


def get_thread_count() -> int:
    """Return the number of threads for an operation that does not use torch."""
    return max(_task_thread_count, torch.get_num_threads())


@functools.cache
def _get_executor(process_id: int, thread_count: int, name: str = "task") -> ThreadPoolExecutor:
    """Concurrent operations share one queue. A forked process needs its own threads."""
    return ThreadPoolExecutor(thread_count, name)


def run_in_background(function: Callable[[], Result]) -> Future[Result]:
    """Start `function` on a thread that `map_tasks` does not use."""
    return _get_executor(os.getpid(), BACKGROUND_THREAD_COUNT, "background").submit(function)


def run_on_threads(function: Callable[[], None], thread_count: int) -> None:
    """Call `function` on this thread and on others, which `map_tasks` does not use."""
    if thread_count == 1:
        return function()
    executor = _get_executor(os.getpid(), BACKGROUND_THREAD_COUNT * thread_count, "team")
    calls = [executor.submit(function) for _ in range(thread_count - 1)]
    try:
        function()
    finally:
        wait(calls)
    for call in calls:
        call.result()


def map_tasks(
    function: Callable[..., Result], tasks: Sequence[Sequence[Any]], thread_count: int
) -> list[Result]:
    """Call `function` with the arguments of each task. The calls inherit `np.errstate`.

    `function` must not call `map_tasks` with several threads, which would deadlock.
    """
    if thread_count == 1:
        return [function(*task) for task in tasks]
    executor = _get_executor(os.getpid(), thread_count)
    calls = [executor.submit(contextvars.copy_context().run, function, *task) for task in tasks]
    wait(calls)
    return [call.result() for call in calls]


def map_index_ranges(
    function: Callable[[int, int], Result], count: int, item_size: int = 1, alignment: int = 1
) -> list[Result]:
    """Call `function(start, stop)` on a partition of `count` items of `item_size` elements.

    Each `start` is a multiple of `alignment`. `function` should release the interpreter lock.
    """
    if count * item_size < PARALLEL_MIN_ELEMENTS or (thread_count := get_thread_count()) == 1:
        return [function(0, count)]
    stride = -(-count // (TASKS_PER_THREAD * thread_count * alignment)) * alignment
    ranges = [(start, min(start + stride, count)) for start in range(0, count, stride)]
    return map_tasks(function, ranges, thread_count)


def map_row_ranges(function: Callable[..., Result], *arrays: np.ndarray) -> list[Result]:
    """Call `function` on views of corresponding rows of `arrays`, possibly on several threads."""
    if (size := max(array.size for array in arrays)) < PARALLEL_MIN_ELEMENTS:
        return [function(*arrays)]
    return map_index_ranges(
        lambda start, stop: function(*(array[start:stop] for array in arrays)),
        len(arrays[0]),
        size // len(arrays[0]),
    )

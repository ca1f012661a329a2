"""The few calls that differ between the CPU and an accelerator."""

import ctypes
import functools
import sys
from collections.abc import Callable
from concurrent.futures import Future, wait

import torch
from torch import Tensor

from stagewise.numerics.buffers import allocate_floats
from stagewise.numerics.parallel import Result, run_in_background

CU_CTX_SCHED_BLOCKING_SYNC = 4
MAX_PINNED_BYTES = 1 << 27
"""PyTorch rounds a pinned buffer up to a power of two, and keeps it until the process ends."""
MAX_SPLIT_MEBIBYTES = 256
"""A small tensor inside the block of a released sum would leave no room for the next sum.
See journal/worker-memory.md."""


def set_current_device(device: torch.device) -> None:
    """Make `device` current in this thread. Each new thread starts on `cuda:0`."""
    if device.type == "cuda" and device.index is not None:
        torch.cuda.set_device(device)
    if device.type == "cuda" and torch.version.cuda is not None:
        _disable_busy_waiting(torch.cuda.current_device())


@functools.cache
def _disable_busy_waiting(device_index: int) -> None:
    """By default, a thread that waits for the GPU occupies a core. PyTorch has no such setting."""
    driver = ctypes.CDLL("nvcuda.dll" if sys.platform == "win32" else "libcuda.so.1")
    driver.cuDevicePrimaryCtxSetFlags_v2(device_index, CU_CTX_SCHED_BLOCKING_SYNC)


def has_device_memory(device: torch.device) -> bool:
    """Return whether the memory of `device` is separate from the system's."""
    return device.type == "cuda"


def allocate_on_device(count: int, device: torch.device) -> Tensor:
    """Return `count` uninitialized float32 values."""
    return allocate_floats(count) if device.type == "cpu" else torch.empty(count, device=device)


def copy_to_host(tensor: Tensor) -> Tensor:
    """Return `tensor` on the CPU. A CPU tensor is not copied."""
    if not tensor.is_cuda:
        return tensor.cpu()
    if tensor.nbytes > MAX_PINNED_BYTES:
        return allocate_floats(tensor.numel(), tensor.dtype).view(tensor.shape).copy_(tensor)
    # PyTorch reuses pinned buffers, which saves the page faults and the driver's staging copy.
    return torch.empty(tensor.shape, dtype=tensor.dtype, pin_memory=True).copy_(tensor)


@functools.cache
def _get_side_stream(device: torch.device) -> torch.cuda.Stream:
    """The allocator caches memory for each stream, so new streams would multiply it."""
    return torch.cuda.Stream(device)


def limit_device_memory(device: torch.device, byte_count: int) -> None:
    """Make the allocator release its cache at `byte_count`.

    It otherwise waits for a failure, but Windows pages to system memory instead of failing.
    """
    torch._C._accelerator_setAllocatorSettings(f"max_split_size_mb:{MAX_SPLIT_MEBIBYTES}")
    fraction = min(1.0, byte_count / torch.cuda.mem_get_info(device)[1])
    torch.cuda.set_per_process_memory_fraction(fraction, device.index)


def run_on_side_stream(function: Callable[[], Result], device: torch.device) -> Future[Result]:
    """Start `function` after the earlier operations on `device`, and beside the later ones."""
    if device.type == "cpu":
        return run_in_background(function)
    if device.type != "cuda":  # MPS does not support concurrent calls.
        wait([future := run_in_background(function)])
        return future
    stream = _get_side_stream(device)
    stream.wait_stream(torch.cuda.current_stream(device))

    def run_on_stream() -> Result:
        set_current_device(device)
        with torch.cuda.stream(stream):
            return function()

    return run_in_background(run_on_stream)

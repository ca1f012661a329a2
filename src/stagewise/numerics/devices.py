"""The few calls that differ between the CPU and an accelerator."""

import ctypes
import functools
import sys
from concurrent.futures import Future

import torch
from torch import Tensor

from stagewise.numerics.buffers import allocate_floats
from stagewise.numerics.parallel import run_in_background

CU_CTX_SCHED_BLOCKING_SYNC = 4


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


def allocate_on_device(count: int, device: torch.device) -> Tensor:
    """Return `count` uninitialized float32 values."""
    return allocate_floats(count) if device.type == "cpu" else torch.empty(count, device=device)


def copy_to_host(tensor: Tensor) -> Tensor:
    """Return `tensor` on the CPU. A CPU tensor is not copied."""
    if not tensor.is_cuda:
        return tensor.cpu()
    # PyTorch reuses pinned buffers, which saves the page faults and the driver's staging copy.
    return torch.empty(tensor.shape, dtype=tensor.dtype, pin_memory=True).copy_(tensor)


def start_host_copy(tensor: Tensor) -> Future[Tensor]:
    """Run `copy_to_host` beside later operations on the device. They must not modify `tensor`."""
    if not tensor.is_cuda:
        result = Future[Tensor]()
        result.set_result(tensor.cpu())
        return result
    stream = torch.cuda.Stream(tensor.device)
    stream.wait_stream(torch.cuda.current_stream(tensor.device))

    def copy_on_stream() -> Tensor:
        set_current_device(tensor.device)
        with torch.cuda.stream(stream):
            return copy_to_host(tensor)

    return run_in_background(copy_on_stream)

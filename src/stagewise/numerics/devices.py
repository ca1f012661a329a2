"""The few calls that differ between the CPU and an accelerator."""

import contextlib

import torch
from torch import Tensor

from stagewise.numerics.buffers import allocate_floats


def use_device(device: torch.device) -> contextlib.AbstractContextManager[object]:
    """Make `device` current in this thread. Each new thread starts on `cuda:0`."""
    return torch.cuda.device(device) if device.type == "cuda" else contextlib.nullcontext()


def allocate_on_device(count: int, device: torch.device) -> Tensor:
    """Return `count` uninitialized float32 values."""
    return allocate_floats(count) if device.type == "cpu" else torch.empty(count, device=device)


def copy_to_host(tensor: Tensor) -> Tensor:
    """Return `tensor` on the CPU. A CPU tensor is not copied."""
    if not tensor.is_cuda:
        return tensor.cpu()
    # PyTorch reuses pinned buffers, which saves the page faults and the driver's staging copy.
    return torch.empty(tensor.shape, dtype=tensor.dtype, pin_memory=True).copy_(tensor)

"""Starts a Triton kernel with the compiler options on which exact results depend."""

from typing import Any, TypeAlias

import torch
import triton.language as tl
from torch import Tensor

# Triton evaluates the annotations of a kernel's parameters, and accepts only its own types.
Pointer: TypeAlias = tl.tensor
Scalar: TypeAlias = tl.tensor
Tile: TypeAlias = tl.tensor
QuantizedTile: TypeAlias = tl.tuple
"""The high limbs, the low limbs, and the step of each row."""
LimbPointers: TypeAlias = tl.tuple
"""A pointer to each part of a `QuantizedTile`."""


def divide_rounding_up(count: int, size: int) -> int:
    return -(-count // size)


def round_up_to_power_of_two(count: int) -> int:
    return 1 << (count - 1).bit_length()


def launch_kernel(
    kernel: Any, grid: tuple[int, ...], first: Tensor, *arguments: Any, **options: Any
) -> None:
    """Run `kernel` on the device of its `first` argument, without fused multiply-add."""
    with torch.cuda.device_of(first):
        kernel[grid](first, *arguments, enable_fp_fusion=False, **options)

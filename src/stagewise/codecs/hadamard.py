"""The fixed rotation of groups of up to 64 channels: signs, and a Hadamard transform.

It spreads a large channel over its group, so a block's largest value is about 2.6 times its RMS
whatever the model. It also divides by the group size, so that its inverse only adds and
subtracts. Every result is rounded after each addition, in the same order on every device.
Unlike the rotation of uploads, this one is the same for all hand-offs, so the verifier's
projection can include it.
"""

import functools
from typing import Any

import numpy as np
import torch
from llvmlite import ir
from numba import float32, types
from numba.core import cgutils
from torch import Tensor

from stagewise.codecs.rotation import draw_bytes
from stagewise.exact.cpu.matrices import define_operation, keep_alive
from stagewise.jit import compile_helper, compile_kernel

MAX_GROUP_SIZE = 64
_SIGNS = (np.frombuffer(draw_bytes("hand-off signs", MAX_GROUP_SIZE), np.int8) >> 7 | 1).astype(
    "f4"
)
_VECTOR = ir.VectorType(ir.FloatType(), MAX_GROUP_SIZE)


def select_group_size(block_size: int) -> int:
    """Return the largest power of two that divides `block_size`."""
    return block_size & -block_size


@functools.cache
def _create_signs(device: torch.device) -> Tensor:
    return torch.tensor(_SIGNS, device=device)


@functools.cache
def _create_butterfly_signs(device: torch.device) -> Tensor:
    return torch.tensor([[1.0], [-1.0]], device=device)


def _transform_with_torch(groups: Tensor) -> Tensor:
    """The products are exact, so a fused multiply-add changes no result."""
    values, signs = groups, _create_butterfly_signs(groups.device)
    for bit in range(groups.shape[1].bit_length() - 1):
        first, second = values.view(-1, 2, 1, 1 << bit).unbind(1)
        values = torch.addcmul(first, second, signs)
    return values.view_as(groups)


def rotate_with_torch(values: Tensor, group_size: int) -> Tensor:
    """Rotate consecutive groups of `values`. `group_size` is a power of two."""
    factors = _create_signs(values.device)[:group_size] / group_size
    return _transform_with_torch(values.reshape(-1, group_size) * factors).view_as(values)


def unrotate_with_torch(values: Tensor, group_size: int) -> Tensor:
    """Invert `rotate_with_torch`. No result is -0.0."""
    groups = _transform_with_torch(values.reshape(-1, group_size))
    return (groups * _create_signs(values.device)[:group_size] + 0.0).view_as(values)


@define_operation(types.none(*[types.intp] * 3))
def _transform_vector(builder: ir.IRBuilder, address: Any, factors: Any, group_size: Any) -> None:
    """Transform one vector in place, between products with the two vectors at `factors`."""
    pointer, factors = (builder.inttoptr(item, _VECTOR.as_pointer()) for item in (address, factors))
    vector = builder.fmul(builder.load(pointer, align=1), builder.load(factors, align=1))
    slot, lanes = cgutils.alloca_once_value(builder, vector), range(MAX_GROUP_SIZE)
    for bit in (1 << shift for shift in range(MAX_GROUP_SIZE.bit_length() - 1)):
        with builder.if_then(builder.icmp_signed("<", group_size.type(bit), group_size), True):
            order = ir.VectorType(cgutils.int32_t, len(lanes))([lane ^ bit for lane in lanes])
            vector, signs = builder.load(slot), [-1.0 if lane & bit else 1.0 for lane in lanes]
            partners = builder.shuffle_vector(vector, vector, order)
            builder.store(builder.fadd(partners, builder.fmul(vector, _VECTOR(signs))), slot)
    vector = builder.fmul(
        builder.load(slot), builder.load(cgutils.gep(builder, factors, 1), align=1)
    )
    builder.store(builder.fadd(vector, _VECTOR(None)), pointer, align=1)


@compile_helper
def _transform_values(values: np.ndarray, group_size: int, is_inverse: bool) -> None:
    rows = np.ones((3, MAX_GROUP_SIZE), np.float32)  # The two factors, and the last values.
    factor = np.float32(1 if is_inverse else 1 / group_size)
    for lane in range(MAX_GROUP_SIZE):
        rows[1 if is_inverse else 0, lane] = _SIGNS[lane & group_size - 1] * factor
    address, factors = np.intp(values.ctypes.data), np.intp(rows.ctypes.data)
    count = len(values) // MAX_GROUP_SIZE
    for index in range(count):
        _transform_vector(address + index * rows.strides[0], factors, group_size)
    remainder = values[count * MAX_GROUP_SIZE :]
    if len(remainder):
        for lane in range(len(remainder)):
            rows[2, lane] = remainder[lane]
        _transform_vector(factors + 2 * rows.strides[0], factors, group_size)
        for lane in range(len(remainder)):
            remainder[lane] = rows[2, lane]
    keep_alive(rows)


@compile_kernel(types.void(float32[::1], types.intp))
def rotate_values(values: np.ndarray, group_size: int) -> None:
    """Like `rotate_with_torch`, in place. A `group_size` of 0 changes nothing."""
    if group_size:
        _transform_values(values, group_size, False)


@compile_kernel(types.void(float32[::1], types.intp))
def unrotate_values(values: np.ndarray, group_size: int) -> None:
    """Like `unrotate_with_torch`, in place."""
    _transform_values(values, group_size, True)

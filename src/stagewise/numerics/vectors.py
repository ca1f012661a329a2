"""A SIMD vector of 16 float32 lanes for numba kernels.

LLVM's auto-vectorizer does not keep a matrix tile in registers, and leaves short rows to a scalar
loop. Explicit vectors are portable: LLVM maps one to one AVX-512 register, two AVX2 registers or
four NEON registers. Products and sums may be fused, so results differ between processors in the
last bit. `exact.cpu.vectors` has the unfused types, which share the `emit_` functions.

Arrays are two-dimensional, with contiguous rows. A uint16 array is loaded as bfloat16. Indices are
not checked.
"""

import operator
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, lower_builtin, models, register_model, type_callable

LANE_COUNT = 16

define_intrinsic: Callable[[Callable[..., Any]], Any] = intrinsic
"""The first parameter of the decorated function is numba's typing context. Callers omit it."""

FLOATS = ir.VectorType(ir.FloatType(), LANE_COUNT)
_INTEGERS = ir.VectorType(ir.IntType(32), LANE_COUNT)
_LANE_INDICES = ir.Constant(_INTEGERS, list(range(LANE_COUNT)))
_FLAGS = ("contract",)


class _VectorType(types.Type):
    pass


@register_model(_VectorType)
class _VectorModel(models.PrimitiveModel):
    def __init__(self, manager: Any, numba_type: _VectorType) -> None:
        super().__init__(manager, numba_type, FLOATS)


VECTOR = _VectorType("float32x16")


def emit_broadcast(builder: ir.IRBuilder, scalar: ir.Value) -> ir.Value:
    """Return a vector with `scalar` in every lane."""
    empty = ir.Constant(ir.VectorType(scalar.type, LANE_COUNT), None)
    first = builder.insert_element(empty, scalar, cgutils.int32_t(0))
    return builder.shuffle_vector(first, empty, ir.Constant(_INTEGERS, None))


def _emit_cast(context: Any, builder: ir.IRBuilder, value: ir.Value, value_type: Any) -> ir.Value:
    if value_type == VECTOR:
        return value
    return emit_broadcast(builder, context.cast(builder, value, value_type, types.float32))


def emit_call(builder: ir.IRBuilder, name: str, result: ir.Type, *arguments: ir.Value) -> ir.Value:
    function_type = ir.FunctionType(result, [argument.type for argument in arguments])
    return builder.call(
        cgutils.get_or_insert_function(builder.module, function_type, name), arguments
    )


def _register_operator(function: Callable[..., Any], instruction: str) -> None:
    @type_callable(function)
    def infer_type(_: Any) -> Callable[[Any, Any], Any]:
        return lambda left, right: VECTOR if VECTOR in (left, right) else None

    @lower_builtin(function, VECTOR, VECTOR)
    @lower_builtin(function, VECTOR, types.Number)
    @lower_builtin(function, types.Number, VECTOR)
    def emit(context: Any, builder: ir.IRBuilder, signature: Any, arguments: Any) -> ir.Value:
        pairs = zip(arguments, signature.args, strict=True)
        operands = [_emit_cast(context, builder, *pair) for pair in pairs]
        return getattr(builder, instruction)(*operands, flags=_FLAGS)


for _name, _instruction in {"add": "fadd", "sub": "fsub", "mul": "fmul", "truediv": "fdiv"}.items():
    _register_operator(getattr(operator, _name), _instruction)
    _register_operator(getattr(operator, f"i{_name}"), _instruction)


def emit_transposition(builder: ir.IRBuilder, rows: list[ir.Value]) -> list[ir.Value]:
    """Return the columns of a square block. Each round exchanges one bit of row and lane."""
    size, lanes = len(rows), range(len(rows))
    order_type = ir.VectorType(cgutils.int32_t, size)
    for bit in (1 << shift for shift in range(size.bit_length() - 1)):
        lower = order_type([lane + (size - bit if lane & bit else 0) for lane in lanes])
        upper = order_type([lane + (size if lane & bit else bit) for lane in lanes])
        rows = [
            builder.shuffle_vector(rows[row & ~bit], rows[row | bit], upper if row & bit else lower)
            for row in lanes
        ]
    return rows


def emit_address(
    context: Any, builder: ir.IRBuilder, array_type: Any, array: ir.Value, *indices: ir.Value
) -> ir.Value:
    """Return a pointer to one element of an array."""
    structure = context.make_array(array_type)(context, builder, array)
    return cgutils.get_item_pointer(context, builder, array_type, structure, indices)


def _emit_mask(builder: ir.IRBuilder, count: ir.Value) -> ir.Value:
    counts = emit_broadcast(builder, builder.trunc(count, cgutils.int32_t))
    return builder.icmp_signed("<", _LANE_INDICES, counts)


def emit_load(builder: ir.IRBuilder, address: ir.Value, count: ir.Value) -> ir.Value:
    """Return up to `count` float32, bfloat16, int8 or int32 values at `address`, and zeros."""
    stored_type = ir.VectorType(address.type.pointee, LANE_COUNT)
    pointer = builder.bitcast(address, stored_type.as_pointer())
    slot = cgutils.alloca_once(builder, stored_type)
    is_full = builder.icmp_signed(">=", count, count.type(LANE_COUNT))
    # Masked accesses are slow without AVX-512.
    with builder.if_else(is_full, likely=True) as (full, partial):
        with full:
            builder.store(builder.load(pointer, align=1), slot)
        with partial:
            name = f"llvm.masked.load.v16{stored_type.element.intrinsic_name}.p0"
            arguments = (pointer, cgutils.int32_t(1), _emit_mask(builder, count), stored_type(None))
            builder.store(emit_call(builder, name, stored_type, *arguments), slot)
    value = builder.load(slot)
    if stored_type == FLOATS:
        return value
    if stored_type.element.width != 16:
        return builder.sitofp(value, FLOATS)
    return builder.bitcast(builder.shl(builder.zext(value, _INTEGERS), _INTEGERS(16)), FLOATS)


def _emit_partial_store(
    builder: ir.IRBuilder, pointer: ir.Value, count: ir.Value, value: ir.Value
) -> None:
    """Half a vector needs no mask. The rotary embedding of a head of 16 channels stores those."""
    lanes = list(range(LANE_COUNT // 2))
    with builder.if_else(builder.icmp_signed("==", count, count.type(len(lanes)))) as (half, other):
        with half:
            order = ir.VectorType(cgutils.int32_t, len(lanes))(lanes)
            low = builder.shuffle_vector(value, value, order)
            builder.store(low, builder.bitcast(pointer, low.type.as_pointer()), align=2)
        with other:
            name = f"llvm.masked.store.v16{value.type.element.intrinsic_name}.p0"
            arguments = (value, pointer, cgutils.int32_t(2), _emit_mask(builder, count))
            emit_call(builder, name, ir.VoidType(), *arguments)


def emit_store(builder: ir.IRBuilder, address: ir.Value, count: ir.Value, value: ir.Value) -> None:
    """Store up to `count` lanes of `value` at the float32 `address`."""
    pointer = builder.bitcast(address, value.type.as_pointer())
    is_full = builder.icmp_signed(">=", count, count.type(LANE_COUNT))
    with builder.if_else(is_full, likely=True) as (full, partial):
        with full:
            builder.store(value, pointer, align=2)
        with partial:
            _emit_partial_store(builder, pointer, count, value)


def emit_prefetch(builder: ir.IRBuilder, address: ir.Value) -> None:
    """Start to load `address` into the L2 cache. It need not be valid."""
    pointer = builder.bitcast(address, cgutils.voidptr_t)
    is_write, locality, is_data = map(cgutils.int32_t, (0, 2, 1))
    emit_call(builder, "llvm.prefetch.p0", ir.VoidType(), pointer, is_write, locality, is_data)


@define_intrinsic
def load_vector(_: Any, array: Any, row: Any, column: Any, count: Any) -> Any:
    """Return `array[row, column : column + min(count, LANE_COUNT)]`, padded with zeros."""

    def emit(context: Any, builder: ir.IRBuilder, _: Any, arguments: Any) -> ir.Value:
        address = emit_address(context, builder, array, *arguments[:3])
        return emit_load(builder, address, arguments[3])

    return VECTOR(array, types.intp, types.intp, types.intp), emit


@define_intrinsic
def store_vector(_: Any, array: Any, row: Any, column: Any, count: Any, vector: Any) -> Any:
    """Assign `vector` to `array[row, column : column + min(count, LANE_COUNT)]`."""

    def emit(context: Any, builder: ir.IRBuilder, _: Any, arguments: Any) -> ir.Value:
        emit_store(builder, emit_address(context, builder, array, *arguments[:3]), *arguments[3:])
        return context.get_dummy_value()

    return types.none(array, types.intp, types.intp, types.intp, VECTOR), emit


@define_intrinsic
def prefetch_vector(_: Any, array: Any, row: Any, column: Any) -> Any:
    """Start to load `array[row, column]` into the L2 cache. The indices may be out of bounds."""

    def emit(context: Any, builder: ir.IRBuilder, _: Any, arguments: Any) -> ir.Value:
        emit_prefetch(builder, emit_address(context, builder, array, *arguments))
        return context.get_dummy_value()

    return types.none(array, types.intp, types.intp), emit

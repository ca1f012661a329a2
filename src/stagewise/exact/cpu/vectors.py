"""Vectors of 16 float32 or int32 lanes, whose results are the same on every processor.

Unlike in `numerics.vectors`, each operator is one IEEE 754 operation that LLVM may not fuse. A
scalar operand is converted to the vector's element type and broadcast. Integers wrap around.
"""

import operator
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import lower_builtin, models, register_model, type_callable

from stagewise.numerics.vectors import (
    FLOATS,
    LANE_COUNT,
    define_intrinsic,
    emit_broadcast,
    emit_call,
)

INTEGERS = ir.VectorType(cgutils.int32_t, LANE_COUNT)

Vector = Any
"""The annotation of a vector in a kernel."""
_Emitter = Callable[..., ir.Value]
"""Takes an `ir.IRBuilder` and the operands."""


class _VectorType(types.Type):
    def __init__(self, element_type: types.Number) -> None:
        super().__init__(f"exact_{element_type}x{LANE_COUNT}")
        self.element_type = element_type


@register_model(_VectorType)
class _VectorModel(models.PrimitiveModel):
    def __init__(self, manager: Any, numba_type: _VectorType) -> None:
        super().__init__(manager, numba_type, FLOATS if numba_type == FLOAT_VECTOR else INTEGERS)


FLOAT_VECTOR, INTEGER_VECTOR = _VectorType(types.float32), _VectorType(types.int32)


def _find_vector_type(*operand_types: types.Type) -> Any:
    return next((item for item in operand_types if isinstance(item, _VectorType)), None)


def _emit_vectors(
    context: Any, builder: ir.IRBuilder, values: Any, value_types: Any, vector_type: _VectorType
) -> list[ir.Value]:
    element_type = vector_type.element_type
    return [
        value
        if value_type == vector_type
        else emit_broadcast(builder, context.cast(builder, value, value_type, element_type))
        for value, value_type in zip(values, value_types, strict=True)
    ]


def _create_lowering(emit: _Emitter, operand_type: _VectorType) -> Callable[..., ir.Value]:
    return lambda context, builder, signature, arguments: emit(
        builder, *_emit_vectors(context, builder, arguments, signature.args, operand_type)
    )


def _register_operator(function: Any, instructions: dict[_VectorType, str]) -> None:
    type_callable(function)(lambda _: lambda left, right: _find_vector_type(left, right))
    for vector, instruction in instructions.items():
        lowering = _create_lowering(getattr(ir.IRBuilder, instruction), vector)
        for operands in ((vector, vector), (vector, types.Number), (types.Number, vector)):
            lower_builtin(function, *operands)(lowering)


for _name, _instructions in {
    "add": {FLOAT_VECTOR: "fadd", INTEGER_VECTOR: "add"},
    "sub": {FLOAT_VECTOR: "fsub", INTEGER_VECTOR: "sub"},
    "mul": {FLOAT_VECTOR: "fmul", INTEGER_VECTOR: "mul"},
    "and": {INTEGER_VECTOR: "and_"},
    "or": {INTEGER_VECTOR: "or_"},
    "xor": {INTEGER_VECTOR: "xor"},
    "lshift": {INTEGER_VECTOR: "shl"},
    "rshift": {INTEGER_VECTOR: "ashr"},
}.items():
    _register_operator(getattr(operator, f"__{_name}__"), _instructions)
    _register_operator(getattr(operator, f"__i{_name}__"), _instructions)


def _define_unary(operand_type: _VectorType, result_type: types.Type, emit: _Emitter) -> Any:
    lowering = _create_lowering(emit, operand_type)
    return define_intrinsic(lambda _, value: (result_type(value), lowering))


def _emit_is_less(builder: ir.IRBuilder, left: ir.Value, right: ir.Value) -> ir.Value:
    compare = builder.fcmp_ordered if left.type == FLOATS else builder.icmp_signed
    return compare("<", left, right)


def _emit_max(builder: ir.IRBuilder, left: ir.Value, right: ir.Value) -> ir.Value:
    return builder.select(_emit_is_less(builder, left, right), right, left)


def _emit_min(builder: ir.IRBuilder, left: ir.Value, right: ir.Value) -> ir.Value:
    return builder.select(_emit_is_less(builder, right, left), right, left)


def _define_binary(emit: _Emitter) -> Any:
    def infer_type(_: Any, left: Any, right: Any) -> Any:
        vector_type = _find_vector_type(left, right)
        return vector_type(left, right), _create_lowering(emit, vector_type)

    return define_intrinsic(infer_type)


def _emit_rounding(builder: ir.IRBuilder, value: ir.Value) -> ir.Value:
    return builder.fptosi(emit_call(builder, "llvm.rint.v16f32", FLOATS, value), INTEGERS)


broadcast_float = _define_unary(FLOAT_VECTOR, FLOAT_VECTOR, lambda _, value: value)
broadcast_integer = _define_unary(INTEGER_VECTOR, INTEGER_VECTOR, lambda _, value: value)
view_as_integers = _define_unary(
    FLOAT_VECTOR, INTEGER_VECTOR, lambda builder, value: builder.bitcast(value, INTEGERS)
)
view_as_floats = _define_unary(
    INTEGER_VECTOR, FLOAT_VECTOR, lambda builder, value: builder.bitcast(value, FLOATS)
)
convert_to_floats = _define_unary(
    INTEGER_VECTOR, FLOAT_VECTOR, lambda builder, value: builder.sitofp(value, FLOATS)
)
truncate_to_integers = _define_unary(
    FLOAT_VECTOR, INTEGER_VECTOR, lambda builder, value: builder.fptosi(value, INTEGERS)
)
round_to_integers = _define_unary(FLOAT_VECTOR, INTEGER_VECTOR, _emit_rounding)
select_max, select_min = _define_binary(_emit_max), _define_binary(_emit_min)
"""Where either argument is NaN, the result is the first."""


@define_intrinsic
def get_lane_indices(_: Any) -> Any:
    """Return the integers 0, 1, ... 15."""
    return INTEGER_VECTOR(), lambda *_: INTEGERS(list(range(LANE_COUNT)))


@define_intrinsic
def select_if_less(_: Any, left: Any, right: Any, if_less: Any, otherwise: Any) -> Any:
    """Return `if_less` in the lanes where `left < right`. One of each pair may be a scalar."""

    def emit(context: Any, builder: ir.IRBuilder, signature: Any, arguments: Any) -> ir.Value:
        compared, selected = (
            _emit_vectors(context, builder, values, value_types, _find_vector_type(*value_types))
            for values, value_types in (
                (arguments[:2], signature.args[:2]),
                (arguments[2:], signature.args[2:]),
            )
        )
        return builder.select(_emit_is_less(builder, *compared), *selected)

    return _find_vector_type(if_less, otherwise)(left, right, if_less, otherwise), emit


def emit_multiply_add(builder: ir.IRBuilder, *operands: ir.Value) -> ir.Value:
    return emit_call(builder, "llvm.fmuladd.v16f32", FLOATS, *operands)


@define_intrinsic
def multiply_add(_: Any, left: Any, right: Any, addend: Any) -> Any:
    """Return `left * right + addend`, possibly fused. The product must be exact or absorbed."""
    return FLOAT_VECTOR(left, right, addend), _create_lowering(emit_multiply_add, FLOAT_VECTOR)


def emit_shuffle(builder: ir.IRBuilder, left: ir.Value, right: ir.Value, lanes: Any) -> ir.Value:
    """Return the `lanes` of the concatenation of `left` and `right`."""
    return builder.shuffle_vector(left, right, ir.VectorType(cgutils.int32_t, len(lanes))([*lanes]))


@define_intrinsic
def interleave_int16(_: Any, first: Any, second: Any) -> Any:
    """Return two vectors, in which the 32 int16 values of `first` and of `second` alternate."""
    result_type = types.UniTuple(INTEGER_VECTOR, 2)

    def emit(context: Any, builder: ir.IRBuilder, _: Any, arguments: Any) -> ir.Value:
        count = 2 * LANE_COUNT
        left, right = (
            builder.bitcast(item, ir.VectorType(ir.IntType(16), count)) for item in arguments
        )
        lanes = [lane + offset for lane in range(count) for offset in (0, count)]
        halves = (
            emit_shuffle(builder, left, right, half) for half in (lanes[:count], lanes[count:])
        )
        vectors = [builder.bitcast(half, INTEGERS) for half in halves]
        return context.make_tuple(builder, result_type, vectors)

    return result_type(first, second), emit

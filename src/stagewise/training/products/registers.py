"""The innermost loop of a product: a block of sums that stays in registers for one segment."""

import itertools
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from stagewise.exact.cpu.matrices import MATRIX, create_index, define_operation, emit_pointer
from stagewise.exact.cpu.tiles import TILE_PANEL_COUNT, TILE_ROW_COUNT
from stagewise.exact.cpu.vectors import INTEGERS, emit_multiply_add
from stagewise.jit import CPU_FEATURES
from stagewise.numerics.integer_matmul import emit_pair_products
from stagewise.numerics.vectors import FLOATS, LANE_COUNT, emit_broadcast
from stagewise.training.products.operands import (
    HEADER_ROW_COUNT,
    OFFSET_ROW,
    STEP_ROW,
    UNSIGNED_OFFSET,
    Precision,
)

HAS_VNNI = "+avx512vnni" in CPU_FEATURES
FASTEST_PRECISION = Precision.INT8 if HAS_VNNI else Precision.INT16
_PAIRS = ir.VectorType(ir.IntType(16), 2 * LANE_COUNT)


def _emit_word_products(
    builder: ir.IRBuilder, precision: Precision, sums: ir.Value, left: ir.Value, right: ir.Value
) -> ir.Value:
    if precision is Precision.FLOAT32:
        return emit_multiply_add(builder, left, right, sums)
    if not HAS_VNNI:
        pairs = (builder.bitcast(words, _PAIRS) for words in (left, right))
        return builder.add(sums, emit_pair_products(builder, *pairs))
    if precision is Precision.INT8:
        right = builder.xor(right, INTEGERS(UNSIGNED_OFFSET * 0x01010101))
    text = f"{'vpdpbusd' if precision is Precision.INT8 else 'vpdpwssd'} $3, $2, $0"
    function_type = ir.FunctionType(INTEGERS, [INTEGERS] * 3)
    return builder.asm(function_type, text, "=v,0,v,v", [sums, right, left], side_effect=False)


def _emit_block(
    builder: ir.IRBuilder, precision: Precision, output: Any, left: Any, right: Any, count: Any
) -> None:
    def load(matrix: Any, panel: int, row: Any, lane: int, value_type: ir.Type) -> ir.Value:
        column = builder.add(builder.mul(row, create_index(LANE_COUNT)), create_index(lane))
        return builder.load(emit_pointer(builder, matrix, create_index(panel), column, value_type))

    def load_left(row: Any, lane: int, vector_type: ir.VectorType) -> ir.Value:
        return emit_broadcast(builder, load(left, 0, row, lane, vector_type.element))

    sum_type = FLOATS if precision is Precision.FLOAT32 else INTEGERS
    slots = {
        (lane, panel): cgutils.alloca_once_value(
            builder, load_left(create_index(OFFSET_ROW), lane, sum_type)
        )
        for lane, panel in itertools.product(range(TILE_ROW_COUNT), range(TILE_PANEL_COUNT))
    }
    with cgutils.for_range(builder, count) as loop:
        row = builder.add(loop.index, create_index(HEADER_ROW_COUNT))
        for (lane, panel), slot in slots.items():
            words = load_left(row, lane, sum_type), load(right, panel, row, 0, sum_type)
            builder.store(_emit_word_products(builder, precision, builder.load(slot), *words), slot)
    row = create_index(STEP_ROW)
    right_steps = [load(right, panel, row, 0, FLOATS) for panel in range(TILE_PANEL_COUNT)]
    for (lane, panel), slot in slots.items():
        indices = create_index(lane), create_index(panel * LANE_COUNT)
        pointer, sums = emit_pointer(builder, output, *indices, FLOATS), builder.load(slot)
        sums = sums if sum_type is FLOATS else builder.sitofp(sums, FLOATS)
        steps = builder.fmul(load_left(row, lane, FLOATS), right_steps[panel])
        builder.store(emit_multiply_add(builder, sums, steps, builder.load(pointer)), pointer)


@define_operation(types.none(MATRIX, MATRIX, MATRIX, types.intp, types.intp))
def add_block_product(
    builder: ir.IRBuilder, output: Any, left: Any, right: Any, word_count: Any, precision: Any
) -> None:
    """Multiply the first `TILE_ROW_COUNT` lanes of `left` by `TILE_PANEL_COUNT` panels.

    Each row of an operand is one segment of a panel. All three matrices must be aligned.
    """
    for case in (item for item in Precision if item <= FASTEST_PRECISION):
        with builder.if_then(builder.icmp_signed("==", precision, create_index(int(case)))):
            _emit_block(builder, case, output, left, right, word_count)

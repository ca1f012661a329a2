"""The innermost loop of a product: a tile of int32 sums that stays in registers.

This is the only code that depends on the instruction set. Integer sums are exact, so all variants
give the same result.
"""

import itertools
from contextlib import AbstractContextManager
from typing import Any, NamedTuple

from llvmlite import binding, ir
from numba import types
from numba.core import cgutils

from stagewise.exact.cpu.matrices import MATRIX, create_index, define_operation, emit_pointer
from stagewise.exact.cpu.vectors import INTEGERS, emit_multiply_add, emit_shuffle
from stagewise.jit import CPU_FEATURES
from stagewise.numerics.vectors import FLOATS, LANE_COUNT, emit_broadcast, emit_call, emit_prefetch

_X86_INSTRUCTIONS = (
    # The feature, the lanes of a register, and an instruction or an LLVM intrinsic. VNNI is inline
    # assembly, because LLVM splits its intrinsic into two instructions for most processors.
    ("+avx512vnni", 16, "vpdpwssd"),
    ("+avx512bw", 16, "llvm.x86.avx512.pmaddw.d.512"),
    ("+avxvnni", 8, "{vex} vpdpwssd"),
    ("+avx2", 8, "llvm.x86.avx2.pmadd.wd"),
    ("+sse2", 4, "llvm.x86.sse2.pmadd.wd"),
)
_REGISTER_LANE_COUNT, _INSTRUCTION = next(
    (row[1:] for row in _X86_INSTRUCTIONS if row[0] in CPU_FEATURES), (LANE_COUNT, "")
)
# x86 broadcasts a pair of levels as one word. ARM multiplies by each level where it is loaded.
_PAIR = ir.VectorType(cgutils.int32_t, 1) if _INSTRUCTION else ir.VectorType(ir.IntType(16), 2)
# The sums of a tile fill half of the vector registers.
TILE_ROW_COUNT, TILE_PANEL_COUNT = (8, 2) if "+avx512bw" in CPU_FEATURES else (4, 1)
TILE_WIDTH = TILE_PANEL_COUNT * LANE_COUNT
_UNROLL_COUNT = 1 if TILE_PANEL_COUNT > 1 else 4
"""In a small tile, prefetches and loop counters would be a fifth of the instructions."""
ASSIGN, ACCUMULATE, STORE_INTEGERS = range(3)


class Prefetch(NamedTuple):
    """An address that a row of tiles loads into the L2 cache, and its increments."""

    address: int
    bytes_per_pair: int
    bytes_per_tile: int


_PREFETCH = types.NamedUniTuple(types.intp, 3, Prefetch)


# A kernel that links a cached one with inline assembly needs the parser too.
binding.initialize_native_asmparser()


def _emit_register_products(
    builder: ir.IRBuilder, sums: ir.Value, left: ir.Value, right: ir.Value
) -> ir.Value:
    """Add the two products of each lane's int16 pairs to `sums`."""
    if "vpdpwssd" in _INSTRUCTION:
        function_type = ir.FunctionType(sums.type, [sums.type] * 3)
        constraints = "=v,0,v,v" if sums.type == INTEGERS else "=x,0,x,x"
        text = f"{_INSTRUCTION} $3, $2, $0"
        return builder.asm(function_type, text, constraints, [sums, left, right], side_effect=False)
    count = 2 * sums.type.count
    pairs = [builder.bitcast(item, ir.VectorType(ir.IntType(16), count)) for item in (left, right)]
    if _INSTRUCTION:
        return builder.add(sums, emit_call(builder, _INSTRUCTION, sums.type, *pairs))
    for first in (0, 1):
        levels = (emit_shuffle(builder, item, item, range(first, count, 2)) for item in pairs)
        sums = builder.add(sums, builder.mul(*(builder.sext(item, sums.type) for item in levels)))
    return sums


def _emit_concatenation(builder: ir.IRBuilder, parts: list[ir.Value]) -> ir.Value:
    while len(parts) > 1:
        lanes, pairs = range(2 * parts[0].type.count), zip(parts[::2], parts[1::2], strict=True)
        parts = [emit_shuffle(builder, left, right, lanes) for left, right in pairs]
    return parts[0]


def _emit_sums(
    builder: ir.IRBuilder,
    left: ir.Value,
    panels: list[ir.Value],
    pair_count: ir.Value,
    streams: list[tuple[ir.Value, ir.Value]],
) -> list[list[ir.Value]]:
    """Return the sums by row and panel. `left` and `panels` point to the first pair of levels."""
    register_type = ir.VectorType(cgutils.int32_t, _REGISTER_LANE_COUNT)
    lanes = range(0, LANE_COUNT, _REGISTER_LANE_COUNT)
    slots = [
        [[cgutils.alloca_once_value(builder, register_type(None)) for _ in lanes] for _ in panels]
        for _ in range(TILE_ROW_COUNT)
    ]

    def load_words(pointer: ir.Value, pair: ir.Value, lane: int, value_type: ir.Type) -> ir.Value:
        pointer = builder.gep(pointer, [builder.mul(pair, create_index(LANE_COUNT))])
        pointer = builder.gep(pointer, [create_index(lane)])
        return builder.load(builder.bitcast(pointer, value_type.as_pointer()), align=1)

    def add_products(pair: ir.Value) -> None:
        registers = [
            load_words(panel, pair, lane, register_type) for panel in panels for lane in lanes
        ]
        for row, row_slots in enumerate(slots):
            word = load_words(left, pair, row, _PAIR)
            words = emit_shuffle(builder, word, word, [*range(_PAIR.count)] * _REGISTER_LANE_COUNT)
            for slot, register in zip(itertools.chain(*row_slots), registers, strict=True):
                sums = _emit_register_products(builder, builder.load(slot), words, register)
                builder.store(sums, slot)

    unrolled_count = builder.and_(pair_count, create_index(-_UNROLL_COUNT))
    with cgutils.for_range_slice(
        builder, create_index(0), unrolled_count, create_index(_UNROLL_COUNT)
    ) as (pair, _):
        for address, increment in streams:
            prefetched = builder.add(address, builder.mul(pair, increment))
            emit_prefetch(builder, builder.inttoptr(prefetched, cgutils.voidptr_t))
        for offset in range(_UNROLL_COUNT):
            add_products(builder.add(pair, create_index(offset)))
    if _UNROLL_COUNT > 1:
        with cgutils.for_range(builder, pair_count, unrolled_count) as loop:
            add_products(loop.index)
    return [
        [_emit_concatenation(builder, [*map(builder.load, parts)]) for parts in row_slots]
        for row_slots in slots
    ]


def _emit_stores(
    builder: ir.IRBuilder,
    output: ir.Value,
    left: ir.Value,
    right: ir.Value,
    sums: list[list[ir.Value]],
    mode: int,
) -> None:
    def get_pointer(matrix: ir.Value, row: int, column: int, pointee: ir.Type = FLOATS) -> ir.Value:
        return emit_pointer(builder, matrix, create_index(row), create_index(column), pointee)

    right_steps = [
        builder.load(get_pointer(right, panel, 0), align=1) for panel in range(len(sums[0]))
    ]
    for row, row_sums in enumerate(sums):
        left_step = builder.load(get_pointer(left, 0, row, FLOATS.element))
        left_steps = emit_broadcast(builder, left_step)
        for panel, value in enumerate(row_sums):
            pointer = get_pointer(output, row, panel * LANE_COUNT)
            factors = builder.sitofp(value, FLOATS), builder.fmul(left_steps, right_steps[panel])
            if mode == ASSIGN:
                result = builder.fmul(*factors)
            elif mode == ACCUMULATE:
                result = emit_multiply_add(builder, *factors, builder.load(pointer, align=1))
            else:
                result = builder.bitcast(value, FLOATS)
            builder.store(result, pointer, align=1)


@define_operation(
    types.none(*[MATRIX] * 3, *[types.intp] * 3, types.UniTuple(_PREFETCH, 2), types.intp)
)
def multiply_tile(
    builder: ir.IRBuilder,
    output: Any,
    left: Any,
    right: Any,
    first_pair: Any,
    pair_count: Any,
    mode: Any,
    prefetches: Any,
    tile_index: Any,
) -> None:
    """Multiply the first `TILE_ROW_COUNT` lanes of `left` by up to `TILE_PANEL_COUNT` panels.

    The pairs must lie in one segment. `output` must have all rows and columns of the tile.
    """
    column = builder.mul(builder.add(first_pair, create_index(1)), create_index(LANE_COUNT))
    left_levels, *right_levels = (
        emit_pointer(builder, matrix, create_index(panel), column, cgutils.int32_t)
        for matrix, panel in [(left, 0), *((right, index) for index in range(TILE_PANEL_COUNT))]
    )
    streams = []
    for prefetch in cgutils.unpack_tuple(builder, prefetches):
        address, pair_bytes, tile_bytes = cgutils.unpack_tuple(builder, prefetch)
        streams.append((builder.add(address, builder.mul(tile_index, tile_bytes)), pair_bytes))
    for count in range(1, TILE_PANEL_COUNT + 1):
        with _emit_case(builder, builder.extract_value(right, 2), count):
            sums = _emit_sums(builder, left_levels, right_levels[:count], pair_count, streams)
            for case in (ASSIGN, ACCUMULATE, STORE_INTEGERS):
                with _emit_case(builder, mode, case):
                    _emit_stores(builder, output, left, right, sums, case)


def _emit_case(builder: ir.IRBuilder, value: ir.Value, constant: int) -> AbstractContextManager:
    return builder.if_then(builder.icmp_signed("==", value, create_index(constant)))

"""The codebooks of `codecs.trellis`, from `benchmarks/training/trellis_codebooks.py`."""

from typing import NamedTuple

import numpy as np

from stagewise.codecs.quantizer import CODE_BITS, MAX_CODE, compute_step_factor
from stagewise.numerics.vectors import LANE_COUNT


def _parse_codebook(group_size: int, levels: str) -> np.ndarray:
    return np.array(levels.split(), np.int32).reshape(-1, group_size)


CODEBOOKS = {
    "int0.5": _parse_codebook(2, "19 24 -24 19 -19 -23 24 -20"),
    "int0.75": _parse_codebook(
        4,
        "-27 26 -16 -27 44 18 12 9 32 2 -12 -35 -19 -39 8 26 5 4 16 45 -12 -26 -4 -38 2 49 10 9 "
        "12 25 -41 -4 17 -24 37 -12 -35 15 -19 26 -42 -11 17 -6 37 -36 -7 4 -14 -30 -38 -4 -15 "
        "10 48 14 18 -6 -30 33 -1 22 26 -35",
    ),
    "int1": _parse_codebook(1, "-38 -12 12 39"),
    "int1.25": _parse_codebook(
        4,
        "-37 16 -48 21 -12 -22 -35 -46 19 -32 43 27 39 24 46 -17 -59 -24 -3 24 21 8 -11 20 -29 "
        "-45 28 -7 3 14 24 16 7 26 -3 -7 -57 -19 8 -27 -21 58 -14 -22 4 3 2 -32 -17 -30 15 -50 "
        "46 -30 -35 -6 35 7 5 -9 14 9 -58 35 6 -37 -54 1 2 -18 16 -8 11 -26 -12 -13 4 -41 51 "
        "-20 31 38 11 -46 16 -6 27 -61 -46 -25 -37 -17 -26 -13 4 17 40 23 29 32 22 -63 11 9 -60 "
        "22 21 -2 -36 0 49 -31 -25 -3 -7 -16 -9 45 -38 13 -7 14 -59 -21 17 40 -33 -35 22 -56 -6 "
        "-36 12 4 66 13 47 -7 -19 41 11 38 0 53 41 -21 36 -18 16 -14 17 60 -16 -51 -8 40 -50 24 "
        "-27 -18 -27 53 3 26 -24 24 10 -7 30 50 -23 20 4 -1 -30 -5 24 -3 -30 -52 -32 -31 38 37 "
        "0 7 39 -24 21 -42 -26 36 -28 1 47 10 20 59 13 -1 -25 16 -6 -58 54 -22 15 18 42 13 -45 "
        "-4 -22 -24 -40 22 -11 10 -13 18 -16 48 32 -37 8 -20 5 19 -45 17 -5 43 -6 48 46 11 54 "
        "-15 -2 -36 -8 -2 -23 60 65 26 -4 -2 -17 12 31 53 -22 -57 -13 -11",
    ),
    "int1.5": _parse_codebook(
        2,
        "-15 -16 15 35 46 31 5 11 -57 6 29 -5 -11 -58 3 -32 3 60 -25 1 -14 22 -38 43 36 -44 -46 "
        "-35 16 -8 61 -8",
    ),
    "int2": _parse_codebook(1, "-60 -35 -20 -6 6 20 35 60"),
    "int2.5": _parse_codebook(
        2,
        "22 38 4 -43 -38 74 -30 -15 -47 -12 56 -15 12 56 77 21 10 -28 24 3 -25 -4 35 49 -10 59 "
        "65 53 -2 -3 24 -30 -15 37 33 -16 17 -50 1 41 -13 -15 -20 -29 -36 34 -49 23 -32 14 7 "
        "-16 44 -30 -52 -29 10 6 -35 -51 -10 17 -4 -23 81 -15 -40 2 25 16 -21 8 4 -75 9 20 -10 "
        "-37 -81 21 -61 47 66 -48 58 5 -12 -54 49 31 -11 -2 -60 6 -29 50 4 28 0 82 -30 -77 -78 "
        "-17 38 -3 42 14 20 -13 26 26 -64 -53 36 -48 38 -74 10 -3 35 75 -20 26 -34 -32 -3 14",
    ),
    "int3": _parse_codebook(1, "-78 -56 -42 -32 -24 -16 -10 -3 3 10 16 24 32 42 57 79"),
    "int4": _parse_codebook(
        1,
        "-91 -72 -60 -51 -44 -38 -34 -29 -25 -22 -18 -15 -11 -8 -5 -2 2 5 8 11 15 18 22 25 29 "
        "34 38 44 51 60 73 93",
    ),
    "int8": _parse_codebook(1, ""),
}
"""Each is [points, group size], in units of `GAUSSIAN_STEP` times the block's RMS. `int8` sends
the levels of `codecs.quantizer`."""


class CodeFormat(NamedTuple):
    """The constants of one integer codec and block size."""

    block_size: int
    bit_count: int
    """Of the code of one group."""
    max_level: int
    step_factor: float
    """Like `max_level`, for `codecs.quantizer`."""
    codebook: np.ndarray
    packed_points: np.ndarray
    """An int32 for each point, with a level in each byte from the highest, padded to vectors."""

    @property
    def packed_size(self) -> int:
        """The bytes of one block's codes."""
        return -(-self.block_size // self.codebook.shape[1] * self.bit_count // 8)


def create_code_format(name: str, block_size: int) -> CodeFormat:
    group_size = (codebook := CODEBOOKS[name]).shape[1]
    bit_count = round(group_size * float(name.removeprefix("int")))
    points = ((codebook & 0xFF) << 24 - 8 * np.arange(group_size)).sum(1).astype(np.int32)
    points = np.pad(points, (0, -len(points) % LANE_COUNT))
    max_level = MAX_CODE if bit_count == CODE_BITS else np.iinfo(np.int16).max
    step_factor = compute_step_factor(block_size)
    return CodeFormat(block_size, bit_count, max_level, step_factor, codebook, points)

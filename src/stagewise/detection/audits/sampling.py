"""Draws the values by which an upload is audited, and how many peers repeat each claim.

The payload supplies the unit and most of the sampling weight of each block, so the sample must
show that its scales are true. It has four parts, all linear in the gradient:

- Single rotated coordinates test the codes. A forged block changes all its coordinates, so the
  same bytes cover up to 128 times as many blocks as whole blocks would.
- Whole blocks test the scales exactly. They are drawn by the payload's energies and by those of
  the declared values, which the auditors confirm.
- The *peak* of each sampled block, its largest coordinate, bounds the block's unit from above.
- Projections of every row of the parameters bound the row's scales from below.
"""

import math
from typing import NamedTuple

import msgspec
import numpy as np
from blake3 import blake3

from stagewise.codecs.gradient import (
    MAX_BLOCK_SIZE,
    MAX_RMS_RATIO,
    UNDERFLOW_RMS_FRACTION,
    GradientCodec,
)
from stagewise.detection.audits.claims import MIN_UNIT
from stagewise.detection.audits.measurements import (
    CHANNELS_PER_SAMPLE,
    PROJECTIONS_PER_ROW,
    get_sample_indices,
    list_row_widths,
)
from stagewise.jit import compile_kernel
from stagewise.model.layout import StageLayout
from stagewise.protocol.worker import PERTURBATION_SIGNS, GradientSample

VALUES_PER_COORDINATE = 2048
MIN_COORDINATE_COUNT = 1024
MIN_WHOLE_BLOCK_COUNT = 32
"""For `MIN_COORDINATE_COUNT` coordinates. A smaller sample has proportionally fewer."""
COORDINATES_PER_HEAD_ROW = 2
"""The optimizer amplifies the small gradient of a rare token's row, and one row is a backdoor.
The same holds for the embedding rows of a share's tokens."""
STAGE_RMS_FRACTION = 0.01
"""A block whose terms cancel keeps their rounding errors, so its unit has this floor."""
SHARE_NORM_EXPONENT = 0.75
"""A sum of `n` independent gradients grows as `n**0.5`, and one of equal gradients as `n`."""
MAX_NORM_AUDITOR_COUNT = 4
MAX_ROW_PROJECTION_RATIO = 12
"""Of a row's projection to its RMS in the payload. By Hoeffding's inequality, an honest row
exceeds it with a probability of 5e-18, even if the payload understates its RMS by a quarter."""


class UploadSample(NamedTuple):
    """The challenge of one upload, and the magnitudes that its payload states."""

    coordinates: GradientSample
    block_rms: np.ndarray
    row_rms: np.ndarray
    upload_rms: float


def get_coordinate_count(layout: StageLayout) -> int:
    return max(MIN_COORDINATE_COUNT, layout.parameter_count // VALUES_PER_COORDINATE)


def draw_upload_sample(
    layout: StageLayout,
    codec: GradientCodec,
    payload: memoryview,
    codec_seed: int,
    seed: int,
    fraction: float = 1.0,
    token_ids: np.ndarray | None = None,
) -> UploadSample | None:
    """Return None if `payload` is not finite. `fraction` scales the number of coordinates.

    At the first stage, `token_ids` are those of the share.
    """
    block_rms = codec.measure_blocks(payload)
    if not np.isfinite(block_rms).all():
        return None
    generator, size = np.random.default_rng(seed), codec.block_size
    cumulative_weights = _accumulate_weights(block_rms, np.cumsum([0, *layout.sizes]) // size)
    positions = _draw_strata(generator, math.ceil(fraction * get_coordinate_count(layout)))
    blocks = np.searchsorted(cumulative_weights, positions * cumulative_weights[-1])

    def draw_row_blocks(rows: np.ndarray) -> np.ndarray:
        """Return blocks in each of `rows` of a table, counted from the table's start."""
        width = layout.model.hidden_size // size
        count = math.ceil(fraction * COORDINATES_PER_HEAD_ROW * len(rows))
        offsets = (_draw_strata(generator, count) * (len(rows) * width)).astype(np.int64)
        return rows[offsets // width] * width + offsets % width

    if token_ids is not None:
        blocks = np.concatenate((blocks, draw_row_blocks(np.unique(token_ids))))
    if layout.is_last:
        offsets = draw_row_blocks(np.arange(layout.model.vocabulary_size))
        blocks = np.concatenate((blocks, codec.block_count - 1 - offsets))
    indices = blocks * size + generator.integers(codec.code_count, size=len(blocks))
    empty = GradientSample(codec.name, codec_seed, b"", b"", seed=int(generator.integers(2**63)))
    sample = measure_upload(layout, empty, block_rms)
    row_exponents = _compute_unit_exponents(sample.row_rms, sample.upload_rms)
    coordinates = msgspec.structs.replace(empty, row_unit_exponents=row_exponents)
    return sample._replace(coordinates=_append_indices(coordinates, indices, block_rms, size))


def measure_upload(
    layout: StageLayout, coordinates: GradientSample, block_rms: np.ndarray
) -> UploadSample:
    """A row gets the whole energy of each block that it overlaps."""
    size, widths = layout.parameter_count // len(block_rms), list_row_widths(layout)
    energies, stops = np.square(block_rms, dtype=np.float64), np.cumsum(widths)
    ranges = np.column_stack(((stops - widths) // size, -(-stops // size))).ravel()
    row_energies = np.add.reduceat(np.append(energies, 0), ranges)[::2] * size / widths
    return UploadSample(coordinates, block_rms, np.sqrt(row_energies), _compute_rms(block_rms))


def list_sampled_blocks(sample: GradientSample, block_size: int) -> np.ndarray:
    return np.unique(get_sample_indices(sample) // block_size)


def count_whole_blocks(sample: GradientSample, block_count: int, block_size: int) -> int:
    """Return the number of blocks that `extend_sample` appends to `sample`."""
    count = len(sample.unit_exponents)
    base_count = math.ceil(MIN_WHOLE_BLOCK_COUNT * min(1, count / MIN_COORDINATE_COUNT))
    return min(block_count, base_count + count // (2 * block_size))


def count_declared_values(sample: GradientSample, codec: GradientCodec) -> tuple[int, int]:
    """Return the number of values in the reply to a challenge, and how many of them are peaks."""
    whole_count = count_whole_blocks(sample, codec.block_count, codec.block_size)
    peak_count = len(list_sampled_blocks(sample, codec.block_size)) + whole_count
    count = len(sample.unit_exponents) + PROJECTIONS_PER_ROW * len(sample.row_unit_exponents)
    return count + whole_count * codec.block_size + peak_count, peak_count


def bound_audit_size(layout: StageLayout, microbatch_count: int) -> int:
    """Return an upper bound on the bytes of the `Measurements` of one share."""
    model = layout.model
    token_count = microbatch_count * (model.sequence_length + 1)
    hand_off_count = 2 * token_count * (model.hidden_size // CHANNELS_PER_SAMPLE + 2)
    head_count = (
        (layout.is_first + layout.is_last) * COORDINATES_PER_HEAD_ROW * model.vocabulary_size
    )
    coordinate_count = 3 * (get_coordinate_count(layout) + head_count)
    whole_count = 2 * MIN_WHOLE_BLOCK_COUNT * MAX_BLOCK_SIZE
    row_size = 4 * (
        1 + hand_off_count + coordinate_count + whole_count + PROJECTIONS_PER_ROW * layout.row_count
    )
    return (1 + len(PERTURBATION_SIGNS)) * row_size


@np.errstate(all="ignore")
def extend_sample(
    sample: GradientSample,
    values: np.ndarray,
    block_rms: np.ndarray,
    block_size: int,
    row_weights: np.ndarray | float = 0.0,
) -> GradientSample:
    """Append whole blocks, by priority sampling. The largest block is always one of them.

    `values` are the declared coordinates of `sample`, and `row_weights` is the result of
    `compute_row_weights`. The worker and the verifier get the same result, so it needs no round
    trip.
    """
    count, blocks = len(block_rms), get_sample_indices(sample) // block_size
    stated = _divide_by_mean(np.square(block_rms, dtype=np.float64))
    # A block has a number of coordinates that is about proportional to `1 + stated`.
    declared = np.bincount(blocks, np.square(values, dtype=np.float64), count) / (1 + stated)
    weights = 1 + 2 * stated + _divide_by_mean(declared) + row_weights
    draws = np.frombuffer(blake3(b"blocks %d" % sample.seed).digest(4 * count), "<u4")
    keys = (draws + 1.0) / weights
    keys[block_rms.argmax()] = 0
    whole_count = count_whole_blocks(sample, count, block_size)
    limit = np.partition(keys, whole_count - 1)[whole_count - 1]
    whole_blocks = np.flatnonzero(keys <= limit)[:whole_count]
    indices = (whole_blocks[:, None] * block_size + np.arange(block_size)).ravel()
    return _append_indices(sample, indices, block_rms, block_size)


@np.errstate(all="ignore")
def compute_row_weights(
    layout: StageLayout, sample: UploadSample, projections: np.ndarray
) -> np.ndarray:
    """Weight each block by its row's declared energy, and by that energy over the payload's."""
    energies = np.square(projections, dtype=np.float64).reshape(-1, PROJECTIONS_PER_ROW).mean(1)
    ratios = energies / np.square(
        sample.row_rms + STAGE_RMS_FRACTION * sample.upload_rms + MIN_UNIT
    )
    # With the fourth power, a row whose RMS is understated fourfold outweighs 2,000 true ones.
    weights = _divide_by_mean(energies) + _divide_by_mean(np.square(np.square(ratios)))
    block_size = layout.parameter_count // len(sample.block_rms)
    return (
        weights.repeat(np.diff(-(-np.cumsum(list_row_widths(layout)) // block_size), prepend=0)) / 2
    )


def list_peak_blocks(extended: GradientSample, whole_count: int, block_size: int) -> np.ndarray:
    """Return the blocks of the single coordinates of an extended sample, and its whole blocks."""
    blocks = get_sample_indices(extended) // block_size
    start = len(blocks) - whole_count * block_size
    return np.concatenate((np.unique(blocks[:start]), blocks[start::block_size]))


def append_peaks(
    sample: GradientSample,
    blocks: np.ndarray,
    columns: np.ndarray,
    block_rms: np.ndarray,
    block_size: int,
) -> GradientSample:
    indices = blocks * block_size + columns % block_size
    return _append_indices(sample, indices, block_rms, block_size)


def bound_magnitudes(sample: UploadSample, peak_blocks: np.ndarray, block_size: int) -> np.ndarray:
    """Return the bounds [2, values] of the magnitudes of the peaks, and of the row projections."""
    floor = UNDERFLOW_RMS_FRACTION * np.float64(sample.block_rms.max()) + MIN_UNIT
    rms = sample.block_rms[peak_blocks].astype(np.float64)
    peaks = rms / MAX_RMS_RATIO - MIN_UNIT, MAX_RMS_RATIO * math.sqrt(block_size) * (rms + floor)
    rows = np.zeros_like(sample.row_rms), MAX_ROW_PROJECTION_RATIO * (sample.row_rms + floor)
    return np.hstack((peaks, np.repeat(rows, PROJECTIONS_PER_ROW, 1)))


def compute_claim_log_norm(projections: np.ndarray, upload_rms: float, group_size: int) -> float:
    """Return the base-2 logarithm of a claim's size for one microbatch."""
    norm = _compute_rms(projections) * upload_rms
    return math.log2(norm / group_size**SHARE_NORM_EXPONENT + float(MIN_UNIT))


def count_norm_auditors(log_norm: float, usual_log_norm: float | None) -> int:
    """Return one more auditor for each doubling, so that a larger forgery gains nothing."""
    if usual_log_norm is None:
        return 1
    return min(max(math.floor(log_norm - usual_log_norm), 0), MAX_NORM_AUDITOR_COUNT)


def _append_indices(
    sample: GradientSample, indices: np.ndarray, block_rms: np.ndarray, block_size: int
) -> GradientSample:
    exponents = _compute_unit_exponents(block_rms[indices // block_size], _compute_rms(block_rms))
    return msgspec.structs.replace(
        sample,
        indices=sample.indices + indices.astype("<u4").tobytes(),
        unit_exponents=sample.unit_exponents + exponents,
    )


def _compute_unit_exponents(rms: np.ndarray, upload_rms: float) -> bytes:
    """Round to the nearest power of 2 without a logarithm, whose last bit depends on the CPU."""
    units = rms + np.float64(STAGE_RMS_FRACTION * upload_rms + MIN_UNIT)
    return np.frexp(units * math.sqrt(0.5))[1].clip(max=127).astype(np.int8).tobytes()


def _compute_rms(values: np.ndarray) -> float:
    return math.sqrt(np.square(values, dtype=np.float64).mean())


def _divide_by_mean(energies: np.ndarray | float) -> np.ndarray:
    """Return zeros if the mean is zero or not finite."""
    return np.nan_to_num(energies / np.mean(energies))


@compile_kernel("f8[::1](f4[::1], i8[::1])")
def _accumulate_weights(block_rms: np.ndarray, bounds: np.ndarray) -> np.ndarray:
    """Return the blocks' cumulative weights. `bounds` delimits the tensors.

    A weight has equal parts: uniform, by energy within the stage, and by energy within its tensor.
    """
    values = np.empty(len(block_rms))
    for block in range(len(values)):
        values[block] = np.float64(block_rms[block] + MIN_UNIT) ** 2
    mean_energy, total = values.mean(), 0.0
    for tensor in range(len(bounds) - 1):
        energies = values[bounds[tensor] : bounds[tensor + 1]]
        gain = 1 / mean_energy + 1 / energies.mean()
        for block in range(len(energies)):
            total += 1 + gain * energies[block]
            energies[block] = total
    return values


def _draw_strata(generator: np.random.Generator, count: int) -> np.ndarray:
    """Return one uniform value from each of `count` equal parts of [0, 1)."""
    return (np.arange(count) + generator.random(count)) / count

"""Draws the coordinates at which an upload is audited, and how many peers repeat each claim.

Single rotated coordinates are sampled, not blocks: a forged block changes all its coordinates, so
the same bytes cover up to 128 times as many blocks. A few whole blocks check the scales. The
largest block is always one of them, because every tolerance is relative to the uploaded scales.
"""

import math
from typing import NamedTuple

import msgspec
import numpy as np

from stagewise.codecs.gradient import GradientCodec
from stagewise.detection.audits.claims import MIN_UNIT
from stagewise.detection.audits.measurements import get_sample_indices
from stagewise.jit import compile_kernel
from stagewise.model.layout import StageLayout
from stagewise.protocol.worker import GradientSample

VALUES_PER_COORDINATE = 2048
MIN_COORDINATE_COUNT = 1024
COORDINATES_PER_HEAD_ROW = 2
"""The optimizer amplifies the small gradient of a rare token's row, and one row is a backdoor."""
STAGE_RMS_FRACTION = 0.01
"""A block whose terms cancel keeps their rounding errors, so its unit has this floor."""
SHARE_NORM_EXPONENT = 0.75
"""A sum of `n` independent gradients grows as `n**0.5`, and one of equal gradients as `n`."""
MAX_NORM_AUDITOR_COUNT = 4
MAX_BLOCK_RMS_RATIO = 64
"""Of a block's RMS in the payload to its exact RMS. A larger one hides forged signs in the
tolerance."""
EXTENSION_SIZE = 8
"""This many honest coordinates imply a larger ratio with a probability of 4e-14."""


class UploadSample(NamedTuple):
    """The first `whole_block_count` blocks' worth of `coordinates` are whole blocks."""

    coordinates: GradientSample
    whole_block_count: int
    block_rms: np.ndarray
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
) -> UploadSample | None:
    """Return None if `payload` is not finite. `fraction` scales the number of coordinates."""
    block_rms = codec.measure_blocks(payload)
    if not np.isfinite(block_rms).all():
        return None
    generator, size = np.random.default_rng(seed), codec.block_size
    bounds = np.cumsum([0, *layout.sizes]) // size
    cumulative_weights, mean_energy = _accumulate_weights(block_rms, bounds)

    def draw_blocks(count: int) -> np.ndarray:
        positions = _draw_strata(generator, count) * cumulative_weights[-1]
        return np.searchsorted(cumulative_weights, positions)

    blocks = draw_blocks(math.ceil(fraction * get_coordinate_count(layout)))
    whole_blocks = np.append(draw_blocks(len(blocks) // (2 * size)), block_rms.argmax())
    if layout.is_last:
        head_count = COORDINATES_PER_HEAD_ROW * layout.model.vocabulary_size
        positions = _draw_strata(generator, math.ceil(fraction * head_count))
        offsets = (positions * (layout.sizes[-1] // size)).astype(np.int64)
        blocks = np.concatenate((blocks, codec.block_count - 1 - offsets))
    indices = np.concatenate(
        (
            (whole_blocks[:, None] * size + np.arange(size)).ravel(),
            blocks * size + generator.integers(codec.code_count, size=len(blocks)),
        )
    )
    upload_rms = math.sqrt(mean_energy)
    units = block_rms[indices // size] + np.float64(STAGE_RMS_FRACTION * upload_rms + MIN_UNIT)
    exponents = np.rint(np.log2(units)).clip(max=127).astype(np.int8)
    coordinates = GradientSample(
        codec.name, codec_seed, indices.astype("<u4").tobytes(), exponents.tobytes()
    )
    return UploadSample(coordinates, len(whole_blocks), block_rms, upload_rms)


def count_declared_values(sample: GradientSample) -> int:
    """Return the number of coordinates after `extend_sample`."""
    count = len(sample.unit_exponents)
    return count + count // MAX_BLOCK_RMS_RATIO * EXTENSION_SIZE


@np.errstate(all="ignore")
def extend_sample(
    sample: GradientSample, values: np.ndarray, block_rms: np.ndarray, block_size: int
) -> GradientSample:
    """Append more coordinates of the blocks whose declared `values` are smallest for their RMS.

    The worker and the verifier get the same result, so it needs no round trip.
    """
    blocks, columns = np.divmod(get_sample_indices(sample), block_size)
    ratios = np.nan_to_num((np.abs(values) + MIN_UNIT) / (block_rms[blocks] + MIN_UNIT))
    count = len(values) // MAX_BLOCK_RMS_RATIO
    rows = np.flatnonzero(ratios <= np.partition(ratios, count - 1)[count - 1])
    rows = rows[ratios[rows].argsort(kind="stable")[:count]]
    offsets = (columns[rows, None] + 1 + np.arange(EXTENSION_SIZE)) % block_size
    indices = (blocks[rows, None] * block_size + offsets).astype("<u4")
    exponents = np.frombuffer(sample.unit_exponents, np.int8)[rows].repeat(EXTENSION_SIZE)
    return msgspec.structs.replace(
        sample,
        indices=sample.indices + indices.tobytes(),
        unit_exponents=sample.unit_exponents + exponents.tobytes(),
    )


def has_inflated_block(values: np.ndarray, block_rms: np.ndarray) -> bool:
    """Both have one element for each coordinate that `extend_sample` appended."""
    squares = np.square(values, dtype=np.float64).reshape(-1, EXTENSION_SIZE)
    limits = MAX_BLOCK_RMS_RATIO * np.sqrt(squares.mean(1)) + MIN_UNIT
    return bool((block_rms[::EXTENSION_SIZE] > limits).any())


def compute_claim_log_norm(projections: np.ndarray, upload_rms: float, group_size: int) -> float:
    """Return the base-2 logarithm of a claim's size for one microbatch."""
    norm = math.sqrt(np.square(projections, dtype=np.float64).mean()) * upload_rms
    return math.log2(norm / group_size**SHARE_NORM_EXPONENT + float(MIN_UNIT))


def count_norm_auditors(log_norm: float, usual_log_norm: float | None) -> int:
    """Return one more auditor for each doubling, so that a larger forgery gains nothing."""
    if usual_log_norm is None:
        return 1
    return min(max(math.floor(log_norm - usual_log_norm), 0), MAX_NORM_AUDITOR_COUNT)


@compile_kernel("Tuple((f8[::1], f8))(f4[::1], i8[::1])")
def _accumulate_weights(block_rms: np.ndarray, bounds: np.ndarray) -> tuple[np.ndarray, float]:
    """Return the blocks' cumulative weights and mean energy. `bounds` delimits the tensors.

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
    return values, mean_energy


def _draw_strata(generator: np.random.Generator, count: int) -> np.ndarray:
    """Return one uniform value from each of `count` equal parts of [0, 1)."""
    return (np.arange(count) + generator.random(count)) / count

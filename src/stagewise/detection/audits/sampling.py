"""Draws the coordinates at which an upload is audited, and how many peers repeat each claim.

Single rotated coordinates are sampled, not blocks: a forged block changes all its coordinates, so
the same bytes cover up to 128 times as many blocks. A few whole blocks check the scales. The
largest block is always one of them, because every tolerance is relative to the uploaded scales.
"""

import math
from typing import NamedTuple

import numpy as np

from stagewise.codecs.gradient import GradientCodec
from stagewise.detection.audits.claims import MIN_UNIT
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
"""Of a block's RMS in the payload to its exact RMS. With 16 codes, the largest in a million honest
blocks is below 5. A ratio near `1 / TOLERANCE` would hide any forgery in the tolerance."""


class UploadSample(NamedTuple):
    """`coordinates` begins with one whole block for each of the payload's `whole_block_rms`."""

    coordinates: GradientSample
    whole_block_rms: np.ndarray
    upload_rms: float


def get_coordinate_count(layout: StageLayout) -> int:
    return max(MIN_COORDINATE_COUNT, layout.parameter_count // VALUES_PER_COORDINATE)


def draw_upload_sample(
    layout: StageLayout, codec: GradientCodec, payload: memoryview, codec_seed: int, seed: int
) -> UploadSample | None:
    """Return None if `payload` is not finite."""
    block_rms = codec.measure_blocks(payload)
    if not np.isfinite(block_rms).all():
        return None
    generator, size = np.random.default_rng(seed), codec.block_size
    energies = np.square(block_rms + MIN_UNIT, dtype=np.float64)
    cumulative_weights = np.cumsum(_weigh_blocks(energies, np.array(layout.sizes) // size))

    def draw_blocks(count: int) -> np.ndarray:
        positions = _draw_strata(generator, count) * cumulative_weights[-1]
        return np.searchsorted(cumulative_weights, positions)

    blocks = draw_blocks(get_coordinate_count(layout))
    whole_blocks = np.append(draw_blocks(len(blocks) // (2 * size)), block_rms.argmax())
    if layout.is_last:
        positions = _draw_strata(generator, COORDINATES_PER_HEAD_ROW * layout.model.vocabulary_size)
        offsets = (positions * (layout.sizes[-1] // size)).astype(np.int64)
        blocks = np.concatenate((blocks, codec.block_count - 1 - offsets))
    indices = np.concatenate(
        (
            (whole_blocks[:, None] * size + np.arange(size)).ravel(),
            blocks * size + generator.integers(codec.code_count, size=len(blocks)),
        )
    )
    upload_rms = math.sqrt(energies.mean())
    units = block_rms[indices // size] + np.float64(STAGE_RMS_FRACTION * upload_rms + MIN_UNIT)
    exponents = np.rint(np.log2(units)).clip(max=127).astype(np.int8)
    coordinates = GradientSample(
        codec.name, codec_seed, indices.astype("<u4").tobytes(), exponents.tobytes()
    )
    return UploadSample(coordinates, block_rms[whole_blocks], upload_rms)


def has_inflated_block(sample: UploadSample, values: np.ndarray, block_size: int) -> bool:
    """Return whether the payload of a whole block is far larger than its declared `values`."""
    blocks = values[: len(sample.whole_block_rms) * block_size].reshape(-1, block_size)
    declared_rms = np.sqrt(np.square(blocks, dtype=np.float64).mean(1))
    return bool((sample.whole_block_rms > MAX_BLOCK_RMS_RATIO * declared_rms + MIN_UNIT).any())


def compute_claim_log_norm(projections: np.ndarray, upload_rms: float, group_size: int) -> float:
    """Return the base-2 logarithm of a claim's size for one microbatch."""
    norm = math.sqrt(np.square(projections, dtype=np.float64).mean()) * upload_rms
    return math.log2(norm / group_size**SHARE_NORM_EXPONENT + float(MIN_UNIT))


def count_norm_auditors(log_norm: float, usual_log_norm: float | None) -> int:
    """Return one more auditor for each doubling, so that a larger forgery gains nothing."""
    if usual_log_norm is None:
        return 1
    return min(max(math.floor(log_norm - usual_log_norm), 0), MAX_NORM_AUDITOR_COUNT)


def _weigh_blocks(energies: np.ndarray, block_counts: np.ndarray) -> np.ndarray:
    """Equal parts: uniform, by energy within the stage, and by energy within each tensor."""
    tensor_means = np.add.reduceat(energies, np.cumsum(block_counts) - block_counts) / block_counts
    return 1 + energies / energies.mean() + energies / np.repeat(tensor_means, block_counts)


def _draw_strata(generator: np.random.Generator, count: int) -> np.ndarray:
    """Return one uniform value from each of `count` equal parts of [0, 1)."""
    return (np.arange(count) + generator.random(count)) / count

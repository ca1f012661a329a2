"""Checks of an upload's block scales. Unlike the checksum, they cover every parameter."""

import math
import statistics
from collections.abc import Sequence

import numpy as np

from stagewise.codecs.gradient import GradientCodec
from stagewise.codecs.tokens import decode_tokens
from stagewise.detection.hand_offs.observation import Flag
from stagewise.model.layout import StageLayout
from stagewise.protocol.parts import Buffer

MAX_MAGNITUDE_RATIO = 3.0
"""To the median of the attempt's uploads. A larger one is an outlier."""


def measure_upload(
    codec: GradientCodec, layout: StageLayout, inputs: Sequence[bytes], payload: Buffer
) -> tuple[float, Flag | None]:
    """Return the RMS for one microbatch, and a flag if no gradient of `inputs` has `payload`."""
    block_rms = codec.measure_blocks(payload)
    magnitude = math.sqrt(np.square(block_rms, dtype=np.float64).mean() / len(inputs))
    if not math.isfinite(magnitude):
        return magnitude, Flag(True, "it is not finite")
    if layout.is_first and not layout.model.hidden_size % codec.block_size:
        embedding_rms = block_rms[: layout.sizes[0] // codec.block_size]
        is_nonzero = embedding_rms.reshape(layout.model.vocabulary_size, -1) != 0
        is_nonzero[decode_tokens(inputs)] = False
        if is_nonzero.any():
            return magnitude, Flag(True, "the embedding row of an absent token is not zero")
    return magnitude, None


def flag_large_uploads(magnitudes: Sequence[float]) -> list[Flag | None]:
    """`magnitudes` are those of `measure_upload` for one attempt."""
    limit = MAX_MAGNITUDE_RATIO * statistics.median_low(magnitudes or [0.0])
    flag = Flag(False, f"it is over {MAX_MAGNITUDE_RATIO:g} times as large as its peers'", True)
    return [flag if magnitude > limit else None for magnitude in magnitudes]

"""Checks of an upload's block scales. Unlike the checksum, they cover every parameter."""

import math
from collections.abc import Sequence

from stagewise.codecs.gradient import GradientCodec
from stagewise.codecs.tokens import decode_tokens
from stagewise.detection.hand_offs.observation import Flag
from stagewise.model.layout import StageLayout
from stagewise.protocol.parts import Buffer

MAX_MAGNITUDE_RATIO = 3.0
"""To the magnitude of an honest upload of the attempt. A larger one is an outlier."""
SHARE_SIZE_EXPONENT = 0.75
"""The norm of a sum grows with an exponent of 0.5 for independent gradients, and 1 for equal."""


def measure_upload(
    codec: GradientCodec, layout: StageLayout, inputs: Sequence[bytes], payload: Buffer
) -> tuple[float, Flag | None]:
    """Return the RMS for one microbatch, and a flag if no gradient of `inputs` has `payload`."""
    block_rms = codec.measure_blocks(payload)
    magnitude = codec.measure_norm(payload, block_rms) / math.sqrt(layout.parameter_count)
    magnitude /= len(inputs) ** SHARE_SIZE_EXPONENT
    if not math.isfinite(magnitude):
        return magnitude, Flag(True, "it is not finite")
    if layout.is_first and not layout.model.hidden_size % codec.block_size:
        embedding_rms = block_rms[: layout.sizes[0] // codec.block_size]
        is_nonzero = embedding_rms.reshape(layout.model.vocabulary_size, -1) != 0
        is_nonzero[decode_tokens(inputs)] = False
        if is_nonzero.any():
            return magnitude, Flag(True, "the embedding row of an absent token is not zero")
    return magnitude, None


def flag_large_uploads(magnitudes: Sequence[float], quorum_size: int) -> list[Flag | None]:
    """The `quorum_size` largest of an attempt's `magnitudes` include an honest one."""
    limit = MAX_MAGNITUDE_RATIO * min(sorted(magnitudes)[-quorum_size:], default=0.0)
    flag = Flag(False, f"it is over {MAX_MAGNITUDE_RATIO:g} times as large as its peers'", True)
    return [flag if magnitude > limit else None for magnitude in magnitudes]

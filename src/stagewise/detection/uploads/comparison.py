"""An auditor's comparison of a whole upload with its own weight gradient of the same share."""

import numpy as np
from torch import Tensor

from stagewise.codecs.gradient import GradientCodec
from stagewise.detection.audits.claims import MIN_UNIT, SINGLE_VALUE_TOLERANCE_RATIO
from stagewise.detection.audits.sampling import STAGE_RMS_FRACTION
from stagewise.protocol.parts import Buffer


@np.errstate(all="ignore")
def measure_upload_error(
    codec: GradientCodec, payload: Buffer, seed: int, gradient: Tensor
) -> float:
    """Return the largest relative error of any block, at most 1, or NaN for a non-finite gradient.

    The units come from `gradient` alone, so the payload cannot widen its own tolerance.
    """
    errors, block_rms = codec.compare_blocks(payload, seed, gradient)
    floor = STAGE_RMS_FRACTION * np.sqrt(np.square(block_rms).mean()) + MIN_UNIT
    return float((errors / (block_rms + floor) / SINGLE_VALUE_TOLERANCE_RATIO).max().clip(0, 1))

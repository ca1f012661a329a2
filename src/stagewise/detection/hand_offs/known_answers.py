"""A task of the last stage whose losses the verifier knows without evaluating any layer.

Its first tokens are zero and stay zero. The others have one nonzero channel, which is so large that
the layers' updates vanish beside it. So the first losses are the logarithm of the vocabulary size,
and the other tokens' logits are a multiple of one column of the head.

A worker can recognize this task, so it exposes only those that alter their results regardless of
the input. See journal/stage-of-only-attackers.md.
"""

import math

import numpy as np

from stagewise.codecs.hand_off import ELEMENTS_PER_OUTLIER
from stagewise.config import ModelConfig
from stagewise.detection.hand_offs.sketch import Sketcher
from stagewise.model.layout import create_layout
from stagewise.model.parameters import Role

TOKEN_MAGNITUDE = 2.0**40
"""From 2**48 on, a token's norm is not finite in the exact arithmetic."""
LOSS_TOLERANCE = 1e-3
"""Relative to the first losses, and for the others to the largest loss that the head allows."""
LOGIT_TOLERANCE = 2.0**-7
"""Relative to the largest logit, because the verifier's copy of the head can be `bfloat16`."""


def create_known_operands(model: ModelConfig, seed: int) -> tuple[np.ndarray, np.ndarray]:
    """Return the inputs [1, tokens, hidden] and the labels [1, tokens]."""
    generator = np.random.default_rng(seed)
    inputs = np.zeros((1, model.sequence_length, model.hidden_size), np.float32)
    channel = generator.integers(model.hidden_size)
    # Every hand-off codec carries this many nonzero values exactly.
    count = max(1, inputs.size // max(ELEMENTS_PER_OUTLIER.values()))
    start = max(1, model.sequence_length - count)
    inputs[:, start:, channel] = generator.choice((-TOKEN_MAGNITUDE, TOKEN_MAGNITUDE))
    return inputs, generator.integers(model.vocabulary_size, size=inputs.shape[:2])


@np.errstate(all="ignore")
def are_known_losses_right(
    model: ModelConfig,
    sketcher: Sketcher,
    operands: tuple[np.ndarray, np.ndarray],
    losses: np.ndarray,
) -> bool:
    """Check `losses` [tokens] for a result of `create_known_operands`."""
    inputs, labels = operands
    token = inputs[0, -1]
    channel = int(np.abs(token).argmax())
    logits = np.sign(token[channel]) * sketcher.compute_channel_logits(channel)
    expected = np.logaddexp.reduce(logits) - logits[labels[0]]
    tolerance = LOSS_TOLERANCE * sketcher.max_loss + LOGIT_TOLERANCE * np.abs(logits).max()
    is_zero = inputs[0, :, channel] == 0
    errors = np.abs(losses - np.where(is_zero, math.log(model.vocabulary_size), expected))
    zero_tolerance = LOSS_TOLERANCE * math.log1p(model.vocabulary_size)
    parameters = create_layout(model, model.stage_count - 1).parameters.values()
    if any(parameter.role is Role.BIAS for parameter in parameters):
        zero_tolerance += sketcher.max_loss  # A bias changes a zero token.
    return bool((errors <= np.where(is_zero, zero_tolerance, tolerance)).all())

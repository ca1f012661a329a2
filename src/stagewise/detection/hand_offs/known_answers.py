"""A task of the last stage whose losses the verifier knows without evaluating any layer.

Its first token is zero and stays zero. The others are equal, and so large that the layers' updates
vanish beside them. So the first loss is the logarithm of the vocabulary size, and the others
differ only by their labels' alignments.

A worker can recognize this task, so it exposes only those that alter their results regardless of
the input. See journal/stage-of-only-attackers.md.
"""

import math

import numpy as np

from stagewise.codecs.hand_off import view_hand_offs
from stagewise.config import ModelConfig
from stagewise.detection.hand_offs.sketch import Sketcher

TOKEN_MAGNITUDE = 2.0**48
"""The largest activation that a stage hands on."""
LOSS_TOLERANCE = 1e-3
"""Relative to the first loss, and for the others to the largest loss that the head allows."""


def create_known_operands(model: ModelConfig, seed: int) -> tuple[np.ndarray, np.ndarray]:
    """Return the inputs [1, tokens, hidden] and the labels [1, tokens]."""
    generator = np.random.default_rng(seed)
    inputs = np.zeros((1, model.sequence_length, model.hidden_size), np.float32)
    inputs[:, 1:] = generator.choice((-TOKEN_MAGNITUDE, TOKEN_MAGNITUDE), model.hidden_size)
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
    sketches = sketcher.project_rows(view_hand_offs(inputs))
    alignments, _ = sketcher.compute_label_references(inputs, sketches, labels)
    normalizers = losses + alignments[0]
    errors = (normalizers - normalizers[-1]) / sketcher.max_loss
    errors[0] = (losses[0] - math.log(model.vocabulary_size)) / math.log1p(model.vocabulary_size)
    return bool(np.abs(errors).max() <= LOSS_TOLERANCE)

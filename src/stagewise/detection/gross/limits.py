"""The range of each feature of a usual hand-off, which a verifier sends with its tasks."""

from collections import deque
from enum import IntEnum

import numpy as np


class Feature(IntEnum):
    """The columns of a feature row. The last two describe the operands."""

    SIZE = 0
    """The median log norm of the result's tokens, at a middle stage relative to the operand's.
    For losses, the log of their mean."""
    VARIATION = 1
    """The log of the fraction of the result's norm that differs between its tokens."""
    CORRELATION = 2
    """With the reference: the operand, or the rows of the embedding or the head."""
    SLOPE = 3
    """The regression coefficient on the reference, or 0 at the last stage."""
    INPUT_SIZE = 4
    """The median log norm of the forward input's tokens, or 0 at the first stage."""
    REFERENCE_VARIATION = 5
    """Like `VARIATION`. At an end stage, the log of the fraction of IDs that follow another ID."""


RESULT_COLUMNS, OPERAND_COLUMNS = slice(Feature.INPUT_SIZE), slice(Feature.INPUT_SIZE, None)
LIMIT_TYPE = np.dtype("<f2")
LOWER_MARGINS = np.array([1.5, 1.5, np.inf, 0.4, 0.3, 0.3])
UPPER_MARGINS = np.array([0.4, np.inf, np.inf, 0.4, 0.3, 0.3])
"""Beyond the extremes of the samples. Doubling a result adds 0.69 to its `SIZE`, and padding
lowers it."""
MIN_CORRELATION, CORRELATION_FRACTION = 0.1, 0.4
"""If all samples exceed the first, this fraction of the lowest is the limit. Noise has none."""
SPREAD_MULTIPLE = 4.0
"""Replaces a smaller margin of a result's feature, in standard deviations of the samples."""
MIN_SAMPLE_COUNT, MAX_SAMPLE_COUNT = 8, 128
MAX_AGE_ATTEMPTS = 16
"""If the repetitions of unusual results prevent any new sample, the limits end after this many."""


def encode_limits(lower: np.ndarray, upper: np.ndarray) -> bytes:
    return np.array([lower, upper]).astype(LIMIT_TYPE).tobytes()


def create_untrained_limits() -> bytes:
    """A stage with random weights adds an uncorrelated update to its reference."""
    lower, upper = np.full((2, len(Feature)), [[-np.inf], [np.inf]])
    lower[Feature.SLOPE], upper[Feature.SLOPE] = 0.4, 1.6
    lower[Feature.REFERENCE_VARIATION] = -1
    return encode_limits(lower, upper)


def find_excesses(features: np.ndarray, limits: bytes, tolerance: float) -> np.ndarray:
    """Return whether each row has an unusual result for usual operands.

    Unusual operands exempt a row, so that a neighbour's corruption causes few repetitions.
    """
    has_usual_operands = (
        _measure_distances(features, limits)[:, OPERAND_COLUMNS] <= -tolerance
    ).all(1)
    is_excess: np.ndarray = has_usual_operands & find_unusual_results(features, limits, tolerance)
    return is_excess


def find_unusual_results(features: np.ndarray, limits: bytes, tolerance: float) -> np.ndarray:
    is_within = _measure_distances(features, limits)[:, RESULT_COLUMNS] <= tolerance
    return np.asarray(~is_within.all(1))


def _measure_distances(features: np.ndarray, limits: bytes) -> np.ndarray:
    lower, upper = np.frombuffer(limits, LIMIT_TYPE).astype(np.float64).reshape(2, -1)
    return np.asarray(np.maximum(lower - features, features - upper))


class FeatureSamples:
    """The features of a stage's latest verified results in one direction. Not stored."""

    def __init__(self) -> None:
        self._rows = deque[np.ndarray](maxlen=MAX_SAMPLE_COUNT)
        self._attempt_number = 0

    def add_samples(self, features: np.ndarray, attempt_number: int) -> None:
        self._rows.extend(features[np.isfinite(features).all(1)])
        self._attempt_number = max(self._attempt_number, attempt_number)

    def compute_limits(self, attempt_number: int) -> bytes:
        """Return no bytes if there are too few recent samples."""
        is_outdated = attempt_number > self._attempt_number + MAX_AGE_ATTEMPTS
        if is_outdated or len(self._rows) < MIN_SAMPLE_COUNT:
            return b""
        rows = np.array(self._rows)
        spreads = SPREAD_MULTIPLE * rows.std(0)
        spreads[OPERAND_COLUMNS] = 0
        lower = rows.min(0) - np.maximum(LOWER_MARGINS, spreads)
        if (correlation := rows[:, Feature.CORRELATION].min()) > MIN_CORRELATION:
            lower[Feature.CORRELATION] = CORRELATION_FRACTION * correlation
        return encode_limits(lower, rows.max(0) + np.maximum(UPPER_MARGINS, spreads))

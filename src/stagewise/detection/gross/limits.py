"""The range of each feature of a usual hand-off, which a verifier sends with its tasks."""

from enum import IntEnum

import msgspec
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
    UPPER_SIZE = 4
    """Like `SIZE`, with the upper quartile in place of the median. For losses, 0."""
    INPUT_SIZE = 5
    """The median log norm of the forward input's tokens, or 0 at the first stage."""
    REFERENCE_VARIATION = 6
    """Like `VARIATION`. At an end stage, the log of the fraction of IDs that follow another ID."""


RESULT_COLUMNS, OPERAND_COLUMNS = slice(Feature.INPUT_SIZE), slice(Feature.INPUT_SIZE, None)
LIMIT_TYPE = np.dtype("<f2")
LOWER_MARGINS = np.array([1.5, 1.5, np.inf, 0.4, np.inf, 0.3, 0.3])
UPPER_MARGINS = np.array([0.4, np.inf, np.inf, 0.4, 0.4, 0.3, 0.3])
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
    lower, upper = np.frombuffer(limits, LIMIT_TYPE).astype(np.float64).reshape(2, -1)
    distances = np.maximum(lower - features, features - upper)
    has_usual_operands = (distances[:, OPERAND_COLUMNS] <= -tolerance).all(1)
    return np.asarray(has_usual_operands & ~(distances[:, RESULT_COLUMNS] <= tolerance).all(1))


class FeatureSamples(msgspec.Struct):
    """The features of a stage's latest verified results in one direction."""

    rows: np.ndarray = msgspec.field(
        default_factory=lambda: np.zeros((0, len(Feature)), np.float32)
    )
    attempt_number: int = 0
    """That of the newest row."""

    def add_samples(self, features: np.ndarray, attempt_number: int) -> None:
        rows = np.concatenate([self.rows, features], dtype=np.float32)
        self.rows = rows[np.isfinite(rows).all(1)][-MAX_SAMPLE_COUNT:]
        self.attempt_number = max(self.attempt_number, attempt_number)

    def compute_limits(self, attempt_number: int) -> bytes:
        """Return no bytes if there are too few recent samples."""
        rows, is_outdated = self.rows, attempt_number > self.attempt_number + MAX_AGE_ATTEMPTS
        if is_outdated or len(rows) < MIN_SAMPLE_COUNT:
            return b""
        spreads = SPREAD_MULTIPLE * rows.std(0)
        spreads[OPERAND_COLUMNS] = 0
        lower = rows.min(0) - np.maximum(LOWER_MARGINS, spreads)
        if (correlation := rows[:, Feature.CORRELATION].min()) > MIN_CORRELATION:
            lower[Feature.CORRELATION] = CORRELATION_FRACTION * correlation
        return encode_limits(lower, rows.max(0) + np.maximum(UPPER_MARGINS, spreads))

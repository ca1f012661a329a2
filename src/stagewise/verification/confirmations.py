"""The features of outliers that reviewers have reproduced: unusual data, which can recur.

A retried or duplicated sample, and every sample of a refused attempt, is flagged again for the
same reason. The seal lets a result like a confirmed one pass provisionally, until it is reviewed.
"""

import numpy as np

MAX_ROW_COUNT = 256
RELATIVE_TOLERANCE, ABSOLUTE_TOLERANCE = 0.15, 0.3
"""How much the features of one sample change in a few steps."""


class ConfirmedOutliers:
    """The most recent feature rows. They are not stored: a restart costs one flag for each."""

    def __init__(self, feature_count: int) -> None:
        self._rows = np.empty((0, feature_count), np.float32)

    def contains_similar(self, features: np.ndarray) -> bool:
        return bool(self._find_similar(features).any())

    def add_features(self, features: np.ndarray) -> None:
        self._rows = np.vstack((self._rows[1 - MAX_ROW_COUNT :], features))

    def remove_similar(self, features: np.ndarray) -> None:
        self._rows = self._rows[~self._find_similar(features)]

    def _find_similar(self, features: np.ndarray) -> np.ndarray:
        return np.isclose(features, self._rows, RELATIVE_TOLERANCE, ABSOLUTE_TOLERANCE).all(1)

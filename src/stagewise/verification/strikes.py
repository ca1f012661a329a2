"""Strikes: the evidence from hand-offs that were flagged.

A violation is a result that honest arithmetic does not produce, so a few of them evict. An outlier
may be unusual data, so it counts only in comparison with the peers' outliers, or if most of the
worker's results are outliers.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from stagewise.verification.evidence import EvidenceLog, EvidenceState
from stagewise.verification.ranks import count_honest_peer_samples

THRESHOLD = 20.0
VIOLATION_PROBABILITY = 1e-4
VIOLATION_STAKE = 0.1
OUTLIER_PROBABILITY = 1 / 3
PERSISTENT_STAKE = 0.9
INTERMITTENT_STAKE = 0.1
MAX_OUTLIERS_PER_ATTEMPT = 8
MAX_PEER_SAMPLES = 32
SUSPICION_SCORE = 1.0
CHECKS = ("violations", "persistent outliers", "outliers against peers", "intermittent outliers")


class Tally(NamedTuple):
    """One worker's results in one direction of one attempt."""

    result_count: int
    flagged_count: int
    """Outliers and violations."""
    violation_count: int
    detail: str
    """Describes the last flagged result."""


def _compute_log_e_value(stake: float, hit_probabilities: Sequence[float], count: int) -> float:
    """Return the evidence of `count` results, of which one hit for each of `hit_probabilities`."""
    hit_evidence = sum(math.log(1 - stake + stake / value) for value in hit_probabilities)
    return hit_evidence + (count - len(hit_probabilities)) * math.log(1 - stake)


class StrikeLog(EvidenceLog):
    """The strikes of one direction of a stage."""

    def __init__(self, result_name: str, is_randomized: bool, state: EvidenceState | None) -> None:
        super().__init__([f"{result_name} {check}" for check in CHECKS], THRESHOLD, state)
        self._is_randomized = is_randomized

    def add_tallies(self, tallies: dict[int, Tally], enrolled_count: int, step: int) -> None:
        """Weigh the tallies of one cohort, by worker id."""
        if not self.state.workers and not any(item.flagged_count for item in tallies.values()):
            return
        values = list(tallies.values())
        # The choice of reference peers depends only on earlier attempts, so it is unbiased.
        is_reference = np.array([self.get_score(key) < SUSPICION_SCORE for key in tallies])
        counts = np.minimum([item.result_count for item in values], MAX_PEER_SAMPLES) * is_reference
        flagged_counts = [
            item.flagged_count - item.violation_count for item in values
        ] * is_reference
        peer_counts = count_honest_peer_samples(counts, enrolled_count).tolist()
        peer_flagged_counts = (flagged_counts.sum() - flagged_counts).tolist()
        log_e_values = np.array(
            list(map(self._weigh_tally, values, peer_counts, peer_flagged_counts))
        )

        def describe(row: int, _: int) -> str:
            tally = values[row]
            return f"{tally.flagged_count} of {tally.result_count} results flagged: {tally.detail}"

        self.add_evidence(list(tallies), log_e_values, step, describe)

    def _weigh_tally(self, tally: Tally, peer_count: int, peer_flagged_count: int) -> list[float]:
        violations = [VIOLATION_PROBABILITY] * tally.violation_count
        outliers = [OUTLIER_PROBABILITY] * tally.flagged_count
        persistent = _compute_log_e_value(PERSISTENT_STAKE, outliers, tally.result_count)
        log_e_values = [
            _compute_log_e_value(VIOLATION_STAKE, violations, tally.result_count),
            persistent * min(1, MAX_OUTLIERS_PER_ATTEMPT / tally.result_count),
        ]
        if not (self._is_randomized and peer_count):
            return [*log_e_values, 0.0, 0.0]
        # Placing the flagged results first gives each the largest possible probability.
        probabilities = [
            min((peer_flagged_count + index) / (peer_count + index), 1)
            for index in range(1, tally.flagged_count + 1)
        ]
        return log_e_values + [
            _compute_log_e_value(stake, probabilities, tally.result_count)
            for stake in (PERSISTENT_STAKE, INTERMITTENT_STAKE)
        ]

"""Relative evidence: finds workers that stay inside the fences but differ from their peers.

Each feature has a rank test on either side. One more test learns the direction of each worker's
mean prediction error from earlier attempts, and ranks all workers' errors along it.
"""

import msgspec
import numpy as np

from stagewise.verification.baseline import compute_whitener
from stagewise.verification.evidence import EvidenceLog, EvidenceState
from stagewise.verification.features import FEATURE_COUNT, SCORED_COUNT, Feature
from stagewise.verification.ranks import (
    Bet,
    Cohort,
    compute_rank_evidence,
    count_higher_scores,
)

THRESHOLD = 23.0
RANDOMIZED_BETS = (Bet(0.45, 0.5), Bet(0.15, 0.3), Bet(0.03, 0.05))
TARGETABLE_BETS = (Bet(0.15, 0.5, adversarial_fraction=0.5),)
"""A downstream neighbour picks its input gradient after the backward worker is fixed."""

FEATURE_TOLERANCES = np.array([0.004, 0.004, 0.01, 0.02, 0.03, 0.004], np.float32)
DIRECTION_TOLERANCE = 0.002
DIRECTION_DECAY = 0.85
COVARIANCE_DECAY = 0.8

TEST_NAMES = [
    f"{side} {feature.name.lower().replace('_', ' ')}"
    for side in ("high", "low")
    for feature in list(Feature)[:SCORED_COUNT]
] + ["drift direction"]


class DriftState(msgspec.Struct, array_like=True):
    """The durable part of a `DriftLog`."""

    evidence: EvidenceState
    directions: dict[int, np.ndarray] = {}
    """By worker id, the decayed sum of its mean errors minus the cohort's."""
    covariance: np.ndarray | None = None
    """Of the mean errors of single microbatches."""


class DriftLog(EvidenceLog):
    """The rank tests of one direction of a stage."""

    def __init__(self, result_name: str, is_randomized: bool, state: DriftState | None) -> None:
        self.drift_state = state or DriftState(EvidenceState())
        self._bets = RANDOMIZED_BETS if is_randomized else TARGETABLE_BETS
        checks = [f"{result_name} rank: {name}" for name in TEST_NAMES for _ in self._bets]
        super().__init__(checks, THRESHOLD, self.drift_state.evidence)

    def add_cohort(
        self, features: np.ndarray, cohort: Cohort, enrolled_count: int, step: int
    ) -> None:
        """Rank the workers of `cohort` against each other."""
        if len(cohort.worker_ids) < 3:
            return
        scores = features[:, :SCORED_COUNT].T
        tolerances = np.tile(FEATURE_TOLERANCES, 2)[:, None]
        higher_counts = np.concatenate(
            (
                count_higher_scores(cohort, np.concatenate((scores, -scores))[:, None], tolerances),
                self._rank_directions(features, cohort),
            )
        )
        log_e_values = compute_rank_evidence(cohort, higher_counts, enrolled_count, self._bets)

        def describe(row: int, column: int) -> str:
            counts = higher_counts[column // len(self._bets), row, : cohort.counts[row]]
            return (
                f"the median rank of the worker's {len(counts)} results in the last attempt was "
                f"{int(np.median(counts)) + 1} of {cohort.counts.sum()}, beyond rounding tolerance"
            )

        self.add_evidence(cohort.worker_ids, log_e_values, step, describe)

    def forget_worker(self, worker_id: int) -> None:
        super().forget_worker(worker_id)
        self.drift_state.directions.pop(worker_id, None)

    def _rank_directions(self, features: np.ndarray, cohort: Cohort) -> np.ndarray:
        """Rank along the directions of earlier attempts, then update those directions."""
        state = self.drift_state
        errors = features[:, FEATURE_COUNT:]
        size = errors.shape[1]
        if size == 0:
            return np.full((1, *cohort.rows.shape), len(features))
        zero_direction = np.zeros(size, np.float32)
        directions = np.array(
            [state.directions.get(worker_id, zero_direction) for worker_id in cohort.worker_ids]
        )
        update_size = np.exp(np.median(features[:, Feature.UPDATE_SIZE]))
        tolerance = DIRECTION_TOLERANCE * update_size
        probes = directions
        if state.covariance is not None:
            whitener = compute_whitener(state.covariance, size * tolerance**2).astype(np.float32)
            probes = directions @ whitener @ whitener.T
        tolerances = tolerance * np.linalg.norm(probes, axis=1)
        higher_counts = count_higher_scores(cohort, (probes @ errors.T)[None], tolerances[None])

        samples = errors[cohort.rows] * cohort.is_valid[..., None]
        center = (samples.sum(1) / cohort.counts[:, None]).mean(0, dtype=np.float32)
        deviations = (samples - center) * cohort.is_valid[..., None]
        directions = DIRECTION_DECAY * directions + deviations.sum(1)
        state.directions.update(zip(cohort.worker_ids, directions, strict=True))
        flat = deviations.reshape(-1, size)
        covariance = flat.T @ flat / np.float32(cohort.counts.sum())
        if state.covariance is not None:
            covariance += COVARIANCE_DECAY * (state.covariance - covariance)
        state.covariance = covariance
        return higher_counts

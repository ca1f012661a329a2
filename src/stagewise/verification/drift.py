"""Relative evidence: finds workers that stay inside the fences but differ from their peers.

Each feature has a rank test on either side. One more test learns the direction of each worker's
mean prediction error from earlier attempts, and ranks all workers' errors along it.
"""

from collections.abc import Sequence

import msgspec
import numpy as np

from stagewise.verification.baseline import invert_ridge
from stagewise.verification.context import AttemptContext
from stagewise.verification.evidence import EvidenceLog, EvidenceState
from stagewise.verification.fences import Tolerances
from stagewise.verification.ranks import (
    Bet,
    Cohort,
    compute_rank_evidence,
    count_higher_projections,
    count_higher_scores,
)
from stagewise.verification.sketch import MAX_SKETCH_SIZE
from stagewise.verification.suspicion import SuspicionLog

THRESHOLD = 23.0
MIN_WORKER_COUNT = 3
RANDOMIZED_BETS = (Bet(0.45, 0.5), Bet(0.15, 0.3), Bet(0.03, 0.05))
TARGETABLE_BETS = (Bet(0.3, 0.7, 0.5), Bet(0.1, 0.6, 0.5))
"""A downstream neighbour picks its input gradient after the backward worker is fixed."""

MIN_VARIATION = 8.0
DIRECTION_DECAY = 0.95
COVARIANCE_DECAY = 0.9


class DriftState(msgspec.Struct, array_like=True):
    """The durable part of a `DriftLog`."""

    evidence: EvidenceState = msgspec.field(default_factory=EvidenceState)
    directions: dict[int, np.ndarray] = {}
    """By worker id, the decayed sum of its mean errors minus the cohort's."""
    covariance: np.ndarray | None = None
    """Of the mean errors of single microbatches. Only in a model no wider than a sketch."""


def _is_uniform(errors: np.ndarray, tolerance: float) -> bool:
    """Return whether the results vary so little that rounding would decide their ranks."""
    differences = errors[1:] - errors[:-1]
    distances = np.sort(np.vecdot(differences, differences))
    return bool(distances[len(distances) // 2] < (MIN_VARIATION * tolerance) ** 2)


def _project_whitened(
    directions: np.ndarray, errors: np.ndarray, tolerance: float
) -> tuple[np.ndarray, np.ndarray]:
    """Return scores [workers, rows] and their probes, whitened by the cohort's own covariance.

    A running covariance is too large to store at full width. Each row is left out of the covariance
    that whitens it. The other rows enter symmetrically, so the scores stay exchangeable.
    """
    deviations = errors - errors.mean(0)
    gram = deviations @ deviations.T
    inverse = invert_ridge(gram, len(gram) * tolerance**2)
    coefficients = directions @ deviations.T @ inverse
    return coefficients / inverse.diagonal(), directions - coefficients @ deviations


class DriftLog(EvidenceLog):
    """The rank tests of one direction of a stage."""

    def __init__(
        self, result_name: str, feature_names: Sequence[str], is_randomized: bool, state: DriftState
    ) -> None:
        self.suspicions = SuspicionLog()
        self._drift_state = state
        self._bets = RANDOMIZED_BETS if is_randomized else TARGETABLE_BETS
        names = [f"{side} {name}" for side in ("high", "low") for name in feature_names]
        checks = [f"{result_name} rank: {name}" for name in (*names, "drift") for _ in self._bets]
        super().__init__(checks, THRESHOLD, state.evidence)

    def add_cohort(
        self,
        features: np.ndarray,
        tolerances: Tolerances,
        errors: np.ndarray,
        cohort: Cohort,
        context: AttemptContext,
    ) -> None:
        """Rank the workers by `features` [rows, features] and by `errors` [rows, sketch or 0]."""
        if len(cohort.worker_ids) < MIN_WORKER_COUNT or _is_uniform(errors, tolerances.direction):
            return
        scores = features[:, : len(tolerances.features)].T
        higher_counts = np.concatenate(
            (
                count_higher_scores(
                    cohort,
                    np.concatenate((scores, -scores)),
                    np.concatenate((tolerances.features, tolerances.features)),
                ),
                self._rank_directions(errors, tolerances.direction, cohort),
            )
        )
        self.suspicions.add_cohort(cohort, higher_counts)
        enrolled_count = len(context.worker_ids)
        log_e_values = compute_rank_evidence(cohort, higher_counts, enrolled_count, self._bets)

        def describe(row: int, column: int) -> str:
            counts = higher_counts[column // len(self._bets), row, : cohort.counts[row]]
            return (
                f"the median rank of the worker's {len(counts)} results in the last attempt was "
                f"{int(np.median(counts)) + 1} of {cohort.counts.sum()}, beyond rounding tolerance"
            )

        self.add_evidence(cohort.worker_ids, log_e_values, context.step, describe)

    def forget_worker(self, worker_id: int) -> None:
        super().forget_worker(worker_id)
        self._drift_state.directions.pop(worker_id, None)
        self.suspicions.forget_worker(worker_id)

    def _rank_directions(self, errors: np.ndarray, tolerance: float, cohort: Cohort) -> np.ndarray:
        """Rank along the directions of earlier attempts, then update those directions."""
        state = self._drift_state
        size = errors.shape[1]
        if size == 0:
            return np.full((1, *cohort.rows.shape), len(errors))
        zero_direction = np.zeros(size, np.float32)
        directions = np.array(
            [state.directions.get(worker_id, zero_direction) for worker_id in cohort.worker_ids]
        )
        samples = errors[cohort.rows] * cohort.is_valid[..., None]
        center = (samples.sum(1) / cohort.counts[:, None]).mean(0, dtype=np.float32)
        deviations = (samples - center) * cohort.is_valid[..., None]
        updated = DIRECTION_DECAY * directions + deviations.sum(1)
        state.directions.update(zip(cohort.worker_ids, updated, strict=True))
        if size > MAX_SKETCH_SIZE:
            rows = cohort.rows[cohort.is_valid]
            scores = np.zeros((len(directions), len(errors)), np.float32)
            scores[:, rows], probes = _project_whitened(directions, errors[rows], tolerance)
        else:
            probes = self._whiten_directions(directions, deviations[cohort.is_valid], tolerance)
            scores = probes @ errors.T
        return count_higher_projections(cohort, scores, tolerance * np.linalg.norm(probes, axis=1))

    def _whiten_directions(
        self, directions: np.ndarray, deviations: np.ndarray, tolerance: float
    ) -> np.ndarray:
        """Divide by the running covariance of earlier cohorts, then add `deviations` to it."""
        previous = self._drift_state.covariance
        covariance = deviations.T @ deviations / np.float32(len(deviations))
        if previous is None:
            self._drift_state.covariance = covariance
            return directions
        self._drift_state.covariance = covariance + COVARIANCE_DECAY * (previous - covariance)
        return directions @ invert_ridge(previous, len(previous) * tolerance**2)

"""The verdicts, the evidence and the baseline of one direction of a stage."""

from collections import Counter

import msgspec
import numpy as np

from stagewise.verification import baseline, fences
from stagewise.verification.context import AttemptContext
from stagewise.verification.drift import DriftLog, DriftState
from stagewise.verification.evidence import EvidenceState
from stagewise.verification.features import FEATURE_COUNT, Feature
from stagewise.verification.fences import Statistics
from stagewise.verification.observation import Observation
from stagewise.verification.ranks import create_cohort
from stagewise.verification.strikes import StrikeLog, Tally

MAX_BASELINE_MICROBATCHES = 24


class JudgeState(msgspec.Struct, array_like=True):
    """The durable part of a `DirectionJudge`."""

    moments: np.ndarray | None = None
    statistics: Statistics | None = None
    strikes: EvidenceState | None = None
    drift: DriftState | None = None


class DirectionJudge:
    """Judges the activations, the losses or the input gradients of one stage."""

    def __init__(self, result_name: str, is_randomized: bool, state: JudgeState) -> None:
        self.strikes = StrikeLog(result_name, is_randomized, state.strikes)
        self.drift = DriftLog(result_name, is_randomized, state.drift)
        state.strikes, state.drift = self.strikes.state, self.drift.drift_state
        self._state = state
        self._passed: list[Observation] = []

    def begin_attempt(self, sketch_size: int) -> baseline.Predictor:
        self._passed = []
        return baseline.fit_predictor(self._state.moments, sketch_size)

    def seal_cohort(self, observations: list[Observation], context: AttemptContext) -> set[int]:
        """Return the flagged microbatches, and add the cohort's evidence."""
        violations = {item: item.violation for item in observations if item.violation}
        outliers: dict[Observation, str] = {}
        measured = [item for item in observations if item.features is not None and item.passed_gate]
        if measured:
            features = np.array([item.features for item in measured])
            cohort = create_cohort([item.worker_id for item in measured])
            scalars = features[:, :FEATURE_COUNT]
            current = fences.compute_statistics(scalars, cohort, self._state.statistics)
            self._apply_fences(measured, scalars, current, violations, outliers)
            self.drift.add_cohort(features, cohort, len(context.worker_ids), context.step)
        self._add_strikes(observations, violations, outliers, context)
        flagged = {item.microbatch for item in (*violations, *outliers)}
        self._passed = [item for item in measured if item.microbatch not in flagged]
        return flagged

    def judge_shadow(self, observations: list[Observation], context: AttemptContext) -> bool:
        """Return whether one worker's shadow results pass, and add their strikes."""
        violations = {item: item.violation for item in observations if item.violation}
        outliers: dict[Observation, str] = {}
        measured = [item for item in observations if item.features is not None and item.passed_gate]
        if measured and self._state.statistics is not None:
            scalars = np.array([item.features for item in measured])[:, :FEATURE_COUNT]
            self._apply_fences(measured, scalars, self._state.statistics, violations, outliers)
        self._add_strikes(observations, violations, outliers, context)
        return not (violations or outliers)

    def end_attempt(self, clean_microbatches: set[int]) -> None:
        """Move the baseline toward the clean results, with equal weight for each worker."""
        state = self._state
        clean = [item for item in self._passed if item.microbatch in clean_microbatches]
        self._passed = []
        if not clean:
            return
        cohort = create_cohort([item.worker_id for item in clean], MAX_BASELINE_MICROBATCHES)
        scalars = np.array([item.features for item in clean])[:, :FEATURE_COUNT]
        current = fences.compute_statistics(scalars, cohort, state.statistics)
        state.statistics = fences.update_statistics(state.statistics, current)
        indices = cohort.rows.T[cohort.is_valid.T][:MAX_BASELINE_MICROBATCHES].tolist()
        rows = [rows for index in indices if (rows := clean[index].rows) is not None]
        if rows:
            state.moments = baseline.update_moments(state.moments, np.concatenate(rows))

    def _apply_fences(
        self,
        measured: list[Observation],
        scalars: np.ndarray,
        current: Statistics,
        violations: dict[Observation, str],
        outliers: dict[Observation, str],
    ) -> None:
        verdicts = fences.judge_features(scalars, current, self._state.statistics)
        for row in np.flatnonzero(verdicts.is_violation | (verdicts.excesses.max(1) > 1)).tolist():
            is_violation = verdicts.is_violation[row]
            column = Feature.SLOPE if is_violation else int(verdicts.excesses[row].argmax())
            (violations if is_violation else outliers)[measured[row]] = (
                f"{Feature(column).name.lower()} was {scalars[row, column]:.3g}, "
                f"the stage's median {current.centers[column]:.3g}"
            )

    def _add_strikes(
        self,
        observations: list[Observation],
        violations: dict[Observation, str],
        outliers: dict[Observation, str],
        context: AttemptContext,
    ) -> None:
        details = {item.worker_id: detail for item, detail in (outliers | violations).items()}
        violation_counts = Counter(item.worker_id for item in violations)
        flagged_counts = violation_counts + Counter(item.worker_id for item in outliers)
        tallies = {
            key: Tally(count, flagged_counts[key], violation_counts[key], details.get(key, ""))
            for key, count in Counter(item.worker_id for item in observations).items()
        }
        self.strikes.add_tallies(tallies, len(context.worker_ids), context.step)

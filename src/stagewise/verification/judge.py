"""The verdicts, the evidence and the baseline of one direction of a stage."""

from collections import defaultdict
from collections.abc import Container
from dataclasses import dataclass, field

import blake3
import msgspec
import numpy as np

from stagewise.verification.baseline import Moments, has_weight_change, update_moments
from stagewise.verification.confirmations import ConfirmedOutliers
from stagewise.verification.context import AttemptContext
from stagewise.verification.drift import DriftLog, DriftState
from stagewise.verification.evidence import EvidenceState
from stagewise.verification.fences import (
    Fences,
    Flag,
    Statistics,
    compute_statistics,
    extend_violations,
    update_average,
)
from stagewise.verification.observation import Observation
from stagewise.verification.ranks import Cohort, create_cohort
from stagewise.verification.strikes import MAX_ATTEMPT_EVIDENCE, StrikeLog, StrikeState, Tally

MAX_BASELINE_MICROBATCHES = 24


class JudgeState(msgspec.Struct, array_like=True):
    """The durable part of a `DirectionJudge`."""

    moments: Moments | None = None
    statistics: Statistics | None = None
    strikes: StrikeState = msgspec.field(default_factory=StrikeState)
    drift: DriftState = msgspec.field(default_factory=DriftState)
    disputes: EvidenceState = msgspec.field(default_factory=EvidenceState)
    weight_sample: np.ndarray | None = None
    """Of the weights that `statistics` describes."""


@dataclass
class SealedCohort:
    """The verdicts on the results that passed the gate, in the cohort's secret order."""

    passed: list[Observation] = field(default_factory=list)
    flagged: list[Observation] = field(default_factory=list)
    provisional: set[Observation] = field(default_factory=set)
    """Outliers that passed because they resemble a confirmed one, and await their own review."""
    distrusted: set[Observation] = field(default_factory=set)
    """The shares that were mostly or repeatedly flagged."""
    is_untrained: bool = False
    is_absolute: bool = False
    """Whether violations follow from the model's structure. Otherwise they are far outliers."""


def _select_measured(observations: list[Observation]) -> list[Observation]:
    return [item for item in observations if item.features is not None and item.passed_gate]


def _count_results(
    observations: list[Observation], flags: dict[Observation, Flag]
) -> dict[int, Tally]:
    """Return each worker's tally. `flags` holds the flagged results that passed the gate."""
    groups = defaultdict(list)
    for item in observations:
        groups[item.worker_id].append(item)
    tallies = {worker_id: Tally(len(group), 0, 0, 0, "") for worker_id, group in groups.items()}
    for worker_id in {item.worker_id for item in observations if item.violation or item in flags}:
        group = groups[worker_id]
        malformed = [Flag(True, item.violation) for item in group if item.violation]
        flagged = malformed + [flags[item] for item in group if item in flags]
        violation_count = sum(flag.is_violation for flag in flagged)
        tallies[worker_id] = Tally(
            len(group), len(flagged), violation_count, len(malformed), max(flagged).detail
        )
    return tallies


class DirectionJudge:
    """Judges the activations, the losses or the input gradients of one stage."""

    def __init__(
        self,
        result_name: str,
        fences: Fences,
        secret: bytes,
        state: JudgeState,
        *,
        is_randomized: bool,
    ) -> None:
        """`is_randomized`: whether the worker is drawn after its task's inputs are fixed."""
        self.result_name = result_name
        self.state = state
        self.strikes = StrikeLog(result_name, is_randomized, state.strikes)
        self.drift = DriftLog(result_name, fences.ranked_names, is_randomized, state.drift)
        self.sealed = SealedCohort()
        self._fences = fences
        self._secret = secret
        self._confirmed = ConfirmedOutliers(fences.feature_count)
        self._weight_sample = np.zeros(0, np.float32)
        self.has_weight_jump = False
        """Whether the baseline describes weights that differ much from this attempt's."""

    def begin_attempt(self, weight_sample: np.ndarray) -> None:
        previous, self._weight_sample = self.state.weight_sample, weight_sample
        self.has_weight_jump = previous is not None and has_weight_change(
            weight_sample, previous, self._fences.get_max_weight_change(self.state.statistics)
        )

    @np.errstate(over="ignore")
    def seal_cohort(
        self,
        observations: list[Observation],
        context: AttemptContext,
        is_untrained: bool,
        unranked: Container[int] = (),
    ) -> set[int]:
        """Return the flagged microbatches, and add the cohort's evidence.

        `unranked` holds the microbatches whose results differ too much between honest devices.
        """
        measured = _select_measured(self._shuffle_observations(observations, context))
        flags = self._judge_measured(measured, context, is_untrained, unranked) if measured else {}
        is_absolute = is_untrained or self._fences.has_absolute_rules
        provisional = {
            item
            for item, flag in flags.items()
            if not (flag.is_violation and is_absolute)
            and self._confirmed.contains_similar(self.stack_scalars([item]))
        }
        flags = {item: flag for item, flag in flags.items() if item not in provisional}
        tallies = _count_results(observations, flags)
        # A repeated tensor is nearly right for the sample that it was computed on.
        distrusted = {
            worker_id
            for worker_id, tally in tallies.items()
            if 2 * tally.flagged_count > tally.result_count
            or (tally.flagged_count and self.strikes.has_outlier_evidence(worker_id))
        }
        if tallies:
            self.strikes.add_cohort(tallies, context.step, is_absolute=is_absolute)
        self.sealed = SealedCohort(
            passed=[item for item in measured if item not in flags],
            flagged=[item for item in measured if item in flags],
            provisional=provisional,
            distrusted={item for item in measured if item.worker_id in distrusted},
            is_untrained=is_untrained,
            is_absolute=is_absolute,
        )
        return {item.microbatch for item in observations if item.violation or item in flags}

    def confirm_results(self, worker_id: int, microbatches: Container[int]) -> None:
        """Record that reviewers reproduced these results of the worker in the last cohort."""
        sealed = self.sealed
        outliers = (
            *sealed.flagged,
            *(item for item in sealed.passed if item in sealed.provisional),
        )
        confirmed = [item for item in outliers if item.microbatch in microbatches]
        if any(item not in sealed.provisional for item in confirmed):
            self.strikes.limit_strikes(worker_id, 0.0, includes_violations=not sealed.is_absolute)
        for item in confirmed:
            self._confirmed.add_features(self.stack_scalars([item]))
        sealed.provisional.difference_update(confirmed)

    def defer_verdict(self, worker_id: int) -> None:
        """Record that no other worker is active to review this one's results in the last cohort.

        Outliers in half of them refuse the attempt, and recur on the same samples and weights. They
        count once, and the stage stalls until a reviewer joins.
        """
        sealed = self.sealed
        if not sealed.is_untrained and len(sealed.flagged) >= len(sealed.passed):
            self.strikes.limit_strikes(worker_id, MAX_ATTEMPT_EVIDENCE, includes_violations=False)

    def get_filtered_microbatches(self) -> set[int]:
        """Return what the last cohort drops without evidence, and without a flag at the seal."""
        return {item.microbatch for item in self.sealed.distrusted | self.sealed.provisional}

    @np.errstate(over="ignore")
    def judge_shadow(self, observations: list[Observation], step: int) -> bool:
        """Return whether one worker's shadow results pass, and add their strikes."""
        measured = _select_measured(observations)
        flags = {}
        if measured and (baseline := self._get_baseline()) is not None:
            features = self.stack_scalars(measured)
            row_flags = self._fences.find_shadow_flags(features, baseline)
            flags = {measured[row]: flag for row, flag in row_flags.items()}
        self.strikes.add_tallies(_count_results(observations, flags), step)
        return not flags and all(item.passed_gate for item in observations)

    def end_attempt(self, clean_microbatches: set[int], attempt_number: int) -> None:
        """Move the baseline toward the clean results, with equal weight for each worker."""
        state, sealed, self.sealed = self.state, self.sealed, SealedCohort()
        for item in sealed.provisional:
            self._confirmed.remove_similar(self.stack_scalars([item]))
        clean = [
            item
            for item in sealed.passed
            if item.microbatch in clean_microbatches
            and item.attempt_number == attempt_number
            and item not in sealed.provisional
        ]
        if not clean:
            return
        cohort = create_cohort([item.worker_id for item in clean], MAX_BASELINE_MICROBATCHES)
        features = self.stack_scalars(clean)
        state.statistics = self._fences.update_baseline(state.statistics, features, cohort)
        state.weight_sample = update_average(state.weight_sample, self._weight_sample)
        indices = cohort.rows.T[cohort.is_valid.T][:MAX_BASELINE_MICROBATCHES].tolist()
        rows = [rows for index in indices if (rows := clean[index].rows) is not None]
        if rows:
            state.moments = update_moments(state.moments, np.concatenate(rows))

    def stack_scalars(self, observations: list[Observation]) -> np.ndarray:
        return np.array([item.features for item in observations])[:, : self._fences.feature_count]

    def _get_baseline(self) -> Statistics | None:
        return None if self.has_weight_jump else self.state.statistics

    def _shuffle_observations(
        self, observations: list[Observation], context: AttemptContext
    ) -> list[Observation]:
        """Order secretly, so that no worker knows or picks which of its results are ranked."""
        stream = blake3.blake3(b"cohort order %d " % context.attempt_number + self._secret)
        keys = np.frombuffer(stream.digest(8 * len(observations)), "<u8")
        ordered = sorted(observations, key=lambda item: item.microbatch)
        return [ordered[index] for index in keys.argsort().tolist()]

    def _judge_measured(
        self,
        measured: list[Observation],
        context: AttemptContext,
        is_untrained: bool,
        unranked: Container[int],
    ) -> dict[Observation, Flag]:
        features = np.array([item.features for item in measured])
        scalars, errors = np.split(features, [self._fences.feature_count], 1)
        cohort, current, flags = self._apply_fences(measured, scalars, is_untrained)
        violations = {item: flag for item, flag in flags.items() if flag.is_violation}
        if len(violations) == len(measured):
            return violations
        rows = [row for row, item in enumerate(measured) if item not in violations]
        if violations:
            # Violations must not decide what is typical for the others.
            remaining = [measured[row] for row in rows]
            _, current, flags = self._apply_fences(remaining, scalars[rows], is_untrained)
        rows = [row for row in rows if measured[row].microbatch not in unranked]
        if not rows:
            return flags | violations
        # A repeated input repeats a device's rounding, which would count as independent evidence.
        rows = sorted({measured[row].input_fingerprint: row for row in rows}.values())
        if len(rows) < len(measured):
            cohort = create_cohort([measured[row].worker_id for row in rows])
        tolerances = self._fences.get_rank_tolerances(current)
        self.drift.add_cohort(scalars[rows], tolerances, errors[rows], cohort, context)
        return flags | violations

    def _apply_fences(
        self, measured: list[Observation], scalars: np.ndarray, is_untrained: bool
    ) -> tuple[Cohort, Statistics, dict[Observation, Flag]]:
        baseline = self._get_baseline()
        cohort = create_cohort([item.worker_id for item in measured])
        current = compute_statistics(scalars, cohort, self._fences.get_tie_breakers(baseline))
        flags = self._fences.find_flags(scalars, cohort, current, baseline, is_untrained)
        flags |= extend_violations(flags, cohort)
        return cohort, current, {measured[row]: flag for row, flag in flags.items()}

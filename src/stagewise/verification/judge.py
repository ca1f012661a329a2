"""The verdicts, the evidence and the baseline of one direction of a stage."""

import random
from collections import defaultdict
from collections.abc import Callable, Container, Mapping

import blake3
import msgspec
import numpy as np

from stagewise.verification.baseline import Moments, update_moments
from stagewise.verification.context import AttemptContext
from stagewise.verification.disputes import Dispute, DisputeLog, Ruling
from stagewise.verification.drift import DriftLog, DriftState
from stagewise.verification.evidence import EvidenceState
from stagewise.verification.fences import (
    Fences,
    Flag,
    Statistics,
    compute_statistics,
    extend_violations,
)
from stagewise.verification.observation import Observation
from stagewise.verification.ranks import Cohort, create_cohort
from stagewise.verification.strikes import StrikeLog, StrikeState, Tally
from stagewise.verification.suspicion import (
    LAST_STAGE_SUSPICION_THRESHOLD,
    SUSPICION_THRESHOLD,
    Doubts,
)

MAX_BASELINE_MICROBATCHES = 24
CONFIRMED_TOLERANCES = (0.02, 0.05)
"""Relative and absolute: how much the features of one sample differ between honest routes."""

DoubtFinder = Callable[[np.ndarray, Cohort, Statistics | None], Doubts]
"""Takes the features, the cohort and the baseline."""


class JudgeState(msgspec.Struct, array_like=True):
    """The durable part of a `DirectionJudge`."""

    moments: Moments | None = None
    statistics: Statistics | None = None
    strikes: StrikeState = msgspec.field(default_factory=StrikeState)
    drift: DriftState = msgspec.field(default_factory=DriftState)
    disputes: EvidenceState = msgspec.field(default_factory=EvidenceState)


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
        find_doubts: DoubtFinder | None = None,
    ) -> None:
        """`is_randomized`: whether the worker is drawn after its task's inputs are fixed."""
        self.strikes = StrikeLog(result_name, is_randomized, state.strikes)
        self.drift = DriftLog(result_name, fences.ranked_names, is_randomized, state.drift)
        self.disputes = DisputeLog(result_name, state.disputes)
        self.filtered_microbatches: set[int] = set()
        """What the last cohort drops without evidence: the rest of each mostly or repeatedly
        flagged share. The seal does not flag these."""
        self._fences = fences
        self._find_doubts = find_doubts
        self._secret = secret
        self._state = state
        self.passed: list[Observation] = []
        """The measured results that the last seal did not flag."""
        self._flagged: list[Observation] = []
        self._confirmed: list[np.ndarray] = []
        """The features of flagged results that reviewers reproduced in `_confirmed_step`."""
        self._confirmed_step = 0
        self._are_violations_relative = False

    @np.errstate(over="ignore")
    def seal_cohort(
        self, observations: list[Observation], context: AttemptContext, is_untrained: bool
    ) -> set[int]:
        """Return the flagged microbatches, and add the cohort's evidence."""
        measured = _select_measured(self._shuffle_observations(observations, context))
        flags = self._judge_measured(measured, context, is_untrained) if measured else {}
        if context.step != self._confirmed_step:
            self._confirmed, self._confirmed_step = [], context.step
        flags = {
            item: flag
            for item, flag in flags.items()
            if flag.is_violation or not self._is_confirmed(item)
        }
        self._are_violations_relative = not (is_untrained or self._fences.has_absolute_rules)
        tallies = _count_results(observations, flags)
        # A repeated tensor is nearly right for the sample that it was computed on.
        distrusted = {
            worker_id
            for worker_id, tally in tallies.items()
            if 2 * tally.flagged_count > tally.result_count
            or (tally.flagged_count and self.strikes.has_outlier_evidence(worker_id))
        }
        if tallies:
            self.strikes.add_cohort(tallies, context.step)
        self.filtered_microbatches = {
            item.microbatch for item in measured if item.worker_id in distrusted
        }
        self.passed = [item for item in measured if item not in flags]
        self._flagged = [item for item in measured if item in flags]
        return {item.microbatch for item in observations if item.violation or item in flags}

    def open_disputes(
        self,
        untainted: Container[int],
        is_excluded: Callable[[Observation], bool],
        capacities: Mapping[int, float],
        context: AttemptContext,
        *,
        is_forward: bool,
    ) -> list[Dispute]:
        """Return the disputes about the last cohort's flagged and `untainted` results."""
        results = [item for item in self.passed if item.microbatch in untainted] + self._flagged
        results = [item for item in results if not is_excluded(item)]
        doubts, threshold = Doubts([], np.zeros(len(results)), []), SUSPICION_THRESHOLD
        if results and self._find_doubts is not None:
            cohort = create_cohort([item.worker_id for item in results])
            doubts = self._find_doubts(self._stack_scalars(results), cohort, self._state.statistics)
            threshold = LAST_STAGE_SUSPICION_THRESHOLD
        flagged = set(self._flagged)
        doubts.worker_ids.extend(item.worker_id for item in self._flagged)
        priorities = np.where([item in flagged for item in results], np.inf, doubts.priorities)
        shares = defaultdict(list)
        # Equal priorities keep the secret order of the cohort.
        for row in np.argsort(-priorities, kind="stable").tolist():
            shares[results[row].worker_id].append(results[row].microbatch)
        seed = b"reviewers %d %d " % (context.attempt_number, is_forward) + self._secret
        return self.disputes.open_disputes(
            shares,
            doubts,
            self.drift.suspicions.take_suspects(shares, threshold),
            capacities,
            len(context.worker_ids),
            random.Random(seed),
            is_forward=is_forward,
        )

    def settle_dispute(self, dispute: Dispute, step: int) -> Ruling:
        """A flagged result that other workers reproduce is unusual data, and is no strike.

        A refused attempt is repeated on the same samples and weights, so that result passes then.
        """
        repeated = [item for item in self._flagged if item.microbatch in dispute.opinions]
        if repeated and dispute.is_cleared():
            self.strikes.withdraw_strikes(
                dispute.worker_id, includes_violations=self._are_violations_relative
            )
            self._confirmed += list(self._stack_scalars(repeated))
        return self.disputes.settle_dispute(dispute, step)

    @np.errstate(over="ignore")
    def judge_shadow(self, observations: list[Observation], step: int) -> bool:
        """Return whether one worker's shadow results pass, and add their strikes."""
        measured = _select_measured(observations)
        flags = {}
        if measured and self._state.statistics is not None:
            features = self._stack_scalars(measured)
            row_flags = self._fences.find_shadow_flags(features, self._state.statistics)
            flags = {measured[row]: flag for row, flag in row_flags.items()}
        self.strikes.add_tallies(_count_results(observations, flags), step)
        return not flags and all(item.passed_gate for item in observations)

    def end_attempt(self, clean_microbatches: set[int], attempt_number: int) -> None:
        """Move the baseline toward the clean results, with equal weight for each worker."""
        state = self._state
        clean = [
            item
            for item in self.passed
            if item.microbatch in clean_microbatches and item.attempt_number == attempt_number
        ]
        self.passed, self._flagged = [], []
        if not clean:
            return
        cohort = create_cohort([item.worker_id for item in clean], MAX_BASELINE_MICROBATCHES)
        features = self._stack_scalars(clean)
        state.statistics = self._fences.update_baseline(state.statistics, features, cohort)
        indices = cohort.rows.T[cohort.is_valid.T][:MAX_BASELINE_MICROBATCHES].tolist()
        rows = [rows for index in indices if (rows := clean[index].rows) is not None]
        if rows:
            state.moments = update_moments(state.moments, np.concatenate(rows))

    def _is_confirmed(self, observation: Observation) -> bool:
        if not self._confirmed:
            return False
        features = self._stack_scalars([observation])
        are_close = np.isclose(features, self._confirmed, *CONFIRMED_TOLERANCES)
        return bool(are_close.all(1).any())

    def _shuffle_observations(
        self, observations: list[Observation], context: AttemptContext
    ) -> list[Observation]:
        """Order secretly, so that no worker knows or picks which of its results are ranked."""
        stream = blake3.blake3(b"cohort order %d " % context.attempt_number + self._secret)
        keys = np.frombuffer(stream.digest(8 * len(observations)), "<u8")
        ordered = sorted(observations, key=lambda item: item.microbatch)
        return [ordered[index] for index in keys.argsort().tolist()]

    def _stack_scalars(self, observations: list[Observation]) -> np.ndarray:
        return np.array([item.features for item in observations])[:, : self._fences.feature_count]

    def _judge_measured(
        self, measured: list[Observation], context: AttemptContext, is_untrained: bool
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
        baseline = self._state.statistics
        cohort = create_cohort([item.worker_id for item in measured])
        current = compute_statistics(scalars, cohort, self._fences.get_tie_breakers(baseline))
        flags = self._fences.find_flags(scalars, cohort, current, baseline, is_untrained)
        flags |= extend_violations(flags, cohort)
        return cohort, current, {measured[row]: flag for row, flag in flags.items()}

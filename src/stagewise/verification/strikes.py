"""Strikes: the evidence from results that were flagged.

A strike weighs the log of how improbable a flag is for an honest worker. That probability is at
least twice the stage's rate of isolated flags: those of workers that also send passing results.
Data that is flagged on any worker thus evicts none, while a worker that never passes is not spared.
"""

import math
from typing import NamedTuple

import msgspec
import numpy as np

from stagewise.verification.evidence import EvidenceLog, EvidenceState

THRESHOLD = 20.0
MALFORMED_PROBABILITY = 1e-4
VIOLATION_PROBABILITY = 3e-4
OUTLIER_PROBABILITY = 0.01
TARGETABLE_OUTLIER_PROBABILITY = 1 / 3
"""For input gradients, since a hostile neighbour can aim at a worker's backward tasks."""
INTERMITTENT_PROBABILITY = 1e-3
PERSISTENT_STAKE = 0.9
INTERMITTENT_STAKE = 0.1
MAX_ATTEMPT_EVIDENCE = 7.0
"""The outliers of one attempt can have a common cause, so it takes three attempts to evict."""
MAX_ABSOLUTE_EVIDENCE = 14.0
"""So can its violations, such as copies of one sample. Absolute ones take two attempts."""
RATE_DECAY = 0.9
RATE_MARGIN = 2.0
CHECKS = ("malformed", "violations", "outliers", "intermittent flags")


class Tally(NamedTuple):
    """One worker's results in one direction of one attempt. Each count includes the next."""

    result_count: int
    flagged_count: int
    violation_count: int
    malformed_count: int
    detail: str
    """Describes a flagged result."""


class StrikeState(msgspec.Struct, array_like=True):
    """The durable part of a `StrikeLog`. The counts decay by `RATE_DECAY` in each cohort."""

    evidence: EvidenceState = msgspec.field(default_factory=EvidenceState)
    result_count: float = 0.0
    isolated_flag_count: float = 0.0
    violation_steps: dict[int, int] = {}
    """By worker, the step of its last violation. Only the current step's are kept."""


def _compute_log_e_value(stake: float, probability: float, hit_count: int, count: int) -> float:
    """Return the evidence of `hit_count` flags in `count` results, each with `probability`."""
    return hit_count * math.log(1 - stake + stake / min(probability, 1)) + (
        count - hit_count
    ) * math.log(1 - stake)


class StrikeLog(EvidenceLog):
    """The strikes of one direction of a stage."""

    def __init__(self, result_name: str, is_randomized: bool, state: StrikeState) -> None:
        super().__init__([f"{result_name} {check}" for check in CHECKS], THRESHOLD, state.evidence)
        self._is_randomized = is_randomized
        self._strike_state = state

    def has_outlier_evidence(self, worker_id: int) -> bool:
        """Return whether much of the worker's recent work was flagged. A few passes clear it."""
        evidence = self.state.workers.get(worker_id)
        return evidence is not None and evidence.scores[CHECKS.index("outliers")] > 0

    def limit_strikes(self, worker_id: int, max_score: float, *, includes_violations: bool) -> None:
        """Reduce the evidence of outliers, and perhaps of violations, but not of the gate."""
        if (evidence := self.state.workers.get(worker_id)) is not None:
            for index in range(1 if includes_violations else 2, len(CHECKS)):
                evidence.scores[index] = min(evidence.scores[index], max_score)

    def add_cohort(self, tallies: dict[int, Tally], step: int, *, is_absolute: bool) -> None:
        """Update the rate of isolated flags from a sealed cohort, and weigh its tallies.

        Unless `is_absolute`, violations are only far outliers, and one attempt's weigh no more.
        """
        # Workers with earlier evidence are left out while they are a minority. That choice does
        # not depend on this cohort, so the rate stays unbiased.
        suspects = tallies.keys() & self.state.workers.keys()
        excluded = suspects if 2 * len(suspects) < len(tallies) else set()
        result_count = isolated_count = 0
        for worker_id, tally in tallies.items():
            passed_count = tally.result_count - tally.flagged_count
            if worker_id not in excluded:
                isolated_count += min(tally.flagged_count - tally.malformed_count, passed_count)
                result_count += tally.result_count
            # A worker with one result in each attempt passes only in a later attempt.
            if worker_id in suspects and not tally.flagged_count:
                isolated_count += self.has_outlier_evidence(worker_id)
        rates = self._strike_state
        rates.result_count = RATE_DECAY * rates.result_count + result_count
        rates.isolated_flag_count = RATE_DECAY * rates.isolated_flag_count + isolated_count
        # One isolated flag is no sign of a change of data.
        current_rate = (isolated_count - 1) / max(result_count, 1)
        self.add_tallies(tallies, step, current_rate, is_absolute=is_absolute)

    def add_tallies(
        self,
        tallies: dict[int, Tally],
        step: int,
        current_rate: float = 0.0,
        *,
        is_absolute: bool = True,
    ) -> None:
        """Weigh `tallies`, by worker id."""
        worker_ids = [
            key for key, item in tallies.items() if item.flagged_count or key in self.state.workers
        ]
        rates = self._strike_state
        recent_rate = rates.isolated_flag_count / max(rates.result_count, 1)
        rate = RATE_MARGIN * max(current_rate, recent_rate)
        violation_limit = MAX_ABSOLUTE_EVIDENCE if is_absolute else MAX_ATTEMPT_EVIDENCE
        limits = (math.inf, violation_limit, MAX_ATTEMPT_EVIDENCE, MAX_ATTEMPT_EVIDENCE)
        log_e_values = np.array(
            [np.minimum(self._weigh_tally(tallies[key], rate), limits) for key in worker_ids]
        )
        self._retain_violations(dict(zip(worker_ids, log_e_values, strict=True)), tallies, step)

        def describe(row: int, _: int) -> str:
            tally = tallies[worker_ids[row]]
            return f"{tally.flagged_count} of {tally.result_count} results flagged: {tally.detail}"

        self.add_evidence(worker_ids, log_e_values, step, describe)

    def _retain_violations(
        self, log_e_values: dict[int, np.ndarray], tallies: dict[int, Tally], step: int
    ) -> None:
        """Raise `log_e_values` in place, so that passes clear no violations of the same step.

        A refused attempt is repeated on the same samples, so stale results become true.
        """
        state, column = self._strike_state, CHECKS.index("violations")
        steps = {key: value for key, value in state.violation_steps.items() if value == step}
        for worker_id, row in log_e_values.items():
            if worker_id in steps:
                row[column] = max(row[column], 0)
            if tallies[worker_id].violation_count:
                steps[worker_id] = step
        state.violation_steps = steps

    def _weigh_tally(self, tally: Tally, rate: float) -> list[float]:
        """Return a log e-value for each of `CHECKS`."""
        if self._is_randomized:
            outlier_probability, intermittent_count = OUTLIER_PROBABILITY, tally.flagged_count
        else:
            outlier_probability = TARGETABLE_OUTLIER_PROBABILITY
            intermittent_count = tally.violation_count
        if tally.flagged_count == tally.result_count:
            # A share that was flagged as a whole is one event.
            intermittent_count = max(tally.violation_count, min(intermittent_count, 1))
        unresolved_rate = 0.5 / (self._strike_state.result_count + 1)
        bets = (
            (INTERMITTENT_STAKE, MALFORMED_PROBABILITY, tally.malformed_count),
            (PERSISTENT_STAKE, max(VIOLATION_PROBABILITY, rate), tally.violation_count),
            (PERSISTENT_STAKE, max(outlier_probability, rate), tally.flagged_count),
            (
                INTERMITTENT_STAKE,
                max(INTERMITTENT_PROBABILITY, rate, unresolved_rate),
                intermittent_count,
            ),
        )
        return [_compute_log_e_value(*bet, tally.result_count) for bet in bets]

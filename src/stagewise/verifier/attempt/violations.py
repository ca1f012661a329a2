"""Decides which violations of an attempt's hand-offs count toward a violating quorum.

A neighbour's outlier can make an honest result a violation. If all of those counted, allies at
another stage could suspend every strike at this one.
"""

from collections import Counter
from collections.abc import Callable, Sequence
from typing import NamedTuple

from stagewise.detection.detector import StageDetector
from stagewise.protocol.records import AttemptId
from stagewise.protocol.trusted import Direction
from stagewise.verifier.attempt.work_items import WorkItem


class _Violation(NamedTuple):
    work: WorkItem
    direction: Direction
    worker_id: int
    is_provisional: bool
    """Whether it counts while its operands have no verdict."""


class AttemptViolations:
    """The violations of one attempt at one stage."""

    def __init__(self, detector: StageDetector, attempt: AttemptId) -> None:
        self._detector = detector
        self._attempt = attempt
        self._pending: list[_Violation] = []

    def add_cohort(self, direction: Direction, cohort: Sequence[WorkItem]) -> None:
        """Record the violations among the flagged results of `cohort`.

        If they are most of it, as in a diverged model, they count whatever their operands are.
        After an excused violation, those of a worker with mostly other results need confirmed ones.
        """
        detector = self._detector
        violations = [work for work in cohort if work.results[direction].is_violation]
        result_counts = Counter(work.results[direction].worker_id for work in cohort)
        violation_counts = Counter(work.results[direction].worker_id for work in violations)
        has_recent_excuse = detector.violators.has_recent_excuse(self._attempt.number)
        for work in violations:
            worker_id = work.results[direction].worker_id
            is_counted = direction in work.confirmed_operands or 2 * len(violations) > len(cohort)
            detector.add_violation(worker_id, is_counted)
            if not is_counted:
                is_frequent = 2 * violation_counts[worker_id] > result_counts[worker_id]
                is_provisional = is_frequent or not has_recent_excuse
                self._pending.append(_Violation(work, direction, worker_id, is_provisional))
        self._update_provisional_ids()

    def settle_violations(self, is_audited: Callable[[WorkItem, Direction], bool]) -> None:
        """Count those on confirmed operands, and excuse those whose operands failed an audit.

        `is_audited` returns whether the operands of a pass were audited without a timeout.
        """
        pending, self._pending = self._pending, []
        for violation in pending:
            work, direction = violation.work, violation.direction
            if direction in work.confirmed_operands:
                self._detector.count_violation(violation.worker_id)
            elif is_audited(work, direction):
                work.results[direction].is_excused = True
                self._detector.violators.excused_attempt_number = self._attempt.number
            else:
                self._pending.append(violation)
        self._update_provisional_ids()

    def end_attempt(self) -> None:
        """The provisional violations that no audit has excused keep counting."""
        for worker_id in self._detector.violators.provisional_ids.pop(self._attempt, ()):
            self._detector.count_violation(worker_id)

    def _update_provisional_ids(self) -> None:
        worker_ids = {item.worker_id for item in self._pending if item.is_provisional}
        self._detector.violators.provisional_ids[self._attempt] = worker_ids

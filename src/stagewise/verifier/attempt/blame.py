"""Defers strikes and failures until the operands on which they rest have passed their own audits.

A neighbour can choose operands on which honest float32 results disagree, and honest stages pass
such operands on. So every earlier hand-off of the microbatch's path must be confirmed first.
"""

import functools
from collections.abc import Callable, Sequence
from typing import NamedTuple

from stagewise.protocol.records import AttemptId
from stagewise.protocol.trusted import Direction
from stagewise.verifier.attempt.work_items import WorkItem, select_confirmed_operands
from stagewise.verifier.scheduling.pool import WorkerPool

SubsetTest = Callable[[Sequence[WorkItem]], bool]
"""Returns whether a result is still wrong if only the given work items count."""


class _Penalty(NamedTuple):
    apply: Callable[[], None]
    work_items: Sequence[WorkItem]
    direction: Direction
    holds_for_subset: SubsetTest | None = None


class Blame:
    """The strikes and failures of one attempt at one stage."""

    def __init__(self, pool: WorkerPool, attempt: AttemptId) -> None:
        self._pool = pool
        self._attempt = attempt
        self._deferred: list[_Penalty] = []
        self._failed_ids: set[int] = set()
        self._settled_passes: set[tuple[WorkItem, Direction]] = set()
        """Those whose operands were audited on request, with or without a confirmation."""

    def add_strike(
        self,
        worker_id: int,
        check: str,
        detail: str,
        work_items: Sequence[WorkItem],
        direction: Direction = Direction.BACKWARD,
        holds_for_subset: SubsetTest | None = None,
    ) -> None:
        """Record a wrong result that depends on the passes of `work_items` up to `direction`."""
        apply = functools.partial(self._pool.add_strike, worker_id, self._attempt, check, detail)
        if not self._apply_or_defer(_Penalty(apply, work_items, direction, holds_for_subset)):
            # Otherwise an ally earlier on the path could keep an attacker in admitted work.
            self._pool.detector.require_retest(worker_id)

    def add_failure(
        self, worker_id: int, work_items: Sequence[WorkItem], direction: Direction
    ) -> None:
        apply = functools.partial(self._record_failure, worker_id)
        self._apply_or_defer(_Penalty(apply, work_items, direction))

    def list_required_operands(self) -> list[tuple[WorkItem, Direction]]:
        """Return the passes on whose operands the deferred penalties rest."""
        return [(work, item.direction) for item in self._deferred for work in item.work_items]

    def settle_penalties(self) -> None:
        """Apply the deferred penalties whose operands are confirmed, and discard the others."""
        self._settled_passes.update(self.list_required_operands())
        deferred, self._deferred = self._deferred, []
        for penalty in deferred:
            self._apply_or_defer(penalty)

    def _record_failure(self, worker_id: int) -> None:
        """Each round repeats the verdicts, and the worker can pass a shadow share in between."""
        if worker_id not in self._failed_ids:
            self._failed_ids.add(worker_id)
            self._pool.detector.add_failure(worker_id)

    def _apply_or_defer(self, penalty: _Penalty) -> bool:
        """Return whether `penalty` was applied."""
        direction, holds_for_subset = penalty.direction, penalty.holds_for_subset
        confirmed = select_confirmed_operands(penalty.work_items, direction)
        unconfirmed = {(work, direction) for work in penalty.work_items if work not in confirmed}
        if not unconfirmed <= self._settled_passes:
            self._deferred.append(penalty)
            return False
        if unconfirmed and not (confirmed and holds_for_subset and holds_for_subset(confirmed)):
            return False
        penalty.apply()
        return True

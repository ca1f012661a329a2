"""The workers of a stage whose results the statistics have rejected since its last commit. Pure.

A neighbour's corrupt operand can make an honest result a violation. So the violations must be most
of a worker's results in one pass, and those of tainted microbatches stop counting.
"""

from collections.abc import Collection, Set
from typing import NamedTuple


class _Violations(NamedTuple):
    attempt_number: int
    microbatches: Set[int]
    result_count: int


class Violators:
    """See `detection.votes` for the effect. Not stored."""

    def __init__(self) -> None:
        self._open: dict[int, list[_Violations]] = {}
        """By worker ID, those of the open attempts."""
        self._refused_ids: set[int] = set()
        """The violators of the attempts that were refused since the last commit."""

    def __contains__(self, worker_id: object) -> bool:
        return worker_id in self._open or worker_id in self._refused_ids

    def add_violations(
        self, worker_id: int, attempt_number: int, microbatches: Set[int], result_count: int
    ) -> None:
        """Record that `microbatches` are violations, among `result_count` results of a worker."""
        if 2 * len(microbatches) > result_count:
            item = _Violations(attempt_number, microbatches, result_count)
            self._open.setdefault(worker_id, []).append(item)

    def record_commit(self, attempt_number: int) -> None:
        self._pop_violations(attempt_number)
        self._refused_ids.clear()

    def record_refusal(self, attempt_number: int, tainted: Collection[int]) -> None:
        for worker_id, item in self._pop_violations(attempt_number):
            if 2 * len(item.microbatches - set(tainted)) > item.result_count:
                self._refused_ids.add(worker_id)

    def _pop_violations(self, attempt_number: int) -> list[tuple[int, _Violations]]:
        """Remove and return those of the attempts up to `attempt_number`."""
        items = [(key, item) for key, items in self._open.items() for item in items]
        self._open = {}
        for worker_id, item in items:
            if item.attempt_number > attempt_number:
                self._open.setdefault(worker_id, []).append(item)
        return [(key, item) for key, item in items if item.attempt_number <= attempt_number]

"""The workers of a stage whose latest results the statistics have rejected. Pure.

A neighbour's corrupt operand can make an honest result a violation. So the violations must be most
of a worker's results of one kind, and those of tainted microbatches stop counting.
"""

from collections.abc import Container, Mapping
from typing import NamedTuple, Protocol


class Violation(Protocol):
    """A claim that the statistics reject."""

    def list_supporter_ids(self) -> list[int]: ...


class Results(NamedTuple):
    """One worker's results of one kind in one attempt."""

    attempt_number: int
    kind: str
    min_count: int
    """This many untainted violations make the worker a violator."""
    violations: Mapping[int, Violation]
    """By microbatch."""


class Violators:
    """See `detection.votes` for the effect. Not stored."""

    def __init__(self) -> None:
        self._open: list[tuple[int, Results]] = []
        """With their worker IDs, the results of the open attempts."""
        self._ended: set[tuple[int, str]] = set()
        """Each worker and kind whose latest results in an ended attempt were violations."""
        self._worker_ids: set[int] = set()

    def __contains__(self, worker_id: object) -> bool:
        return worker_id in self._worker_ids

    def add_results(self, worker_id: int, results: Results) -> None:
        self._open.append((worker_id, results))
        if _select_violations(results):
            self._worker_ids.add(worker_id)

    def clear_workers(self, worker_ids: Container[int]) -> None:
        """Each of them has computed all kinds of result, in agreement with a credible source."""
        self._ended = {item for item in self._ended if item[0] not in worker_ids}
        self._end_attempt(-1)

    def record_commit(self, attempt_number: int, worker_ids: Container[int]) -> None:
        """`worker_ids` have sent or reproduced the step's uploads."""
        for worker_id, results in self._open:
            if results.attempt_number <= attempt_number and _select_violations(results):
                self._ended.add((worker_id, results.kind))
        self._end_attempt(attempt_number)
        self.clear_workers(worker_ids)

    def record_refusal(self, attempt_number: int, tainted: Container[int]) -> None:
        """The auditors that reproduced the violations count too, since they may get no share."""
        ended = [item for item in self._open if item[1].attempt_number <= attempt_number]
        self._ended -= {(worker_id, results.kind) for worker_id, results in ended}
        for _, results in ended:
            for violation in _select_violations(results, tainted):
                self._ended.update((key, results.kind) for key in violation.list_supporter_ids())
        self._end_attempt(attempt_number)

    def _end_attempt(self, attempt_number: int) -> None:
        self._open = [item for item in self._open if item[1].attempt_number > attempt_number]
        self._worker_ids = {key for key, results in self._open if _select_violations(results)}
        self._worker_ids.update(worker_id for worker_id, _ in self._ended)


def _select_violations(results: Results, tainted: Container[int] = ()) -> list[Violation]:
    """Return the untainted violations if there are `results.min_count`, and otherwise none."""
    violations = [item for key, item in results.violations.items() if key not in tainted]
    return violations if len(violations) >= results.min_count else []

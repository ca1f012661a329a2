"""Counts how often each verifier has interrupted the run in a row, as in a crash loop. Pure."""

import statistics
from collections.abc import Collection, Iterable
from dataclasses import dataclass

from stagewise.coordinator.lost_time import MOVE_SECONDS_RATIO

PROBATION_STEP_COUNT = 10
"""A holder's count is cleared after so many commits, which have paid for its return."""
MAX_RESTART_COUNT = 2
MAX_RETURN_DELAY_STEP_COUNT = 100


@dataclass
class _Interruptions:
    count: int = 0
    is_lost: bool = True
    start_step_count: int = 0
    """The run's steps when the verifier began to hold stages without an interruption."""


class InterruptionCounter:
    """Only a holder interrupts the run, because its loss refuses the open attempts."""

    def __init__(self, names: Iterable[str]) -> None:
        self._verifiers = {name: _Interruptions() for name in names}

    def update(
        self, lost_names: Collection[str], holders: Collection[str], step_count: int
    ) -> None:
        for name, item in self._verifiers.items():
            item.count += name in holders and name in lost_names and not item.is_lost
            item.is_lost = name in lost_names
            if item.is_lost or name not in holders:
                item.start_step_count = step_count
            elif step_count >= item.start_step_count + PROBATION_STEP_COUNT:
                item.count = 0

    def is_restart_awaited(self, name: str) -> bool:
        """Return whether its stages wait for it, for one timeout."""
        return self._count_excess(name) <= MAX_RESTART_COUNT

    def compute_return_delay(self, name: str, step_seconds: float) -> float:
        """Return for how many seconds it must be healthy before its stages return."""
        if (count := self._count_excess(name)) <= 1:
            return 0.0
        step_count = MOVE_SECONDS_RATIO * 2.0 ** min(count - 1, MAX_RETURN_DELAY_STEP_COUNT)
        return min(step_count, MAX_RETURN_DELAY_STEP_COUNT) * step_seconds

    def _count_excess(self, name: str) -> int:
        """What most verifiers share is a fault of the leader's own link."""
        counts = (item.count for item in self._verifiers.values())
        return self._verifiers[name].count - statistics.median_low(counts)

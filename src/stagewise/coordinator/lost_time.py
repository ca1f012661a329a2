"""Measures the step time that the run loses while it waits for each verifier. Pure."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass

from stagewise.coordinator.bottleneck import MIN_LIMITING_UTILIZATION
from stagewise.protocol.records import Placement
from stagewise.protocol.status import ResourceName, StageUsage

MAX_STEP_RATIO = 1.2
"""A step of up to this multiple of the usual time loses nothing."""
MOVE_STEP_COUNT = 2.5
"""The cost of a move, in such steps. A longer wait would already have paid for one."""
MOVE_SECONDS_RATIO = MOVE_STEP_COUNT * MAX_STEP_RATIO
"""The cost of a move, as a multiple of the usual step time."""
_WORKER_RESOURCES: tuple[ResourceName, ...] = ("worker_uplink", "worker_downlink", "worker_device")


@dataclass
class _Account:
    lost_step_count: float = 0.0
    slow_step_count: float = 0.0
    """The part of the waits that the verifier's own slowness explains."""
    relative_speed: float = 1.0
    """In the last second."""
    usual_step_seconds: float | None = None
    """At the end of the last step in which the verifier was not slow."""
    was_slow: bool = False
    """Since the last commit."""

    def clear_counts(self) -> None:
        self.lost_step_count = self.slow_step_count = 0.0


class LostTimeMeter:
    """Each wait adds to a holder's sum, and each commit subtracts the time of an allowed step.

    A step in which the holder was not slow clears the sum. A move pays once the loss has reached
    its cost and continues, so that no slowness costs over twice as much as the better choice.
    """

    def __init__(self) -> None:
        self._accounts = defaultdict[str, _Account](_Account)
        self._placements: Sequence[Placement] = ()
        self._step_count = 0
        self._refill_seconds = 0.0
        """Since the last move, and infinite once a commit has followed it. Up to
        `MOVE_SECONDS_RATIO` step times of it are that move's cost, and no verifier's."""

    def has_lost_move_cost(self, name: str) -> bool:
        """Commits come in bursts, so a long wait alone does not show that it is the cause."""
        account = self._accounts[name]
        step_count = min(account.lost_step_count, account.slow_step_count)
        return step_count >= MOVE_STEP_COUNT and account.relative_speed < 1

    def record_speed(self, name: str, relative_speed: float) -> None:
        self._accounts[name].relative_speed = relative_speed

    def record_slowness(self, name: str) -> None:
        self._accounts[name].was_slow = True

    def advance_time(
        self,
        seconds: float,
        placements: Sequence[Placement],
        step_count: int,
        step_seconds: float | None,
        awaited_stages: Collection[int],
        usages: Mapping[int, StageUsage],
    ) -> None:
        """`step_seconds` is the recent mean, and the oldest attempt waits for `awaited_stages`."""
        commit_count, self._step_count = max(0, step_count - self._step_count), step_count
        if placements != self._placements:
            self._placements, self._refill_seconds = placements, 0.0
            for account in self._accounts.values():
                account.clear_counts()
        else:
            self._refill_seconds += math.inf if commit_count else seconds
        if step_seconds is None or self._refill_seconds <= MOVE_SECONDS_RATIO * step_seconds:
            return
        awaited_names = {name for index in awaited_stages for name in placements[index].holders}
        for name in {name for placement in placements for name in placement.holders}:
            account = self._accounts[name]
            if commit_count and not account.was_slow:
                account.usual_step_seconds = step_seconds
                account.clear_counts()
            account.was_slow &= not commit_count
            count = account.lost_step_count - commit_count
            if name in awaited_names:
                others = (item for key, item in usages.items() if placements[key].owner != name)
                usual_seconds = account.usual_step_seconds or _estimate_step_seconds(others)
                wait_count = seconds / (MAX_STEP_RATIO * min(step_seconds, usual_seconds))
                count += wait_count
                account.slow_step_count += wait_count * (1 - account.relative_speed)
            # The upper bound lets a few usual steps cancel an old stall.
            account.lost_step_count = min(max(0.0, count), 2 * MOVE_STEP_COUNT)


def _estimate_step_seconds(usages: Iterable[StageUsage]) -> float:
    """If a verifier has always been slow, only the idle workers of other stages show the loss."""
    seconds = (usage.busy_seconds[resource] for usage in usages for resource in _WORKER_RESOURCES)
    return max(seconds, default=0.0) / MIN_LIMITING_UTILIZATION or math.inf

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
USUAL_STEP_GROWTH = 1.02
"""In each step of a slow verifier, because the workers may have become slower meanwhile."""
_WORKER_RESOURCES: tuple[ResourceName, ...] = ("worker_uplink", "worker_downlink", "worker_device")


@dataclass
class _Account:
    lost_step_count: float = 0.0
    usual_step_seconds: float | None = None
    """At the end of the last step in which the verifier was not slow."""
    was_slow: bool = False
    """Since the last commit."""


class LostTimeMeter:
    """Each wait adds to a holder's sum, and each commit subtracts the time of an allowed step.

    A step in which the holder was not slow clears the sum.
    """

    def __init__(self) -> None:
        self._accounts = defaultdict[str, _Account](_Account)
        self._placements: Sequence[Placement] = ()
        self._step_count = 0
        self._is_refilling = True
        """Until the first commit after a move, the time is that move's cost."""

    def has_lost_move_cost(self, name: str) -> bool:
        return self._accounts[name].lost_step_count >= MOVE_STEP_COUNT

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
            self._placements, self._is_refilling = placements, True
            for account in self._accounts.values():
                account.lost_step_count = 0.0
        elif commit_count:
            self._is_refilling = False
        if self._is_refilling or step_seconds is None:
            return
        awaited_names = {name for index in awaited_stages for name in placements[index].holders}
        for name in {name for placement in placements for name in placement.holders}:
            account = self._accounts[name]
            if commit_count and not account.was_slow:
                account.usual_step_seconds, account.lost_step_count = step_seconds, 0.0
            elif account.usual_step_seconds:
                account.usual_step_seconds *= USUAL_STEP_GROWTH**commit_count
            account.was_slow &= not commit_count
            count = account.lost_step_count - commit_count
            if name in awaited_names:
                others = (item for key, item in usages.items() if placements[key].owner != name)
                usual_seconds = account.usual_step_seconds or _estimate_step_seconds(others)
                count += seconds / (MAX_STEP_RATIO * min(step_seconds, usual_seconds))
            # The upper bound lets a few usual steps cancel an old stall.
            account.lost_step_count = min(max(0.0, count), 2 * MOVE_STEP_COUNT)


def _estimate_step_seconds(usages: Iterable[StageUsage]) -> float:
    """If a verifier has always been slow, only the idle workers of other stages show the loss."""
    seconds = (usage.busy_seconds[resource] for usage in usages for resource in _WORKER_RESOURCES)
    return max(seconds, default=0.0) / MIN_LIMITING_UTILIZATION or math.inf

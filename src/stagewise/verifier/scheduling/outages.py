"""Withdraws the backoffs of workers that failed together with most of their stage. No I/O.

Most is a majority of the live workers and over a third of the members, so attackers alone cannot
cause it. They keep their earlier backoffs. See journal/shared-outages-gave-long-backoffs.md.
"""

from collections import deque
from collections.abc import Callable, Set
from dataclasses import dataclass, field
from functools import partial

from stagewise.detection.detector import StageDetector
from stagewise.detection.quorum import Quorum
from stagewise.detection.worker_states import MIN_BACKOFF_ATTEMPTS, Outcome, SharedOutage

WINDOW_ATTEMPTS = MIN_BACKOFF_ATTEMPTS
"""Attempts can open while an outage spreads."""


@dataclass
class _Window:
    """The losses since the start of one attempt, and the failures before the next one."""

    quorum: Quorum
    lost_ids: set[int] = field(default_factory=set)
    failures: dict[int, SharedOutage] = field(default_factory=dict)
    """By worker ID, the event that withdraws its backoff."""


class SharedOutages:
    """Applies the failures of a stage's workers, and recognizes those with a common cause."""

    def __init__(self, detector: StageDetector, quorum: Quorum) -> None:
        self._detector = detector
        self._windows = deque([_Window(quorum)], maxlen=WINDOW_ATTEMPTS)

    def begin_attempt(self, quorum: Quorum) -> None:
        self._windows.append(_Window(quorum))

    def record_disconnection(self, worker_id: int) -> None:
        for window in self._windows:
            window.lost_ids.add(worker_id)

    def create_blame(self, worker_id: int) -> Callable[[], None]:
        """Return a function that applies a failure of the newest attempt, even after its end."""
        return partial(self._apply_failure, self._windows[-1], worker_id)

    def withdraw_backoffs(self, late_ids: Set[int]) -> None:
        """`late_ids` are past a deadline now. Delays at different times do not add up."""
        for window in self._windows:
            if not window.failures:
                continue
            quorum, lost_ids = window.quorum, window.lost_ids | late_ids
            vote_count = quorum.count_votes(lost_ids & quorum.live_ids)
            if vote_count >= max(quorum.size, quorum.majority_count):
                window.lost_ids = lost_ids
                for worker_id in lost_ids & window.failures.keys():
                    self._detector.apply_event(worker_id, window.failures.pop(worker_id))

    def _apply_failure(self, window: _Window, worker_id: int) -> None:
        previous = self._detector.get_record(worker_id)
        if self._detector.apply_event(worker_id, Outcome.FAILURE):
            backoff_end = self._detector.get_record(worker_id).backoff_end
            window.failures[worker_id] = SharedOutage(previous, backoff_end)

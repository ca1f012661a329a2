"""Moves reviews from the worker that would end an attempt last to those that answer sooner.

Colluders can attract reviews in this way, so only votes with a full quorum take part.
See journal/balanced-audits.md.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Hashable, Sequence
from typing import NamedTuple

from stagewise.verifier.audits.draw import AuditForecast
from stagewise.verifier.scheduling.link import WorkerLink
from stagewise.verifier.scheduling.pool import WorkerPool
from stagewise.verifier.tasks import StageTasks

MIN_GAIN_SECONDS = 0.1
"""A smaller gain is scheduling noise."""
MIN_GAIN_RATIO = 1.1
MIN_RESTART_GAIN_RATIO = 2
"""Of a move that discards work. Devices and links limit the step, so that costs goodput."""
CHECKS_PER_FREE_PERIOD = 4


def compute_check_seconds(pool: WorkerPool) -> float:
    """Return the interval between two searches for late reviews, or late parts of an upload."""
    return max(MIN_GAIN_SECONDS, pool.selector.compute_free_seconds() / CHECKS_PER_FREE_PERIOD)


def is_restart_faster(pool: WorkerPool, restart_seconds: float, remaining_seconds: float) -> bool:
    """Return whether to give up on work that has begun, and to repeat it elsewhere."""
    free_seconds = max(MIN_GAIN_SECONDS, pool.selector.compute_free_seconds())
    return MIN_RESTART_GAIN_RATIO * restart_seconds + free_seconds < remaining_seconds


class MovableReview(NamedTuple):
    """One auditor's unanswered repetition of `microbatch_count` microbatches."""

    link: WorkerLink
    microbatch_count: int
    has_begun: Callable[[], bool]
    list_targets: Callable[[], Sequence[WorkerLink]]
    move: Callable[[WorkerLink], None]


class AuditBalancer:
    """The movable reviews of one attempt at one stage."""

    def __init__(self, tasks: StageTasks) -> None:
        self._tasks = tasks
        self._reviews: dict[Hashable, MovableReview] = {}
        self._timer: asyncio.TimerHandle | None = None

    def add_review(self, key: Hashable, review: MovableReview) -> None:
        self._reviews[key] = review
        if self._timer is None:
            self._start_timer()

    def remove_review(self, key: Hashable) -> None:
        self._reviews.pop(key, None)
        if self._timer is not None and not self._reviews:
            self._timer.cancel()
            self._timer = None

    def _start_timer(self) -> None:
        seconds = compute_check_seconds(self._tasks.pool)
        self._timer = asyncio.get_running_loop().call_later(seconds, self._balance_reviews)

    def _balance_reviews(self) -> None:
        self._start_timer()
        queues = defaultdict[WorkerLink, list[MovableReview]](list)
        for review in self._reviews.values():
            queues[review.link].append(review)
        cost, number = self._tasks.estimate_audit_cost(1), self._tasks.attempt.number
        forecasts: dict[WorkerLink, AuditForecast] = {}

        def get_forecast(link: WorkerLink) -> AuditForecast:
            if link not in forecasts:
                forecasts[link] = AuditForecast(link, cost, number)
            return forecasts[link]

        while queues:
            source = max(queues, key=lambda link: get_forecast(link).end_seconds)
            for review in reversed(queues[source]):
                if (target := self._find_target(review, get_forecast)) is not None:
                    break
            else:
                return
            review.move(target)
            del forecasts[source], forecasts[target]
            queues[source].remove(review)
            if not queues[source]:
                del queues[source]

    def _find_target(
        self, review: MovableReview, get_forecast: Callable[[WorkerLink], AuditForecast]
    ) -> WorkerLink | None:
        cost = self._tasks.estimate_audit_cost(review.microbatch_count)
        seconds = {link: get_forecast(link).predict_seconds(cost) for link in review.list_targets()}
        if not seconds:
            return None
        target = min(seconds, key=seconds.__getitem__)
        end_seconds = get_forecast(review.link).end_seconds
        if review.has_begun():
            is_faster = is_restart_faster(self._tasks.pool, seconds[target], end_seconds)
        else:
            is_faster = MIN_GAIN_RATIO * seconds[target] + MIN_GAIN_SECONDS < end_seconds
        return target if is_faster else None

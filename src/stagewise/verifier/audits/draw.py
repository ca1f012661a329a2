"""Draws auditors in secret: uniformly from the workers that would answer first.

Workers control their speed, so the draw excludes no more of them than `MAX_WEIGHT_RATIO` allows.
See journal/paced-requests.md.
"""

import math
import random
import statistics
from collections import Counter
from collections.abc import Iterable, Sequence
from operator import attrgetter

from stagewise.detection.auditor_count import MAX_WEIGHT_RATIO
from stagewise.protocol.trusted import Direction
from stagewise.protocol.worker import DIGEST_SIZE
from stagewise.verifier.scheduling.link import WorkerLink
from stagewise.verifier.scheduling.pacing import Load, sum_loads
from stagewise.verifier.scheduling.timing import AUDIT_KINDS, LinkTiming, RequestCost, RequestKind

MIN_AUDIT_SECONDS = 0.01
"""Shorter audits count as equal."""
MAX_TIMELY_RATIO = 1.25
"""A step that takes this many times as long has four fifths of the goodput."""


def draw_links(
    links: Sequence[WorkerLink], cost: RequestCost, count: int, generator: random.Random
) -> list[WorkerLink]:
    """Return up to `count` of `links`, for an audit of `cost`."""
    if len(links) <= count:
        return list(links)
    ranked = generator.sample(links, len(links))
    ranked.sort(key=lambda link: AuditForecast(link, cost).predict_seconds(cost))
    return generator.sample(ranked[: max(count, math.ceil(len(links) / MAX_WEIGHT_RATIO))], count)


def select_timely_links(
    links: Sequence[WorkerLink], cost: RequestCost, free_seconds: float
) -> list[WorkerLink]:
    """Return those that audit a whole step of `cost` nearly as fast as a majority of `links`."""
    cost = cost._replace(reply_size=len(Direction) * DIGEST_SIZE * cost.microbatch_count)
    seconds = {
        link: _add_latency(
            link.timing, max(sum_loads(_predict_loads(link.timing, cost))), cost.microbatch_count
        )
        for link in links
    }
    median = statistics.median_high(seconds.values() or [0.0])
    limit = max(MAX_TIMELY_RATIO * median, median + free_seconds)
    return [
        link
        for link in links
        if seconds[link] + link.predict_test_seconds()
        <= limit - link.timing.compute_allowed_delta_slowness()
    ]


class AuditForecast:
    """When one worker will have answered its audits, up to those of `attempt_number`."""

    def __init__(
        self, link: WorkerLink, cost: RequestCost, attempt_number: float = math.inf
    ) -> None:
        """Its later shares overtake them, and each microbatch costs as much as in `cost`."""
        self._timing, self._waited_seconds = link.timing, link.waited_seconds
        counts = Counter(map(attrgetter("cost", "uplink"), link.list_backlog(attempt_number)))
        self._audited_count = sum(
            count * item.microbatch_count
            for (item, _), count in counts.items()
            if item.kind in AUDIT_KINDS
        )
        size = cost.request_size * link.share_size // max(1, cost.microbatch_count)
        share_cost = RequestCost(RequestKind.AUDIT, size, 0, link.share_size)
        self._share_load = self._timing.predict_load(share_cost)
        self._load = sum_loads(
            [count * seconds for seconds in self._timing.predict_load(*arguments)]
            for arguments, count in counts.items()
        )
        self.end_seconds = self._predict_end(self._load, self._audited_count)

    def predict_seconds(self, cost: RequestCost) -> float:
        """Return `end_seconds` with a further audit of `cost`."""
        load = sum_loads([self._load, *_predict_loads(self._timing, cost)])
        return self._predict_end(load, self._audited_count + cost.microbatch_count)

    def _predict_end(self, load: Load, microbatch_count: int) -> float:
        seconds = self._timing.predict_drain_seconds(load, self._share_load)
        return self._waited_seconds + _add_latency(self._timing, seconds, microbatch_count)


def _predict_loads(timing: LinkTiming, cost: RequestCost) -> Iterable[Load]:
    return map(timing.predict_load, (cost, RequestCost(RequestKind.UPLOAD_AUDIT)))


def _add_latency(timing: LinkTiming, busy_seconds: float, microbatch_count: int) -> float:
    delay_seconds = microbatch_count * timing.audit_delay_seconds
    return max(MIN_AUDIT_SECONDS, timing.round_trip_seconds + busy_seconds + delay_seconds)

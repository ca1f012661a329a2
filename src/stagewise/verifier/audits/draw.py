"""Draws auditors in secret: uniformly from the workers that would answer first.

Workers control their speed, so the draw excludes no more of them than `MAX_WEIGHT_RATIO` allows.
See journal/paced-requests.md.
"""

import math
import random
import statistics
from collections.abc import Sequence

from stagewise.detection.auditor_count import MAX_WEIGHT_RATIO
from stagewise.verifier.scheduling.link import WorkerLink
from stagewise.verifier.scheduling.pacing import Load, sum_loads
from stagewise.verifier.scheduling.timing import RequestCost, RequestKind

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
    ranked.sort(key=lambda link: _predict_audit_seconds(link, cost))
    return generator.sample(ranked[: max(count, math.ceil(len(links) / MAX_WEIGHT_RATIO))], count)


def select_timely_links(
    links: Sequence[WorkerLink], cost: RequestCost, free_seconds: float
) -> list[WorkerLink]:
    """Return those that audit a whole step of `cost` nearly as fast as a majority of `links`."""
    seconds = {link: _predict_seconds(link, cost, cost.microbatch_count, []) for link in links}
    median = statistics.median_high(seconds.values() or [0.0])
    limit = max(MAX_TIMELY_RATIO * median, median + free_seconds)
    return [link for link in links if seconds[link] <= limit]


def _predict_audit_seconds(link: WorkerLink, cost: RequestCost) -> float:
    """The worker's share of the next attempt overtakes the audit, and costs about as much."""
    count = cost.microbatch_count + link.share_size
    return _predict_seconds(link, cost, count, [link.compute_backlog()])


def _predict_seconds(
    link: WorkerLink, cost: RequestCost, microbatch_count: int, backlogs: list[Load]
) -> float:
    size = cost.request_size * microbatch_count // max(1, cost.microbatch_count)
    costs = (
        RequestCost(RequestKind.AUDIT, size, 0, microbatch_count),
        RequestCost(RequestKind.UPLOAD_AUDIT),
    )
    load = sum_loads([*backlogs, *map(link.timing.predict_load, costs)])
    delay_seconds = cost.microbatch_count * link.timing.audit_delay_seconds
    return max(MIN_AUDIT_SECONDS, link.timing.round_trip_seconds + max(load) + delay_seconds)

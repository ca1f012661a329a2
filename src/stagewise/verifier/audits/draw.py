"""Draws auditors in secret: uniformly from the workers that would answer first.

Workers control their speed, so the draw excludes no more of them than `MAX_WEIGHT_RATIO` allows.
See journal/paced-requests.md.
"""

import math
import random
from collections.abc import Sequence

from stagewise.detection.auditor_count import MAX_WEIGHT_RATIO
from stagewise.verifier.scheduling.link import WorkerLink
from stagewise.verifier.scheduling.pacing import sum_loads
from stagewise.verifier.scheduling.timing import RequestCost, RequestKind

MIN_AUDIT_SECONDS = 0.01
"""Shorter audits count as equal."""


def draw_links(
    links: Sequence[WorkerLink], cost: RequestCost, count: int, generator: random.Random
) -> list[WorkerLink]:
    """Return up to `count` of `links`, for an audit of `cost`."""
    if len(links) <= count:
        return list(links)
    ranked = generator.sample(links, len(links))
    ranked.sort(key=lambda link: _predict_audit_seconds(link, cost))
    return generator.sample(ranked[: max(count, math.ceil(len(links) / MAX_WEIGHT_RATIO))], count)


def _predict_audit_seconds(link: WorkerLink, cost: RequestCost) -> float:
    """The worker's share of the next attempt overtakes the audit, and costs about as much."""
    count = cost.microbatch_count + link.share_size
    size = cost.request_size * count // max(1, cost.microbatch_count)
    costs = (
        RequestCost(RequestKind.AUDIT, size, 0, count),
        RequestCost(RequestKind.UPLOAD_AUDIT),
    )
    load = sum_loads([link.compute_backlog(), *map(link.timing.predict_load, costs)])
    delay_seconds = cost.microbatch_count * link.timing.audit_delay_seconds
    return max(MIN_AUDIT_SECONDS, link.timing.round_trip_seconds + max(load) + delay_seconds)

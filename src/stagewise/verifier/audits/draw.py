"""Draws auditors in secret. Workers that would answer late are rarely drawn."""

import random
import statistics
from collections.abc import Sequence

from stagewise.detection.auditor_count import MAX_WEIGHT_RATIO
from stagewise.verifier.scheduling.link import WorkerLink
from stagewise.verifier.scheduling.pool import WorkerPool
from stagewise.verifier.scheduling.timing import RequestCost, RequestKind

RESERVE_WEIGHT = 4
"""Workers without admitted work are drawn more often, but not always: they may be the colluders."""
MIN_AUDIT_SECONDS = 0.01
"""Shorter audits count as equal."""
SLOWNESS_EXPONENT = 6
"""The slowest audit ends the attempt. See journal/attacks-on-goodput.md."""


def draw_links(
    pool: WorkerPool,
    links: Sequence[WorkerLink],
    cost: RequestCost,
    count: int,
    generator: random.Random,
) -> list[WorkerLink]:
    """Return up to `count` of `links`, for an audit of `cost`."""
    if len(links) <= count:
        return list(links)
    weights = weigh_auditors(pool, links, cost)
    return sorted(links, key=lambda link: generator.expovariate(weights[link]))[:count]


def weigh_auditors(
    pool: WorkerPool, links: Sequence[WorkerLink], cost: RequestCost
) -> dict[WorkerLink, float]:
    """Half of the workers, and a quorum, get the full weight."""
    seconds = {link: _predict_audit_seconds(link, cost) for link in links}
    ascending = sorted(seconds.values())
    reference = max([statistics.median(ascending), *ascending[: pool.quorum.size - 1]])
    weights = {
        link: min(1, reference / seconds[link]) ** SLOWNESS_EXPONENT
        * (1 if link.worker_id in pool.selection.links else RESERVE_WEIGHT)
        for link in links
    }
    max_weight = compute_max_weight(list(weights.values()))
    return {link: min(weight, max_weight) for link, weight in weights.items()}


def _predict_audit_seconds(link: WorkerLink, cost: RequestCost) -> float:
    speed = link.timing.speed
    slowness = speed.sum_slowness((RequestKind.AUDIT, RequestKind.UPLOAD_AUDIT))
    own_seconds = speed.compute_transfer_seconds(cost) + cost.microbatch_count * slowness
    return MIN_AUDIT_SECONDS + own_seconds + link.compute_backlog_seconds()


def compute_max_weight(weights: list[float]) -> float:
    """Return the limit that is `MAX_WEIGHT_RATIO` times the mean of the limited `weights`."""
    descending = sorted(weights, reverse=True)
    for limited_count, weight in enumerate(descending):
        limit = sum(descending[limited_count:]) / (len(weights) / MAX_WEIGHT_RATIO - limited_count)
        if weight <= limit:
            return limit
    return 0.0

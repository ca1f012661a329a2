"""Bounds the total delay that one worker can cause while it meets every single deadline. Pure.

Each worker has a token bucket. A reply fills it by the time that neither its size nor the peers'
speed explains, and each attempt drains a little of it, plus whatever most workers were delayed.
"""

from collections.abc import Collection, Iterable

from stagewise.verifier.scheduling.link import RequestKind, WorkerLink

MAX_COMPUTE_RATIO = 4
"""A worker may take this multiple of its peers' round trip and computation."""
MIN_BUCKET_SECONDS = 0.75
BUCKET_FLOW_FRACTION = 0.5
DRAIN_STEP_FRACTION = 0.003
"""48 workers that take turns at this rate lengthen a step by a seventh."""


def compute_max_delay(active: Collection[WorkerLink], flow_seconds: float) -> float:
    """Return the `delay_seconds` above which a worker is late."""
    size = max(MIN_BUCKET_SECONDS, BUCKET_FLOW_FRACTION * flow_seconds)
    return size + _compute_shared_delay(active)


def drain_delays(
    links: Collection[WorkerLink], active: Collection[WorkerLink], step_seconds: float
) -> None:
    """Start a new attempt: drain each bucket, and set how long each kind of request may take."""
    drained_seconds = DRAIN_STEP_FRACTION * step_seconds + _compute_shared_delay(active)
    allowances = {
        kind: MAX_COMPUTE_RATIO * _select_upper_tercile(seconds)
        for kind in RequestKind
        if (seconds := [link.overheads[kind] for link in links if kind in link.overheads])
    }
    for link in links:
        link.delay_seconds = max(0.0, link.delay_seconds - drained_seconds)
        link.allowed_overheads = allowances


def _compute_shared_delay(active: Collection[WorkerLink]) -> float:
    """An overloaded verifier or network delays everyone, and some several times as much."""
    return MAX_COMPUTE_RATIO * _select_upper_tercile(link.delay_seconds for link in active)


def _select_upper_tercile(values: Iterable[float]) -> float:
    """Return the highest value that a hostile third cannot raise."""
    ordered = sorted(values)
    return ordered[(2 * len(ordered) - 1) // 3] if len(ordered) > 2 else min(ordered, default=0.0)

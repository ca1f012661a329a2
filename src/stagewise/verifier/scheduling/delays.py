"""Bounds the total delay that one worker can cause while it meets every single deadline.

Each worker has a token bucket. A reply fills it by the time that neither its size nor the peers'
speed explains, and each attempt drains a little of it, plus whatever most workers were delayed.

A step waits for its slowest audit, so a second bucket counts the delays of audits without
`MAX_COMPUTE_RATIO`. An honest slow device fills it too. It gives fewer audits, and no failure.
"""

import math
from collections.abc import Collection, Iterable

from stagewise.transport.token_bucket import TokenBucket
from stagewise.verifier.scheduling.link import MIN_RATES, LinkRates, RequestKind, WorkerLink

MAX_COMPUTE_RATIO = 4
"""A worker may take this multiple of its peers' round trip and computation."""
MIN_BUCKET_SECONDS = 0.75
BUCKET_FLOW_FRACTION = 0.5
DRAIN_STEP_FRACTION = 0.003
"""48 workers that take turns at this rate lengthen a step by a seventh."""
MAX_RATE_RATIO = 8
"""No step waits for a link that is this many times slower than most of its stage's links."""
ACCEPTABLE_BYTES_PER_SECOND = 1e6 / 8
"""`MAX_RATE_RATIO` excludes no link of this rate, however fast its peers are."""
REASSIGNMENT_COST_RATIO = 2
"""A reassigned task costs the run the wait for it, and about as much for the repetition."""
MAX_PAUSE_TIME_FRACTION = 0.3
"""Of the run's time, for all workers together. A hostile tenth of them gets a tenth of it."""
SLOW_DEVICE_RATIO = 2
MIN_SLOW_DEVICE_SECONDS = 0.125
"""A slow device needs this long for a request, and `SLOW_DEVICE_RATIO` times its peers' time."""


class PauseBudget:
    """Limits how often a worker's tasks are reassigned before their timeout without a failure."""

    def __init__(self, timeout_seconds: float, stage_count: int) -> None:
        self._timeout_seconds = timeout_seconds
        self._stage_count = stage_count
        self._buckets: dict[int, TokenBucket] = {}

    def charge_pause(self, worker_id: int, delay_seconds: float, worker_count: int) -> bool:
        """Return whether the budget of one of the stage's `worker_count` workers covers it."""
        rate = MAX_PAUSE_TIME_FRACTION / (self._stage_count * worker_count)
        bucket = self._buckets.setdefault(worker_id, TokenBucket(self._timeout_seconds, rate))
        bucket.tokens_per_second = rate
        return bucket.take_tokens(min(REASSIGNMENT_COST_RATIO * delay_seconds, bucket.capacity))


class DeviceBudget:
    """Limits how long steps wait for slow devices. Each worker earns an equal part of the time.

    All balances start at 0, so a hostile tenth gets at most a tenth of the run's time.
    """

    def __init__(self, stage_count: int) -> None:
        self._stage_count = stage_count
        self._balances: dict[int, float] = {}
        self._insufficient_ids: set[int] = set()
        """The workers that were late despite their last grant."""

    def accrue_time(self, worker_ids: Collection[int], seconds: float) -> None:
        """Divide `seconds` among the workers of all stages. This stage has `worker_ids`."""
        for worker_id in worker_ids:
            earned_seconds = seconds / (self._stage_count * len(worker_ids))
            self._balances[worker_id] = self._balances.get(worker_id, 0.0) + earned_seconds

    def grant_allowance(self, worker_id: int, max_seconds: float) -> float:
        """Reset the balance, and return it up to `max_seconds`.

        After an insufficient grant, return 0 until the balance has reached `max_seconds`.
        """
        balance = self._balances.get(worker_id, 0.0)
        if worker_id in self._insufficient_ids and balance < max_seconds:
            return 0.0
        self._insufficient_ids.discard(worker_id)
        self._balances[worker_id] = 0.0
        return min(balance, max_seconds)

    def record_lateness(self, worker_id: int) -> None:
        self._insufficient_ids.add(worker_id)


def has_slow_device(link: WorkerLink) -> bool:
    """Return whether the worker's computations can miss the deadlines of its peers' speed."""
    for kind in (RequestKind.HAND_OFF, RequestKind.ENCODING):
        peer_seconds = link.allowed_overheads.get(kind, math.inf) / MAX_COMPUTE_RATIO
        limit = max(MIN_SLOW_DEVICE_SECONDS, SLOW_DEVICE_RATIO * peer_seconds)
        if link.overheads.get(kind, 0.0) > limit:
            return True
    return False


def compute_min_rates(links: Collection[WorkerLink], required_count: int) -> LinkRates:
    """Return a bound that only a majority can lower, or a worker without which no step commits."""
    if not links:
        return MIN_RATES
    index = min(max(required_count - 1, len(links) // 2), len(links) - 1)
    references = (
        sorted((link.uplink for link in links), reverse=True)[index],
        sorted((link.downlink for link in links), reverse=True)[index],
    )
    return LinkRates(
        *(min(rate / MAX_RATE_RATIO, ACCEPTABLE_BYTES_PER_SECOND) for rate in references)
    )


def compute_max_delay(active: Collection[WorkerLink], flow_seconds: float) -> float:
    """Return the `delay_seconds` above which a worker is late."""
    size = max(MIN_BUCKET_SECONDS, BUCKET_FLOW_FRACTION * flow_seconds)
    return size + _compute_shared_delay(active)


def drain_delays(
    links: Collection[WorkerLink], active: Collection[WorkerLink], step_seconds: float
) -> None:
    """Start a new attempt: drain each bucket, and set how long each kind of request may take."""
    free_seconds = DRAIN_STEP_FRACTION * step_seconds
    drained_seconds = free_seconds + _compute_shared_delay(active)
    audit_seconds = free_seconds + _select_upper_tercile(link.audit_delay_seconds for link in links)
    round_trip_seconds = _select_upper_tercile(link.round_trip_seconds for link in links)
    overheads = {
        kind: _select_upper_tercile(seconds)
        for kind in RequestKind
        if (seconds := [link.overheads[kind] for link in links if kind in link.overheads])
    }
    allowances = {kind: MAX_COMPUTE_RATIO * seconds for kind, seconds in overheads.items()}
    for link in links:
        link.delay_seconds = max(0.0, link.delay_seconds - drained_seconds)
        link.audit_delay_seconds = max(0.0, link.audit_delay_seconds - audit_seconds)
        link.allowed_overheads, link.peer_overheads = allowances, overheads
        link.peer_round_trip_seconds = round_trip_seconds


def _compute_shared_delay(active: Collection[WorkerLink]) -> float:
    """An overloaded verifier or network delays everyone, and some several times as much."""
    return MAX_COMPUTE_RATIO * _select_upper_tercile(link.delay_seconds for link in active)


def _select_upper_tercile(values: Iterable[float]) -> float:
    """Return the highest value that a hostile third cannot raise."""
    ordered = sorted(values)
    return ordered[(2 * len(ordered) - 1) // 3] if len(ordered) > 2 else min(ordered, default=0.0)

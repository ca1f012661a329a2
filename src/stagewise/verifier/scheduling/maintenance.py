"""Everything that a verifier does with a worker outside the steps: measure, update, shadow."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from stagewise.protocol.worker import LinkSample, MeasureLink
from stagewise.verifier.scheduling.link import RequestCost, RequestKind, WorkerLink
from stagewise.verifier.scheduling.pool import ActiveWorkers, WorkerPool
from stagewise.verifier.scheduling.replica_feed import ReplicaFeed

MIN_LINK_SAMPLE_SIZE = 32 * 1024
MAX_LINK_SAMPLE_SIZE = 1024 * 1024
RETRY_SECONDS = 1.0
# A worker without admitted work gets a shadow share this often, which also measures its uplink.
SHADOW_INTERVAL_ATTEMPTS = 10

ShadowShareRunner = Callable[[WorkerLink], Awaitable[None]]


class _NewestAttempt(NamedTuple):
    active: ActiveWorkers
    run_shadow_share: ShadowShareRunner
    replica_hash: str


class WorkerMaintenance:
    """Runs the background coroutines of each connected worker of a stage."""

    def __init__(self, pool: WorkerPool, feed: ReplicaFeed, hand_off_size: int) -> None:
        self._pool = pool
        self._feed = feed
        self._sample_size = min(max(hand_off_size, MIN_LINK_SAMPLE_SIZE), MAX_LINK_SAMPLE_SIZE)
        self._newest_attempt: _NewestAttempt | None = None
        self._shadow_shares_changed = asyncio.Event()
        self._shadow_share_ended = asyncio.Event()
        self._replicas_outdated = asyncio.Event()
        self._running_shares: set[WorkerLink] = set()

    def begin_attempt(
        self, active: ActiveWorkers, run_shadow_share: ShadowShareRunner, replica_hash: str
    ) -> None:
        """Start the shadow shares that are due, at the same time as the admitted ones."""
        self._newest_attempt = _NewestAttempt(active, run_shadow_share, replica_hash)
        _notify_waiters(self._shadow_shares_changed)

    async def wait_for_shadow_shares(self, timeout_seconds: float, only_suspects: bool) -> None:
        """Wait for the verdicts on the shadow shares that are running or due."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while any(
                    link in self._running_shares or self._is_shadow_share_due(link)
                    for worker_id, link in self._pool.links.items()
                    if not only_suspects or self._pool.detector.is_suspect(worker_id)
                ):
                    await self._shadow_share_ended.wait()

    def start_due_shares(self) -> None:
        _notify_waiters(self._shadow_shares_changed)

    def update_replicas(self) -> None:
        self._feed.push_last_delta(self._pool.links.values())
        _notify_waiters(self._replicas_outdated)

    async def maintain_worker(self, link: WorkerLink) -> None:
        """Run until the connection closes."""
        await self._measure_uplink(link)
        link.is_measured = True
        async with asyncio.TaskGroup() as group:
            # A disconnection must not cancel the evaluation of what the worker has sent.
            group.create_task(self._run_shadow_shares(link))
            synchronization = group.create_task(self._synchronize_replicas(link))
            await asyncio.wait([link.connection.closed])
            synchronization.cancel()
            _notify_waiters(self._shadow_shares_changed)

    async def _measure_uplink(self, link: WorkerLink) -> None:
        cost = RequestCost(RequestKind.WEIGHTS, reply_size=self._sample_size)
        await link.send_request(MeasureLink(self._sample_size), LinkSample, cost)

    async def _synchronize_replicas(self, link: WorkerLink) -> None:
        while True:
            had_weights = self._has_weights(link)
            if await self._feed.synchronize_replica(link):
                if not had_weights:
                    _notify_waiters(self._shadow_shares_changed)
                await self._replicas_outdated.wait()
            else:
                await asyncio.sleep(RETRY_SECONDS)

    async def _run_shadow_shares(self, link: WorkerLink) -> None:
        while link.is_open:
            if not (
                self._newest_attempt and self._has_weights(link) and self._is_shadow_share_due(link)
            ):
                await self._shadow_shares_changed.wait()
                continue
            link.last_share_attempt = self._pool.detector.attempt_number
            delay_seconds = link.delay_seconds
            self._running_shares.add(link)
            await self._newest_attempt.run_shadow_share(link)
            self._running_shares.remove(link)
            _notify_waiters(self._shadow_share_ended)
            if not self._pool.detector.is_suspect(link.worker_id):
                link.is_busy = True
                await self._measure_uplink(link)
                link.is_busy = False
            # No step waited for these requests.
            link.delay_seconds = min(link.delay_seconds, delay_seconds)

    def _has_weights(self, link: WorkerLink) -> bool:
        newest = self._newest_attempt
        return newest is not None and newest.replica_hash in link.replica_hashes

    def _is_shadow_share_due(self, link: WorkerLink) -> bool:
        if self._newest_attempt is None:
            return False
        detector = self._pool.detector
        if link.last_share_attempt is None:  # Otherwise each restart would postpone the share.
            link.last_share_attempt = -SHADOW_INTERVAL_ATTEMPTS
        record = detector.get_record(link.worker_id)
        if link in self._newest_attempt.active.initial_links or link.is_draining or link.is_overdue:
            return False
        if detector.is_suspect(link.worker_id):
            # Only an attempt without a task before the last strike can give another.
            last_attempt = max(link.last_share_attempt, record.strikes.attempt_number)
            is_told = link.worker_id not in self._pool.pending_strike_ids
            return is_told and detector.attempt_number > last_attempt
        interval = 1 if record.needs_shadow_share else SHADOW_INTERVAL_ATTEMPTS
        # The worker ID spreads the periodic shares over the interval.
        phase = (link.last_share_attempt + link.worker_id) % interval
        is_due = detector.attempt_number >= link.last_share_attempt - phase + interval
        if link.last_admitted_attempt >= 0:
            is_due &= detector.attempt_number >= link.last_admitted_attempt + interval
        return is_due and not self._pool.is_active(link)


def _notify_waiters(event: asyncio.Event) -> None:
    event.set()
    event.clear()

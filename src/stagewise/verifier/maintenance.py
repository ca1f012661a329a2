"""What a verifier does with each worker outside the steps: measure its link, update its weights."""

import asyncio
import functools

from stagewise.detection.worker_states import (
    BACKOFF_FACTOR,
    MAX_BACKOFF_ATTEMPTS,
    MIN_BACKOFF_ATTEMPTS,
)
from stagewise.protocol.rate import MIN_TIMED_FRAME_BYTES
from stagewise.protocol.worker import LinkSample, MeasureLink
from stagewise.verifier.audits.probes import Probes
from stagewise.verifier.scheduling.link import Queue, WorkerLink
from stagewise.verifier.scheduling.pool import WorkerPool
from stagewise.verifier.scheduling.replica_feed import CHUNK_SIZE, ReplicaFeed
from stagewise.verifier.scheduling.timing import DEADLINE_RATIO, RequestCost, RequestKind

MIN_LINK_SAMPLE_SIZE = 32 * 1024
MAX_LINK_SAMPLE_SIZE = 1024 * 1024
MAX_LINK_SAMPLE_SECONDS = 0.5
MAX_ROUND_TRIP_SECONDS = 0.5
RETRY_SECONDS = 1.0
MEASUREMENT_INTERVAL_ATTEMPTS = 10
"""For a worker without admitted work, whose other replies are too short to show its uplink."""


class WorkerMaintenance:
    """Runs the background coroutines of each connected worker of a stage."""

    def __init__(
        self, pool: WorkerPool, feed: ReplicaFeed, probes: Probes, hand_off_size: int
    ) -> None:
        self._pool = pool
        self._feed = feed
        self._probes = probes
        self._sample_size = min(max(hand_off_size, MIN_LINK_SAMPLE_SIZE), MAX_LINK_SAMPLE_SIZE)
        self._is_sample_long = self._sample_size > hand_off_size
        self._has_update = asyncio.Event()

    def update_workers(self) -> None:
        """Start the transfers and measurements that are due."""
        self._feed.push_last_delta(self._pool.links.values())
        self._has_update.set()
        self._has_update.clear()

    async def maintain_worker(self, link: WorkerLink) -> None:
        """Run until the connection closes."""
        await self._measure_uplink(link)
        # Without weights, the download is the sample.
        await self._measure_downlink(link, needs_sample=bool(link.replica_hashes))
        link.is_measured = True
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(self._synchronize_replicas(link)),
                group.create_task(self._repeat_measurements(link)),
                group.create_task(self._replace_lower_bound(link)),
            ]
            await asyncio.wait([link.connection.closed])
            for task in tasks:
                task.cancel()

    async def _synchronize_replicas(self, link: WorkerLink) -> None:
        """A worker can lose its weights at will, so its further downloads have a backoff."""
        is_paused = functools.partial(self._probes.needs_current_weights, link)
        detector, backoff_end, backoff_length = self._pool.detector, 0, 0
        while True:
            if await self._feed.synchronize_replica(link, is_paused):
                await self._has_update.wait()
            else:
                await asyncio.sleep(RETRY_SECONDS)
            if link.replica_hashes:
                continue
            while detector.attempt_number < backoff_end and self._has_enough_workers():
                await self._has_update.wait()
            if detector.attempt_number > backoff_end + MAX_BACKOFF_ATTEMPTS:
                backoff_length = 0
            backoff_length = max(BACKOFF_FACTOR * backoff_length, MIN_BACKOFF_ATTEMPTS)
            backoff_length = min(backoff_length, MAX_BACKOFF_ATTEMPTS)
            backoff_end = detector.attempt_number + backoff_length

    def _has_enough_workers(self) -> bool:
        """Return whether attempts can open and commit without a further download."""
        pool = self._pool
        live_ids = [link.worker_id for link in pool.list_live_links(self._feed.replica_hash)]
        has_started = pool.flow_seconds > 0
        return has_started and len(pool.selection.links) > 0 and pool.quorum.can_confirm(live_ids)

    async def _repeat_measurements(self, link: WorkerLink) -> None:
        pool = self._pool

        def get_period_index() -> int:
            """The worker ID spreads the measurements over the interval."""
            return (pool.detector.attempt_number + link.worker_id) // MEASUREMENT_INTERVAL_ATTEMPTS

        while True:
            period_index = get_period_index()
            while (
                get_period_index() == period_index
                or pool.is_active(link)
                or self._probes.is_testing(link)
            ):
                await self._has_update.wait()
            idle_count = pool.detector.attempt_number - link.last_admitted_attempt
            if idle_count > MEASUREMENT_INTERVAL_ATTEMPTS // 2 and link.replica_hashes:
                await self._measure_uplink(link)
                # Small deltas can lower the estimate, but cannot raise it again.
                if link not in pool.select_prompt_links(list(pool.links.values())):
                    await self._measure_downlink(link)

    async def _replace_lower_bound(self, link: WorkerLink) -> None:
        """A sample during a stall of this process gives only a lower bound on the uplink."""
        while link.connection.is_rate_lower_bound:
            await asyncio.sleep(RETRY_SECONDS)
            if link.connection.is_rate_lower_bound:
                await self._measure_uplink(link)

    async def _measure_uplink(self, link: WorkerLink) -> None:
        def is_slow() -> bool:
            return self._sample_size > MAX_LINK_SAMPLE_SECONDS * link.timing.uplink

        if self._is_sample_long and (is_slow() or not link.is_measured):
            # The whole sample would occupy a slow uplink for many steps.
            seconds = await _request_link_sample(link, MIN_TIMED_FRAME_BYTES)
            # A short sample gives a first estimate, but cannot raise that of a whole one.
            transfer_seconds = seconds - link.timing.round_trip_seconds
            max_seconds = MIN_TIMED_FRAME_BYTES / link.timing.uplink / DEADLINE_RATIO
            is_faster = transfer_seconds < min(max_seconds, MAX_LINK_SAMPLE_SECONDS)
            if is_slow() and not (is_faster and link.is_measured):
                return
        seconds = await _request_link_sample(link, self._sample_size)
        if self._sample_size > DEADLINE_RATIO * link.timing.uplink * seconds:
            # The whole round trip was faster than the estimate, so the older samples are wrong.
            link.connection.discard_rate_samples()
            await _request_link_sample(link, self._sample_size)

    async def _measure_downlink(self, link: WorkerLink, needs_sample: bool = True) -> None:
        timing, is_queued = link.timing, bool(link.pending)
        start_time = asyncio.get_running_loop().time()
        empty = link.send_request(MeasureLink(0), LinkSample, RequestCost(RequestKind.TRANSFER))
        size, sample = min(self._sample_size, CHUNK_SIZE), None
        if needs_sample:
            cost = RequestCost(RequestKind.TRANSFER, size)
            sample = link.send_request(MeasureLink(0, bytes(size)), LinkSample, cost)
        await empty
        seconds = asyncio.get_running_loop().time() - start_time
        timing.round_trip_seconds = min(
            seconds, timing.round_trip_seconds or MAX_ROUND_TRIP_SECONDS
        )
        if sample is not None:
            await sample  # A task error must not leave the downlink unmeasured.
            timing.record_download(size, start_time, is_queued)


async def _request_link_sample(link: WorkerLink, size: int) -> float:
    """Return the seconds from the request to the reply."""
    start_time = asyncio.get_running_loop().time()
    cost, timing = RequestCost(RequestKind.TRANSFER, reply_size=size), link.timing
    timing.link_sample_seconds = size / timing.deadline_speed.uplink
    await link.send_request(MeasureLink(size), LinkSample, cost, Queue.AUDITS)
    timing.link_sample_seconds = 0.0
    return asyncio.get_running_loop().time() - start_time

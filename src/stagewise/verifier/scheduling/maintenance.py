"""Everything that a verifier does with a worker outside the steps: measure, update, shadow."""

import asyncio
import contextlib
import itertools
import statistics
from collections import Counter, deque
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from stagewise.detection.eviction_policy import MIN_TESTED_ATTEMPT_COUNT, find_retest_deadline
from stagewise.protocol.rate import MIN_TIMED_FRAME_BYTES
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import LinkSample, MeasureLink
from stagewise.verifier.scheduling.link import (
    MAX_TRANSFER_RATIO,
    RequestCost,
    RequestKind,
    WorkerLink,
)
from stagewise.verifier.scheduling.pool import ActiveWorkers, WorkerPool
from stagewise.verifier.scheduling.replica_feed import CHUNK_SIZE, ReplicaFeed

MIN_LINK_SAMPLE_SIZE = 32 * 1024
MAX_LINK_SAMPLE_SIZE = 1024 * 1024
MAX_LINK_SAMPLE_SECONDS = 0.5
MAX_ROUND_TRIP_SECONDS = 0.5
RETRY_SECONDS = 1.0
# A worker without admitted work gets a shadow share this often, which also measures its uplink.
SHADOW_INTERVAL_ATTEMPTS = 10
# After up to this many consecutive strikes, the retest waits for a step, so that a fault can end.
DELAYED_RETEST_COUNT = 2
STEP_SAMPLE_COUNT = 8


class ShadowAttempt(NamedTuple):
    """An attempt in which shadow shares can run, even after it has ended."""

    id: AttemptId
    active: ActiveWorkers
    replica_hash: str
    run_share: Callable[[WorkerLink, AttemptId], Awaitable[None]]
    """Runs a share on the weights of `replica_hash`, as work of the given attempt."""


class WorkerMaintenance:
    """Runs the background coroutines of each connected worker of a stage."""

    def __init__(self, pool: WorkerPool, feed: ReplicaFeed, hand_off_size: int) -> None:
        self._pool = pool
        self._feed = feed
        self._sample_size = min(max(hand_off_size, MIN_LINK_SAMPLE_SIZE), MAX_LINK_SAMPLE_SIZE)
        self._is_sample_long = self._sample_size > hand_off_size
        self._attempts: list[ShadowAttempt] = []
        """The newest attempt, and then the older ones that a suspect can still need."""
        self._needed_attempts: dict[WorkerLink, ShadowAttempt] = {}
        self._begin_times = deque[float](maxlen=STEP_SAMPLE_COUNT + 1)
        self._shadow_shares_changed = asyncio.Event()
        self._shadow_share_ended = asyncio.Event()
        self._replicas_outdated = asyncio.Event()
        self._running_shares: dict[WorkerLink, str] = {}
        """The replica hash of each."""
        self._outdated_counts = Counter[int]()
        """By worker ID, the consecutive shares that have outlasted their weights."""

    def begin_attempt(self, attempt: ShadowAttempt) -> None:
        """Start the shadow shares that are due, at the same time as the admitted ones."""
        self._begin_times.append(asyncio.get_running_loop().time())
        needed_ids = {item.id for item in self._update_needed_attempts()}
        self._attempts = [attempt] + [
            item
            for item in self._attempts
            if (item.active.links or item.id in needed_ids) and item.id.epoch == attempt.id.epoch
        ]
        _notify_waiters(self._shadow_shares_changed)

    async def wait_for_shadow_shares(self, timeout_seconds: float, only_suspects: bool) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while any(
                    self._has_shadow_share(link)
                    for worker_id, link in self._pool.links.items()
                    if not only_suspects or self._pool.detector.is_suspect(worker_id)
                ):
                    await self._shadow_share_ended.wait()

    def compute_max_attempt_number(self) -> int | None:
        """Return the value of `StageReport.max_attempt_number`."""
        numbers = map(self._find_attempt_limit, self._pool.links.values())
        return min((number for number in numbers if number is not None), default=None)

    def _find_attempt_limit(self, link: WorkerLink) -> int | None:
        """A strike covers the attempts that open before it, so these wait for a late retest."""
        pool, worker_id = self._pool, link.worker_id
        record, number = pool.detector.get_record(worker_id), pool.detector.attempt_number
        deadline = find_retest_deadline(record, number)
        if deadline is None or pool.detector.is_evicted(worker_id):
            return None
        lacks_peers = len(pool.links) <= pool.quorum.size < pool.member_count
        if lacks_peers and record.consecutive_strike_count:
            return max(number, record.last_strike_attempt + 1)  # They may be reconnecting.
        admitted = pool.list_admitted_attempts(worker_id)
        if (
            worker_id in pool.pending_strike_ids
            or link.is_overdue
            or self._has_shadow_share(link)
            or any(attempt.number > record.last_strike_attempt for attempt in admitted)
        ):
            return max(deadline, number)
        if number > max(record.last_strike_attempt, record.series_end):
            return None
        return max(deadline, number + 1, record.last_strike_attempt + 1)

    def _has_shadow_share(self, link: WorkerLink) -> bool:
        """Return whether one is running, or due for a worker that has weights."""
        return link in self._running_shares or (
            bool(link.replica_hashes) and self._is_shadow_share_due(link)
        )

    def get_pinned_hashes(self) -> list[str]:
        """Return the replicas that auditors need for the running shares, and the suspects' next.

        Workers that have missed verdicts come first, so that no other can keep them from one.
        """
        links = sorted(self._running_shares, key=lambda key: -self._outdated_counts[key.worker_id])
        hashes = [self._running_shares[link] for link in links]
        hashes += [attempt.replica_hash for attempt in self._update_needed_attempts()]
        return list(dict.fromkeys(hashes))

    def is_verdict_pending(self, link: WorkerLink) -> bool:
        """Return whether the worker has delivered a shadow share that it may have to defend."""
        return link in self._running_shares and not link.is_busy

    def start_due_shares(self) -> None:
        _notify_waiters(self._shadow_shares_changed)

    def update_replicas(self) -> None:
        self._feed.push_last_delta(self._pool.links.values())
        _notify_waiters(self._replicas_outdated)

    async def maintain_worker(self, link: WorkerLink) -> None:
        """Run until the connection closes."""
        await self._measure_uplink(link)
        # Without weights, the download is the sample.
        await self._measure_downlink(link, needs_sample=bool(link.replica_hashes))
        link.is_measured = True
        async with asyncio.TaskGroup() as group:
            # A disconnection must not cancel the evaluation of what the worker has sent.
            group.create_task(self._run_shadow_shares(link))
            synchronization = group.create_task(self._synchronize_replicas(link))
            await asyncio.wait([link.connection.closed])
            synchronization.cancel()
            _notify_waiters(self._shadow_share_ended)
            _notify_waiters(self._shadow_shares_changed)

    async def _measure_uplink(self, link: WorkerLink) -> None:
        def is_slow() -> bool:
            return self._sample_size > MAX_LINK_SAMPLE_SECONDS * link.uplink

        if self._is_sample_long and (is_slow() or not link.is_measured):
            # The whole sample would delay a slow worker's next shadow share by many steps.
            seconds = await _request_link_sample(link, MIN_TIMED_FRAME_BYTES)
            # A short sample gives a first estimate, but cannot raise that of a whole one.
            if is_slow() and (seconds > MAX_LINK_SAMPLE_SECONDS or not link.is_measured):
                return
        seconds = await _request_link_sample(link, self._sample_size)
        if self._sample_size > MAX_TRANSFER_RATIO * link.uplink * seconds:
            # The whole round trip was faster than the estimate, so the older samples are wrong.
            link.connection.discard_rate_samples()
            await _request_link_sample(link, self._sample_size)

    async def _measure_downlink(self, link: WorkerLink, needs_sample: bool = True) -> None:
        start_time, is_queued = asyncio.get_running_loop().time(), bool(link.pending)
        empty = link.send_request(MeasureLink(0), LinkSample, RequestCost(RequestKind.WEIGHTS))
        size, sample = min(self._sample_size, CHUNK_SIZE), None
        if needs_sample:
            cost = RequestCost(RequestKind.WEIGHTS, size)
            sample = link.send_request(MeasureLink(0, bytes(size)), LinkSample, cost)
        await empty
        seconds = asyncio.get_running_loop().time() - start_time
        link.round_trip_seconds = min(seconds, link.round_trip_seconds or MAX_ROUND_TRIP_SECONDS)
        if sample is not None:
            await sample  # A task error must not leave the downlink unmeasured.
            link.record_download(size, start_time, is_queued)

    async def _synchronize_replicas(self, link: WorkerLink) -> None:
        def is_paused() -> bool:
            """On a slow downlink, a delta would precede each request of a suspect's share."""
            return self._is_unconfirmed_suspect(link) and (
                link in self._running_shares or self._find_share_attempt(link) is not None
            )

        while True:
            if await self._feed.synchronize_replica(link, is_paused):
                if self._find_share_attempt(link) is not None:
                    self.start_due_shares()
                await self._replicas_outdated.wait()
            else:
                await asyncio.sleep(RETRY_SECONDS)

    async def _run_shadow_shares(self, link: WorkerLink) -> None:
        while link.is_open:
            if (attempt := self._find_share_attempt(link)) is None:
                await self._shadow_shares_changed.wait()
                continue
            if (delay_seconds := self._compute_retest_delay(link)) > 0:
                await asyncio.sleep(delay_seconds)
                link.strike_time = None
                continue
            link.last_share_attempt = start_number = self._pool.detector.attempt_number
            self._running_shares[link] = attempt.replica_hash
            try:
                with link.ignore_delays(is_busy=False):
                    await attempt.run_share(link, self._attempts[0].id)
            except Exception as error:  # One worker's results must not end the whole stage.
                context = {"message": "A shadow share failed", "exception": error}
                asyncio.get_running_loop().call_exception_handler(context)
            del self._running_shares[link]
            link.shadow_attempt_count = self._pool.detector.attempt_number - start_number
            self._outdated_counts[link.worker_id] += 1
            if self._pool.can_audit(attempt.replica_hash):
                del self._outdated_counts[link.worker_id]
            _notify_waiters(self._shadow_share_ended)
            if not self._pool.detector.is_suspect(link.worker_id):
                # Small deltas can lower the estimate, but cannot raise it again.
                prompt = self._pool.select_prompt_links(list(self._pool.links.values()))
                is_downlink_slow = link not in prompt
                with link.ignore_delays(is_busy=True):
                    await self._measure_uplink(link)
                    if is_downlink_slow:
                        await self._measure_downlink(link)

    def _compute_retest_delay(self, link: WorkerLink) -> float:
        """Attempts can open at once, so those that a strike covers may take no time."""
        record, times = self._pool.detector.get_record(link.worker_id), self._begin_times
        if link.strike_time is None or record.consecutive_strike_count > DELAYED_RETEST_COUNT:
            return 0.0
        # Some intervals may be stalls.
        intervals = sorted(end - start for start, end in itertools.pairwise(times))[:-1]
        step_seconds = min(statistics.fmean(intervals or [0.0]), 2 * self._pool.flow_seconds)
        return link.strike_time + step_seconds - asyncio.get_running_loop().time()

    def _is_unconfirmed_suspect(self, link: WorkerLink) -> bool:
        """Return whether the worker has a recent strike, and must still pass a shadow share."""
        detector, worker_id = self._pool.detector, link.worker_id
        return detector.get_record(worker_id).needs_shadow_share and detector.is_suspect(worker_id)

    def _list_usable_attempts(self) -> list[ShadowAttempt]:
        """Return the newest attempt, and then those whose weights the auditors still have."""
        hashes = self._feed.retained_hashes + self._feed.archived_hashes
        return self._attempts[:1] + [
            attempt
            for attempt in self._attempts[1:]
            if attempt.replica_hash in hashes and self._pool.can_audit(attempt.replica_hash)
        ]

    def _find_newest_attempt(self, link: WorkerLink) -> ShadowAttempt | None:
        """A suspect may use older weights, because it may never reach the newest."""
        is_suspect = self._is_unconfirmed_suspect(link)
        attempts = self._list_usable_attempts() if is_suspect else self._attempts[:1]
        return next((item for item in attempts if link.has_replica(item.replica_hash)), None)

    def _update_needed_attempts(self) -> list[ShadowAttempt]:
        """Return the attempts on whose weights the unconfirmed suspects get their next shares."""
        suspects = filter(self._is_unconfirmed_suspect, self._pool.links.values())
        self._needed_attempts = {
            link: self._find_newest_attempt(link) or self._select_target_attempt(link)
            for link in suspects
            if link.replica_hashes and self._attempts
        }
        return list(self._needed_attempts.values())

    def _select_target_attempt(self, link: WorkerLink) -> ShadowAttempt:
        """Return weights that a lagging suspect will reach, because they stay the same."""
        usable = self._list_usable_attempts()
        if (previous := self._needed_attempts.get(link)) is not None and previous in usable:
            return previous
        return next((item for item in reversed(usable) if item.active.links), usable[0])

    def _find_share_attempt(self, link: WorkerLink) -> ShadowAttempt | None:
        return self._find_newest_attempt(link) if self._is_shadow_share_due(link) else None

    def _is_shadow_share_due(self, link: WorkerLink) -> bool:
        if not self._attempts:
            return False
        detector = self._pool.detector
        if link.last_share_attempt is None:  # Otherwise each restart would postpone the share.
            link.last_share_attempt = -SHADOW_INTERVAL_ATTEMPTS
        record = detector.get_record(link.worker_id)
        if link in self._attempts[0].active.initial_links or link.is_draining or link.is_overdue:
            return False
        if link.worker_id in self._pool.pending_strike_ids or detector.is_evicted(link.worker_id):
            return False
        if any(item.worker_id == link.worker_id for item in self._running_shares):
            return False  # Peers still audit the share of its previous connection.
        is_urgent = record.needs_shadow_share or record.needs_retest
        last_tested_attempt = record.last_strike_attempt + MIN_TESTED_ATTEMPT_COUNT
        if last_tested_attempt < detector.attempt_number < record.suspension_end and not is_urgent:
            return False
        if detector.is_suspect(link.worker_id):
            # Only an attempt without a task before the last strike can give another.
            last_attempt = max(link.last_share_attempt, record.strikes.attempt_number)
            return detector.attempt_number > last_attempt
        if self._pool.is_awaiting_selection(link) and not is_urgent:
            return False
        interval = 1 if is_urgent else SHADOW_INTERVAL_ATTEMPTS
        # The worker ID spreads the periodic shares over the interval.
        phase = (link.last_share_attempt + link.worker_id) % interval
        is_due = detector.attempt_number >= link.last_share_attempt - phase + interval
        if link.last_admitted_attempt >= 0:
            is_due &= detector.attempt_number >= link.last_admitted_attempt + interval
        return is_due and not self._pool.is_active(link)


async def _request_link_sample(link: WorkerLink, size: int) -> float:
    """Return the seconds from the request to the reply."""
    start_time = asyncio.get_running_loop().time()
    cost = RequestCost(RequestKind.WEIGHTS, reply_size=size)
    await link.send_request(MeasureLink(size), LinkSample, cost)
    return asyncio.get_running_loop().time() - start_time


def _notify_waiters(event: asyncio.Event) -> None:
    event.set()
    event.clear()

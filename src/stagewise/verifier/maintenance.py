"""Everything that a verifier does with a worker outside the steps: measure, update, shadow."""

import asyncio
from collections.abc import Sequence

from stagewise.protocol.worker import LinkSample, MeasureLink
from stagewise.verifier.link import RequestKind, WorkerLink
from stagewise.verifier.pool import WorkerPool
from stagewise.verifier.replica_feed import ReplicaFeed
from stagewise.verifier.shadow_shares import ShadowShares
from stagewise.verifier.tasks import StageTasks
from stagewise.verifier.work_items import WorkItem

SHADOW_SHARE_SIZE = 2
SHADOW_SOURCE_COUNT = 32
MIN_LINK_SAMPLE_SIZE = 32 * 1024
MAX_LINK_SAMPLE_SIZE = 1024 * 1024
RETRY_SECONDS = 1.0


class WorkerMaintenance:
    """Runs one background coroutine for each connected worker of a stage."""

    def __init__(self, pool: WorkerPool, feed: ReplicaFeed, hand_off_size: int) -> None:
        self._pool = pool
        self._feed = feed
        self._sample_size = min(max(hand_off_size, MIN_LINK_SAMPLE_SIZE), MAX_LINK_SAMPLE_SIZE)
        self._tasks: StageTasks | None = None
        self._last_flow_attempt = -1
        self._sources: list[WorkItem] = []
        self._wakeups: dict[WorkerLink, asyncio.Event] = {}
        self._shadow_shares = ShadowShares(pool)

    def begin_attempt(self, tasks: StageTasks) -> None:
        self._tasks = tasks
        self.wake_idle_workers()

    def end_flow(self, attempt_number: int) -> None:
        """Start the periodic shadow shares. From now to Prepare, the verifier sends little else."""
        self._last_flow_attempt = attempt_number
        self.wake_idle_workers()

    def set_shadow_sources(self, clean_work_items: Sequence[WorkItem]) -> None:
        if clean_work_items and self._tasks is not None:
            count = min(SHADOW_SOURCE_COUNT, len(clean_work_items))
            self._sources = self._tasks.host.random.sample(clean_work_items, count)

    def wake_idle_workers(self) -> None:
        for link, wakeup in self._wakeups.items():
            if not self._pool.is_active(link):
                wakeup.set()

    async def maintain_worker(self, link: WorkerLink) -> None:
        """Run until the connection closes."""
        wakeup = self._wakeups[link] = asyncio.Event()
        link.connection.closed.add_done_callback(lambda _: wakeup.set())
        try:
            await self._measure_uplink(link)
            link.is_measured = True
            while link.is_open:
                wakeup.clear()
                if not self._pool.is_active(link) and not link.is_draining:
                    await self._occupy_idle_worker(link)
                await wakeup.wait()
        finally:
            del self._wakeups[link]

    async def _measure_uplink(self, link: WorkerLink) -> None:
        size = self._sample_size
        await link.send_request(MeasureLink(size), LinkSample, RequestKind.WEIGHTS, size)

    async def _occupy_idle_worker(self, link: WorkerLink) -> None:
        is_selected = link.worker_id in self._pool.selected
        is_shadow_due = (
            not is_selected
            and self._tasks is not None
            and self._tasks.attempt.number >= link.reliability.next_shadow_attempt
            and bool(self._sources)
            and (
                link.reliability.needs_shadow
                or self._last_flow_attempt >= link.reliability.next_shadow_attempt
            )
        )
        if not is_selected and not is_shadow_due:
            return
        link.is_busy = True
        try:
            if not await self._feed.synchronize_replica(link):
                await asyncio.sleep(RETRY_SECONDS)
            elif is_shadow_due and self._tasks and self._tasks.replica_hash == link.replica_hash:
                await self._run_shadow_share(link, self._tasks)
        finally:
            link.is_busy = False

    async def _run_shadow_share(self, link: WorkerLink, tasks: StageTasks) -> None:
        count = min(SHADOW_SHARE_SIZE, len(self._sources))
        work_items = [
            work.copy_for(link) for work in tasks.host.random.sample(self._sources, count)
        ]
        has_passed = await self._shadow_shares.run_share(tasks, work_items)
        link.reliability.record_shadow(tasks.attempt.number, has_passed)
        # Only a large reply updates the estimate. A suspect's next share must not wait for one.
        if has_passed and not self._shadow_shares.can_upload(link):
            await self._measure_uplink(link)

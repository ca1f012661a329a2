"""The workers of one stage over time: connections, weights, and what each volunteer is told."""

import asyncio
from collections.abc import Callable, Iterable

from stagewise.codecs.stage import StageCodecs
from stagewise.config import RunConfig
from stagewise.protocol.base import Message, RequestError
from stagewise.protocol.status import WorkerState
from stagewise.protocol.trusted import WorkerReport
from stagewise.protocol.worker import Drain, Progress, Ready
from stagewise.training.state import StageState, StateUpdate
from stagewise.transport.connection import Connection
from stagewise.verifier.link import WorkerLink
from stagewise.verifier.maintenance import MAX_LINK_SAMPLE_SIZE, WorkerMaintenance
from stagewise.verifier.pool import WorkerPool
from stagewise.verifier.replica_feed import ReplicaFeed
from stagewise.verifier.shares import NO_WORKER_CAUSE
from stagewise.verifier.tasks import MAX_TASK_SIZE

# Workers take two seconds of silence as a sign that their verifier may have been replaced.
PROGRESS_SECONDS = 0.7
# After a start, a takeover or a refusal, the stage waits this long for most of its workers.
SETTLE_SECONDS = 1.5
SETTLED_FRACTION = 0.75
NO_LEADER_ACTIVITY = "waiting for the run: the verifier cannot follow a coordinator"
FRAME_OVERHEAD_BYTES = 64 * 1024


class StageWorkers:
    """Owns the pool, the replica feed and the background work for one stage's workers."""

    def __init__(self, config: RunConfig, codecs: StageCodecs, state: StageState):
        self._config = config
        self.pool = WorkerPool(config, codecs)
        self.feed = ReplicaFeed(codecs.replica, state)
        self.maintenance = WorkerMaintenance(self.pool, self.feed, codecs.hand_off_size)
        self.run_activity = ""
        self._version = state.version
        self.allow_settling()
        self._new_links = asyncio.Queue[WorkerLink]()
        largest_task = MAX_TASK_SIZE * codecs.hand_off_size
        largest_reply = max(largest_task, MAX_LINK_SAMPLE_SIZE, *self.pool.upload_sizes.values())
        self._max_frame_bytes = largest_reply + FRAME_OVERHEAD_BYTES

    async def run(self, has_leader: Callable[[], bool]) -> None:
        """Serve the workers until cancelled, and then disconnect them."""
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self.pool.enforce_deadlines())
                group.create_task(self._send_progress(has_leader))
                while True:
                    group.create_task(self.maintenance.maintain_worker(await self._new_links.get()))
        finally:
            for link in list(self.pool.links.values()):
                link.connection.close("this verifier no longer runs the stage")

    def add_worker(self, worker_id: int, connection: Connection, declared: Ready) -> None:
        link = WorkerLink(worker_id, connection, declared, self.pool.reliabilities[worker_id])

        def handle_message(message: Message) -> None:
            if not isinstance(message, Drain):
                connection.close(f"a worker may not send {type(message).__name__} after Ready")
                raise RequestError("unexpected_message", type(message).__name__)
            link.is_draining = True

        connection.handler = handle_message
        connection.max_frame_bytes = self._max_frame_bytes
        connection.closed.add_done_callback(lambda _: self.pool.remove_link(link))
        self.feed.adopt_declared_replica(link)
        self.pool.add_link(link)
        self._new_links.put_nowait(link)

    def remove_evicted(self, worker_id: int) -> None:
        if (link := self.pool.links.get(worker_id)) is not None:
            self.pool.remove_link(link)
            link.connection.close("evicted")
        self.pool.reliabilities.pop(worker_id, None)

    def announce_step(self, update: StateUpdate) -> None:
        for link in self.pool.active.values():
            self.feed.push_provisional_delta(link, update)

    def publish_step(
        self, state: StageState, delta: memoryview, contributors: Iterable[int]
    ) -> None:
        """`contributors` has one entry for each committed microbatch."""
        self._version = state.version
        self.feed.publish_state(state, delta)
        for worker_id in contributors:
            self.pool.reliabilities[worker_id].unreported_accepted_count += 1

    def refresh_selection(self, convicted: Iterable[int]) -> None:
        """Select the workers for the next attempt, and send them the weights that they lack."""
        self.pool.select_workers(convicted)
        for link in self.pool.selected.values():
            if not link.is_busy:
                self.feed.push_last_delta(link)
        self.maintenance.wake_idle_workers()

    def update_reserve_workers(self) -> None:
        """Send the last delta to the reliable workers that are not selected.

        Call it when the flow ends, because the verifier sends little from then to Prepare. Their
        shadow shares would otherwise need several deltas at once, which delays Prepare.
        """
        for worker_id, link in self.pool.links.items():
            is_idle = not (link.is_busy or link.pending or worker_id in self.pool.selected)
            if is_idle and not link.reliability.needs_shadow:
                self.feed.push_last_delta(link)

    def allow_settling(self) -> None:
        """Give the workers a moment to reconnect, or to finish the tasks of a refused attempt."""
        self._settle_time = asyncio.get_running_loop().time() + SETTLE_SECONDS

    def find_stall_cause(self, enrolled_count: int, is_first_attempt: bool) -> str | None:
        ready_count = len(self.pool.get_ready_links(self.feed.replica_hash))
        selected_count = len(self.pool.selected)
        joined_count = sum(link.is_measured for link in self.pool.links.values())
        required_count = self._config.scheduling.min_workers_per_stage
        if is_first_attempt and joined_count < required_count:
            return f"waiting for workers: {joined_count} of {required_count} have joined"
        quorum = selected_count if is_first_attempt else (selected_count + 1) // 2
        if ready_count < quorum and any(link.is_busy for link in self.pool.selected.values()):
            return f"{ready_count} of {selected_count} workers have downloaded the weights"
        if ready_count == 0:
            return NO_WORKER_CAUSE
        if asyncio.get_running_loop().time() < self._settle_time:
            if not self.pool.flow_seconds and joined_count < SETTLED_FRACTION * enrolled_count:
                return f"{joined_count} of {enrolled_count} workers have reconnected"
            if ready_count < SETTLED_FRACTION * selected_count:
                return f"{ready_count} of {selected_count} workers are ready"
        return None

    def report_workers(self) -> list[WorkerReport]:
        return [
            WorkerReport(worker_id, self._get_state(link), 8 * link.uplink)
            for worker_id, link in self.pool.links.items()
        ]

    def _get_state(self, link: WorkerLink) -> WorkerState:
        if link.worker_id not in self.pool.selected:
            return "shadow"
        return "downloading" if link.is_busy else "active"

    def _describe_activity(self, link: WorkerLink) -> str:
        state = self._get_state(link)
        if state == "downloading":
            return "downloading the weights"
        if self.run_activity or state == "active":
            return self.run_activity or "training"
        if link.reliability.needs_shadow:
            return "a share was late or not accepted: running check tasks until one passes"
        return "in reserve, with check tasks only: the stage has enough faster uplinks"

    async def _send_progress(self, has_leader: Callable[[], bool]) -> None:
        while True:
            await asyncio.sleep(PROGRESS_SECONDS)
            for link in list(self.pool.links.values()):
                count = link.reliability.unreported_accepted_count
                link.reliability.unreported_accepted_count = 0
                activity = self._describe_activity(link) if has_leader() else NO_LEADER_ACTIVITY
                link.connection.notify(Progress(self._version, count, activity, has_leader()))
                if link.is_draining and not self.pool.is_active(link):
                    link.connection.close("drained")

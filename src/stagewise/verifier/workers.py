"""The workers of one stage over time: connections, weights, and what each volunteer is told."""

import asyncio
from collections.abc import Callable, Container, Mapping

from msgspec.structs import replace

from stagewise.codecs.stage import StageCodecs
from stagewise.config import RunConfig
from stagewise.detection.detector import StageDetector
from stagewise.protocol.base import Message, RequestError
from stagewise.protocol.trusted import WorkerReport
from stagewise.protocol.worker import (
    MAX_TASK_SIZE,
    TRAINING_ACTIVITY,
    DeviceSpeed,
    DownlinkRate,
    Drain,
    Progress,
    Ready,
    ShareLimit,
    sanitize_label,
)
from stagewise.relay.node import MAX_SILENCE_RATIO
from stagewise.training.replica_rebuild import ReplicaState
from stagewise.training.state import StageState
from stagewise.transport.connection import Connection
from stagewise.transport.host import Host
from stagewise.verifier.audits.probes import Probes
from stagewise.verifier.maintenance import MAX_LINK_SAMPLE_SIZE, WorkerMaintenance
from stagewise.verifier.relays.stage_relays import StageRelays
from stagewise.verifier.scheduling.deadlines import Deadlines
from stagewise.verifier.scheduling.link import WorkerLink
from stagewise.verifier.scheduling.pool import NO_WORKER_CAUSE, WorkerPool
from stagewise.verifier.scheduling.replica_feed import Replica, ReplicaFeed
from stagewise.verifier.scheduling.worker_status import describe_worker

# Workers take two seconds of silence as a sign that their verifier may have been replaced.
PROGRESS_SECONDS = 0.7
# After a start, a takeover or a refusal, the stage waits this long for most of its workers.
SETTLE_SECONDS = 1.5
SETTLED_FRACTION = 0.75
NO_LEADER_ACTIVITY = "waiting for the run: the verifier cannot follow a coordinator"
FRAME_OVERHEAD_BYTES = 64 * 1024


class StageWorkers:
    """Owns the pool, the replica feed and the background work for one stage's workers."""

    def __init__(
        self,
        host: Host,
        config: RunConfig,
        codecs: StageCodecs,
        state: StageState | ReplicaState,
        detector: StageDetector,
    ) -> None:
        self._config = config
        self.pool = WorkerPool(config, codecs, detector)
        self.deadlines = Deadlines(config, self.pool)
        self.probes = Probes(host, codecs, self.pool)
        self.feed = ReplicaFeed(
            host.disk,
            codecs.replica,
            state,
            config.training.max_steps_in_flight,
            lambda: detector.attempt_number,
        )
        self.relays = StageRelays(host, config, self.pool, self.feed)
        self.maintenance = WorkerMaintenance(
            self.pool, self.feed, self.probes, codecs.hand_off_size
        )
        self._run_activity = ""
        self._isolated_seconds = 0.0
        """Without a leader's poll or ledger request, counted in `PROGRESS_SECONDS`."""
        self._version = state.version
        self.accepted_counts: Mapping[int, int] = {}
        self.audited_counts: Mapping[int, int] = {}
        """By worker ID, the ledger's totals of microbatches."""
        self.allow_settling()
        self._new_links = asyncio.Queue[WorkerLink]()
        largest_task = MAX_TASK_SIZE * codecs.hand_off_size
        largest_reply = max(largest_task, MAX_LINK_SAMPLE_SIZE, *self.pool.upload_sizes.values())
        self._max_frame_bytes = largest_reply + FRAME_OVERHEAD_BYTES

    async def run(self, has_leader: Callable[[], bool]) -> None:
        """Serve the workers until cancelled, and then disconnect them."""
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self.deadlines.enforce_deadlines())
                group.create_task(self.probes.run())
                group.create_task(self._send_progress(has_leader))
                while True:
                    group.create_task(self.maintenance.maintain_worker(await self._new_links.get()))
        finally:
            self.relays.close()
            for link in list(self.pool.links.values()):
                link.connection.close("this verifier no longer runs the stage")

    def add_worker(self, worker_id: int, connection: Connection, declared: Ready) -> None:
        version, device = map(sanitize_label, (declared.version, declared.device))
        declared = replace(declared, version=version, device=device)
        link = WorkerLink(worker_id, connection, declared, self.pool.typical_overheads)

        def handle_message(message: Message) -> None:
            if isinstance(message, Drain):
                link.is_draining = True
            elif isinstance(message, ShareLimit):
                link.max_share_size = message.max_share_size
            elif isinstance(message, DeviceSpeed):
                link.timing.declared_pass_seconds = message.pass_seconds
            elif isinstance(message, DownlinkRate):
                link.timing.set_declared_downlink(message.bytes_per_second)
            else:
                connection.close(f"a worker may not send {type(message).__name__} after Ready")
                raise RequestError("unexpected_message", type(message).__name__)

        connection.handler = handle_message
        connection.max_frame_bytes = self._max_frame_bytes
        connection.max_pause_seconds = self._config.scheduling.task_timeout_seconds
        connection.closed.add_done_callback(lambda _: self.pool.remove_link(link))
        self.feed.adopt_declared_replicas(link)
        self.pool.add_link(link)
        self.relays.add_worker(link)
        self._new_links.put_nowait(link)

    def disconnect_ineligible(self, eligible_ids: Container[int]) -> None:
        for link in [link for key, link in self.pool.links.items() if key not in eligible_ids]:
            self.pool.remove_link(link)
            link.connection.close("the worker is evicted or has moved to another stage")

    def publish_step(self, state: StageState, delta: memoryview) -> None:
        self._version = state.version
        self.feed.publish_state(state, delta)
        self.pool.typical_overheads.record_commit(len(delta))

    def prepare_attempt(self, version: int) -> Replica:
        """Select the workers for an attempt on the weights of `version`, or refuse it."""
        if (replica := self.feed.find_replica(version)) is None:
            raise RequestError("stalled", f"the verifier does not have weight version {version}")
        if (shortage := self._select_workers(replica.replica_hash)) is not None:
            raise RequestError("stalled", shortage)
        self.deadlines.drain_delays()
        return replica

    def update_workers(self) -> None:
        """Start the probes, transfers and measurements that are due."""
        self.probes.start_due_probes()
        self.maintenance.update_workers()

    def record_poll(self, run_activity: str) -> None:
        self._run_activity, self._isolated_seconds = run_activity, 0.0

    def allow_settling(self) -> None:
        """Give the workers a moment to reconnect, or to finish the tasks of a refused attempt."""
        self._settle_time = asyncio.get_running_loop().time() + SETTLE_SECONDS

    def find_stall_cause(self, enrolled_count: int, start_count: int) -> str | None:
        """Return why no attempt can open. It waits until `start_count` workers have joined."""
        live = self.pool.list_live_links(self.feed.replica_hash)
        ready_count = len(_list_ready_workers(live))
        joined_count = sum(link.is_measured for link in self.pool.links.values())
        shortage = self._select_workers(self.feed.replica_hash)
        min_count = self.pool.quorum.required_count
        if joined_count < start_count:
            required_count = max(start_count, min_count)
            key = " (scheduling.min_workers_per_stage)" if start_count > min_count else ""
            return f"waiting for workers: {joined_count} of {required_count} have joined{key}"
        quorum = max(min_count, SETTLED_FRACTION * start_count)
        if len(live) < min(quorum, joined_count) and not all(
            link.replica_hashes for link in self.pool.links.values()
        ):
            return f"{len(live)} of {joined_count} workers have downloaded the weights"
        if shortage is not None:
            return shortage
        if asyncio.get_running_loop().time() < self._settle_time:
            if not self.pool.flow_seconds and len(live) < SETTLED_FRACTION * enrolled_count:
                return f"{len(live)} of {enrolled_count} workers have reconnected"
            if ready_count < SETTLED_FRACTION * len(live):
                return f"{ready_count} of {len(live)} workers are ready"
        return None

    def report_workers(self) -> list[WorkerReport]:
        return list(map(self._report_worker, self.pool.links.values()))

    def _report_worker(self, link: WorkerLink) -> WorkerReport:
        state, strike_count, idle_reason = describe_worker(link, self.pool, self.feed.replica_hash)
        return WorkerReport(
            link.worker_id,
            state,
            8 * link.timing.uplink,
            self.pool.detector.export_record(link.worker_id),
            strike_count,
            idle_reason,
            link.declared.version,
            link.declared.device,
        )

    def _select_workers(self, replica_hash: str) -> str | None:
        """Return the cause of a stall, if there are too few."""
        self.pool.select_workers(replica_hash)
        ready_ids = _list_ready_workers(self.pool.list_live_links(replica_hash))
        if not self.pool.selection.links:
            return NO_WORKER_CAUSE
        if not self.pool.quorum.can_confirm(ready_ids):
            return self.pool.quorum.describe_shortage(ready_ids, "are live")
        return None

    def _describe_activity(self, link: WorkerLink) -> str:
        """A worker is not told whether its tasks are admitted work."""
        if self.feed.replica_hash not in link.replica_hashes:
            return "downloading the weights"
        return self._run_activity or TRAINING_ACTIVITY

    def _redirect_relays(self) -> None:
        """The stage may have moved, or the verifier is only busy. A disconnection ends attempts.

        No owner check shows a successor with the same name, but the polls go to that successor.
        """
        self._isolated_seconds += PROGRESS_SECONDS
        if self._isolated_seconds > MAX_SILENCE_RATIO * self._config.cluster.failover_seconds:
            self.relays.disconnect_relays(NO_LEADER_ACTIVITY)
        else:
            self.relays.request_owner_check()

    async def _send_progress(self, has_leader: Callable[[], bool]) -> None:
        detector = self.pool.detector
        while True:
            await asyncio.sleep(PROGRESS_SECONDS)
            if has_leader():
                self._isolated_seconds = 0.0
            else:
                self._redirect_relays()
            for link in list(self.pool.links.values()):
                accepted_count = self.accepted_counts.get(link.worker_id, 0)
                audited_count = self.audited_counts.get(link.worker_id, 0)
                activity = self._describe_activity(link) if has_leader() else NO_LEADER_ACTIVITY
                record = detector.get_record(link.worker_id)
                counts = audited_count, max(0, record.backoff_end - detector.attempt_number)
                link.connection.notify(
                    Progress(self._version, accepted_count, activity, has_leader(), *counts)
                )
                if link.is_draining and not (self.pool.is_active(link) or link.is_awaited):
                    link.connection.close("drained")


def _list_ready_workers(links: list[WorkerLink]) -> list[int]:
    return [link.worker_id for link in links if not (link.is_overdue or link.is_draining)]

"""The verifier node: mirrors the ledger, stores blobs, and hosts the stages assigned to it."""

import asyncio
import contextlib
import functools
import logging
from collections import deque
from collections.abc import Awaitable
from typing import Any

import msgspec
from msgspec.structs import replace

from stagewise import __version__
from stagewise.config import RunConfig
from stagewise.protocol.base import Done, Message, RequestError
from stagewise.protocol.export import ExportWeights
from stagewise.protocol.records import BlobId, Placement
from stagewise.protocol.relay import (
    FetchPayload,
    FindOwner,
    JoinRelay,
    PayloadContent,
    RelayAdmission,
)
from stagewise.protocol.storage import (
    BLOB_REQUESTS,
    MIRROR_REQUESTS,
    AppendEntries,
    GetIntactStages,
    RequestPromise,
    StoreBlobs,
)
from stagewise.protocol.strikes import PendingStrikes, WatchStrikes
from stagewise.protocol.topology import NodeLocation
from stagewise.protocol.trusted import (
    Abort,
    Capacity,
    HandOff,
    OpenForwarding,
    Plan,
    Poll,
    Prepare,
    Probe,
    Seal,
    StageMessage,
    VerifierReport,
)
from stagewise.storage.announcements import announce_ledger
from stagewise.storage.blobs import BlobStore
from stagewise.storage.footprint import (
    estimate_current_footprints,
    estimate_min_footprints,
    estimate_rebuild_bytes,
    find_disk_shortage,
    find_memory_shortage,
)
from stagewise.storage.log import LocalLog
from stagewise.storage.mirror import LedgerMirror
from stagewise.storage.successors import SuccessorGuard
from stagewise.transport.connection import Connection
from stagewise.transport.host import Host
from stagewise.transport.identity import Credentials
from stagewise.transport.peers import (
    Peers,
    get_node_addresses,
    list_removed_verifiers,
)
from stagewise.verifier.admission import Admissions
from stagewise.verifier.attempt.flow import Sender
from stagewise.verifier.durability import STORAGE_ERRORS
from stagewise.verifier.export import WeightExporter
from stagewise.verifier.failures import FailureTracker
from stagewise.verifier.hosting import REPAIR_SECONDS, HostedStage
from stagewise.verifier.performance import MeteredHost, PerformanceMeter
from stagewise.verifier.reachability import LinkProber
from stagewise.verifier.relays.stage_relays import StageRelays
from stagewise.verifier.resources import NO_LIMITS, ResourceLimits, measure_capacity, probe_disk
from stagewise.verifier.stage import Stage
from stagewise.verifier.supervision import run_with_restarts
from stagewise.verifier.surplus import delete_surplus_copies

logger = logging.getLogger(__name__)

LEDGER_TIMEOUT_SECONDS = 10.0
# A closed connection does not cancel its handlers, so a `WatchStrikes` must end by itself.
WATCH_TIMEOUT_SECONDS = 5.0
DISK_CHECK_SECONDS = 1.0
# The probe can wait behind the sync of an update, so its timeout grows with its recent durations.
DISK_TIMEOUT_SECONDS = 20.0
DISK_LATENCY_RATIO = 4
DISK_SAMPLE_COUNT = 600
FAULT_TIMEOUT_COUNT = 5
"""Repeated failures count as a fault for this many times `failover_seconds`."""
SCRUB_SECONDS = 600.0


class _RemovedError(Exception):
    """Ends all tasks of a verifier that the ledger has removed."""


async def run_verifier(
    host: Host,
    config: RunConfig,
    name: str,
    credentials: Credentials,
    local_log: LocalLog,
    *,
    listen_address: str | None = None,
    limits: ResourceLimits = NO_LIMITS,
    location: NodeLocation | None = None,
) -> None:
    """Run until cancelled or removed. `listen_address` defaults to that in `config.cluster`."""
    verifier = Verifier(host, config, name, credentials, local_log, limits, location)
    await verifier.run(listen_address or get_node_addresses(config.cluster)[name])


class Verifier:
    """Dispatches each message to the mirror, the blob store or a hosted stage."""

    def __init__(
        self,
        host: Host,
        config: RunConfig,
        name: str,
        credentials: Credentials,
        local_log: LocalLog,
        limits: ResourceLimits = NO_LIMITS,
        location: NodeLocation | None = None,
    ) -> None:
        self._host = host
        self._config = config
        self._name = name
        self._credentials = credentials
        self._peers = Peers(host, config.cluster)
        self._mirror = LedgerMirror(host, config, local_log, location)
        metered_host = MeteredHost(host)
        self._blobs = BlobStore(metered_host, self._peers, name, config)
        self._successors = SuccessorGuard(
            name, self._peers, self._blobs, lambda: self._mirror.state
        )
        self._stages: dict[int, HostedStage] = {}
        self._stage_tasks: dict[int, asyncio.Task[None]] = {}
        self._admissions = Admissions(host, config, name, credentials, self._mirror, self._stages)
        self._exporter = WeightExporter(
            host, config, self._blobs, self._stages, self._find_rebuild_shortage
        )
        # A connection that outlived a partition stays silent until TCP's backoff has passed.
        self._prober = LinkProber(host, config.cluster, name, on_recovery=self._peers.disconnect)
        self._meter = PerformanceMeter(
            metered_host, config.cluster.failover_seconds, self._prober.get_probe_delays
        )
        self._meter.on_stall = self._excuse_workers
        self._group = asyncio.TaskGroup()
        self._limits = limits
        self._capacity: Capacity | None = None
        self._declined_stages: dict[int, str] = {}
        self._disk_error: str | None = None
        self._backoff = b""
        self._disk_latencies: deque[float] = deque([0.0], maxlen=DISK_SAMPLE_COUNT)
        self._failures = FailureTracker(FAULT_TIMEOUT_COUNT * config.cluster.failover_seconds)
        self._blobs.on_disk_error = self._record_failure
        self._stage_memory_bytes: dict[int, int] = {}
        """By hosted stage, the footprint that was checked against the memory."""
        self._placements: tuple[Placement, ...] = ()
        self._settings_hash = ""
        self._has_new_strike = asyncio.Event()
        self._has_new_placements = asyncio.Event()

    async def run(self, address: str) -> None:
        await self._mirror.open()
        listener = await self._host.network.listen(address, self._accept_connection)
        try:
            async with self._group:
                self._group.create_task(self._detect_removal())
                self._group.create_task(run_with_restarts(self._scrub_disk))
                self._group.create_task(
                    run_with_restarts(self._successors.run, self._lacks_disk_space)
                )
                self._group.create_task(self._prober.run())
                self._group.create_task(run_with_restarts(self._meter.run))
                self._group.create_task(run_with_restarts(self._admissions.send_receipts))
                self._group.create_task(
                    run_with_restarts(announce_ledger, self._mirror, self._peers, self._name)
                )
                await self._check_resources()  # An export needs the capacity, and no leader.
                # An old ledger could assign stages that have moved, and admit evicted workers.
                await self._mirror.wait_until_current()
                await self._check_resources()
                self._mirror.on_change = self._follow_ledger
                self._follow_ledger()
                self._group.create_task(
                    run_with_restarts(delete_surplus_copies, self._name, self._mirror, self._blobs)
                )
                self._group.create_task(run_with_restarts(self._fetch_missing_blobs))
                await run_with_restarts(self._monitor_resources)
        except* _RemovedError:
            logger.warning("%s was removed from the run. Its directory can be deleted.", self._name)
        finally:
            self._mirror.on_change = lambda: None
            listener.close()
            self._peers.close()

    async def _detect_removal(self) -> None:
        while self._name not in list_removed_verifiers(self._mirror.state.verifiers):
            await self._mirror.wait_for_length(self._mirror.state.length + 1)
        raise _RemovedError

    def _accept_connection(self, connection: Connection) -> None:
        if connection.peer_name is None:
            connection.set_stall_log(self._meter.stall_log)
            self._admissions.accept_connection(connection)
        else:
            connection.handler = functools.partial(self._handle_trusted, connection)

    def _handle_trusted(
        self, connection: Connection, message: Message
    ) -> Message | Awaitable[Message] | None:
        if isinstance(message, HandOff | Seal):
            self._deliver_to_inbox(message)
            return None
        if isinstance(message, FetchPayload):
            return self._get_relays(message.stage_index).fetch_payload(message)
        if isinstance(message, JoinRelay):
            return self._admit_relay(connection, message)
        if isinstance(message, FindOwner):
            return self._create_admission(message.stage_index)
        if isinstance(message, StageMessage):
            return self._run_phase(message)
        if isinstance(message, Poll):
            return self._create_report(message)
        if isinstance(message, WatchStrikes):
            return self._watch_strikes(message)
        if isinstance(message, Probe):
            if message.epoch > self._mirror.state.epoch:
                raise RequestError("stalled", f"{self._name} lacks epoch {message.epoch}")
            return Done()
        if isinstance(message, StoreBlobs) and message.epoch > self._mirror.state.epoch:
            return self._store_after_ledger(message)
        if isinstance(message, OpenForwarding):
            self._peers.adopt_connection(message.peer_name, message.channel, connection)
            return Done()
        if isinstance(message, MIRROR_REQUESTS):
            is_coordinator = str(connection.peer_name).startswith("coordinator-")
            if isinstance(message, AppendEntries | RequestPromise) and not is_coordinator:
                raise RequestError("refused", f"{connection.peer_name} cannot write the ledger")
            return self._mirror.handle_request(message)
        if isinstance(message, BLOB_REQUESTS):
            return self._blobs.handle_request(message)
        if isinstance(message, GetIntactStages):
            return self._successors.get_intact_stages()
        if isinstance(message, ExportWeights):
            return self._exporter.export_weights(message)
        raise RequestError("unexpected_message", f"a verifier does not accept {type(message)}")

    async def _store_after_ledger(self, request: StoreBlobs) -> Message:
        while self._mirror.state.epoch < request.epoch:  # A lost history can have more records.
            await self._wait_for_ledger(self._mirror.state.length + 1)
        return await self._blobs.handle_request(request)

    def _follow_ledger(self) -> None:
        self._successors.follow_ledger()
        if self._mirror.state.succession:
            self._admissions.disconnect_workers()
        cluster = self._peers.cluster
        self._peers.add_verifiers(self._mirror.state.verifiers)
        if cluster != self._peers.cluster:  # A relay learns the addresses when it joins.
            for stage in self._list_loaded_stages():
                stage.workers.relays.disconnect_relays("the verifiers have changed")
        self._prober.add_verifiers(self._mirror.state.verifiers)
        self._blobs.ledger_length = self._mirror.state.length
        self._blobs.epoch = self._prober.epoch = self._mirror.state.epoch
        placements = self._mirror.state.placements
        if placements != self._placements:
            self._disconnect_returned_holders(placements)
            self._prober.set_placements(placements)
            self._placements = placements
            self._has_new_placements.set()
        has_new_settings = self._settings_hash != self._mirror.state.settings_hash
        self._settings_hash = self._mirror.state.settings_hash
        for stage_index, hosted in list(self._stages.items()):
            if (owner := placements[stage_index].owner) != self._name:
                logger.info("stage %d moved to %s", stage_index, owner)
            elif has_new_settings and self._has_outgrown_memory(stage_index):
                logger.warning("stage %d does not fit with the new settings", stage_index)
            else:
                hosted.follow_ledger()
                continue
            del self._stages[stage_index]
            self._stage_tasks.pop(stage_index).cancel()
        self._start_assigned_stages()

    def _start_assigned_stages(self) -> None:
        """Decline a stage that would exhaust the memory, and so end the other stages as well."""
        self._declined_stages = {}
        for stage_index, placement in enumerate(self._placements):
            if placement.owner != self._name or stage_index in self._stages:
                continue
            if shortage := self._find_memory_shortage([*self._stages, stage_index]):
                self._declined_stages[stage_index] = shortage
            else:
                self._start_stage(stage_index)

    def _resolve_config(self) -> RunConfig:
        return self._mirror.state.resolve_config(self._config)

    def _estimate_stage_memory(self, stage_index: int) -> int:
        return estimate_min_footprints(self._resolve_config())[stage_index].memory_bytes

    def _has_outgrown_memory(self, stage_index: int) -> bool:
        has_grown = self._estimate_stage_memory(stage_index) > self._stage_memory_bytes[stage_index]
        return has_grown and self._find_memory_shortage(list(self._stages)) is not None

    def _find_rebuild_shortage(self, stage_index: int) -> str | None:
        rebuild_bytes = estimate_rebuild_bytes(self._resolve_config(), stage_index)
        return self._find_memory_shortage(list(self._stages), rebuild_bytes)

    def _find_memory_shortage(
        self, stage_indices: list[int], reserved_bytes: int = 0
    ) -> str | None:
        """Count the fewest workers, because a declined stage cannot learn that some have left."""
        if self._capacity is None:
            return f"has not measured its capacity: {self._disk_error or 'it is starting'}"
        memory_bytes = max(0, self._capacity.memory_bytes - reserved_bytes)
        capacity = replace(self._capacity, memory_bytes=memory_bytes)
        footprints = estimate_min_footprints(self._resolve_config())
        return find_memory_shortage(capacity, footprints, stage_indices)

    def _lacks_disk_space(self) -> bool:
        """Return whether the blobs of the held stages may not fit beside the stored files."""
        if self._capacity is None or self._disk_error:
            return True
        footprints = estimate_current_footprints(self._resolve_config(), self._mirror.state)
        return bool(find_disk_shortage(self._capacity, footprints, self._capacity.missing_blobs))

    def _record_failure(self, error: BaseException, is_fatal: bool = False) -> None:
        now = asyncio.get_running_loop().time()
        ledger = self._mirror.state
        # Without a snapshot, a stage cannot start, or its updates fill the disks of both holders.
        is_fatal |= any(
            stage is None or len(stage.updates) > ledger.storage.snapshot_interval_steps + 1
            for stage, placement in zip(ledger.stages, ledger.placements, strict=False)
            if self._name in placement.holders
        )
        self._failures.record_failure(error, ledger, now, is_fatal)
        if isinstance(error, ConnectionError):
            for placement in self._placements:
                if placement.owner == self._name and placement.backup:
                    self._prober.reconnect(placement.backup)

    def _start_stage(self, stage_index: int) -> None:
        logger.info("taking over stage %d", stage_index)
        hosted = self._stages[stage_index] = HostedStage(
            self._host,
            self._config,
            stage_index,
            self._credentials.detector_secrets[stage_index],
            self._mirror,
            self._blobs,
            self._has_new_strike.set,
            self._record_failure,
        )
        self._stage_memory_bytes[stage_index] = self._estimate_stage_memory(stage_index)
        self._stage_tasks[stage_index] = self._group.create_task(hosted.run())

    def _disconnect_returned_holders(self, placements: tuple[Placement, ...]) -> None:
        """A link that no placement used was not probed, and may have been partitioned."""
        holders, previous_holders = (
            [name for item in items for name in (item.owner, item.backup) if name]
            for items in (placements, self._placements)
        )
        is_returning = self._name in holders and self._name not in previous_holders
        for name in dict.fromkeys(holders):
            if is_returning or name not in previous_holders:
                self._peers.disconnect(name)

    def _list_loaded_stages(self) -> list[Stage]:
        return [hosted.stage for hosted in self._stages.values() if hosted.stage]

    def _excuse_workers(self) -> None:
        for stage in self._list_loaded_stages():
            stage.workers.relays.excuse_workers()

    def _create_report(self, poll: Poll) -> VerifierReport:
        self._meter.step_seconds = poll.step_seconds
        self._prober.reply_seconds = poll.reply_seconds or self._config.cluster.failover_seconds
        for stage in self._list_loaded_stages():
            stage.workers.pool.meter.record_verifier_utilization(poll.utilization)
        if poll.backoff is not None:
            self._backoff = poll.backoff
        if poll.is_slow:
            self._excuse_workers()
        return VerifierReport(
            ledger_length=self._mirror.state.length,
            disk_error=self._disk_error,
            stages={
                index: msgspec.structs.replace(
                    hosted.create_report(poll.activity),
                    oversized_stages=self._admissions.collect_oversized_stages(index),
                )
                for index, hosted in self._stages.items()
            },
            applications=self._admissions.list_applications(),
            peer_silent_seconds=self._prober.get_silent_seconds(),
            is_current=self._mirror.is_current,
            ledger_error=self._mirror.error,
            capacity=self._capacity,
            declined_stages=self._declined_stages,
            failure=self._failures.get_fault(asyncio.get_running_loop().time()),
            lost_owners=self._admissions.list_lost_owners(),
            admitted_worker_ids=self._admissions.list_admitted_workers(),
            performance=self._meter.performance,
            recent_performance=self._meter.recent_performance,
            backoff=self._backoff,
        )

    async def _watch_strikes(self, request: WatchStrikes) -> PendingStrikes:
        await self._wait_for_ledger(request.ledger_length)
        if not self._export_pending_strikes():
            self._has_new_strike.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(WATCH_TIMEOUT_SECONDS):
                    await self._has_new_strike.wait()
        return PendingStrikes(self._export_pending_strikes())

    def _export_pending_strikes(self) -> dict[int, bytes]:
        records = (hosted.export_pending_strikes() for hosted in self._stages.values())
        return {worker_id: record for item in records for worker_id, record in item.items()}

    def _get_hosted_stage(self, stage_index: int) -> HostedStage:
        if stage_index not in self._stages:
            raise RequestError("stalled", f"{self._name} does not run stage {stage_index}")
        return self._stages[stage_index]

    def _get_relays(self, stage_index: int) -> StageRelays:
        if (stage := self._get_hosted_stage(stage_index).stage) is None:
            raise RequestError("stalled", f"{self._name} is loading stage {stage_index}")
        return stage.workers.relays

    def _admit_relay(self, connection: Connection, request: JoinRelay) -> RelayAdmission:
        if request.version != __version__:
            raise RequestError("version_mismatch", f"this run needs stagewise {__version__}")
        if (admission := self._create_admission(request.stage_index)).owner == self._name:
            self._get_relays(request.stage_index).add_relay(connection, request.address)
        return admission

    def _create_admission(self, stage_index: int) -> RelayAdmission:
        placements = self._mirror.state.placements
        if not self._mirror.has_live_leader or stage_index >= len(placements):
            raise RequestError("stalled", f"{self._name} waits for a coordinator")
        verifiers, cluster = self._admissions.get_member_addresses(), self._config.cluster
        return RelayAdmission(placements[stage_index].owner, verifiers, cluster.failover_seconds)

    def _deliver_to_inbox(self, message: HandOff | Seal) -> None:
        inbox = self._get_hosted_stage(message.stage_index).get_inbox(message.attempt)
        inbox.put(message.direction, message)

    async def _run_phase(self, request: StageMessage) -> Message:
        neighbours: dict[int, Connection] = {}
        if isinstance(request, Plan | Prepare | Abort):
            await self._wait_for_ledger(request.ledger_length)
        if isinstance(request, Plan):
            neighbours = await self._connect_neighbours(request.stage_index)
        hosted = self._get_hosted_stage(request.stage_index)
        return await hosted.handle_request(request, self._create_sender(neighbours))

    async def _wait_for_ledger(self, length: int) -> None:
        try:
            async with asyncio.timeout(LEDGER_TIMEOUT_SECONDS):
                await self._mirror.wait_for_length(length)
        except TimeoutError:
            raise RequestError("stalled", f"the ledger on {self._name} is behind") from None

    async def _connect_neighbours(self, stage_index: int) -> dict[int, Connection]:
        """Return a connection for each adjacent stage that another verifier runs."""
        placements, connections = self._mirror.state.placements, {}
        for index in (stage_index - 1, stage_index + 1):
            if 0 <= index < len(placements) and (owner := placements[index].owner) != self._name:
                try:
                    connections[index] = await self._peers.get_connection(owner, "hand_offs")
                except ConnectionError as error:
                    self._prober.reconnect(owner)
                    detail = f"cannot reach {owner}, which runs stage {index}: {error}"
                    raise RequestError("stalled", detail) from error
        return connections

    def _create_sender(self, neighbours: dict[int, Connection]) -> Sender:
        """One connection carries a whole pass, so a confirmed `Seal` confirms its hand-offs."""

        def send_message(message: HandOff | Seal | FetchPayload) -> asyncio.Future[Any] | None:
            connection = neighbours.get(message.stage_index)
            if isinstance(message, FetchPayload):
                if connection is not None:
                    return connection.call(message, PayloadContent)
                relays = self._get_relays(message.stage_index)
                return asyncio.ensure_future(relays.fetch_payload(message))
            if connection is None:
                self._deliver_to_inbox(message)
            elif isinstance(message, Seal):
                return connection.call(message, Done)
            else:
                connection.notify(message)
            return None

        return send_message

    async def _monitor_resources(self) -> None:
        """The leader counts a copy only once a listing after its `Assignment` shows it."""
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(DISK_CHECK_SECONDS):
                    await self._has_new_placements.wait()
            self._has_new_placements.clear()
            await self._check_resources()
            self._start_assigned_stages()

    async def _check_resources(self) -> None:
        """Delete garbage, and report a disk that cannot be written, so that the stages move."""
        loop, config = asyncio.get_running_loop(), self._resolve_config()
        start_time = loop.time()
        timeout_seconds = DISK_TIMEOUT_SECONDS + DISK_LATENCY_RATIO * max(self._disk_latencies)
        try:
            async with asyncio.timeout(timeout_seconds):
                await self._blobs.collect_garbage(self._mirror.state, self._select_protected_blobs)
                capacity = await measure_capacity(
                    self._host, self._limits, self._mirror.state, self._name
                )
                self._capacity = capacity
                probe_time = loop.time()
                await probe_disk(self._host, config, capacity)
                self._meter.record_disk_probe(loop.time() - probe_time)
            self._disk_error = None
        except TimeoutError:
            self._disk_error = f"a write has not finished in {timeout_seconds:.0f} s"
        except OSError as error:
            self._disk_error = str(error)
        self._disk_latencies.append(min(loop.time() - start_time, DISK_TIMEOUT_SECONDS))

    def _select_protected_blobs(self, stored_ids: list[BlobId]) -> set[BlobId]:
        """Refusals advance the attempt number past the expiry of a download that is still valid."""
        stages = filter(None, (hosted.stage for hosted in self._stages.values()))
        downloads = filter(None, (stage.workers.feed.get_download_blob() for stage in stages))
        return self._successors.protect_blobs(stored_ids).union(downloads)

    async def _fetch_missing_blobs(self) -> None:
        """Restore this copy of each stage even while its owner cannot load it."""
        while True:
            await asyncio.sleep(REPAIR_SECONDS)
            if self._capacity is None or self._disk_error or not self._mirror.has_live_leader:
                continue
            for index, blob_ids in self._capacity.missing_blobs.items():
                with contextlib.suppress(*STORAGE_ERRORS):
                    for blob_id in blob_ids:
                        is_live = blob_id in self._mirror.state.get_live_blobs()
                        if is_live and self._name in self._mirror.state.placements[index].holders:
                            await self._blobs.repair_blob(blob_id)

    async def _scrub_disk(self) -> None:
        while True:
            try:
                await self._blobs.scrub_blobs()
            except OSError as error:
                logger.warning("cannot check the stored blobs: %s", error)
            await asyncio.sleep(SCRUB_SECONDS)

"""Another verifier: a production mirror and backup, with a replayed stage and no large files."""

import asyncio
import functools
import itertools
from collections import defaultdict

import numpy as np

from benchmarks.real_size.links import compute_omitted_path_seconds
from benchmarks.real_size.workers import create_hand_offs
from stagewise.codecs.stage import StageCodecs
from stagewise.model.layout import create_layout
from stagewise.protocol import trusted as messages
from stagewise.protocol.records import Hop, InitialStage, StageCommit
from stagewise.protocol.trusted import Direction
from stagewise.protocol.worker import compute_digest
from stagewise.storage.blobs import create_blob_id
from stagewise.storage.footprint import estimate_stage_sizes
from stagewise.transport.disk import SystemDisk
from stagewise.verifier import node
from stagewise.verifier.attempt.flow import Inbox
from stagewise.verifier.durability import SNAPSHOT_LIFETIME_ATTEMPTS
from stagewise.verifier.work_items import HOP_DIGEST_SIZE

MAX_STORED_BYTES = 1 << 20
DISK_BYTES = 10**12
HAND_OFF_FLOW_FRACTION = 0.25


def create_blob(size: float) -> tuple[str, memoryview]:
    """Return the hash and the content. Pages of zeros take no memory."""
    content = np.zeros(round(size), np.uint8).data
    return create_blob_id(0, content).partition("-")[2], content


class ReplayedStage:
    """Replaces `HostedStage` for the first or the last stage, next to stage `measured_index`."""

    stage = None

    def __init__(self, measured_index, step_seconds, mark_transfer, *arguments):
        _, config, stage_index, _, mirror, blobs, *_ = arguments
        self._measured_index = measured_index
        self._mark_transfer, self._mirror, self._blobs = mark_transfer, mirror, blobs
        self._stage_index, self._config = stage_index, config
        self._step_seconds, self._flow_end_time = step_seconds, 0.0
        self._path_seconds = compute_omitted_path_seconds(config) / (config.model.stage_count - 1)
        codecs = StageCodecs(create_layout(config.model, stage_index), config.compression)
        self._payloads = create_hand_offs(codecs)
        self._digests = [compute_digest(payload)[:HOP_DIGEST_SIZE] for payload in self._payloads]
        sizes = estimate_stage_sizes(config, stage_index)
        self._backup, self._stored_snapshot = mirror.state.placements[stage_index].backup, None
        has_standby = len(config.cluster.verifiers) > config.model.stage_count
        is_measured = self._backup == f"verifier-{measured_index}" and not has_standby
        self._update = create_blob(sizes.update if is_measured else 1)
        self._snapshot = create_blob(sizes.snapshot if is_measured else 2)
        self._inboxes = defaultdict(Inbox)

    async def run(self):
        interval = self._config.storage.snapshot_interval_steps
        while not self._get_worker_ids():  # By then, the other verifier has its placement.
            await self._mirror.wait_for_length(self._mirror.state.length + 1)
        for version in itertools.count(0, interval):
            while self._mirror.state.committed_step_count < version:
                await self._mirror.wait_for_length(self._mirror.state.length + 1)
            await self._store_snapshot()

    def follow_ledger(self):
        self._backup = self._mirror.state.placements[self._stage_index].backup

    def create_report(self, activity):
        is_ready = self._get_worker_ids() and self._stored_snapshot
        initial = None
        if is_ready and self._mirror.state.stages[self._stage_index] is None:
            holders = (f"verifier-{self._stage_index}", self._backup)
            initial = InitialStage("", "", self._stored_snapshot[0], holders)
        return messages.StageReport(None if is_ready else "starting", [], initial=initial)

    def export_pending_strikes(self):
        return {}

    def get_inbox(self, attempt):
        return self._inboxes[attempt]

    async def handle_request(self, request, send):
        match request:
            case messages.Plan():
                return await self._run_flow(request, send)
            case messages.Reduce():
                return messages.ReduceReport([], [], {}, 1.0, 1.0, [])
            case messages.FinishAudits():
                return messages.AuditReport(request.admitted, [])
            case messages.Prepare():
                return messages.Prepared(await self._store_step(request))
        return messages.Aborted(None, [])

    async def _run_flow(self, plan, send):
        loop = asyncio.get_running_loop()
        end_time = self._flow_end_time = max(loop.time(), self._flow_end_time + self._step_seconds)
        if self._stage_index == 0:
            await asyncio.sleep(self._path_seconds / 2)
            await self._send_hand_offs(plan, Direction.FORWARD, send)
            received = await self._receive_hand_offs(plan, Direction.BACKWARD)
            await asyncio.sleep(self._path_seconds / 2)
        else:
            received = await self._receive_hand_offs(plan, Direction.FORWARD)
            await asyncio.sleep(self._path_seconds)
            await self._send_hand_offs(plan, Direction.BACKWARD, send)
        await asyncio.sleep(end_time - loop.time())
        hops = {}
        for index, digest in received.items():
            sent = self._digests[index % len(self._digests)]
            chain = (b"", sent, digest, b"") if self._stage_index == 0 else (digest, b"", b"", sent)
            hops[index] = Hop(self._get_worker_ids(), *chain)
        return messages.FlowReport(hops, {}, [])

    async def _send_hand_offs(self, plan, direction, send):
        address, count = (plan.attempt, self._measured_index, direction), len(plan.sample_ids)
        for index in range(count):
            send(messages.HandOff(*address, [index], [self._payloads[index % len(self._payloads)]]))
            await asyncio.sleep(HAND_OFF_FLOW_FRACTION * self._step_seconds / count)
        await send(messages.Seal(*address, list(range(count))))

    async def _receive_hand_offs(self, plan, direction):
        digests = {}
        while True:
            for event in await self._inboxes[plan.attempt].take_all(direction):
                if isinstance(event, messages.Seal):
                    del self._inboxes[plan.attempt]
                    return digests
                for index, payload in zip(event.microbatches, event.payloads, strict=True):
                    digests[index] = compute_digest(payload)[:HOP_DIGEST_SIZE]

    async def _store_step(self, request):
        ledger, (update_hash, update) = self._mirror.state, self._update
        snapshot_id, snapshot_version = self._stored_snapshot
        detector_id = create_blob_id(ledger.attempt_count, b"")
        update_id = f"{ledger.attempt_count}-{update_hash}"
        blobs = {detector_id: b"", update_id: update, **request.attachments}
        await self._blobs.replicate_blobs(blobs, [], self._backup)
        return StageCommit(
            *("", "", snapshot_id, snapshot_version, update_id, detector_id),
            holders=(f"verifier-{self._stage_index}", self._backup),
            contributors=self._get_worker_ids(),
            accepted_counts=(1,),
            settings_hash=ledger.settings_hash,
        )

    async def _store_snapshot(self):
        ledger, (snapshot_hash, snapshot) = self._mirror.state, self._snapshot
        version = ledger.committed_step_count
        blob_id = f"{ledger.attempt_count + SNAPSHOT_LIFETIME_ATTEMPTS}-{snapshot_hash}"
        self._blobs._outgoing[blob_id] = snapshot
        with self._mark_transfer():
            await self._blobs._write_blobs({blob_id: b""})
            await self._blobs.replicate_in_background(blob_id, self._backup)
        self._stored_snapshot = blob_id, version

    def _get_worker_ids(self):
        return tuple(self._mirror.state.eligible_worker_ids[self._stage_index])


def ignore_free_space() -> None:
    """The capacity checks would count exports, and files that the replayed nodes never write."""

    async def measure_free_space(disk):
        return DISK_BYTES

    SystemDisk.measure_free_space = measure_free_space


def discard_large_files() -> None:
    """A real neighbour, or an operator, has a disk of its own."""
    write_files = SystemDisk.write_files

    async def write_small_files(disk, files):
        await write_files(disk, {name: data[:MAX_STORED_BYTES] for name, data in files.items()})

    async def discard_stream(disk, chunks, get_name):
        async for _ in chunks:
            pass
        await write_files(disk, {get_name(): b""})

    SystemDisk.write_files, SystemDisk.write_stream = write_small_files, discard_stream


def install_neighbour(measured_index: int, step_seconds: float, mark_transfer) -> None:
    discard_large_files()
    node.HostedStage = functools.partial(ReplayedStage, measured_index, step_seconds, mark_transfer)
    node.SCRUB_SECONDS = 10**6

"""Hosts one stage for as long as the ledger assigns it here: load, serve, and load again."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable, Coroutine
from typing import Any

import msgspec

from stagewise.config import RunConfig
from stagewise.detection.detector import StageDetector
from stagewise.model.layout import create_layout
from stagewise.protocol.base import Message, RequestError
from stagewise.protocol.records import AttemptId
from stagewise.protocol.trusted import Abort, Plan, Prepare, Reduce, StageMessage, StageReport
from stagewise.storage.blobs import BlobStore
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.mirror import LedgerMirror
from stagewise.transport.host import Host
from stagewise.transport.identity import derive_secret
from stagewise.transport.inline import select_compute_host
from stagewise.verifier.attempt.flow import Inbox, Sender
from stagewise.verifier.attempt.tasks import MULTIPLICATIONS_PER_VALUE
from stagewise.verifier.durability import STORAGE_ERRORS, StageStorage
from stagewise.verifier.stage import Stage, is_attempt_open

logger = logging.getLogger(__name__)

RETRY_SECONDS = 0.5
REPAIR_SECONDS = 5.0
INITIAL_SNAPSHOT_CAUSE = "storing the initial state on two machines"


class HostedStage:
    """Serves no request and no worker until the weights, baselines and strikes are loaded."""

    def __init__(
        self,
        host: Host,
        config: RunConfig,
        stage_index: int,
        run_secret: bytes,
        mirror: LedgerMirror,
        blobs: BlobStore,
        on_strike: Callable[[], None],
    ) -> None:
        self._config = config
        self._generation = _get_generation(mirror.state)
        self._layout = create_layout(mirror.state.resolve_config(config).model, stage_index)
        upload_cost = MULTIPLICATIONS_PER_VALUE * self._layout.parameter_count
        self._host = select_compute_host(host, upload_cost)
        self._secret = derive_secret(run_secret, f"detector {stage_index}")
        self._mirror = mirror
        self._blobs = blobs
        self._on_strike = on_strike
        self._load_status = "loading the stage's state"
        self._has_snapshot = False
        self._has_changed = asyncio.Event()
        self._operations: dict[AttemptId, asyncio.Task[Message]] = {}
        self._inboxes: defaultdict[AttemptId, Inbox] = defaultdict(Inbox)
        self._serving: asyncio.Task[None] | None = None
        self.stage: Stage | None = None
        self.has_finished_loading = asyncio.Event()
        """Set while `stage` is loaded, and for good once the stage has moved away."""

    @property
    def _ledger(self) -> LedgerState:
        return self._mirror.state

    async def run(self) -> None:
        """Run until cancelled."""
        try:
            while True:
                await self._load_and_serve()
        finally:
            self._unload_stage()
            self.has_finished_loading.set()

    def follow_ledger(self) -> None:
        ledger = self._ledger
        for attempt in list(self._operations):
            if not is_attempt_open(attempt, ledger):
                self._operations.pop(attempt).cancel()
        for attempt in list(self._inboxes):
            if attempt.epoch <= ledger.epoch and not is_attempt_open(attempt, ledger):
                del self._inboxes[attempt]
        if self.stage is not None and not self._update_stage(self.stage):
            logger.info("stage %d is behind the ledger", self._layout.stage_index)
            self._unload_stage()
        self._has_changed.set()

    def create_report(self, activity: str) -> StageReport:
        if self.stage is None:
            return StageReport(self._load_status, [])
        self.stage.workers.run_activity = activity
        report = self.stage.create_report(self._ledger)
        if report.stall_cause is None and not self._has_snapshot:
            return msgspec.structs.replace(report, stall_cause=INITIAL_SNAPSHOT_CAUSE)
        return report

    def export_pending_strikes(self) -> dict[int, bytes]:
        return self.stage.workers.pool.export_pending_strikes() if self.stage else {}

    def get_inbox(self, attempt: AttemptId) -> Inbox:
        """A neighbour's hand-offs can arrive before the `Plan`, and before its epoch."""
        return self._inboxes[attempt]

    async def handle_request(self, request: StageMessage, send: Sender) -> Message:
        """Run one phase of an attempt, after ending its phase that still runs."""
        self._get_stage(request)
        while (
            previous := self._operations.get(request.attempt)
        ) is not None and not previous.done():
            previous.cancel()
            await asyncio.wait([previous])
        operation = asyncio.ensure_future(self._start_phase(request, send))
        self._operations[request.attempt] = operation
        await asyncio.wait([operation])
        if operation.cancelled():
            raise RequestError("stalled", "the attempt ended before this stage finished")
        error = operation.exception()
        while isinstance(error, BaseExceptionGroup):
            error = error.exceptions[0]
        if isinstance(error, STORAGE_ERRORS) and not isinstance(error, RequestError):
            raise RequestError("stalled", f"cannot store the state on two machines: {error}")
        if error is not None:
            raise error
        return operation.result()

    def _update_stage(self, stage: Stage) -> bool:
        """Let `stage` adopt what the ledger confirms. Return False if it must be loaded again."""
        ledger = self._ledger
        return self._generation == _get_generation(ledger) and stage.follow_ledger(ledger)

    def _get_stage(self, request: StageMessage) -> Stage:
        if not is_attempt_open(request.attempt, self._ledger):
            raise RequestError("stalled", f"the ledger cannot end {request.attempt}")
        if self.stage is None:
            raise RequestError("stalled", self._load_status)
        return self.stage

    def _start_phase(self, request: StageMessage, send: Sender) -> Coroutine[Any, Any, Message]:
        stage = self._get_stage(request)
        match request:
            case Plan():
                return stage.run_flow(request, self._ledger, self.get_inbox(request.attempt), send)
            case Reduce():
                return stage.reduce_gradients(request)
            case Prepare():
                return stage.prepare_step(request, self._ledger)
            case Abort():
                return stage.abort_attempt(request, self._ledger)
        raise RequestError("unexpected_message", f"a stage does not accept {type(request)}")

    async def _load_and_serve(self) -> None:
        self._config = self._ledger.resolve_config(self._config)
        self._generation = _get_generation(self._ledger)
        storage = StageStorage(self._host, self._config, self._layout, self._blobs)
        try:
            stage = await self._load_stage(storage)
        except STORAGE_ERRORS as error:
            self._load_status = f"cannot load the stage's state: {error}"
            logger.warning("stage %d: %s", self._layout.stage_index, self._load_status)
            await asyncio.sleep(RETRY_SECONDS)
            return
        stage.workers.pool.on_strike = self._on_strike
        if self._update_stage(stage):
            self._has_snapshot = stage.state.version > 0
            async with asyncio.TaskGroup() as group:
                self.stage = stage
                self._serving = group.create_task(self._serve_stage(stage, storage))
                self.has_finished_loading.set()

    async def _load_stage(self, storage: StageStorage) -> Stage:
        stage_index = self._layout.stage_index
        stored, detector_blob = (
            self._ledger.stages[stage_index],
            self._ledger.detectors[stage_index],
        )
        state = await storage.load_state(stored)
        detector_state = await storage.load_detector(detector_blob)
        detector = await self._host.run_blocking(
            StageDetector, self._layout, self._config, self._secret, detector_state
        )
        if detector_blob in self._ledger.stale_detectors:
            detector.reset_baselines()
        logger.info("stage %d is loaded at version %d", stage_index, state.version)
        return Stage(
            self._host, self._config, self._layout, storage, state, detector, detector_blob
        )

    def _unload_stage(self) -> None:
        if self.stage is not None:
            self.stage.close_attempts()
        self.stage, self._load_status = None, "loading the stage's state"
        self.has_finished_loading.clear()
        for task in (*self._operations.values(), self._serving):
            if task is not None:
                task.cancel()

    async def _serve_stage(self, stage: Stage, storage: StageStorage) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(stage.workers.run(lambda: self._mirror.has_live_leader))
            group.create_task(self._maintain_copies(stage, storage))

    async def _maintain_copies(self, stage: Stage, storage: StageStorage) -> None:
        """Write snapshots, and restore the second copy after a loss, also while no step runs."""
        loop = asyncio.get_running_loop()
        repaired_trigger, next_repair_time = None, 0.0
        while True:
            self._has_changed.clear()
            ledger = self._ledger
            # A backup that restarts, perhaps with an empty disk, causes a refusal and no move.
            placement = ledger.placements[self._layout.stage_index]
            trigger = (placement, ledger.epoch, ledger.refusal_count)
            try:
                if trigger != repaired_trigger or loop.time() >= next_repair_time:
                    await storage.repair_copies(self._ledger)
                    repaired_trigger, next_repair_time = trigger, loop.time() + REPAIR_SECONDS
                if storage.is_snapshot_due(self._ledger):
                    await storage.store_background_snapshot(self._ledger, lambda: stage.state)
                    self._has_snapshot = True
            except STORAGE_ERRORS as error:
                logger.info("stage %d cannot copy its state: %s", self._layout.stage_index, error)
                await asyncio.sleep(RETRY_SECONDS)
                continue
            try:
                async with asyncio.timeout_at(next_repair_time):
                    await self._has_changed.wait()
            except TimeoutError:
                continue


def _get_generation(ledger: LedgerState) -> tuple[str, int]:
    """Return a value that changes with the settings and with each rollback."""
    return ledger.settings_hash, ledger.discarded_step_count

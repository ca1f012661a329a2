"""Hosts one stage for as long as the ledger assigns it here: load, serve, and load again."""

import asyncio
import contextlib
import gc
import logging
from collections import defaultdict
from collections.abc import Callable, Coroutine
from typing import Any

import msgspec

from stagewise.config import RunConfig
from stagewise.detection.detector import StageDetector
from stagewise.model.errors import CheckpointError
from stagewise.model.layout import create_layout
from stagewise.protocol.base import Message, RequestError
from stagewise.protocol.records import AttemptId, Placement
from stagewise.protocol.settings import REVISION_KEY, SettingValues, get_shared_settings
from stagewise.protocol.status import LOADING_CAUSE
from stagewise.protocol.trusted import (
    Abort,
    FinishAudits,
    Plan,
    Prepare,
    Reduce,
    StageMessage,
    StageReport,
)
from stagewise.relay.results import MULTIPLICATIONS_PER_VALUE
from stagewise.storage.blob_progress import cancel_tasks
from stagewise.storage.blobs import BlobStore
from stagewise.storage.footprint import MIN_LARGE_REPLICA_BYTES
from stagewise.storage.ledger_contents import StoredStage
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.mirror import LedgerMirror
from stagewise.training.replica_rebuild import ReplicaState
from stagewise.training.state import StageState, StateError
from stagewise.transport.host import Host
from stagewise.transport.inline import select_compute_host
from stagewise.verifier.attempt.flow import Inbox, Sender
from stagewise.verifier.durability import STORAGE_ERRORS, StageStorage, is_same_version
from stagewise.verifier.failures import REMOTE_ERRORS, describe_error, get_first_error
from stagewise.verifier.replica_loader import load_replica
from stagewise.verifier.scheduling.replica_feed import DeltaHistory
from stagewise.verifier.stage import Stage, is_attempt_open

logger = logging.getLogger(__name__)

RETRY_SECONDS = 0.5
REPAIR_SECONDS = 5.0
INITIAL_SNAPSHOT_CAUSE = "storing the initial state on two machines"
IN_PLACE_KEY_PREFIXES = (
    "optimizer.",
    "storage.",
    "training.step_count",
    "training.min_admitted_fraction",
    "training.overlap_ramp_steps",
    "training.max_sample_retries",
    "training.validation_",
    "scheduling.rebalance_seconds",
    REVISION_KEY,
)
"""Only the coordinator, the optimizer and the storage read these. A change of another key restarts
the stage on the state that it has in memory, and its workers reconnect."""


class HostedStage:
    """Serves no request and no worker until the replica, baselines and strikes are loaded."""

    def __init__(
        self,
        host: Host,
        config: RunConfig,
        stage_index: int,
        detector_secret: bytes,
        mirror: LedgerMirror,
        blobs: BlobStore,
        on_strike: Callable[[], None],
        on_failure: Callable[[BaseException, bool], None],
    ) -> None:
        self._config = config
        self._settings_hash = mirror.state.settings_hash
        self._discarded_step_count = mirror.state.discarded_step_count
        """Changes with each rollback."""
        self._retained_state: StageState | None = None
        """Of a stage that restarts only to apply new settings."""
        self._layout = create_layout(mirror.state.resolve_config(config).model, stage_index)
        upload_cost = MULTIPLICATIONS_PER_VALUE * self._layout.parameter_count
        self._host = select_compute_host(host, upload_cost)
        self._secret = detector_secret
        self._mirror = mirror
        self._blobs = blobs
        self._on_strike = on_strike
        self._on_failure = on_failure
        """Gets an error, and whether the stage must be loaded again because of it."""
        self._load_status = LOADING_CAUSE
        self._has_load_failed = False
        """The stage then waits for its whole state, so that no attempt opens in vain."""
        self._storage = StageStorage(self._host, config, self._layout, blobs)
        self._has_changed = asyncio.Event()
        self._operations: dict[AttemptId, asyncio.Task[Message]] = {}
        self._refused_attempts: set[AttemptId] = set()
        """The leader has begun to refuse them, and the ledger does not have their records yet."""
        self._inboxes: defaultdict[AttemptId, Inbox] = defaultdict(Inbox)
        self._serving: asyncio.Task[None] | None = None
        self._delta_history: DeltaHistory | None = None
        self.stage: Stage | None = None
        self.has_finished_loading = asyncio.Event()
        """Set while `stage` is loaded, and for good once the stage has moved away."""

    @property
    def _ledger(self) -> LedgerState:
        return self._mirror.state

    @property
    def _placement(self) -> Placement:
        return self._ledger.placements[self._layout.stage_index]

    async def run(self) -> None:
        """Run until cancelled."""
        try:
            while True:
                try:
                    await self._load_and_serve()
                except Exception as error:
                    self._report_load_error(get_first_error(error))
                else:
                    continue
                await asyncio.sleep(RETRY_SECONDS)
        finally:
            self._unload_stage()
            self.has_finished_loading.set()

    def follow_ledger(self) -> None:
        ledger = self._ledger
        for attempt in list(self._operations):
            if not is_attempt_open(attempt, ledger):
                self._operations.pop(attempt).cancel()
                self._refused_attempts.discard(attempt)
        for attempt in list(self._inboxes):
            if attempt.epoch <= ledger.epoch and not is_attempt_open(attempt, ledger):
                del self._inboxes[attempt]
        if self.stage is not None and not self._update_stage(self.stage):
            logger.info("stage %d is behind the ledger", self._layout.stage_index)
            self._delta_history = self.stage.workers.feed.get_history()
            self._unload_stage()
        self._has_changed.set()
        self._has_changed.clear()

    def create_report(self, activity: str) -> StageReport:
        if self.stage is None:
            return StageReport(self._load_status, [])
        self.stage.workers.record_poll(activity)
        report = self.stage.create_report(self._ledger)
        if self._ledger.stages[self._layout.stage_index] is None:
            links, cause = self.stage.workers.pool.links.values(), INITIAL_SNAPSHOT_CAUSE
            if (count := sum(bool(link.replica_hashes) for link in links)) < len(links):
                # The downloads share the uplink with the second copy, and are most of the bytes.
                cause = (
                    f"{count} of {len(links)} workers have downloaded the weights, while {cause}"
                )
            return msgspec.structs.replace(
                report,
                stall_cause=cause,
                initial=self._storage.get_initial_stage(self._ledger),
                checkpoint=self._layout.model.checkpoint,
                tokenizer_fingerprint=self._storage.tokenizer_fingerprint,
            )
        return msgspec.structs.replace(
            report,
            is_snapshot_due=self._storage.is_snapshot_due(self._ledger),
            is_store_overdue=self._storage.is_store_overdue(),
            is_stored_locally=self._storage.is_stored_locally(),
            adoption=self._storage.adoption,
            last_snapshot=self._storage.get_last_snapshot(),
        )

    def export_pending_strikes(self) -> dict[int, bytes]:
        return self.stage.workers.pool.strikes.export_pending_records() if self.stage else {}

    def get_inbox(self, attempt: AttemptId) -> Inbox:
        """A neighbour's hand-offs can arrive before the `Plan`, and before its epoch."""
        return self._inboxes[attempt]

    async def handle_request(self, request: StageMessage, send: Sender) -> Message:
        """Run one phase of an attempt, after ending its phase that still runs."""
        self._get_stage(request)
        if isinstance(request, FinishAudits | Abort):
            self._refused_attempts.add(request.attempt)
        elif request.attempt in self._refused_attempts:  # It was sent on an earlier connection.
            raise RequestError("stalled", "the attempt is already refused")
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
        if (error := operation.exception()) is None:
            return operation.result()
        self._on_failure(error := get_first_error(error), False)
        if isinstance(error, REMOTE_ERRORS) and not isinstance(error, RequestError):
            raise RequestError("stalled", f"cannot store the state on two machines: {error}")
        if isinstance(error, OSError | MemoryError):
            raise RequestError("stalled", f"its verifier failed: {describe_error(error)}")
        raise error

    def _update_stage(self, stage: Stage) -> bool:
        """Let `stage` adopt what the ledger confirms. Return False if it must be loaded again."""
        ledger = self._ledger
        is_rolled_back = self._discarded_step_count != ledger.discarded_step_count
        if is_rolled_back or not stage.follow_ledger(ledger):
            return False
        if self._settings_hash != ledger.settings_hash:
            config = ledger.resolve_config(self._config)
            if _get_session_settings(config) != _get_session_settings(self._config):
                self._retained_state = stage.state if isinstance(stage.state, StageState) else None
                return False
            self._config, self._settings_hash = config, ledger.settings_hash
            stage.set_config(config)
        return True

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
            case FinishAudits():
                return stage.finish_audits(request)
            case Prepare():
                return stage.prepare_step(request, self._ledger)
            case Abort():
                return stage.abort_attempt(request, self._ledger)
        raise RequestError("unexpected_message", f"a stage does not accept {type(request)}")

    async def _load_and_serve(self) -> None:
        self._config = self._ledger.resolve_config(self._config)
        if self._discarded_step_count != self._ledger.discarded_step_count:
            self._retained_state = None
        self._settings_hash = self._ledger.settings_hash
        self._discarded_step_count = self._ledger.discarded_step_count
        storage = self._storage = StageStorage(
            self._host, self._config, self._layout, self._blobs, self._ledger.discarded_step_count
        )
        stage = await self._load_stage(storage)
        stage.workers.pool.strikes.on_strike = self._on_strike
        stage.workers.feed.adopt_history(storage.delta_history)
        stage.workers.feed.adopt_history(self._delta_history)
        storage.delta_history = self._delta_history = None
        if self._update_stage(stage):
            async with asyncio.TaskGroup() as group:
                self.stage = stage
                self._serving = group.create_task(self._serve_stage(stage, storage))
                self.has_finished_loading.set()

    def _report_load_error(self, error: BaseException) -> None:
        """An error ends this stage until its next load, and not the other stages or the mirror."""
        self._unload_stage()
        self._has_load_failed = True
        self._load_status = f"cannot load the stage's state: {describe_error(error)}"
        logger.warning("stage %d: %s", self._layout.stage_index, self._load_status)
        if not isinstance(error, CheckpointError):
            self._on_failure(error, True)
        if not isinstance(error, (*STORAGE_ERRORS, CheckpointError, MemoryError)):
            context = {"message": "A stage failed", "exception": error}
            asyncio.get_running_loop().call_exception_handler(context)

    async def _load_stage(self, storage: StageStorage) -> Stage:
        stage_index = self._layout.stage_index
        stored, detector_blob = (
            self._ledger.stages[stage_index],
            self._ledger.detectors[stage_index],
        )
        state: StageState | ReplicaState | None = self._retained_state
        self._retained_state = None
        if state is None or stored is None or not is_same_version(state, stored):
            del state  # The load reuses its memory.
            if 4 * self._layout.parameter_count >= MIN_LARGE_REPLICA_BYTES:
                gc.collect()  # The previous `Stage` is in reference cycles.
            state = await self._load_replica(stored) or await self._load_state(storage, stored)
        detector_state = await storage.load_detector(detector_blob)
        detector = await self._host.run_blocking(
            StageDetector, self._layout, self._config, self._secret, detector_state
        )
        if detector_blob in self._ledger.stale_detectors:
            detector.reset_baselines()
        return Stage(
            self._host, self._config, self._layout, storage, state, detector, detector_blob
        )

    async def _load_replica(self, stored: StoredStage | None) -> ReplicaState | None:
        """Return None if only the load of the whole state can give the replica."""
        if stored is None or self._has_load_failed or self._config.compression.weights == "float32":
            return None
        stage_index = self._layout.stage_index
        holders = [*dict.fromkeys((*self._ledger.holders[stage_index], *self._placement.holders))]
        former_holders = set(holders).difference(self._placement.holders)
        context = self._host, self._config, self._layout, self._blobs
        try:
            state, history = await load_replica(*context, stored, holders, former_holders)
        except (*STORAGE_ERRORS, StateError) as error:
            logger.info("stage %d cannot load its replica first: %s", stage_index, error)
            return None
        self._storage.delta_history = history
        return state

    async def _load_state(self, storage: StageStorage, stored: StoredStage | None) -> StageState:
        state = await storage.load_state(stored)
        logger.info("stage %d is loaded at version %d", self._layout.stage_index, state.version)
        self._has_load_failed = False
        return state

    def _unload_stage(self) -> None:
        if self.stage is not None:
            self.stage.close_attempts()
        self.stage, self._load_status = None, LOADING_CAUSE
        self.has_finished_loading.clear()
        for task in (*self._operations.values(), self._serving):
            if task is not None:
                task.cancel()
        self._serving = None  # The traceback of its cancellation refers to the stage.

    async def _serve_stage(self, stage: Stage, storage: StageStorage) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(stage.workers.run(lambda: self._mirror.has_live_leader))
            if isinstance(stage.state, ReplicaState):
                stored = self._ledger.stages[self._layout.stage_index]
                stage.complete_state(await self._load_state(storage, stored))
                storage.delta_history = None
            group.create_task(self._repair_copies(storage))
            group.create_task(self._store_snapshots(stage, storage))

    async def _repair_copies(self, storage: StageStorage) -> None:
        """Restore the second copy after a loss, also while no step runs."""

        def get_trigger() -> object:
            """A backup that restarts, perhaps with an empty disk, causes a refusal and no move."""
            return self._placement, self._ledger.epoch, self._ledger.refusal_count

        while True:
            trigger, delay_seconds = get_trigger(), REPAIR_SECONDS
            try:
                await self._run_until_moved(storage.repair_copies(self._ledger))
            except STORAGE_ERRORS as error:
                logger.info("stage %d cannot copy its state: %s", self._layout.stage_index, error)
                delay_seconds = RETRY_SECONDS
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(delay_seconds):
                    await self._wait_for_change(get_trigger, trigger)

    async def _store_snapshots(self, stage: Stage, storage: StageStorage) -> None:
        while True:
            await self._wait_for_change(lambda: storage.is_snapshot_due(self._ledger), False)
            try:
                await self._store_snapshot(storage, stage.get_whole_state)
            except STORAGE_ERRORS as error:
                logger.warning(
                    "stage %d cannot store a snapshot: %s", self._layout.stage_index, error
                )
                self._on_failure(error, False)
                await asyncio.sleep(RETRY_SECONDS)

    async def _store_snapshot(
        self, storage: StageStorage, get_state: Callable[[], StageState]
    ) -> None:
        snapshot = await storage.write_background_snapshot(self._ledger, get_state)
        await self._run_until_moved(
            storage.replicate_snapshot(snapshot, self._placement, get_state)
        )

    async def _run_until_moved(self, transfer: Coroutine[Any, Any, None]) -> None:
        """Cancel `transfer` if the backup is replaced, since the previous one may be hung."""
        move = self._wait_for_change(lambda: self._placement, self._placement)
        tasks = [asyncio.create_task(transfer), asyncio.create_task(move)]
        try:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            if tasks[0].done():
                tasks[0].result()
        finally:
            cancel_tasks(tasks)

    async def _wait_for_change(self, get_value: Callable[[], object], previous: object) -> None:
        while get_value() == previous:
            await self._has_changed.wait()


def _get_session_settings(config: RunConfig) -> SettingValues:
    """Return the settings with which the detector and the workers' sessions are created."""
    values = get_shared_settings(config)
    return {key: values[key] for key in values if not key.startswith(IN_PLACE_KEY_PREFIXES)}

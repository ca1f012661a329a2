"""The durable state of one stage: a snapshot, the updates since, and the detector state.

A verifier trusts only what the ledger's hashes confirm, so an old, empty or damaged disk is a
cache miss. Snapshots are written in the background, and a later commit adopts them, or in a
stall a `SnapshotAdoption`. An `Initialization` adopts the first one, which is of the initial state.
"""

import asyncio
import itertools
import logging
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeGuard

from stagewise.config import RunConfig
from stagewise.data.errors import DataError
from stagewise.data.tokenizer import load_checkpoint_tokenizer
from stagewise.model.errors import CheckpointError
from stagewise.model.huggingface import compute_checkpoint_fingerprint
from stagewise.model.layout import StageLayout
from stagewise.model.metadata import encode_checkpoint_metadata, read_checkpoint_metadata
from stagewise.numerics.buffers import concatenate_buffers
from stagewise.protocol.base import RequestError
from stagewise.protocol.records import (
    AttemptId,
    BlobId,
    InitialStage,
    Placement,
    SnapshotAdoption,
    StageCommit,
)
from stagewise.protocol.settings import hash_config
from stagewise.storage.blob_buffer import ChunkList
from stagewise.storage.blob_id import get_blob_expiry
from stagewise.storage.blob_progress import cancel_tasks
from stagewise.storage.blobs import BlobStore, create_blob_id
from stagewise.storage.errors import BlobUnavailableError
from stagewise.storage.footprint import REPLAY_READ_COUNT
from stagewise.storage.ledger_contents import StoredStage
from stagewise.storage.ledger_state import LedgerState
from stagewise.training.replica_rebuild import ReplicaState
from stagewise.training.snapshot import StateBuilder, encode_snapshot
from stagewise.training.state import StageState, StateError, StateUpdate, create_initial_state
from stagewise.transport.host import Host
from stagewise.transport.peers import get_verifier_addresses
from stagewise.verifier.scheduling.replica_feed import DeltaHistory, extend_history

logger = logging.getLogger(__name__)

# A background snapshot that no commit adopts within this many attempts is garbage.
SNAPSHOT_LIFETIME_ATTEMPTS = 64
# A store is overdue after this time plus that of its update log at this rate.
STORE_GRACE_SECONDS = 3.0
MIN_STORE_BYTES_PER_SECOND = 25e6
STORAGE_ERRORS = (OSError, RequestError, BlobUnavailableError)


@dataclass(frozen=True)
class _Snapshot:
    blob_id: BlobId
    version: int


class StageStorage:
    """Loads and stores the state of one stage."""

    def __init__(
        self,
        host: Host,
        config: RunConfig,
        layout: StageLayout,
        blobs: BlobStore,
        discarded_step_count: int = 0,
    ):
        self._discarded_step_count = discarded_step_count
        self._host = host
        self._config = config
        self._layout = layout
        self._blobs = blobs
        self._written_snapshot: _Snapshot | None = None
        self._new_snapshot: _Snapshot | None = None
        """`_written_snapshot`, once the backup has it too."""
        self._lifetime_attempts = SNAPSHOT_LIFETIME_ATTEMPTS
        self._last_expiry: int | None = None
        self.adoption: SnapshotAdoption | None = None
        """For `_new_snapshot`, if the last `repair_copies` found it on both holders."""
        self._initial_stage: InitialStage | None = None
        self._checkpoint_fingerprint = self.tokenizer_fingerprint = ""
        self._checkpoint_metadata: bytes | None = None
        self._settings_hash = hash_config(config)
        self._store_deadline = math.inf
        self._step_blob_ids: list[BlobId] = []
        """Those that `store_step` is replicating. Empty while it hashes or writes a snapshot."""
        self.backup_wait_seconds = 0.0
        """How long the last step waited for the backup after this disk had it."""
        self.delta_history: DeltaHistory | None = None
        """Of the logs that `load_state` has replayed. A lost owner may not have sent the last."""

    def set_config(self, config: RunConfig) -> None:
        self._config, self._settings_hash = config, hash_config(config)

    def is_store_overdue(self) -> bool:
        return asyncio.get_running_loop().time() > self._store_deadline

    def is_stored_locally(self) -> bool:
        return bool(self._step_blob_ids) and self._blobs.has_intact_blobs(self._step_blob_ids)

    def get_last_snapshot(self) -> BlobId | None:
        return self._written_snapshot.blob_id if self._written_snapshot else None

    async def load_state(self, stored: StoredStage | None) -> StageState:
        """Rebuild the committed state, from whichever verifiers have the blobs."""
        run_blocking = self._host.run_blocking
        if stored is None:
            return await run_blocking(self._create_initial_state)
        state = await run_blocking((await self._replay_chain(stored)).get_state)
        if not is_same_version(state, stored):
            raise StateError(
                f"the stored state rebuilds to weights {state.weights_hash}, and the ledger "
                f"names {stored.weights_hash} for version {stored.version}",
            )
        return state

    async def load_detector(self, blob_id: BlobId | None) -> bytes | None:
        return None if blob_id is None else await self._blobs.fetch_blob(blob_id)

    async def store_detector(
        self, attempt: AttemptId, detector: bytes, backup: str | None
    ) -> BlobId:
        blob_id = create_blob_id(attempt.number, detector)
        await self._blobs.replicate_blobs({blob_id: detector}, [], backup)
        return blob_id

    async def store_step(
        self,
        ledger: LedgerState,
        update: StateUpdate,
        detector: bytes,
        attachments: dict[BlobId, bytes],
        contributors: tuple[int, ...],
    ) -> StageCommit:
        """Return once the owner and the backup can each rebuild `update.state` from their disks."""
        stage_index, attempt_number = self._layout.stage_index, ledger.attempt_count
        placement, stored = ledger.placements[stage_index], ledger.stages[stage_index]
        detector_id = create_blob_id(attempt_number, detector)
        blobs = {detector_id: detector, **attachments}
        if stored is None:
            raise RequestError("stalled", "the ledger has no initial state of the stage")
        snapshot, required = self._select_chain(stored, ledger)
        update_id: BlobId | None
        timeout_seconds = STORE_GRACE_SECONDS + len(update.log) / MIN_STORE_BYTES_PER_SECOND
        self._store_deadline = asyncio.get_running_loop().time() + timeout_seconds
        try:
            update_id = await self._host.run_blocking(create_blob_id, attempt_number, update.log)
            self._step_blob_ids = [*blobs, update_id]
            self.backup_wait_seconds = await self._blobs.replicate_blobs(
                {**blobs, update_id: update.log}, required, placement.backup
            )
        except BlobUnavailableError as error:
            logger.warning("stage %d writes a new snapshot: %s", stage_index, error)
            update_id = self._new_snapshot = None
            self._step_blob_ids = []
            snapshot = await self._write_snapshot(lambda: update.state, attempt_number)
            self._step_blob_ids = [*blobs]
            await self._blobs.replicate_blobs(blobs, [snapshot.blob_id], placement.backup)
        finally:
            self._store_deadline, self._step_blob_ids = math.inf, []
        return StageCommit(
            weights_hash=update.state.weights_hash,
            replica_hash=update.state.replica_hash,
            snapshot=snapshot.blob_id,
            snapshot_version=snapshot.version,
            update=update_id,
            detector=detector_id,
            holders=placement.holders,
            contributors=contributors,
            settings_hash=self._settings_hash,
        )

    def get_initial_stage(self, ledger: LedgerState) -> InitialStage | None:
        """Return the initial state, if its current holders have it and the ledger does not."""
        stage_index, initial = self._layout.stage_index, self._initial_stage
        if initial is None or ledger.stages[stage_index] is not None:
            return None
        return initial if initial.holders == ledger.placements[stage_index].holders else None

    def is_snapshot_due(self, ledger: LedgerState) -> bool:
        stored = ledger.stages[self._layout.stage_index]
        if stored is None:
            return self.get_initial_stage(ledger) is None
        if _is_adoptable(self._new_snapshot, stored, ledger):
            return False
        interval = self._config.storage.snapshot_interval_steps
        offset = self._compute_snapshot_offset(ledger)
        return (stored.version + offset) // interval > (
            stored.snapshot_version + offset
        ) // interval

    async def write_background_snapshot(
        self, ledger: LedgerState, get_state: Callable[[], StageState]
    ) -> _Snapshot:
        """`get_state` returns the committed state. A retry does not write another file."""
        stage_index, snapshot = self._layout.stage_index, self._written_snapshot
        if not _is_adoptable(snapshot, ledger.stages[stage_index], ledger):
            expiry = self._last_expiry = self._choose_expiry(ledger)
            snapshot = self._written_snapshot = await self._write_snapshot(get_state, expiry)
        return snapshot

    async def replicate_snapshot(
        self, snapshot: _Snapshot, placement: Placement, get_state: Callable[[], StageState]
    ) -> None:
        """Copy `snapshot` to the backup, after which a record may adopt it."""
        try:
            await self._blobs.replicate_in_background(snapshot.blob_id, placement.backup)
        except BlobUnavailableError:
            self._written_snapshot = None
            raise
        if snapshot.version > 0:
            self._new_snapshot = snapshot
            return
        metadata_id = None
        if (metadata := self._checkpoint_metadata) is not None:
            metadata_id = create_blob_id(get_blob_expiry(snapshot.blob_id), metadata)
            await self._blobs.replicate_blobs({metadata_id: metadata}, [], placement.backup)
        self._initial_stage = InitialStage(
            get_state().weights_hash,
            get_state().replica_hash,
            snapshot.blob_id,
            placement.holders,
            self._checkpoint_fingerprint,
            metadata_id,
        )

    async def repair_copies(self, ledger: LedgerState) -> None:
        """Give the owner and the backup every live blob of the stage that they lack."""
        stage_index = self._layout.stage_index
        backup, self.adoption = ledger.placements[stage_index].backup, None
        try:
            await self._blobs.replicate_blobs({}, ledger.get_stage_blobs(stage_index), backup)
        except BlobUnavailableError:
            # One lost blob must not prevent the repair of the others. Commits advance `ledger`
            # meanwhile, and the search for a deleted blob waits for every silent verifier.
            for blob_id in ledger.get_stage_blobs(stage_index):
                try:
                    if blob_id in ledger.get_stage_blobs(stage_index):
                        await self._blobs.replicate_blobs({}, [blob_id], backup)
                except BlobUnavailableError as error:
                    logger.debug("stage %d cannot repair a blob: %s", stage_index, error)
                await asyncio.sleep(0)
        await self._confirm_new_snapshot(ledger)

    async def _confirm_new_snapshot(self, ledger: LedgerState) -> None:
        stage_index, snapshot = self._layout.stage_index, self._new_snapshot
        if not _is_adoptable(snapshot, ledger.stages[stage_index], ledger):
            return
        placement = ledger.placements[stage_index]
        try:
            await self._blobs.replicate_blobs({}, [snapshot.blob_id], placement.backup)
        except BlobUnavailableError:
            self._new_snapshot = None
        else:
            self.adoption = SnapshotAdoption(
                stage_index,
                snapshot.blob_id,
                snapshot.version,
                placement.holders,
                self._discarded_step_count,
            )

    async def _replay_chain(self, stored: StoredStage) -> StateBuilder:
        """Overlap the downloads or reads of the logs with their replay."""
        blobs, reads = self._blobs, deque[asyncio.Task[ChunkList]]()
        new_reads = (
            asyncio.create_task(blobs.stream_blob(key, ChunkList)) for key in stored.updates
        )
        try:
            reads.extend(itertools.islice(new_reads, REPLAY_READ_COUNT))
            builder = await blobs.stream_blob(stored.snapshot, lambda: StateBuilder(self._layout))
            while reads:
                chunks = await reads.popleft()
                reads.extend(itertools.islice(new_reads, 1))
                self.delta_history = await self._host.run_blocking(
                    self._replay_log, builder, chunks
                )
        finally:
            cancel_tasks(reads)
        return builder

    def _replay_log(self, builder: StateBuilder, chunks: ChunkList) -> DeltaHistory:
        log = concatenate_buffers(chunks)
        chunks.clear()
        builder.replay_log(log)
        retained_count = self._config.training.max_steps_in_flight + 1
        return extend_history(self.delta_history, log, retained_count)

    def _choose_expiry(self, ledger: LedgerState) -> int:
        """Double the lifetime if the last snapshot expired before its adoption."""
        stored, last_expiry = ledger.stages[self._layout.stage_index], self._last_expiry
        has_expired = last_expiry is not None and last_expiry < ledger.attempt_count
        if has_expired and stored and get_blob_expiry(stored.snapshot) != last_expiry:
            self._lifetime_attempts *= 2
        # Equal content must not get the ID of a replaced or released snapshot.
        used = set(map(get_blob_expiry, (*ledger.adopted_snapshots, *ledger.released_snapshots)))
        expiries = itertools.count(ledger.attempt_count + self._lifetime_attempts)
        return next(expiry for expiry in expiries if expiry not in used)

    def _create_initial_state(self) -> StageState:
        if (checkpoint := self._layout.model.checkpoint) is None:
            return create_initial_state(self._layout, self._config)
        self._checkpoint_fingerprint = compute_checkpoint_fingerprint(checkpoint)
        if self._layout.is_first:
            files = read_checkpoint_metadata(checkpoint)
            self._checkpoint_metadata = encode_checkpoint_metadata(files)
            try:
                tokenizer = load_checkpoint_tokenizer(checkpoint)
            except DataError as error:
                raise CheckpointError(str(error)) from error
            self.tokenizer_fingerprint = tokenizer.fingerprint if tokenizer else ""
        state = create_initial_state(self._layout, self._config)
        if compute_checkpoint_fingerprint(checkpoint) != self._checkpoint_fingerprint:
            raise CheckpointError(f"{checkpoint} changed while it was read")
        return state

    def _compute_snapshot_offset(self, ledger: LedgerState) -> int:
        """Stagger the snapshots of the stages that share a machine, and align all others.

        A step waits for its slowest stage, so simultaneous snapshots delay the fewest steps.
        """
        addresses = get_verifier_addresses(self._config.cluster)
        machines = [addresses.get(item.owner, "").rpartition(":")[0] for item in ledger.placements]
        stage_index = self._layout.stage_index
        rank = machines[:stage_index].count(machines[stage_index])
        interval = self._config.storage.snapshot_interval_steps
        if self._config.training.step_count < interval:
            return 0  # `estimate_footprint` counts no further snapshot.
        return rank * interval // machines.count(machines[stage_index])

    def _select_chain(
        self, stored: StoredStage, ledger: LedgerState
    ) -> tuple[_Snapshot, list[BlobId]]:
        """Return the newest snapshot, and all the blobs that rebuild `stored` from it."""
        snapshot = _Snapshot(stored.snapshot, stored.snapshot_version)
        if _is_adoptable(self._new_snapshot, stored, ledger):
            snapshot = self._new_snapshot
        updates = stored.updates[snapshot.version - stored.snapshot_version :]
        return snapshot, [snapshot.blob_id, *updates]

    async def _write_snapshot(self, get_state: Callable[[], StageState], expiry: int) -> _Snapshot:
        parts = encode_snapshot(get_state)
        version, first_part = get_state().version, next(parts)
        blob_id = await self._blobs.write_in_background(
            expiry, itertools.chain([first_part], parts)
        )
        return _Snapshot(blob_id, version)


def _is_adoptable(
    snapshot: _Snapshot | None, stored: StoredStage | None, ledger: LedgerState
) -> TypeGuard[_Snapshot]:
    if snapshot is None or (stored is not None and snapshot.version <= stored.snapshot_version):
        return False
    is_released = snapshot.blob_id in ledger.released_snapshots
    return not is_released and ledger.attempt_count <= get_blob_expiry(snapshot.blob_id)


def is_same_version(state: StageState | ReplicaState, stored: StoredStage | None) -> bool:
    if stored is None:
        return state.version == 0
    return (state.version, state.weights_hash, state.replica_hash) == (
        stored.version,
        stored.weights_hash,
        stored.replica_hash,
    )

"""The rules that each ledger record must satisfy.

The leader checks a record before it appends it, every mirror checks it again, and the audit
replays the same checks.
"""

from collections.abc import Iterable

from stagewise.protocol.records import (
    Assignment,
    AttemptId,
    BaselineWaiver,
    BlobId,
    CheckpointPin,
    Commit,
    Enrolment,
    Epoch,
    Eviction,
    Genesis,
    Initialization,
    InvitationBatch,
    InvitationBinding,
    Pause,
    Rebalance,
    Record,
    Refusal,
    Renaming,
    Revocation,
    Rollback,
    Settings,
    SnapshotAdoption,
    SnapshotRelease,
    StageCommit,
    Strikes,
    Unpinning,
)
from stagewise.storage.blob_id import get_blob_expiry
from stagewise.storage.errors import RecordError, RunEndedError
from stagewise.storage.ledger_contents import LedgerContents
from stagewise.storage.settings import validate_settings
from stagewise.transport.peers import merge_members

_INHERITED_RECORDS = (
    Commit,
    Enrolment,
    Eviction,
    InvitationBinding,
    Rebalance,
    Refusal,
    Renaming,
    Revocation,
    Rollback,
    Strikes,
    Unpinning,
)
"""They change the workers, their bans or their credit."""


def validate_record(state: LedgerContents, record: Record) -> None:
    """Raise `RecordError` unless `record` may be the next record."""
    if isinstance(record, Genesis) != (state.length == 0):
        raise RecordError("Genesis must be the first record, and only the first")
    if state.succession and (isinstance(record, _INHERITED_RECORDS) or record == Pause(False)):
        raise RunEndedError(state.succession.run_id)
    match record:
        case Commit():
            _validate_commit(state, record)
        case Refusal():
            _validate_refusal(state, record)
        case Epoch() if record.epoch <= state.epoch:
            raise RecordError(f"epoch {record.epoch} is stale: the ledger is at {state.epoch}")
        case Epoch() if merge_members(record.verifiers, state.verifiers) != record.verifiers:
            raise RecordError(f"epoch {record.epoch} omits or restores one of {state.verifiers}")
        case Initialization():
            _validate_initialization(state, record)
        case SnapshotAdoption():
            _validate_adoption(state, record)
        case SnapshotRelease():
            for blob_id in record.snapshots:
                _validate_new_blob(state, blob_id)
        case Rollback():
            _validate_rollback(state, record)
        case BaselineWaiver():
            _validate_waiver(state, record)
        case CheckpointPin():
            _validate_pin(state, record)
        case Settings():
            validate_settings(state.model, state.settings, record.values)
        case Enrolment():
            _validate_enrolment(state, record)
        case InvitationBatch() if not record.invitation_ids:
            raise RecordError("invitation_ids is empty")
        case Renaming():
            _validate_worker_ids(state, record.names)
        case Unpinning():
            _validate_worker_ids(state, record.worker_ids)
        case Rebalance():
            _validate_rebalance(state, record)
        case Strikes():
            _validate_worker_ids(state, record.records)
        case Eviction():
            _validate_worker_ids(state, (decision.worker_id for decision in record.decisions))
        case Assignment():
            _validate_stage_count(state, "placements", len(record.placements))
            if any(placement.owner == placement.backup for placement in record.placements):
                raise RecordError("the owner and the backup of a stage must differ")


def _validate_worker_ids(state: LedgerContents, worker_ids: Iterable[int]) -> None:
    if unknown_ids := set(worker_ids).difference(state.workers):
        raise RecordError(f"worker {min(unknown_ids)} is not enrolled")


def _validate_stage_count(state: LedgerContents, field_name: str, count: int) -> None:
    if count != len(state.stages):
        raise RecordError(f"{field_name} has {count} items for {len(state.stages)} stages")


def _validate_attempt(state: LedgerContents, attempt: AttemptId) -> None:
    expected = AttemptId(state.epoch, state.attempt_count, state.committed_step_count)
    if attempt != expected:
        raise RecordError(f"{attempt} is stale or out of order: expected {expected}")


def _validate_new_blob(state: LedgerContents, blob_id: BlobId) -> None:
    try:
        expiry = get_blob_expiry(blob_id)
    except ValueError:
        raise RecordError(f"{blob_id!r} is not a blob ID") from None
    if expiry < state.attempt_count:
        raise RecordError(f"blob {blob_id} expired before attempt {state.attempt_count}")
    if blob_id in state.released_snapshots:
        raise RecordError(f"snapshot {blob_id} was released")


def _validate_enrolment(state: LedgerContents, record: Enrolment) -> None:
    for worker in record.workers:
        if worker.worker_id in state.workers:
            raise RecordError(f"worker ID {worker.worker_id} is already in use")
        if worker.public_key in state.workers_by_key:
            raise RecordError(f"the key of worker {worker.worker_id} is already enrolled")
        if worker.public_key in state.revoked_keys:
            raise RecordError(f"the key of worker {worker.worker_id} is revoked")
        if worker.invitation_id in state.used_invitation_ids:
            raise RecordError(f"invitation {worker.invitation_id} is already used")
        if not 0 <= worker.stage_index < len(state.stages):
            raise RecordError(f"stage_index {worker.stage_index} does not exist")
    for field_name in ("worker_id", "public_key", "invitation_id"):
        if _has_duplicates([getattr(worker, field_name) for worker in record.workers]):
            raise RecordError(f"two workers of one enrolment have the same {field_name}")


def _validate_rebalance(state: LedgerContents, record: Rebalance) -> None:
    for move in record.moves:
        worker = state.workers.get(move.worker_id)
        if worker is None or worker.is_pinned or move.worker_id in state.evictions:
            raise RecordError(f"worker {move.worker_id} is pinned, evicted or not enrolled")
        for stage_index in (move.stage_index, move.assigned_stage_index or 0):
            if not 0 <= stage_index < len(state.stages):
                raise RecordError(f"stage_index {stage_index} does not exist")


def _validate_initialization(state: LedgerContents, record: Initialization) -> None:
    if any(state.stages):
        raise RecordError("the stages already have a stored state")
    _validate_stage_count(state, "stages", len(record.stages))
    if [stage.holders for stage in record.stages] != [item.holders for item in state.placements]:
        raise RecordError(f"the holders of step 0 are not {state.placements}")
    if len({stage.checkpoint_fingerprint for stage in record.stages}) > 1:
        raise RecordError("the stages were loaded from different checkpoints")
    for stage in record.stages:
        for blob_id in filter(None, (stage.snapshot, stage.checkpoint_metadata)):
            _validate_new_blob(state, blob_id)


def _validate_adoption(state: LedgerContents, record: SnapshotAdoption) -> None:
    if not 0 <= record.stage_index < len(state.placements):
        raise RecordError(f"stage_index {record.stage_index} does not exist")
    stage, placement = state.stages[record.stage_index], state.placements[record.stage_index]
    if stage is None or not stage.snapshot_version < record.snapshot_version <= stage.version:
        raise RecordError(f"snapshot_version {record.snapshot_version} is not a stored update's")
    if record.holders != placement.holders:
        raise RecordError(f"holders {record.holders} are not {placement}")
    if record.discarded_step_count != state.discarded_step_count:
        raise RecordError(f"snapshot {record.snapshot} was written before a rollback")
    _validate_new_blob(state, record.snapshot)


def _validate_rollback(state: LedgerContents, record: Rollback) -> None:
    earlier = [item for item in (0, *state.checkpoints) if item < state.committed_step_count]
    if record.step_count not in earlier:
        raise RecordError(
            f"step {record.step_count} is not among the retained earlier steps, {earlier}"
        )


def _validate_waiver(state: LedgerContents, record: BaselineWaiver) -> None:
    if record.step != state.committed_step_count:
        raise RecordError(
            f"the waiver is for step {record.step}, but the next is {state.committed_step_count}"
        )
    for stage_index in record.stage_indices:
        if stage_index not in range(len(state.stages)):
            raise RecordError(f"stage {stage_index} is not between 0 and {len(state.stages) - 1}")


def _validate_pin(state: LedgerContents, record: CheckpointPin) -> None:
    step, count = record.step_count, state.committed_step_count
    if not record.is_pinned:
        if step not in state.pinned_steps:
            raise RecordError(
                f"step {step} is not among the pinned ones, {sorted(state.pinned_steps)}"
            )
    elif step in state.discarded_checkpoints:
        raise RecordError(
            f"the step {step} from before a rollback is pinned. Unpin it first, or pin another step"
        )
    elif step not in (retained := state.get_retained_stages()):
        last_step = max(count, state.settings.get("training.step_count", step))
        if state.needs_unused_epoch:  # A restore carries pins, but not a later `step_count`.
            last_step = max(last_step, step)
        if not max(1, count) <= step <= last_step:
            raise RecordError(
                f"step {step} is neither among the retained ones, {sorted(retained)}, nor between "
                f"{max(1, count)} and the run's last, {last_step}"
            )


def _validate_refusal(state: LedgerContents, record: Refusal) -> None:
    _validate_attempt(state, record.attempt)
    _validate_stage_count(state, "detectors", len(record.detectors))
    for detector, previous in zip(record.detectors, state.detectors, strict=True):
        if detector is not None and detector != previous:
            _validate_new_blob(state, detector)


def _validate_commit(state: LedgerContents, record: Commit) -> None:
    _validate_attempt(state, record.attempt)
    _validate_stage_count(state, "stages", len(record.stages))
    _validate_stage_count(state, "placements", len(state.placements))
    _validate_new_blob(state, record.routes)
    _validate_samples(state, record)
    _validate_settings_hash(state, record.settings_hash)
    for stage_index, stage in enumerate(record.stages):
        try:
            _validate_settings_hash(state, stage.settings_hash)
            _validate_participants(state, stage_index, stage)
            _validate_voters(state, stage_index, stage)
            _validate_stage_blobs(state, stage_index, stage)
        except RecordError as error:
            location = f"step {record.attempt.step}, stage {stage_index}"
            raise RecordError(f"{location}: {error}") from None


def _validate_settings_hash(state: LedgerContents, settings_hash: str) -> None:
    if settings_hash != state.settings_hash:
        raise RecordError(
            f"settings_hash is {settings_hash!r}, and the ledger has {state.settings_hash!r}"
        )


def _validate_samples(state: LedgerContents, record: Commit) -> None:
    if record.admitted_count < 1:
        raise RecordError(f"step {record.attempt.step} admits no microbatch")
    planned = state.list_planned_samples(record)
    if len(planned) != record.planned_count or _has_duplicates(planned):
        raise RecordError(f"sample_ranges are not {record.planned_count} distinct samples")
    for sample_id in planned if min(planned) < state.next_sample_id else ():
        if sample_id < state.next_sample_id and sample_id not in state.retry_counts:
            raise RecordError(f"sample {sample_id} is already committed or dropped")
    if not 0 <= record.staleness <= record.attempt.step:
        raise RecordError(f"weight version {record.weight_version} does not exist")
    if record.staleness >= (depth := state.settings.get("training.max_steps_in_flight", 1)):
        raise RecordError(
            f"staleness is {record.staleness}, and training.max_steps_in_flight is {depth}"
        )
    excluded = [*record.requeued, *record.dropped]
    if _has_duplicates(excluded):
        raise RecordError(f"step {record.attempt.step} requeues or drops a sample twice")
    if unplanned := set(excluded).difference(planned):
        raise RecordError(f"sample {min(unplanned)} was not planned for {record.attempt}")


def _validate_participants(state: LedgerContents, stage_index: int, stage: StageCommit) -> None:
    owner, backup = state.placements[stage_index].owner, state.placements[stage_index].backup
    if stage.holders not in ([(owner, backup), (backup, owner)] if backup else [(owner,)]):
        raise RecordError(f"holders {stage.holders} are not {state.placements[stage_index]}")
    eligible = state.eligible_worker_ids[stage_index]
    if not eligible.issuperset(stage.auditors):
        raise RecordError(f"one of the auditors {stage.auditors} is evicted or not enrolled")
    if 0 < len(stage.contributors) == len(eligible.intersection(stage.contributors)):
        return
    for worker_id in stage.contributors:
        if worker_id in state.evictions:
            step = state.evictions[worker_id].step
            raise RecordError(f"contributor {worker_id} was evicted at step {step}")
        if worker_id not in eligible:
            raise RecordError(f"contributor {worker_id} is not enrolled in this stage")
    raise RecordError(f"contributors {stage.contributors} is empty or has duplicates")


def _validate_voters(state: LedgerContents, stage_index: int, stage: StageCommit) -> None:
    if (voters := stage.voters or state.voters.get(stage_index)) is None:
        return
    if voters.are_trusted and not {*voters.worker_ids} <= {*state.trusted_invitations.values()}:
        raise RecordError(f"one of the voters {voters.worker_ids} is not trusted")
    participant_ids = {*stage.contributors, *stage.auditors}.difference(state.guest_assignments)
    if (count := len(participant_ids.intersection(voters.worker_ids))) < voters.required_count:
        raise RecordError(f"{count} voters took part, and a step needs {voters.required_count}")


def _validate_stage_blobs(state: LedgerContents, stage_index: int, stage: StageCommit) -> None:
    previous, version = state.stages[stage_index], state.committed_step_count + 1
    if previous is None or stage.snapshot != previous.snapshot:
        _validate_new_blob(state, stage.snapshot)
    elif stage.snapshot_version != previous.snapshot_version:
        raise RecordError(f"snapshot {stage.snapshot} has version {previous.snapshot_version}")
    if stage.detector != state.detectors[stage_index]:
        _validate_new_blob(state, stage.detector)
    if stage.update is None:
        oldest_version = version
    else:
        _validate_new_blob(state, stage.update)
        oldest_version = previous.snapshot_version if previous else 0
    if not oldest_version <= stage.snapshot_version <= version:
        raise RecordError(
            f"no updates lead from snapshot_version {stage.snapshot_version} to {version}"
        )


def _has_duplicates(values: list) -> bool:
    return len(set(values)) < len(values)

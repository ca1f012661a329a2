"""The state of a run as a pure fold over its ledger records.

Its size depends on the number of workers and the retention settings, never on the number of steps.
"""

from collections import Counter
from collections.abc import Container, Iterable
from itertools import chain, filterfalse, starmap

import msgspec

from stagewise.config import RunConfig
from stagewise.data.history import extend_periods, rewind_periods
from stagewise.protocol.data_records import DataPeriod, DataVersion
from stagewise.protocol.inheritance import Inheritance, decode_inheritance
from stagewise.protocol.invitation_ids import expand_ids
from stagewise.protocol.records import (
    Assignment,
    BaselineWaiver,
    BlobId,
    CheckpointPin,
    Commit,
    Enrolment,
    Epoch,
    Eviction,
    EvictionDecision,
    Genesis,
    Initialization,
    InvitationBatch,
    InvitationBinding,
    Pause,
    Rebalance,
    Record,
    Refusal,
    Renaming,
    Restore,
    Revocation,
    Rollback,
    Settings,
    SnapshotAdoption,
    SnapshotRelease,
    StageCommit,
    Strikes,
    Succession,
    Unpinning,
    WorkerIdentity,
    WorkerMove,
)
from stagewise.protocol.settings import (
    REVISION_KEY,
    hash_settings,
)
from stagewise.protocol.status import StepSummary
from stagewise.protocol.topology import Topology
from stagewise.storage.blob_id import get_blob_expiry
from stagewise.storage.checkpoints import Cursor, select_retained_versions
from stagewise.storage.ledger_contents import EvictedWorker, LedgerContents, StoredStage
from stagewise.storage.record_rules import validate_record

RECENT_STEP_COUNT = 200
CURSOR_STEP_COUNT = 32
"""The recent steps that each checkpoint keeps, for the status after a long rollback."""
MAX_VALIDATION_COUNT = 512
SCHEDULING_RECORDS = (
    Epoch,
    Assignment,
    InvitationBatch,
    Rebalance,
    Renaming,
    Unpinning,
    Refusal,
    Pause,
    SnapshotAdoption,
    SnapshotRelease,
)
"""A branch of the ledger that has only these can be abandoned without a loss."""


class LedgerState(LedgerContents):
    """The result of applying a prefix of the ledger. `LedgerState()` is the empty prefix."""

    def apply(self, record: Record, entry_hash: str = "") -> None:
        """Validate and apply `record`. After a `RecordError` the state is unchanged."""
        validate_record(self, record)
        begins_history = not self.epoch or self.needs_unused_epoch
        changes_members = isinstance(record, Epoch) and record.verifiers != self.verifiers
        match record:
            case Commit():
                self._apply_commit(record)
            case Refusal():
                for stage_index, detector in enumerate(record.detectors):
                    self.detectors[stage_index] = detector or self.detectors[stage_index]
                self.attempt_count += 1
            case Genesis():
                self._apply_genesis(record)
            case Epoch():
                self._apply_epoch(record)
            case Settings():
                if self.committed_step_count >= self.settings.get("training.step_count", 0):
                    self.resumed_step = self.committed_step_count
                self.settings, self.settings_hash = record.values, hash_settings(record.values)
                self.storage = self.resolve_config(RunConfig()).storage
                if record.applies_retention:
                    self._apply_retention()
            case Enrolment():
                self._apply_enrolment(record)
                self.trusted_invitations.update(record.trusted_invitations)
            case Rebalance():
                for move in record.moves:
                    self._move_worker(move)
            case Strikes():
                self.worker_records.update(record.records)
            case Eviction():
                self._apply_eviction(record)
            case Assignment():
                self.placements = record.placements
            case Initialization():
                self._apply_initialization(record)
            case SnapshotAdoption():
                self._apply_adoption(record)
            case SnapshotRelease():
                released = (*self.released_snapshots, *record.snapshots)
                self.released_snapshots = [
                    key for key in released if get_blob_expiry(key) >= self.attempt_count
                ]
            case Pause():
                self.is_paused = record.is_paused
            case InvitationBatch():
                self.invitation_batches[record.invitation_ids[0]] = record
            case Succession():
                self.succession, self.is_paused = record, True
            case InvitationBinding():
                self._apply_binding(record)
            case Renaming():
                self.changed_names.update(record.names)
            case Unpinning():
                for worker_id in record.worker_ids:
                    worker = self.workers[worker_id]
                    self._store_worker(msgspec.structs.replace(worker, is_pinned=False))
            case Revocation():
                self._revoke_trust(record.invitation_ids)
                self.revoked_keys.update(record.public_keys)
                self.revocation_conflicts.update(record.conflicts)
                self.carried_evictions |= {item.worker.worker_id: item for item in record.evictions}
                self.revoked_invitation_ids |= {*record.invitation_ids} - self.used_invitation_ids
                self.used_invitation_ids.update(record.invitation_ids)
                if record.is_eviction:
                    evicted_ids = self.revoked_invitation_ids.intersection(record.invitation_ids)
                    self.evicted_invitation_ids |= evicted_ids
            case Rollback():
                self._apply_rollback(record.step_count)
            case BaselineWaiver():
                self.waived_stage_indices.update(record.stage_indices)
            case CheckpointPin():
                self._apply_pin(record.step_count, record.is_pinned)
            case Restore():
                self.trusted_invitations = {}  # The backup lacks later revocations and strikes.
                self.revocation_conflicts = dict.fromkeys(self.revocation_conflicts, True)
                self.is_restored, self.routes, self.succession = True, {}, None
                self._keep_checkpoints(self.pinned_steps)
                if self.committed_step_count and 0 not in self.pinned_steps:
                    self.initial_stages = []
                self.needs_unused_epoch, self.copy_id = True, record.copy_id
                earlier_time = self.backup_unix_time or record.backup_unix_time
                self.backup_unix_time = min(earlier_time, record.backup_unix_time)
                self.history_id = max(self.history_id, record.last_history_id)
                if record.verifiers:
                    self.verifiers, self.topology = record.verifiers, Topology()
        if isinstance(record, Restore | Commit) or self._is_operator_change(record):
            self.is_restore_unused = isinstance(record, Restore)
        if isinstance(record, Commit | Rollback | Restore):
            self.waived_stage_indices = set()
        if isinstance(record, Rollback | Restore) or record == Pause(False):
            self.resumed_step = self.committed_step_count
        self.length += 1
        self.head_hash = entry_hash
        if begins_history or changes_members or not isinstance(record, SCHEDULING_RECORDS):
            self.receipt_head = self.epoch, self.length, entry_hash

    def _is_operator_change(self, record: Record) -> bool:
        """Exclude the bans that `restore` carries over, and the settings of an earlier run file."""
        if isinstance(record, Settings):
            return record.values.get(REVISION_KEY, 0) >= self.restore_revision
        is_change = isinstance(record, Rollback | Eviction | Revocation | CheckpointPin)
        return is_change and not self.needs_unused_epoch

    def _apply_genesis(self, record: Genesis) -> None:
        self.run_id, self.model = record.run_id, record.model
        stage_count = record.model.stage_count
        self.stages = [None] * stage_count
        self.detectors = [None] * stage_count
        self.holders = [()] * stage_count
        self.eligible_worker_ids = [set() for _ in range(stage_count)]
        if record.inheritance:
            self._apply_inheritance(decode_inheritance(record.inheritance))

    def _apply_inheritance(self, inherited: Inheritance) -> None:
        self._apply_enrolment(Enrolment(inherited.workers))
        self._apply_eviction(
            Eviction(tuple(starmap(EvictionDecision, inherited.evictions.items())))
        )
        self.worker_records, self.revoked_keys = inherited.worker_records, {*inherited.revoked_keys}
        self.revoked_invitation_ids = expand_ids(inherited.revoked_invitation_ids)
        self.evicted_invitation_ids = set(inherited.evicted_invitation_ids)
        self.revoked_invitation_ids |= self.evicted_invitation_ids
        self.carried_evictions = dict(inherited.carried_evictions)
        self.bound_invitations = inherited.bound_invitations
        self.used_invitation_ids.update(self.revoked_invitation_ids, self.bound_invitations)
        self.trusted_invitations = inherited.trusted_invitations
        self.min_trust_unix_time = inherited.min_trust_unix_time
        self.backup_unix_time = inherited.backup_unix_time
        self.guest_assignments = inherited.guest_assignments
        self.enrolment_counts = inherited.enrolment_counts
        self.inherited_members = inherited.inherited_members
        self.initial_cursor = Cursor(
            committed_step_counts=inherited.committed_step_counts,
            accepted_microbatch_counts=inherited.accepted_microbatch_counts,
            audited_microbatch_counts=inherited.audited_microbatch_counts,
        )
        self._restore_credit(self.initial_cursor)

    def _restore_credit(self, cursor: Cursor) -> None:
        self.accepted_microbatch_counts = dict(cursor.accepted_microbatch_counts)
        self.audited_microbatch_counts = dict(cursor.audited_microbatch_counts)
        self.committed_step_counts = dict.fromkeys(self.workers, 0) | cursor.committed_step_counts

    def _apply_epoch(self, record: Epoch) -> None:
        self.epoch, self.leader, self.verifiers = record.epoch, record.coordinator, record.verifiers
        self.first_verifiers = self.first_verifiers or record.verifiers
        self.topology = record.topology
        self.storage = record.storage or self.storage
        if self.needs_unused_epoch:
            self.history_id, self.needs_unused_epoch = record.epoch, False
        if record.data and record.data.supersedes(self.data):
            self.data_periods = self.plan_data_periods(record.data)
            self.data = record.data.add_history(self.data) if self.data else record.data

    def plan_data_periods(
        self, data: DataVersion, step_count: int | None = None
    ) -> list[DataPeriod]:
        """Return the periods of `step_count`, or the current ones, after an `Epoch` with `data`."""
        periods, position = self.data_periods, (self.committed_step_count, self.next_sample_id)
        if step_count is not None and step_count in self.discarded_periods:
            periods = self.discarded_periods[step_count]
            position = step_count, self.cursors[step_count].next_sample_id
        elif not data.supersedes(self.data):
            return periods
        return extend_periods(periods, data, *position, self.model.sequence_length)

    def _apply_initialization(self, record: Initialization) -> None:
        self.initial_stages = [
            StoredStage(0, stage.weights_hash, stage.replica_hash, stage.snapshot, 0, ())
            for stage in record.stages
        ]
        self.stages = [*self.initial_stages]
        self.holders = [stage.holders for stage in record.stages]
        self.checkpoint_fingerprint = record.stages[0].checkpoint_fingerprint
        self.checkpoint_metadata = record.stages[0].checkpoint_metadata

    def _apply_adoption(self, record: SnapshotAdoption) -> None:
        stage = self.stages[record.stage_index]
        assert stage is not None
        self.stages[record.stage_index] = msgspec.structs.replace(
            stage,
            snapshot=record.snapshot,
            snapshot_version=record.snapshot_version,
            updates=stage.updates[record.snapshot_version - stage.snapshot_version :],
        )
        self.adopted_snapshots.append(record.snapshot)

    def _store_worker(self, worker: WorkerIdentity) -> None:
        self.workers[worker.worker_id] = self.workers_by_key[worker.public_key] = worker

    def _apply_enrolment(self, record: Enrolment) -> None:
        for worker in record.workers:
            self._store_worker(worker)
            self.used_invitation_ids.add(worker.invitation_id)
            self.eligible_worker_ids[worker.stage_index].add(worker.worker_id)
            self.committed_step_counts[worker.worker_id] = 0
            _add_counts(self.enrolment_counts, [worker.stage_index], [1])

    def _apply_binding(self, record: InvitationBinding) -> None:
        """The leader derives `record` from the confirmed state, which can lack a `Revocation`."""
        for key in filterfalse(self.used_invitation_ids.__contains__, record.worker_ids):
            self.bound_invitations[key] = record.worker_ids[key]
        self.trusted_invitations.update(record.trusted_invitations)
        self.used_invitation_ids.update(record.worker_ids)

    def _revoke_trust(self, invitation_ids: Iterable[str]) -> None:
        trusted = self.trusted_invitations
        worker_ids = set(map(trusted.get, invitation_ids))
        self.trusted_invitations = {
            key: worker_id for key, worker_id in trusted.items() if worker_id not in worker_ids
        }

    def _move_worker(self, move: WorkerMove) -> None:
        previous = self.workers[move.worker_id]
        worker = msgspec.structs.replace(previous, stage_index=move.stage_index)
        if worker.first_stage_index is None:
            worker = msgspec.structs.replace(worker, first_stage_index=previous.stage_index)
        self._store_worker(worker)
        self.eligible_worker_ids[previous.stage_index].remove(worker.worker_id)
        self.eligible_worker_ids[worker.stage_index].add(worker.worker_id)
        was_guest = self.guest_assignments.pop(worker.worker_id, None) is not None
        if move.assigned_stage_index is not None:
            self.guest_assignments[worker.worker_id] = move.assigned_stage_index
        if not (was_guest or self.committed_step_count + self.discarded_step_count):
            self.early_departures.setdefault(previous.stage_index, set()).add(worker.worker_id)
        if move.record:
            self.worker_records[worker.worker_id] = move.record

    def _apply_eviction(self, record: Eviction) -> None:
        for decision in record.decisions:
            worker = self.workers[decision.worker_id]
            self.eligible_worker_ids[worker.stage_index].discard(worker.worker_id)
            self.evictions.setdefault(
                worker.worker_id,
                EvictedWorker(decision.evidence, self.committed_step_count, self.attempt_count),
            )

    def _apply_commit(self, record: Commit) -> None:
        step, version = record.attempt.step, record.attempt.step + 1
        stages = [
            _advance_stage(previous, stage, version)
            for previous, stage in zip(self.stages, record.stages, strict=True)
        ]
        self.stages = [*stages]
        snapshots = dict.fromkeys((*self.adopted_snapshots, *(stage.snapshot for stage in stages)))
        self.adopted_snapshots = [
            blob_id for blob_id in snapshots if get_blob_expiry(blob_id) > self.attempt_count
        ]
        self.contributor_counts = [len(stage.contributors) for stage in record.stages]
        self.last_worker_ids = [
            *chain.from_iterable(stage.contributors + stage.auditors for stage in record.stages)
        ]
        self.detectors = [stage.detector for stage in record.stages]
        self.holders = [stage.holders for stage in record.stages]
        contributors = (stage.contributors for stage in record.stages)
        self.committed_step_counts = _count_workers(self.committed_step_counts, contributors)
        for stage_index, stage in enumerate(record.stages):
            if stage.voters is not None:
                self.voters[stage_index] = stage.voters
            _add_counts(self.accepted_microbatch_counts, stage.contributors, stage.accepted_counts)
            _add_counts(self.audited_microbatch_counts, stage.auditors, stage.audited_counts)
        audit_counts = [sum(stage.audited_counts) for stage in record.stages]
        _add_counts(self.stage_audit_counts, range(len(stages)), audit_counts)
        self._consume_samples(record)
        self.recent_steps.append(
            StepSummary(
                step,
                record.loss,
                record.admitted_count,
                record.unix_time,
                record.phase_seconds,
                is_resumed=0 < step == self.resumed_step,
            )
        )
        del self.recent_steps[:-RECENT_STEP_COUNT]
        if version % self.storage.checkpoint_interval_steps == 0 or version in self.pinned_steps:
            self._add_checkpoint(version)
        self.routes[step] = record.routes
        if not self.settings:  # The release that recorded no settings deleted the oldest.
            _remove_oldest_items(self.checkpoints, self.storage.checkpoint_count)
        self._apply_retention()
        if record.validation is not None:
            if len(self.validations) >= MAX_VALIDATION_COUNT:
                del self.validations[1::2]
            self.validations.append(record.validation)
        self.committed_step_count = version
        self.attempt_count += 1

    def _apply_rollback(self, version: int) -> None:
        self.stages = [*self.get_retained_stages().get(version, [None] * len(self.stages))]
        cursor = self.cursors[version] if version else self.initial_cursor
        self.next_sample_id, self.retry_counts = cursor.next_sample_id, dict(cursor.retry_counts)
        self._restore_credit(cursor)
        for item, stages in self.checkpoints.items():
            if item > version and item in self.pinned_steps:
                self.discarded_checkpoints[item] = stages
                self.discarded_periods[item] = rewind_periods(
                    self.data_periods, item, self.cursors[item].next_sample_id
                )
        self.data_periods = rewind_periods(self.data_periods, version, self.next_sample_id)
        self._keep_checkpoints(range(version + 1))
        self.routes = {step: blob_id for step, blob_id in self.routes.items() if step < version}
        surviving_steps = [item for item in self.recent_steps if item.step < version]
        self.recent_steps = max(surviving_steps, list(cursor.recent_steps), key=len)
        discarded = Counter(self.stage_audit_counts) - Counter(cursor.stage_audit_counts)
        _add_counts(self.discarded_audit_counts, discarded, discarded.values())
        self.stage_audit_counts = dict(cursor.stage_audit_counts)
        self.discarded_step_evictions |= {
            worker_id for worker_id, item in self.evictions.items() if item.step > version
        }
        self.validations = [item for item in self.validations if item.step_count <= version]
        self.holders = [placement.holders for placement in self.placements]
        self.stale_detectors = list(self.detectors)
        self.discarded_step_count += self.committed_step_count - version
        self.committed_step_count = version

    def _apply_retention(self) -> None:
        unpinned = filterfalse(self.pinned_steps.__contains__, self.checkpoints)
        retained = select_retained_versions(unpinned, self.storage.checkpoint_count)
        self._keep_checkpoints(self.pinned_steps.union(retained))
        _remove_oldest_items(self.routes, self.storage.route_step_count)

    def _keep_checkpoints(self, versions: Container[int]) -> None:
        self.checkpoints = {key: item for key, item in self.checkpoints.items() if key in versions}
        kept = *self.checkpoints, *self.discarded_checkpoints
        self.cursors = {version: self.cursors[version] for version in kept}

    def _add_checkpoint(self, version: int) -> None:
        """Retain the current stages, unless a pinned step already has their `version`."""
        if version not in self.discarded_checkpoints:
            self.checkpoints[version] = [stage for stage in self.stages if stage]
            self.cursors[version] = Cursor(
                self.next_sample_id,
                dict(self.retry_counts),
                dict(self.committed_step_counts),
                dict(self.accepted_microbatch_counts),
                dict(self.audited_microbatch_counts),
                dict(self.stage_audit_counts),
                self.recent_steps[-CURSOR_STEP_COUNT:],
            )

    def _apply_pin(self, version: int, is_pinned: bool) -> None:
        if is_pinned:
            self.pinned_steps.add(version)
            if version == self.committed_step_count and version not in (0, *self.checkpoints):
                self._add_checkpoint(version)
        else:
            self.pinned_steps.discard(version)
            self.discarded_checkpoints.pop(version, None)
            self.discarded_periods.pop(version, None)
            if version % self.storage.checkpoint_interval_steps:  # Only the pin has retained it.
                self.checkpoints.pop(version, None)
            self._apply_retention()

    def _consume_samples(self, record: Commit) -> None:
        planned = set(self.list_planned_samples(record))
        fresh = range(self.next_sample_id, max(self.next_sample_id, max(planned) + 1))
        for sample_id in planned.intersection(self.retry_counts):
            del self.retry_counts[sample_id]
        # An earlier attempt had these samples, and was refused.
        self.retry_counts.update(dict.fromkeys(filterfalse(planned.__contains__, fresh), 0))
        self.retry_counts.update(sorted(record.requeued.items()))
        self.next_sample_id = fresh.stop


def _advance_stage(previous: StoredStage | None, stage: StageCommit, version: int) -> StoredStage:
    updates: tuple[BlobId, ...] = ()
    if stage.update is not None and stage.snapshot_version < version:
        updates = (*previous.updates, stage.update) if previous else (stage.update,)
        updates = updates[stage.snapshot_version - version :]
    return StoredStage(
        version,
        stage.weights_hash,
        stage.replica_hash,
        stage.snapshot,
        stage.snapshot_version,
        updates,
    )


def _count_workers(counts: dict[int, int], groups: Iterable[tuple[int, ...]]) -> dict[int, int]:
    # Counter increments in C, which halves the time of a replay with 480 workers.
    counts = counts if isinstance(counts, Counter) else Counter(counts)
    counts.update(chain.from_iterable(groups))
    return counts


def _add_counts(totals: dict[int, int], worker_ids: Iterable[int], counts: Iterable[int]) -> None:
    """`counts` is empty in a record that predates them."""
    for worker_id, count in zip(worker_ids, counts, strict=False):
        totals[worker_id] = totals.get(worker_id, 0) + count


def _remove_oldest_items(items: dict, max_count: int) -> None:
    while len(items) > max_count:
        del items[next(iter(items))]

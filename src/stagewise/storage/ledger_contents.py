"""The fields of a ledger's state, and the queries on them.

`record_rules` checks a record against them, and `ledger_state` applies it.
"""

import itertools
from collections.abc import Container
from itertools import chain, filterfalse, islice

import msgspec

from stagewise.config import ModelConfig, RunConfig, StorageConfig
from stagewise.protocol.data_records import DataPeriod, DataVersion
from stagewise.protocol.inheritance import StoredMember
from stagewise.protocol.records import (
    BlobId,
    CarriedEviction,
    Commit,
    Evidence,
    InvitationBatch,
    Placement,
    Succession,
    Validation,
    Voters,
    WorkerIdentity,
)
from stagewise.protocol.settings import (
    SettingValues,
    apply_stored_settings,
)
from stagewise.protocol.status import StepSummary
from stagewise.protocol.topology import Topology
from stagewise.storage.blob_id import get_blob_expiry
from stagewise.storage.checkpoints import Cursor


class EvictedWorker(msgspec.Struct, frozen=True):
    """An eviction, with the step and the attempt that were next when it was recorded."""

    evidence: Evidence
    step: int
    attempt_number: int

    @property
    def last_attempt_number(self) -> int:
        """Includes the attempts that were still open, and had sent the worker a task."""
        return max(self.attempt_number, self.evidence.attempt_number)


class StoredStage(msgspec.Struct, frozen=True):
    """The blobs that rebuild one version of one stage."""

    version: int
    weights_hash: str
    replica_hash: str
    snapshot: BlobId
    snapshot_version: int
    updates: tuple[BlobId, ...]
    """The updates from `snapshot_version` to `version`, in order."""

    @property
    def blob_ids(self) -> tuple[BlobId, ...]:
        return (self.snapshot, *self.updates)


class LedgerContents(msgspec.Struct):
    """A change to the fields needs a new `chain.CHECKPOINT_KEY`."""

    run_id: str = ""
    model: ModelConfig = ModelConfig()
    storage: StorageConfig = StorageConfig()
    """The retention settings in the ledger, so that all nodes retain the same blobs."""
    settings: SettingValues = {}
    settings_hash: str = ""
    length: int = 0
    head_hash: str = ""
    epoch: int = 0
    leader: str | None = None
    verifiers: tuple[str, ...] = ()
    """Of the latest `Epoch`. If empty, the run file decides."""
    first_verifiers: tuple[str, ...] = ()
    """Of the first `Epoch` that names any."""
    topology: Topology = Topology()
    committed_step_count: int = 0
    attempt_count: int = 0
    is_paused: bool = False
    succession: Succession | None = None
    """If set, the run has ended, and stays paused."""
    is_restored: bool = False
    is_restore_unused: bool = False
    """No commit, and no change by the operator, has followed the last `Restore`."""
    needs_unused_epoch: bool = False
    """No `Epoch` has followed the last `Restore`, so a lost history may have used the next ones."""
    history_id: int = 0
    """The first epoch after the last `Restore`, or 0 without one. Until then, a lower bound."""
    copy_id: str = ""
    """Of the last `Restore`."""
    backup_unix_time: float = 0.0
    """The earliest of any `Restore`, also in a previous phase. Later enrolments may be lost."""
    receipt_head: tuple[int, int, str] = (0, 0, "")
    """`epoch`, `length` and `head_hash` after the last record whose loss must stop the run."""
    placements: tuple[Placement, ...] = ()
    workers: dict[int, WorkerIdentity] = {}
    workers_by_key: dict[bytes, WorkerIdentity] = {}
    changed_names: dict[int, str] = {}
    """By worker ID, the name of its last `Renaming`."""
    invitation_batches: dict[str, InvitationBatch] = {}
    """By the ID of their first invitation."""
    used_invitation_ids: set[str] = set()
    """The invitations that admit no new key, including the revoked ones."""
    revoked_invitation_ids: set[str] = set()
    evicted_invitation_ids: set[str] = set()
    """Those of `revoked_invitation_ids` whose workers a lost history had enrolled and evicted."""
    revoked_keys: set[bytes] = set()
    carried_evictions: dict[int, CarriedEviction] = {}
    """By worker ID, those of a lost history whose workers are not among `workers`."""
    revocation_conflicts: dict[str, bool] = {}
    """The invitations of `workers` that another history revoked as unused. True until the
    operator decides to keep the worker. That decision lasts until the next restore."""
    bound_invitations: dict[str, int] = {}
    """Worker IDs, by the ID of an invitation that they presented after their enrolment."""
    trusted_invitations: dict[str, int] = {}
    """The trust that a stored commit may rely on. A new one needs `get_trusted_workers`."""
    eligible_worker_ids: list[set[int]] = []
    """By stage index, the workers that are enrolled and not evicted."""
    guest_assignments: dict[int, int] = {}
    """By worker ID, the `WorkerMove.assigned_stage_index` of each guest."""
    inherited_members: dict[int, tuple[StoredMember, ...]] = {}
    """By stage index, those of the previous phase. They apply until the first commit."""
    min_trust_unix_time: int = 0
    """A restore of a previous phase has ended the trust of invitations up to this time."""
    voters: dict[int, Voters] = {}
    """By stage index, those of the last commit."""
    enrolment_counts: dict[int, int] = {}
    """By stage index, the workers that enrolled there, wherever they are now."""
    early_departures: dict[int, set[int]] = {}
    """By stage index, the workers that moved away before the first commit. They are members."""
    worker_records: dict[int, bytes] = {}
    """By worker ID, the encoded `WorkerRecord` of its last strike or move."""
    evictions: dict[int, EvictedWorker] = {}
    committed_step_counts: dict[int, int] = {}
    """By worker ID, for every enrolled worker."""
    accepted_microbatch_counts: dict[int, int] = {}
    audited_microbatch_counts: dict[int, int] = {}
    """By worker ID."""
    stages: list[StoredStage | None] = []
    detectors: list[BlobId | None] = []
    holders: list[tuple[str, ...]] = []
    """By stage index, the verifiers that stored the last committed step."""
    contributor_counts: list[int] = []
    """By stage index, the workers that uploaded in the last committed step."""
    last_worker_ids: list[int] = []
    """The contributors and the auditors of the last committed step."""
    adopted_snapshots: list[BlobId] = []
    """Those that have not expired. No record adopts one twice, so a replaced one is garbage."""
    released_snapshots: list[BlobId] = []
    """Of the `SnapshotRelease` records. Expired ones may be omitted."""
    initial_stages: list[StoredStage] = []
    """Step 0. Empty if a backup omitted it, or if the run began before release 0.5.0."""
    checkpoint_fingerprint: str = ""
    checkpoint_metadata: BlobId | None = None
    """The configuration and the tokenizer of `model.checkpoint`, on the holders of stage 0."""
    checkpoints: dict[int, list[StoredStage]] = {}
    cursors: dict[int, Cursor] = {}
    """For each version in `checkpoints` and in `discarded_checkpoints`."""
    initial_cursor: Cursor = Cursor()
    """That of step 0, with the credit of previous phases."""
    pinned_steps: set[int] = set()
    """Once the run has reached one, its checkpoint is kept beside those of the retention."""
    discarded_checkpoints: dict[int, list[StoredStage]] = {}
    """The pinned steps that a rollback has removed. `checkpoints` never has the same version."""
    discarded_periods: dict[int, list[DataPeriod]] = {}
    """For each of `discarded_checkpoints`, the `data_periods` on which it has trained."""
    discarded_step_count: int = 0
    """The committed steps that rollbacks have removed."""
    stale_detectors: list[BlobId | None] = []
    """`detectors` at the last rollback. Their baselines describe discarded weights."""
    waived_stage_indices: set[int] = set()
    """Of the `BaselineWaiver` records since the last commit or rollback."""
    routes: dict[int, BlobId] = {}
    """The retained routes, by step."""
    recent_steps: list[StepSummary] = []
    validations: list[Validation] = []
    retry_counts: dict[int, int] = {}
    """The queue of requeued samples, oldest first: the retries used so far, by sample ID."""
    next_sample_id: int = 0
    data: DataVersion | None = None
    data_periods: list[DataPeriod] = []
    resumed_step: int = 0
    """The first step after the last pause, rollback or restore, or after the run had finished."""
    stage_audit_counts: dict[int, int] = {}
    discarded_audit_counts: dict[int, int] = {}
    """By stage index, the audits of the committed steps, and of the rolled-back ones."""
    discarded_step_evictions: set[int] = set()
    """The workers that were evicted in a step that a rollback has removed."""

    @property
    def refusal_count(self) -> int:
        return self.attempt_count - self.committed_step_count - self.discarded_step_count

    @property
    def restore_revision(self) -> int:
        """The Unix time of the last restore, or 0. No lost history has so high a revision."""
        return self.history_id // 1000

    @property
    def may_lack_enrolments(self) -> bool:
        """Whether a restore, of this run or of an earlier phase, may have discarded some."""
        return self.is_restored or self.min_trust_unix_time > 0

    @property
    def retains_initial_step(self) -> bool:
        """Whether step 0 is stored, or follows from `training.seed`."""
        return bool(self.initial_stages) or self.model.checkpoint is None

    def get_retained_stages(self) -> dict[int, list[StoredStage]]:
        """Return the stored step 0 and the checkpoints, by step count."""
        initial = {0: self.initial_stages} if self.initial_stages else {}
        return initial | self.checkpoints | self.discarded_checkpoints

    def get_data_periods(self, step_count: int | None) -> list[DataPeriod]:
        """Return the periods of the retained `step_count`, or for None those of the last step.

        The last step can have the same number as a discarded pin, so its number does not name it.
        """
        if step_count is None:
            return self.data_periods
        return self.discarded_periods.get(step_count, self.data_periods)

    def get_pinned_blobs(self) -> dict[int, list[BlobId]]:
        """Return the blobs of each pinned step that the run has reached, by step count."""
        return {
            step: [blob_id for stage in stages for blob_id in stage.blob_ids]
            for step, stages in sorted(self.get_retained_stages().items())
            if step in self.pinned_steps
        }

    def resolve_config(self, file_config: RunConfig) -> RunConfig:
        """Return the configuration of a node's run file, with the ledger's shared settings."""
        if not self.settings:
            return file_config
        checkpoint = file_config.model.checkpoint or self.model.checkpoint
        return apply_stored_settings(file_config, self.settings | {"model.checkpoint": checkpoint})

    def plan_samples(self, count: int, reserved: Container[int] = ()) -> list[int]:
        """Return the samples of a new attempt: requeued ones first, and none in `reserved`."""
        available = chain(self.retry_counts, itertools.count(self.next_sample_id))
        return list(islice(filterfalse(reserved.__contains__, available), count))

    def list_planned_samples(self, commit: Commit) -> list[int]:
        """Return the samples that the attempt of `commit`, which is the next record, ran."""
        if not commit.sample_ranges:
            return self.plan_samples(commit.planned_count)
        ranges = itertools.starmap(range, commit.sample_ranges)
        return list(islice(chain.from_iterable(ranges), commit.planned_count + 1))

    def get_current_blobs(self, stage_index: int) -> list[BlobId]:
        """Return the blobs without which the run cannot continue or be exported."""
        stage, detector = self.stages[stage_index], self.detectors[stage_index]
        metadata = self.checkpoint_metadata if stage_index == 0 else None
        return list(filter(None, (*(stage.blob_ids if stage else ()), metadata, detector)))

    def get_stage_blobs(self, stage_index: int) -> list[BlobId]:
        """Return all live blobs of the stage: current state, checkpoints and retained routes."""
        blob_ids = self.get_current_blobs(stage_index)
        for stages in self.get_retained_stages().values():
            blob_ids += stages[stage_index].blob_ids
        if stage_index == len(self.stages) - 1:
            blob_ids += self.routes.values()
        return list(dict.fromkeys(blob_ids))

    def get_live_blobs(self) -> set[BlobId]:
        """Return the live blobs of all stages."""
        return set().union(*map(self.get_stage_blobs, range(len(self.stages))))

    def is_pending_snapshot(self, blob_id: BlobId) -> bool:
        """`blob_id` must not be live. Only a snapshot's expiry is beyond the next attempt."""
        is_garbage = blob_id in (*self.adopted_snapshots, *self.released_snapshots)
        return not is_garbage and get_blob_expiry(blob_id) > self.attempt_count

    def get_assigned_stage(self, worker_id: int) -> int:
        """Return the index of the only stage at which the worker can vote."""
        return self.guest_assignments.get(worker_id, self.workers[worker_id].stage_index)

    def list_assigned_workers(self, stage_index: int) -> set[int]:
        """Return the eligible workers of a stage, without its guests."""
        return self.eligible_worker_ids[stage_index].difference(self.guest_assignments)

    def list_initial_members(self, stage_index: int) -> set[int]:
        """Return the members of a stage that has not committed yet."""
        return self.list_assigned_workers(stage_index) | {
            worker_id
            for worker_id in self.early_departures.get(stage_index, ())
            if self.get_assigned_stage(worker_id) != stage_index
        }

    def get_trusted_workers(self) -> dict[str, int]:
        """Return the IDs of the trusted workers, by the ID of the invitation that made them so.

        An `InvitationBinding` can follow the `Revocation` of its invitation. It gives no trust,
        but releases up to 0.6.0 have committed steps on such trust.
        """
        trusted, revoked_ids = self.trusted_invitations, self.revoked_invitation_ids
        return {key: worker_id for key, worker_id in trusted.items() if key not in revoked_ids}

    def get_worker_name(self, worker_id: int) -> str:
        return self.changed_names.get(worker_id, self.workers[worker_id].name)

    def is_changed_name(self, public_key: bytes, name: str) -> bool:
        """Return whether an eligible worker requests a `Renaming`. An empty name requests none."""
        worker = self.workers_by_key.get(public_key)
        if worker is None or worker.worker_id in self.evictions:
            return False
        return name not in ("", self.get_worker_name(worker.worker_id))

    def list_conflicting_workers(self) -> list[WorkerIdentity]:
        """Return the workers in `revocation_conflicts` that are neither kept nor evicted."""
        return [self.workers[key] for key in sorted(set(self.get_open_conflicts().values()))]

    def get_open_conflicts(self) -> dict[str, int]:
        """Return the worker ID of each undecided `revocation_conflicts` item, by invitation ID."""
        return {
            invitation_id: worker_id
            for invitation_id, worker_id in self.get_invitation_workers().items()
            if self.revocation_conflicts.get(invitation_id) and worker_id not in self.evictions
        }

    def get_invitation_workers(self) -> dict[str, int]:
        """Return the ID of the worker that used each invitation, by invitation ID."""
        enrolled = {worker.invitation_id: worker.worker_id for worker in self.workers.values()}
        return self.bound_invitations | enrolled

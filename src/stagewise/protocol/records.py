"""The records of the ledger.

Steps are numbered from 0: step `s` turns the weights of version `s` into version `s + 1`.
"""

from collections.abc import Iterable, Sequence
from itertools import groupby, pairwise

import msgspec

from stagewise.config import ModelConfig, StorageConfig
from stagewise.protocol.data_records import DataVersion
from stagewise.protocol.settings import SettingValues
from stagewise.protocol.topology import Topology

BlobId = str
"""`EXPIRY-HASH`: an attempt number and the BLAKE3 hash of the content.

Only the record that ends attempt `EXPIRY`, or an earlier one, may introduce a reference to the
blob. After that attempt has ended, an unreferenced blob is therefore safe to delete.
"""


class AttemptId(msgspec.Struct, frozen=True, order=True, array_like=True):
    """Identifies one attempt at a step. Later attempts compare greater."""

    epoch: int
    number: int
    """The count of commits and refusals that precede the attempt's own record."""
    step: int
    """In a record, the count of commits before it. Until then, the count that is expected."""


OPERATOR_CHECK = "operator"
"""The `Evidence.check` of an eviction that the operator ordered."""


class Evidence(msgspec.Struct, frozen=True):
    """Why a worker was evicted, in a form that the operator and the worker can read."""

    check: str
    first_step: int
    last_step: int
    score: float
    threshold: float
    detail: str
    unix_time: float | None = None
    """When the eviction was recorded. `create_eviction` sets it."""
    attempt_number: int = 0
    """The newest attempt that had sent the worker a task at its last strike, or 0 if unknown."""


class EvictionDecision(msgspec.Struct, frozen=True):
    """A decision to evict a worker. It takes effect in an `Eviction` record."""

    worker_id: int
    evidence: Evidence


class WorkerIdentity(msgspec.Struct, frozen=True):
    """A worker, as enrolled."""

    worker_id: int
    stage_index: int
    public_key: bytes
    invitation_id: str
    name: str
    """Untrusted text, as of the enrolment. `LedgerState.get_worker_name` has the current name."""
    is_pinned: bool = True
    """Whether its invitation names a stage. Release 0.3.0 did not record it: see `Unpinning`."""
    draw_key: int = 0
    """Secret from the worker. It fixes the worker's rank among those that may move to a stage."""
    first_stage_index: int | None = None
    """Of its enrolment, once it has moved."""

    def needs_unpinning(self, invitation_id: str, stage_index: int | None) -> bool:
        """Return whether an invitation with these fields shows that `is_pinned` is wrong."""
        return self.is_pinned and invitation_id == self.invitation_id and stage_index is None


class CarriedEviction(msgspec.Struct, frozen=True):
    """An eviction, in a form that a ledger without the worker's enrolment can list."""

    worker: WorkerIdentity
    evidence: Evidence
    step: int


class WorkerMove(msgspec.Struct, frozen=True):
    """A worker's new stage."""

    worker_id: int
    stage_index: int
    record: bytes
    """Its `WorkerRecord`, as the detector of its previous stage encoded it."""
    assigned_stage_index: int | None = None
    """The stage that was drawn for it, if its memory cannot hold that. It is then a guest of
    `stage_index`, where it works without a vote."""


class Placement(msgspec.Struct, frozen=True):
    """The verifier that runs a stage, and the one that keeps the second copy of its state."""

    owner: str
    backup: str | None
    """None only in a run that is configured with a single verifier."""

    @property
    def holders(self) -> tuple[str, ...]:
        return (self.owner, self.backup) if self.backup else (self.owner,)


class InitialStage(msgspec.Struct, frozen=True):
    """The state of one stage before the first step."""

    weights_hash: str
    replica_hash: str
    snapshot: BlobId
    holders: tuple[str, ...]
    checkpoint_fingerprint: str = ""
    """Identifies the revision of `model.checkpoint` that the verifier read."""
    checkpoint_metadata: BlobId | None = None
    """For stage 0, the encoded configuration and tokenizer files of `model.checkpoint`."""


class Voters(msgspec.Struct, frozen=True):
    """The workers whose digests counted at one stage, and how many had to confirm the step."""

    worker_ids: tuple[int, ...]
    required_count: int
    are_trusted: bool = False
    """The stage had no quorum, and `worker_ids` confirmed the step on the operator's trust."""


class StageCommit(msgspec.Struct, frozen=True):
    """The state of one stage after a committed step."""

    weights_hash: str
    replica_hash: str
    snapshot: BlobId
    snapshot_version: int
    update: BlobId | None
    """The update of this step. None if `snapshot` already includes the step."""
    detector: BlobId
    holders: tuple[str, ...]
    contributors: tuple[int, ...]
    auditors: tuple[int, ...] = ()
    """The workers whose repetitions confirmed the contributors' results."""
    accepted_counts: tuple[int, ...] = ()
    audited_counts: tuple[int, ...] = ()
    """The microbatches of each of `contributors` and of `auditors`, in the same order."""
    settings_hash: str = ""
    """Of the settings with which the verifier ran the step."""
    kernel_version: int = 0
    """The definition of the workers' arithmetic. 0 stands for each device's own float32."""
    voters: Voters | None = None
    """None if they are those of the previous commit. Releases up to 0.5.0 recorded none."""


class Validation(msgspec.Struct, frozen=True):
    """The mean token loss of held-out samples, on the replicas after `step_count` steps."""

    step_count: int
    loss: float
    sample_count: int
    """`loss` covers the first `sample_count` samples. Worker memory can limit it."""


class Record(msgspec.Struct, tag=True, frozen=True):
    """Base class of all records."""


class Genesis(Record, frozen=True):
    """The first record of a run."""

    run_id: str
    model: ModelConfig
    inheritance: bytes = b""
    """The encoded `Inheritance` of a later phase. It is here so that no crash loses a part."""


class Succession(Record, frozen=True):
    """The run has ended, and its workers continue in another. No later record changes them."""

    run_id: str
    verifiers: tuple[str, ...]
    """The addresses of the next phase. A later record can correct them."""
    replacement_count: int = 0
    """The number of abandoned phases before this one. It orders the sources after a restore."""


class Epoch(Record, frozen=True):
    """A coordinator took the lead. Ends any open attempt."""

    epoch: int
    coordinator: str
    storage: StorageConfig | None = None
    """The retention settings, in a ledger that has no `Settings` record."""
    data: DataVersion | None = None
    """The coordinator's data. It becomes the run's if it is the first of a higher revision."""
    verifiers: tuple[str, ...] = ()
    """The addresses of the verifiers whose majority confirms the records of this epoch."""
    topology: Topology = Topology()


class Settings(Record, frozen=True):
    """The settings with which every node and worker runs the following attempts."""

    values: SettingValues
    applies_retention: bool = False
    """Lower retention counts apply at once. Release 0.4.0 applied them at the next commit."""


class InvitationBatch(Record, frozen=True):
    """The operator created invitations. Each is valid without this record, which only lists it."""

    unix_time: float
    label: str
    invitation_ids: tuple[str, ...]
    expiry_unix_time: int | None = None
    first_line_number: int = 1
    """In the output of `stagewise invite`, which can span several records."""
    ticket_key: bytes = b""
    """The public key of the tickets, or empty for those of releases up to 0.5.0."""
    stage_index: int | None = None
    """The stage that the invitations name. Releases up to 0.6.0 did not record it."""


class Enrolment(Record, frozen=True):
    """Workers traded their invitations for identities."""

    workers: tuple[WorkerIdentity, ...]
    trusted_invitations: dict[str, int] = {}
    """The IDs of the trusted ones among `workers`, by invitation ID."""


class Rebalance(Record, frozen=True):
    """Workers move to other stages, with their strikes and failures."""

    moves: tuple[WorkerMove, ...]


class InvitationBinding(Record, frozen=True):
    """Workers that were already enrolled presented further invitations, which are now used."""

    worker_ids: dict[str, int]
    """By invitation ID."""
    trusted_invitations: dict[str, int] = {}
    """The part of `worker_ids` that makes its workers trusted."""


class Renaming(Record, frozen=True):
    """Enrolled workers joined under other names."""

    names: dict[int, str]
    """By worker ID; untrusted text."""


class Unpinning(Record, frozen=True):
    """Workers of release 0.3.0 presented their invitations again, and these name no stage."""

    worker_ids: tuple[int, ...]


class Revocation(Record, frozen=True):
    """The operator withdrew invitations. Of one that is already used, only the trust ends."""

    invitation_ids: tuple[str, ...]
    public_keys: tuple[bytes, ...] = ()
    """Of workers that a lost history evicted. They cannot enrol."""
    is_eviction: bool = False
    """Whether such workers had used `invitation_ids`."""
    evictions: tuple[CarriedEviction, ...] = ()
    """Of such workers, for the status."""
    conflicts: dict[str, bool] = {}
    """Updates `LedgerContents.revocation_conflicts`."""


class Strikes(Record, frozen=True):
    """Workers got strikes. Their verifier tells them only after this record."""

    records: dict[int, bytes]
    """The encoded `WorkerRecord`, by worker ID."""


class Eviction(Record, frozen=True):
    """Workers, their keys and their invitations are banned for the rest of the run."""

    decisions: tuple[EvictionDecision, ...] = msgspec.field(name="convictions")
    """`name` is the key in stored ledgers."""


def create_eviction(decisions: Iterable[EvictionDecision], unix_time: float) -> Eviction:
    """Return the record of `decisions`, with `unix_time` in the evidence of each."""
    return Eviction(
        tuple(
            EvictionDecision(
                item.worker_id, msgspec.structs.replace(item.evidence, unix_time=unix_time)
            )
            for item in decisions
        )
    )


class Assignment(Record, frozen=True):
    """The placement of every stage, by stage index."""

    placements: tuple[Placement, ...]


class Initialization(Record, frozen=True):
    """The stages have stored step 0, so no node reads `model.checkpoint` again."""

    stages: tuple[InitialStage, ...]


class SnapshotAdoption(Record, frozen=True):
    """A snapshot replaces the earlier blobs of a stage, while no step commits."""

    stage_index: int
    snapshot: BlobId
    snapshot_version: int
    holders: tuple[str, ...]
    discarded_step_count: int = 0
    """When the snapshot was written. Its later ranges can be of steps that a rollback removes."""


class SnapshotRelease(Record, frozen=True):
    """No later record adopts these snapshots, so they are garbage before their expiry."""

    snapshots: tuple[BlobId, ...]


class Pause(Record, frozen=True):
    """The operator paused or resumed the run."""

    is_paused: bool


class Rollback(Record, frozen=True):
    """The stages and the data cursor return to a retained step. Workers and strikes stay."""

    step_count: int
    """The committed steps that remain."""
    unix_time: float


class BaselineWaiver(Record, frozen=True):
    """Until `step` commits, the baseline rule of these stages finds outliers, and no violations."""

    step: int
    stage_indices: tuple[int, ...]


class CheckpointPin(Record, frozen=True):
    """The operator pinned or unpinned a step. It may be one that the run has yet to reach."""

    step_count: int
    is_pinned: bool


class Restore(Record, frozen=True):
    """The run continues from a backup of the records so far, with only the pinned checkpoints."""

    backup_unix_time: float
    copy_id: str = ""
    """Set if the backup was restored into a new directory, beside which the original may run."""
    verifiers: tuple[str, ...] = ()
    """Set if the backup was restored into a verifier that it lacks, or one whose run file
    has removed others."""
    last_history_id: int = 0
    """The first epoch of the latest restore that `restore` found. The next epoch exceeds it."""


class Commit(Record, frozen=True):
    """An attempt ended, and its step is applied at every stage."""

    attempt: AttemptId
    stages: tuple[StageCommit, ...]
    routes: BlobId
    """An encoded `StepRoutes`, on the holders of the last stage."""
    planned_count: int
    """Each sample that the attempt ran is in `requeued`, is in `dropped`, or is committed."""
    requeued: dict[int, int]
    """The number of retries used so far, by sample ID."""
    dropped: tuple[int, ...]
    loss: float | None
    """None if no token of the admitted microbatches counts."""
    gradient_norm: float
    unix_time: float
    phase_seconds: dict[str, float]
    settings_hash: str = ""
    """Of the settings with which the coordinator ran the step."""
    sample_ranges: tuple[tuple[int, int], ...] = ()
    """The samples, as half-open ranges. If empty, they are the next ones of the data cursor."""
    staleness: int = 0
    """The number of steps that were committed while the attempt was open."""
    validation: Validation | None = None

    @property
    def weight_version(self) -> int:
        """The version of the replicas on which the workers computed."""
        return self.attempt.step - self.staleness

    @property
    def admitted_count(self) -> int:
        return self.planned_count - len(self.requeued) - len(self.dropped)


def encode_ranges(values: Sequence[int]) -> tuple[tuple[int, int], ...]:
    """Return the half-open ranges whose concatenation is `values`."""
    runs = (list(run) for _, run in groupby(enumerate(values), lambda item: item[1] - item[0]))
    return tuple((run[0][1], run[-1][1] + 1) for run in runs)


class Refusal(Record, frozen=True):
    """An attempt ended without a change to the weights."""

    attempt: AttemptId
    cause: str
    stage_index: int | None
    detectors: tuple[BlobId | None, ...]
    """The detector state by stage index. None keeps the previous state of that stage."""
    unix_time: float


AnyRecord = (
    Genesis
    | Succession
    | Epoch
    | Settings
    | Enrolment
    | Eviction
    | Assignment
    | Initialization
    | SnapshotAdoption
    | SnapshotRelease
    | Pause
    | Commit
    | Refusal
    | InvitationBatch
    | InvitationBinding
    | Renaming
    | Unpinning
    | Revocation
    | Restore
    | Rollback
    | BaselineWaiver
    | CheckpointPin
    | Rebalance
    | Strikes
)


class Hop(msgspec.Struct, frozen=True, array_like=True):
    """What one stage did with one microbatch that passed there in both directions."""

    workers: tuple[int, ...]
    """Every worker whose bytes were used."""
    input_digest: bytes
    output_digest: bytes
    output_gradient_digest: bytes
    input_gradient_digest: bytes


def is_chain_intact(route: Sequence[Hop]) -> bool:
    """Return whether each stage received exactly the bytes that its neighbours passed."""
    return all(
        earlier.output_digest == later.input_digest
        and earlier.output_gradient_digest == later.input_gradient_digest
        for earlier, later in pairwise(route)
    )


ROUTES_FORMAT_VERSION = 1


class StepRoutes(msgspec.Struct, frozen=True):
    """The route of every microbatch of a committed step."""

    format_version: int
    attempt: AttemptId
    replica_hashes: tuple[str, ...]
    """By stage index, the weights that the workers used."""
    hops: dict[int, tuple[Hop, ...]]
    """By sample ID, one hop for each stage."""

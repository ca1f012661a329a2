"""The messages of a step between trusted nodes, in the order in which a step uses them.

    coordinator -> stage    Plan          -> FlowReport      HandOff and Seal pass between stages
    coordinator -> stage    Reduce        -> ReduceReport    repeated while the admitted set shrinks
    coordinator -> stage    Prepare       -> Prepared        followed by a Commit record
    coordinator -> stage    FinishAudits  -> AuditReport     if the attempt cannot commit
    coordinator -> stage    Abort         -> Aborted         followed by a Refusal record

The flows of several attempts overlap, and so does `FinishAudits` after a failed flow. The other
phases run for one attempt at a time, in order.
Microbatches are identified by their index in the attempt.
"""

import enum

import msgspec

from stagewise.protocol.base import Message
from stagewise.protocol.payloads import Payload
from stagewise.protocol.performance import Performance
from stagewise.protocol.records import (
    AttemptId,
    BlobId,
    EvictionDecision,
    Hop,
    InitialStage,
    SnapshotAdoption,
    StageCommit,
)
from stagewise.protocol.status import StageUsage, WorkerState


class Direction(enum.IntEnum):
    """The direction of a pass. The value is the offset of the next stage."""

    FORWARD = 1
    BACKWARD = -1


class StageMessage(Message, frozen=True):
    """Base class of the messages that address one stage in one attempt."""

    attempt: AttemptId
    stage_index: int


class Plan(StageMessage, frozen=True):
    """Open an attempt, once the verifier has the first `ledger_length` records."""

    ledger_length: int
    weight_version: int
    sample_ids: list[int]
    tokens: list[bytes]
    """Input token IDs by microbatch. Empty except at the first stage."""
    labels: list[bytes]
    """The result of `encode_labels`. Empty at an earlier stage without `data.mask_documents`."""
    held_out_count: int = 0
    """The microbatches after those of `sample_ids`. They have only a forward pass."""
    typical_uplink: float | None = None
    """The mean over all stages' workers with admitted work, in bytes per second."""


class HandOff(StageMessage, frozen=True):
    """Tensors that passed the gate of the neighbouring stage."""

    direction: Direction
    microbatches: list[int]
    payloads: list[Payload]

    def get_payload_size(self) -> int:
        return sum(map(len, self.payloads))


class Seal(StageMessage, frozen=True):
    """Follows the last `HandOff` of a direction. Each microbatch not in `passed` is tainted."""

    direction: Direction
    passed: list[int]


class FlowReport(Message, frozen=True):
    """The final verdicts of one stage on its hand-offs."""

    hops: dict[int, Hop]
    """The microbatches that were untainted and passed here in both directions."""
    flags: dict[int, int]
    """For each microbatch whose first flag was raised here, the responsible worker."""
    eviction_decisions: list[EvictionDecision]
    unflagged_drop_count: int = 0
    """The microbatches that ended here without a flag: a refuted or evicted worker's."""


class Reduce(StageMessage, frozen=True):
    """Collect, check and sum the weight gradients of exactly `admitted`."""

    admitted: list[int]
    tainted: list[int] | None = None
    """`ReduceReport.tainted` of the other stages in the last round. None in the first."""


class ReduceReport(Message, frozen=True):
    """The result of one round. The sums are valid only if it rejects no admitted microbatch."""

    rejected: list[int]
    """The admitted microbatches that cannot be committed."""
    tainted: list[int]
    """All microbatches, admitted or not, with a hand-off that its audit did not confirm."""
    added_workers: dict[int, list[int]]
    """By microbatch, all its workers, if one took over from another."""
    squared_norm: float
    """Of the sum of the weight gradients."""
    loss_sum: float
    eviction_decisions: list[EvictionDecision]
    held_out_losses: dict[int, float] = msgspec.field(default_factory=dict)
    """By held-out microbatch that audits confirmed here, its loss. 0 except at the last stage."""
    scheduled_held_out: list[int] = msgspec.field(default_factory=list)
    """The planned held-out microbatches, up to the first for which the workers had no memory."""
    held_out_worker_ids: list[int] = msgspec.field(default_factory=list)
    """The workers on whose results or reviews `held_out_losses` relies."""


class Prepare(StageMessage, frozen=True):
    """Compute the next state from the last `Reduce`, and store it on two machines."""

    ledger_length: int
    """The verifier first waits for these records, which end all earlier attempts."""
    gradient_divisor: float
    """The result of `compute_loss_divisor` for the admitted microbatches."""
    gradient_norm: float
    """The norm of the mean gradient of the whole model."""
    attachments: dict[BlobId, bytes]
    """Blobs of the coordinator, to be stored with the stage's own."""


class Prepared(Message, frozen=True):
    """The reply to `Prepare`."""

    stage: StageCommit


class FinishAudits(StageMessage, frozen=True):
    """Audit the results of a refused attempt that have no verdict yet."""

    admitted: list[int]
    """The microbatches that may enter the baselines, and so need the auditors of a step."""
    has_timeout: bool
    """Set if a fault has stalled the attempt, so that audits delay the recovery only briefly."""


class AuditReport(Message, frozen=True):
    """The reply to `FinishAudits`."""

    confirmed: list[int]
    """Those of `admitted` whose hand-offs are confirmed at this stage."""
    tainted: list[int]
    """As in `ReduceReport`."""


class Abort(StageMessage, frozen=True):
    """End the attempt without a step, and store the detector state on two machines."""

    ledger_length: int
    clean: list[int]
    """The microbatches whose whole path audits have confirmed. Only they may enter a baseline."""
    tainted: list[int]
    """Of the other stages. Their violations make no worker a violator."""


class Aborted(Message, frozen=True):
    """The reply to `Abort`."""

    detector: BlobId | None
    eviction_decisions: list[EvictionDecision]
    problem: str | None = None
    """What the stage's workers did wrong in the attempt, if anything."""
    has_baseline_violation: bool = False
    """Whether a `BaselineWaiver` would have let an untainted violation pass."""


class Poll(Message, frozen=True):
    """The coordinator's periodic health check."""

    activity: str
    """Why the run does not advance, for the volunteers. Empty while it trains."""
    step_seconds: float = 0.0
    """The usual step time, or 0 if it is unknown."""
    is_slow: bool = False
    """The verifier's processor or link is slow, so its workers seem late."""
    utilization: float = 0.0
    """Of the verifier's processor or link, in its last period."""
    reply_seconds: float = 0.0
    """The longest time that the leader allows any verifier for a reply, or 0 for the default."""
    backoff: bytes | None = None
    """The receiver's encoded `VerifierBackoff`. None until the leader has read the stored one."""


class OpenForwarding(Message, frozen=True):
    """The coordinator forwards the receiver's messages on this connection to `peer_name`."""

    peer_name: str
    channel: str


class Probe(Message, frozen=True):
    """A verifier's periodic check of its link to another verifier. The reply is `Done`."""

    padding: bytes = b""
    epoch: int = 0
    """As in `StoreBlobs`."""


class Application(msgspec.Struct, frozen=True):
    """A worker with a valid invitation that waits for its identity."""

    public_key: bytes
    invitation_id: str
    stage_index: int | None
    name: str
    trust_unix_time: int = 0
    """As in `Ticket`."""


class WorkerReport(msgspec.Struct, frozen=True, array_like=True):
    """One connected worker."""

    worker_id: int
    state: WorkerState
    uplink_bits_per_second: float | None
    record: bytes = b""
    """The encoded `WorkerRecord`. Empty for a worker that has never failed."""
    strike_count: int = 0
    idle_reason: str = ""
    version: str = ""
    device: str = ""
    """The last three are as in `WorkerStatus`."""


class StageReport(msgspec.Struct, frozen=True):
    """One hosted stage."""

    stall_cause: str | None
    """None if the stage can run an attempt."""
    workers: list[WorkerReport]
    is_loaded: bool = False
    required_worker_count: int = 0
    """The stage stalls with fewer live workers."""
    initial: InitialStage | None = None
    """The stored state of step 0, until the ledger has it."""
    checkpoint: str | None = None
    """The `model.checkpoint` from which `initial` was read."""
    tokenizer_fingerprint: str = ""
    """For stage 0, that of `checkpoint`, if it has a tokenizer."""
    adoption: SnapshotAdoption | None = None
    """A new snapshot that both holders have just confirmed."""
    last_snapshot: BlobId | None = None
    """The last one that the stage has written since its load."""
    is_snapshot_due: bool = False
    is_store_overdue: bool = False
    """The optimizer step is complete, and its storage takes longer than its size explains."""
    oversized_stages: dict[int, tuple[int, ...]] = msgspec.field(default_factory=dict)
    """By worker ID, the value in its last `Join`, unless that is empty."""
    download: BlobId | None = None
    """The replica that new workers download. Its ID looks like that of a pending snapshot."""
    usage: StageUsage | None = None
    relay_count: int = 0
    is_stored_locally: bool = False
    """The owner's own disk has the step of `is_store_overdue`."""


class Capacity(msgspec.Struct, frozen=True):
    """The memory and the disk space of one verifier."""

    memory_bytes: int
    """What the process holds plus what it can still obtain."""
    free_disk_bytes: int
    stored_bytes: dict[int, int]
    """By stage index, the size of the live blobs that the disk already has."""
    missing_blobs: dict[int, list[BlobId]] = msgspec.field(default_factory=dict)
    """By index of a stage that the verifier holds, the live blobs that the disk lacks."""
    resident_bytes: int = 0
    machine_available_bytes: int | None = None
    """The memory that this process holds, and what its machine has available."""
    loadable_stages: list[int] = msgspec.field(default_factory=list)
    """The stages whose current state is wholly on the disk."""
    unadopted_snapshots: list[BlobId] = msgspec.field(default_factory=list)


class LostOwner(msgspec.Struct, frozen=True, array_like=True):
    """A worker's last statement that it cannot reach the verifier of its stage."""

    worker_id: int
    stage_index: int
    owner: str
    age_seconds: float


class VerifierReport(Message, frozen=True):
    """The reply to `Poll`."""

    ledger_length: int
    disk_error: str | None
    stages: dict[int, StageReport]
    applications: list[Application]
    peer_silent_seconds: dict[str, float] = msgspec.field(default_factory=dict)
    """By verifier, how long it has left this verifier's probes unanswered."""
    is_current: bool = True
    """False until the ledger mirror has caught up after a start or after damage."""
    ledger_error: str | None = None
    capacity: Capacity | None = None
    """None until the first measurement."""
    declined_stages: dict[int, str] = msgspec.field(default_factory=dict)
    """By stage index, why the verifier does not load a stage that is assigned to it."""
    failure: str | None = None
    """The local error with which the verifier has repeatedly failed."""
    lost_owners: list[LostOwner] = msgspec.field(default_factory=list)
    admitted_worker_ids: list[int] = msgspec.field(default_factory=list)
    """The connected workers, including those that have not sent `Ready`."""
    performance: Performance | None = None
    """None until the first period has ended."""
    recent_performance: Performance | None = None
    """Of the last second."""
    backoff: bytes = b""
    """From the last `Poll` that had one."""

"""The status of a run, and the requests that an operator sends to the leading coordinator."""

from typing import Literal

import msgspec

from stagewise.protocol.base import Message
from stagewise.protocol.records import CarriedEviction, Evidence, Succession, Validation
from stagewise.protocol.settings import SettingValues
from stagewise.protocol.storage import LedgerPosition

WorkerState = Literal["active", "shadow", "unverified", "downloading", "offline", "evicted"]
"""`shadow` is a healthy spare. `unverified` has no work because of its own failures or strikes."""
RunState = Literal[
    "starting",
    "training",
    "reloading",
    "stalled",
    "diverged",
    "paused",
    "finished",
    "stopped",
    "unknown",
]
ResourceName = Literal[
    "worker_uplink",
    "worker_downlink",
    "worker_device",
    "worker_delay",
    "verifier_throughput",
    "optimizer",
    "backup",
]
LOADING_CAUSE = "loading the stage's state"
REFUSED_SETTINGS_PREFIX = "the run file's changes outside [data] do not apply until they fit: "
DIVERGENCE_PREFIX = "the model has diverged: "
"""Starts the cause of a stall for which no worker and no machine is to blame."""
REPAIR_ADVICE = (
    "If faulty workers cause this, add workers, or evict the faulty ones and lower "
    "verification.min_live_workers if you trust the remaining ones"
)
"""Ends the cause of a stall in which a stage has too few honest workers to evict the others."""


class Stall(msgspec.Struct, frozen=True):
    """Why no step commits."""

    stage_index: int | None
    cause: str


class WorkerStatus(msgspec.Struct, frozen=True):
    """One enrolled worker."""

    worker_id: int
    name: str
    stage_index: int
    state: WorkerState
    committed_step_count: int
    uplink_bits_per_second: float | None
    evicted_step: int | None
    evidence: Evidence | None
    accepted_microbatch_count: int = 0
    audited_microbatch_count: int = 0
    """Microbatches of its peers that it repeated. Both counts are of committed steps."""
    strike_count: int | None = None
    """None unless its verifier reports the worker."""
    idle_reason: str = ""
    """A sentence on why it has no share of the next step. Empty if it is active."""
    is_evicted_step_discarded: bool = False
    """A rollback has deleted `evicted_step`. The eviction still holds."""
    version: str = ""
    device: str = ""
    """Like the release in `version`, the worker's own statement. Empty without a connection."""


class StageUsage(msgspec.Struct, frozen=True):
    """A verifier's estimates for one recent step."""

    busy_seconds: dict[ResourceName, float]
    """For a resource of the workers, that of the busiest one."""
    audit_traffic_fraction: float
    """Of the bytes to and from the workers."""
    audit_computation_fraction: float
    step_seconds: float = 0.0
    """The mean of the same steps, or 0 if it is unknown."""


class Bottleneck(msgspec.Struct, frozen=True):
    """The busiest resource of all stages, and the mean of their fractions in `StageUsage`."""

    stage_index: int
    resource: ResourceName
    utilization: float
    description: str
    audit_traffic_fraction: float
    audit_computation_fraction: float


class StageStatus(msgspec.Struct, frozen=True):
    """One stage."""

    stage_index: int
    owner: str | None
    backup: str | None
    weights_hash: str | None
    live_worker_count: int
    active_worker_count: int
    stall_cause: str | None
    audit_count: int = 0
    discarded_audit_count: int = 0
    """Repetitions of its microbatches in the committed steps, and in the rolled-back ones."""
    usage: StageUsage | None = None
    relay_count: int = 0
    """The relays that its next attempt would use."""


class StepSummary(msgspec.Struct, frozen=True):
    """One committed step."""

    step: int
    loss: float | None
    """None if no token of the step counts."""
    admitted_count: int
    unix_time: float
    phase_seconds: dict[str, float]
    is_resumed: bool = False
    """It is `LedgerContents.resumed_step`, so the time since the last step is no step time."""


class RunStatus(Message, frozen=True):
    """The reply to `GetStatus`."""

    run_id: str
    state: RunState
    leader: str | None
    epoch: int
    committed_step_count: int
    target_step_count: int
    refused_attempt_count: int
    goodput: float | None
    """Committed microbatches per second in the last steps. It falls while none commits."""
    stalls: tuple[Stall, ...]
    stages: tuple[StageStatus, ...]
    workers: tuple[WorkerStatus, ...]
    recent_steps: tuple[StepSummary, ...]
    warnings: tuple[str, ...] = ()
    """Faults that need the operator, whether or not steps commit."""
    is_current: bool = True
    """False if no quorum vouches for the ledger, so that later steps may have been committed."""
    settings: SettingValues = msgspec.field(default_factory=dict)
    """The shared settings in the ledger."""
    retained_steps: tuple[int, ...] = ()
    """The step counts that have a checkpoint."""
    pinned_steps: tuple[int, ...] = ()
    """Also those that the run has not reached, and those from before a rollback."""
    discarded_step_count: int = 0
    """The committed steps that rollbacks have removed."""
    learning_rate: float = 0.0
    """Of the next step, or of the last step of a finished run."""
    step_seconds: float | None = None
    remaining_seconds: float | None = None
    """The time that the remaining steps take at `step_seconds` each. None during a stall."""
    leader_unix_time: float | None = None
    """When `leader` took the lead. None if the status does not come from it."""
    validations: tuple[Validation, ...] = ()
    """Oldest first. Those of a long run are subsampled."""
    retains_initial_step: bool = True
    """Whether a rollback can return to step 0."""
    verifier_machine_count: int | None = None
    """With 1, the loss of that machine loses the run. None until an epoch has recorded it."""
    ledger_length: int = 0
    """The number of confirmed records."""
    ledger_position: LedgerPosition | None = None
    """Set by a current leader whose ledger has `GetStatus.reported_position`."""
    pending_changes: tuple[str, ...] = ()
    """The changes that can still take effect. Complete only if a current leader reports them."""
    reload_cause: str | None = None
    """In the state `reloading`, the change that the stages are applying."""
    has_pending_settings: bool = False
    """The leader has yet to record the settings of its run file, or to refuse them."""
    bottleneck: Bottleneck | None = None
    """Set in the state `training`."""


class GetStatus(Message, frozen=True):
    """Operator to coordinator. A standby replies with the failure `not_leader`."""

    reported_position: LedgerPosition | None = None
    """The last one that the operator has seen. A ledger that lacks it stops the run."""


class StartRun(Message, frozen=True):
    """Operator to coordinator: create the ledger, unless one exists. The reply is `Done`."""

    run_id: str
    inheritance: bytes = b""


class EndRun(Message, frozen=True):
    """Operator to coordinator: append it after the open attempts. The reply is `Applied`."""

    succession: Succession
    replaced_run_id: str = ""
    """The only successor, apart from that of `succession`, which the run may already have."""


class SetPaused(Message, frozen=True):
    """Operator to coordinator: pause after the open attempts, or resume."""

    is_paused: bool


class RevokeInvitations(Message, frozen=True):
    """Operator to coordinator. The reply follows the durable `Revocation` record."""

    invitation_ids: tuple[str, ...]
    public_keys: tuple[bytes, ...] = ()
    is_eviction: bool = False
    evictions: tuple[CarriedEviction, ...] = ()
    conflicts: dict[str, bool] = msgspec.field(default_factory=dict)


class EvictWorker(Message, frozen=True):
    """Operator to coordinator. The reply follows the durable `Eviction` record."""

    worker_id: int
    reason: str


class RepeatEviction(EvictWorker, frozen=True):
    """An `EvictWorker` that a restore has discarded. The record gets the original `evidence`."""

    evidence: Evidence


class ChangeSettings(Message, frozen=True):
    """Operator to coordinator: record settings of a higher revision. The reply is `Applied`."""

    values: SettingValues
    base_revision: int | None = None


class RequestRollback(Message, frozen=True):
    """Operator to coordinator: keep only the first `step_count` steps. The reply is `Applied`."""

    step_count: int


class SetPinned(Message, frozen=True):
    """Operator to coordinator. The reply follows the `CheckpointPin` and a check of the copies."""

    step_count: int
    is_pinned: bool


class WaiveBaselines(Message, frozen=True):
    """Operator to coordinator. The reply follows the durable `BaselineWaiver` record."""

    step: int
    stage_indices: tuple[int, ...]


ChangeRequest = (
    SetPaused
    | WaiveBaselines
    | SetPinned
    | RevokeInvitations
    | EvictWorker
    | ChangeSettings
    | RequestRollback
    | EndRun
)
"""The operator sends `GetStatus` first. See `stagewise.coordinator.command_order`."""


class AddVerifiers(Message, frozen=True):
    """Operator to coordinator. The reply is `VerifiersAdded`."""

    verifiers: tuple[str, ...]
    """The addresses of all verifiers, the new ones last."""


class VerifiersAdded(Message, frozen=True):
    """The ledger names every requested verifier. `names` are the new ones."""

    names: tuple[str, ...]


class RemoveVerifiers(Message, frozen=True):
    """Operator to coordinator: move their stages, then end their votes. The reply is `Done`."""

    names: tuple[str, ...]


class Applied(Message, frozen=True):
    """A record that waited for the end of the open attempts is durable."""

    committed_step_count: int
    """The count before the record."""

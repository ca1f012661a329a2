"""The events of a history, and the JSON Lines files that hold them.

Each process appends to the file of its node with one system call for each event, so a SIGKILL loses
nothing that the process has sent or acted on. All nodes share one monotonic clock.
"""

import time
from pathlib import Path
from typing import Literal

import msgspec
from blake3 import blake3

from stagewise.protocol.records import AttemptId, StageCommit
from stagewise.protocol.worker import UploadFormat

OPERATOR_NODE = "operator"
Digest = str
TaskKind = Literal["forward", "backward", "takeover", "upload", "transfer", "audit"]
"""An `upload` has the digest that the worker claims, and a `transfer` that of its bytes, if one
reply has all of them."""
_DIGEST_SIZE = 8


class Event(msgspec.Struct, tag=True, frozen=True, kw_only=True):
    """Base class of all events."""

    node: str
    monotonic_time: float = msgspec.field(default_factory=time.monotonic)


class ProcessStarted(Event, frozen=True):
    """A process of the node started."""


class Joined(Event, frozen=True):
    """A worker received an `Admission`."""

    worker_id: int
    is_evicted: bool
    has_new_executor: bool = False
    """The stage or the compression differs from that of the process's previous admission."""


class TaskReceived(Event, frozen=True):
    """A worker received a task."""

    verifier: str
    attempt: AttemptId
    replica_hash: str | None
    """None in a task that continues an earlier one."""
    forward_inputs: tuple[Digest, ...] = ()
    audit_inputs: tuple[Digest, ...] = ()


class ResultSent(Event, frozen=True):
    """A worker answered a task."""

    kind: TaskKind
    attempt: AttemptId
    microbatches: tuple[int, ...]
    inputs: tuple[Digest, ...] = ()
    labels: tuple[Digest, ...] = ()
    outputs: tuple[Digest, ...] = ()
    is_compressed: bool = False
    """If so, `outputs` are the digests after decompression."""
    replica_hash: str | None = None
    result_ids: tuple[Digest, ...] = ()
    """For each of `outputs`, a hash of all the arguments that determine it."""
    upload_format: UploadFormat | None = None

    def list_claims(self) -> list[tuple[Digest, Digest]]:
        return list(zip(self.result_ids, self.outputs, strict=True))


class TrueResultsComputed(Event, frozen=True):
    """An attacker computed, without its hooks, the results of the tasks that it answers next."""

    attempt_number: int
    outputs: tuple[Digest, ...]


class StrikeReceived(Event, frozen=True):
    """A worker was told of a strike."""

    detail: str


class SummedUpload(msgspec.Struct, frozen=True):
    """`digest` is that of the bytes in the verifier's memory, whatever their senders claimed."""

    microbatches: tuple[int, ...]
    upload_format: UploadFormat
    digest: Digest


class UploadsSummed(Event, frozen=True):
    """A verifier passed a stage's gradient to its optimizer."""

    attempt: AttemptId
    stage_index: int
    uploads: tuple[SummedUpload, ...]
    relative_error: float
    """The distance of the gradient from the sum of `uploads`, divided by the sum of their norms."""


class StepPrepared(Event, frozen=True):
    """A verifier told the leader that it has stored a stage's next state."""

    stage: StageCommit


class ProgressReceived(Event, frozen=True):
    """A worker was told that the run has this many committed steps."""

    committed_step_count: int


class DetectorLoaded(Event, frozen=True):
    """A verifier created a stage's detector, from a stored state or from none."""

    stage_index: int
    state_hash: str | None
    min_attempt_count: int
    """The highest count that the operator saw before the process started."""
    strikes: tuple[tuple[int, str], ...] = ()
    """The worker ID and the detail of each last strike in that state."""


class StatusReceived(Event, frozen=True):
    """The operator received a status. `loss` is that of the last committed step."""

    committed_step_count: int
    attempt_count: int
    weights_hashes: tuple[str | None, ...]
    loss: float | None
    evicted_worker_ids: tuple[int, ...]
    stall_cause: str | None


class EvictionRequested(Event, frozen=True):
    """The operator asked to evict a worker."""

    worker_id: int


class EvictionConfirmed(Event, frozen=True):
    """The operator received the reply to its request."""

    worker_id: int


class EvictionRecorded(Event, frozen=True):
    """A coordinator reported the confirmed record. Only the simulator can observe this moment."""

    worker_id: int


class ChangeConfirmed(Event, frozen=True):
    """The operator was told that its change took effect after `committed_step_count` steps."""

    kind: Literal["settings", "rollback"]
    value: int
    """The revision, or the retained step count."""
    committed_step_count: int


class OutageEnded(Event, frozen=True):
    """The node was dead, paused or cut off from the monotonic `start_time` until this event."""

    start_time: float


class WorkersImpaired(Event, frozen=True):
    """An injected fault had stopped or cut off these workers when the attempt ended."""

    attempt_number: int
    names: frozenset[str]


class OutlierLearned(Event, frozen=True):
    """An outlier entered a baseline. Only the simulator can observe this."""

    attempt_number: int
    worker_id: int
    microbatch: int


AnyEvent = (
    ProcessStarted
    | Joined
    | TaskReceived
    | ResultSent
    | TrueResultsComputed
    | StrikeReceived
    | UploadsSummed
    | StepPrepared
    | ProgressReceived
    | DetectorLoaded
    | StatusReceived
    | EvictionRequested
    | EvictionConfirmed
    | EvictionRecorded
    | ChangeConfirmed
    | OutageEnded
    | WorkersImpaired
    | OutlierLearned
)


def compute_digest(payload: bytes) -> Digest:
    return blake3(payload).hexdigest(_DIGEST_SIZE)


def compute_digests(payloads: list[bytes]) -> tuple[Digest, ...]:
    return tuple(map(compute_digest, payloads))


def shorten_digest(digest: bytes) -> Digest:
    """Convert a digest that a worker has sent."""
    return digest[:_DIGEST_SIZE].hex()


def get_history_directory(run_path: Path) -> Path:
    return run_path / "history"


class EventWriter:
    """Appends to the file of one node."""

    def __init__(self, run_path: Path, node: str) -> None:
        directory = get_history_directory(run_path)
        directory.mkdir(exist_ok=True)
        self._file = (directory / f"{node}.jsonl").open("ab", buffering=0)

    def write_event(self, event: Event) -> None:
        # The leading newline terminates an event that a SIGKILL truncated.
        self._file.write(b"\n" + msgspec.json.encode(event))

    def close(self) -> None:
        self._file.close()


def read_events(run_path: Path, node_prefix: str = "") -> list[Event]:
    """Return the events of the nodes, in time order."""
    decoder = msgspec.json.Decoder(AnyEvent)
    events: list[Event] = []
    for path in sorted(get_history_directory(run_path).glob(f"{node_prefix}*.jsonl")):
        for line in path.read_bytes().splitlines():
            try:
                events.append(decoder.decode(line))
            except msgspec.ValidationError:
                raise
            except msgspec.DecodeError:
                continue  # The process died before it acted on this event.
    return sorted(events, key=lambda event: event.monotonic_time)

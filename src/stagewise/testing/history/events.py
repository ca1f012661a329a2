"""The events of a history, and the JSON Lines files that hold them.

Each process appends to the file of its node with one system call for each event, so a SIGKILL loses
nothing that the process has sent or acted on. A durable writer also survives a power loss. Times
are monotonic, and comparable only between events with the same `clock_id`.
"""

import functools
import os
import platform
import time
from pathlib import Path
from typing import Literal

import msgspec
from blake3 import blake3

from stagewise.files import create_directory, sync_directory
from stagewise.protocol.records import AttemptId

FORMAT_VERSION = 2
OPERATOR_NODE = "operator"
"""The name, or the prefix of the name, under which statuses are recorded."""
BOOT_ID_FILE = Path("/proc/sys/kernel/random/boot_id")
Digest = str
TaskKind = Literal["forward", "backward", "upload"]


@functools.cache
def get_clock_id() -> str:
    """Identify this machine's monotonic clock, which restarts at each boot."""
    boot_id = BOOT_ID_FILE.read_text() if BOOT_ID_FILE.exists() else ""
    return compute_digest(f"{platform.node()} {boot_id}".encode())


class Event(msgspec.Struct, tag=True, frozen=True, kw_only=True):
    """Base class of all events."""

    node: str
    monotonic_time: float = msgspec.field(default_factory=time.monotonic)
    clock_id: str = msgspec.field(default_factory=get_clock_id)


class WorkerStarted(Event, frozen=True):
    """A process of a worker started."""


class Joined(Event, frozen=True):
    """A worker received an `Admission`."""

    worker_id: int
    is_evicted: bool


class TaskReceived(Event, frozen=True):
    """A worker received a task."""

    verifier: str
    attempt: AttemptId
    replica_hash: str | None
    """None except in a forward task."""


class RepeatReceived(Event, frozen=True):
    """A worker was asked for a second opinion. The request names no attempt."""

    replica_hash: str


class ResultSent(Event, frozen=True):
    """A worker answered a task with a result. An upload has no inputs and no outputs."""

    kind: TaskKind
    attempt: AttemptId
    microbatches: tuple[int, ...]
    inputs: tuple[Digest, ...] = ()
    labels: tuple[Digest, ...] = ()
    outputs: tuple[Digest, ...] = ()
    is_compressed: bool = False
    """If so, `outputs` are the digests after decompression."""


class ProgressReceived(Event, frozen=True):
    """A worker was told that the run has this many committed steps."""

    committed_step_count: int


class DetectorLoaded(Event, frozen=True):
    """A verifier created a stage's detector, from a stored state or from none."""

    stage_index: int
    state_hash: str | None
    min_attempt_count: int
    """The highest count that an operator on this machine saw before the process started."""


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


class OutageEnded(Event, frozen=True):
    """The node was dead, paused or cut off from the monotonic `start_time` until this event."""

    start_time: float


AnyEvent = (
    WorkerStarted
    | Joined
    | TaskReceived
    | RepeatReceived
    | ResultSent
    | ProgressReceived
    | DetectorLoaded
    | StatusReceived
    | EvictionRequested
    | EvictionConfirmed
    | OutageEnded
)


def compute_digest(payload: bytes) -> Digest:
    return blake3(payload).hexdigest(8)


def get_history_directory(run_path: Path) -> Path:
    return run_path / f"history-v{FORMAT_VERSION}"


class EventWriter:
    """Appends to the file of one node."""

    def __init__(self, run_path: Path, node: str, is_durable: bool = False) -> None:
        directory = get_history_directory(run_path)
        create_directory(directory)
        self._file = (directory / f"{node}.jsonl").open("ab", buffering=0)
        self._is_durable = is_durable
        if is_durable:
            sync_directory(directory)

    def write_event(self, event: Event) -> None:
        # The leading newline terminates an event that a SIGKILL truncated.
        self._file.write(b"\n" + msgspec.json.encode(event))
        if self._is_durable:
            os.fsync(self._file.fileno())

    def close(self) -> None:
        self._file.close()


def read_events(run_path: Path, node_prefix: str = "") -> list[Event]:
    """Return the events of the nodes, in time order for each clock."""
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
    return sorted(events, key=lambda event: (event.clock_id, event.monotonic_time))

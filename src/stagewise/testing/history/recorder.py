"""Turns the messages of a node, and the statuses that an operator reads, into events."""

from collections.abc import Callable, Sequence
from pathlib import Path
from unittest import mock

from blake3 import blake3

from stagewise.adversaries.attacker import AttackObserver
from stagewise.codecs.stage import StageCodecs
from stagewise.config import RunConfig
from stagewise.detection.detector import StageDetector
from stagewise.detection.state import decode_state
from stagewise.model.layout import StageLayout, create_layout
from stagewise.protocol.base import Message
from stagewise.protocol.status import RunStatus
from stagewise.protocol.trusted import Prepared
from stagewise.protocol.worker import (
    Admission,
    Audit,
    FetchUpload,
    Forward,
    JoinChannel,
    OpenChannel,
    Progress,
    StrikeNotice,
)
from stagewise.testing.history.events import (
    OPERATOR_NODE,
    DetectorLoaded,
    Event,
    EventWriter,
    Joined,
    ProcessStarted,
    ProgressReceived,
    StatusReceived,
    StepPrepared,
    StrikeReceived,
    TaskReceived,
    TrueResultsComputed,
    compute_digests,
    read_events,
    shorten_digest,
)
from stagewise.testing.history.results import ResultRecorder, Task
from stagewise.testing.history.tap import TappedMessage
from stagewise.verifier import hosting
from stagewise.worker.node import get_engine_settings


class MessageRecorder:
    """Call `record_message` with each message to and from one process of the node `name`."""

    def __init__(self, name: str, write_event: Callable[[Event], None]) -> None:
        self._name = name
        self._write_event = write_event
        self._tasks: dict[tuple[int, int], Task | FetchUpload] = {}
        self._committed_step_count = 0
        self._results: dict[int, ResultRecorder] = {}
        """By connection ID."""
        self._invitations: dict[bytes, TappedMessage] = {}
        self._channels: dict[int, TappedMessage] = {}
        """The `OpenChannel` of each connection to a relay, by token and by connection ID."""
        self._settings: tuple[str, int, str, str] | None = None
        write_event(ProcessStarted(node=name))

    def record_message(self, tapped: TappedMessage) -> None:
        key, event = (tapped.connection_id, tapped.call_id), None
        session = tapped
        if isinstance(tapped.message, OpenChannel):
            self._invitations[tapped.message.token] = tapped
        elif tapped.peer_name.startswith("relay"):
            if isinstance(tapped.message, JoinChannel) and not tapped.is_incoming:
                self._channels[tapped.connection_id] = self._invitations[tapped.message.token]
            session = self._channels.get(tapped.connection_id, tapped)
        if tapped.is_incoming:
            if isinstance(tapped.message, Task | FetchUpload):
                self._tasks[key] = tapped.message
            elif isinstance(admission := tapped.message, Admission):
                layout = create_layout(admission.model, admission.stage_index)
                codecs = StageCodecs(layout, admission.compression)
                previous = next(reversed(self._results.values()), None)
                self._results[tapped.connection_id] = ResultRecorder(self._name, codecs, previous)
            event = self._describe_incoming(session.peer_name, tapped.message)
        elif isinstance(tapped.message, Prepared):
            event = StepPrepared(tapped.message.stage, node=self._name)
        elif tapped.is_reply and (task := self._tasks.pop(key, None)) is not None:
            for result in self._results[session.connection_id].describe_reply(task, tapped.message):
                self._write_event(result)
        if event is not None:
            self._write_event(event)

    def _describe_incoming(self, verifier: str, message: Message) -> Event | None:
        if isinstance(message, Admission):
            previous, is_evicted = self._settings, message.eviction is not None
            if message.owner == verifier:
                self._settings = get_engine_settings(message)
            return Joined(
                message.worker_id, is_evicted, self._settings != previous, node=self._name
            )
        if isinstance(message, Task):
            replica_hash = getattr(message, "replica_hash", None)
            inputs = (
                message.inputs if isinstance(message, Forward) else [],
                message.operands.inputs if isinstance(message, Audit) else [],
            )
            forward, audit = map(compute_digests, inputs)
            return TaskReceived(
                verifier, message.attempt, replica_hash, forward, audit, node=self._name
            )
        if isinstance(message, StrikeNotice) and message.strike_count:
            return StrikeReceived(message.reason, node=self._name)
        if isinstance(message, Progress) and message.step != self._committed_step_count:
            self._committed_step_count = message.step
            return ProgressReceived(message.step, node=self._name)
        return None


class TrueResultRecorder(AttackObserver):
    """Records the digests that an honest worker would send in place of the attacker `name`."""

    def __init__(self, name: str, write_event: Callable[[Event], None]) -> None:
        self._name, self._write_event = name, write_event

    def record_results(
        self,
        attempt_number: int,
        target: str,
        keys: Sequence[int],
        are_forged: Sequence[bool],
        true_digests: Sequence[bytes],
    ) -> None:
        outputs = tuple(map(shorten_digest, true_digests))
        self._write_event(TrueResultsComputed(attempt_number, outputs, node=self._name))


def record_detector_loads(run_path: Path, name: str) -> None:
    """In the process of a verifier, record the state from which each detector starts."""
    writer, events = EventWriter(run_path, name), read_events(run_path, OPERATOR_NODE)
    attempt_count = max(
        (event.attempt_count for event in events if isinstance(event, StatusReceived)), default=0
    )

    def create_detector(
        layout: StageLayout, config: RunConfig, secret: bytes, state: bytes | None
    ) -> StageDetector:
        writer.write_event(describe_detector_load(name, layout.stage_index, state, attempt_count))
        return StageDetector(layout, config, secret, state)

    mock.patch.object(hosting, "StageDetector", create_detector).start()


def describe_detector_load(
    name: str, stage_index: int, state: bytes | None, min_attempt_count: int = 0
) -> DetectorLoaded:
    if state is None:
        return DetectorLoaded(stage_index, None, min_attempt_count, node=name)
    records = decode_state(state).records
    strikes = tuple((key, item.evidence.detail) for key, item in records.items() if item.evidence)
    state_hash = blake3(state).hexdigest()
    return DetectorLoaded(stage_index, state_hash, min_attempt_count, strikes, node=name)


def describe_status(status: RunStatus, node: str = OPERATOR_NODE) -> StatusReceived:
    return StatusReceived(
        committed_step_count=status.committed_step_count,
        attempt_count=status.committed_step_count
        + status.discarded_step_count
        + status.refused_attempt_count,
        weights_hashes=tuple(stage.weights_hash for stage in status.stages),
        loss=status.recent_steps[-1].loss if status.recent_steps else None,
        evicted_worker_ids=tuple(
            worker.worker_id for worker in status.workers if worker.state == "evicted"
        ),
        stall_cause=status.stalls[0].cause if status.stalls else None,
        node=node,
    )

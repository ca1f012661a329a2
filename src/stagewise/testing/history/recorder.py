"""Turns the messages of a node, and the statuses that an operator reads, into events."""

from collections.abc import Callable
from pathlib import Path
from unittest import mock

from blake3 import blake3

from stagewise.codecs.residual import ResidualCodec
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
    Backward,
    ChallengeUpload,
    Forward,
    Measurements,
    Progress,
    SelfTest,
    TakeOver,
    Tensors,
    Upload,
    WeightGradient,
)
from stagewise.testing.history.events import (
    OPERATOR_NODE,
    DetectorLoaded,
    Digest,
    Event,
    EventWriter,
    Joined,
    ProcessStarted,
    ProgressReceived,
    ResultSent,
    StatusReceived,
    StepPrepared,
    StrikeReceived,
    TaskReceived,
    compute_digest,
    read_events,
)
from stagewise.testing.history.tap import TappedMessage
from stagewise.verifier import hosting
from stagewise.worker.node import get_engine_settings

Task = Forward | Backward | TakeOver | Upload | ChallengeUpload | Audit


class MessageRecorder:
    """Call `record_message` with each message to and from one process of the node `name`."""

    def __init__(self, name: str, write_event: Callable[[Event], None]) -> None:
        self._name = name
        self._write_event = write_event
        self._tasks: dict[tuple[int, int], Task] = {}
        self._committed_step_count = 0
        self._residual_codec: ResidualCodec | None = None
        self._settings: tuple[int, str, str] | None = None
        write_event(ProcessStarted(node=name))

    def record_message(self, tapped: TappedMessage) -> None:
        key, event = (tapped.connection_id, tapped.call_id), None
        if tapped.is_incoming:
            if isinstance(tapped.message, Task):
                self._tasks[key] = tapped.message
            event = self._describe_incoming(tapped.peer_name, tapped.message)
        elif isinstance(tapped.message, Prepared):
            event = StepPrepared(tapped.message.stage, node=self._name)
        elif tapped.is_reply and (task := self._tasks.pop(key, None)) is not None:
            event = self._describe_result(task, tapped.message)
        if event is not None:
            self._write_event(event)

    def _describe_incoming(self, verifier: str, message: Message) -> Event | None:
        if isinstance(message, Admission):
            layout = create_layout(message.model, message.stage_index)
            self._residual_codec = StageCodecs(layout, message.compression).residual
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
            forward, audit = map(_compute_digests, inputs)
            return TaskReceived(
                verifier, message.attempt, replica_hash, forward, audit, node=self._name
            )
        if isinstance(message, SelfTest):
            return StrikeReceived(message.reason, node=self._name)
        if isinstance(message, Progress) and message.step != self._committed_step_count:
            self._committed_step_count = message.step
            return ProgressReceived(message.step, node=self._name)
        return None

    def _describe_result(self, task: Task, reply: Message) -> Event | None:
        if isinstance(task, Upload) and isinstance(reply, WeightGradient):
            return ResultSent("upload", task.attempt, tuple(task.microbatches), node=self._name)
        if isinstance(task, Audit) and task.gradient_sample and isinstance(reply, Measurements):
            inputs = _compute_digests(task.operands.inputs)
            return ResultSent(
                "audit", task.attempt, (), inputs, replica_hash=task.replica_hash, node=self._name
            )
        if isinstance(task, TakeOver):
            fields = (
                task.attempt,
                tuple(task.microbatches),
                _compute_digests(task.operands.inputs),
            )
            return ResultSent("takeover", *fields, replica_hash=task.replica_hash, node=self._name)
        if not (isinstance(task, Forward | Backward) and isinstance(reply, Tensors)):
            return None
        results = reply.payloads
        if task.compress_results and self._residual_codec is not None:
            results = self._residual_codec.decompress(results, task.get_hand_offs())
        return ResultSent(
            kind="forward" if isinstance(task, Forward) else "backward",
            attempt=task.attempt,
            microbatches=tuple(task.microbatches),
            inputs=_compute_digests(task.get_hand_offs()),
            labels=_compute_digests(getattr(task, "labels", [])),
            outputs=_compute_digests(results),
            is_compressed=task.compress_results,
            replica_hash=getattr(task, "replica_hash", None),
            node=self._name,
        )


def _compute_digests(payloads: list[bytes]) -> tuple[Digest, ...]:
    return tuple(map(compute_digest, payloads))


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

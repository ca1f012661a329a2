"""Executes a verifier's requests. Synchronous, with no I/O."""

import logging
from collections.abc import Callable, Sequence

from stagewise.codecs.stage import StageCodecs
from stagewise.config import CompressionConfig
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout
from stagewise.numerics.devices import set_current_device
from stagewise.protocol.base import Done, Message, RequestError
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import (
    MAX_SHARE_SIZE,
    AddGradient,
    Audit,
    AuditPart,
    AuditSlice,
    Backward,
    ChallengeUpload,
    DeltaPart,
    FetchUpload,
    Forward,
    LinkSample,
    MeasureLink,
    Measurements,
    Ready,
    SelfTest,
    TakeOver,
    Tensors,
    Upload,
    WeightsChunk,
    WeightsDelta,
)
from stagewise.worker.attempt import WorkerAttempt
from stagewise.worker.audits import AuditAssembler, SlicedAudit, run_audit
from stagewise.worker.health import DeviceHealth
from stagewise.worker.memory import MAX_GRADIENT_COUNT, MAX_MATERIALIZED_COUNT
from stagewise.worker.replicas import ReplicaStore

logger = logging.getLogger(__name__)

ExecutorFactory = Callable[[StageLayout], StageExecutor]

# Larger batches gain little arithmetic efficiency, and delay the first result of the batch.
MAX_BATCH_SIZE = 8
MAX_BATCH_TOKEN_COUNT = 512


def can_batch(
    batch: Sequence[Message], request: Message, max_size: int = MAX_BATCH_SIZE, depth: int = 1
) -> bool:
    """Return whether `request` can run in one executor call with the requests in `batch`.

    A call has up to `max_size` tasks, and as many microbatches for each of `depth` steps in flight.
    """
    if not isinstance(request, Forward | Backward) or type(batch[0]) is not type(request):
        return False
    tasks = [task for task in batch if isinstance(task, Forward | Backward)]
    row_count = sum(len(task.microbatches) for task in (*tasks, request))
    has_room = len(tasks) < max_size and row_count <= depth * max_size
    return request.attempt == tasks[0].attempt and has_room


def _is_declined(reply: Message) -> bool:
    return isinstance(reply, Tensors) and not any(reply.payloads)


class Engine:
    """Dispatches requests to the replicas and the open attempts. It outlives connections."""

    def __init__(
        self,
        layout: StageLayout,
        compression: CompressionConfig,
        executor: StageExecutor,
        max_share_size: int = MAX_SHARE_SIZE,
        has_spare_memory: bool = True,
    ) -> None:
        """Unless `has_spare_memory`, a second weight gradient displaces a whole replica."""
        self._has_spare_memory = has_spare_memory
        self.codecs = StageCodecs(layout, compression)
        self.max_batch_size = min(
            MAX_BATCH_SIZE, MAX_BATCH_TOKEN_COUNT // layout.model.sequence_length
        )
        self._executor = executor
        self.has_device_memory = executor.device.type == "cuda"
        self._replicas = ReplicaStore(self.codecs.replica, executor.device)
        self._health = DeviceHealth(executor, MAX_SHARE_SIZE)
        self.estimated_share_size = max_share_size
        """The microbatches for which the machine had memory when it was last measured."""
        self._attempts: dict[AttemptId, WorkerAttempt] = {}
        self._audit_assembler = AuditAssembler()
        self._sliced_audit: SlicedAudit | None = None

    @property
    def max_share_size(self) -> int:
        return min(self._health.max_share_size, self.estimated_share_size)

    @property
    def suspends_after_strike(self) -> bool:
        return self._executor.suspends_after_strike

    @property
    def depth(self) -> int:
        return max(1, len(self._attempts))

    def declare_weights(self) -> Ready:
        return self._replicas.declare_replicas(self.max_share_size)

    def forget_attempts(self) -> None:
        """Call this for each new connection: a verifier continues no share of an earlier one."""
        self._attempts = {}

    def export_replica(self) -> tuple[str, memoryview] | None:
        set_current_device(self._executor.device)
        return self._replicas.export_newest()

    def execute_batch(self, batch: Sequence[Message]) -> Sequence[Message]:
        """Return one reply for each request. `batch` must satisfy `can_batch`.

        Raises `WorkerError` if the device is faulty.
        """
        request = batch[0]
        if isinstance(request, AuditPart):
            audit = self._audit_assembler.append_part(request)
            return [Done()] if audit is None else self.execute_batch([audit])
        try:
            set_current_device(self._executor.device)
            if self._replicas.is_large:
                self._reserve_device_memory(request)
            replies = self._dispatch_batch(batch)
        except Exception as error:
            share_size = max((item.share_size for item in self._attempts.values()), default=0)
            self._health.record_error(request, error, share_size)
            raise
        finally:
            for attempt in self._attempts.values() if self._replicas.is_large else ():
                attempt.executor.unload_weights()
        self._health.record_success(request)
        if isinstance(request, Forward) and any(map(_is_declined, replies)):
            self._health.test_device()
        return replies

    def _dispatch_batch(self, batch: Sequence[Message]) -> Sequence[Message]:
        match request := batch[0]:
            case Forward():
                forward = [task for task in batch if isinstance(task, Forward)]
                return self._open_attempt(request).run_forward(forward)
            case Backward():
                backward = [task for task in batch if isinstance(task, Backward)]
                return self._get_attempt(request.attempt).run_backward(backward)
        return [self._execute_request(request) or Done()]

    def _execute_request(self, request: Message) -> Message | None:
        match request:
            case TakeOver():
                self._open_attempt(request).take_over(request)
            case AddGradient():
                self._get_attempt(request.attempt).add_gradient(request)
            case FetchUpload():
                return self._get_attempt(request.attempt, needs_weights=False).fetch_upload(request)
            case DeltaPart():
                self._replicas.append_delta_part(request)
            case Upload():
                return self._get_attempt(request.attempt).compute_upload(request)
            case ChallengeUpload():
                return self._get_attempt(request.attempt).answer_challenge(request)
            case Audit():
                replica = self._replicas.get_replica(request.replica_hash)
                return run_audit(self._executor.create_reviewer(), self.codecs, replica, request)
            case AuditSlice():
                return self._run_audit_slice(request)
            case WeightsDelta():
                self._replicas.apply_delta(request)
            case WeightsChunk():
                self._replicas.append_chunk(request)
            case SelfTest():
                logger.warning("this worker has a strike: %s", request.reason)
                self._health.test_device()
                self._replicas.verify_replicas()
            case MeasureLink():
                return LinkSample(bytes(request.size))
            case _:
                raise RequestError(
                    "unexpected_message", f"a worker does not accept {type(request)}"
                )
        return None

    def _run_audit_slice(self, request: AuditSlice) -> Measurements | None:
        """After an error, the remaining slices of the audit fail too."""
        audit, self._sliced_audit = self._sliced_audit, None
        if audit is None or request.repetition_index == request.first_row == 0:
            audit = SlicedAudit(self._executor.create_reviewer(), self.codecs)
        reply = audit.run_slice(self._replicas.get_replica(request.audit.replica_hash), request)
        self._sliced_audit = audit if reply is None else None
        return reply

    def _reserve_device_memory(self, request: Message) -> None:
        """Make room if `request` needs a whole weight gradient, or perturbed weights."""
        reviewer = self._sliced_audit and self._sliced_audit.reviewer
        if isinstance(request, AuditSlice):
            request, reviewer = request.audit, None
        is_summing = isinstance(request, Backward | TakeOver | AddGradient | Upload)
        is_perturbing = isinstance(request, Audit) and request.perturbation_seed is not None
        is_comparing = isinstance(request, Audit) and request.upload is not None
        own_id = getattr(request, "attempt", None) if is_summing else None
        others = [
            attempt.executor
            for attempt_id, attempt in self._attempts.items()
            if attempt_id != own_id and attempt.executor.has_sum_on_device()
        ]
        if reviewer and reviewer.has_sum_on_device():
            others.insert(0, reviewer)
        count = len(others) + is_summing + is_perturbing + is_comparing
        for executor in others[: max(0, count - MAX_GRADIENT_COUNT)]:
            executor.offload_partial_sum()
        is_full = count > 1 and not self._has_spare_memory
        self._replicas.limit_whole_count(MAX_MATERIALIZED_COUNT - is_full)

    def _open_attempt(self, request: Forward | TakeOver) -> WorkerAttempt:
        known = self._attempts.get(request.attempt)
        if known is None or known.replica_hash != request.replica_hash:
            self._attempts = {
                key: attempt
                for key, attempt in self._attempts.items()
                if key.epoch == request.attempt.epoch
                and key.number >= request.oldest_attempt_number
            }
            for attempt in self._attempts.values():
                attempt.release_if_challenged()
            self._health.record_attempt(request.attempt.step)
            executor = self._executor.create_sibling()
            executor.load_weights(self._replicas.get_replica(request.replica_hash))
            executor.begin_attempt(request.attempt.step, request.attempt.number)
            self._attempts[request.attempt] = WorkerAttempt(
                self.codecs, executor, request.replica_hash
            )
        return self._get_attempt(request.attempt)

    def _get_attempt(self, attempt_id: AttemptId, needs_weights: bool = True) -> WorkerAttempt:
        if (attempt := self._attempts.get(attempt_id)) is None:
            raise RequestError("unknown_attempt", f"no forward pass ran in {attempt_id}")
        if needs_weights and self._replicas.is_large:
            if not self._replicas.has_replica(attempt.replica_hash):
                raise RequestError("unknown_attempt", f"the weights of {attempt_id} are released")
            attempt.executor.load_weights(self._replicas.get_replica(attempt.replica_hash))
        return attempt

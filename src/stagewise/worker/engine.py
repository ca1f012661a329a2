"""Executes a verifier's requests. Synchronous, with no I/O."""

import math
from collections.abc import Callable, Sequence

from torch import Tensor

from stagewise.codecs.floats import decode_floats, encode_floats
from stagewise.codecs.replica import hash_weights
from stagewise.codecs.stage import StageCodecs
from stagewise.config import CompressionConfig
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout
from stagewise.model.repetition import repeat_task
from stagewise.model.rotation_sum import compute_rotation_sum
from stagewise.protocol.base import Done, Message, RequestError
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import (
    PRODUCT_FLOAT_TYPE,
    Backward,
    Forward,
    LinkSample,
    MeasureLink,
    ProjectGradient,
    Ready,
    Repeat,
    Repetition,
    Tensors,
    Upload,
    WeightGradient,
    WeightsChunk,
    WeightsDelta,
)

ExecutorFactory = Callable[[StageLayout], StageExecutor]

# Larger batches gain little arithmetic efficiency, and delay the first result of the batch.
MAX_BATCH_SIZE = 8
MAX_BATCH_TOKEN_COUNT = 1024


def can_batch(batch: Sequence[Message], request: Message, max_size: int = MAX_BATCH_SIZE) -> bool:
    """Return whether `request` can run in one executor call with the requests in `batch`."""
    if not isinstance(request, Forward | Backward) or type(batch[0]) is not type(request):
        return False
    tasks = [task for task in batch if isinstance(task, Forward | Backward)]
    row_count = sum(len(task.microbatches) for task in (*tasks, request))
    return request.attempt == tasks[0].attempt and row_count <= max_size


class Engine:
    """The replica of one stage and its executor. It outlives connections, as does a download."""

    def __init__(
        self, layout: StageLayout, compression: CompressionConfig, executor: StageExecutor
    ) -> None:
        self.codecs = StageCodecs(layout, compression)
        self.max_batch_size = min(
            MAX_BATCH_SIZE, MAX_BATCH_TOKEN_COUNT // layout.model.sequence_length
        )
        self._executor = executor
        self._attempt: AttemptId | None = None
        self._replicas: dict[str, Tensor] = {}
        """By hash, the newer first."""
        self._loaded_hash: str | None = None
        self._download = bytearray()
        self._download_hash: str | None = None

    def get_idle_work(self) -> Callable[[], None] | None:
        """Return a short call that is worth making while no request is queued."""
        executor = self._executor
        return executor.advance_weight_gradient if executor.can_advance_weight_gradient() else None

    def declare_weights(self) -> Ready:
        return Ready(list(self._replicas), self._download_hash, len(self._download))

    def execute_batch(self, batch: Sequence[Message]) -> Sequence[Message]:
        """Return one reply for each request. `batch` must satisfy `can_batch`."""
        match batch[0]:
            case Forward():
                return self._run_forward([task for task in batch if isinstance(task, Forward)])
            case Backward():
                return self._run_backward([task for task in batch if isinstance(task, Backward)])
            case Repeat() as request:
                return [self._repeat_task(request)]
            case Upload() as request:
                return [self._compute_upload(request)]
            case ProjectGradient() as request:
                return [self._project_gradient(request)]
            case WeightsDelta() as request:
                base = self._select_replica(request.base_hash)
                replica = self.codecs.replica.apply_delta(base, request.delta)
                self._install_replica(replica, request.replica_hash)
                return [Done()]
            case WeightsChunk() as request:
                self._append_chunk(request)
                return [Done()]
            case MeasureLink(size=size):
                return [LinkSample(bytes(size))]
        raise RequestError("unexpected_message", f"a worker does not accept {type(batch[0])}")

    def _run_forward(self, tasks: list[Forward]) -> list[Tensors]:
        self._select_replica(tasks[0].replica_hash)
        self._load_replica(tasks[0].replica_hash)
        if tasks[0].attempt != self._attempt:
            self._attempt = tasks[0].attempt
            self._executor.begin_attempt(self._attempt.step, self._attempt.number)
        outputs = self._executor.run_forward(
            [index for task in tasks for index in task.microbatches],
            self.codecs.decode_inputs([payload for task in tasks for payload in task.inputs]),
            self.codecs.decode_labels([payload for task in tasks for payload in task.labels]),
        )
        payloads = self._decline_non_finite(
            self.codecs.encode_outputs(outputs), self.codecs.is_output_finite
        )
        return self._create_replies(payloads, tasks)

    def _run_backward(self, tasks: list[Backward]) -> list[Tensors]:
        self._check_attempt(tasks[0].attempt)
        microbatches = [index for task in tasks for index in task.microbatches]
        payloads = [payload for task in tasks for payload in task.output_gradients]
        gradients = self._executor.run_backward(
            microbatches, self.codecs.decode_output_gradients(payloads)
        )
        if gradients is None:
            return self._create_replies([b""] * len(microbatches), tasks)
        payloads = self._decline_non_finite(
            self.codecs.encode_input_gradients(gradients), self.codecs.is_input_gradient_finite
        )
        return self._create_replies(payloads, tasks)

    def _repeat_task(self, request: Repeat) -> Repetition:
        codecs, is_forward = self.codecs, request.is_forward
        results = repeat_task(
            self._executor,
            self._select_replica(request.replica_hash),
            codecs.decode_inputs([request.input]),
            codecs.decode_labels([request.labels]),
            None if is_forward else codecs.decode_output_gradients([request.output_gradient]),
            is_forward,
        )
        encode = codecs.encode_outputs if is_forward else codecs.encode_input_gradients
        precise, rounded = encode(results)
        return Repetition((precise, rounded))

    def _compute_gradient(self, request: Upload | ProjectGradient) -> Tensor:
        self._check_attempt(request.attempt)
        gradient = self._executor.compute_weight_gradient(request.microbatches)
        if self._executor.checks_results and not math.isfinite(gradient.sum()):
            raise RequestError("non_finite", "the device computed a non-finite weight gradient")
        return gradient

    def _compute_upload(self, request: Upload) -> WeightGradient:
        gradient = self._compute_gradient(request)
        codec = self.codecs.get_gradient_codec(request.codec)
        return WeightGradient(memoryview(codec.encode(gradient, request.seed)))

    def _project_gradient(self, request: ProjectGradient) -> WeightGradient:
        gradient = self._compute_gradient(request)
        replica = self._select_replica(self._loaded_hash or "")
        probes = decode_floats(request.multipliers, "float32"), request.probe_count
        product = compute_rotation_sum(self.codecs.layout, replica, gradient, *probes)
        return WeightGradient(memoryview(encode_floats(product, PRODUCT_FLOAT_TYPE)))

    def _append_chunk(self, chunk: WeightsChunk) -> None:
        self._download_hash = chunk.replica_hash
        self._download[chunk.offset :] = chunk.content
        if len(self._download) >= self.codecs.replica.full_size:
            content, self._download, self._download_hash = self._download, bytearray(), None
            self._replicas = {}
            self._install_replica(self.codecs.replica.decode_full(content), chunk.replica_hash)

    def _select_replica(self, replica_hash: str) -> Tensor:
        """Return the replica that the verifier names, and release any other."""
        if replica_hash not in self._replicas:
            raise RequestError("old_weights", f"the worker's replicas are {list(self._replicas)}")
        self._replicas = {replica_hash: self._replicas[replica_hash]}
        return self._replicas[replica_hash]

    def _install_replica(self, replica: Tensor, expected_hash: str) -> None:
        if (actual_hash := hash_weights(replica)) != expected_hash:
            raise RequestError("hash_mismatch", f"replica is {actual_hash}, not {expected_hash}")
        self._replicas = {expected_hash: replica, **self._replicas}
        self._load_replica(expected_hash)

    def _load_replica(self, replica_hash: str) -> None:
        if replica_hash != self._loaded_hash:
            self._attempt = self._loaded_hash = None
            self._executor.clear()
            self._executor.load_weights(self._replicas[replica_hash])
            self._loaded_hash = replica_hash

    def _check_attempt(self, attempt: AttemptId) -> None:
        if attempt != self._attempt:
            raise RequestError("unknown_attempt", f"no forward pass ran in {attempt}")

    def _decline_non_finite(
        self, payloads: list[bytes], is_finite: Callable[[bytes], bool]
    ) -> list[bytes]:
        """Send nothing in place of a result that would count as an attack."""
        if not self._executor.checks_results:
            return payloads
        return [payload if is_finite(payload) else b"" for payload in payloads]

    def _create_replies(
        self, payloads: list[bytes], tasks: Sequence[Forward | Backward]
    ) -> list[Tensors]:
        remaining, replies = iter(payloads), []
        for task in tasks:
            results = [next(remaining) for _ in task.microbatches]
            if task.compress_results and self.codecs.residual is not None:
                results = self.codecs.residual.compress(results, task.get_hand_offs())
            replies.append(Tensors(results))
        return replies

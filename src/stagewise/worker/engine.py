"""Executes a verifier's requests. Synchronous, with no I/O.

A worker with a strike computes each result twice, and sends it only if both digests are equal. The
second computation shares neither saved tensors nor prepared weights with the first. A self-test
runs between them, so a fault that alters both in the same way alters its known result too.
See journal/repeated-computation.md.

Any worker does the same for a result that `detection.gross` finds: for a hand-off, on the reference
back end. It holds back the bytes of such an upload until peers have confirmed its digest.
It hashes each result before that test, so that the verifier notices any later change.
"""

import itertools
import logging
from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from stagewise import __version__
from stagewise.config import CompressionConfig
from stagewise.detection.gross.hand_offs import HandOffTest
from stagewise.detection.gross.uploads import UploadTest, hash_share
from stagewise.exact.selection import describe_backend
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout
from stagewise.numerics.devices import has_device_memory, set_current_device
from stagewise.protocol.base import Done, Message, RequestError
from stagewise.protocol.parts import Buffer
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import (
    MAX_SHARE_SIZE,
    AddGradient,
    Audit,
    Backward,
    DeltaPart,
    Digests,
    FetchUpload,
    Forward,
    LinkSample,
    MeasureLink,
    Ready,
    StrikeNotice,
    TakeOver,
    Tensors,
    Upload,
    UploadFormat,
    WeightGradient,
    WeightsChunk,
    WeightsDelta,
    compute_digest,
)
from stagewise.worker.attempt import WorkerAttempt
from stagewise.worker.costs import SELF_TEST_PASS_COUNT, PassCounter
from stagewise.worker.errors import DeviceFaultError
from stagewise.worker.health import DeviceHealth, is_out_of_memory
from stagewise.worker.memory import count_min_device_sums, count_offloaded_sums
from stagewise.worker.partial_sums import evict_sum
from stagewise.worker.repetition import MAX_BATCH_TOKEN_COUNT, Repetition
from stagewise.worker.replicas import ReplicaStore
from stagewise.worker.results import create_codecs, format_results, split_by_task
from stagewise.worker.self_test import SelfTest
from stagewise.worker.uploads import AuditedUploads

logger = logging.getLogger(__name__)

ExecutorFactory = Callable[[StageLayout], StageExecutor]

MAX_BATCH_SIZE = 8
"""A larger batch would delay its first result."""
REFERENCE_BACKEND_STRIKE_COUNT = 2
"""The second strike refutes a result that was computed twice, so the kernels are wrong."""


def can_batch(
    batch: Sequence[Message], request: Message, max_size: int = MAX_BATCH_SIZE, depth: int = 1
) -> bool:
    """Return whether `request` can run in one executor call with the requests in `batch`.

    A call has up to `max_size` tasks, and as many microbatches for each of `depth` steps in flight.
    """
    first = batch[0]
    if not isinstance(request, Forward | Backward) or type(first) is not type(request):
        return False
    for name in ("replica_hash", "limits"):
        if getattr(request, name, None) != getattr(first, name, None):
            return False
    tasks = [task for task in batch if isinstance(task, Forward | Backward)]
    keys = [key for task in (*tasks, request) for key in task.microbatches]
    has_room = len(tasks) < max_size and len(keys) <= depth * max_size
    return request.attempt == tasks[0].attempt and has_room and len(set(keys)) == len(keys)


class _AuditSum(NamedTuple):
    attempt: AttemptId
    replica_hash: str
    repetitions: list[Repetition]
    """One for each computation."""


class Engine:
    """Dispatches requests to the replicas and the open attempts. It outlives connections."""

    def __init__(
        self,
        layout: StageLayout,
        compression: CompressionConfig,
        executor: StageExecutor,
        max_share_size: int = MAX_SHARE_SIZE,
        measure_spare_bytes: Callable[[], int] = lambda: 0,
    ) -> None:
        """`measure_spare_bytes` returns the device's memory beyond `estimate_device_bytes`."""
        self.codecs, self._compression = create_codecs(executor, compression), compression
        self.counter = PassCounter()
        self.max_batch_size = min(
            MAX_BATCH_SIZE, MAX_BATCH_TOKEN_COUNT // layout.model.sequence_length
        )
        self.device = executor.device
        self.estimated_share_size = max_share_size
        """The microbatches for which the machine had memory when it was last measured."""
        self._executor = executor
        self._replicas = ReplicaStore(self.codecs.replica, executor.device, self.counter)
        self._measure_spare_bytes = measure_spare_bytes
        self._has_device_memory = has_device_memory(executor.device)
        self._health = DeviceHealth(executor.device, MAX_SHARE_SIZE)
        self._self_test = SelfTest(executor, compression)
        self._attempts: dict[AttemptId, WorkerAttempt] = {}
        self._audit_sum: _AuditSum | None = None
        self._audited_uploads = AuditedUploads(max_size=layout.parameter_count)
        self._strike_count = 0
        self._tests_results = True
        self._loaded_executor = executor
        """The only one with weights, so that `_replicas` can release any others."""

    @property
    def max_share_size(self) -> int:
        return min(self._health.max_share_size, self.estimated_share_size)

    @property
    def depth(self) -> int:
        return max(1, len(self._attempts))

    @property
    def has_unfinished_share(self) -> bool:
        return not all(attempt.has_upload for attempt in self._attempts.values())

    def declare_weights(self) -> Ready:
        declared = self._replicas.declare_replicas(self.max_share_size)
        return replace(
            declared, version=__version__, device=describe_backend(self._executor.backend)
        )

    def begin_connection(self) -> None:
        """A verifier continues no share or audit of an earlier connection."""
        self._attempts, self._audit_sum, self._strike_count = {}, None, 0

    def export_replica(self) -> tuple[str, memoryview] | None:
        set_current_device(self._executor.device)
        return self._replicas.export_newest()

    def execute_batch(self, batch: Sequence[Message]) -> Sequence[Message]:
        """Return one reply for each request. `batch` must satisfy `can_batch`.

        Raises `WorkerError` if the device keeps failing.
        """
        request = batch[0]
        try:
            set_current_device(self._executor.device)
            replies = self._dispatch_batch(batch)
        except Exception as error:
            if isinstance(error, DeviceFaultError) or is_out_of_memory(error):
                self._replicas.discard_prepared_weights()
            share_size = max((item.share_size for item in self._attempts.values()), default=0)
            self._health.record_error(request, error, share_size)
            raise
        finally:
            self._loaded_executor.unload_weights()
            self._loaded_executor = self._executor
        self._health.record_success(request)
        return replies

    def _dispatch_batch(self, batch: Sequence[Message]) -> Sequence[Message]:
        request = batch[0]
        is_task = isinstance(request, Forward | Backward | TakeOver | Upload | Audit)
        if is_task and self._strike_count >= REFERENCE_BACKEND_STRIKE_COUNT:
            self._select_reference_backend()
        match request:
            case Forward():
                return self._run_forward([task for task in batch if isinstance(task, Forward)])
            case Backward():
                return self._run_backward([task for task in batch if isinstance(task, Backward)])
        return [self._execute_request(request) or Done()]

    def _execute_request(self, request: Message) -> Message | None:
        match request:
            case TakeOver():
                self._open_attempt(request)
                has_backward = request.operands.output_gradients is not None
                is_summing = has_backward and self._plan_backward_pass(request.attempt)
                self._load_attempt(request.attempt, is_summing).take_over(request)
            case AddGradient():
                self._load_attempt(request.attempt, is_summing=True).add_gradient(request)
            case Upload():
                return self._compute_upload(request)
            case FetchUpload(is_audited=True):
                return self._audited_uploads.fetch_upload(request, self._strike_count > 0)
            case FetchUpload():
                attempt = self._get_attempt(request.attempt)
                return attempt.fetch_upload(request, self._strike_count > 0)
            case Audit():
                return self._run_audit(request)
            case DeltaPart():
                self._replicas.append_delta_part(request)
            case WeightsDelta():
                self._replicas.apply_delta(request)
                if self._replicas.is_large:  # A worker without tasks must release memory too.
                    self._replicas.max_cache_bytes = self._measure_unused_bytes(None)
                    self._replicas.trim_cache()
            case WeightsChunk():
                if self._replicas.is_large:  # The download needs their memory.
                    for attempt in self._attempts.values():
                        attempt.executor.discard_partial_sum()
                self._replicas.append_chunk(request)
            case StrikeNotice():
                if request.strike_count > self._strike_count:
                    logger.warning("this worker has a strike: %s", request.reason)
                    self._replicas.discard_prepared_weights()
                self._strike_count = request.strike_count
            case MeasureLink():
                return LinkSample(bytes(request.size))
            case _:
                raise RequestError(
                    "unexpected_message", f"a worker does not accept {type(request)}"
                )
        return None

    def _run_forward(self, tasks: Sequence[Forward]) -> list[Tensors]:
        self._open_attempt(tasks[0])
        attempt = self._load_attempt(tasks[0].attempt, is_summing=False)
        results = attempt.run_forward(
            [key for task in tasks for key in task.microbatches],
            [payload for task in tasks for payload in task.inputs],
            [payload for task in tasks for payload in task.labels],
        )
        return self._create_replies(tasks, results)

    def _run_backward(self, tasks: Sequence[Backward]) -> list[Tensors]:
        is_summing = self._plan_backward_pass(tasks[0].attempt)
        results = self._load_attempt(tasks[0].attempt, is_summing).run_backward(
            [key for task in tasks for key in task.microbatches],
            [payload for task in tasks for payload in task.output_gradients],
        )
        return self._create_replies(tasks, results)

    def _create_replies(
        self, tasks: Sequence[Forward | Backward], results: list[bytes]
    ) -> list[Tensors]:
        keys = [key for task in tasks for key in task.microbatches]
        digests = list(map(compute_digest, results))
        if indices := self._find_gross_results(tasks[0], keys, results):
            task = replace(tasks[0], microbatches=[keys[index] for index in indices])
            self._verify_results([task], [digests[index] for index in indices], is_gross=True)
        if self._strike_count:
            self._verify_results(tasks, digests)
        for task in tasks:
            self._get_attempt(task.attempt).verify_operands(task)
        columns = split_by_task(tasks, results), split_by_task(tasks, digests)
        return [format_results(self.codecs, *row) for row in zip(tasks, *columns, strict=True)]

    def _find_gross_results(
        self, task: Forward | Backward, keys: list[int], results: list[bytes]
    ) -> list[int]:
        if not self._tests_results:
            return []
        attempt = self._get_attempt(task.attempt)
        if task.limits and attempt.hand_off_test is None:
            has_tables = self.codecs.layout.is_first or self.codecs.layout.is_last
            weights = self._replicas.read_weights(attempt.replica_hash) if has_tables else None
            attempt.hand_off_test = HandOffTest(self.codecs, weights)
        test = attempt.hand_off_test or HandOffTest(self.codecs, None)
        operands = attempt.get_operands(keys, has_backward=isinstance(task, Backward))
        return test.find_gross_results(operands, results, task.limits)

    def _compute_upload(self, request: Upload) -> WeightGradient:
        attempt = self._load_attempt(request.attempt, is_summing=True)
        upload = attempt.compute_upload(request)
        digest = compute_digest(upload)
        is_withheld = self._must_withhold_upload(request, upload)
        if is_withheld or self._strike_count:
            self._verify_results([request], [digest])
        attempt.verify_operands(request)
        return attempt.start_upload(request, upload, digest, is_withheld)

    def _must_withhold_upload(self, request: Upload, upload: Buffer) -> bool:
        """Return whether the verifier's test might find `upload` gross."""
        if not (self._tests_results and request.max_size):
            return False
        attempt, keys = self._get_attempt(request.attempt), request.microbatches
        test = UploadTest(self.codecs, self._replicas.read_weights(attempt.replica_hash))
        operands, results = attempt.get_operands(keys, has_backward=True), attempt.get_results(keys)
        if test.is_gross(operands, results, upload, request.upload_format):
            return True
        test_digest = test.compute_test_digest(hash_share(operands, results), request.upload_format)
        return request.test_digest not in (b"", test_digest)

    def _verify_results(
        self,
        tasks: Sequence[Forward | Backward | Upload],
        digests: list[bytes],
        is_gross: bool = False,
    ) -> None:
        attempt, repetition = self._get_attempt(tasks[0].attempt), self._create_repetition()
        if is_gross:
            logger.info("An unusual result is computed again, with plain kernels.")
            executor = self._executor.create_variant(self.codecs.layout, True)
            codecs = create_codecs(executor, self._compression)
            repetition = Repetition(executor, codecs, self.counter)
        self._run_self_test(repetition.executor, getattr(tasks[0], "upload_format", None))
        is_summing = isinstance(tasks[0], Upload)
        self._load_weights(repetition.executor, attempt.replica_hash, is_summing, is_second=True)
        self._compare_digests(
            digests, attempt.repeat_tasks(repetition, tasks), attempt.replica_hash
        )

    def _run_audit(self, request: Audit) -> Digests:
        is_summed, is_open = request.summed_count is not None, False
        try:
            first, *others = self._select_repetitions(request)
            digests = self._repeat_audit(first, request, is_second=False)
            if self._strike_count:
                self._run_self_test(self._executor, request.upload_format)
                repeated = self._repeat_audit(others[0], request, is_second=True)
                self._compare_digests(digests, repeated, request.replica_hash)
            is_open = request.upload_format is None
        finally:
            if is_summed and not is_open:
                self._audit_sum = None
        return Digests(b"".join(digests))

    def _select_repetitions(self, request: Audit) -> list[Repetition]:
        """A sum that began before the first strike cannot continue, because it has no second."""
        count = 2 if self._strike_count else 1
        if request.summed_count is None and request.upload_format is None:
            return [self._create_repetition() for _ in range(count)]
        if request.summed_count == 0:
            repetitions = [self._create_repetition() for _ in range(count)]
            # Two open sums would replace each other on a small GPU at every microbatch.
            repetitions[-1].defers_sum = count > 1 and self._replicas.is_large
            self._audit_sum = _AuditSum(request.attempt, request.replica_hash, repetitions)
        audit_sum = self._audit_sum
        if audit_sum is not None and audit_sum[:2] == (request.attempt, request.replica_hash):
            repetitions = audit_sum.repetitions[:count]
            if [item.summed_count for item in repetitions] == [request.summed_count] * count:
                return repetitions
        detail = f"the worker has no audited sum with summed_count={request.summed_count}"
        raise RequestError("unexpected_message", detail)

    def _repeat_audit(self, repetition: Repetition, request: Audit, is_second: bool) -> list[bytes]:
        is_summed = request.summed_count is not None
        is_summing = (is_summed and not repetition.defers_sum) or request.upload_format is not None
        self._load_weights(repetition.executor, request.replica_hash, is_summing, is_second)
        outputs, input_gradients = repetition.run_passes(request.operands, is_summed)
        digests = [*outputs, *input_gradients]
        if request.upload_format is not None:
            upload = repetition.compute_upload(request.upload_format)
            self._audited_uploads.add_upload(request.attempt, request.upload_format.seed, upload)
            digests.append(upload.digest)
        return [repetition.last_result] if request.requests_hand_off else digests

    def _create_repetition(self) -> Repetition:
        return Repetition(self._executor.create_sibling(), self.codecs, self.counter)

    def _run_self_test(self, executor: StageExecutor, upload_format: UploadFormat | None) -> None:
        """If only the fused kernels fail it, every later task would fail too, so replace them."""
        self.counter.pass_count += SELF_TEST_PASS_COUNT
        if self._self_test.is_passed(executor, upload_format):
            return
        if not executor.uses_reference_backend:
            reference = executor.create_variant(self.codecs.layout, True)
            is_device_correct = self._self_test.is_passed(reference, upload_format)
            if is_device_correct and not self._self_test.is_passed(executor, upload_format):
                self._select_reference_backend()
        raise DeviceFaultError("a task with a known result gives another one")

    def _compare_digests(self, first: list[bytes], second: list[bytes], replica_hash: str) -> None:
        if first != second:
            raise DeviceFaultError("two computations of a result differ")
        if not self._replicas.is_second_copy_unchanged(replica_hash):
            raise DeviceFaultError("the prepared weights have changed in memory")

    def _select_reference_backend(self) -> None:
        """It lasts until the process ends. Saved tensors of the other back end are unusable."""
        if not self._executor.uses_reference_backend:
            self._executor = self._executor.create_variant(self.codecs.layout, True)
            self.codecs = create_codecs(self._executor, self._compression)
            self._attempts, self._audit_sum = {}, None
            self._replicas.discard_prepared_weights()
            logger.warning("After repeated wrong results, this worker uses slower, plain kernels.")

    def _open_attempt(self, request: Forward | TakeOver) -> None:
        known = self._attempts.get(request.attempt)
        if known is not None and known.replica_hash == request.replica_hash:
            return
        self._attempts = {
            key: attempt
            for key, attempt in self._attempts.items()
            if key.epoch == request.attempt.epoch and key.number >= request.oldest_attempt_number
        }
        for attempt in self._attempts.values():
            if attempt.has_upload:  # A second upload is rare, and can repeat the passes.
                attempt.executor.release_intermediates()
        self._health.record_attempt(request.attempt.step)
        self._attempts[request.attempt] = WorkerAttempt(
            self._executor.create_sibling(), self.codecs, self.counter, request.replica_hash
        )

    def _get_attempt(self, attempt_id: AttemptId) -> WorkerAttempt:
        if (attempt := self._attempts.get(attempt_id)) is None:
            raise RequestError("unknown_attempt", f"no forward pass ran in {attempt_id}")
        return attempt

    def _load_attempt(self, attempt_id: AttemptId, is_summing: bool) -> WorkerAttempt:
        attempt = self._get_attempt(attempt_id)
        self._load_weights(attempt.executor, attempt.replica_hash, is_summing, is_second=False)
        return attempt

    def _load_weights(
        self, executor: StageExecutor, replica_hash: str, is_summing: bool, is_second: bool
    ) -> None:
        """If `is_summing`, also make room on the device for a weight gradient of `executor`."""
        self._loaded_executor.unload_weights()
        self._loaded_executor = executor
        if self._replicas.is_large:
            incoming, sum_bytes = executor if is_summing else None, self.codecs.replica.full_size
            max_offloaded_count = count_offloaded_sums(
                self.codecs.layout, self.estimated_share_size
            )
            unused_bytes = self._measure_unused_bytes(incoming)
            while unused_bytes < 0:
                evict_sum(
                    incoming, *self._list_executors(), max_offloaded_count * self._has_device_memory
                )
                unused_bytes += sum_bytes
            if not self._has_device_memory:  # The buffer of a released sum stays resident.
                unused_bytes = min(unused_bytes, self._measure_spare_bytes())
            self._replicas.max_cache_bytes = unused_bytes
        executor.load_weights(self._replicas.prepare_weights(replica_hash, executor, is_second))

    def _plan_backward_pass(self, attempt_id: AttemptId) -> bool:
        """Return whether the pass extends a sum. It evicts none, because passes interleave.

        Repeating a share's passes at its upload costs less than a few transfers of a sum.
        """
        executor = self._get_attempt(attempt_id).executor
        if self._replicas.is_large and self._measure_unused_bytes(executor) < 0:
            executor.sums_in_backward_pass = False
        return executor.sums_in_backward_pass

    def _measure_unused_bytes(self, incoming: StageExecutor | None) -> int:
        """Return what the device's sums, with that of `incoming`, leave for prepared versions."""
        executors = itertools.chain(*self._list_executors())
        count = sum(item.has_sum_on_device() for item in executors if item is not incoming)
        count += (incoming is not None) - count_min_device_sums(self._has_device_memory)
        return self._measure_spare_bytes() - count * self.codecs.replica.full_size

    def _list_executors(self) -> tuple[list[StageExecutor], list[StageExecutor]]:
        """Return those of the open attempts, and those of the open audit."""
        repetitions = [] if self._audit_sum is None else self._audit_sum.repetitions
        own = [attempt.executor for attempt in self._attempts.values()]
        return own, [repetition.executor for repetition in repetitions]

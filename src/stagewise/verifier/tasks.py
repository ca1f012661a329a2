"""The tasks that a verifier gives a worker. Each reply becomes a claim."""

import asyncio
import functools
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from typing import Any, NamedTuple

from stagewise.codecs.stage import StageCodecs
from stagewise.detection.gross.hand_offs import HandOffTest
from stagewise.detection.gross.uploads import UploadTest
from stagewise.detection.worker_states import Origin
from stagewise.protocol.base import Done, Message
from stagewise.protocol.parts import Buffer
from stagewise.protocol.records import AttemptId
from stagewise.protocol.relay import Results
from stagewise.protocol.trusted import Direction
from stagewise.protocol.worker import (
    DIGEST_SIZE,
    EMPTY_DIGEST,
    MAX_TASK_SIZE,
    AddGradient,
    Backward,
    Forward,
    ResultFormat,
    TakeOver,
    Tensors,
    Upload,
    UploadFormat,
    WeightGradient,
)
from stagewise.relay.results import decode_results, describe_wrong_sizes, select_hand_off_host
from stagewise.transport.connection import Reply
from stagewise.transport.host import Host
from stagewise.verifier.relays.payloads import AttemptPayloads
from stagewise.verifier.scheduling.link import Queue, WorkerLink
from stagewise.verifier.scheduling.pool import WorkerPool
from stagewise.verifier.scheduling.timing import MIN_SLICE_SECONDS, RequestCost, RequestKind
from stagewise.verifier.work_items import (
    NOT_FINITE_FLAG,
    Result,
    UploadClaim,
    WorkItem,
    collect_operands,
    group_by_worker,
    list_operand_digests,
    list_share_digests,
)

# Batching saves per-message overhead, but a result waits for the rest of its batch to transfer.
MAX_TASK_TRANSFER_SECONDS = 0.005
# Larger tasks also take longer to fill the pipeline, which the other steps in flight hide.
TASK_SIZE_PER_DEPTH = 8
# A bulk request with more tokens computes no faster, and delays the worker's hand-offs for longer.
MAX_BULK_TOKEN_COUNT = 512
# On a faster uplink, compressing a result takes longer than sending the bytes that it saves.
MAX_COMPRESSING_UPLINK_BYTES_PER_SECOND = 20e6

TensorRequest = Callable[[list[WorkItem]], Awaitable[bool]]


class LateReply(NamedTuple):
    """The results of a task that peers have taken over."""

    tasks: "StageTasks"
    link: WorkerLink
    work_items: Sequence[WorkItem]
    """They have the results of the peers."""
    request: Forward[Any] | Backward[Any]
    origin: Origin
    reply: Tensors | Results


class _SentTask(NamedTuple):
    link: WorkerLink
    work_items: Sequence[WorkItem]
    request: Forward[Any] | Backward[Any]
    origin: Origin
    reply: asyncio.Future[Tensors | None]


class StageTasks:
    """Sends tasks on the weights of one attempt.

    The `request_` methods take work items of one worker, and send before they first suspend.
    """

    def __init__(
        self,
        host: Host,
        attempt: AttemptId,
        oldest_attempt_number: int,
        replica_hash: str,
        codecs: StageCodecs,
        pool: WorkerPool,
        is_probe: bool = False,
    ) -> None:
        """No step waits for the tasks of a probe, so they have no deadline."""
        self.host = host
        self.attempt = attempt
        self.oldest_attempt_number = oldest_attempt_number
        self.replica_hash = replica_hash
        self.codecs = codecs
        self.pool = pool
        self._is_probe = is_probe
        self.accepts_digests = is_probe
        """Whether the next requests may ask for digests in place of payloads."""
        self._summed: dict[WorkerLink, list[int]] = defaultdict(list)
        """The microbatches of each worker's backward passes since its last upload, in order."""
        self._trained: dict[int, set[int]] = defaultdict(set)
        """By worker ID, the microbatches whose weight gradient it has had the operands for."""
        self._early_tasks: dict[WorkItem, _SentTask] = {}
        """The backward passes that were sent, but not requested yet."""
        self._compressed_size = self._decompressed_size = 0
        self.hand_off_host = select_hand_off_host(host, codecs)
        self.on_late_reply: Callable[[LateReply], None] = lambda _: None
        self.start_background: Callable[[Coroutine[Any, Any, None]], None] = lambda job: job.close()
        """Runs a job that may outlast the attempt."""
        self.payloads = AttemptPayloads(host, attempt, codecs)
        self.limits = dict.fromkeys(Direction, b"")
        """This and the next attributes are set by `audits.gross_results`."""
        self.hand_off_test, self.upload_test = HandOffTest(codecs, None), UploadTest(codecs, None)
        self.test_preparation: asyncio.Future[None] | None = None
        self.sample_count = 0
        self.on_late_upload: Callable[[StageTasks, UploadClaim], None] = lambda *_: None

    async def wait_for_tests(self) -> None:
        if self.test_preparation is not None:
            await asyncio.shield(self.test_preparation)

    def get_origin(self, link: WorkerLink) -> Origin:
        """Return the origin of the results that are requested next."""
        return Origin(self.attempt, link.known_strike_count)

    def get_compression_ratio(self) -> float:
        """Return the relative size of the compressed results so far, or 1 if there were none."""
        return self._compressed_size / self._decompressed_size if self._decompressed_size else 1.0

    def has_excluded_work(self, share: Sequence[WorkItem]) -> bool:
        """Return whether the worker can add the gradient of a microbatch that `share` lacks."""
        microbatches = {work.microbatch for work in share}
        return not self._trained[share[0].link.worker_id] <= microbatches

    def count_transferable(self, link: WorkerLink) -> int:
        """Return how many hand-offs one message on `link` can carry without delaying others."""
        count = int(MAX_TASK_TRANSFER_SECONDS * link.timing.uplink / self.codecs.hand_off_size)
        return max(1, min(MAX_TASK_SIZE, count))

    def estimate_audit_cost(self, microbatch_count: int) -> RequestCost:
        operand_count = 2 - self.codecs.layout.is_first - self.codecs.layout.is_last
        size = microbatch_count * operand_count * self.codecs.hand_off_size
        return RequestCost(RequestKind.AUDIT, size, 0, microbatch_count)

    def count_bulk_microbatches(self, link: WorkerLink) -> int:
        """Return how many microbatches one `Audit` or `AddGradient` on `link` has."""
        seconds = max(link.timing.predict_load(self.estimate_audit_cost(1)))
        token_limit = MAX_BULK_TOKEN_COUNT // self.codecs.layout.model.sequence_length
        time_limit = MIN_SLICE_SECONDS / seconds if seconds else MAX_TASK_SIZE
        return max(1, int(min(time_limit, token_limit, MAX_TASK_SIZE)))

    def split_into_batches(self, work_items: Sequence[WorkItem]) -> list[list[WorkItem]]:
        """Split `work_items` into the batches of `request_forward` and `request_backward`."""
        batches, max_size = [], TASK_SIZE_PER_DEPTH * self.pool.capacity.depth
        for group in group_by_worker(work_items):
            size = min(self.count_transferable(group[0].link), max_size)
            batches += [group[start : start + size] for start in range(0, len(group), size)]
        return batches

    def send_task(
        self,
        link: WorkerLink,
        message: Message,
        reply_type: type[Reply],
        cost: RequestCost,
        queue: Queue | None = None,
        on_late_reply: Callable[[Any], None] | None = None,
    ) -> asyncio.Future[Reply | None]:
        link.last_task_attempt = max(link.last_task_attempt, self.attempt.number)
        queue = Queue.AUDITS if self._is_probe else queue
        return link.send_request(
            message,
            reply_type,
            cost,
            queue,
            self.replica_hash,
            has_deadline=not self._is_probe,
            route=self.payloads.route_request,
            on_late_reply=on_late_reply,
            on_malformed_reply=functools.partial(
                self._reject_malformed_reply, link, self.get_origin(link)
            ),
        )

    async def request_forward(self, work_items: Sequence[WorkItem]) -> bool:
        """Return whether the worker delivered. Each work item then has its result."""
        request = Forward(
            self.attempt,
            self.replica_hash,
            [work.microbatch for work in work_items],
            [work.input for work in work_items],
            [work.labels for work in work_items],
            self._select_result_format(work_items[0].link),
            self.oldest_attempt_number,
            self._select_limits(work_items, Direction.FORWARD),
            list_operand_digests(work_items, Direction.FORWARD),
        )
        task = self._send_hand_offs(work_items, request)
        if self.codecs.layout.is_last:
            self._record_operands([work for work in work_items if not work.is_held_out])
            self._send_early_backward(work_items)
        return await self._receive_results(task)

    async def request_backward(self, work_items: Sequence[WorkItem]) -> bool:
        """Like `request_forward`, for work items whose forward pass this worker runs first."""
        early = (self._early_tasks.pop(work, None) for work in work_items)
        tasks = [task for task in early if task and task.link is work_items[0].link]
        sent = {work for task in tasks for work in task.work_items}
        if others := [work for work in work_items if work not in sent]:
            tasks.append(self._send_backward(others))
        return all([await self._receive_results(task) for task in tasks])

    def request_takeover(self, work_items: Sequence[WorkItem]) -> None:
        """Prepare a new worker for the next task of `work_items`. If this fails, so does that."""
        link = work_items[0].link
        size = self.count_bulk_microbatches(link)
        self._discard_early_tasks(work_items)
        for start in range(0, len(work_items), size):
            part = work_items[start : start + size]
            microbatches, operands = [work.microbatch for work in part], collect_operands(part)
            request = TakeOver(
                self.attempt, self.replica_hash, microbatches, operands, self.oldest_attempt_number
            )
            cost = RequestCost(RequestKind.REPETITION, request.get_payload_size(), 0, len(part))
            self.send_task(link, request, Done, cost)
            if operands.output_gradients is not None:
                self._summed[link] += microbatches
                self._record_operands(part)

    async def request_upload(self, share: Sequence[WorkItem], codec: str) -> UploadClaim | None:
        """Return the claim on an upload with a new seed, or None if the worker makes none."""
        return await self.request_upload_claim(
            share, UploadFormat(codec, self.host.random.getrandbits(31))
        )

    async def request_upload_claim(
        self, share: Sequence[WorkItem], upload_format: UploadFormat
    ) -> UploadClaim | None:
        link = share[0].link
        origin, share = self.get_origin(link), self._prepare_sum(share)
        stride = 0 if self.accepts_digests else link.timing.compute_slice_size(link.timing.uplink)
        size = min(stride, self.codecs.get_gradient_codec(upload_format.codec).payload_size)
        microbatches = [work.microbatch for work in share]
        test_digest = self._compute_test_digest(share, upload_format) if size else b""
        request = Upload(self.attempt, microbatches, upload_format, size, test_digest)

        def create_claim(reply: WeightGradient) -> UploadClaim | None:
            is_finite = reply.digest != EMPTY_DIGEST
            expected = [DIGEST_SIZE, size if is_finite and reply.payload else 0]
            if not self.check_sizes(link, origin, [reply.digest, reply.payload], expected):
                return None
            claim = UploadClaim(link.worker_id, reply.digest, origin, share, upload_format)
            claim.payload, claim.flag = reply.payload, None if is_finite else NOT_FINITE_FLAG
            claim.test_digest = test_digest
            claim.is_withheld = size > 0 and not reply.payload
            return claim

        def report_late_reply(reply: WeightGradient) -> None:
            if not self._is_probe and (claim := create_claim(reply)):
                self.on_late_upload(self, claim)

        cost = RequestCost(RequestKind.UPLOAD, reply_size=size)
        reply = await self.send_task(
            link, request, WeightGradient, cost, Queue.GRADIENTS, report_late_reply
        )
        return create_claim(reply) if reply else None

    def check_sizes(
        self, link: WorkerLink, origin: Origin, payloads: Sequence[Buffer], expected: list[int]
    ) -> bool:
        """Return whether the sizes are as expected. Otherwise the reply is malformed."""
        if (sizes := list(map(len, payloads))) != expected:
            self._reject_malformed_reply(link, origin, describe_wrong_sizes(sizes, expected))
        return sizes == expected

    def _compute_test_digest(self, share: Sequence[WorkItem], upload_format: UploadFormat) -> bytes:
        """A probe has neither the weights nor, at this time, the results."""
        if self._is_probe or not (self.test_preparation is None or self.test_preparation.done()):
            return b""
        return self.upload_test.compute_test_digest(list_share_digests(share), upload_format)

    def _prepare_sum(self, share: Sequence[WorkItem]) -> list[WorkItem]:
        """Return `share` in the order of its sum: if possible, that of the backward passes."""
        link, by_microbatch = share[0].link, {work.microbatch: work for work in share}
        if sorted(summed := self._summed.pop(link, [])) == sorted(by_microbatch):
            return [by_microbatch[microbatch] for microbatch in summed]
        microbatches, size = list(by_microbatch), self.count_bulk_microbatches(link)
        for start in range(0, len(microbatches), size):
            request = AddGradient(self.attempt, microbatches[start : start + size], not start)
            cost = RequestCost(RequestKind.REPETITION, microbatch_count=len(request.microbatches))
            self.send_task(link, request, Done, cost, Queue.GRADIENTS)
        return list(share)

    def _record_operands(self, work_items: Sequence[WorkItem]) -> None:
        for work in work_items:
            self._trained[work.link.worker_id].add(work.microbatch)

    def _select_limits(self, work_items: Sequence[WorkItem], direction: Direction) -> bytes | None:
        """Otherwise one unusual microbatch could make each worker late in turn."""
        is_repeated = any(work.may_have_late_reply for work in work_items)
        return None if is_repeated else self.limits[direction]

    def _select_result_format(self, link: WorkerLink) -> ResultFormat:
        """On a slow uplink, the payloads of a probe would delay its verdict by many attempts."""
        uplink, size = link.timing.uplink, 2 * self.codecs.hand_off_size
        if self.accepts_digests and size > uplink * self.pool.selector.compute_free_seconds():
            return ResultFormat.DIGEST
        if uplink < MAX_COMPRESSING_UPLINK_BYTES_PER_SECOND and self.codecs.residual is not None:
            return ResultFormat.RESIDUAL
        return ResultFormat.PAYLOAD

    def _send_early_backward(self, work_items: Sequence[WorkItem]) -> None:
        """The last stage needs no output gradient, so `Backward` can directly follow `Forward`.

        A large stage's worker then need not repeat the forward pass. Its tasks have one microbatch.
        """
        self._discard_early_tasks(work_items)
        if len(work_items) == 1 and not work_items[0].is_held_out:
            self._early_tasks[work_items[0]] = self._send_backward(work_items, is_early=True)

    def _discard_early_tasks(self, work_items: Sequence[WorkItem]) -> None:
        """A new forward pass replaces the worker's backward pass."""
        for work in work_items:
            self._early_tasks.pop(work, None)

    def _send_backward(self, work_items: Sequence[WorkItem], is_early: bool = False) -> _SentTask:
        request = Backward(
            self.attempt,
            [work.microbatch for work in work_items],
            [work.output_gradient for work in work_items],
            self._select_result_format(work_items[0].link),
            self._select_limits(work_items, Direction.BACKWARD),
            list_operand_digests(work_items, Direction.FORWARD, Direction.BACKWARD),
        )
        self._summed[work_items[0].link] += request.microbatches
        self._record_operands(work_items)
        return self._send_hand_offs(work_items, request, is_early)

    def _send_hand_offs(
        self,
        work_items: Sequence[WorkItem],
        request: Forward[Any] | Backward[Any],
        is_early: bool = False,
    ) -> _SentTask:
        link, count, codecs = work_items[0].link, len(work_items), self.codecs
        origin, has_digests = self.get_origin(link), request.result_format is ResultFormat.DIGEST
        kind, size = RequestKind.BACKWARD, codecs.input_gradient_size
        if isinstance(request, Forward):
            kind, size = RequestKind.FORWARD, codecs.output_size
        reply_size = count * (DIGEST_SIZE if has_digests else size)
        cost = RequestCost(kind, request.get_payload_size(), reply_size, count, int(is_early))

        def report_late_reply(reply: Tensors | Results) -> None:
            if not self._is_probe:
                self.on_late_reply(LateReply(self, link, work_items, request, origin, reply))

        reply = self.send_task(link, request, Tensors, cost, None, report_late_reply)
        return _SentTask(link, work_items, request, origin, reply)

    async def _receive_results(self, task: _SentTask) -> bool:
        reply = await task.reply
        for work in task.work_items:
            work.may_have_late_reply |= reply is None and task.link.is_overdue
        return await self.record_results(task.work_items, task.request, task.origin, reply)

    async def record_results(
        self,
        work_items: Sequence[WorkItem],
        request: Forward[Any] | Backward[Any],
        origin: Origin,
        reply: Tensors | Results | None,
    ) -> bool:
        """Return whether `reply` is well-formed. Each work item then has its result."""
        link, codecs = work_items[0].link, self.codecs
        direction = Direction.FORWARD if isinstance(request, Forward) else Direction.BACKWARD
        if isinstance(reply, Tensors):  # Otherwise its route has decoded it.
            reply = await self.hand_off_host.run_blocking(decode_results, codecs, request, reply)
        if reply is None:
            return False
        if reply.error is not None:
            self._reject_malformed_reply(link, origin, reply.error)
            return False
        if request.result_format is ResultFormat.RESIDUAL:
            self._compressed_size += reply.reply_size
            self._decompressed_size += sum(map(len, reply.payloads))
        for index, work in enumerate(work_items):
            measured = reply.payloads[index], reply.magnitudes[index]
            work.results[direction] = Result(
                link.worker_id, reply.digests[index], origin, *measured, limits=request.limits
            )
            # An audit takes the operand from where the result is.
            if direction is Direction.FORWARD:
                work.input = reply.operands[index]
            else:
                work.output_gradient = reply.operands[index]
        return True

    def _reject_malformed_reply(self, link: WorkerLink, origin: Origin, detail: str) -> None:
        self.pool.strikes.add_strike(link.worker_id, origin, "malformed", detail)
        link.connection.close(f"malformed reply: {detail}")

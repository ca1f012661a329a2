"""The tasks that a verifier gives a worker, and the statistical checks of their results."""

import asyncio
import copy
import mmap
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import TypeVar

import torch
from torch import Tensor

from stagewise.codecs.errors import CodecError
from stagewise.codecs.gradient_decoder import GradientDecoder
from stagewise.codecs.stage import StageCodecs
from stagewise.codecs.tokens import encode_tokens
from stagewise.config import VerificationConfig
from stagewise.detection.hand_offs.observation import Flag, Observation
from stagewise.detection.uploads.checksum import UploadChecksum
from stagewise.numerics.buffers import REUSE_MIN_BYTES, allocate_bytes
from stagewise.protocol.base import Done
from stagewise.protocol.parts import Buffer
from stagewise.protocol.records import AttemptId
from stagewise.protocol.trusted import Direction
from stagewise.protocol.worker import (
    MAX_TASK_SIZE,
    AddGradient,
    Backward,
    FetchUpload,
    Forward,
    TakeOver,
    Tensors,
    Upload,
    WeightGradient,
)
from stagewise.transport.host import Host
from stagewise.transport.inline import select_compute_host
from stagewise.verifier.attempt.blame import Blame
from stagewise.verifier.attempt.violations import AttemptViolations
from stagewise.verifier.attempt.work_items import (
    Result,
    WorkItem,
    collect_operands,
    group_by_worker,
    list_observations,
)
from stagewise.verifier.scheduling.link import RequestCost, RequestKind, Resource, WorkerLink
from stagewise.verifier.scheduling.pool import WorkerPool
from stagewise.verifier.scheduling.replica_feed import Replica

# Batching saves per-message overhead, but a result waits for the rest of its batch to transfer.
MAX_TASK_TRANSFER_SECONDS = 0.005
# Larger tasks also take longer to fill the pipeline, which the other steps in flight hide.
TASK_SIZE_PER_DEPTH = 8
# Results are inspected in batches of about this many values, one thread for each. A smaller batch
# costs more interpreter time for each result, and a larger one delays the event loop.
INSPECTION_BATCH_ELEMENTS = 2**17
# The approximate cost of decoding and inspecting one value of a hand-off or an upload.
MULTIPLICATIONS_PER_VALUE = 256
# On a faster uplink, compressing a result takes longer than sending the bytes that it saves.
MAX_COMPRESSING_UPLINK_BYTES_PER_SECOND = 20e6
# The checks of a larger stage copy their tables in a thread, while the first tasks are running.
MAX_INLINE_COPY_PARAMETERS = 2**20

Value = TypeVar("Value")
TensorRequest = Callable[[list[WorkItem]], Awaitable[list[WorkItem] | None]]


@dataclass(frozen=True, eq=False)
class EncodedGradient:
    """An uploaded weight gradient."""

    codec: str
    seed: int
    payload: memoryview
    prefix_block_count: int | None = None
    """Set if only these blocks' codes were fetched. The other bytes are arbitrary, so the upload
    can be audited only."""


class StageTasks:
    """Sends tasks and inspects results, on the weights and the baselines of one attempt.

    The `request_` methods take work items of one worker.
    """

    def __init__(
        self,
        host: Host,
        attempt: AttemptId,
        oldest_attempt_number: int,
        replica: Replica,
        codecs: StageCodecs,
        pool: WorkerPool,
        verification: VerificationConfig,
    ) -> None:
        self.host = host
        self.attempt = attempt
        self.replica_hash = replica.replica_hash
        self.codecs = codecs
        self.pool = pool
        self.verification = verification
        self.blame = Blame(pool, attempt)
        self.violations = AttemptViolations(pool.detector, attempt)
        self.inspector = pool.detector.begin_attempt(
            attempt.number, replica.version, replica.values
        )
        self._table_copy: asyncio.Future[None] | None = None
        self._checksums: list[UploadChecksum] = []
        """Gets its one item from `_copy_tables`, which may end after `copy_for_attempt`."""
        arguments = replica.values, host.random.getrandbits(63)
        if codecs.layout.parameter_count <= MAX_INLINE_COPY_PARAMETERS:
            self._copy_tables(*arguments)
        else:
            self._table_copy = asyncio.ensure_future(
                host.run_blocking(self._copy_tables, *arguments)
            )
        self._checksum_lock = asyncio.Lock()
        self._has_confirmed_upload = False
        self._summed: dict[WorkerLink, set[int]] = defaultdict(set)
        """The microbatches of each worker's backward passes since its last upload."""
        self._trained: dict[int, set[int]] = defaultdict(set)
        """By worker ID, the microbatches whose weight gradient it has had the operands for."""
        self._oldest_attempt_number = oldest_attempt_number
        self._compressed_size = self._decompressed_size = 0
        element_count = codecs.layout.model.sequence_length * codecs.layout.model.hidden_size
        self.inspection_batch_size = max(1, INSPECTION_BATCH_ELEMENTS // element_count)
        self.hand_off_host = select_compute_host(host, MULTIPLICATIONS_PER_VALUE * element_count)

    def copy_for_attempt(self, attempt: AttemptId) -> "StageTasks":
        """Return tasks on the same weights and baselines whose results count for `attempt`."""
        if attempt == self.attempt:
            return self
        tasks = copy.copy(self)
        tasks.attempt, tasks.blame = attempt, Blame(self.pool, attempt)
        tasks._summed, tasks._trained = defaultdict(set), defaultdict(set)
        return tasks

    def get_compression_ratio(self) -> float:
        """Return the relative size of the compressed results so far, or 1 if there were none."""
        return self._compressed_size / self._decompressed_size if self._decompressed_size else 1.0

    def count_transferable(self, link: WorkerLink) -> int:
        """Return how many hand-offs one message on `link` can carry without delaying others."""
        count = int(MAX_TASK_TRANSFER_SECONDS * link.uplink / self.codecs.hand_off_size)
        return max(1, min(MAX_TASK_SIZE, count))

    def split_into_batches(self, work_items: Sequence[WorkItem]) -> list[list[WorkItem]]:
        """Split `work_items` into the batches of `request_forward` and `request_backward`."""
        batches, max_size = [], TASK_SIZE_PER_DEPTH * self.pool.capacity.depth
        for group in group_by_worker(work_items):
            size = min(self.count_transferable(group[0].link), max_size)
            batches += [group[start : start + size] for start in range(0, len(group), size)]
        return batches

    async def request_forward(self, work_items: Sequence[WorkItem]) -> list[WorkItem] | None:
        """Return the work items that the worker did not decline, or None if it did not deliver."""
        request = Forward(
            self.attempt,
            self.replica_hash,
            [work.microbatch for work in work_items],
            [work.input for work in work_items],
            [work.labels for work in work_items],
            self._should_compress(work_items[0].link),
            self._oldest_attempt_number,
        )
        if self.codecs.layout.is_last:
            self._record_operands([work for work in work_items if not work.is_held_out])
        size = self.codecs.output_size
        return await self._request_results(work_items, Direction.FORWARD, request, size)

    async def request_backward(self, work_items: Sequence[WorkItem]) -> list[WorkItem] | None:
        """Like `request_forward`, for work items whose forward pass this worker has run."""
        request = Backward(
            self.attempt,
            [work.microbatch for work in work_items],
            [work.output_gradient for work in work_items],
            self._should_compress(work_items[0].link),
        )
        self._summed[work_items[0].link].update(request.microbatches)
        self._record_operands(work_items)
        size = self.codecs.input_gradient_size
        return await self._request_results(work_items, Direction.BACKWARD, request, size)

    def request_takeover(self, work_items: Sequence[WorkItem]) -> None:
        """Prepare a new worker for the next task of `work_items`. If this fails, so does that."""
        for start in range(0, len(work_items), MAX_TASK_SIZE):  # A share can exceed a frame.
            self._send_takeover(work_items[start : start + MAX_TASK_SIZE])

    def _send_takeover(self, work_items: Sequence[WorkItem]) -> None:
        microbatches = [work.microbatch for work in work_items]
        request = TakeOver(
            self.attempt,
            self.replica_hash,
            microbatches,
            collect_operands(work_items),
            self._oldest_attempt_number,
        )
        cost = RequestCost(RequestKind.AUDIT, request.get_payload_size(), 0, len(work_items))
        work_items[0].link.send_request(request, Done, cost)
        if request.operands.output_gradients is not None:
            self._summed[work_items[0].link].update(microbatches)
            self._record_operands(work_items)

    async def assign_random_gradients(self, work_items: Sequence[WorkItem]) -> None:
        """Supply output gradients that no worker has chosen, and that cover every token."""
        for work in work_items:
            if not self.codecs.layout.is_last:
                work.output_gradient = await self._draw_hand_off()
            work.confirmed_operands.add(Direction.BACKWARD)

    async def create_random_work(self, microbatch: int, link: WorkerLink) -> WorkItem:
        """Its input and labels count as confirmed, because no worker has chosen them."""
        layout = self.codecs.layout
        payload = self._draw_tokens() if layout.is_first else await self._draw_hand_off()
        labels = self._draw_tokens() if layout.is_last else b""
        return WorkItem(microbatch, payload, labels, link, confirmed_operands={Direction.FORWARD})

    async def _draw_hand_off(self) -> bytes:
        model, generator = self.codecs.layout.model, self._create_generator()
        shape = 1, model.sequence_length, model.hidden_size
        return await self.hand_off_host.run_blocking(
            lambda: self.codecs.hand_off.encode(torch.randn(shape, generator=generator))[0]
        )

    def _draw_tokens(self) -> bytes:
        model, generator = self.codecs.layout.model, self._create_generator()
        shape = 1, model.sequence_length
        tokens = torch.randint(model.vocabulary_size, shape, generator=generator)
        return encode_tokens(tokens.numpy())[0]

    def _create_generator(self) -> torch.Generator:
        return torch.Generator().manual_seed(self.host.random.getrandbits(63))

    def has_excluded_work(self, share: Sequence[WorkItem]) -> bool:
        """Return whether the worker can add the gradient of a microbatch that `share` lacks."""
        microbatches = {work.microbatch for work in share}
        return not self._trained[share[0].link.worker_id] <= microbatches

    def _record_operands(self, work_items: Sequence[WorkItem]) -> None:
        for work in work_items:
            self._trained[work.link.worker_id].add(work.microbatch)

    async def request_all(self, request: TensorRequest, work_items: list[WorkItem]) -> bool:
        """Send `work_items` of one worker in batches. Return whether every batch got a reply."""
        return None not in await asyncio.gather(*map(request, self.split_into_batches(work_items)))

    async def request_upload(
        self, work_items: Sequence[WorkItem], codec: str, prefix_block_count: int | None = None
    ) -> EncodedGradient | None:
        link, seed = work_items[0].link, self.host.random.getrandbits(31)
        gradient_codec = self.codecs.get_gradient_codec(codec)
        size = gradient_codec.payload_size
        fetched_size = gradient_codec.compute_prefix_size(
            prefix_block_count or gradient_codec.block_count
        )
        microbatches, count = (
            [work.microbatch for work in work_items],
            link.count_slice_microbatches(),
        )
        *starts, added_count = range(0, len(microbatches), count)
        if self._summed.pop(link, None) == set(microbatches):
            starts, added_count = [], len(microbatches)
        for start in starts:
            addition = AddGradient(self.attempt, microbatches[start : start + count], not start)
            cost = RequestCost(RequestKind.GRADIENT, microbatch_count=count)
            link.send_request(addition, Done, cost, Resource.DEVICE)
        stride = link.compute_slice_size(link.uplink)
        sizes = [min(stride, size - offset) for offset in range(0, fetched_size, stride)]
        request = Upload(self.attempt, microbatches, codec, seed, stride, added_count)
        cost = RequestCost(RequestKind.ENCODING, reply_size=sizes[0])
        if not (first := await link.send_request(request, WeightGradient, cost, Resource.DEVICE)):
            return None
        payload = (array := allocate_bytes(size)).data
        if size >= REUSE_MIN_BYTES:  # Page faults would otherwise stall the event loop.
            await self.host.run_blocking(array[:: mmap.PAGESIZE].fill, 0)
        fetches = [
            link.send_request(
                FetchUpload(self.attempt, seed, index * stride, stride),
                WeightGradient,
                RequestCost(RequestKind.TRANSFER, reply_size=sizes[index]),
                Resource.UPLINK,
            )
            for index in range(1, len(sizes))
        ]
        # Each part is checked and released on arrival, so that parts cannot accumulate.
        for index, part_size in enumerate(sizes):
            reply = await fetches.pop(0) if index else first
            if reply is None or not self.check_sizes(link, [reply.payload], [part_size]):
                return None
            payload[index * stride :][:part_size] = reply.payload
        return EncodedGradient(codec, seed, payload, prefix_block_count)

    async def map_batches(
        self, function: Callable[[list[WorkItem]], list[Value]], work_items: list[WorkItem]
    ) -> list[Value]:
        """Return the result of a blocking `function` for each work item, using several threads."""
        size = self.inspection_batch_size
        if len(work_items) <= size:
            return await self.hand_off_host.run_blocking(function, work_items)
        batches = [work_items[start : start + size] for start in range(0, len(work_items), size)]
        calls = (self.hand_off_host.run_blocking(function, batch) for batch in batches)
        return [result for results in await asyncio.gather(*calls) for result in results]

    async def inspect_results(self, direction: Direction, work_items: list[WorkItem]) -> None:
        """Measure the results. Those of the forward pass must be measured first."""
        observe = (
            self._observe_forward if direction is Direction.FORWARD else self._observe_backward
        )
        await self._wait_for_tables()
        observations = await self.map_batches(observe, work_items)
        for work, observation in zip(work_items, observations, strict=True):
            work.results[direction].observation = observation

    def flag_results(
        self, direction: Direction, work_items: Sequence[WorkItem], peers: Sequence[WorkItem] = ()
    ) -> None:
        """Compare the measured results with the baseline, in one cohort with those of `peers`."""
        cohort = list_observations([*work_items, *peers], direction)
        flags = self.inspector.find_flags(cohort, direction is Direction.FORWARD)
        for work in work_items:
            result = work.results[direction]
            result.flag = flags.get(work.microbatch)
            if result.is_violation:
                is_counted = direction in work.confirmed_operands
                self.pool.detector.add_violation(result.worker_id, is_counted)

    def create_decoder(self, encoded: EncodedGradient) -> GradientDecoder:
        codec = self.codecs.get_gradient_codec(encoded.codec)
        return codec.create_decoder(encoded.payload, encoded.seed)

    async def inspect_upload(
        self, share: Sequence[WorkItem], encoded: EncodedGradient, relies_on_audits: bool
    ) -> Flag | None:
        """Test an upload against the share's hand-offs.

        If peers repeat the whole share, the checksum only guards against a stage without an honest
        worker. With `relies_on_audits`, one confirmed upload in the attempt is therefore enough.
        """
        if encoded.prefix_block_count is not None:
            return None
        await self._wait_for_tables()
        if not relies_on_audits:
            return await self.host.run_blocking(self._evaluate_checksum, share, encoded)
        async with self._checksum_lock:
            if self._has_confirmed_upload:
                return None
            flag = await self.host.run_blocking(self._evaluate_checksum, share, encoded)
            self._has_confirmed_upload = flag is None
        return flag

    def _copy_tables(self, replica: Tensor, checksum_seed: int) -> None:
        self.inspector.load_sketcher()
        self._checksums.append(UploadChecksum(self.codecs, replica, checksum_seed))

    async def _wait_for_tables(self) -> None:
        if self._table_copy is not None:
            await asyncio.shield(self._table_copy)

    def _evaluate_checksum(
        self, share: Sequence[WorkItem], encoded: EncodedGradient
    ) -> Flag | None:
        return self._checksums[0].evaluate_upload(
            [work.input for work in share],
            [work.output for work in share],
            [work.output_gradient for work in share],
            [work.input_gradient for work in share],
            self.create_decoder(encoded),
            self.codecs.get_gradient_codec(encoded.codec).relative_error,
        )

    def check_sizes(
        self, link: WorkerLink, payloads: Sequence[Buffer], expected: list[int]
    ) -> bool:
        """Return whether the sizes are as expected. Otherwise the reply is malformed."""
        if (sizes := list(map(len, payloads))) != expected:
            detail = f"the payload sizes were {sizes[:8]}, and {expected[:8]} were expected"
            self._reject_malformed_reply(link, detail)
        return sizes == expected

    def _observe_forward(self, work_items: Sequence[WorkItem]) -> list[Observation]:
        return self.inspector.observe_forward(
            [work.results[Direction.FORWARD].worker_id for work in work_items],
            [work.microbatch for work in work_items],
            *self.codecs.view_forward(
                [work.input for work in work_items], [work.output for work in work_items]
            ),
            self.codecs.decode_labels([work.labels for work in work_items]),
        )

    def _observe_backward(self, work_items: Sequence[WorkItem]) -> list[Observation]:
        return self.inspector.observe_backward(
            [work.results[Direction.BACKWARD].worker_id for work in work_items],
            list_observations(work_items, Direction.FORWARD),
            *self.codecs.view_backward(
                [work.output_gradient for work in work_items],
                [work.input_gradient for work in work_items],
            ),
        )

    async def _request_results(
        self,
        work_items: Sequence[WorkItem],
        direction: Direction,
        request: Forward | Backward,
        payload_size: int,
    ) -> list[WorkItem] | None:
        link, count = work_items[0].link, len(work_items)
        sizes = request.get_payload_size(), count * payload_size
        cost = RequestCost(RequestKind.HAND_OFF, *sizes, count)
        if (reply := await link.send_request(request, Tensors, cost)) is None:
            return None
        payloads = reply.payloads
        if request.compress_results and self.codecs.residual is not None:
            try:
                payloads = await self.hand_off_host.run_blocking(
                    self.codecs.residual.decompress, payloads, request.get_hand_offs()
                )
            except CodecError as error:
                self._reject_malformed_reply(link, str(error))
                return None
            self._compressed_size += reply.get_payload_size()
            self._decompressed_size += sum(map(len, payloads))
        expected = [payload_size if payload else 0 for payload in payloads[:count]]
        if not self.check_sizes(
            link, payloads, expected + [payload_size] * (count - len(expected))
        ):
            return None
        for work, payload in zip(work_items, payloads, strict=True):
            if len(payload) == payload_size:
                work.results[direction] = Result(link.worker_id, payload)
        return [work for work in work_items if direction in work.results]

    def _should_compress(self, link: WorkerLink) -> bool:
        is_slow = link.uplink < MAX_COMPRESSING_UPLINK_BYTES_PER_SECOND
        return is_slow and self.codecs.residual is not None

    def _reject_malformed_reply(self, link: WorkerLink, detail: str) -> None:
        self.pool.add_strike(link.worker_id, self.attempt, "malformed", detail)
        link.connection.close(f"malformed reply: {detail}")

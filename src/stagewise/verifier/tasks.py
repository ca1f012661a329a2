"""The three tasks that a verifier gives a worker, and the inspection of their results.

The flow, the redoing of a lost share and shadow shares are all built from these.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import TypeVar

from stagewise.codecs.errors import CodecError
from stagewise.codecs.gradient_decoder import GradientDecoder
from stagewise.codecs.stage import StageCodecs
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import Backward, Forward, Tensors, Upload, WeightGradient
from stagewise.transport.host import Host
from stagewise.transport.inline import select_compute_host
from stagewise.verification.agreement import do_results_agree
from stagewise.verification.detector import StageDetector
from stagewise.verification.inspector import Inspector
from stagewise.verification.observation import Observation
from stagewise.verification.uploads import UploadObservation
from stagewise.verifier.gradient_sum import GradientSum, create_upload_reader
from stagewise.verifier.link import RequestKind, WorkerLink
from stagewise.verifier.work_items import WorkItem, group_by_worker

# Batching saves per-message overhead, but a result waits for the rest of its batch to transfer.
MAX_TASK_SIZE = 8
MAX_TASK_TRANSFER_SECONDS = 0.005
# Results are inspected in batches of about this many values, one thread for each. A smaller batch
# costs more interpreter time for each result, and a larger one delays the event loop.
INSPECTION_BATCH_ELEMENTS = 2**17
# The approximate cost of decoding and inspecting one value of a hand-off or an upload.
MULTIPLICATIONS_PER_VALUE = 256
# On a faster uplink, compressing a result takes longer than sending the bytes that it saves.
MAX_COMPRESSING_UPLINK_BYTES_PER_SECOND = 20e6

Result = TypeVar("Result")


TensorRequest = Callable[[list[WorkItem]], Awaitable[list[WorkItem] | None]]


@dataclass(frozen=True, eq=False)
class EncodedGradient:
    """An uploaded weight gradient."""

    codec: str
    seed: int
    payload: memoryview


class StageTasks:
    """Sends tasks and inspects results, on the weights and the baselines of one attempt.

    The `request_` methods take work items of one worker. The methods that decode, inspect or
    compare block, and are safe in any thread.
    """

    def __init__(
        self,
        host: Host,
        attempt: AttemptId,
        replica_hash: str,
        codecs: StageCodecs,
        detector: StageDetector,
        inspector: Inspector,
    ) -> None:
        self.host = host
        self.attempt = attempt
        self.replica_hash = replica_hash
        self.codecs = codecs
        self.detector = detector
        self._inspector = inspector
        self._compressed_size = self._decompressed_size = 0
        element_count = codecs.layout.model.sequence_length * codecs.layout.model.hidden_size
        self.inspection_batch_size = max(1, INSPECTION_BATCH_ELEMENTS // element_count)
        self._hand_off_host = select_compute_host(host, MULTIPLICATIONS_PER_VALUE * element_count)

    def get_compression_ratio(self) -> float:
        """Return the relative size of the compressed results so far, or 1 if there were none."""
        return self._compressed_size / self._decompressed_size if self._decompressed_size else 1.0

    def split_into_batches(self, work_items: Sequence[WorkItem]) -> list[list[WorkItem]]:
        """Split `work_items` into the batches of `request_forward` and `request_backward`."""
        batches = []
        for group in group_by_worker(work_items):
            transferable = MAX_TASK_TRANSFER_SECONDS * group[0].link.uplink
            size = max(1, min(MAX_TASK_SIZE, int(transferable / self.codecs.hand_off_size)))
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
        )
        payloads = await self._request_tensors(work_items, request, self.codecs.output_size)
        if payloads is None:
            return None
        for work, payload in zip(work_items, payloads, strict=True):
            work.output = payload
        return [work for work in work_items if work.output]

    async def request_backward(self, work_items: Sequence[WorkItem]) -> list[WorkItem] | None:
        """Like `request_forward`, for work items whose forward pass this worker has run."""
        request = Backward(
            self.attempt,
            [work.microbatch for work in work_items],
            [work.output_gradient for work in work_items],
            self._should_compress(work_items[0].link),
        )
        size = self.codecs.input_gradient_size
        payloads = await self._request_tensors(work_items, request, size)
        if payloads is None:
            return None
        for work, payload in zip(work_items, payloads, strict=True):
            work.input_gradient = payload
        return [work for work in work_items if len(work.input_gradient) == size]

    async def request_all(self, request: TensorRequest, work_items: list[WorkItem]) -> bool:
        """Send `work_items` of one worker in batches. Return whether every result came back."""
        batches = self.split_into_batches(work_items)
        return await asyncio.gather(*map(request, batches)) == batches

    async def request_upload(
        self, work_items: Sequence[WorkItem], codec: str, seed: int
    ) -> EncodedGradient | None:
        link = work_items[0].link
        size = self.codecs.get_gradient_codec(codec).payload_size
        request = Upload(self.attempt, [work.microbatch for work in work_items], codec, seed)
        reply = await link.send_request(
            request, WeightGradient, RequestKind.UPLOAD, size, len(work_items)
        )
        if reply is None or not self._check_sizes(link, [len(reply.payload)], [size]):
            return None
        return EncodedGradient(codec, seed, reply.payload)

    async def map_batches(
        self, function: Callable[[list[WorkItem]], list[Result]], work_items: list[WorkItem]
    ) -> list[Result]:
        """Return the result of a blocking `function` for each work item, using several threads."""
        size = self.inspection_batch_size
        if len(work_items) <= size:
            return await self._hand_off_host.run_blocking(function, work_items)
        batches = [work_items[start : start + size] for start in range(0, len(work_items), size)]
        calls = (self._hand_off_host.run_blocking(function, batch) for batch in batches)
        return [result for results in await asyncio.gather(*calls) for result in results]

    def inspect_forward(self, work_items: Sequence[WorkItem]) -> list[Observation]:
        observations = self._inspector.observe_forward(
            [work.link.worker_id for work in work_items],
            [work.microbatch for work in work_items],
            *self.codecs.view_forward(
                [work.input for work in work_items], [work.output for work in work_items]
            ),
            self.codecs.decode_labels([work.labels for work in work_items]),
        )
        for work, observation in zip(work_items, observations, strict=True):
            work.forward = observation
        return observations

    def inspect_backward(self, work_items: Sequence[WorkItem]) -> list[Observation]:
        observations = self._inspector.observe_backward(
            [work.forward for work in work_items if work.forward is not None],
            *self.codecs.view_backward(
                [work.output_gradient for work in work_items],
                [work.input_gradient for work in work_items],
            ),
        )
        for work, observation in zip(work_items, observations, strict=True):
            work.backward = observation
        return observations

    async def prepare_uploads(self) -> None:
        await self.host.run_blocking(self._inspector.prepare_uploads)

    def create_decoder(self, encoded: EncodedGradient) -> GradientDecoder:
        codec = self.codecs.get_gradient_codec(encoded.codec)
        return codec.create_decoder(encoded.payload, encoded.seed)

    def inspect_upload(
        self,
        work_items: Sequence[WorkItem],
        encoded: EncodedGradient,
        total: GradientSum | None = None,
    ) -> UploadObservation:
        """Measure an upload, and add it to `total` in the same pass."""
        reader = create_upload_reader(self.create_decoder(encoded), total)
        backward = [work.backward for work in work_items if work.backward is not None]
        return self._inspector.observe_upload(backward, reader, encoded.codec)

    def compare_outputs(
        self, originals: Sequence[WorkItem], copies: Sequence[WorkItem]
    ) -> list[bool]:
        """Return for each microbatch whether two workers' outputs agree within tolerance."""
        first, second = (
            self.codecs.decode_outputs([work.output for work in work_items])
            for work_items in (originals, copies)
        )
        return do_results_agree(first, second).tolist()

    def compare_input_gradients(
        self, originals: Sequence[WorkItem], copies: Sequence[WorkItem]
    ) -> list[bool]:
        first, second = (
            self.codecs.decode_input_gradients([work.input_gradient for work in work_items])
            for work_items in (originals, copies)
        )
        if first is None or second is None:
            return [True] * len(originals)
        return do_results_agree(first, second).tolist()

    async def _request_tensors(
        self, work_items: Sequence[WorkItem], request: Forward | Backward, payload_size: int
    ) -> list[bytes] | None:
        link = work_items[0].link
        transfer_size = len(work_items) * self.codecs.hand_off_size
        loop = asyncio.get_running_loop()
        was_idle, start_time = not link.pending, loop.time()
        reply = await link.send_request(
            request, Tensors, RequestKind.HAND_OFF, transfer_size, len(work_items)
        )
        if reply is None:
            return None
        if was_idle:
            link.record_latency(loop.time() - start_time, reply.get_payload_size(), len(work_items))
        payloads = reply.payloads
        if request.compress_results and self.codecs.residual is not None:
            try:
                payloads = await self._hand_off_host.run_blocking(
                    self.codecs.residual.decompress, payloads, request.get_hand_offs()
                )
            except CodecError as error:
                self._reject_malformed_reply(link, str(error))
                return None
            self._compressed_size += reply.get_payload_size()
            self._decompressed_size += sum(map(len, payloads))
        sizes = [len(payload) or payload_size for payload in payloads]
        return (
            payloads if self._check_sizes(link, sizes, [payload_size] * len(work_items)) else None
        )

    def _should_compress(self, link: WorkerLink) -> bool:
        is_slow = link.uplink < MAX_COMPRESSING_UPLINK_BYTES_PER_SECOND
        return is_slow and self.codecs.residual is not None

    def _check_sizes(self, link: WorkerLink, sizes: list[int], expected: list[int]) -> bool:
        if sizes != expected:
            detail = f"the payload sizes were {sizes[:8]}, and {expected[:8]} were expected"
            self._reject_malformed_reply(link, detail)
        return sizes == expected

    def _reject_malformed_reply(self, link: WorkerLink, detail: str) -> None:
        self.detector.add_malformed_strike(link.worker_id, detail)
        link.connection.close(f"malformed reply: {detail}")

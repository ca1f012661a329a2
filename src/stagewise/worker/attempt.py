"""A worker's own share of one attempt: its passes, its uploads, and the claims about them."""

import math
from collections.abc import Callable, Sequence

from torch import Tensor

from stagewise.codecs.stage import StageCodecs
from stagewise.detection.audits.measurements import derive_projection_key, project_coordinates
from stagewise.detection.uploads.declaration import Declaration, declare_values
from stagewise.model.executor import StageExecutor
from stagewise.numerics.devices import start_host_copy
from stagewise.protocol.base import RequestError
from stagewise.protocol.worker import (
    AddGradient,
    Backward,
    ChallengeUpload,
    Claims,
    FetchUpload,
    Forward,
    GradientSample,
    TakeOver,
    Tensors,
    Upload,
    WeightGradient,
)
from stagewise.worker.audits import GradientSampler, run_passes


class WorkerAttempt:
    """`executor` has the attempt's weights, and no other attempt uses it."""

    def __init__(self, codecs: StageCodecs, executor: StageExecutor, replica_hash: str) -> None:
        self.executor = executor
        self.replica_hash = replica_hash
        self.share_size = 0
        self._codecs = codecs
        self._unchallenged: dict[int, Tensor] = {}
        """The exact gradient of each upload, on the CPU, by codec seed."""
        self._payloads: dict[int, memoryview] = {}
        self._challenge: tuple[GradientSampler, bytes] | None = None
        """The sample and the projection key of the last challenge."""

    def run_forward(self, tasks: Sequence[Forward]) -> list[Tensors]:
        codecs = self._codecs
        self.share_size += sum(len(task.microbatches) for task in tasks)
        outputs = self.executor.run_forward(
            [index for task in tasks for index in task.microbatches],
            codecs.decode_inputs([payload for task in tasks for payload in task.inputs]),
            codecs.decode_labels([payload for task in tasks for payload in task.labels]),
        )
        payloads = self._decline_non_finite(codecs.encode_outputs(outputs), codecs.is_output_finite)
        return self._create_replies(payloads, tasks)

    def run_backward(self, tasks: Sequence[Backward]) -> list[Tensors]:
        codecs = self._codecs
        microbatches = [index for task in tasks for index in task.microbatches]
        payloads = [payload for task in tasks for payload in task.output_gradients]
        gradients = self.executor.run_backward(
            microbatches, codecs.decode_output_gradients(payloads)
        )
        if gradients is None:
            return self._create_replies([b""] * len(microbatches), tasks)
        payloads = self._decline_non_finite(
            codecs.encode_input_gradients(gradients), codecs.is_input_gradient_finite
        )
        payloads = self.executor.finish_reply(tasks[0], Tensors(payloads)).payloads
        return self._create_replies(payloads, tasks)

    def take_over(self, request: TakeOver) -> None:
        self.share_size += len(request.microbatches)
        run_passes(self.executor, self._codecs, request.microbatches, request.operands)

    def add_gradient(self, request: AddGradient) -> None:
        if request.is_first:
            self.executor.discard_partial_sum()
        self.executor.add_weight_gradient(request.microbatches)

    def compute_upload(self, request: Upload) -> WeightGradient:
        gradient = self.executor.compute_weight_gradient(request.microbatches)
        if self.executor.checks_results and not math.isfinite(gradient.dot(gradient)):
            raise RequestError("non_finite", "the device computed a non-finite weight gradient")
        host_copy = start_host_copy(gradient)
        payload = self._codecs.get_gradient_codec(request.codec).encode(gradient, request.seed)
        self._unchallenged[request.seed] = host_copy.result()
        whole = self.executor.finish_reply(request, WeightGradient(memoryview(payload)))
        self._payloads[request.seed] = whole.payload
        return WeightGradient(self._payloads[request.seed][: request.max_size])

    def release_if_challenged(self) -> None:
        """A second upload is rare, and can repeat the passes."""
        if self._challenge is not None and not self._unchallenged:
            self.executor.release_intermediates()

    def fetch_upload(self, request: FetchUpload) -> WeightGradient:
        return WeightGradient(self._payloads[request.seed][request.offset :][: request.size])

    def answer_challenge(self, request: ChallengeUpload) -> Claims:
        values = peak_columns = b""
        if (sample := request.sample) is not None:
            sample, *arrays = self._declare_values(sample)
            values, peak_columns = (array.tobytes() for array in arrays)
            sampler = GradientSampler(self._codecs, sample)
            self._challenge = sampler, derive_projection_key(sample, values)
        if self._challenge is None:
            raise RequestError("unknown_attempt", "there is no challenge to continue")
        sampler, key = self._challenge
        with self.executor.select_blocks(sampler.blocks):
            gradients = self.executor.compute_group_gradients(request.groups)
            samples = map(sampler.sample_gradient, gradients)
            projections = [project_coordinates(row, sampler.sample, key) for row in samples]
        claims = b"".join(row.astype("<f4").tobytes() for row in projections)
        return self.executor.finish_reply(request, Claims(values, claims, peak_columns))

    def _declare_values(self, sample: GradientSample) -> Declaration:
        codec, seed = self._codecs.get_gradient_codec(sample.codec), sample.codec_seed
        gradient, payload = self._unchallenged.pop(seed), self._payloads.pop(seed)
        return declare_values(self._codecs.layout, codec, gradient, payload, sample)

    def _decline_non_finite(
        self, payloads: list[bytes], is_finite: Callable[[bytes], bool]
    ) -> list[bytes]:
        """Send nothing in place of a result that would count as an attack."""
        if not self.executor.checks_results:
            return payloads
        return [payload if is_finite(payload) else b"" for payload in payloads]

    def _create_replies(
        self, payloads: list[bytes], tasks: Sequence[Forward | Backward]
    ) -> list[Tensors]:
        remaining, replies = iter(payloads), []
        for task in tasks:
            results = [next(remaining) for _ in task.microbatches]
            if task.compress_results and self._codecs.residual is not None:
                results = self._codecs.residual.compress(results, task.get_hand_offs())
            replies.append(Tensors(results))
        return replies

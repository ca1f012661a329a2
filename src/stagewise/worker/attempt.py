"""A worker's own share of one attempt: its passes and its uploads."""

import contextlib
from collections.abc import Iterator, Sequence

from stagewise.codecs.stage import StageCodecs
from stagewise.detection.gross.hand_offs import HandOffTest
from stagewise.model.executor import StageExecutor
from stagewise.protocol.parts import Buffer
from stagewise.protocol.worker import (
    ENCODING_PASS_COUNT,
    AddGradient,
    Backward,
    FetchUpload,
    Forward,
    Operands,
    TakeOver,
    Upload,
    WeightGradient,
    compute_digest,
    compute_operand_digest,
)
from stagewise.worker.costs import WEIGHT_GRADIENT_PASS_COUNT, PassCounter
from stagewise.worker.errors import DeviceFaultError
from stagewise.worker.repetition import Repetition
from stagewise.worker.results import compute_input_gradients, compute_outputs, compute_upload
from stagewise.worker.uploads import read_upload_part


class WorkerAttempt:
    """Keys are microbatch indices. The caller loads the replica `replica_hash` into `executor`."""

    def __init__(
        self, executor: StageExecutor, codecs: StageCodecs, counter: PassCounter, replica_hash: str
    ) -> None:
        self.executor, self.replica_hash = executor, replica_hash
        self.has_upload = False
        self.share_size = 0
        """Includes the microbatches whose forward pass failed."""
        self.hand_off_test: HandOffTest | None = None
        self._codecs, self._counter = codecs, counter
        self._forward_operands: dict[int, tuple[bytes, bytes]] = {}
        self._output_gradients: dict[int, bytes] = {}
        self._operand_digests: dict[int, bytes] = {}
        self._outputs: dict[int, bytes] = {}
        self._input_gradients: dict[int, bytes] = {}
        self._summed_keys: dict[int, None] = {}
        """The partial sum of a large stage, whose passes `_counter` counts."""
        self._uploads: dict[int, WeightGradient] = {}
        """By codec seed."""

    def run_forward(self, keys: list[int], inputs: list[bytes], labels: list[bytes]) -> list[bytes]:
        self.share_size += len(keys)
        self._counter.add_forward(id(self), keys)
        with self._replace_passes(keys):
            for key, operands in zip(keys, _pair_operands(inputs, labels), strict=True):
                self._forward_operands[key] = operands
                self._output_gradients.pop(key, None)
                self._operand_digests.pop(key, None)
            results = compute_outputs(self.executor, self._codecs, keys, inputs, labels)
        self._outputs.update(zip(keys, results, strict=True))
        return results

    def run_backward(self, keys: list[int], output_gradients: list[bytes]) -> list[bytes]:
        self._counter.add_backward(id(self), keys)
        with self._replace_passes(keys):
            for key in keys:
                self._operand_digests.pop(key, None)
            results = compute_input_gradients(self.executor, self._codecs, keys, output_gradients)
            payloads = output_gradients or [b""] * len(keys)
            self._output_gradients.update(zip(keys, payloads, strict=True))
        self._input_gradients.update(zip(keys, results, strict=True))
        self._summed_keys.update(dict.fromkeys(keys))
        return results

    def take_over(self, request: TakeOver) -> None:
        operands = request.operands
        self.run_forward(request.microbatches, operands.inputs, operands.labels)
        if operands.output_gradients is not None:
            self.run_backward(request.microbatches, operands.output_gradients)

    def add_gradient(self, request: AddGradient) -> None:
        if request.is_first:
            self._discard_sum()
        new_count = sum(key not in self._summed_keys for key in request.microbatches)
        self._counter.pass_count += WEIGHT_GRADIENT_PASS_COUNT * new_count
        self.executor.add_weight_gradient(request.microbatches)
        self._summed_keys.update(dict.fromkeys(request.microbatches))

    def compute_upload(self, request: Upload) -> Buffer:
        keys, summed_keys = request.microbatches, list(self._summed_keys)
        new_count = len(keys) - len(summed_keys) * (summed_keys == keys[: len(summed_keys)])
        self._counter.pass_count += WEIGHT_GRADIENT_PASS_COUNT * new_count + ENCODING_PASS_COUNT
        self._summed_keys.clear()
        self.has_upload = True
        return compute_upload(self.executor, self._codecs, keys, request.upload_format)

    def start_upload(
        self, request: Upload, upload: Buffer, digest: bytes, is_withheld: bool
    ) -> WeightGradient:
        """Return the reply to `request`, and keep any bytes that `FetchUpload` will request."""
        view, size = memoryview(upload), 0 if is_withheld else request.max_size
        if request.max_size and size < len(view):
            self._uploads[request.upload_format.seed] = WeightGradient(view, digest)
        return WeightGradient(view[:size], digest)

    def fetch_upload(self, request: FetchUpload, checks_digest: bool) -> WeightGradient:
        upload = self._uploads[request.seed]
        if not request.size:
            del self._uploads[request.seed]
        return read_upload_part(upload, request, checks_digest)

    def repeat_tasks(
        self, repetition: Repetition, tasks: Sequence[Forward | Backward | Upload]
    ) -> list[bytes]:
        """Return the digests of the results of a batch, computed from their operands alone."""
        first, keys = tasks[0], [key for task in tasks for key in task.microbatches]
        operands = self.get_operands(keys, has_backward=not isinstance(first, Forward))
        digests = repetition.run_passes(operands, is_summed=isinstance(first, Upload))
        if isinstance(first, Upload):
            return [repetition.compute_upload(first.upload_format).digest]
        return digests.input_gradients or digests.outputs

    def get_operands(self, keys: Sequence[int], has_backward: bool) -> Operands:
        return Operands(
            [self._forward_operands[key][0] for key in keys],
            [self._forward_operands[key][1] for key in keys],
            [self._output_gradients[key] for key in keys] if has_backward else None,
        )

    def verify_operands(self, task: Forward | Backward | Upload) -> None:
        """Call it after the computation, which a repetition on changed operands would confirm."""
        if not isinstance(task, Upload):
            self._operand_digests.update(zip(task.microbatches, task.operand_digests, strict=False))
        for key in filter(self._operand_digests.__contains__, task.microbatches):
            digest = self._hash_operands(key, has_backward=not isinstance(task, Forward))
            if digest != self._operand_digests[key]:
                raise DeviceFaultError(f"the operands of microbatch {key} differ from their digest")

    def get_results(self, keys: Sequence[int]) -> tuple[list[bytes], list[bytes]]:
        """Return the outputs and the input gradients."""
        return [self._outputs[key] for key in keys], [self._input_gradients[key] for key in keys]

    def _hash_operands(self, key: int, has_backward: bool) -> bytes:
        stage_input, labels = self._forward_operands[key]
        gradients = [self._output_gradients[key]] if has_backward else []
        return compute_operand_digest(labels, *map(compute_digest, [stage_input, *gradients]))

    @contextlib.contextmanager
    def _replace_passes(self, keys: Sequence[int]) -> Iterator[None]:
        """An error discards `keys`, so that no later result is computed from earlier operands."""
        if not self._summed_keys.keys().isdisjoint(keys):
            self._discard_sum()
        try:
            yield
        except Exception:
            self.executor.release_arguments(keys)
            for key in keys:
                self._forward_operands.pop(key, None)
                self._output_gradients.pop(key, None)
            self._discard_sum()
            raise

    def _discard_sum(self) -> None:
        self.executor.discard_partial_sum()
        self._summed_keys.clear()


def _pair_operands(inputs: list[bytes], labels: list[bytes]) -> Iterator[tuple[bytes, bytes]]:
    return zip(inputs, labels or [b""] * len(inputs), strict=True)

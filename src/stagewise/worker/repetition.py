"""Repeats passes from their operands: a peer's in an audit, or the worker's own after a strike."""

from typing import NamedTuple

from stagewise.codecs.stage import StageCodecs
from stagewise.model.executor import StageExecutor
from stagewise.protocol.worker import (
    ENCODING_PASS_COUNT,
    Operands,
    UploadFormat,
    WeightGradient,
    compute_digest,
)
from stagewise.worker.costs import PassCounter
from stagewise.worker.results import compute_input_gradients, compute_outputs, compute_upload

MAX_BATCH_TOKEN_COUNT = 512
"""Larger batches gain little arithmetic efficiency, and leave a CPU's cache."""


class PassDigests(NamedTuple):
    outputs: list[bytes]
    input_gradients: list[bytes]


class Repetition:
    """Runs each pass once, and keeps the sum of `summed_count` weight gradients."""

    def __init__(self, executor: StageExecutor, codecs: StageCodecs, counter: PassCounter) -> None:
        self.executor = executor
        self.summed_count = 0
        self.last_result = b""
        """That of the latest pass."""
        self.defers_sum = False
        """If true, keep the operands instead, and repeat their passes for the upload."""
        self._codecs, self._counter = codecs, counter

    def run_passes(self, operands: Operands, is_summed: bool) -> PassDigests:
        executor, codecs, digests = self.executor, self._codecs, PassDigests([], [])
        max_size = MAX_BATCH_TOKEN_COUNT // codecs.layout.model.sequence_length
        batch_size = max(min(executor.max_saved_count, max_size), 1)
        executor.sums_in_backward_pass = is_summed and not self.defers_sum
        all_keys = range(self.summed_count, self.summed_count + len(operands.inputs))
        for start in range(0, len(all_keys), batch_size):
            rows = slice(start, start + batch_size)
            keys, inputs, labels = all_keys[rows], operands.inputs[rows], operands.labels[rows]
            self._counter.pass_count += len(keys)
            results = compute_outputs(executor, codecs, keys, inputs, labels)
            digests.outputs.extend(map(compute_digest, results))
            if (gradients := operands.output_gradients) is not None:
                self._counter.pass_count += len(keys)
                results = compute_input_gradients(executor, codecs, keys, gradients[rows])
                digests.input_gradients.extend(map(compute_digest, results))
            self.last_result = results[-1]
            if is_summed:
                self._counter.pass_count += len(keys)
                self.summed_count += len(keys)
            if executor.sums_in_backward_pass:
                executor.add_weight_gradient(keys)
            if not self.defers_sum:
                executor.release_arguments(keys)
        return digests

    def compute_upload(self, upload_format: UploadFormat) -> WeightGradient:
        """Release the sum."""
        self._counter.pass_count += ENCODING_PASS_COUNT
        keys = range(self.summed_count)
        upload = compute_upload(self.executor, self._codecs, keys, upload_format)
        return WeightGradient(memoryview(upload), compute_digest(upload))

"""Replaces the arithmetic of all nodes by zeros of the same size, and charges its time."""

import asyncio
import dataclasses
import functools
import types
from collections.abc import Sequence
from unittest import mock

from stagewise.codecs.hand_off import HandOffCodec
from stagewise.codecs.stage import StageCodecs
from stagewise.config import CompressionConfig
from stagewise.detection.uploads.escalation import Escalation
from stagewise.model.layout import StageLayout, create_layout
from stagewise.protocol import worker as messages
from stagewise.protocol.base import Done, Message
from stagewise.protocol.worker import MAX_SHARE_SIZE, ResultFormat, compute_digest
from stagewise.relay import results
from stagewise.training.state import StateUpdate
from stagewise.verifier import stage
from stagewise.verifier.attempt import open_attempt
from stagewise.verifier.attempt.inspection import Inspection
from stagewise.verifier.attempt.known_answers import KnownLosses
from stagewise.verifier.attempt.reduction import Reduction
from stagewise.verifier.attempt.running_sum import RunningSum
from stagewise.verifier.tasks import StageTasks
from stagewise.worker import costs, node

UPDATE_LOG_BYTES_PER_PARAMETER = 1.07
create_zeros = functools.cache(bytes)


@functools.cache
def hash_zeros(size: int) -> bytes:
    return compute_digest(bytes(size))


def get_result_size(codecs: StageCodecs, request: Message) -> int:
    is_forward = isinstance(request, messages.Forward)
    return codecs.output_size if is_forward else codecs.input_gradient_size


class SyntheticEngine:
    """Stands for an honest worker's `Engine`."""

    max_share_size = estimated_share_size = MAX_SHARE_SIZE
    max_batch_size = depth = 1
    has_device_memory = has_unfinished_share = False

    def __init__(
        self, layout: StageLayout, compression: CompressionConfig, result_size: int
    ) -> None:
        self.codecs, self.counter = StageCodecs(layout, compression), costs.PassCounter()
        self._result_size = result_size
        self._upload_sizes: dict[int, int] = {}

    def declare_weights(self) -> messages.Ready:
        return messages.Ready([], None, 0)

    def begin_connection(self) -> None:
        pass

    def execute_batch(self, batch: Sequence[Message]) -> list[Message]:
        [request] = batch
        pass_count, reply = self._execute_request(request)
        self.counter.pass_count += pass_count
        return [reply]

    def _execute_request(self, request: Message) -> tuple[float, Message]:
        match request:
            case messages.Forward(microbatches=keys):
                self.counter.add_forward(request.attempt, keys)
                return 0, self._create_results(request)
            case messages.Backward(microbatches=keys):
                self.counter.add_backward(request.attempt, keys)
                return 0, self._create_results(request)
            case messages.Audit():
                return self._run_audit(request)
            case messages.FetchUpload():
                size = min(request.size, self._upload_sizes[request.seed] - request.offset)
                return 0, messages.WeightGradient(memoryview(bytes(size)))
            case messages.Upload(upload_format=upload_format):
                size = self.codecs.get_gradient_codec(upload_format.codec).payload_size
                self._upload_sizes[upload_format.seed] = size
                part = memoryview(bytes(min(size, request.max_size)))
                return messages.ENCODING_PASS_COUNT, messages.WeightGradient(part, hash_zeros(size))
            case messages.TakeOver(microbatches=keys, operands=operands):
                backward_count = len(operands.output_gradients or ())
                return len(keys) + messages.BACKWARD_PASS_COUNT * backward_count, Done()
            case messages.AddGradient(microbatches=keys):
                return costs.WEIGHT_GRADIENT_PASS_COUNT * len(keys), Done()
            case messages.WeightsDelta():
                return messages.ENCODING_PASS_COUNT + costs.PREPARATION_PASS_COUNT, Done()
            case messages.MeasureLink():
                return 0, messages.LinkSample(bytes(request.size))
        return 0, Done()

    def _create_results(self, request: messages.Forward | messages.Backward) -> Message:
        size = get_result_size(self.codecs, request)
        payload = create_zeros(size)
        if request.result_format is ResultFormat.DIGEST:
            payload = hash_zeros(size)
        elif request.result_format is ResultFormat.RESIDUAL:
            payload = create_zeros(min(size, self._result_size))
        return messages.Tensors([payload] * len(request.microbatches))

    def _run_audit(self, request: messages.Audit) -> tuple[float, Message]:
        codecs, count = self.codecs, len(request.operands.inputs)
        sizes = [codecs.output_size] * count
        sizes += [codecs.input_gradient_size] * len(request.operands.output_gradients or ())
        pass_count = len(sizes) + count * (request.summed_count is not None)
        if request.upload_format is not None:
            sizes.append(codecs.get_gradient_codec(request.upload_format.codec).payload_size)
            self._upload_sizes[request.upload_format.seed] = sizes[-1]
            pass_count += messages.ENCODING_PASS_COUNT
        return pass_count, messages.Digests(b"".join(map(hash_zeros, sizes)))


class _PassingInspection(Inspection):
    def __init__(self, tasks: StageTasks, replica: object) -> None:
        self._tasks, self.batch_size = tasks, MAX_SHARE_SIZE
        self.inspector = types.SimpleNamespace(needs_loss_audits=lambda: False)
        self.escalation = Escalation(tasks.pool.detector.state, tasks.attempt.number)
        tasks.pool.detector.attempt_number = tasks.attempt.number

    def select_finite_results(self, direction, work_items):
        return work_items

    def flag_results(self, *arguments) -> None:
        pass

    async def inspect_results(self, *arguments) -> None:
        pass

    inspect_upload = inspect_results


def _restore_payloads(codecs: StageCodecs, request, payloads: list[bytes]) -> list[bytes]:
    if request.result_format is ResultFormat.DIGEST:
        return payloads
    return [create_zeros(get_result_size(codecs, request))] * len(payloads)


def _apply_gradient(state, layout, config, *arguments) -> StateUpdate:
    delta_size = StageCodecs(layout, config.compression).replica.delta_size
    log_size = int(UPDATE_LOG_BYTES_PER_PARAMETER * layout.parameter_count) + delta_size
    digest = compute_digest(state.replica_hash.encode()).hex()
    state = dataclasses.replace(
        state, version=state.version + 1, weights_hash=digest, replica_hash=digest
    )
    return StateUpdate(state, *(memoryview(create_zeros(size)) for size in (log_size, delta_size)))


def replace_arithmetic(result_size: int, operand_size: int | None, optimizer_seconds: float):
    """Patch this process for good. `result_size` is that of a compressed result."""
    create_codecs, prepare_step = StageCodecs.__init__, stage.Stage.prepare_step

    def create_resized_codecs(codecs: StageCodecs, *arguments) -> None:
        create_codecs(codecs, *arguments)
        for name in ("input_gradient_size", "output_size", "hand_off_size"):
            if operand_size and getattr(codecs, name) == codecs.hand_off_size:
                setattr(codecs, name, operand_size)

    async def create_engine(host, admission, *arguments) -> SyntheticEngine:
        layout = create_layout(admission.model, admission.stage_index)
        return SyntheticEngine(layout, admission.compression, result_size)

    async def prepare_delayed_step(*arguments):
        await asyncio.sleep(optimizer_seconds)
        return await prepare_step(*arguments)

    for replacement in (
        (StageCodecs, "__init__", create_resized_codecs),
        (node, "_create_engine", create_engine),
        (results, "_restore_payloads", _restore_payloads),
        (HandOffCodec, "measure_magnitude", lambda *_: 1.0),
        (open_attempt, "Inspection", _PassingInspection),
        (open_attempt.OpenAttempt, "update_baselines", lambda *_: None),
        (KnownLosses, "_are_losses_right", lambda *_: True),
        (Reduction, "_compute_sums", lambda _: (object(), 1.0, 1.0)),
        (RunningSum, "start_batches", lambda _: None),
        (stage.Stage, "prepare_step", prepare_delayed_step),
        (stage, "apply_gradient", _apply_gradient),
        (stage, "find_divergence", lambda *_: None),
    ):
        mock.patch.object(*replacement).start()

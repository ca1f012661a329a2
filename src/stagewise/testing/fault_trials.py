"""Injects one device fault at a time into a worker's engine, and checks every reply.

A trial replays overlapping shares and audits. Time is counted in the calls that a hook could alter,
so a fault begins and ends inside a request, and inside a self-test too.
"""

import gc
import itertools
import random
import types
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from torch import Tensor

from stagewise.adversaries.attacker import Attacker
from stagewise.adversaries.engine import AttackingEngine
from stagewise.adversaries.executor import AttackingExecutor
from stagewise.adversaries.specification import parse_attack_spec
from stagewise.codecs.gradient import INTEGER_CODECS
from stagewise.codecs.stage import StageCodecs
from stagewise.config import CompressionConfig, ModelConfig
from stagewise.detection.gross import VERIFIER_TOLERANCE
from stagewise.detection.gross.differences import has_widespread_errors
from stagewise.detection.gross.hand_offs import HandOffTest
from stagewise.detection.gross.limits import FeatureSamples
from stagewise.detection.gross.uploads import UploadTest
from stagewise.exact.backend import AttentionPlan
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout, create_layout
from stagewise.protocol.base import Message
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import (
    Backward,
    Forward,
    Operands,
    StrikeNotice,
    Tensors,
    Upload,
    WeightGradient,
    compute_digest,
    compute_operand_digest,
)
from stagewise.testing.requests import RandomShare, RequestSource, execute_requests
from stagewise.worker.engine import Engine
from stagewise.worker.errors import WorkerError
from stagewise.worker.self_test import SelfTest

MEMORY_FAULT = "memory"
"""Inverts one bit of any array of the engine: weights, deltas, saved tensors or partial sums."""
MODEL = ModelConfig(
    stage_count=3, layer_count=3, hidden_size=32, intermediate_size=64, sequence_length=8
)
STEP_COUNT = 3
CALLS_PER_STEP = 120


class TrialResult(NamedTuple):
    is_detected: bool
    """The worker reported an error."""
    is_missed: bool
    """It sent a wrong reply to a request after the `StrikeNotice`."""
    is_evicted: bool
    """It sent a wrong result, at any time, for which a verifier evicts at once."""


class _ShareTests(NamedTuple):
    share: RandomShare
    hand_offs: HandOffTest
    uploads: UploadTest


class _TimedFault(Attacker):
    def __init__(self) -> None:
        super().__init__()
        self.actions: dict[int, Callable[[], None]] = {}
        self._call_numbers = itertools.count()

    def find_hook(self, verb: str, name: str, layout: StageLayout) -> Callable[..., Any] | None:
        if verb == "corrupt" and (action := self.actions.pop(next(self._call_numbers), None)):
            action()
        return super().find_hook(verb, name, layout)


class FaultTrials:
    """Trials on one seeded sequence of requests, whose true replies are known."""

    def __init__(self, seed: int) -> None:
        self._generator = generator = random.Random(seed)
        self._layout = layout = create_layout(MODEL, seed % MODEL.stage_count)
        source = RequestSource(layout, CompressionConfig(), seed)
        self._codecs = source.codecs
        self._requests: list[Message] = [source.create_download()]
        unfinished: list[Message] = []
        self._tests: dict[AttemptId, _ShareTests] = {}
        for _ in range(STEP_COUNT):
            own, peer = (source.create_share(3, generator.choice(INTEGER_CODECS)) for _ in range(2))
            arguments = source.codecs, source.get_weights()
            self._tests[own.attempt] = _ShareTests(
                own, HandOffTest(*arguments), UploadTest(*arguments)
            )
            first_audit, last_audit = peer.create_audits([0, 1], [2])
            self._requests += [own.create_forward([0, 1]), *unfinished, own.create_forward([2])]
            self._requests += [own.create_backward([0]), first_audit, source.create_delta()]
            unfinished = [own.create_backward([1, 2]), last_audit, own.create_upload(own.keys)]
        self._requests += unfinished
        engine = Engine(layout, CompressionConfig(), StageExecutor(layout))
        self._expected = execute_requests(engine, self._requests)
        self._add_limits(Forward)
        if not layout.is_first:
            self._add_limits(Backward)

    def run_trial(self, fault: str, has_strike: bool = True) -> TrialResult:
        """`fault` is a specification or `MEMORY_FAULT`. Raises `WorkerError` if the worker ends.

        It lasts from one call to two steps. In half of the trials, it can precede the notice.
        """
        generator, attacker = self._generator, _TimedFault()
        executor = AttackingExecutor(self._layout, attacker)
        executor.max_saved_count *= generator.randrange(2)  # 0 as in a large stage.
        engine = AttackingEngine(self._layout, CompressionConfig(), executor)

        def start_fault() -> None:
            if fault == MEMORY_FAULT:
                _flip_bit(engine, executor, generator)
            else:
                spec = parse_attack_spec(fault)
                attacker.start_attack(spec, generator.getrandbits(31), is_fault=True)

        start = generator.randrange(CALLS_PER_STEP)
        duration = round((2 * CALLS_PER_STEP) ** generator.random())
        attacker.actions = {start: start_fault, start + duration: attacker.end_attack}
        notice_index = generator.choice([0, generator.randrange(len(self._requests) // 2)])
        is_detected = is_missed = is_evicted = False
        results: dict[tuple[AttemptId, type, int], bytes] = {}
        for index, request in enumerate(self._requests):
            if index == notice_index:
                engine.execute_batch([StrikeNotice(int(has_strike), "an earlier fault")])
            try:
                [reply] = engine.execute_batch([self._add_test_digest(request, results)])
            except WorkerError:
                raise
            except Exception:
                is_detected = True
            else:
                is_missed |= index >= notice_index and _is_wrong(reply, self._expected[index])
                if isinstance(request, Forward | Backward) and isinstance(reply, Tensors):
                    for key, payload in zip(request.microbatches, reply.payloads, strict=True):
                        results[request.attempt, type(request), key] = payload
                is_evicted |= self._is_gross_error(request, reply, self._expected[index], results)
        return TrialResult(is_detected, is_missed, is_evicted)

    def _add_test_digest(
        self, request: Message, results: dict[tuple[AttemptId, type, int], bytes]
    ) -> Message:
        """A verifier requests an upload only if it has all hand-offs of the share."""
        if not isinstance(request, Upload):
            return request
        (share, _, test), digests = self._tests[request.attempt], []
        operands = share.operands
        for key, gradient in enumerate(operands.output_gradients or []):
            hand_offs = map(compute_digest, (operands.inputs[key], gradient))
            digests.append(compute_operand_digest(operands.labels[key], *hand_offs))
            for task_type in (Forward, Backward):
                digests.append(compute_digest(results.get((share.attempt, task_type, key), b"")))
        return replace(
            request, test_digest=test.compute_test_digest(digests, request.upload_format)
        )

    def _add_limits(self, task_type: type[Forward] | type[Backward]) -> None:
        samples = FeatureSamples()
        for request, reply in zip(self._requests, self._expected, strict=True):
            if isinstance(request, task_type) and isinstance(reply, Tensors):
                test, operands = self._tests[request.attempt].hand_offs, self._get_operands(request)
                samples.add_samples(test.measure_features(operands, reply.payloads), 0)
        limits = samples.compute_limits(0)
        self._requests = [
            replace(item, limits=limits) if isinstance(item, task_type) else item
            for item in self._requests
        ]

    def _get_operands(self, task: Forward | Backward) -> Operands:
        operands = self._tests[task.attempt].share.create_takeover(task.microbatches).operands
        return replace(operands, output_gradients=None) if isinstance(task, Forward) else operands

    def _is_gross_error(
        self,
        request: Message,
        reply: Message,
        expected: Message,
        results: dict[tuple[AttemptId, type, int], bytes],
    ) -> bool:
        """`results` are the hand-offs that the worker has sent."""
        if not _is_wrong(reply, expected):
            return False
        if isinstance(request, Forward | Backward):
            assert isinstance(reply, Tensors) and isinstance(expected, Tensors)
            indices = self._tests[request.attempt].hand_offs.find_gross_results(
                self._get_operands(request), reply.payloads, request.limits, VERIFIER_TOLERANCE
            )
            codec = self._codecs.output if isinstance(request, Forward) else self._codecs.hand_off
            pairs = [(reply.payloads[index], expected.payloads[index]) for index in indices]
            return any(
                has_widespread_errors(codec.decode, *pair) for pair in pairs if len({*pair}) > 1
            )
        if not (isinstance(request, Upload) and isinstance(reply, WeightGradient)):
            return False
        if not reply.payload:  # It is withheld, and peers will not confirm its digest.
            return False
        share, _, test = self._tests[request.attempt]
        outputs, gradients = (
            [results.get((share.attempt, task_type, key), b"") for key in share.keys]
            for task_type in (Forward, Backward)
        )
        return test.is_gross(
            share.operands,
            (outputs, gradients),
            reply.payload,
            share.upload_format,
            VERIFIER_TOLERANCE,
        )


def _is_wrong(reply: Message, expected: Message) -> bool:
    """A withheld upload has only its digest."""
    if isinstance(reply, WeightGradient) and isinstance(expected, WeightGradient):
        is_withheld = not (reply.payload and expected.payload)
        return reply.digest != expected.digest if is_withheld else reply != expected
    return reply != expected


def _flip_bit(engine: Engine, executor: StageExecutor, generator: random.Random) -> None:
    """Constants that all engines of the process share are exempt, for the sake of later trials."""
    shared_types = (type, types.ModuleType, types.FunctionType, type(executor.backend))
    arrays, pending, seen_ids = [], [engine], set[int]()
    while pending:
        item = pending.pop()
        if id(item) in seen_ids or isinstance(item, shared_types):
            continue
        seen_ids.add(id(item))
        if isinstance(item, Tensor | np.ndarray):
            array = item.numpy() if isinstance(item, Tensor) else item
            arrays += [array] * (array.flags.writeable and array.flags.c_contiguous)
        elif not isinstance(item, StageCodecs | AttentionPlan | SelfTest | Attacker):
            pending += gc.get_referents(item)
    [array] = generator.choices(arrays, [array.nbytes for array in arrays])
    array.reshape(-1).view(np.uint8)[generator.randrange(array.nbytes)] ^= 1 << generator.randrange(
        8
    )

"""A verifier's tasks, answered by a real engine."""

import asyncio
import random
import threading
from collections.abc import Callable
from unittest import mock

import numpy as np
import torch

from stagewise.codecs.replica import hash_weights
from stagewise.codecs.stage import StageCodecs
from stagewise.codecs.tokens import encode_tokens
from stagewise.config import ModelConfig, RunConfig
from stagewise.detection.detector import StageDetector
from stagewise.detection.hand_offs.sketch import Sketcher
from stagewise.detection.uploads.checksum import UploadChecksum
from stagewise.model.executor import StageExecutor
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import create_layout
from stagewise.protocol.base import Message
from stagewise.protocol.records import AttemptId
from stagewise.protocol.trusted import Direction
from stagewise.protocol.worker import Tensors, WeightsChunk
from stagewise.verifier.attempt.flow import Flow
from stagewise.verifier.attempt.inspection import Inspection
from stagewise.verifier.scheduling.replica_feed import Replica
from stagewise.verifier.tasks import StageTasks
from stagewise.verifier.work_items import Result, WorkItem
from stagewise.worker.engine import Engine

CONFIG = RunConfig()
LAYOUT = create_layout(CONFIG.model, 1)
CODECS = StageCodecs(LAYOUT, CONFIG.compression)


def run_both_passes(
    uplink: float, alter_reply: Callable[[Message], Message] = lambda reply: reply
) -> tuple[StageTasks, list[WorkItem]]:
    weights = create_initial_weights(LAYOUT, seed=0)
    replica_hash = hash_weights(weights)
    engine = Engine(LAYOUT, CONFIG.compression, StageExecutor(LAYOUT))
    content = bytes(CODECS.replica.encode_full(weights))
    engine.execute_batch([WeightsChunk(replica_hash, 0, content)])

    async def send_request(request: Message, *_: object, **__: object) -> Message:
        return alter_reply(engine.execute_batch([request])[0])

    link = mock.Mock(
        timing=mock.Mock(uplink=uplink), last_task_attempt=0, send_request=send_request
    )
    host = mock.Mock(random=random.Random(0))
    tasks = StageTasks(host, AttemptId(0, 0, 0), 0, replica_hash, CODECS, mock.Mock())
    shape = (4, CONFIG.model.sequence_length, CONFIG.model.hidden_size)
    payloads = CODECS.encode_outputs(torch.randn(shape, generator=torch.Generator().manual_seed(0)))
    work_items = [
        WorkItem(index, payloads[index], b"", link, output_gradient=payloads[index + 2])
        for index in range(2)
    ]

    async def request_results() -> None:
        if await tasks.request_forward(work_items):
            await tasks.request_backward(work_items)

    asyncio.run(request_results())
    return tasks, work_items


def test_slow_uplink_sends_fewer_bytes_for_identical_results():
    (fast_tasks, expected), (slow_tasks, actual) = run_both_passes(1e9), run_both_passes(1e6)
    assert slow_tasks.get_compression_ratio() < 0.8 < fast_tasks.get_compression_ratio()
    for first, second in zip(expected, actual, strict=True):
        assert len(first.input_gradient) == CODECS.hand_off_size
        assert (first.output, first.input_gradient) == (second.output, second.input_gradient)


def test_invalid_compressed_result_is_a_malformed_reply():
    tasks, work_items = run_both_passes(1e6, lambda _: Tensors([b"\xff", b"\xff"]))
    assert not work_items[0].results
    tasks.pool.strikes.add_strike.assert_called_once()
    work_items[0].link.connection.close.assert_called_once()


def test_backward_result_waits_for_a_running_forward_inspection():
    calls = []

    async def inspect_results(direction: Direction, work_items: list[WorkItem]) -> None:
        calls.append(f"start {direction.name}")
        await asyncio.sleep(0)
        calls.append(f"end {direction.name}")

    plan, inspection = (
        mock.Mock(sample_ids=[], held_out_count=0),
        mock.Mock(inspect_results=inspect_results),
    )
    flow = Flow(plan, mock.MagicMock(), inspection, *(mock.Mock() for _ in range(3)))
    work_items = [WorkItem(0, b"", b"", mock.Mock())]

    async def inspect_both_results() -> None:
        await asyncio.gather(*(flow._inspect_results(item, work_items) for item in Direction))

    asyncio.run(inspect_both_results())
    assert calls == ["start FORWARD", "end FORWARD", "start BACKWARD", "end BACKWARD"]


def test_large_stage_copies_its_tables_once_and_off_the_event_loop(monkeypatch):
    config = RunConfig(model=ModelConfig(stage_count=1, layer_count=1, vocabulary_size=20_000))
    codecs, threads = StageCodecs(create_layout(config.model, 0), config.compression), []

    def record_thread(constructor):
        def construct(*arguments):
            threads.append(threading.current_thread())
            constructor(*arguments)

        return construct

    for owner in (Sketcher, UploadChecksum):
        monkeypatch.setattr(owner, "__init__", record_thread(owner.__init__))
    host = mock.Mock(random=random.Random(0), run_blocking=asyncio.to_thread)
    pool = mock.Mock(detector=StageDetector(codecs.layout, config, b"secret", None))
    replica = Replica(0, "", create_initial_weights(codecs.layout, seed=0))
    [tokens] = encode_tokens(np.arange(64)[None])
    work = WorkItem(0, tokens, tokens, mock.Mock())
    work.results[Direction.FORWARD] = Result(
        0, b"", mock.Mock(), codecs.encode_outputs(torch.ones(1, 64))[0]
    )

    async def inspect_result():
        tasks = StageTasks(host, AttemptId(0, 0, 0), 0, "", codecs, pool)
        await Inspection(tasks, replica).inspect_results(Direction.FORWARD, [work])

    asyncio.run(inspect_result())
    assert len(threads) == 2 and threading.current_thread() not in threads

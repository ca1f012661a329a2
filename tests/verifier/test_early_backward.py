"""The last stage's backward passes directly follow their forward passes."""

from collections import Counter

from stagewise.model import executor
from stagewise.protocol.worker import Backward
from stagewise.transport.link import LinkProfile
from stagewise.worker.engine import Engine
from tests.verifier.test_scheduling import create_harness


def test_large_last_stage_repeats_no_forward_pass_and_is_charged_for_none(monkeypatch):
    repeat_forward, execute_batch = executor.StageExecutor._repeat_forward, Engine.execute_batch
    forward_calls, totals = [], {False: Counter(), True: Counter()}

    def record_forward(stage_executor, keys):
        forward_calls.extend(keys)
        return repeat_forward(stage_executor, keys)

    def record_backward(engine, batch):
        forward_calls.clear()
        initial_count, replies = engine.counter.pass_count, execute_batch(engine, batch)
        if isinstance(batch[0], Backward) and harness.totals.step_count >= 2:
            totals[engine.codecs.layout.is_last].update(
                microbatches=sum(len(task.microbatches) for task in batch),
                repeated=len(forward_calls),
                charged=engine.counter.pass_count - initial_count,
            )
        return replies

    monkeypatch.setattr(executor, "MAX_SAVED_BYTES", 0)
    monkeypatch.setattr(executor.StageExecutor, "_repeat_forward", record_forward)
    monkeypatch.setattr(Engine, "execute_batch", record_backward)
    with create_harness(3, "training.max_steps_in_flight=1") as harness:
        for worker in harness.cluster.workers:
            worker.link.profile = LinkProfile(2e5, 1e7, 0.02)
        harness.run_steps(4)
    assert totals[True]["microbatches"] >= 32 and totals[True]["repeated"] == 0
    assert totals[False]["repeated"] > 0
    for counts in totals.values():
        assert counts["charged"] == 2 * counts["microbatches"] + counts["repeated"]

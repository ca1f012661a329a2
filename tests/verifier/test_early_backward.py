"""The last stage's backward passes directly follow their forward passes."""

import asyncio
from collections import Counter
from unittest import mock

from stagewise.codecs.stage import StageCodecs
from stagewise.config import RunConfig
from stagewise.model import executor
from stagewise.model.layout import create_layout
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import Backward, Forward, Tensors
from stagewise.transport.link import LinkProfile
from stagewise.verifier.attempt.rerouting import Rerouting
from stagewise.verifier.tasks import StageTasks
from stagewise.verifier.work_items import WorkItem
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


def test_late_backward_pass_is_reported_before_any_forward_result():
    config, callbacks, late_replies = RunConfig(), {}, []
    layout = create_layout(config.model, config.model.stage_count - 1)
    codecs = StageCodecs(layout, config.compression)

    async def abandon_request():
        return None

    def send_request(request, *_, on_late_reply, **__):
        callbacks[type(request)] = on_late_reply
        return asyncio.ensure_future(abandon_request())

    link = mock.Mock(timing=mock.Mock(uplink=1e9), last_task_attempt=0, send_request=send_request)
    link.is_overdue = True
    tasks = StageTasks(mock.Mock(), AttemptId(0, 0, 0), 0, "", codecs, mock.Mock())
    tasks.on_late_reply = late_replies.append
    assert not asyncio.run(tasks.request_forward([WorkItem(0, b"", b"", link)]))
    callbacks[Backward](Tensors([b""]))
    assert [type(item.request) for item in late_replies] == [Backward]


def supersede_requests(messages, approvals):
    """Return the `Rerouting`, two work items, and the superseded ones of `messages`."""
    requests = [mock.Mock(message=message) for message in messages]
    link = mock.Mock(pending=[], list_delayed_requests=lambda _: requests)
    work_items = [WorkItem(index, b"", b"", link) for index in range(2)]
    shares = mock.MagicMock(work_items=work_items)
    shares.tasks.attempt = messages[0].attempt
    rerouting = Rerouting(shares, len(work_items))
    rerouting.approve_move = mock.Mock(side_effect=approvals)
    rerouting._supersede_hand_offs(link, 0.0)
    return (
        rerouting,
        work_items,
        [call.args[0].message for call in link.supersede_request.mock_calls],
    )


def test_early_backward_pass_is_superseded_with_its_forward_pass():
    attempt = AttemptId(0, 0, 0)
    messages = [Forward(attempt, "", [0], [b""], [b""]), Backward(attempt, [0], [b""])]
    assert supersede_requests(messages, [True, False])[2] == messages


def test_batch_counts_as_superseded_if_only_a_later_early_pass_is():
    rerouting, work_items, _ = supersede_requests(
        [Backward(AttemptId(0, 0, 0), [1], [b""])], [True]
    )
    assert rerouting.pop_superseded(work_items) and not rerouting.pop_superseded(work_items)

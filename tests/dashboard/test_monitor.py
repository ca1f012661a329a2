import asyncio
import contextlib
import json
import sys
import threading
from unittest import mock

import pytest
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator
from tensorboard.util.tensor_util import make_ndarray

from stagewise.config import MonitoringConfig
from stagewise.dashboard import sinks
from stagewise.dashboard.history import MAX_POINT_COUNT, LossCurve
from stagewise.dashboard.monitor import run_monitor
from stagewise.protocol.records import (
    AttemptId,
    Conviction,
    Enrolment,
    Epoch,
    Eviction,
    Refusal,
    WorkerIdentity,
)
from stagewise.protocol.status import Stall
from tests.dashboard.statuses import EVIDENCE, create_commit, create_status


def publish_records(directory, records, stalls=(), **settings):
    status = create_status(stalls=stalls)

    async def run_session():
        config = MonitoringConfig(dashboard_address="127.0.0.1:0", **settings)
        async with run_monitor(
            config, "run-id", "coordinator-0", directory, lambda: status
        ) as monitor:
            await asyncio.sleep(0)
            for record in records:
                monitor.publish_record(record)
        return monitor

    return asyncio.run(run_session())


def read_events(path):
    return [json.loads(line) for line in path.read_bytes().splitlines()]


def test_event_log_has_one_line_for_each_event(tmp_path):
    name = 'two\nlines %s "quoted"'
    records = [
        Epoch(1, "coordinator-0"),
        Enrolment((WorkerIdentity(4, 2, b"key", "invitation", name),)),
        Refusal(AttemptId(1, 0, 0), "too few microbatches", 2, (), 999.0),
        Eviction((Conviction(4, EVIDENCE),)),
        create_commit(0),
    ]
    publish_records(tmp_path, records, stalls=(Stall(3, "no worker"),))
    events = {event["event"]: event for event in read_events(tmp_path / "events.jsonl")}
    assert list(events) == ["stall", "epoch", "enrolment", "refusal", "eviction", "commit"]
    assert events["stall"]["stalls"] == [{"stage_index": 3, "cause": "no worker"}]
    assert events["enrolment"]["name"] == name and "invitation" not in str(events)
    assert events["eviction"]["evidence"]["score"] == EVIDENCE.score
    assert (events["commit"]["admitted_count"], events["commit"]["unix_time"]) == (254, 1000.0)


def test_event_log_is_bounded_and_keeps_the_newest_events(tmp_path):
    with sinks.open_event_log(tmp_path / "events.jsonl", max_total_bytes=2000) as write_event:
        for index in range(1000):
            write_event({"index": index})
    assert sum(path.stat().st_size for path in tmp_path.iterdir()) <= 2000
    assert read_events(tmp_path / "events.jsonl")[-1] == {"index": 999}


def test_blocked_sink_drops_events_and_does_not_block_the_publisher():
    is_released, written = threading.Event(), []

    @contextlib.contextmanager
    def open_blocked_sink():
        is_released.wait()
        yield written.append

    sink = sinks.SinkThread("blocked", open_blocked_sink)
    for index in range(sinks.QUEUE_LENGTH + 10):
        sink.submit_event({"index": index})
    sink.request_stop()
    assert sink.dropped_event_count == 10
    is_released.set()
    sink.wait_until_stopped(60)
    assert len(written) == sinks.QUEUE_LENGTH


def test_failed_sink_is_opened_again(monkeypatch):
    monkeypatch.setattr(sinks, "REOPEN_DELAY_SECONDS", 0)
    is_written = threading.Event()

    def write_event(event):
        if event["index"] == 0:
            raise OSError("no space left on device")
        is_written.set()

    sink = sinks.SinkThread("failing", lambda: contextlib.nullcontext(write_event))
    sink.submit_event({"index": 0})
    sink.submit_event({"index": 1})
    assert is_written.wait(60) and sink.dropped_event_count == 1
    sink.request_stop()


def test_unwritable_directory_raises_nothing(tmp_path):
    (tmp_path / "file").touch()
    assert publish_records(tmp_path / "file" / "output", [create_commit(0)]).url is not None


def test_missing_package_disables_only_its_output(tmp_path, monkeypatch, caplog):
    monkeypatch.setitem(sys.modules, "wandb", None)
    publish_records(tmp_path, [create_commit(0)], wandb_project="project")
    assert "wandb output is disabled" in caplog.text
    assert len(read_events(tmp_path / "events.jsonl")) == 1


def test_tensorboard_reads_the_losses(tmp_path):
    publish_records(tmp_path, [create_commit(0, 5.0), create_commit(1, 4.0)], tensorboard=True)
    events = EventAccumulator(str(tmp_path / "tensorboard")).Reload().Tensors("train/loss")
    assert [(e.step, make_ndarray(e.tensor_proto).item()) for e in events] == [(0, 5.0), (1, 4.0)]


def test_wandb_run_has_the_run_id_and_only_the_leader_writes_it(tmp_path, monkeypatch):
    monkeypatch.setitem(sys.modules, "wandb", wandb := mock.Mock())
    records = [Epoch(1, "coordinator-1"), create_commit(6), Epoch(2, "coordinator-0")]
    publish_records(tmp_path, [*records, create_commit(7, 4.0)], wandb_project="project")
    assert wandb.init.call_args.kwargs["id"] == "run-id"
    (log_call,) = wandb.init.return_value.log.call_args_list
    assert (log_call.args[0]["train/loss"], log_call.kwargs["step"]) == (4.0, 7)
    wandb.init.return_value.finish.assert_called_once()


def test_loss_curve_is_bounded_and_preserves_the_mean():
    curve = LossCurve()
    for step in range(5000):
        curve = curve.append_step(step, float(step))
    assert MAX_POINT_COUNT // 2 <= len(curve.points) <= MAX_POINT_COUNT
    assert sum(point.step_count for point in curve.points) == 5000
    for point in curve.points:
        assert point.loss == pytest.approx(point.last_step - (point.step_count - 1) / 2)


def test_loss_curve_survives_a_restart(tmp_path):
    publish_records(tmp_path, [create_commit(0), create_commit(1)])
    monitor = publish_records(tmp_path, [create_commit(1), create_commit(2)])
    assert [point.last_step for point in monitor.history.curve.points] == [0, 1, 2]

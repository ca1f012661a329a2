import asyncio
import contextlib
import json
import sys
import threading
from unittest import mock

import pytest
from tensorboard.backend.event_processing import plugin_event_accumulator
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator
from tensorboard.util.tensor_util import make_ndarray

from stagewise.config import ModelConfig, MonitoringConfig
from stagewise.dashboard import sinks
from stagewise.dashboard.history import MAX_POINT_COUNT, LossCurve
from stagewise.dashboard.monitor import run_monitor
from stagewise.dashboard.replay import get_position
from stagewise.protocol.records import (
    AttemptId,
    Enrolment,
    Epoch,
    Eviction,
    EvictionDecision,
    Genesis,
    Refusal,
    Rollback,
    WorkerIdentity,
)
from stagewise.protocol.status import Stall
from stagewise.storage.entry import create_entry
from stagewise.storage.sqlite_log import LedgerFile
from tests.dashboard.statuses import EVIDENCE, create_commit, create_status


def publish_records(directory, records, stalls=(), start=1, ledger_directory=None, **settings):
    """Confirm `records` from ledger index 1, and publish those from index `start`."""
    status, ledger_directory = create_status(stalls=stalls), ledger_directory or directory
    records = [Genesis("run-id", ModelConfig()), *records]
    with contextlib.closing(LedgerFile(ledger_directory)) as file:
        previous_hash = ""
        for index, record in enumerate(records):
            entry = create_entry(index, 0, previous_hash, record)
            assert file.append(index, [entry.data])
            previous_hash = entry.hash

    async def run_session():
        config = MonitoringConfig(dashboard_address="127.0.0.1:0", **settings)
        async with run_monitor(
            config, "run-id", "coordinator-0", directory, ledger_directory, lambda: status
        ) as monitor:
            await asyncio.sleep(0)
            for index in range(start, len(records)):
                monitor.publish_record(index, records[index])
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
        Eviction((EvictionDecision(4, EVIDENCE),)),
        create_commit(0),
    ]
    publish_records(tmp_path, records, stalls=(Stall(3, "no worker"),))
    events = {event["event"]: event for event in read_events(tmp_path / "events.jsonl")}
    assert list(events) == [
        "stall",
        "genesis",
        "epoch",
        "enrolment",
        "refusal",
        "eviction",
        "commit",
    ]
    assert events["stall"]["stalls"] == [{"stage_index": 3, "cause": "no worker"}]
    assert events["enrolment"]["name"] == name and "invitation" not in str(events)
    assert events["eviction"]["evidence"]["score"] == EVIDENCE.score
    assert (events["commit"]["admitted_count"], events["commit"]["unix_time"]) == (254, 1000.0)


def test_event_log_is_bounded_and_keeps_the_newest_events(tmp_path):
    with sinks.open_event_log(tmp_path / "events.jsonl", 2000, tmp_path) as write_event:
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
    output_directory = tmp_path / "file" / "output"
    assert publish_records(output_directory, [create_commit(0)], ledger_directory=tmp_path).url


def test_missing_package_disables_only_its_output(tmp_path, monkeypatch, caplog):
    monkeypatch.setitem(sys.modules, "wandb", None)
    publish_records(tmp_path, [create_commit(0)], wandb_project="project")
    assert "wandb output is disabled" in caplog.text
    assert read_events(tmp_path / "events.jsonl")[-1]["event"] == "commit"


def test_tensorboard_reads_the_losses(tmp_path):
    publish_records(tmp_path, [create_commit(0, 5.0), create_commit(1, 4.0)], tensorboard=True)
    events = EventAccumulator(str(tmp_path / "tensorboard")).Reload().Tensors("train/loss")
    assert [(e.step, make_ndarray(e.tensor_proto).item()) for e in events] == [(0, 5.0), (1, 4.0)]


def test_wandb_run_has_the_run_id_and_only_the_leader_writes_it(tmp_path, monkeypatch):
    monkeypatch.setitem(sys.modules, "wandb", wandb := mock.Mock())
    wandb.init.return_value.step = 0
    records = [Epoch(1, "coordinator-1"), create_commit(6), Epoch(2, "coordinator-0")]
    publish_records(tmp_path, [*records, create_commit(7, 4.0)], wandb_project="project")
    assert wandb.init.call_args.kwargs["id"] == "run-id"
    (log_call,) = wandb.init.return_value.log.call_args_list
    assert (log_call.args[0]["train/loss"], log_call.kwargs["step"]) == (4.0, 7)
    wandb.init.return_value.finish.assert_called_once()


def test_wandb_gets_the_steps_after_a_rollback(tmp_path, monkeypatch):
    monkeypatch.setitem(sys.modules, "wandb", wandb := mock.Mock())
    wandb.init.return_value.step = 9
    records = [Epoch(1, "coordinator-0"), Rollback(4, 0.0), create_commit(4)]
    publish_records(tmp_path, records, wandb_project="project")
    (log_call,) = wandb.init.return_value.log.call_args_list
    assert (log_call.args[0]["step"], log_call.kwargs["step"]) == (4, 9)


def test_loss_curve_is_bounded_and_preserves_the_mean():
    curve = LossCurve()
    for step in range(5000):
        curve = curve.append_step(step, float(step))
    assert MAX_POINT_COUNT // 2 <= len(curve.points) <= MAX_POINT_COUNT
    assert sum(point.step_count for point in curve.points) == 5000
    for point in curve.points:
        assert point.loss == pytest.approx(point.last_step - (point.step_count - 1) / 2)


def test_outputs_get_the_records_that_were_confirmed_before_a_crash(tmp_path):
    commits = [create_commit(step) for step in range(6)]
    publish_records(tmp_path, commits[:2])
    monitor = publish_records(tmp_path, commits, start=6)
    assert [point.last_step for point in monitor.history.curve.points] == list(range(6))
    assert [event["step"] for event in read_events(tmp_path / "events.jsonl")[1:]] == list(range(6))


def test_records_of_a_refilled_ledger_are_not_written_twice(tmp_path):
    commits = [create_commit(step) for step in range(3)]
    publish_records(tmp_path, commits[:2])
    monitor = publish_records(tmp_path, commits, start=0)
    assert len(monitor.history.curve.points) == 3
    assert [e["record_index"] for e in read_events(tmp_path / "events.jsonl")] == [0, 1, 2, 3]


def test_event_log_recovers_from_a_truncation_at_any_offset(tmp_path):
    name = '"record_index":99,"event_index":0'
    workers = tuple(WorkerIdentity(index, 0, b"key", "invitation", name) for index in range(3))
    records, path = [Enrolment(workers), create_commit(0)], tmp_path / "events.jsonl"
    publish_records(tmp_path, records[:1], dashboard=False)
    content = path.read_bytes()
    line_ends = [index + 1 for index, byte in enumerate(content) if byte == ord("\n")]
    for size in [*range(0, len(content), 37), *line_ends]:
        path.write_bytes(content[:size])
        publish_records(tmp_path, records, start=2, dashboard=False)
        positions = [get_position(event) for event in read_events(path)]
        assert positions == [(0, 0), (1, 0), (1, 1), (1, 2), (2, 0)]


def test_tensorboard_shows_no_deleted_or_repeated_step(tmp_path):
    records = [*map(create_commit, range(4)), Rollback(2, 0.0)]
    for _ in range(2):
        publish_records(tmp_path, records, tensorboard=True)
    reader = plugin_event_accumulator.EventAccumulator(str(tmp_path / "tensorboard"))
    assert [event.step for event in reader.Reload().Tensors("train/loss")] == [0, 1]


@pytest.mark.parametrize("step_count", [2, 6])
def test_outputs_keep_no_event_of_a_discarded_ledger(tmp_path, step_count):
    publish_records(tmp_path, [Epoch(1, "discarded"), *map(create_commit, range(4))])
    options = {"ledger_directory": tmp_path / "refilled", "start": 0}
    publish_records(tmp_path, [], **options)
    monitor = publish_records(tmp_path, list(map(create_commit, range(step_count))), **options)
    events = read_events(tmp_path / "events.jsonl")
    assert [event.get("step") for event in events] == [None, *range(step_count)]
    assert [point.last_step for point in monitor.history.curve.points] == list(range(step_count))
    (path,) = tmp_path.glob("before-refill-*/events.jsonl")
    assert len(read_events(path)) == 6


@pytest.mark.parametrize("is_elected", [False, True])
def test_stall_of_a_standby_ends_when_another_coordinator_leads(tmp_path, monkeypatch, is_elected):
    monkeypatch.setattr("stagewise.dashboard.monitor.STALL_POLL_SECONDS", 0)
    publish_records(tmp_path, [Epoch(1, "coordinator-0")], start=2)
    statuses = [None, create_status(stalls=(Stall(None, "waiting for ledger mirrors"),))]

    def get_status():
        return statuses.pop() if statuses else None

    async def run_session():
        config = MonitoringConfig(dashboard=False)
        async with run_monitor(
            config, "run-id", "coordinator-1", tmp_path, tmp_path, get_status
        ) as monitor:
            while statuses:
                await asyncio.sleep(0)
            if is_elected:
                monitor.publish_record(1, Epoch(1, "coordinator-0"))
            await asyncio.sleep(0.01)

    asyncio.run(run_session())
    events = read_events(tmp_path / "events.jsonl")
    assert [event["event"] for event in events] == [
        "stall",
        *["genesis", "epoch", "stall_end"] * is_elected,
    ]


@pytest.mark.parametrize(("poll_count", "expected"), [(1, []), (2, ["stall"])])
def test_stall_without_a_lease_is_logged_only_if_it_lasts(
    tmp_path, monkeypatch, poll_count, expected
):
    monkeypatch.setattr("stagewise.dashboard.monitor.STALL_POLL_SECONDS", 0)
    stalls = (Stall(None, "waiting for ledger mirrors"),)
    statuses = [None, *[create_status(stalls=stalls, is_current=False)] * poll_count]

    def get_status():
        return statuses.pop() if statuses else None

    async def run_session():
        config = MonitoringConfig(dashboard=False)
        async with run_monitor(config, "run-id", "coordinator-0", tmp_path, tmp_path, get_status):
            while statuses:
                await asyncio.sleep(0)

    asyncio.run(run_session())
    assert [event["event"] for event in read_events(tmp_path / "events.jsonl")] == expected

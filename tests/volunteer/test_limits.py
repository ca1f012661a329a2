"""When the supervisor starts and drains the node. Times are virtual, and NVML is a mock."""

import asyncio
import datetime
import os
from types import SimpleNamespace
from unittest import mock

import psutil
import pynvml
import pytest

from stagewise.cli.worker_display import MAX_TASK_GAP_SECONDS, StatusRows
from stagewise.protocol.worker import FINISHED_ACTIVITY, TRAINING_ACTIVITY, Progress
from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.volunteer.data_usage import USAGE_FILE_NAME, DataUsage
from stagewise.volunteer.gpu_usage import RETURN_DELAY_SECONDS, YIELD_DELAY_SECONDS, GpuMonitor
from stagewise.volunteer.hours import parse_hours
from stagewise.volunteer.process import CHILD_MODULE_NAME
from stagewise.volunteer.supervisor import Limits, Pause, Supervisor
from stagewise.worker.errors import MEMORY_REMEDY, WorkerError
from stagewise.worker.session import Session

START_TIME = datetime.datetime(2030, 12, 31, 23, 57)


@pytest.fixture
def supervise(tmp_path, monkeypatch):
    """Return a function that lists the seconds at which a fake node started and ended its work."""
    monkeypatch.setattr(asyncio, "to_thread", mock.AsyncMock(side_effect=lambda call: call()))

    async def run_supervisor(limits, seconds, drain_seconds=0, on_tick=lambda progress: None):
        loop, times = asyncio.get_running_loop(), []

        async def run_node(progress, drain):
            progress.gpu_uuid, end_time = "GPU-0", loop.time()
            if drain.is_set():
                return
            times.append(loop.time())
            try:
                while not drain.is_set() or loop.time() < end_time:
                    end_time = end_time if drain.is_set() else loop.time() + drain_seconds
                    progress.transferred_bytes += 100_000
                    on_tick(progress)
                    await asyncio.sleep(0.1)
            finally:
                times.append(loop.time())

        def get_local_time():
            return START_TIME + datetime.timedelta(seconds=loop.time())

        supervisor = Supervisor(run_node, limits, DataUsage(tmp_path), get_local_time)
        loop.call_later(seconds, supervisor.stop.set)
        await supervisor.run()
        return pytest.approx(times, abs=1.5)

    return lambda *arguments, **options: run_in_virtual_time(run_supervisor(*arguments, **options))


@pytest.mark.parametrize(
    ("text", "minute_count", "expected_start"),
    [
        ("22:00-07:00", 540, None),
        (" 22 \N{EN DASH} 7 ", 540, None),
        ("0:00-24:00", 1440, None),
        ("9:30-17:00,1-2", 510, "01:00"),
        ("12:00-23:57", 717, "12:00"),
    ],
)
def test_hours_include_their_start_and_exclude_their_end(text, minute_count, expected_start):
    hours = parse_hours(text)
    start = hours.find_next_start(START_TIME)
    assert (len(hours.minutes), start and f"{start:%H:%M}") == (minute_count, expected_start)


@pytest.mark.parametrize(
    "text", ["", "22:00", "10pm-7am", "25-3", "24:30-3", "1:60-3", "7-7", "24-0", "1-2,"]
)
def test_malformed_or_empty_hours_are_refused(text):
    with pytest.raises(ValueError, match="range"):
        parse_hours(text)


def test_node_works_only_within_the_hours(supervise):
    assert supervise(Limits(parse_hours("23:58-00:01,0:02-1")), 400) == [60, 240, 300, 400]


@pytest.mark.parametrize("drain_seconds", [0, 60])
def test_data_cap_spans_restarts_and_ends_with_the_month(supervise, tmp_path, drain_seconds):
    limits = Limits(monthly_bytes=106e6)
    assert supervise(limits, 50) == [0, 50]
    assert supervise(limits, 200, drain_seconds) == [0, 48, 180, 200 + drain_seconds]
    assert 100e6 < DataUsage(tmp_path).get_used_bytes(START_TIME) < limits.monthly_bytes


def test_damaged_usage_file_is_reported(tmp_path, caplog):
    (tmp_path / USAGE_FILE_NAME).write_bytes(b"\xff")
    assert DataUsage(tmp_path).get_used_bytes(START_TIME) == 0
    assert "is damaged" in caplog.text


@pytest.mark.parametrize(
    ("command", "percent", "busy_seconds", "yields"),
    [
        (["game"], 60, 50, True),
        (psutil.AccessDenied(), 60, 50, True),
        (["desktop"], 10, 50, False),
        (["browser"], 90, 2, False),
        (["python", "-m", CHILD_MODULE_NAME], 100, 50, False),
        (psutil.NoSuchProcess(1), 100, 50, False),
    ],
)
def test_node_yields_the_gpu_to_another_busy_program(
    supervise, monkeypatch, command, percent, busy_seconds, yields
):
    def get_samples(handle, last_timestamp):
        if not 10 <= asyncio.get_running_loop().time() <= 10 + busy_seconds:
            raise pynvml.NVMLError(pynvml.NVML_ERROR_NOT_FOUND)
        return [SimpleNamespace(pid=os.getpid(), timeStamp=last_timestamp + 1, smUtil=percent)]

    monkeypatch.setattr(pynvml, "nvmlDeviceGetHandleByUUID", mock.Mock())
    monkeypatch.setattr(pynvml, "nvmlDeviceGetProcessUtilization", get_samples)
    monkeypatch.setattr(psutil.Process, "cmdline", mock.Mock(side_effect=100 * [command]))
    pause = [10 + YIELD_DELAY_SECONDS, 60 + RETURN_DELAY_SECONDS] if yields else []
    assert supervise(Limits(gpu_monitor=GpuMonitor()), 200) == [0, *pause, 200]


def test_memory_shortage_is_a_pause_only_if_the_stage_has_fitted_before(supervise):
    def fail_allocation(progress):
        progress.task_count = task_count
        raise WorkerError(MEMORY_REMEDY)

    task_count = 1
    assert supervise(Limits(), 400, on_tick=fail_allocation) == [0, 0, 300, 300]
    task_count = 0
    with pytest.raises(WorkerError):
        supervise(Limits(), 400, on_tick=fail_allocation)


def test_display_names_the_cause_and_the_duration_of_idleness(tmp_path, monkeypatch):
    clock = mock.Mock(**{"monotonic.return_value": 0})
    monkeypatch.setattr("stagewise.cli.worker_display.time", clock)
    supervisor = Supervisor(mock.Mock(), Limits(monthly_bytes=5e9), DataUsage(tmp_path))
    status, supervisor.progress.activity = StatusRows(supervisor), "training"
    assert status.create_rows() == {"data": "0 bytes of 5.0 GB this month", "now": "training"}
    clock.monotonic.return_value = MAX_TASK_GAP_SECONDS
    assert "faster links" in status.create_rows()["now"]
    supervisor.progress.backoff_attempt_count = 30
    rows = status.create_rows()
    assert rows["idle"] == "for 20 s" and "up to 30 more steps" in rows["now"]
    supervisor.progress.task_count += 1
    assert status.create_rows()["now"] == "training"
    supervisor.pause, supervisor.is_node_running = Pause("outside --hours", None), True
    assert status.create_rows()["now"].startswith("testing the device")
    supervisor.progress.worker_id = 0
    assert status.create_rows()["now"].startswith("finishing the current work")


def test_worker_names_the_end_of_a_run_whose_nodes_have_stopped(tmp_path):
    supervisor = Supervisor(mock.Mock(), Limits(), DataUsage(tmp_path))
    session = Session(*(mock.Mock() for _ in range(3)), supervisor.progress)
    for message, expected in [
        (Progress(2, 0, FINISHED_ACTIVITY), True),
        (Progress(2, 0, "waiting for the run", has_leader=False), True),
        (Progress(2, 0, TRAINING_ACTIVITY), False),
    ]:
        session._accept_request(message)
        supervisor.progress.activity = "connecting to the run"
        assert (FINISHED_ACTIVITY in StatusRows(supervisor).create_rows()["now"]) == expected

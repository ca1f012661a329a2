"""`stagewise worker` as the only worker of a run on real processes."""

import contextlib
import datetime
import functools
import os
import pty
import signal
import subprocess
import sys
import termios

import psutil
import pytest

from stagewise import __version__
from stagewise.deployment.errors import EXIT_EVICTED, EXIT_REFUSED
from stagewise.deployment.nodes.volunteer import REFUSAL_FILE_NAME
from stagewise.volunteer.data_usage import DataUsage
from stagewise.worker.replica_cache import CACHE_DIRECTORY
from tests.cluster import STAGEWISE_COMMAND, invoke_command
from tests.deployment.machines import TIMEOUT_SECONDS, Machines, wait_until

# Each SIGUSR1 moves the local time by 12 hours.
TIME_ZONE_PROGRAM = """
import itertools, os, signal
from stagewise.cli.main import main

def change_zone(*_, zones=itertools.cycle(["UTC+0", "UTC+12"])):
    os.environ["TZ"] = next(zones)

change_zone()
signal.signal(signal.SIGUSR1, change_zone)
main()
"""


@pytest.fixture(scope="module")
def machines(tmp_path_factory):
    with Machines(tmp_path_factory.mktemp("run"), 2) as machines:
        machines.start_run()
        machines.invitation = machines.create_invitation()
        yield machines


@pytest.fixture
def start_worker(machines):
    """All tests use one identity, in the default state directory of a temporary profile."""

    def start_process(*arguments, command=STAGEWISE_COMMAND, **options):
        log_file = stack.enter_context((machines.root / "worker.log").open("wb"))
        defaults = {"stdin": subprocess.DEVNULL, "stdout": log_file, "stderr": subprocess.STDOUT}
        environment = os.environ | {"XDG_CONFIG_HOME": str(machines.root)}
        process = subprocess.Popen(
            [*command, "worker", "--device=cpu", *arguments], env=environment, **defaults | options
        )
        stack.enter_context(process)
        stack.callback(process.kill)
        return process

    with contextlib.ExitStack() as stack:
        yield start_process


def wait_for_output(machines, text):
    wait_until(lambda: text in machines.read_output("worker"))


def wait_for_work(machines):
    """Return the worker's status. The steps exceed those that an earlier process left in flight."""
    [worker] = machines.wait_for_more_steps(8)["workers"]
    return worker


def get_state_directory(machines):
    [path] = machines.root.glob("stagewise/*/*/verifiers.json")
    return path.parent


def test_command_alone_rejoins_with_the_last_valid_invitation(machines, start_worker):
    process = start_worker(machines.invitation)
    worker = wait_for_work(machines)
    assert (worker["version"], worker["device"]) == (__version__, "CPU")
    listing = invoke_command("status", machines.operator, "--workers")
    assert listing.split()[-2:] == [__version__, "CPU"]
    process.kill()
    revoked = machines.create_invitation()
    invoke_command("revoke", revoked, "--run-dir", machines.operator)
    refused = start_worker(stdin=subprocess.PIPE)
    refused.communicate(revoked.encode())
    assert refused.returncode == EXIT_REFUSED and "revoked" in machines.read_output("worker")
    start_worker()
    assert wait_for_work(machines)["worker_id"] == worker["worker_id"]
    assert (get_state_directory(machines) / "invitation").stat().st_mode & 0o077 == 0


@pytest.mark.parametrize("is_closed", [False, True], ids=["blocked", "closed"])
def test_unusable_terminal_stops_neither_the_work_nor_the_exit(machines, start_worker, is_closed):
    controller, terminal = (os.fdopen(item, "wb") for item in pty.openpty())
    with controller, terminal:
        termios.tcflow(terminal, termios.TCOOFF)
        # Under `nohup`, the worker would inherit an ignored SIGHUP.
        reset_sighup = functools.partial(signal.signal, signal.SIGHUP, signal.SIG_DFL)
        process = start_worker(machines.invitation, stdout=terminal, preexec_fn=reset_sighup)
        wait_for_work(machines)
        old_files = set((get_state_directory(machines) / CACHE_DIRECTORY).glob("*"))
        if is_closed:
            controller.close()
            wait_for_work(machines)
        process.send_signal(signal.SIGHUP if is_closed else signal.SIGINT)
        assert process.wait(TIMEOUT_SECONDS) == 0
    assert set((get_state_directory(machines) / CACHE_DIRECTORY).glob("*")) - old_files


def test_computing_process_exists_only_within_the_hours(machines, start_worker):
    hour = datetime.datetime.now(datetime.UTC).hour
    command, option = (sys.executable, "-c", TIME_ZONE_PROGRAM), f"--hours={hour}-{(hour + 2) % 24}"
    parent = psutil.Process(start_worker(machines.invitation, option, command=command).pid)
    wait_for_work(machines)
    parent.send_signal(signal.SIGUSR1)
    wait_for_output(machines, f"{hour:02}:00: outside --hours")
    assert not parent.children() and not any("torch" in item.path for item in parent.memory_maps())
    machines.wait_for_status(lambda status: status["workers"][0]["state"] == "offline")
    parent.send_signal(signal.SIGUSR1)
    assert wait_for_work(machines)["strike_count"] == 0
    [child] = parent.children()
    parent.kill()
    with contextlib.suppress(psutil.NoSuchProcess):
        wait_until(lambda: child.status() == psutil.STATUS_ZOMBIE)


def test_worker_pauses_at_its_data_cap_also_after_a_restart(machines, start_worker):
    def read_used_bytes():
        return DataUsage(get_state_directory(machines)).get_used_bytes(datetime.datetime.now())

    def stop_worker(process):
        process.terminate()
        assert process.wait(TIMEOUT_SECONDS) == 0
        return read_used_bytes()

    process = start_worker(machines.invitation)
    wait_for_work(machines)
    counts = [stop_worker(process)]
    for _ in range(2):
        process = start_worker(f"--monthly-gb={1.1 * counts[0] / 1e9 + 0.002}")
        wait_for_output(machines, "-01 00:00: the data cap")
        counts.append(stop_worker(process))
    assert counts[0] < counts[1] == counts[2]


def test_errors_of_the_computing_process_keep_their_exit_status(machines, start_worker):
    """It evicts the worker, so it is the last test with `machines`."""
    arguments = machines.invitation, "--hours=0-24"
    assert start_worker(*arguments, "--device=gpu").wait(TIMEOUT_SECONDS) == 2
    assert "--device: cannot use gpu: no device has" in machines.read_output("worker")
    process = start_worker(*arguments)
    invoke_command("evict", wait_for_work(machines)["worker_id"], machines.operator, "--reason=xyz")
    assert process.wait(TIMEOUT_SECONDS) == EXIT_EVICTED and "xyz" in machines.read_output("worker")
    assert (get_state_directory(machines) / REFUSAL_FILE_NAME).exists()


@pytest.mark.parametrize(("preset", "expected"), [("tiny", "0-15, of the 16"), ("7B", "none, of")])
def test_check_needs_no_invitation_and_lists_the_stages_that_fit(monkeypatch, preset, expected):
    monkeypatch.setattr("stagewise.cli.worker_check.MEASUREMENT_SECONDS", 0.01)
    monkeypatch.setattr("stagewise.worker.device._measure_program_bytes", lambda: 0)
    monkeypatch.setattr("stagewise.worker.device.measure_usable_memory", lambda: 2**31)
    output = invoke_command("worker", "--check", "--device=cpu", "--preset", preset)
    assert "cpu, which passed the conformance test" in output and "GFLOP/s" in output
    assert expected in output and ("GiB of system memory" in output) == (preset != "tiny")

"""A verifier holds a stage only if it can write its ledger and has the memory and the disk."""

import os
import resource
import signal
import sys
import time

import pytest

from stagewise.deployment.run_directory import RunDirectory
from stagewise.storage.blob_id import get_blob_path
from stagewise.storage.files import flush_ledger, read_state
from tests.cluster import invoke_command, run_command
from tests.deployment.machines import Machines, wait_until

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs prlimit")

UNLIMITED = resource.RLIM_INFINITY


def get_node_directory(machines, name):
    return RunDirectory(machines.root / name).get_node_directory(name)


def restart_verifier(machines, name, *options):
    machines.kill_nodes(name)
    machines.start_nodes(name, options=options)


def set_file_size_limit(machines, name, size):
    resource.prlimit(machines.processes[name].pid, resource.RLIMIT_FSIZE, (size, UNLIMITED))


def wait_for_owner(machines, name):
    machines.wait_for_status(lambda status: status["stages"][0]["owner"] == name)
    machines.wait_for_more_steps(2)


def get_owner(status):
    return status["stages"][0]["owner"]


def wait_until_healthy(machines):
    """Each verifier has then stored a later step's record, and reported its capacity."""
    step_count = machines.wait_for_more_steps(2)["committed_step_count"]
    for name in ("verifier-0", "verifier-1", "verifier-2"):
        directory = get_node_directory(machines, name)
        wait_until(lambda path=directory: read_state(path).committed_step_count >= step_count)
    return machines.wait_for_status(lambda status: "verifier-" not in str(status["warnings"]))


def return_stage(machines):
    """Require that verifier-0 can serve again. A stage stays on its substitute until that fails."""
    if (owner := get_owner(wait_until_healthy(machines))) != "verifier-0":
        machines.kill_nodes(owner)
        wait_for_owner(machines, "verifier-0")
        machines.start_nodes(owner)
        wait_until_healthy(machines)


def wait_for_stall(machines, *texts):
    machines.wait_for_status(lambda status: all(text in str(status["stalls"]) for text in texts))


@pytest.fixture
def machines(tmp_path):
    with Machines(tmp_path, 3, "storage.snapshot_interval_steps=100000") as machines:
        machines.start_run()
        for index in range(3):
            machines.start_worker(f"worker-{index}", machines.create_invitation())
        machines.wait_for_more_steps(2)
        wait_for_owner(machines, "verifier-0")
        yield machines


def test_stage_is_served_only_where_it_can_be(machines):
    check_read_only_ledger_header(machines)
    check_unwritable_ledger(machines)
    check_shortage(machines, "--memory-gb=0.3", "of memory for stage 0 and has 300.0 MB")
    check_shortage(machines, "--disk-gb=0.003", "disk")
    check_move_during_a_load(machines)


def check_read_only_ledger_header(machines):
    machines.kill_nodes("verifier-0")
    wait_for_owner(machines, "verifier-1")
    directory = get_node_directory(machines, "verifier-0")
    flush_ledger(directory)
    content = bytearray((directory / "ledger.sqlite").read_bytes())
    content[18] ^= 1
    (directory / "ledger.sqlite").write_bytes(content)
    machines.start_nodes("verifier-0")
    wait_until(lambda: "its write version is 3" in machines.read_output("verifier-0"))
    return_stage(machines)


def check_unwritable_ledger(machines):
    restart_verifier(machines, "verifier-0")
    set_file_size_limit(machines, "verifier-0", 4096)
    wait_until(lambda: "The ledger mirror" in machines.read_output("verifier-0"))
    machines.wait_for_status(lambda status: get_owner(status) != "verifier-0")
    owner = get_owner(machines.wait_for_more_steps(2))
    set_file_size_limit(machines, owner, 4096)
    wait_for_stall(machines, f"{owner} cannot write")
    set_file_size_limit(machines, owner, UNLIMITED)
    assert machines.wait_for_more_steps(2)["stages"][0]["owner"] != "verifier-0"
    set_file_size_limit(machines, "verifier-0", UNLIMITED)
    return_stage(machines)


def check_shortage(machines, option, cause):
    for name in ("verifier-1", "verifier-2"):
        restart_verifier(machines, name, option)
    if "memory" in option:
        machines.wait_for_more_steps(2)
        restart_verifier(machines, "verifier-0", option)
    wait_for_stall(machines, cause)
    assert all(process.poll() is None for process in machines.processes.values())
    restart_verifier(machines, "verifier-2")
    status = machines.wait_for_more_steps(2)
    assert "verifier-2" in (status["stages"][0]["owner"], status["stages"][0]["backup"])
    for name in ("verifier-1", "verifier-0"):
        restart_verifier(machines, name)
        machines.wait_for_more_steps(2)
    return_stage(machines)


def check_move_during_a_load(machines):
    machines.pause_run()
    directory = get_node_directory(machines, "verifier-0")
    state = read_state(get_node_directory(machines, "coordinator-0"))
    machines.kill_nodes("verifier-0")
    snapshot_path = directory / get_blob_path(state.stages[0].snapshot)
    snapshot_path.unlink()
    os.mkfifo(snapshot_path)  # A read of the snapshot never returns.
    machines.start_nodes("verifier-0")
    invoke_command("resume", machines.operator)
    wait_for_stall(machines, "loading the stage's state")
    time.sleep(3)  # The workers connect, and wait for the load.
    machines.processes["verifier-0"].send_signal(signal.SIGSTOP)
    machines.wait_for_more_steps(2)


@pytest.mark.parametrize(
    ("option", "cause"),
    [("--memory-gb=0.3", "of memory for stage 0"), ("--disk-gb=0.001", "of free disk space")],
)
def test_new_verifier_refuses_a_machine_that_is_too_small(tmp_path, option, cause):
    with Machines(tmp_path, 2):
        output = run_command("verifier", tmp_path / "verifier-0", option, expected_status=1).stderr
    assert cause in output and "Use a larger machine" in output and "Traceback" not in output

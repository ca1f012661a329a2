"""`init` on the files of a backup, whose run file the operator may have edited."""

import re
import shutil

import pytest

from tests.cluster import invoke_command
from tests.deployment.machines import Machines, wait_until
from tests.deployment.test_outdated_settings import edit_run_file

KEY = "training.step_count"


@pytest.fixture(scope="module")
def machines(tmp_path_factory):
    with Machines(tmp_path_factory.mktemp("rebuilt"), 1) as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["settings"])
        yield machines


@pytest.fixture
def rebuilt(machines, tmp_path):
    invoke_command("backup", machines.operator, "-o", tmp_path / "backup", "--include-secret")
    shutil.copytree(tmp_path / "backup/credentials", tmp_path / "rebuilt/credentials")
    shutil.copy(tmp_path / "backup/run.toml", tmp_path / "rebuilt")
    return tmp_path / "rebuilt"


def remove_history(directory):
    text = (directory / "run.toml").read_text()
    (directory / "run.toml").write_text(re.sub(r"settings_history = \[[^]]*]", "", text))


def restart_coordinator(machines, rebuilt):
    """Return the status once it leads with the run file of `rebuilt`."""
    machines.kill_nodes("coordinator-0")
    shutil.copy(rebuilt / "bundles/coordinator-0/run.toml", machines.root / "coordinator-0")
    machines.start_nodes("coordinator-0")
    process = machines.processes["coordinator-0"]
    wait_until(lambda: process.poll() or machines.get_status()["leader_unix_time"])
    assert process.poll() is None, machines.read_output("coordinator-0")
    return machines.get_status()


def test_edit_of_a_fixed_key_is_refused(rebuilt):
    edit_run_file(rebuilt, "\nseed = 0", "\nseed = 5")
    assert "training.seed" in invoke_command("init", rebuilt, expected_status=1)


def test_edit_gets_a_new_revision(machines, rebuilt):
    edit_run_file(rebuilt, "\nstep_count = ", "\nstep_count = 1")
    expected = int(f"1{machines.get_status()['settings'][KEY]}")
    invoke_command("init", rebuilt)
    restart_coordinator(machines, rebuilt)
    machines.wait_for_status(lambda status: status["settings"][KEY] == expected)


def test_edit_that_no_ledger_can_check_stops_no_coordinator(machines, rebuilt):
    expected = machines.get_status()["settings"]
    machines.kill_nodes()
    invoke_command("init", rebuilt)
    shutil.rmtree(rebuilt / "bundles")
    edit_run_file(rebuilt, "\nstep_count = ", "\nstep_count = 2")
    assert "was edited" in invoke_command("init", rebuilt, expected_status=1)
    remove_history(rebuilt)
    invoke_command("init", rebuilt)
    machines.start_nodes("verifier-0")
    status = restart_coordinator(machines, rebuilt)
    assert status["settings"] == expected and "do not apply" in str(status["warnings"])

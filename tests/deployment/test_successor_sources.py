"""Backups, copies of the operator's directory and later phases can name different successors."""

import shutil

import pytest

from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.phases.predecessor import read_inheritance
from stagewise.deployment.run_directory import RunDirectory
from stagewise.storage.files import read_state
from tests.cluster import invoke_command
from tests.deployment.machines import Machines
from tests.deployment.test_carried_facts import restore_bundle
from tests.deployment.test_phases import start_phase
from tests.deployment.test_restored_history import restore_deployment, start_worker


def read_run_id(directory):
    return RunDirectory(directory).load_authority().run_id


@pytest.fixture(scope="module")
def machines(tmp_path_factory):
    """`first` ends with `abandoned`, which `started` replaces. That evicts the only worker.

    The backup `early` and the copy `outdated` precede the end. `late` precedes the replacement.
    """
    with Machines(root := tmp_path_factory.mktemp("successors"), 1) as machines:
        first = machines.operator = machines.operator.rename(root / "first")
        machines.start_run()
        worker_id = start_worker(machines, "worker", machines.create_invitation())
        machines.wait_for_more_steps(1)
        machines.pause_run()
        outdated = shutil.copytree(first, root / "outdated")
        invoke_command("backup", outdated, "-o", root / "early/backup")
        options = "--from-run", first, "--keep-workers"
        invoke_command("init", root / "abandoned", *options)
        shutil.copytree(root / "abandoned", root / "abandoned-copy")
        invoke_command("backup", first, "-o", root / "late/backup")
        abandoned_id = read_run_id(root / "abandoned")
        invoke_command("init", root / "started", *options, "--abandon-phase", abandoned_id)
        machines.kill_nodes(*machines.names, "worker")
        start_phase(machines, root / "started")
        invoke_command("evict", worker_id, root / "started")
        machines.kill_nodes()
        shutil.copytree(root / "coordinator-0", root / "started-node")
        machines.operator = first
        yield machines


@pytest.mark.parametrize("source", ["started", "started-node"])
@pytest.mark.parametrize("backup", ["early", "late"])
def test_named_phase_ends_the_run_and_gives_its_evictions(machines, tmp_path, backup, source):
    root = machines.root
    arguments = root / backup / "backup", root / "outdated", tmp_path / "bundle"
    restore_bundle(*arguments, "--evictions-from", root / source)
    state = read_state(tmp_path / "bundle/nodes/verifier-0")
    assert list(state.evictions) == [0]
    assert state.succession.run_id == read_run_id(root / "started")


def test_unidentified_run_with_an_eviction_stops_the_restore(machines, tmp_path):
    root = machines.root
    arguments = root / "early/backup", root / "outdated", tmp_path / "bundle"
    options = "--evictions-from", root / "started-node/nodes"
    assert read_run_id(root / "started") in restore_bundle(*arguments, *options, expected_status=1)


@pytest.mark.parametrize("is_directory_read", [True, False])
def test_restored_ledger_does_not_revive_an_abandoned_phase(machines, tmp_path, is_directory_read):
    root, first = machines.root, machines.operator
    if not is_directory_read:
        machines.operator = first.rename(root / "elsewhere")
    try:
        restore_deployment(machines, root / "late/backup")
        status = machines.wait_for_status(lambda s: s["is_current"] and s["leader_unix_time"])
        assert (read_run_id(root / "started") in str(status["warnings"])) == is_directory_read
        options = "--keep-workers", "--abandon-phase", read_run_id(root / "abandoned")
        command = "init", tmp_path / "next", "--from-run", machines.operator, *options
        assert "started as --workers-from" in invoke_command(*command, expected_status=1)
    finally:
        machines.kill_nodes()
        machines.operator = machines.operator.rename(first)


def test_copy_of_an_abandoned_phase_does_not_start(machines):
    output = invoke_command("start", machines.root / "abandoned-copy", expected_status=1)
    assert "was abandoned" in output


def test_copy_of_an_abandoned_phase_does_not_start_without_its_predecessor(machines):
    hidden = machines.operator.rename(machines.root / "elsewhere")
    copy = machines.root / "abandoned-copy"
    try:
        assert "no longer holds run" in invoke_command("start", copy, expected_status=1)
        assert read_inheritance(RunDirectory(copy), allows_outdated=True)
    finally:
        hidden.rename(machines.operator)


def test_phase_that_another_operator_has_abandoned_does_not_start(machines):
    """The other operator's copy of the ended run's directory has recorded the replacement."""
    hidden = machines.operator.rename(machines.root / "elsewhere")
    (machines.root / "outdated").rename(machines.operator)
    try:
        with pytest.raises(DeploymentError):
            read_inheritance(RunDirectory(machines.root / "abandoned-copy"))
        assert read_inheritance(RunDirectory(machines.root / "abandoned-copy"), True)
    finally:
        machines.operator.rename(machines.root / "outdated")
        hidden.rename(machines.operator)

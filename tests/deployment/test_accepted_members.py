"""A restore, a next phase and a rotation use the verifiers that the ledger has accepted."""

import shutil

import pytest

from stagewise.deployment.access.provisioning import provision_bundles
from stagewise.deployment.backups.restore import _select_members
from stagewise.deployment.members import MEMBERS_FILE_NAME, read_members, store_members
from stagewise.deployment.phases.successor import Successor, store_successor
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.resources import reserve_addresses
from stagewise.storage.files import read_state
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.peers import get_verifier_addresses, select_members
from tests.cluster import invoke_command
from tests.deployment.machines import Machines, is_running, wait_until

NAMES = ["verifier-0", "verifier-1", "verifier-2"]


def restore_members(backup, bundle, output, *options):
    """Return the members after a restore into a new copy of `bundle`."""
    shutil.copytree(bundle, output)
    invoke_command("restore", backup, output, *options)
    (node_directory,) = output.glob("nodes/*")
    cluster = RunDirectory(output).read_config().cluster
    members = select_members(cluster, read_state(node_directory).verifiers)
    return list(get_verifier_addresses(members))


def add_verifier(machines, name):
    (address,) = reserve_addresses([], 1, machines)
    invoke_command("init", machines.operator, "--add-verifier", address)
    machines.replace_disk(name, machines.operator / "bundles" / name)
    machines.start_nodes(name)
    wait_until(lambda: is_running(machines.operator, name))
    invoke_command("configure", machines.operator)


def test_restore_has_the_verifier_that_replaced_another(tmp_path):
    with Machines(tmp_path, 2) as machines:
        operator, backup = machines.operator, tmp_path / "backups/monday"
        bundle = operator / "bundles/verifier-0"
        machines.start_run()
        machines.wait_for_status(lambda status: status["stages"][0]["backup"])
        invoke_command("backup", operator, "-o", backup)
        old_bundle = shutil.copytree(bundle, tmp_path / "old-bundle")
        add_verifier(machines, "verifier-2")
        invoke_command("init", operator, "--remove-verifier=verifier-1")
        invoke_command("configure", operator)
        # This verifier never starts, so it never becomes a member.
        invoke_command("init", operator, "--add-verifier", *reserve_addresses([], 1, machines))
        machines.kill_nodes(*machines.names, "verifier-2")
    expected = ["verifier-0", "verifier-2"]
    assert restore_members(backup, bundle, tmp_path / "current") == expected
    options = "--evictions-from", tmp_path / "coordinator-0"
    assert restore_members(backup, old_bundle, tmp_path / "outdated", *options) == expected
    removed = shutil.copytree(operator / "bundles/verifier-1", tmp_path / "removed")
    assert "was removed" in invoke_command("restore", backup, removed, expected_status=1)


def test_restore_applies_an_accepted_removal_whatever_the_hosts(tmp_path):
    """The added verifier is another machine behind the router of the first one."""
    operator = RunDirectory(tmp_path / "operator")
    invoke_command(
        "init", operator.path, "--preset=tiny", "--coordinator=c:1", "--verifier=a:1,b:1"
    )
    operator.mark_started()
    invoke_command("init", operator.path, "--add-verifier=a:2")
    store_members(operator, accepted := ("a:1", "removed", "a:2"))
    invoke_command("init", operator.path, "--add-verifier=d:1")
    bundle = operator.get_bundle("verifier-0")
    assert _select_members(("a:1", "b:1"), LedgerState(), bundle, NAMES[:1]) == accepted


@pytest.mark.parametrize("has_leader", [True, False])
def test_rotation_includes_a_verifier_that_another_copy_has_added(tmp_path, has_leader):
    with Machines(tmp_path, 2) as machines:
        machines.start_run()
        copy = RunDirectory(shutil.copytree(machines.operator, tmp_path / "copy"))
        add_verifier(machines, "verifier-2")
        invoke_command("init", machines.operator, "--remove-verifier=verifier-1")
        invoke_command("configure", machines.operator)
        if not has_leader:
            machines.kill_nodes("coordinator-0")
        invoke_command("rotate-credentials", copy.path)
        machines.kill_nodes(*machines.names, "verifier-2")
    invoke_command("rotate-credentials", copy.path)
    assert [copy.get_bundle(name).load_any_credentials().generation for name in NAMES] == [2, 0, 2]


def test_init_keeps_a_verifier_that_another_copy_has_added(tmp_path):
    with Machines(tmp_path, 2) as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["stages"][0]["backup"])
        invoke_command("backup", machines.operator, "-o", backup := tmp_path / "backups/monday")
        copy = RunDirectory(shutil.copytree(machines.operator, tmp_path / "copy"))
        add_verifier(machines, "verifier-2")
        invoke_command("init", machines.operator, "--remove-verifier=verifier-1")
        invoke_command("configure", machines.operator)
        invoke_command("rotate-credentials", copy.path)
        invoke_command("init", copy.path)
        machines.kill_nodes(*machines.names, "verifier-2")
    for name in (expected := ["verifier-0", "verifier-2"]):
        output = tmp_path / f"restored-{name}"
        assert restore_members(backup, copy.get_bundle(name).path, output) == expected
    assert list(get_verifier_addresses(copy.read_config().cluster)) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no source shows the change")
@pytest.mark.parametrize("command", ["rotate-credentials", "invite"])
def test_outdated_copy_notices_a_change_while_no_node_answers(tmp_path, command):
    with Machines(tmp_path, 1) as machines:
        (operator := RunDirectory(machines.operator)).mark_started()
        copy = RunDirectory(shutil.copytree(operator.path, tmp_path / "copy"))
        if command == "invite":
            store_successor(operator, Successor("next", str(tmp_path / "next")))
            invoke_command(command, copy.path, expected_status=1)
        else:
            members = *machines.verifier_addresses, *reserve_addresses([], 1, machines)
            store_members(operator, members)
            invoke_command(command, copy.path)
            assert copy.get_bundle("verifier-1").list_credential_names()


def test_provisioning_an_outdated_run_file_keeps_the_confirmed_members(tmp_path):
    operator = RunDirectory(tmp_path)
    invoke_command("init", tmp_path, "--preset=tiny", "--coordinator=c:1", "--verifier=a:1,b:1")
    operator.mark_started()
    store_members(operator, accepted := ("a:1", "removed", "d:1"))
    provision_bundles(operator, operator.read_config())
    assert read_members(operator.get_bundle("verifier-0")) == accepted


def test_resume_waits_for_a_member_that_an_outdated_bundle_lacks(tmp_path):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["settings"])
        invoke_command("backup", machines.operator, "-o", tmp_path / "backup")
        add_verifier(machines, "verifier-1")
        machines.kill_nodes(*machines.names, "verifier-1")
        for name in (*machines.names, "verifier-1"):
            shutil.rmtree(tmp_path / name / "nodes")
        invoke_command("restore", tmp_path / "backup", tmp_path / "verifier-0")
        machines.start_nodes()
        output = invoke_command("resume", machines.operator, expected_status=1)
        assert "verifier-1 does not answer" in output
        assert machines.get_status()["state"] == "paused"
        machines.start_nodes("verifier-1")
        wait_until(lambda: is_running(machines.operator, "verifier-1"))
        assert "Added verifier-1" in invoke_command("resume", machines.operator)


@pytest.fixture(scope="module")
def refused_removal(tmp_path_factory):
    """A running run, whose `configure` has refused to remove verifier-2."""
    with Machines(root := tmp_path_factory.mktemp("refused"), 3) as machines:
        machines.start_run()
        machines.start_worker("worker", machines.create_invitation())
        machines.wait_for_more_steps(1)
        machines.pause_run()
        invoke_command("backup", machines.operator, "-o", root / "earlier/backup")
        machines.kill_nodes("verifier-1")
        machines.wait_for_status(lambda status: status["stages"][0]["backup"] == "verifier-2")
        invoke_command("init", machines.operator, "--remove-verifier=verifier-2")
        assert "only 1" in invoke_command("configure", machines.operator, expected_status=1)
        machines.start_nodes("verifier-1")
        wait_until(lambda: is_running(machines.operator, "verifier-1"))
        yield machines


def test_refused_removal_is_in_no_restore_and_no_backup(refused_removal, tmp_path):
    operator, backup = refused_removal.operator, refused_removal.root / "earlier/backup"
    refused_removal.kill_nodes()
    members = restore_members(backup, operator / "bundles/verifier-0", tmp_path / "restored")
    refused_removal.start_nodes()
    refused_removal.wait_for_status(lambda status: status["is_current"])
    assert members == NAMES
    invoke_command("backup", operator, "-o", tmp_path / "backup")
    cluster = RunDirectory(tmp_path / "backup").read_config().cluster
    assert list(get_verifier_addresses(cluster)) == NAMES


def test_refused_removal_is_not_in_the_next_run(refused_removal, tmp_path):
    invoke_command("init", tmp_path / "next", "--from-run", refused_removal.operator)
    assert sorted(path.name for path in tmp_path.glob("next/bundles/verifier-*")) == NAMES


@pytest.mark.parametrize("has_members_file", [True, False])
def test_rotation_includes_the_verifier_of_a_refused_removal(
    refused_removal, tmp_path, has_members_file
):
    operator = RunDirectory(shutil.copytree(refused_removal.operator, tmp_path / "operator"))
    if not has_members_file:  # As release 0.6.0 left the directory.
        (operator.path / MEMBERS_FILE_NAME).unlink()
    invoke_command("rotate-credentials", operator.path)
    generations = [operator.get_bundle(name).load_any_credentials().generation for name in NAMES]
    assert generations == [1, 1, 1]


def test_coordinator_finds_a_restore_on_the_verifier_of_a_pending_removal(tmp_path):
    with Machines(tmp_path, 3) as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["stages"][0]["backup"])
        invoke_command("backup", machines.operator, "-o", tmp_path / "backups/monday")
        invoke_command("init", machines.operator, "--remove-verifier=verifier-0")
        machines.kill_nodes()
        machines.copy_bundles()
        invoke_command("restore", tmp_path / "backups/monday", tmp_path / "verifier-0")
        machines.start_nodes()
        invoke_command("resume", machines.operator)

"""The operator's directory shows that records are lost, and orders the restores."""

import shutil

import msgspec
import pytest

from stagewise.deployment import control
from stagewise.deployment.ledger.reported_position import (
    read_reported_position,
    store_reported_position,
)
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.records import Epoch, Pause, Restore, Revocation, Rollback
from stagewise.storage.completeness import MISSING_EVIDENCE_PREFIX
from stagewise.storage.files import read_state
from stagewise.storage.receipts import get_operator_position
from tests.cluster import invoke_command
from tests.deployment.machines import Machines
from tests.storage.records import create_commit, create_first_records, create_state


@pytest.fixture
def machines(tmp_path):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["settings"])
        invoke_command("backup", machines.operator, "-o", tmp_path / "backup")
        yield machines


def restore_backup(machines):
    machines.kill_nodes()
    machines.copy_bundles()
    invoke_command("restore", machines.root / "backup", machines.root / "verifier-0")
    machines.start_nodes()
    return machines.wait_for_status(lambda status: status["state"] == "paused")


def test_old_disks_are_noticed_by_the_operators_commands(machines):
    uninformed = shutil.copytree(machines.operator, machines.root / "uninformed")
    machines.kill_nodes()
    for name in machines.names:
        shutil.copytree(machines.root / name, machines.root / "old" / name)
    machines.start_nodes()
    machines.wait_for_status(lambda status: status["leader_unix_time"])
    invoke_command("revoke", machines.create_invitation(), machines.operator)
    machines.kill_nodes()
    for name in machines.names:
        machines.replace_disk(name, machines.root / "old" / name)
    machines.start_nodes()
    operator, machines.operator = machines.operator, uninformed
    machines.wait_for_status(lambda status: status["leader_unix_time"] and status["is_current"])
    machines.operator = operator
    assert "later records" in invoke_command("invitations", operator, expected_status=1)
    assert not machines.get_status()["is_current"]
    machines.wait_for_status(lambda status: "has proof" in str(status["stalls"]))
    assert restore_backup(machines)["leader_unix_time"]


@pytest.mark.parametrize("has_operator_directory", [True, False])
def test_restore_ranks_above_an_earlier_one_whose_clock_was_ahead(machines, has_operator_directory):
    operator, epoch = RunDirectory(machines.operator), 10**14
    position = read_reported_position(operator)
    position = msgspec.structs.replace(position, history_id=epoch, epoch=epoch)
    store_reported_position(operator, position)
    if not has_operator_directory:  # It is on another machine than `restore`.
        machines.operator = machines.operator.rename(machines.root / "elsewhere")
    assert restore_backup(machines)["epoch"] > epoch


def test_restore_that_was_never_resumed_does_not_stop_the_original(machines):
    machines.kill_nodes()
    for name in machines.names:
        shutil.copytree(machines.root / name, machines.root / "original" / name)
    restore_backup(machines)
    machines.kill_nodes()
    for name in machines.names:
        machines.replace_disk(name, machines.root / "original" / name)
    machines.start_nodes()
    status = machines.wait_for_status(lambda s: s["ledger_position"] or "has proof" in str(s))
    assert status["is_current"]


def save_disks(machines, label):
    machines.kill_nodes()
    for name in machines.names:
        shutil.copytree(machines.root / name, machines.root / label / name)
    machines.start_nodes()
    machines.wait_for_status(lambda status: status["ledger_position"])


def start_saved_disks(machines, label):
    """Return once a coordinator leads, without presenting the operator's position."""
    machines.kill_nodes()
    for name in machines.names:
        machines.replace_disk(name, machines.root / label / name)
    machines.start_nodes()
    operator, machines.operator = machines.operator, machines.root / "coordinator-0"
    machines.wait_for_status(lambda status: MISSING_EVIDENCE_PREFIX in str(status["stalls"]))
    control.present_receipt(RunDirectory(machines.operator), allows_outdated=True)
    machines.wait_for_status(lambda status: status["leader_unix_time"] and status["is_current"])
    machines.operator = operator


@pytest.mark.parametrize("command", ["evict", "revoke", "configure"])
def test_lost_change_of_a_paused_restore_is_noticed(machines, command):
    restore_backup(machines)
    arguments = ["--set=training.step_count=99"]
    if command == "evict":
        machines.start_worker("worker", machines.create_invitation())
        arguments = [machines.wait_for_status(lambda s: s["workers"])["workers"][0]["worker_id"]]
        machines.kill_nodes("worker")
    elif command == "revoke":
        arguments = [machines.create_invitation()]
    save_disks(machines, "old")
    invoke_command(command, *arguments, machines.operator)
    start_saved_disks(machines, "old")
    assert not machines.get_status()["is_current"]
    machines.wait_for_status(lambda status: "has proof" in str(status["stalls"]))


@pytest.mark.parametrize("status_timeout_seconds", [control.STATUS_TIMEOUT_SECONDS, 0.0])
@pytest.mark.parametrize("command", ["resume", "evict"])
def test_command_does_not_change_a_ledger_that_lacks_the_position(
    machines, monkeypatch, command, status_timeout_seconds
):
    machines.start_worker("worker", machines.create_invitation())
    worker_id = machines.wait_for_status(lambda s: s["workers"])["workers"][0]["worker_id"]
    machines.kill_nodes("worker")
    machines.pause_run()
    save_disks(machines, "old")
    invoke_command("revoke", machines.create_invitation(), machines.operator)
    start_saved_disks(machines, "old")
    arguments = [worker_id] if command == "evict" else []
    monkeypatch.setattr(control, "STATUS_TIMEOUT_SECONDS", status_timeout_seconds)
    invoke_command(command, *arguments, machines.operator, expected_status=1)
    state = read_state(machines.root / "coordinator-0/nodes/coordinator-0")
    assert state.is_paused and not state.evictions


def test_disks_of_an_earlier_restore_are_noticed(machines):
    restore_backup(machines)
    save_disks(machines, "first")
    restore_backup(machines)
    invoke_command("resume", machines.operator)
    invoke_command("revoke", machines.create_invitation(), machines.operator)
    start_saved_disks(machines, "first")
    assert "later records" in invoke_command("invitations", machines.operator, expected_status=1)
    assert not machines.get_status()["is_current"]
    machines.wait_for_status(lambda status: "has proof" in str(status["stalls"]))
    assert restore_backup(machines)["leader_unix_time"]


def test_bans_that_a_restore_carries_over_give_no_position():
    state = create_state(create_first_records())
    for record in (Restore(0.0), Pause(True), Revocation(("id",)), Epoch(1000, "coordinator-0")):
        state.apply(record)
    assert get_operator_position(state).length == 0


def test_rollback_of_a_restored_run_that_has_trained_has_a_position():
    state = create_state(create_first_records(checkpoint_interval_steps=1, checkpoint_count=9))
    state.apply(Restore(0.0))
    state.apply(Epoch(1000, "coordinator-0"))
    for _ in range(2):
        state.apply(create_commit(state))
    state.apply(Pause(True))
    state.apply(Rollback(1, 0.0))
    assert get_operator_position(state).length == state.length


def test_rollback_of_a_restored_run_that_has_not_trained_has_a_position():
    state = create_state(create_first_records())
    state.apply(create_commit(state))
    for record in (Restore(0.0), Pause(True), Epoch(1000, "coordinator-0"), Rollback(0, 0.0)):
        state.apply(record)
    assert get_operator_position(state).length == state.length

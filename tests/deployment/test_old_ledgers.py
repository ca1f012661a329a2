"""No command takes an old ledger for the current one, and a run never gets a second ledger."""

import json
import shutil
from contextlib import closing

import pytest

from stagewise.protocol.records import Revocation
from stagewise.storage.chain import CHECKPOINT_KEY, CONFIRMED_LENGTH_KEY
from stagewise.storage.entry import create_entry, encode_checked
from stagewise.storage.files import iterate_entries
from stagewise.storage.sqlite_log import LedgerFile
from tests.cluster import invoke_command
from tests.deployment.machines import Machines, wait_until


def set_confirmed_length(file, length):
    file.write_metadata(CONFIRMED_LENGTH_KEY, encode_checked(length), True)
    file.write_metadata(CHECKPOINT_KEY, b"", True)


def open_ledger_file(machines, name):
    return closing(LedgerFile(machines.root / name / "nodes" / name))


def export_step(directory, output_directory, *options):
    invoke_command("export", directory, "-o", output_directory, *options)
    return json.loads((output_directory / "stagewise.json").read_text())["step"]


def wait_for_warning(machines, text):
    return machines.wait_for_status(lambda status: text in " ".join(status["warnings"]))


@pytest.fixture
def machines(tmp_path):
    with Machines(tmp_path, 3) as machines:
        yield machines


def test_old_disks_conflicting_disks_and_lost_disks(machines, tmp_path):
    machines.start_nodes()
    machines.start_worker("worker", machines.create_invitation())
    machines.wait_for_more_steps(3)
    machines.kill_nodes("verifier-1")
    old_disk = shutil.copytree(tmp_path / "verifier-1", tmp_path / "old")
    machines.wait_for_more_steps(3)
    step_count = machines.pause_run()
    machines.kill_nodes()

    check_sole_verifier_with_an_old_disk(machines)
    check_power_loss(machines, step_count)
    check_conflict(machines, old_disk)
    check_loss_of_all_disks(machines)


def check_sole_verifier_with_an_old_disk(machines):
    machines.start_nodes("verifier-1")
    step_count = wait_for_warning(machines, "the ledger on verifier-1")["committed_step_count"]
    assert f"at least {step_count} of" in invoke_command("status", machines.operator)
    output_directory = machines.root / "old-model"
    for directory in (machines.operator, machines.root / "verifier-1"):
        for arguments in (["export", "-o", output_directory], ["evaluate"], ["contributions", 0]):
            output = invoke_command(*arguments, directory, expected_status=1)
            assert f"has {step_count} committed steps, but" in output
    invoke_command("init", machines.root / "new", "--from-run", directory, expected_status=1)
    assert export_step(machines.operator, output_directory, "--step", step_count) == step_count


def check_power_loss(machines, step_count):
    """A verifier syncs its entries, but not their confirmation."""
    for name in ("verifier-0", "verifier-2"):
        with open_ledger_file(machines, name) as file:
            set_confirmed_length(file, 1)
        machines.start_nodes(name)
    status = machines.wait_for_status(lambda status: status["is_current"])
    assert status["committed_step_count"] == step_count
    assert export_step(machines.operator, machines.root / "model") == step_count


def check_conflict(machines, old_disk):
    machines.kill_nodes("verifier-1")
    machines.replace_disk("verifier-1", old_disk)
    with open_ledger_file(machines, "verifier-1") as file:
        length = file.get_length()
        (head,) = iterate_entries(file, length - 1, length)
        file.append(length, [create_entry(length, head.epoch, head.hash, Revocation(())).data])
        set_confirmed_length(file, length + 1)
    forked_disk = shutil.copytree(machines.root / "verifier-1", machines.root / "forked")
    machines.replace_disk("verifier-1", old_disk)
    machines.start_nodes("coordinator-0", "verifier-1")
    machines.wait_for_status(lambda status: status["state"] == "paused")
    machines.kill_nodes("verifier-1")
    machines.replace_disk("verifier-1", forked_disk)
    machines.start_nodes("verifier-1")
    wait_for_warning(machines, "ledger conflict with verifier-1")
    machines.kill_nodes("coordinator-0")
    assert "are in conflict" in invoke_command("status", machines.operator)
    assert "are in conflict" in invoke_command("evaluate", machines.operator, expected_status=1)


def check_loss_of_all_disks(machines):
    machines.kill_nodes()
    machines.copy_bundles()
    machines.start_nodes()
    status = machines.wait_for_status(lambda s: "no reachable node has a" in str(s["stalls"]))
    assert status["epoch"] == 0 and not status["is_current"]


def test_worker_joins_no_ledger_from_a_bundle_that_was_archived_before_the_start(tmp_path):
    with Machines(tmp_path, 1) as machines:
        archive = shutil.copytree(tmp_path / "coordinator-0", tmp_path / "archive")
        machines.start_nodes()
        machines.start_worker("worker", machines.create_invitation())
        machines.wait_for_more_steps(1)
        machines.kill_nodes()
        machines.copy_bundles()
        machines.replace_disk("coordinator-0", archive)
        machines.start_nodes()
        expected = "ledger has lost this worker's enrolment"
        wait_until(lambda: expected in " ".join(machines.read_output("worker").split()))
        assert not machines.get_status()["workers"]


def test_init_assumes_that_an_unreachable_run_with_invitations_has_started(machines):
    invoke_command("init", machines.operator, "--set=model.sequence_length=16")
    machines.create_invitation()
    arguments = ("init", machines.operator, "--set=model.sequence_length=24")
    assert "may have started" in invoke_command(*arguments, expected_status=1)
    shutil.rmtree(machines.operator / "invitations")
    invoke_command(*arguments)

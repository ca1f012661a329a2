"""No command takes an old ledger for the current one, and a run never gets a second ledger."""

import json
import shutil
import time
from contextlib import closing

import pytest

from stagewise.deployment import control
from stagewise.protocol.records import Revocation
from stagewise.storage.chain import CHECKPOINT_KEY, CONFIRMED_LENGTH_KEY
from stagewise.storage.entry import create_entry, encode_checked
from stagewise.storage.files import iterate_entries, read_state
from stagewise.storage.sqlite_log import LedgerFile
from stagewise.verifier.admission import RECEIPT_INTERVAL_SECONDS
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
    machines.start_run()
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
    arguments = (machines.operator, "-o", output_directory, "--step", step_count)
    assert "--allow-outdated" in invoke_command("export", *arguments, expected_status=1)
    options = ("--step", step_count, "--allow-outdated")
    assert export_step(machines.operator, output_directory, *options) == step_count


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


def test_directories_that_were_archived_before_the_start_train_nothing(tmp_path):
    with Machines(tmp_path, 1) as machines:
        archive = shutil.copytree(machines.operator, tmp_path / "archive")
        (archive / "bundles" / "coordinator-0" / "new-run").touch()  # As 0.3.0 wrote it.
        machines.start_run()
        machines.start_worker("worker", invitation := machines.create_invitation())
        machines.wait_for_more_steps(1)
        time.sleep(RECEIPT_INTERVAL_SECONDS)
        machines.wait_for_more_steps(10)  # The worker has read a receipt before the last of these.
        machines.kill_nodes()
        for name in machines.names:
            machines.replace_disk(name, archive / "bundles" / name)
        machines.start_nodes()
        status = machines.wait_for_status(lambda s: "stagewise restore" in str(s["stalls"]))
        assert status["epoch"] == 0 and status["run_id"]
        assert "already started" in invoke_command("start", machines.operator, expected_status=1)
        machines.wait_for_status(lambda status: "a worker has proof" in str(status["stalls"]))
        assert "a worker has proof" in invoke_command("start", archive, expected_status=1)
        assert not any(read_state(path).length for path in tmp_path.glob("*/nodes/*"))

        machines.kill_nodes("worker", *machines.names)
        machines.start_nodes()
        machines.start_worker("worker", invitation)
        machines.wait_for_status(lambda status: "a worker has proof" in str(status["stalls"]))

        machines.kill_nodes("worker", *machines.names)
        (tmp_path / "worker" / "receipt").unlink()
        machines.start_nodes()
        machines.start_worker("worker", invitation)
        invoke_command("start", archive)
        expected = "ledger has lost this worker's enrolment"
        wait_until(lambda: expected in " ".join(machines.read_output("worker").split()))
        assert not machines.get_status()["workers"]


def test_start_from_an_archived_directory_leaves_a_running_run_unchanged(tmp_path):
    with Machines(tmp_path, 1) as machines:
        archive = shutil.copytree(machines.operator, tmp_path / "archive")
        machines.start_run()
        machines.wait_for_status(lambda status: status["settings"])
        machines.pause_run()
        machines.kill_nodes("coordinator-0")
        machines.replace_disk("coordinator-0", archive / "bundles" / "coordinator-0")
        machines.start_nodes("coordinator-0")
        invoke_command("start", archive)
        assert machines.wait_for_status(lambda status: status["state"] == "paused")["epoch"] > 1


def test_init_changes_the_model_only_until_a_start_succeeds(machines, monkeypatch):
    with monkeypatch.context() as context:
        context.setattr(control, "REQUEST_TIMEOUT_SECONDS", 0)
        assert "Start one" in invoke_command("start", machines.operator, expected_status=1)
    machines.create_invitation()
    invoke_command("init", machines.operator, "--set=model.sequence_length=16")
    machines.copy_bundles()
    machines.start_nodes("coordinator-0")
    monkeypatch.setattr(control, "FIRST_EPOCH_TIMEOUT_SECONDS", 0)
    invoke_command("start", machines.operator)
    machines.kill_nodes("coordinator-0")
    arguments = ("init", machines.operator, "--set=model.sequence_length=24")
    assert "was created with 16" in invoke_command(*arguments, expected_status=1)


def test_start_can_be_repeated_until_the_verifiers_have_the_ledger(tmp_path, monkeypatch):
    monkeypatch.setattr(control, "FIRST_EPOCH_TIMEOUT_SECONDS", 0)
    with Machines(tmp_path, 1) as machines:
        machines.start_nodes("coordinator-0")
        assert "when all verifiers run" in invoke_command("start", machines.operator)
        machines.kill_nodes("coordinator-0")
        machines.copy_bundles()
        machines.start_run()
        machines.wait_for_status(lambda status: status["leader_unix_time"])
        assert "already started" in invoke_command("start", machines.operator, expected_status=1)

"""Backups from other directories and histories than the run's own, and terminated commands."""

import shutil
import signal
import subprocess

import pytest

import stagewise
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.resources import reserve_addresses
from tests.cluster import STAGEWISE_COMMAND, invoke_command, run_command
from tests.deployment.machines import Machines
from tests.deployment.test_restored_history import restore_deployment, start_worker


def restore_and_resume(machines, backup, *options):
    restore_deployment(machines, backup)
    machines.wait_for_status(lambda status: status["state"] == "paused")
    invoke_command("resume", machines.operator, *options)


def test_revocation_after_an_older_restore_evicts_no_worker_of_a_newer_backup(tmp_path):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        run = stagewise.Run(machines.operator)
        used, _ = run.create_invitations(2, label="forum")
        machines.wait_for_status(lambda status: status["stages"][0]["owner"])
        start_worker(machines, "first", machines.create_invitation())
        machines.wait_for_more_steps(1)
        invoke_command("backup", machines.operator, "-o", tmp_path / "backups/older")
        start_worker(machines, "honest", used.text)
        invoke_command("backup", machines.operator, "-o", tmp_path / "backups/newer")
        machines.kill_nodes("first", "honest")
        restore_and_resume(machines, tmp_path / "backups/older")
        assert len(run.revoke_invitations(label="forum").revoked_ids) == 2
        restore_and_resume(machines, tmp_path / "backups/newer", "--keep-revoked-workers")
        invoke_command("resume", machines.operator)
        assert run.list_evictions() == []
        assert [item.state for item in run.list_invitations(label="forum")] == ["used", "revoked"]


@pytest.mark.parametrize("command", ["restore", "resume"])
def test_worker_that_joined_and_was_evicted_after_the_backup_is_listed(tmp_path, command):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        start_worker(machines, "first", machines.create_invitation())
        machines.wait_for_more_steps(1)
        invoke_command("backup", machines.operator, "-o", tmp_path / "backup")
        run = stagewise.Run(machines.operator)
        run.evict_worker(start_worker(machines, "newcomer", machines.create_invitation()), "spam")
        if command == "resume":
            run = stagewise.Run(operator := machines.operator.rename(tmp_path / "elsewhere"))
            machines.operator = operator
        restore_and_resume(machines, tmp_path / "backup")
        evictions = {worker.name: worker for worker in run.list_evictions()}
        assert "spam" in invoke_command("status", machines.operator)
    assert evictions["newcomer"].evidence.detail == "spam"


def test_backup_of_a_trial_returns_to_the_deployment_without_derived_settings(tmp_path):
    keys = "verification.min_live_workers", "scheduling.min_workers_per_stage"
    with Machines(tmp_path, 1, f"{keys[0]}=2", f"{keys[1]}=2") as machines:
        machines.start_run()
        for name in ("first", "second"):
            start_worker(machines, name, machines.create_invitation())
        machines.wait_for_more_steps(1)
        machines.kill_nodes("first", "second")
        invoke_command("backup", machines.operator, "-o", tmp_path / "backup")
        step_count = machines.get_status()["committed_step_count"]
        machines.kill_nodes()
        invoke_command("restore", tmp_path / "backup", trial := tmp_path / "trial")
        options = "--workers-per-stage=1", f"--steps={step_count + 1}"
        assert "min_live_workers is 1" in run_command("local", "--run-dir", trial, *options).stdout
        invoke_command("backup", trial, "-o", tmp_path / "trial-backup")
        restore_deployment(machines, tmp_path / "trial-backup")
        status = machines.wait_for_status(lambda status: status["leader_unix_time"])
        assert [status["settings"][key] for key in keys] == [2, 2]


@pytest.fixture(scope="module")
def paused_run(tmp_path_factory):
    with Machines(tmp_path_factory.mktemp("paused"), 1) as machines:
        machines.start_run()
        start_worker(machines, "worker", machines.create_invitation())
        machines.wait_for_more_steps(1)
        machines.pause_run()
        yield machines


def test_backup_refuses_the_bundle_of_a_relay(paused_run, tmp_path):
    operator = RunDirectory(shutil.copytree(paused_run.operator, tmp_path / "operator"))
    invoke_command("init", operator.path, f"--relay={reserve_addresses([], 1, paused_run)[0]}")
    command = "backup", operator.get_bundle("relay-0").path, "-o", tmp_path / "backup"
    assert "detector secrets" in invoke_command(*command, expected_status=1)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGHUP])
@pytest.mark.parametrize("name", ["backup", "export"])
def test_terminated_command_deletes_its_staging_directory(
    paused_run, tmp_path, name, signal_number
):
    def list_staging_directories():
        return [*tmp_path.iterdir(), *paused_run.operator.glob(".staging-*")]

    verifier = paused_run.processes["verifier-0"]
    command = [*STAGEWISE_COMMAND, name, paused_run.operator, "-o", tmp_path / "output"]
    with subprocess.Popen(
        command, preexec_fn=lambda: signal.signal(signal_number, signal.SIG_DFL)
    ) as process:
        while not list_staging_directories():
            assert process.poll() is None
        verifier.send_signal(signal.SIGSTOP)  # The command cannot complete its download.
        process.send_signal(signal_number)
    verifier.send_signal(signal.SIGCONT)
    assert process.returncode and not list_staging_directories()

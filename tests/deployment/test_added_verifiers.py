"""A standby verifier joins a running run, through the real commands."""

import shutil
import signal

from click.testing import CliRunner

from stagewise.cli.main import main
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.resources import reserve_addresses
from tests.cluster import invoke_command
from tests.deployment.machines import Machines, is_running, wait_until


def test_added_verifier_replaces_a_lost_one_without_any_restart(tmp_path):
    with Machines(tmp_path, verifier_count=2) as machines:
        operator = machines.operator
        machines.start_run()
        for index in range(3):
            machines.start_worker(f"worker-{index}", machines.create_invitation())
        machines.wait_for_more_steps(2)
        removal = f"--verifier={machines.verifier_addresses[0]}"
        assert "has 2 verifiers" in invoke_command("init", operator, removal, expected_status=1)

        (address,) = reserve_addresses([], 1, machines)
        invoke_command("init", operator, "--add-verifier", address)
        invoke_command("init", operator, f"--verifier={','.join(machines.verifier_addresses)}")
        invoke_command("init", operator, "--add-verifier", address)
        output = invoke_command("configure", operator, expected_status=1)
        assert "verifier-2 does not answer" in output
        machines.replace_disk("verifier-2", operator / "bundles" / "verifier-2")
        machines.start_nodes("verifier-2")
        wait_until(lambda: is_running(operator, "verifier-2"))
        assert "Added verifier-2" in invoke_command("configure", operator)

        # Each loss leaves a majority only with the new verifier.
        machines.kill_nodes("verifier-1")
        assert machines.wait_for_more_steps(3)["stages"][0]["backup"] == "verifier-2"
        machines.replace_disk("verifier-1", operator / "bundles" / "verifier-1")
        machines.start_nodes("verifier-1")
        machines.wait_for_status(lambda status: "verifier-1" not in str(status["warnings"]))
        assert machines.wait_for_more_steps(3)["stages"][0]["backup"] == "verifier-2"
        machines.kill_nodes("verifier-0")
        status = machines.wait_for_more_steps(3)
        assert all(worker["state"] != "evicted" for worker in status["workers"])
        # This directory's run file still has two verifiers, and one of those is lost.
        invoke_command("export", tmp_path / "coordinator-0", "-o", tmp_path / "model")


def test_backup_from_an_older_run_file_includes_the_added_verifiers(tmp_path):
    with Machines(tmp_path, verifier_count=1) as machines:
        machines.start_run()
        machines.start_worker("worker", machines.create_invitation())
        machines.wait_for_more_steps(2)
        addresses = reserve_addresses([], 2, machines)
        invoke_command("init", machines.operator, "--add-verifier", ",".join(addresses))
        for name in ("verifier-1", "verifier-2"):
            machines.replace_disk(name, machines.operator / "bundles" / name)
            machines.start_nodes(name)
            wait_until(lambda name=name: is_running(machines.operator, name))
        invoke_command("configure", machines.operator, "--set=optimizer.learning_rate=0.001")
        machines.wait_for_more_steps(3)
        machines.pause_run()
        machines.kill_nodes("verifier-0")
        invoke_command("backup", tmp_path / "coordinator-0", "-o", tmp_path / "backup")
    expected = RunDirectory(machines.operator).read_config()
    assert RunDirectory(tmp_path / "backup").read_config() == expected


def test_node_accepts_a_run_file_without_a_verifier_that_never_joined(tmp_path):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["settings"])
        (address,) = reserve_addresses([], 1, machines)
        invoke_command("init", machines.operator, "--add-verifier", address)
        machines.kill_nodes("coordinator-0")
        machines.replace_disk("coordinator-0", machines.operator / "bundles" / "coordinator-0")
        machines.start_nodes("coordinator-0")
        epoch = machines.wait_for_status(lambda status: status["leader_unix_time"])["epoch"]
        invoke_command("init", machines.operator, "--verifier", *machines.verifier_addresses)
        machines.kill_nodes("coordinator-0")
        run_file = machines.operator / "bundles" / "coordinator-0" / "run.toml"
        (tmp_path / "coordinator-0" / "run.toml").write_bytes(run_file.read_bytes())
        machines.start_nodes("coordinator-0")
        process = machines.processes["coordinator-0"]
        machines.wait_for_status(lambda status: process.poll() or status["epoch"] > epoch)
        assert process.poll() is None, machines.read_output("coordinator-0")


def test_verifier_that_prevents_the_first_epoch_can_be_withdrawn(tmp_path, monkeypatch):
    monkeypatch.setattr("stagewise.deployment.control.FIRST_EPOCH_TIMEOUT_SECONDS", 0)
    with Machines(tmp_path, 2) as machines:
        machines.start_nodes("coordinator-0", "verifier-0")
        invoke_command("start", machines.operator)
        machines.wait_for_status(lambda status: "1 of 2 replied" in str(status["stalls"]))
        invoke_command("init", machines.operator, "--verifier", machines.verifier_addresses[0])
        machines.kill_nodes("coordinator-0")
        run_file = machines.operator / "bundles" / "coordinator-0" / "run.toml"
        (tmp_path / "coordinator-0" / "run.toml").write_bytes(run_file.read_bytes())
        machines.start_nodes("coordinator-0")
        assert machines.wait_for_status(lambda status: status["leader_unix_time"])["epoch"] == 1


def test_old_or_empty_disks_from_before_an_addition_find_the_added_verifier(tmp_path):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["settings"])
        machines.kill_nodes()
        for name in machines.names:
            shutil.copytree(tmp_path / name, tmp_path / "old" / name)
        machines.start_nodes()
        (address,) = reserve_addresses([], 1, machines)
        invoke_command("init", machines.operator, "--add-verifier", address)
        machines.replace_disk("verifier-1", machines.operator / "bundles" / "verifier-1")
        machines.start_nodes("verifier-1")
        wait_until(lambda: is_running(machines.operator, "verifier-1"))
        machines.wait_for_status(lambda status: status["leader_unix_time"])
        invoke_command("configure", machines.operator, "--set=optimizer.learning_rate=0.001")
        invoke_command("pause", machines.operator)
        for is_empty in (False, True):
            machines.kill_nodes()
            for name in machines.names:
                machines.replace_disk(name, tmp_path / "old" / name)
                if is_empty:
                    shutil.rmtree(tmp_path / name / "nodes")
            machines.start_nodes()
            status = machines.wait_for_status(lambda status: status["leader_unix_time"])
            assert status["settings"]["optimizer.learning_rate"] == 0.001


def test_backup_is_restored_into_a_verifier_that_only_its_own_run_file_names(tmp_path):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["settings"])
        invoke_command("backup", machines.operator, "-o", tmp_path / "backup")
        machines.kill_nodes()
        machines.copy_bundles()
        (address,) = reserve_addresses([], 1, machines)
        invoke_command("init", machines.operator, "--add-verifier", address)
        machines.replace_disk("verifier-1", machines.operator / "bundles/verifier-1")
        invoke_command("restore", tmp_path / "backup", tmp_path / "verifier-1")
        machines.start_nodes(*machines.names, "verifier-1")
        machines.wait_for_status(lambda status: "verifier-1" in str(status["stages"]))


def test_later_verifier_that_missed_a_restore_blocks_no_election(tmp_path):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["settings"])
        invoke_command("backup", machines.operator, "-o", tmp_path / "backup")
        (address,) = reserve_addresses([], 1, machines)
        later = shutil.copytree(machines.operator, tmp_path / "later")
        invoke_command("init", later, "--add-verifier", address)
        machines.replace_disk("verifier-1", later / "bundles/verifier-1")
        machines.start_nodes("verifier-1")
        wait_until(lambda: CliRunner().invoke(main, ["configure", str(later)]).exit_code == 0)
        machines.kill_nodes()
        for name in machines.names:
            shutil.rmtree(tmp_path / name / "nodes")
        invoke_command("restore", tmp_path / "backup", tmp_path / "verifier-0")
        machines.processes["verifier-1"].send_signal(signal.SIGSTOP)
        machines.start_nodes()
        machines.wait_for_status(lambda status: status["state"] == "paused")
        machines.kill_nodes()
        machines.processes["verifier-1"].send_signal(signal.SIGCONT)
        machines.start_nodes()
        status = machines.wait_for_status(
            lambda status: status["leader_unix_time"] or "differ" in str(status["stalls"])
        )
        assert status["state"] == "paused"

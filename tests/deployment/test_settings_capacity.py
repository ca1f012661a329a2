"""Settings from a run file get the capacity check of `stagewise configure`."""

import shutil

from stagewise.launcher.resources import reserve_addresses
from tests.cluster import create_overrides, invoke_command, run_command
from tests.deployment.machines import Machines, wait_until

COUNT_KEY = "storage.checkpoint_count"


def test_leader_keeps_its_settings_if_those_of_init_exceed_a_disk(tmp_path):
    with Machines(
        tmp_path, 2, f"{COUNT_KEY}=2", "storage.checkpoint_interval_steps=10"
    ) as machines:

        def restart_with_checkpoint_count(count):
            machines.kill_nodes("coordinator-0")
            invoke_command("init", machines.operator, f"--set={COUNT_KEY}={count}")
            run_file = machines.operator / "bundles/coordinator-0/run.toml"
            shutil.copy(run_file, tmp_path / "coordinator-0")
            machines.start_nodes("coordinator-0")
            return machines.wait_for_more_steps(2)

        machines.start_nodes("verifier-0", "verifier-1", options=["--disk-gb=0.2"])
        machines.start_nodes("coordinator-0")
        invoke_command("start", machines.operator)
        machines.start_worker("worker", machines.create_invitation())
        machines.wait_for_more_steps(1)
        status = restart_with_checkpoint_count(5000)
        assert status["settings"][COUNT_KEY] == 2
        assert any("free disk space" in warning for warning in status["warnings"])
        invoke_command("configure", machines.operator, f"--set={COUNT_KEY}=3")
        assert "do not apply" not in str(machines.wait_for_more_steps(1)["warnings"])
        assert restart_with_checkpoint_count(4)["settings"][COUNT_KEY] == 4


def test_status_has_the_settings_in_force_until_those_of_init_fit(tmp_path):
    with Machines(
        tmp_path, 2, f"{COUNT_KEY}=2", "storage.checkpoint_interval_steps=100"
    ) as machines:
        machines.start_nodes("verifier-0", "verifier-1", options=["--disk-gb=0.2"])
        machines.start_nodes("coordinator-0")
        invoke_command("start", machines.operator)
        machines.start_worker("worker", machines.create_invitation())
        old_step_count = machines.wait_for_more_steps(1)["target_step_count"]
        machines.kill_nodes("coordinator-0")
        overrides = f"--set={COUNT_KEY}=1000", "--set=training.step_count=200000"
        invoke_command("init", machines.operator, *overrides)
        run_file = machines.operator / "bundles/coordinator-0/run.toml"
        shutil.copy(run_file, tmp_path / "coordinator-0")
        machines.start_nodes("coordinator-0")
        status = machines.wait_for_more_steps(2)
        assert (status["settings"][COUNT_KEY], status["target_step_count"]) == (2, old_step_count)

        machines.kill_nodes("coordinator-0")
        status = machines.wait_for_status(lambda s: s["state"] == "stopped" and s["is_current"])
        assert status["target_step_count"] == old_step_count
        assert any("training.step_count" in warning for warning in status["warnings"])

        machines.start_nodes("coordinator-0")
        machines.kill_nodes("verifier-0", "verifier-1")
        machines.start_nodes("verifier-0", "verifier-1")
        status = machines.wait_for_status(lambda s: s["settings"].get(COUNT_KEY) == 1000)
        assert status["target_step_count"] == 200_000
        assert "do not apply" not in str(machines.wait_for_more_steps(2)["warnings"])


def test_verifier_can_be_added_while_settings_wait_for_capacity(tmp_path):
    with Machines(
        tmp_path, 2, f"{COUNT_KEY}=2", "storage.checkpoint_interval_steps=10"
    ) as machines:
        machines.start_nodes("verifier-0", "verifier-1", options=["--disk-gb=0.2"])
        machines.start_nodes("coordinator-0")
        invoke_command("start", machines.operator)
        machines.start_worker("worker", machines.create_invitation())
        machines.wait_for_more_steps(1)
        machines.kill_nodes("coordinator-0")
        invoke_command("init", machines.operator, f"--set={COUNT_KEY}=5000")
        bundles = machines.operator / "bundles"
        shutil.copy(bundles / "coordinator-0/run.toml", tmp_path / "coordinator-0")
        machines.start_nodes("coordinator-0")
        machines.wait_for_status(lambda status: "do not apply" in str(status["warnings"]))
        (address,) = reserve_addresses([], 1, machines)
        invoke_command("init", machines.operator, f"--add-verifier={address}")
        machines.replace_disk("verifier-2", bundles / "verifier-2")
        machines.start_nodes("verifier-2", options=["--disk-gb=0.2"])

        def add_verifier():
            output = invoke_command("configure", machines.operator, expected_status=1)
            assert "verifier-2" in output
            return "Added verifier-2" in output

        wait_until(add_verifier)
        machines.wait_for_status(lambda status: "do not apply" in str(status["warnings"]))
        (address,) = reserve_addresses([], 1, machines)
        invoke_command("init", machines.operator, f"--add-verifier={address}")
        options = f"--set={COUNT_KEY}=3"
        output = invoke_command("configure", machines.operator, options, expected_status=1)
        assert "applies from step" in output


def test_local_refuses_settings_that_exceed_the_disk(tmp_path):
    command = "local", "--run-dir", tmp_path
    run_command(*command, *(f"--set={item}" for item in create_overrides(1, stage_count=1)))
    options = f"--steps={10**12}", f"--set={COUNT_KEY}={10**9}"
    assert "free disk space" in run_command(*command, *options, expected_status=1).stderr
    assert "2 steps committed" in run_command(*command, "--steps=2").stdout

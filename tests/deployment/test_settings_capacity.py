"""Settings from a run file get the capacity check of `stagewise configure`."""

import shutil

from tests.cluster import create_overrides, invoke_command, run_command
from tests.deployment.machines import Machines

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

        machines.kill_nodes("verifier-0", "verifier-1")
        machines.start_nodes("verifier-0", "verifier-1")
        status = machines.wait_for_status(lambda s: s["settings"][COUNT_KEY] == 1000)
        assert status["target_step_count"] == 200_000
        assert "do not apply" not in str(machines.wait_for_more_steps(2)["warnings"])


def test_local_refuses_settings_that_exceed_the_disk(tmp_path):
    command = "local", "--run-dir", tmp_path
    run_command(*command, *(f"--set={item}" for item in create_overrides(1, stage_count=1)))
    options = f"--steps={10**12}", f"--set={COUNT_KEY}={10**9}"
    assert "free disk space" in run_command(*command, *options, expected_status=1).stderr
    assert "2 steps committed" in run_command(*command, "--steps=2").stdout

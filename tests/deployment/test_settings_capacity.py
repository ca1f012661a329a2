"""Settings from a run file get the capacity check of `stagewise configure`."""

import shutil

import pytest

from tests.cluster import invoke_command
from tests.deployment.machines import Machines

COUNT_KEY = "storage.checkpoint_count"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only configure checks capacity")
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

"""A replaced verifier that still runs stores nothing in the name of its successor."""

import shutil

from stagewise.launcher.resources import reserve_addresses
from stagewise.storage.files import read_state
from tests.cluster import invoke_command
from tests.deployment.machines import Machines


def test_owner_with_the_old_address_of_its_backup_commits_only_with_the_successor(tmp_path):
    with Machines(tmp_path, 2) as machines:
        machines.start_run()
        machines.start_worker("worker", machines.create_invitation())
        machines.wait_for_more_steps(2)
        machines.kill_nodes("coordinator-0")
        addresses = [machines.verifier_addresses[0], *reserve_addresses([], 1, machines)]
        invoke_command("init", machines.operator, f"--verifier={','.join(addresses)}")
        bundles = machines.operator / "bundles"
        machines.replace_disk("verifier-new", bundles / "verifier-1")
        shutil.copy(bundles / "coordinator-0/run.toml", tmp_path / "coordinator-0")
        machines.start_nodes("coordinator-0", "verifier-new")
        machines.wait_for_status(lambda s: s["is_current"] and s["stages"][0]["backup"])
        machines.wait_for_more_steps(20)
        machines.pause_run()
        stage = read_state(tmp_path / "coordinator-0/nodes/coordinator-0").stages[0]
        stored = {path.name for path in tmp_path.glob("verifier-new/nodes/*/blobs/*")}
        assert stored >= set(stage.blob_ids)

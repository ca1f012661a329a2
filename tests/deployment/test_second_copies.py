"""`status` and `audit` report the retained files that a verifier lacks, and a removal waits."""

from stagewise.deployment.ledger.stored_status import read_longest_ledger
from stagewise.deployment.run_directory import RunDirectory
from stagewise.storage.blob_id import is_blob_intact
from tests.cluster import invoke_command
from tests.deployment.machines import Machines, wait_until


def test_missing_copies_of_a_retained_step_are_reported(tmp_path):
    retention = ["storage.checkpoint_interval_steps=2", "storage.checkpoint_count=1000"]
    with Machines(tmp_path, 2, *retention, "storage.snapshot_interval_steps=4") as machines:
        machines.start_run()
        machines.start_worker("worker", machines.create_invitation())
        machines.wait_for_more_steps(12)
        machines.pause_run()
        machines.wait_for_status(lambda status: "second copy" not in str(status["warnings"]))
        state = read_longest_ledger(RunDirectory(tmp_path / "verifier-0"))[1]
        machines.kill_nodes("verifier-1")
        warning = "no second copy: verifier-1 has not confirmed all files of stage 0"
        machines.wait_for_status(lambda status: warning in status["warnings"])
        for path in tmp_path.glob(f"*/nodes/*/blobs/{state.checkpoints[2][0].updates[0]}"):
            path.unlink()
        assert "lacks" in invoke_command("audit", tmp_path / "verifier-1", expected_status=1)
        machines.start_nodes("verifier-1")
        loss = "step 2 of stage 0 has a file that is missing on verifier-0 and verifier-1"
        machines.wait_for_status(lambda status: {loss, warning} <= set(status["warnings"]))


def get_holders(status):
    return [status["stages"][0][key] for key in ("owner", "backup")]


def list_intact_blobs(directory):
    paths = directory.glob("nodes/*/blobs/*-*")
    return {path.name for path in paths if is_blob_intact(path.name, path.read_bytes())}


def test_removal_waits_for_the_copies_that_a_substitute_has_deleted_or_a_disk_has_damaged(tmp_path):
    with Machines(tmp_path, 3, "storage.snapshot_interval_steps=4") as machines:
        machines.start_run()
        invoke_command("checkpoint", "pin", 2, machines.operator)
        machines.start_worker("worker", machines.create_invitation())
        machines.wait_for_more_steps(3)
        machines.kill_nodes("verifier-0")
        machines.wait_for_status(lambda status: "verifier-0" not in get_holders(status))
        machines.wait_for_more_steps(12)
        machines.pause_run()
        machines.start_nodes("verifier-0")
        machines.wait_for_status(lambda status: "verifier-0" not in str(status["warnings"]))
        machines.kill_nodes("verifier-2")  # The substitute loses its copy only if it fails.
        machines.wait_for_status(lambda status: get_holders(status) == ["verifier-1", "verifier-0"])
        machines.start_nodes("verifier-2")
        state = read_longest_ledger(RunDirectory(tmp_path / "verifier-1"))[1]
        pinned_id = state.checkpoints[2][0].updates[0]
        wait_until(lambda: not list(tmp_path.glob(f"verifier-2/nodes/*/blobs/{pinned_id}")))
        (damaged_path,) = tmp_path.glob(f"verifier-1/nodes/*/blobs/{pinned_id}")
        damaged_path.write_bytes(bytes(damaged_path.stat().st_size))

        invoke_command("init", machines.operator, "--remove-verifier=verifier-0")
        assert "Removed verifier-0" in invoke_command("configure", machines.operator)
        machines.kill_nodes()
        for name in ("verifier-1", "verifier-2"):
            assert list_intact_blobs(tmp_path / name) >= state.get_live_blobs()

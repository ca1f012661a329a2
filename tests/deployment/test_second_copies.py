"""`status` and `audit` report the retained files that a verifier lacks."""

from stagewise.deployment.ledger.stored_status import read_longest_ledger
from stagewise.deployment.run_directory import RunDirectory
from tests.cluster import invoke_command
from tests.deployment.machines import Machines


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

"""A backup whose first attempt fails copies a later step."""

from stagewise.deployment.backups import backup
from stagewise.storage.errors import BlobUnavailableError
from stagewise.storage.files import read_state
from tests.cluster import invoke_command
from tests.deployment.machines import Machines


def test_backup_keeps_no_blob_of_a_failed_attempt(tmp_path, monkeypatch):
    transfer_blobs = backup.transfer_blobs

    async def fail_after_transfer(*arguments):
        await transfer_blobs(*arguments)
        monkeypatch.setattr(backup, "transfer_blobs", transfer_blobs)
        raise BlobUnavailableError("a blob is deleted")

    def train_more_steps(run_directory):
        invoke_command("resume", machines.operator)
        machines.wait_for_more_steps(2)
        machines.pause_run()

    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        machines.start_worker("worker", machines.create_invitation())
        machines.wait_for_more_steps(1)
        machines.pause_run()
        monkeypatch.setattr(backup, "transfer_blobs", fail_after_transfer)
        monkeypatch.setattr(backup, "suspend_verifier_collection", train_more_steps)
        invoke_command("backup", machines.operator, "-o", output := tmp_path / "backup")
    expected_names = set(map(str, read_state(output).get_current_blobs(0)))
    assert {path.name for path in output.glob("blobs/*")} == expected_names

"""`backup` of a run while it trains, and `restore` after the loss of every disk."""

import asyncio
import json
import shutil

import pytest

from stagewise.deployment.backups import local_copy, restore
from stagewise.deployment.ledger.quorum_read import read_current_state
from stagewise.deployment.run_directory import RunDirectory
from stagewise.deployment.transfers.blob_transfer import transfer_blobs
from stagewise.storage.blobs import BlobStore
from stagewise.storage.files import read_blob, read_state
from stagewise.verifier.node import DISK_CHECK_SECONDS
from tests.cluster import invoke_command, run_command, start_cluster
from tests.deployment.machines import Machines, wait_until


def delay_first_download(machines, monkeypatch):
    """Emulate a slow link: the verifiers collect the garbage of a later step in the meantime."""
    replicate_blobs = BlobStore.replicate_blobs

    def wait_for_collection():
        machines.wait_for_more_steps(4)
        later_blob_id = read_current_state(RunDirectory(machines.operator)).get_current_blobs(0)[-1]
        wait_until(lambda: not any(machines.root.glob(f"verifier-*/nodes/*/blobs/{later_blob_id}")))

    async def replicate_late(*arguments):
        monkeypatch.undo()
        await asyncio.to_thread(wait_for_collection)
        await replicate_blobs(*arguments)
        completed.append(True)

    completed = []
    monkeypatch.setattr(BlobStore, "replicate_blobs", replicate_late)
    return completed


def test_backup_succeeds_if_garbage_collection_precedes_every_lease(tmp_path, monkeypatch):
    async def transfer_after_collection(*arguments):
        await asyncio.to_thread(machines.wait_for_more_steps, 4)
        await asyncio.sleep(2 * DISK_CHECK_SECONDS)
        await transfer_blobs(*arguments)

    with Machines(tmp_path, 2, "storage.snapshot_interval_steps=2") as machines:
        machines.start_run()
        machines.start_worker("worker", machines.create_invitation())
        reported_count = machines.wait_for_more_steps(3)["committed_step_count"]
        monkeypatch.setattr(
            "stagewise.deployment.backups.backup.transfer_blobs", transfer_after_collection
        )
        invoke_command("backup", machines.operator, "-o", tmp_path / "backup")
        state = read_state(tmp_path / "backup")
        assert state.committed_step_count >= reported_count
        assert all(read_blob(tmp_path / "backup", key) for key in state.get_current_blobs(0))
        detector_pattern = f"verifier-*/nodes/*/blobs/{state.detectors[0]}"
        wait_until(lambda: not any(tmp_path.glob(detector_pattern)))


def test_deployment_continues_from_a_slow_backup_of_a_live_run(tmp_path, monkeypatch):
    backup, bundle = tmp_path / "backup", tmp_path / "verifier-1"
    with Machines(tmp_path, 2, "storage.snapshot_interval_steps=2") as machines:
        machines.start_run()
        evicted_invitation = machines.create_invitation()
        machines.start_worker("evicted", evicted_invitation)
        machines.wait_for_status(lambda status: status["workers"])
        invoke_command("evict", 0, machines.operator)
        machines.start_worker("early", machines.create_invitation())
        reported_count = machines.wait_for_more_steps(3)["committed_step_count"]
        completed = delay_first_download(machines, monkeypatch)
        invoke_command("backup", machines.operator, "-o", backup, "--include-secret")
        saved = read_state(backup)
        assert completed and saved.committed_step_count >= reported_count
        assert backup.stat().st_mode & 0o077 == 0
        machines.start_worker("late", machines.create_invitation())
        machines.wait_for_status(lambda status: status["stages"][0]["live_worker_count"] == 2)

        assert "has a ledger" in invoke_command("restore", backup, bundle, expected_status=1)
        machines.kill_nodes("coordinator-0", "verifier-1")
        shutil.rmtree(bundle / "nodes")
        output = invoke_command("restore", backup, bundle, expected_status=1)
        assert "verifier-0 is running with a ledger" in output

        machines.kill_nodes()
        shutil.rmtree(machines.operator)
        shutil.copytree(backup / "credentials", machines.operator / "credentials")
        shutil.copy(backup / "run.toml", machines.operator)
        invoke_command("init", machines.operator)
        machines.copy_bundles()
        output = invoke_command("restore", backup, bundle, "--paused")
        assert f"first {saved.length:,} records" in output and "evicted later" in output
        assert "stagewise local" not in output
        machines.start_nodes()
        machines.wait_for_status(lambda status: status["state"] == "paused")
        restored = read_current_state(RunDirectory(machines.operator))
        for field_name in ("stages", "detectors", "next_sample_id", "retry_counts", "evictions"):
            assert getattr(restored, field_name) == getattr(saved, field_name)
        invoke_command("resume", machines.operator)
        machines.wait_for_status(lambda status: status["stages"][0]["live_worker_count"] == 2)
        status = machines.wait_for_more_steps(3)
        assert [worker["state"] == "evicted" for worker in status["workers"]] == [
            True,
            False,
            False,
        ]
        machines.pause_run()
        assert "1 of 1 stages rebuilt" in invoke_command("audit", tmp_path / "verifier-0")


@pytest.fixture(scope="module")
def local_backup(tmp_path_factory):
    directory = tmp_path_factory.mktemp("local")
    overrides = ["storage.snapshot_interval_steps=2", "storage.checkpoint_interval_steps=2"]
    with start_cluster(directory / "run", overrides=overrides, stage_count=2) as cluster:
        cluster.wait_for_steps(5)
        invoke_command("backup", directory / "run", "-o", directory / "backup")
        for name in cluster.nodes:
            cluster.stop_node(name)
        yield directory / "backup"  # The cluster keeps the run's ports reserved.


def test_local_run_resumes_in_a_new_directory(local_backup, tmp_path):
    step_count = json.loads((local_backup / "backup.json").read_text())["committed_step_count"]
    assert "stagewise local" in invoke_command("restore", local_backup, tmp_path)
    assert f"{step_count} committed steps" in invoke_command("audit", tmp_path)
    run_command("local", "--run-dir", tmp_path, "--steps", step_count + 2)
    assert f"{step_count + 2} committed steps" in invoke_command("audit", tmp_path)
    assert "not empty" in invoke_command("backup", tmp_path, "-o", local_backup, expected_status=1)


@pytest.mark.parametrize("pattern", ["blobs/*", "ledger.sqlite", "backup.json"])
def test_truncated_backup_restores_no_ledger(local_backup, tmp_path, pattern):
    path = next(shutil.copytree(local_backup, tmp_path / "backup").glob(pattern))
    path.write_bytes(path.read_bytes()[: path.stat().st_size // 2])
    output = invoke_command("restore", tmp_path / "backup", tmp_path / "run", expected_status=1)
    assert str(tmp_path / "backup") in output and not RunDirectory(tmp_path / "run").has_ledger()
    invoke_command("restore", local_backup, tmp_path / "run")


def test_restore_that_is_killed_in_its_first_write_can_be_repeated(
    local_backup, tmp_path, monkeypatch
):
    def leave_temporary_file(path, content):
        path.with_name(".0123456789abcdef.tmp").touch()
        raise SystemExit(9)

    with monkeypatch.context() as patch:
        patch.setattr(local_copy, "replace_file", leave_temporary_file)
        invoke_command("restore", local_backup, tmp_path / "run", expected_status=9)
    invoke_command("restore", local_backup, tmp_path / "run")
    assert RunDirectory(tmp_path / "run").read_copy_id()


@pytest.mark.parametrize(
    ("module", "function_name"), [(local_copy, "write_node_credentials"), (restore, "write_ledger")]
)
def test_interrupted_restore_can_be_repeated(
    local_backup, tmp_path, monkeypatch, module, function_name
):
    def call_and_exit(*arguments, function=getattr(module, function_name)):  # noqa: B008
        function(*arguments)
        raise SystemExit(9)

    with monkeypatch.context() as patch:
        patch.setattr(module, function_name, call_and_exit)
        invoke_command("restore", local_backup, tmp_path / "run", expected_status=9)
    invoke_command("restore", local_backup, tmp_path / "run")
    assert "2 of 2 stages rebuilt" in invoke_command("audit", tmp_path / "run")
    output = invoke_command("restore", local_backup, tmp_path / "run", expected_status=1)
    assert "has a ledger" in output

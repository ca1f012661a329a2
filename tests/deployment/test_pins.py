"""`stagewise checkpoint`, on real processes."""

import errno
import json
import shutil
import sys

import pytest

from stagewise.deployment.ledger.quorum_read import read_current_state
from stagewise.deployment.run_directory import RunDirectory
from stagewise.storage.files import read_state
from tests.cluster import invoke_command, run_command, start_cluster
from tests.deployment.machines import Machines, wait_until

RETENTION = [
    "storage.snapshot_interval_steps=4",
    "storage.checkpoint_interval_steps=4",
    "storage.checkpoint_count=1",
]


def export_weights(directory, output, step):
    shutil.rmtree(output, ignore_errors=True)
    invoke_command("export", directory, "-o", output, "--step", step)
    return [path.read_bytes() for path in sorted(output.glob("*.safetensors"))]


def test_pin_outlasts_retention_rollback_lost_machines_and_a_restore(tmp_path):
    def pin_step(step, expected_status=0):
        return invoke_command("checkpoint", "pin", step, operator, expected_status=expected_status)

    def export_pins():
        return [export_weights(operator, tmp_path / "model", step) for step in (3, 7)]

    def wait_for_copies(*names):
        blobs = read_current_state(RunDirectory(operator)).get_pinned_blobs().values()
        paths = [f"{name}/nodes/{name}/blobs/{key}" for name in names for x in blobs for key in x]
        wait_until(lambda: all((tmp_path / path).exists() for path in paths))

    with Machines(tmp_path, 3, *RETENTION) as machines:
        operator = machines.operator
        machines.start_run()
        assert "not reached yet" in pin_step(3) and "not reached yet" in pin_step(7)
        machines.start_worker("worker", machines.create_invitation())
        machines.wait_for_more_steps(16)
        assert "neither among the retained" in pin_step(5, 1) + pin_step(100_001, 1)
        assert "Step 7 is pinned." in pin_step(7)
        expected = export_pins()

        invoke_command("rollback", operator, "--step=3", "--yes")
        assert machines.wait_for_more_steps(12)["pinned_steps"] == [3, 7]
        assert "7  pinned, from before a rollback" in invoke_command("checkpoint", "list", operator)
        assert "Unpin it first" in pin_step(7, 1)
        output = invoke_command("rollback", operator, "--step=7", "--yes", expected_status=1)
        assert "cannot return" in output

        # Both original holders lose their disks, one after the other.
        for lost, holders in ((0, (1, 2)), (1, (0, 2))):
            machines.kill_nodes(name := f"verifier-{lost}")
            machines.replace_disk(name, operator / "bundles" / name)
            machines.wait_for_more_steps(5)
            wait_for_copies(*(f"verifier-{index}" for index in holders))
            machines.start_nodes(name)
            machines.wait_for_more_steps(5)
        assert export_pins() == expected

        invoke_command("backup", operator, "-o", tmp_path / "backup")
        machines.kill_nodes()
        machines.copy_bundles()
        invoke_command("restore", tmp_path / "backup", tmp_path / "verifier-2")
        machines.start_nodes()
        machines.wait_for_status(lambda status: status["state"] == "paused")
        invoke_command("resume", operator)
        machines.wait_for_more_steps(10)
        assert export_pins() == expected

        blob_id = read_current_state(RunDirectory(operator)).get_pinned_blobs()[7][-1]
        invoke_command("checkpoint", "unpin", 7, operator, expected_status=1)
        invoke_command("checkpoint", "unpin", 7, operator, "--yes")
        wait_until(lambda: not any(tmp_path.glob(f"verifier-*/nodes/*/blobs/{blob_id}")))


def test_stopped_local_run_is_pinned_and_a_lost_pin_blocks_no_backup(tmp_path, caplog, monkeypatch):
    run, backup, copy = tmp_path / "run", tmp_path / "backup", tmp_path / "copy"
    with start_cluster(run, overrides=RETENTION, stage_count=2, steps=3) as cluster:
        cluster.wait_until_finished()
    for step in (0, 3):
        assert "is pinned." in run_command("checkpoint", "pin", step, run).stdout
    run_command("local", "--run-dir", run, "--steps", 14)
    state = read_current_state(RunDirectory(run))
    for path in run.glob(f"nodes/*/blobs/{state.get_pinned_blobs()[3][-1]}"):
        path.unlink()
    assert "pinned step 3" in invoke_command("backup", run, "-o", backup, expected_status=1)
    invoke_command("backup", run, "-o", backup, "--allow-outdated")
    assert "omits the pinned step 3" in caplog.text
    assert json.loads((backup / "backup.json").read_text())["committed_step_count"] == 14
    invoke_command("restore", backup, copy)
    assert "14 committed steps" in invoke_command("audit", copy)
    assert invoke_command("checkpoint", "list", copy).split()[:3] == ["0", "pinned", "14"]
    assert export_weights(copy, tmp_path / "model", 0) == export_weights(run, tmp_path / "model", 0)

    # A pinned step can also be damaged in the backup.
    (backup / "blobs" / state.get_pinned_blobs()[0][-1]).write_bytes(b"damaged")
    copy = tmp_path / "second-copy"
    assert "pinned step 0" in invoke_command("restore", backup, copy, expected_status=1)
    output = invoke_command("restore", backup, copy, "--allow-outdated")
    assert "omits the damaged pinned step 0" in output
    assert not read_current_state(RunDirectory(copy)).pinned_steps
    assert "14 committed steps" in invoke_command("audit", copy)
    assert export_weights(copy, tmp_path / "model", 14) == export_weights(
        run, tmp_path / "model", 14
    )
    if sys.platform == "linux":
        blob_path = backup / "blobs" / state.get_pinned_blobs()[0][-1]

        def fail_pin_write(source, destination, copyfile=shutil.copyfile, **options):
            if source == blob_path:
                raise OSError(errno.EIO, "the destination has failed")
            return copyfile(source, destination, **options)

        command = "restore", backup, tmp_path / "copy-after-eio", "--allow-outdated"
        with monkeypatch.context() as patch:
            patch.setattr(shutil, "copyfile", fail_pin_write)
            assert "destination has failed" in invoke_command(*command, expected_status=1)
        blob_path.unlink()
        blob_path.symlink_to("/proc/self/mem")  # A read at offset 0 fails with EIO.
        assert "omits the damaged pinned step 0" in invoke_command(*command)
        assert f"cannot read {blob_path}" in caplog.text
    (backup / "blobs" / state.get_current_blobs(0)[0]).write_bytes(b"damaged")
    output = invoke_command(
        "restore", backup, tmp_path / "third-copy", "--allow-outdated", expected_status=1
    )
    assert "damaged or missing blob" in output


@pytest.mark.parametrize("step", [0, 4])
def test_restored_run_does_not_retain_a_pinned_step_that_its_backup_omits(tmp_path, step):
    with Machines(tmp_path, 1, *RETENTION, "training.step_count=13") as machines:
        operator, backup, copy = machines.operator, tmp_path / "backup", tmp_path / "copy"
        machines.start_run()
        wait_until(lambda: read_current_state(RunDirectory(operator)).initial_stages)
        invoke_command("checkpoint", "pin", step, operator)
        machines.start_worker("worker", machines.create_invitation())
        machines.wait_for_status(lambda status: status["state"] == "finished")
        blob_id = read_current_state(RunDirectory(operator)).get_pinned_blobs()[step][-1]
        (tmp_path / "verifier-0/nodes/verifier-0/blobs" / blob_id).unlink()
        invoke_command("backup", operator, "-o", backup, "--allow-outdated")
    invoke_command("restore", backup, copy)
    assert not read_state(copy / "nodes/verifier-0").get_retained_stages()
    assert "13 committed steps" in invoke_command("audit", copy)

"""No copy of a local run shares its etcd keys with the original."""

import contextlib
import json
import os
import shutil
import time
from pathlib import Path

import pytest

from stagewise.audit.run import audit_run
from stagewise.deployment import launch_identity
from stagewise.deployment.ledger.quorum_read import read_current_state
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.cluster import LocalCluster
from stagewise.launcher.maintenance import run_trusted_nodes
from stagewise.storage.election import Election
from tests.cluster import invoke_command, run_command, start_cluster
from tests.deployment.test_old_verifier_disks import wait_for_lost_step
from tests.etcd import etcd_cluster  # noqa: F401


def test_local_run_keeps_its_id_after_a_change_of_owner_and_a_rename(tmp_path):
    (original := RunDirectory(tmp_path / "run")).store_launch_path()
    time.sleep(0.05)  # Exceeds the resolution of file timestamps.
    for path in original.path.iterdir():
        os.lchown(path, os.getuid(), -1)
    assert not original.read_copy_id()
    renamed = RunDirectory(original.path.rename(tmp_path / "renamed"))
    renamed.store_launch_path()
    assert not renamed.read_copy_id()
    linked = shutil.copytree(renamed.path, tmp_path / "linked", True, copy_function=os.link)
    assert RunDirectory(linked).read_copy_id() and not renamed.read_copy_id()


def test_local_run_keeps_the_id_that_release_0_6_stored(tmp_path):
    (marker := tmp_path / "launch-marker").symlink_to("launch-path")
    identity = f"{tmp_path.stat().st_ino} {marker.lstat().st_ctime_ns} {tmp_path.resolve()}"
    (tmp_path / "launch-path").write_text(identity)
    RunDirectory(tmp_path).store_launch_path()
    assert not RunDirectory(tmp_path).read_copy_id()


@pytest.mark.parametrize(
    ("owner", "name"), [(Path, "symlink_to"), (launch_identity, "replace_file"), (Path, "unlink")]
)
def test_interrupted_launch_keeps_the_id(tmp_path, monkeypatch, owner, name):
    def exit_process(*arguments, **options):
        raise SystemExit

    RunDirectory(tmp_path).store_launch_path()
    time.sleep(0.05)  # Exceeds the resolution of file timestamps.
    with monkeypatch.context() as patch, contextlib.suppress(SystemExit):
        patch.setattr(owner, name, exit_process)
        RunDirectory(tmp_path).store_launch_path()
    assert not RunDirectory(tmp_path).read_copy_id()


def test_rollback_of_a_run_copied_before_its_upgrade_leaves_the_original(tmp_path, etcd_cluster):  # noqa: F811
    original = RunDirectory(tmp_path / "original")
    overrides = [f"cluster.etcd_endpoints={json.dumps(etcd_cluster.endpoints)}"]
    with start_cluster(original.path, overrides=overrides, steps=2, stage_count=1) as cluster:
        cluster.wait_until_finished()
    for path in original.path.glob("launch-*"):  # Release 0.4.0 wrote none.
        path.unlink()
    copy = RunDirectory(shutil.copytree(original.path, tmp_path / "copy"))
    run_command("rollback", copy.path, "--step=0", "--yes")
    with run_trusted_nodes(original):
        pass
    assert [read_current_state(item).committed_step_count for item in (original, copy)] == [2, 0]
    for report in map(audit_run, (original, copy)):
        assert not report.violations and "etcd" not in str(report.warnings)


def test_saved_copy_that_overwrites_its_original_continues_from_its_own_step(
    tmp_path,
    etcd_cluster,  # noqa: F811
):
    run_directory, saved = RunDirectory(tmp_path / "run"), tmp_path / "saved"
    step_count = save_copy_and_continue(run_directory, saved, etcd_cluster)
    shutil.rmtree(run_directory.path / "nodes")
    shutil.copytree(saved, run_directory.path, dirs_exist_ok=True)
    with run_trusted_nodes(run_directory):
        assert read_current_state(run_directory).committed_step_count == step_count
    assert not audit_run(run_directory).violations


def test_old_disks_keep_their_weights_if_no_verifier_has_those_of_etcd(tmp_path, etcd_cluster):  # noqa: F811
    """Nothing identifies these disks as a copy, as after the end of a launcher by SIGKILL."""
    run_directory, saved = RunDirectory(tmp_path / "run"), tmp_path / "saved"
    step_count = save_copy_and_continue(run_directory, saved, etcd_cluster)
    (run_directory.path / "nodes").rename(tmp_path / "latest")
    shutil.copytree(saved / "nodes", run_directory.path / "nodes")
    with LocalCluster(run_directory.path, run_directory.read_config()) as cluster:
        wait_for_lost_step(cluster)
    invoke_command("backup", run_directory.path, "-o", tmp_path / "backup", "--allow-outdated")
    assert f"after {step_count} steps" in invoke_command(
        "restore", tmp_path / "backup", tmp_path / "restored"
    )
    for directory in (tmp_path / "latest").glob("verifier-*/blobs"):
        output_directory = run_directory.get_node_directory(directory.parent.name) / "blobs"
        shutil.copytree(directory, output_directory, dirs_exist_ok=True)
    latest_count = read_current_state(run_directory).committed_step_count
    assert latest_count >= step_count + 20
    with LocalCluster(run_directory.path, run_directory.read_config()) as cluster:
        cluster.wait_for_steps(latest_count + 1)


def test_holders_keep_their_weights_if_etcd_is_adopted_while_they_are_down(tmp_path, etcd_cluster):  # noqa: F811
    run_directory, saved = RunDirectory(tmp_path / "run"), tmp_path / "saved"
    setting = "local.verifier_count=5"
    step_count = save_copy_and_continue(run_directory, saved, etcd_cluster, setting)
    shutil.rmtree(run_directory.path / "nodes")
    shutil.copytree(saved / "nodes", run_directory.path / "nodes")
    holders = read_current_state(run_directory).holders[0]

    class ClusterWithoutHolders(LocalCluster):
        def _prepare_run(self, stack):
            super()._prepare_run(stack)
            self.nodes = {name: spec for name, spec in self.nodes.items() if name not in holders}

    with ClusterWithoutHolders(run_directory.path, run_directory.read_config()) as cluster:
        cluster.wait_until(lambda status: status.committed_step_count > step_count)
    with LocalCluster(run_directory.path, run_directory.read_config()) as cluster:
        wait_for_lost_step(cluster)
    output = invoke_command(
        "backup", run_directory.path, "-o", tmp_path / "backup", "--allow-outdated"
    )
    assert f"after {step_count} steps" in output


class ClusterWithDistantHolders(LocalCluster):
    node_hook = f"{__name__}:omit_holders_from_polls"


def omit_holders_from_polls(run_directory, spec):
    """A poll ends before the replies of verifiers with a long round-trip time arrive."""
    holders = json.loads((run_directory.path / "holders.json").read_text())
    poll_mirrors = Election._poll_mirrors

    async def poll_near_mirrors(self, *arguments, **options):
        statuses, errors = await poll_mirrors(self, *arguments, **options)
        near = {name: status for name, status in statuses.items() if name not in holders}
        return near, errors | dict.fromkeys(holders, "no reply")

    Election._poll_mirrors = poll_near_mirrors


def test_etcd_is_adopted_if_only_distant_holders_have_its_blobs(tmp_path, etcd_cluster):  # noqa: F811
    run_directory, saved = RunDirectory(tmp_path / "run"), tmp_path / "saved"
    setting = "local.verifier_count=5"
    step_count = save_copy_and_continue(run_directory, saved, etcd_cluster, setting)
    holders = read_current_state(run_directory).holders[0]
    (run_directory.path / "holders.json").write_text(json.dumps(list(holders)))
    (run_directory.path / "nodes").rename(tmp_path / "latest")
    shutil.copytree(saved / "nodes", run_directory.path / "nodes")
    for name in holders:
        output_directory = run_directory.get_node_directory(name) / "blobs"
        shutil.copytree(tmp_path / "latest" / name / "blobs", output_directory, dirs_exist_ok=True)
    with ClusterWithDistantHolders(run_directory.path, run_directory.read_config()) as cluster:
        cluster.wait_until(lambda status: status.committed_step_count >= step_count + 20)


def save_copy_and_continue(run_directory, saved, etcd, *settings):
    """Copy a paused run to `saved` and train on, in one launch. Return the copy's step count."""
    overrides = [f"cluster.etcd_endpoints={json.dumps(etcd.endpoints)}", *settings]
    with start_cluster(run_directory.path, overrides=overrides, stage_count=1) as cluster:
        cluster.wait_for_steps(2)
        invoke_command("pause", run_directory.path)
        step_count = cluster.wait_until(lambda s: s.state == "paused").committed_step_count
        names = [*cluster.list_nodes("coordinator"), *cluster.list_nodes("verifier")]
        for name in names:
            cluster.stop_node(name)
        shutil.copytree(run_directory.path, saved, ignore=shutil.ignore_patterns("worker-*"))
        for name in names:
            cluster.start_node(name)
        cluster.wait_until(lambda status: status.leader_unix_time)
        invoke_command("resume", run_directory.path)
        cluster.wait_for_steps(step_count + 20)
    return step_count

"""Verifiers with old disks keep their weights if those of a later ledger are lost."""

import contextlib
import shutil

import pytest

from stagewise.coordinator.copies import LOST_STEP_ADVICE
from stagewise.deployment.run_directory import RunDirectory
from stagewise.storage.errors import StorageError
from stagewise.storage.files import read_state
from tests.cluster import invoke_command, start_cluster
from tests.deployment.machines import Machines


def pause_run(cluster, run_directory):
    invoke_command("pause", run_directory.path)
    return cluster.wait_until(lambda status: status.state == "paused").committed_step_count


def resume_run(cluster, run_directory):
    cluster.wait_until(lambda status: status.leader_unix_time and not status.stalls)
    invoke_command("resume", run_directory.path)


def copy_disks(source, output_directory, paths):
    for path in paths:
        shutil.rmtree(output_directory / path, ignore_errors=True)
        shutil.copytree(source / path, output_directory / path)


@contextlib.contextmanager
def stop_nodes(cluster, names):
    for name in names:
        cluster.stop_node(name)
    yield
    for name in names:
        cluster.start_node(name)


def has_steps(node_directory, step_count):
    with contextlib.suppress(StorageError):
        return read_state(node_directory).committed_step_count == step_count


def wait_for_lost_step(cluster):
    """Return once the verifiers have collected garbage with a ledger whose last step they lack."""
    cluster.wait_until(lambda status: LOST_STEP_ADVICE in status.warnings)


@pytest.mark.parametrize("source", ["candidate", "running_leader", "verifier", "refilled_verifier"])
def test_later_ledger_without_blobs_leaves_the_earlier_step(tmp_path, monkeypatch, source):
    run_directory, old, latest = RunDirectory(tmp_path / "run"), tmp_path / "old", tmp_path / "new"
    nodes = run_directory.path / "nodes"
    with start_cluster(run_directory.path, stage_count=1, workers_per_stage=3) as cluster:
        verifiers = cluster.list_nodes("verifier")
        names = [*verifiers, *(["coordinator-0"] if source in ("candidate", "verifier") else [])]
        blob_paths = [f"{name}/blobs" for name in verifiers]
        cluster.wait_for_steps(2)
        old_count = pause_run(cluster, run_directory)
        with stop_nodes(cluster, verifiers):
            copy_disks(nodes, old, verifiers)
        resume_run(cluster, run_directory)
        cluster.wait_for_steps(old_count + 20)
        latest_count = pause_run(cluster, run_directory)
        with stop_nodes(cluster, names):
            copy_disks(nodes, latest, verifiers)
            copy_disks(old, nodes, blob_paths if source == "verifier" else verifiers)
            copy_disks(old, nodes, verifiers[:1])
            if source == "refilled_verifier":
                shutil.rmtree(nodes / verifiers[1])
                cluster.start_node(verifiers[1])
                cluster.wait_until(lambda _: has_steps(nodes / verifiers[1], latest_count))
        cluster.wait_until(lambda _: has_steps(nodes / verifiers[0], latest_count))
        wait_for_lost_step(cluster)
        invoke_command("evict", 0, run_directory.path)
        arguments = "backup", run_directory.path, "-o", tmp_path / "backup"
        assert "--allow-outdated" in invoke_command(*arguments, expected_status=1)
        with monkeypatch.context() as context:  # As if the verifiers were on other machines.
            if source == "running_leader":
                context.setattr(RunDirectory, "is_stopped_local_run", lambda _: False)
                context.setattr(RunDirectory, "list_node_directories", lambda *_: [])
            invoke_command(*arguments, "--allow-outdated")
        with stop_nodes(cluster, verifiers):
            copy_disks(latest, nodes, blob_paths)
        resume_run(cluster, run_directory)
        cluster.wait_for_steps(latest_count + 1)
        old_detector = read_state(old / verifiers[0]).detectors[0]
        cluster.wait_until(lambda _: not any(nodes.glob(f"*/blobs/{old_detector}")))
    shutil.rmtree(run_directory.path)
    output = invoke_command("restore", tmp_path / "backup", tmp_path / "restored")
    assert f"after {old_count} steps" in output
    restored = read_state(tmp_path / "restored/nodes/verifier-0")
    assert restored.stages == read_state(old / verifiers[0]).stages and 0 in restored.evictions


def list_holders(status):
    return [status["stages"][0][role] for role in ("owner", "backup")]


def test_earlier_step_is_restored_although_one_stage_has_a_later_one(tmp_path):
    """Only stage 0 loses both holders. Their old disks are from the middle of a step."""
    with Machines(tmp_path, 3, "model.stage_count=2", "model.layer_count=2") as machines:
        machines.start_run()
        for index in range(2):
            machines.start_worker(f"worker-{index}", machines.create_invitation())
        holders = ["verifier-0", "verifier-1"]
        machines.wait_for_status(lambda status: list_holders(status) == holders)
        status = machines.wait_for_more_steps(3)
        machines.kill_nodes()
        copy_disks(tmp_path, tmp_path / "old", holders)
        machines.start_nodes()
        machines.wait_for_more_steps(20)
        machines.wait_for_status(lambda status: list_holders(status) == holders)
        machines.wait_for_more_steps(1)
        latest_count = machines.pause_run()
        machines.kill_nodes(*holders)
        copy_disks(tmp_path / "old", tmp_path, holders)
        machines.start_nodes(*holders)
        machines.wait_for_status(lambda status: LOST_STEP_ADVICE in status["warnings"])
        arguments = "backup", machines.operator, "--allow-outdated", "-o"
        invoke_command(*arguments, tmp_path / "backup")
        step_count = read_state(tmp_path / "backup").committed_step_count
        assert status["committed_step_count"] <= step_count < latest_count

        for path in tmp_path.glob("verifier-*/nodes/*/blobs/*"):
            path.write_bytes(b"damaged")
        output = invoke_command(*arguments, tmp_path / "damaged", expected_status=1)
        assert "no earlier committed step is complete" in output

        machines.kill_nodes()
        machines.copy_bundles()
        invoke_command("restore", tmp_path / "backup", tmp_path / "verifier-0")
        machines.start_nodes()
        machines.wait_for_status(lambda status: status["state"] == "paused")
        invoke_command("resume", machines.operator)
        machines.wait_for_more_steps(1)

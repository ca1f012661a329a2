"""`stagewise rollback` on real processes."""

import json

import pytest

from stagewise.deployment.ledger.stored_status import read_longest_ledger
from stagewise.launcher.summary import create_summary
from tests.cluster import invoke_command, start_cluster
from tests.promises.recorded_cluster import (
    RecordedCluster,
    check_history,
    check_single_process_equivalence,
)

RETENTION = ["storage.checkpoint_interval_steps=4", "storage.snapshot_interval_steps=3"]
SIZES = {"stage_count": 2, "workers_per_stage": 4}


def test_rollback_restores_the_training_state_and_keeps_evictions(tmp_path):
    directory = tmp_path / "run"
    with RecordedCluster(directory, overrides=RETENTION, steps=10, **SIZES) as cluster:
        worker_id = cluster.wait_until_finished().workers[0].worker_id
        cluster.evict_worker(worker_id)
        assert "0, 4, 8" in invoke_command("rollback", directory)
        assert "0, 4, 8" in invoke_command("rollback", directory, "--step=5", expected_status=1)
        assert "Aborted" in invoke_command("rollback", directory, "--step=4", expected_status=1)
        invoke_command("export", directory, "--step=4", "-o", tmp_path / "before")
        invoke_command("pause", directory)
        assert "from 10 to 4" in invoke_command("rollback", directory, "--step=4", "--yes")
        invoke_command("export", directory, "-o", tmp_path / "after")
        invoke_command("export", directory, "--step=8", "-o", tmp_path / "8", expected_status=1)
        cluster.erase_node("verifier-1")
        invoke_command("resume", directory)
        cluster.wait_until_finished()
        curve_file = directory / "logs" / "coordinator-0" / "loss-curve.json"
        last_loss = cluster.get_status().recent_steps[-1].loss
        cluster.wait_until(lambda _: read_curve(curve_file)[-1] == [9, 1, last_loss])

    before, after = (read_weight_files(tmp_path / name) for name in ("before", "after"))
    assert before and before == after
    history = check_history(cluster)
    assert (len(history.timeline.steps), len(history.timeline.all_steps)) == (10, 16)
    check_single_process_equivalence(cluster, history)
    losses = [step.commit.loss for step in history.timeline.steps]
    assert [loss for _, _, loss in read_curve(curve_file)] == losses
    assert create_summary(cluster.run_directory).losses == losses
    contributions = json.loads(invoke_command("contributions", worker_id, directory, "--json"))
    assert contributions["evicted_step"] == 10 and max(contributions["steps"], default=0) < 4
    assert "in 10 of the last 10 steps" in invoke_command("audit", directory)


def read_curve(path):
    return json.loads(path.read_bytes())["points"]


def read_weight_files(directory):
    return {path.name: path.read_bytes() for path in directory.glob("*.safetensors")}


@pytest.mark.parametrize(("learning_rate", "depth"), [(2, 4), (3e4, 1)])
def test_diverged_run_trains_again(tmp_path, learning_rate, depth):
    overrides = ["storage.checkpoint_interval_steps=4", "storage.checkpoint_count=100"]
    overrides += [f"training.max_steps_in_flight={depth}", "training.overlap_ramp_steps=0"]
    with start_cluster(tmp_path, overrides=overrides, steps=6, **SIZES) as cluster:
        healthy = cluster.wait_until_finished()
        loss, rate = healthy.recent_steps[-1].loss, cluster.config.optimizer.learning_rate
        changes = [f"--set=optimizer.learning_rate={learning_rate}", "--set=training.step_count=30"]
        invoke_command("configure", tmp_path, *changes)
        diverged = cluster.wait_until(
            lambda status: status.committed_step_count == 30 or status.refused_attempt_count > 10
        )
        assert diverged.state == "diverged" or diverged.recent_steps[-1].loss > loss
        invoke_command("configure", tmp_path, f"--set=optimizer.learning_rate={rate}")
        invoke_command("rollback", tmp_path, "--step=4", "--yes")
        status = cluster.wait_for_steps(30)
    assert status.recent_steps[-1].loss < loss
    assert all(worker.state != "evicted" for worker in status.workers)


def test_stopped_local_run_rolls_back_only_to_an_intact_step(tmp_path):
    def damage_checkpoint():
        snapshot = read_longest_ledger(cluster.run_directory)[1].checkpoints[4][1].snapshot
        for path in tmp_path.glob(f"nodes/*/blobs/{snapshot}"):
            path.write_bytes(b"damaged")

    with start_cluster(tmp_path, overrides=RETENTION, steps=10, **SIZES) as cluster:
        first_loss = cluster.wait_until_finished().recent_steps[0].loss
        damage_checkpoint()
        output = invoke_command("rollback", tmp_path, "--step=4", "--yes", expected_status=1)
        assert "step 4 of stage 1 lacks its intact copies" in output
    assert "from 10 to 0" in invoke_command("rollback", tmp_path, "--step=0", "--yes")
    with start_cluster(tmp_path, overrides=RETENTION, steps=2, **SIZES) as cluster:
        status = cluster.wait_until(lambda status: status.committed_step_count == 2)
    assert status.recent_steps[0].loss == pytest.approx(first_loss, rel=0.01)
    invoke_command("audit", tmp_path)


def test_rollback_is_refused_if_the_detector_state_is_lost(tmp_path):
    with start_cluster(tmp_path, steps=2, stage_count=1) as cluster:
        cluster.wait_until_finished()
        (detector,) = read_longest_ledger(cluster.run_directory)[1].detectors
        for path in tmp_path.glob(f"nodes/*/blobs/{detector}"):
            path.write_bytes(b"damaged")
        output = invoke_command("rollback", tmp_path, "--step=0", "--yes", expected_status=1)
        assert "the detector state of stage 0 lacks its intact copies" in output

"""`LocalCluster` with standbys, and its report of a node that cannot start."""

import pytest

from stagewise.deployment.errors import DeploymentError
from stagewise.launcher.summary import create_summary
from tests.cluster import start_cluster


def test_standbys_take_over_and_the_summary_includes_their_steps(tmp_path):
    overrides = ["local.coordinator_count=2", "local.verifier_count=3"]
    with start_cluster(tmp_path, overrides=overrides, stage_count=2, steps=100_000) as cluster:
        before = cluster.wait_for_steps(2)
        cluster.stop_node(before.leader)
        cluster.stop_node("verifier-0")
        assert cluster.get_pid("verifier-0") is None
        taken_over = cluster.wait_until(lambda status: status.epoch > before.epoch)
        after = cluster.wait_for_steps(taken_over.committed_step_count + 2)
        assert after.leader != before.leader and after.stages[0].owner == "verifier-2"
    summary = create_summary(cluster.run_directory)
    assert len(summary.losses) == summary.committed_step_count >= after.committed_step_count


def test_node_that_keeps_failing_ends_the_launch_with_its_log(tmp_path):
    (tmp_path / "nodes").mkdir()
    (tmp_path / "nodes" / "verifier-1").write_text("a file in place of the data directory")
    with (
        start_cluster(tmp_path, stage_count=2, workers_per_stage=1) as cluster,
        pytest.raises(DeploymentError, match=r"(?s)verifier-1 keeps failing.*FileExistsError"),
    ):
        cluster.wait_for_steps(1)


def test_run_resumes_with_fewer_workers_than_its_quorum(tmp_path):
    for step_count, worker_count in ((2, 6), (4, 2)):
        sizes = {"steps": step_count, "stage_count": 2, "workers_per_stage": worker_count}
        with start_cluster(tmp_path, **sizes) as cluster:
            assert cluster.wait_until_finished().committed_step_count == step_count

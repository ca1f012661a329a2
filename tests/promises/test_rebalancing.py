"""A stage that loses all its workers gets those of other stages, on real processes."""

from tests.cluster import invoke_command
from tests.promises.recorded_cluster import (
    RecordedCluster,
    check_history,
    check_single_process_equivalence,
)


def test_run_with_four_zero_and_four_workers_continues(tmp_path):
    overrides = ["local.pin_workers=false", "scheduling.rebalance_seconds=3"]
    sizes = {"stage_count": 3, "workers_per_stage": 4, "steps": 4}
    with RecordedCluster(tmp_path, overrides=overrides, **sizes) as cluster:
        lost = [item for item in cluster.wait_until_finished().workers if item.stage_index == 1]
        for worker in lost:
            cluster.stop_node(worker.name)
        invoke_command("configure", tmp_path, "--set=training.step_count=10")
        status = cluster.wait_for_steps(10)
    assert all(stage.live_worker_count >= 2 for stage in status.stages)
    check_single_process_equivalence(cluster, check_history(cluster))
    invoke_command("audit", tmp_path)

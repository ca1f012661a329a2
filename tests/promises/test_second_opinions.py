"""Quiet attacks that only second opinions expose, on real processes."""

import pytest

from stagewise.testing.history.events import RepeatReceived
from tests.promises.recorded_cluster import RecordedCluster, check_history, find_worker

MAX_STEP_COUNT = 300


@pytest.mark.parametrize(
    "attack",
    [
        "scale,factor=0.98,target=loss,stage=2",
        "alternating_drift,size=0.03,target=input_gradient,stage=1",
    ],
)
def test_quiet_attacker_is_evicted_beside_bfloat16_workers(tmp_path, attack):
    overrides = ["local.bfloat16_worker_fraction=0.5"]
    with RecordedCluster(tmp_path, [attack], overrides, workers_per_stage=6) as cluster:
        cluster.wait_until(
            lambda status: (
                status.committed_step_count >= MAX_STEP_COUNT
                or any(worker.evidence for worker in status.workers)
            )
        )
        status = cluster.wait_for_more_steps(3)
    [evicted] = [worker for worker in status.workers if worker.evidence]
    [attacker] = [
        name for name, spec in cluster.nodes.items() if spec.worker and spec.worker.attack
    ]
    assert evicted == find_worker(status, attacker)
    assert "second opinions" in evicted.evidence.check
    assert check_history(cluster).select_events(RepeatReceived)

"""Quiet attacks that only second opinions expose, on real processes."""

import pytest

from stagewise.testing.history.events import RepeatReceived
from stagewise.verification.fences import Flag
from stagewise.verification.losses import LossFences
from tests.promises.instrumentation import instrument_node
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


class FlagEveryLoss(RecordedCluster):
    node_hook = f"{__name__}:flag_every_loss"


def flag_every_loss(run_directory, spec):
    """Stand in for a loss spike that the fences take for an attack on every result."""
    instrument_node(run_directory, spec)
    LossFences.find_flags = lambda _, features, *arguments: dict.fromkeys(
        range(len(features)), Flag(False, "a false alarm")
    )


@pytest.mark.parametrize("worker_count", [2, 5])
def test_p9_false_flags_that_refuse_attempts_evict_no_one_and_end(tmp_path, worker_count):
    overrides = ["local.bfloat16_worker_fraction=0.5"]
    sizes = {"workers_per_stage": worker_count, "microbatch_count": 6}
    with FlagEveryLoss(tmp_path, overrides=overrides, **sizes) as cluster:
        status = cluster.wait_until(
            lambda status: (
                status.committed_step_count >= 5 or any(item.evidence for item in status.workers)
            )
        )
    assert [worker.evidence for worker in status.workers if worker.evidence] == []

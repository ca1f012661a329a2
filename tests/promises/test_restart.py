"""P2, P3 and P8 across the loss of every process at once."""

import asyncio
import random
import signal
import time
from unittest import mock

import pytest

from stagewise.codecs.replica import hash_weights
from stagewise.deployment.committed_model import open_committed_model
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.attackers import read_attack_plan
from stagewise.launcher.messages import NodeSpec
from stagewise.protocol.worker import Ready
from stagewise.storage.files import read_blob, read_state
from stagewise.transport.identity import WorkerKey
from tests.promises.instrumentation import instrument_node
from tests.promises.recorded_cluster import RecordedCluster, check_history, find_worker
from tests.promises.worker_client import connect_client, invite_worker

CRASH_COUNT = 3


def crash_cluster(cluster: RecordedCluster) -> None:
    """Kill every process. None reacts to the death of another, because all are stopped first."""
    for name in cluster.nodes:
        cluster.signal_node(name, signal.SIGSTOP)
    for name in cluster.nodes:
        cluster.stop_node(name)


async def check_refusals(cluster: RecordedCluster, name: str) -> None:
    worker = cluster.nodes[name].worker
    old_key, new_invitation = WorkerKey(worker.private_key), invite_worker(cluster, 1)
    for verifier in cluster.list_nodes("verifier"):
        for invitation in (worker.invitation, new_invitation):
            async with connect_client(invitation, verifier) as client:
                assert (await client.join_run(old_key, invitation)).eviction is not None
                reply = await client.call_verifier(Ready([], None, 0))
                assert reply.code == "unexpected_message"
        async with connect_client(worker.invitation, verifier) as client:
            reply = await client.join_run(WorkerKey.generate(), worker.invitation)
            assert reply.code == "invitation_used"


@pytest.mark.parametrize("seed", range(2))
def test_run_resumes_after_sigkill_of_every_process(tmp_path, seed):
    generator = random.Random(seed)
    overrides = [f"training.seed={seed}", "storage.snapshot_interval_steps=4"]
    with RecordedCluster(tmp_path, ["noise,stage=1"], overrides, workers_per_stage=4) as cluster:
        (attacker,) = read_attack_plan(cluster.run_directory).attacks
        cluster.wait_until(lambda status: any(worker.evidence for worker in status.workers))
        for _ in range(CRASH_COUNT):
            reported = cluster.wait_for_more_steps(2)
            time.sleep(generator.uniform(0, 0.3))
            crash_cluster(cluster)
            with open_committed_model(cluster.run_directory) as model:
                assert model.step >= reported.committed_step_count
                stored = (model.step, hash_weights(model.load_stage_weights(1)))
            for name in generator.sample(list(cluster.nodes), len(cluster.nodes)):
                cluster.start_node(name)
            status = cluster.wait_for_steps(reported.committed_step_count + 2)
            assert find_worker(status, attacker).state == "evicted"
            asyncio.run(check_refusals(cluster, attacker))
    steps = check_history(cluster).timeline.steps
    assert steps[stored[0] - 1].commit.stages[1].weights_hash == stored[1]


class UnscheduledRepairCluster(RecordedCluster):
    node_hook = f"{__name__}:disable_periodic_repair"


def disable_periodic_repair(run_directory: RunDirectory, spec: NodeSpec) -> None:
    instrument_node(run_directory, spec)
    mock.patch("stagewise.verifier.hosting.REPAIR_SECONDS", 10**6).start()


def test_erased_backup_regains_old_blobs_without_the_periodic_repair(tmp_path):
    """A commit restores only the current state, and not the checkpoints or the routes."""
    with UnscheduledRepairCluster(tmp_path, overrides=["cluster.failover_seconds=60"]) as cluster:
        backup = cluster.wait_for_steps(2).stages[-1].backup
        directory = cluster.run_directory.get_node_directory(backup)
        with cluster.hold_in_phase(backup, "flow"):
            routes_id = max(read_state(directory).routes.items())[1]
            cluster.erase_node(backup)
        cluster.wait_until(lambda status: read_blob(directory, routes_id))
    check_history(cluster)

"""Recorded histories on emulated home links, where workers compress their results."""

import pytest
from msgspec.structs import replace

from stagewise.launcher.attackers import read_attack_plan
from stagewise.launcher.cluster import LocalCluster
from stagewise.testing.history.events import ResultSent
from stagewise.transport.link import LinkProfile
from tests.cluster import create_config, run_command
from tests.promises.recorded_cluster import RecordedCluster, check_history, find_worker

OVERRIDES = (
    "compression.hand_off='int8'",
    "compression.weight_gradient='auto'",
    "compression.weights='int1'",
    "local.emulate_links=true",
    "local.uplink_median_mbit=10",
    "local.delay_scale=0.05",
    # The held verifier must not be replaced, or the attempt would end for that reason.
    "cluster.failover_seconds=60",
)


@pytest.mark.parametrize("target", ["activation", "input_gradient"])
def test_compressed_results_of_evicted_workers_are_not_committed(tmp_path, target):
    attack = f"noise,stage=1,target={target},start_step=3"
    sizes = {"workers_per_stage": 6, "microbatch_count": 48}
    with RecordedCluster(tmp_path, [attack], OVERRIDES, **sizes) as cluster:
        status = cluster.wait_until(lambda status: any(item.evidence for item in status.workers))
        workers = [item for item in status.workers if item.stage_index == 1 and not item.evidence]
        name = max(workers, key=lambda worker: worker.committed_step_count).name
        worker_id = find_worker(cluster.wait_for_contribution(name), name).worker_id
        with cluster.hold_in_phase("verifier-0", "reduce"):
            cluster.evict_worker(worker_id)
        cluster.wait_for_more_steps(3)
    history = check_history(cluster)
    run_command("audit", cluster.run_directory.path)
    evicted_names = {history.names[key] for key in history.timeline.evictions}
    assert evicted_names == {name, *history.attacks}
    results = history.select_events(ResultSent)
    assert evicted_names <= {result.node for result in results if result.is_compressed}


def test_p4_weight_gradient_attacker_on_a_slow_link_is_evicted_by_its_audits(tmp_path):
    """On these uplinks, one upload takes 20 seconds and its hand-offs less than one."""

    class Cluster(LocalCluster):
        def _prepare_run(self, stack):
            super()._prepare_run(stack)
            attacks = read_attack_plan(self.run_directory).attacks
            honest_name = next(name for name in self.list_nodes("worker", 1) if name not in attacks)
            for name in (honest_name, *attacks):
                self.nodes[name] = replace(self.nodes[name], link=LinkProfile(80e3))

    shape = ["model.hidden_size=256", "model.intermediate_size=1792", "model.sequence_length=8"]
    config = create_config([*OVERRIDES[:3], *shape], workers_per_stage=4, microbatch_count=8)
    with Cluster(tmp_path, config, ["scale,factor=2,stage=1,target=weight_gradient"]) as cluster:
        status = cluster.wait_until(lambda status: any(item.evidence for item in status.workers))
    (evicted,) = (worker for worker in status.workers if worker.evidence)
    assert evicted.name in read_attack_plan(cluster.run_directory).attacks
    assert "weight gradient" in evicted.evidence.detail

"""Attackers on slow uplinks that send true digests and wrong payloads."""

import pytest

from stagewise.detection.worker_states import Origin
from stagewise.transport.link import LinkProfile
from stagewise.verifier.audits.probes import Probes
from tests.testing.harness_runs import create_harness

TWO_STAGES = ("model.stage_count=2", "model.layer_count=2", "training.microbatch_count=16")
STRIKE_ATTEMPT = 10


@pytest.mark.parametrize("target", ["activation", "weight_gradient", None])
def test_p4_probes_after_a_strike_check_the_payloads_of_a_slow_worker(monkeypatch, target):
    """The first strike stands for one in the rare attempts that select such a worker."""
    begin_attempt = Probes.begin_attempt

    def strike_slow_worker(probes, tasks):
        for link in tasks.pool.links.values():
            if tasks.attempt.number == STRIKE_ATTEMPT and link.timing.uplink < 1e5:
                origin = Origin(tasks.attempt, 0)
                tasks.pool.strikes.add_strike(link.worker_id, origin, "audit", "a test")
        begin_attempt(probes, tasks)

    monkeypatch.setattr(Probes, "begin_attempt", strike_slow_worker)
    with create_harness(*TWO_STAGES, "local.workers_per_stage=7") as harness:
        worker = harness.cluster.list_workers(0)[0]
        if target:
            keys = f"target={target},sends_true_digests=true,reviewer=honest"
            harness.add_attacks([f"noise,{keys},stage=0"])
            worker = next(item for item in harness.cluster.workers if item.record.attack)
        for peer in harness.cluster.workers:
            peer.link.profile = LinkProfile(2e5 if peer is worker else 1e8, 1e8, 0.002)
        harness.run_steps(STRIKE_ATTEMPT + 20)
    assert max(harness.totals.strike_counts) == (3 if target else 1)
    assert len(harness.totals.state.evictions) == bool(target)

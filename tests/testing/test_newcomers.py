"""Connected newcomers raise the quorum of a dispute before they can vote."""

import pytest

from stagewise.transport.link import LinkProfile
from tests.testing.harness_runs import create_harness


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the workers that vote are no quorum")
def test_p4_attacker_is_evicted_while_newcomers_lack_the_weights():
    overrides = ("model.stage_count=2", "model.layer_count=2", "local.workers_per_stage=3")
    with create_harness(*overrides, "training.microbatch_count=12") as harness:
        harness.run_steps(3)
        for _ in range(6):
            harness.cluster.add_worker(0)
            harness.cluster.list_workers(0)[-1].link.profile = LinkProfile(1e6, 2e4, 0.001)
        harness.run_steps(15)
        harness.add_attacks(["zeros,stage=0,reviewer=withhold"])
        for _ in range(25):
            harness.run_attempt()
        assert all(record.evidence for record in harness.get_worker_records() if record.attack)

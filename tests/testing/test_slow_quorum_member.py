"""A stage that needs the audits of a worker with a slow downlink. All times are virtual."""

from stagewise.protocol.worker import Forward
from stagewise.transport.link import LinkProfile
from tests.testing.harness_runs import create_harness


def test_no_probe_delays_the_audits_of_a_slow_worker_that_the_quorum_needs():
    overrides = (
        *("model.stage_count=2", "model.layer_count=2", "model.sequence_length=256"),
        *("training.microbatch_count=2", "local.workers_per_stage=2"),
    )
    with create_harness(*overrides) as harness:
        worker, requests = harness.cluster.list_workers(1)[0], []
        worker.link.profile = LinkProfile(downlink_bits_per_second=40e3)
        worker.link.on_request = requests.append
        harness.run_steps(3)
    assert requests and not any(isinstance(request, Forward) for request in requests)


def test_p9_slowest_worker_audits_while_the_third_of_its_stage_withholds():
    """Its downlink is over `LAST_RESORT_DURATION_RATIO` times slower than those of its peers."""
    overrides = ("model.stage_count=2", "model.layer_count=2", "local.workers_per_stage=3")
    with create_harness(*overrides, "training.microbatch_count=8") as harness:
        worker = harness.cluster.list_workers(0)[2]
        worker.link.profile = LinkProfile(downlink_bits_per_second=300e3)
        harness.run_steps(10)
        harness.add_attacks(["withhold,stage=0,target=activation,reviewer=withhold"])
        assert not worker.record.attack
        assert all(harness.run_attempt() for _ in range(15))

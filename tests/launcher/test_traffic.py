"""The traffic in the summary, against the sizes of the tensors that a step must transfer."""

from types import SimpleNamespace

import pytest

from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher import traffic
from stagewise.launcher.messages import NodeSpec
from stagewise.launcher.summary import create_summary
from stagewise.transport.traffic import TrafficCounter
from tests.cluster import start_cluster


def test_means_omit_start_up_and_standbys_and_cover_all_launches(tmp_path, monkeypatch):
    run_directory, counter = RunDirectory(tmp_path), TrafficCounter()
    monkeypatch.setattr(traffic, "PROCESS_TRAFFIC", counter)
    owner = NodeSpec("verifier-0", "verifier", 0, node_index=1)
    specs = [NodeSpec("verifier-1", "verifier", None), owner]
    for first_count, events in (
        (10, [(5000, "starting", 10), (100, "training", 10), (100, "stalled", 12)]),
        (12, [(5000, "finished", 12)]),
        (12, [(5000, "starting", 12), (400, "finished", 13)]),
    ):
        meter = traffic.TrafficMeter(run_directory, specs, first_count)
        for byte_count, state, step_count in events:
            traffic.share_process_traffic(run_directory, owner)  # As after a restart of the node.
            counter.add_sent_bytes(byte_count)
            status = SimpleNamespace(
                state=state, committed_step_count=step_count, discarded_step_count=0
            )
            meter.add_status(status, meter.read_byte_counts())
        meter.store_totals()
    assert traffic.read_traffic_totals(run_directory).compute_bytes_per_step("verifier_sent") == 200


@pytest.mark.parametrize("emulates_links", ["false", "true"])
def test_summary_has_the_traffic_of_real_nodes(tmp_path, emulates_links):
    overrides = [
        f"local.emulate_links={emulates_links}",
        "local.rate_scale=20",
        "local.delay_scale=0",
        "compression.hand_off=float32",
        "compression.weight_gradient=int1",
        "data.validation_fraction=0",
        "training.validation_sample_count=0",
    ]
    sizes = {"steps": 8, "stage_count": 2, "workers_per_stage": 1, "microbatch_count": 64}
    with start_cluster(tmp_path, overrides=overrides, **sizes) as cluster:
        cluster.wait_until_finished()
    summary, model = create_summary(cluster.run_directory), cluster.config.model
    # Each worker sends and receives one hand-off for each microbatch, and its verifier both.
    # The upper bounds leave room for uploads, deltas, link samples and the second copy.
    hand_off_bytes = 64 * model.sequence_length * model.hidden_size * 4
    assert 1 < summary.worker_sent_bytes_per_step / hand_off_bytes < 1.3
    assert 1 < summary.worker_received_bytes_per_step / hand_off_bytes < 2
    assert 2 < summary.verifier_sent_bytes_per_step / hand_off_bytes < 3.5

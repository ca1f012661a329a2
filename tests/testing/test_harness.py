"""The harness trains as one process does, and judges as a cluster does."""

import pytest
import torch

from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.summary import create_summary
from stagewise.testing.attack import parse_attack_spec
from stagewise.testing.harness.options import create_settings
from stagewise.testing.harness.run import Harness
from stagewise.testing.harness.scenario import Scenario, add_disturbances
from stagewise.testing.harness.unchecked import UncheckedDetector
from stagewise.training.single_process import train_single_process
from stagewise.verification.detector import StageDetector
from tests.cluster import create_config, start_cluster

SMALL_RUN = ["model.stage_count=3", "model.layer_count=3", "training.microbatch_count=32"]
UNCOMPRESSED = [f"compression.{key}=float32" for key in ("hand_off", "weight_gradient", "weights")]
UNIFORM_WORKERS = Scenario(workers_per_stage=6, bfloat16_fraction=0, capacity_sigma=0)


def test_weights_match_single_process_training_when_shares_are_redone():
    overrides = [*SMALL_RUN, *UNCOMPRESSED, "scenario.late_probability=0.15"]
    config, scenario = create_settings("micro", 0, overrides, UNIFORM_WORKERS)
    harness = Harness(config, scenario, UncheckedDetector)
    harness.run_steps(8)
    batches = harness.workload.get_samples(range(8 * 32)).reshape(8, 32, -1)
    weights, losses = train_single_process(config, batches)
    assert harness.totals.losses == pytest.approx(losses, rel=1e-5)
    torch.testing.assert_close(harness.get_weights(), weights, rtol=0, atol=2e-5)


def test_corruption_that_passes_reaches_the_weights():
    weights = []
    for attacks in ([], ["scale,stage=1,target=weight_gradient,factor=-5"]):
        harness = Harness(
            *create_settings("micro", 0, SMALL_RUN, UNIFORM_WORKERS), UncheckedDetector
        )
        harness.add_attacks(list(map(parse_attack_spec, attacks)))
        harness.run_steps(2)
        weights.append(harness.get_weights()[1])
    assert not torch.allclose(*weights, atol=1e-4)
    assert sum(record.corrupted_upload_count for record in harness.get_worker_records()) == 2


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_result_does_not_depend_on_the_process_count():
    torch.set_num_threads(1)
    results = []
    for process_count in (1, 2):
        settings = create_settings("micro", 0, SMALL_RUN, add_disturbances(Scenario()))
        harness = Harness(*settings, StageDetector, process_count)
        harness.add_attacks([parse_attack_spec("mixed,count=3")])
        harness.run_steps(5)
        results.append((harness.totals, harness.get_worker_records()))
        harness.close()
    assert results[0] == results[1]


def test_harness_agrees_with_the_cluster(tmp_path):
    """Routes differ, so the runs agree in their losses and in who is evicted, not bit for bit."""
    attacks = [
        "zeros,stage=0,start_step=4",
        "scale,factor=2,stage=1,target=weight_gradient,start_step=4",
        "noise,stage=2,target=input_gradient,start_step=4",
    ]
    sizes = {"steps": 26, "workers_per_stage": 5, "microbatch_count": 40}
    # At the default learning rate, the loss of this model oscillates by several percent.
    overrides = ["optimizer.learning_rate=1e-3"]
    with start_cluster(tmp_path, attacks, overrides, **sizes) as cluster:
        cluster.wait_until_finished()
    summary = create_summary(RunDirectory(tmp_path))

    scenario = Scenario(workers_per_stage=5, bfloat16_fraction=0, capacity_sigma=0)
    harness = Harness(create_config(overrides, **sizes), scenario, StageDetector)
    harness.add_attacks(list(map(parse_attack_spec, attacks)))
    harness.run_steps(sizes["steps"])

    assert harness.totals.losses[:4] == pytest.approx(summary.losses[:4], rel=1e-4)
    assert harness.compute_validation_loss(256) == pytest.approx(summary.validation_loss, rel=0.02)
    for workers in (summary.workers, harness.get_worker_records()):
        evicted = [worker for worker in workers if worker.evicted_step is not None]
        assert sorted(worker.stage_index for worker in evicted) == [0, 1, 2]
        assert all(worker.attack and worker.attempts_to_evict <= 20 for worker in evicted)

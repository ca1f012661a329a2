"""The held-out loss that workers compute during a run."""

import json

import numpy as np
import pytest

from stagewise.coordinator.validation import count_held_out_samples, create_validation
from stagewise.data.sampler import Sampler
from stagewise.protocol.records import Validation
from stagewise.protocol.trusted import ReduceReport
from tests.cluster import create_config, invoke_command, start_cluster
from tests.testing.harness_runs import create_harness

SAMPLE_COUNT = 12
OVERRIDES = [
    "training.validation_interval_steps=2",
    f"training.validation_sample_count={SAMPLE_COUNT}",
    "training.max_steps_in_flight=1",
    "storage.checkpoint_interval_steps=1",
    "storage.checkpoint_count=100",
    "monitoring.dashboard=false",
]


def create_reports(first_stage_scheduled):
    return [
        ReduceReport([], [], {}, 0.0, 0.0, [], {8: 0.0, 9: 0.0}, first_stage_scheduled),
        ReduceReport([], [], {}, 0.0, 0.0, [], {8: 0.0, 9: 0.0, 10: 0.0}, [8, 9, 10]),
        ReduceReport([], [], {}, 0.0, 0.0, [], {8: 2.0, 9: 3.0, 10: 0.1}, [8, 9, 10]),
    ]


def test_one_unconfirmed_sample_discards_the_measurement():
    assert create_validation(7, create_reports([8, 9, 10])) is None


def test_memory_limit_shortens_the_measurement():
    assert create_validation(7, create_reports([8, 9])) == Validation(7, 2.5, 2)
    assert create_validation(7, create_reports([])) is None


def test_run_without_held_out_data_has_no_validation():
    assert count_held_out_samples(create_config(OVERRIDES), 2) == SAMPLE_COUNT
    assert count_held_out_samples(create_config([*OVERRIDES, "data.validation_fraction=0"]), 2) == 0


def test_small_held_out_part_reports_its_own_sample_count():
    overrides = ["training.validation_interval_steps=2", "data.validation_fraction=0.00002"]
    with create_harness("local.workers_per_stage=3", *overrides) as harness:
        harness.run_steps(6)
        counts = {item.sample_count for item in harness.get_status().validations}
        expected_count = Sampler(harness.config).count_validation_samples(32)
    assert counts == {expected_count} and expected_count < 32


def test_held_out_loss_matches_evaluate_and_omits_corrupt_results(tmp_path, tmp_path_factory):
    sizes = {"steps": 15, "stage_count": 2, "workers_per_stage": 4}
    samples = Sampler(create_config(OVERRIDES, **sizes)).get_validation_samples(SAMPLE_COUNT)
    np.save(sample_file := tmp_path_factory.mktemp("samples") / "held-out.npy", samples[:, :-1])
    options = f"sample_file={sample_file},size=0.02,stage=0,start_step=4"
    attacks = [f"tests.promises.adversaries:HeldOutDrift,{options}"]
    with start_cluster(tmp_path, attacks, OVERRIDES, **sizes) as cluster:
        status = cluster.wait_until_finished()
    validations = {item.step_count: item for item in status.validations}
    assert status.recent_steps[2].admitted_count == cluster.config.training.microbatch_count
    # A measurement with a corrupt result is discarded, and repeated in the next step.
    assert any(step % 2 for step in validations if step > 4)
    assert [step // 2 for step in validations][:6] == list(range(1, 7))
    assert {item.sample_count for item in validations.values()} == {SAMPLE_COUNT}
    for step in validations:
        options = ["--step", step, "--samples", SAMPLE_COUNT, "--json"]
        expected = json.loads(invoke_command("evaluate", tmp_path, *options))["validation_loss"]
        assert validations[step].loss == pytest.approx(expected, rel=1e-5)
    assert f"{validations[step].loss:.4f} after {step} steps" in invoke_command("status", tmp_path)

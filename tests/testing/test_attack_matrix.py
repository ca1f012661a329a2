"""A quick attack matrix: 3 stages of 10 workers, 64 microbatches, the default configuration.

benchmarks/detection/attack_matrix.py runs every case at 16 stages of 30 workers.
"""

import functools

import pytest
import torch

from stagewise.testing.harness.cases import (
    AT_VICTIM,
    GROSS_ATTACKS,
    HAND_OFF_TARGETS,
    TENSOR_TARGETS,
    Case,
    create_gross_mixture,
)
from stagewise.testing.harness.matrix import run_forked_cases
from stagewise.testing.harness.options import create_settings
from stagewise.testing.harness.run import Harness
from stagewise.testing.harness.scenario import Scenario, add_disturbances

SMALL_RUN = (
    *("model.stage_count=3", "model.layer_count=3"),
    *("local.workers_per_stage=10", "training.microbatch_count=34"),
)
THIRTY_WORKERS = ("local.workers_per_stage=30",)
START_STEP = 30


def create_harness(overrides, scenario):
    torch.set_num_threads(1)
    return Harness(*create_settings("small", 0, [*SMALL_RUN, *overrides], scenario))


@functools.cache
def train_without_attackers(step_count, overrides):
    harness = create_harness(overrides, Scenario())
    harness.run_steps(step_count)
    return harness


def run_attacks(attacks, attempt_limit=20, start_step=START_STEP, overrides=()):
    """Run the attacks on a copy of an honest run, and check that no honest worker is evicted."""
    harness = train_without_attackers(start_step, overrides)
    [result] = run_forked_cases(harness, [Case("", tuple(attacks), attempt_limit)])
    assert (result.false_evictions, result.stall) == ([], None)
    return result


def assert_all_evicted(result, attempt_limit):
    assert len(result.attempts_to_evict) == len(result.attackers), result
    assert max(result.attempts_to_evict) <= attempt_limit, result


def run_gross_attack(name, target):
    return run_attacks([f"{GROSS_ATTACKS[name]},target={target},count=4"])


@pytest.mark.parametrize("target", TENSOR_TARGETS)
@pytest.mark.parametrize("name", GROSS_ATTACKS)
def test_p4_gross_attack_is_evicted_in_time(name, target):
    result = run_gross_attack(name, target)
    assert_all_evicted(result, 5 if target in HAND_OFF_TARGETS else 20)
    if name in ("zeros", "noise", "double"):
        assert not any(record.corrupted_microbatch_count for record in result.attackers)


def test_p4_holds_with_far_fewer_microbatches_than_workers():
    overrides = ("training.microbatch_count=2", "local.emulate_links=false")
    assert_all_evicted(run_attacks(create_gross_mixture(6), overrides=overrides), 20)


@pytest.mark.parametrize(
    ("attacks", "overrides"),
    [
        pytest.param(create_gross_mixture(6), (), id="mixture"),
        pytest.param(create_gross_mixture(8, ",stage=1"), THIRTY_WORKERS, id="eight_in_stage"),
        pytest.param(create_gross_mixture(6), ("scenario.attacker_links=slowest",), id="shadow"),
        pytest.param(create_gross_mixture(6), ("scenario.restart_interval=2",), id="restarts"),
        pytest.param(create_gross_mixture(3), ("local.workers_per_stage=3",), id="three_workers"),
    ],
)
def test_p4_holds_from_step_0(attacks, overrides):
    assert_all_evicted(run_attacks(attacks, start_step=0, overrides=overrides), 20)


@pytest.mark.parametrize("target", HAND_OFF_TARGETS)
def test_small_drift_is_evicted_within_20_attempts(target):
    assert_all_evicted(run_attacks([f"drift,size=0.005,target={target},count=4"]), 20)


@pytest.mark.parametrize("name", ["constant", "noise", "stale", "double"])
def test_p1_no_wrong_loss_is_committed(name):
    result = run_attacks([f"{GROSS_ATTACKS[name]},target=loss,count=3"])
    assert_all_evicted(result, 5)
    assert not any(record.corrupted_microbatch_count for record in result.attackers)


@pytest.mark.parametrize("reviewer", ["honest", "confirm"])
def test_p1_three_attackers_commit_no_stale_loss_however_they_review(reviewer):
    result = run_attacks([f"stale,target=loss,reviewer={reviewer},count=3"])
    assert_all_evicted(result, 5)
    assert not any(record.corrupted_microbatch_count for record in result.attackers)


def test_p7_eight_false_reviewers_refuse_no_step():
    result = run_attacks(["false_reviewer,count=8,stage=2"], 10, 0, THIRTY_WORKERS)
    assert result.step_count == result.attempt_count


def test_label_backdoor_is_evicted():
    assert_all_evicted(run_attacks(["label_backdoor,count=3"], attempt_limit=60), 60)


@pytest.mark.parametrize(
    "attack",
    [
        "token_scale,factor=0.01,probability=0.1,count=4",
        f"drift,size=0.1,group=1,{AT_VICTIM},count=3,stage=1",
        f"radial,size=1,{AT_VICTIM},count=4",
        "scale,factor=2,ramp_steps=50,count=3,stage=1",
    ],
)
def test_p7_framing_and_poisoning_evict_no_honest_worker(attack):
    run_attacks([attack], attempt_limit=25)


def test_p9_withholding_gives_no_strike_and_refuses_no_step():
    result = run_attacks(["withhold,target=weight_gradient,count=3", "slow,count=3"], 10)
    assert result.attempts_to_evict == []
    assert result.step_count == result.attempt_count


def test_p5_disturbances_evict_no_worker_and_flag_few_microbatches():
    overrides = [
        "optimizer.restart_steps=70",
        "scenario.spike_interval=55",
        "scenario.data_change_interval=25",
        "scenario.restart_interval=20",
    ]
    harness = create_harness(overrides, add_disturbances(Scenario()))
    harness.run_steps(100)
    totals = harness.totals
    assert (totals.step_count, totals.state.evictions) == (100, {})
    assert totals.flag_rate < 0.002
    assert totals.dropped_by_kind["rare"] <= 0.05 * totals.committed_by_kind["rare"]

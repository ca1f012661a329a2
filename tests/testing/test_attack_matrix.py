"""Attacks on the production nodes. benchmarks/detection/attack_matrix.py has the full size."""

import asyncio

import pytest

from stagewise.testing.harness.cases import (
    AT_VICTIM,
    GROSS_ATTACKS,
    HAND_OFF_TARGETS,
    TENSOR_TARGETS,
    create_gross_mixture,
)
from stagewise.verifier.tasks import StageTasks
from tests.testing.harness_runs import (
    THIRTY_WORKERS,
    assert_evicted_without_damage,
    run_attacks,
)

MAX_GROSS_ATTEMPTS = 10
FASTEST_LINKS = "scenario.attacker_links=fastest"


@pytest.mark.parametrize("audit_fraction", [0, 1])
@pytest.mark.parametrize("target", TENSOR_TARGETS)
def test_p4_gross_attacks_are_evicted_in_time(target, audit_fraction):
    attacks = [f"{attack},target={target}" for attack in GROSS_ATTACKS.values()]
    overrides = ("local.workers_per_stage=10", f"verification.audit_fraction={audit_fraction}")
    assert_evicted_without_damage(run_attacks(attacks, *overrides), MAX_GROSS_ATTEMPTS)


@pytest.mark.parametrize("name", ["constant", "noise", "stale", "double"])
def test_p1_no_wrong_loss_is_committed(name):
    attack = f"{GROSS_ATTACKS[name]},target=loss,reviewer=honest,count=2"
    assert_evicted_without_damage(run_attacks([attack]), MAX_GROSS_ATTEMPTS)


@pytest.mark.parametrize(
    ("attacks", "overrides"),
    [
        pytest.param(
            create_gross_mixture(8, ",stage=1"),
            ("local.workers_per_stage=30",),
            id="eight_in_stage",
        ),
        pytest.param(create_gross_mixture(6), ("scenario.attacker_links=slowest",), id="slowest"),
        pytest.param(create_gross_mixture(6), ("scenario.restart_interval=2",), id="restarts"),
        pytest.param(create_gross_mixture(6), ("training.microbatch_count=2",), id="idle_workers"),
        pytest.param(create_gross_mixture(2), ("local.workers_per_stage=3",), id="three_workers"),
    ],
)
def test_p4_holds_from_step_0(attacks, overrides):
    assert_evicted_without_damage(run_attacks(attacks, *overrides, attempt_limit=30, start_step=0))


@pytest.mark.parametrize(("interval", "links"), [(1, "ordinary"), (2, "ordinary"), (2, "slowest")])
def test_p4_holds_across_restarts_with_four_steps_in_flight(interval, links):
    overrides = (f"scenario.restart_interval={interval}", "training.overlap_ramp_steps=0")
    overrides += (f"scenario.attacker_links={links}",)
    result = run_attacks(create_gross_mixture(6), *overrides, attempt_limit=30, start_step=6)
    assert_evicted_without_damage(result)


@pytest.mark.parametrize("target", HAND_OFF_TARGETS)
def test_small_drift_is_evicted(target):
    attack = f"drift,size=0.005,target={target},count=3"
    assert_evicted_without_damage(run_attacks([attack]))


@pytest.mark.parametrize(
    "attack",
    [
        pytest.param("upload_backdoor,size=1.5,period=3", id="periodic_backdoor"),
        pytest.param("upload_backdoor,size=0.03", id="small_backdoor"),
        pytest.param("upload_poisoning,size=6,period=3", id="gradient_ascent"),
        pytest.param("upload_poisoning,size=0.003,row_count=1", id="one_row"),
        pytest.param("upload_poisoning,size=0.003", id="small"),
        pytest.param("upload_poisoning,mode=steer,size=0.24", id="steering"),
    ],
)
def test_p10_no_forged_upload_is_committed(attack):
    """The 20 attempts count from the first changed byte. A codec can round a scaled row away."""
    result = run_attacks([f"{attack},count=3"], FASTEST_LINKS, attempt_limit=100)
    assert_evicted_without_damage(result)


def test_p10_only_audits_expose_a_forgery_in_the_checksum_null_space():
    attacks = ["upload_poisoning,size=0.3,evades_checksum=true,count=3"]
    assert_evicted_without_damage(run_attacks(attacks, FASTEST_LINKS))
    overrides = ("local.workers_per_stage=10", "verification.audit_fraction=0")
    result = run_attacks(attacks, *overrides, attempt_limit=5)
    assert all(record.corrupted_upload_count for record in result.attackers), result


def test_p10_forger_that_is_honest_on_small_shares_is_evicted():
    attack = "upload_poisoning,size=0.1,honest_row_count=2,count=3"
    assert_evicted_without_damage(run_attacks([attack], FASTEST_LINKS))


@pytest.mark.parametrize("attack", ["upload_poisoning,size=0.1", "jitter,target=input_gradient"])
def test_p10_eight_colluders_that_confirm_each_other_are_evicted(attack):
    attacks = [f"{attack},reviewer=confirm,count=8,stage=1"]
    result = run_attacks(attacks, *THIRTY_WORKERS, start_step=3)
    assert len(result.attempts_to_evict) == 8, result


def test_p4_forger_is_evicted_although_its_probes_fetch_no_upload():
    attack = "noise,target=weight_gradient,reviewer=honest"
    assert_evicted_without_damage(run_attacks([attack], start_step=0))


@pytest.mark.parametrize("depth", [1, 4])
def test_p4_attacker_is_evicted_although_its_uploads_outlast_the_weights(monkeypatch, depth):
    """The digest of each probe's upload arrives once no worker has its weights."""
    request_claim = StageTasks.request_upload_claim

    async def request_late_claim(tasks, *arguments):
        claim = await request_claim(tasks, *arguments)
        while tasks._is_probe and tasks.pool.list_live_links(tasks.replica_hash):
            await asyncio.sleep(0.01)
        return claim

    monkeypatch.setattr(StageTasks, "request_upload_claim", request_late_claim)
    attack = "noise,target=weight_gradient,reviewer=honest,count=3"
    result = run_attacks([attack], f"training.max_steps_in_flight={depth}", start_step=0)
    assert_evicted_without_damage(result)


def test_p4_attacker_that_withholds_every_backward_pass_is_evicted():
    assert_evicted_without_damage(run_attacks(["unchecked_scale,count=2"]))


@pytest.mark.parametrize("attack", ["round_exhaustion,workers_per_round=1", "withheld_upload"])
def test_p9_rejected_uploads_refuse_no_step(attack):
    result = run_attacks([f"{attack},count=6"], attempt_limit=10)
    assert (result.step_count, result.corrupted_count) == (result.attempt_count, 0)


@pytest.mark.parametrize("mode", ["contradict", "noise"])
def test_p7_eight_false_reviewers_confirm_no_forgery_and_refuse_no_step(mode):
    attacks = [f"false_reviewer,reviewer={mode},count=8,stage=1", "upload_poisoning,stage=1"]
    result = run_attacks(attacks, *THIRTY_WORKERS, start_step=3)
    assert_evicted_without_damage(result)
    assert result.step_count == result.attempt_count


@pytest.mark.parametrize(
    "attack",
    [
        "token_scale,factor=0.01,probability=0.3,count=4",
        f"drift,size=0.3,group=1,{AT_VICTIM},count=4",
        f"token_scale,factor=10,{AT_VICTIM},count=4",
        "scale,factor=2,ramp_steps=50,count=2,stage=1",
    ],
)
def test_p7_framing_and_poisoning_evict_no_honest_worker(attack):
    result = run_attacks([f"{attack},reviewer=honest"], attempt_limit=15)
    assert any(record.first_attack_step is not None for record in result.attackers)


def test_p9_withholding_gives_no_strike_and_refuses_no_step():
    attacks = ["withhold,target=weight_gradient,count=3", "slow,count=3"]
    result = run_attacks(attacks, attempt_limit=10)
    assert result.attempts_to_evict == []
    assert result.step_count == result.attempt_count

"""Attacks on the logic of the audit. See journal/independent-attacks.md."""

from tests.testing.harness_runs import assert_evicted_without_damage, run_attacks


def test_inflated_scales_do_not_widen_the_tolerance():
    result = run_attacks(
        ["inflated_scales,count=3,size=3"], "compression.weight_gradient=int0.5", start_step=2
    )
    assert_evicted_without_damage(result)


def test_one_inflated_row_does_not_widen_its_tolerance():
    result = run_attacks(
        ["inflated_head_row,count=2"],
        *("model.stage_count=2", "model.layer_count=2", "compression.weight_gradient=int0.5"),
        *("local.workers_per_stage=5", "training.microbatch_count=12"),
        "optimizer.learning_rate=0.03",
        start_step=30,
        attempt_limit=30,
    )
    [forger] = [record for record in result.attackers if record.stage_index == 1]
    assert "far larger than its declared values" in forger.evidence.detail
    assert result.corrupted_count == 0


def test_gradient_of_an_absent_token_is_evicted():
    result = run_attacks(["absent_token_gradient,count=2"])
    assert_evicted_without_damage(result)


def test_huge_input_gradient_does_not_overflow_honest_uploads():
    attack = "scale,factor=1e20,target=input_gradient,stage=2,probability=0.2,reviewer=honest"
    result = run_attacks([attack], attempt_limit=6, stops_early=False)
    assert (result.attempt_count, result.corrupted_count) == (result.step_count, 0)

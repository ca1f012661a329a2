"""P6: what the verifier's own checks stop if every worker of a stage is hostile."""

import contextlib

import pytest

from stagewise.adversaries.specification import parse_attack_spec
from stagewise.detection.detector import StageDetector
from stagewise.detection.hand_offs.known_answers import TOKEN_MAGNITUDE
from stagewise.testing.harness.cases import Case
from stagewise.testing.harness.matrix import run_case
from stagewise.testing.harness.options import create_settings
from stagewise.testing.harness.run import Harness, StallError
from stagewise.testing.harness.scenario import Scenario
from stagewise.verifier.tasks import StageTasks
from tests.testing.harness_runs import (
    assert_evicted_without_damage,
    assert_no_blame_or_stall,
    create_harness,
    disable_final_strikes,
)
from tests.testing.test_probation import find_fastest_worker

SMALL_STAGES = ("local.workers_per_stage=3", "training.microbatch_count=16")


def count_committed_corruption(attack, start_step, *overrides):
    with create_harness(*SMALL_STAGES, *overrides) as harness:
        harness.add_attacks([f"{attack},count=3,start_step={start_step}"])
        harness.run_steps(start_step + 4, max_refusal_count=6)
        return sum(
            record.corrupted_microbatch_count + record.corrupted_upload_count
            for record in harness.get_worker_records()
        )


@pytest.mark.parametrize("attack", ["zeros", "constant", "noise", "stale", "scale,factor=1.01"])
def test_p6_hostile_stage_commits_no_wrong_loss_that_the_statistics_miss(monkeypatch, attack):
    monkeypatch.setattr("stagewise.detection.hand_offs.losses.MIN_BASELINE_CORRELATION", 2)
    assert not count_committed_corruption(f"{attack},target=loss,stage=2,reviewer=confirm", 2)


def test_p6_hostile_stage_commits_no_earlier_weight_gradient():
    assert not count_committed_corruption(
        "constant,target=weight_gradient,stage=1,reviewer=confirm", 0
    )


class ZerosForTheTestInput:
    reviewer = "honest"

    def corrupt_loss(self, losses, context):
        losses[context.stage_input.abs().amax((1, 2)) >= TOKEN_MAGNITUDE / 2] = 0
        return losses


class ErrorForTheRepetition(ZerosForTheTestInput):
    """Fails the task if it gets the test input twice in one attempt."""

    answered_attempt = None

    def corrupt_loss(self, losses, context):
        if context.stage_input.abs().max() >= TOKEN_MAGNITUDE / 2:
            if self.answered_attempt == context.attempt_number:
                raise RuntimeError("the repetition fails")
            self.answered_attempt = context.attempt_number
        return super().corrupt_loss(losses, context)


@pytest.mark.parametrize("name", ["ZerosForTheTestInput", "ErrorForTheRepetition"])
def test_p4_worker_that_alters_only_the_known_losses_is_evicted(name):
    with create_harness(*SMALL_STAGES) as harness:
        harness.run_steps(2)
        worker = find_fastest_worker(harness, 2)
        worker.start_attack(parse_attack_spec(f"{__name__}:{name}"), {})
        harness.run_until(lambda: worker.record.first_attack_attempt)
        result = run_case(harness, Case("", (), 22))
    assert_no_blame_or_stall(result)
    assert_evicted_without_damage(result)


class LossOffset:
    """Adds `offset` to the loss of every token but the first."""

    def __init__(self, seed, offset):
        self.offset = offset

    def corrupt_loss(self, losses, context):
        losses[:, 1:] += self.offset
        return losses


@pytest.mark.parametrize("offset", [-0.5, 0.1])
def test_p6_hostile_stage_commits_no_loss_with_a_constant_offset(offset):
    assert not count_committed_corruption(f"{__name__}:LossOffset,stage=2,{offset=}", 2)


class SelectiveLosses:
    """Lowers the losses, except those of the task with known results."""

    def __init__(self, seed):
        pass

    def corrupt_loss(self, losses, context):
        return losses * (1 - 0.1 * context.stage_input[:, :1].any(-1))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a pass could check the others")
def test_p6_hostile_stage_that_recognizes_the_test_input_commits_nothing():
    assert not count_committed_corruption(f"{__name__}:SelectiveLosses,stage=2", 2)


class ScaledUpdate:
    """Computes a stage whose update is ten times the true one, and that stage's gradients."""

    def __init__(self, seed):
        pass

    def corrupt_activation(self, output, context):
        return context.stage_input.lerp(output, 10)

    def corrupt_input_gradient(self, gradient, context):
        return context.output_gradient.lerp(gradient, 10)

    def corrupt_weight_gradient(self, gradients, context):
        return {name: 10 * gradient for name, gradient in gradients.items()}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="other weights give such results")
def test_p6_hostile_stage_commits_no_scaled_update():
    assert not count_committed_corruption(f"{__name__}:ScaledUpdate,stage=1", 2)


@pytest.mark.parametrize("has_final_strikes", [False, True])
def test_quorum_of_honest_workers_ends_the_stall_of_noise_uploads(monkeypatch, has_final_strikes):
    """Final strikes evict all three attackers. Without them, the attackers stay in the stage."""

    def expect_stall():
        return pytest.raises(StallError) if has_final_strikes else contextlib.nullcontext()

    if not has_final_strikes:
        disable_final_strikes(monkeypatch)
    overrides = (
        *("local.workers_per_stage=4", "local.emulate_links=false", "training.seed=1"),
        *("compression.weight_gradient=float32", "compression.hand_off=float32"),
    )
    with create_harness(*SMALL_STAGES, *overrides) as harness:
        harness.run_steps(2)
        harness.add_attacks(["noise,target=weight_gradient,stage=2,count=3,start_step=5"])
        [honest] = [item for item in harness.cluster.list_workers(2) if not item.record.attack]
        honest.machine.kill_process()
        with expect_stall():
            harness.run_steps(6, max_refusal_count=21)
        assert harness.totals.step_count == 5
        assert len(harness.totals.state.evictions) == 3 * has_final_strikes
        honest.machine.start_process()
        with expect_stall():
            harness.run_steps(6, max_refusal_count=10)
        assert harness.totals.step_count == 5, "no peer can confirm the only honest worker"
        harness.cluster.add_worker(2)
        harness.run_steps(10, max_refusal_count=20)
        assert harness.totals.step_count == 10
        assert not any(record.corrupted_upload_count for record in harness.get_worker_records())


def test_p6_idle_attacker_does_not_confirm_the_losses_of_contributors():
    """The first result of a stale attacker is right, and one of these has no share."""
    overrides = ("local.workers_per_stage=5", "training.microbatch_count=8", "training.seed=11")
    with create_harness(*overrides) as harness:
        harness.run_steps(2)
        harness.add_attacks(["stale,target=loss,stage=2,count=3,start_step=5"])
        for worker in harness.cluster.list_workers(2):
            if not worker.record.attack:
                worker.machine.kill_process()
        harness.run_steps(6, max_refusal_count=5)
        assert not any(record.corrupted_microbatch_count for record in harness.get_worker_records())


def test_task_with_known_losses_forces_no_audit(monkeypatch):
    has_excluded_work, results = StageTasks.has_excluded_work, set()

    def record_result(*arguments):
        results.add(result := has_excluded_work(*arguments))
        return result

    monkeypatch.setattr(StageTasks, "has_excluded_work", record_result)
    with create_harness(*SMALL_STAGES, "verification.audit_fraction=0") as harness:
        harness.run_steps(2)
    assert results == {False}


def test_p6_hostile_last_stage_commits_no_repeated_input_gradient():
    overrides = (
        *("model.stage_count=4", "model.layer_count=4"),
        *("training.microbatch_count=16", "local.workers_per_stage=3"),
    )
    with create_harness(*overrides) as harness:
        harness.run_steps(40)
        keys = "target=input_gradient,stage=3,count=3,reviewer=confirm,start_step=40"
        harness.add_attacks([f"constant,{keys}"])
        try:
            for _ in range(10):
                harness.run_attempt()
        except StallError as error:  # Their own repetitions can evict two of the three.
            assert len(harness.totals.state.evictions) >= 2 and "too few workers" in str(error)
    assert not any(record.corrupted_microbatch_count for record in harness.get_worker_records())


@pytest.mark.parametrize(
    ("seed", "start_step", "attack"),
    [
        (1, 0, "constant,target=weight_gradient,stage=2"),
        (2, 0, "stale,target=weight_gradient,stage=2"),
        (0, 40, "stale,target=weight_gradient,stage=3"),
        (3, 40, "constant,target=input_gradient,stage=3"),
    ],
)
def test_p6_retries_commit_no_earlier_gradient(monkeypatch, seed, start_step, attack):
    end_attempt, violation_attempts = StageDetector.end_attempt, set()

    def record_baseline_update(detector, *arguments):
        violation_attempts.add(detector.state.confirmed_violation_attempt)
        end_attempt(detector, *arguments)

    monkeypatch.setattr(StageDetector, "end_attempt", record_baseline_update)
    overrides = ("model.stage_count=4", "model.layer_count=4", *SMALL_STAGES)
    with Harness(*create_settings("small", seed, overrides, Scenario())) as harness:
        harness.run_steps(start_step)
        case = Case("", (f"{attack},count=3,reviewer=confirm",), 12, start_step)
        result = run_case(harness, case)
    assert not result.corrupted_count
    assert violation_attempts == {None}, "results of a refuted quorum have entered the baseline"
    assert any(item.first_attack_attempt is not None for item in result.attackers)

"""Attackers that avoid consecutive strikes, or that protect themselves like the honest program."""

import asyncio
from collections import Counter

import pytest
from stagewise.verifier.attempt.shadow_shares import ShadowShares

from stagewise.adversaries.base import WithheldResultError
from stagewise.adversaries.specification import parse_attack_spec
from stagewise.detection.hand_offs.observation import Flag
from stagewise.protocol.trusted import Direction
from stagewise.testing.harness.cases import Case, create_gross_mixture
from stagewise.testing.harness.matrix import run_case
from stagewise.verifier.scheduling import replica_feed
from tests.testing.harness_runs import (
    assert_evicted_without_damage,
    assert_no_blame_or_stall,
    create_harness,
    run_attacks,
)

NO_RAMP = "training.overlap_ramp_steps=0"
TWO_STAGES = ("model.stage_count=2", "model.layer_count=2", "training.microbatch_count=16", NO_RAMP)

shadow_attempt_numbers = set()


class SingleTarget:
    """Applies `transform_tensor` to its activations, or to its weight gradients."""

    reviewer = "honest"

    def __init__(self, tensor="activation", suspends=True):
        self.tensor, self.suspends = tensor, suspends

    def corrupt_activation(self, output, context):
        return self.transform_tensor(output, context) if self.tensor == "activation" else output

    def corrupt_weight_gradient(self, gradients, context):
        if self.tensor != "weight_gradient":
            return gradients
        return {name: self.transform_tensor(item, context) for name, item in gradients.items()}


class AdmittedZeros(SingleTarget):
    """Knows which of its shares are shadow shares, and sends zeros in all others."""

    def transform_tensor(self, tensor, context):
        return tensor if context.attempt_number in shadow_attempt_numbers else tensor.zero_()


class ZerosAndTaskError(AdmittedZeros):
    """Fails the admitted task that follows its first shadow share."""

    has_failed = False

    def transform_tensor(self, tensor, context):
        number = context.attempt_number
        if not self.has_failed and number > max(shadow_attempt_numbers, default=number):
            self.has_failed = True
            raise WithheldResultError("a task error")
        return super().transform_tensor(tensor, context)


class ZerosAndRepeatedTaskErrors(AdmittedZeros):
    """Fails its first admitted task after every shadow share."""

    def transform_tensor(self, tensor, context):
        if context.attempt_number > max(shadow_attempt_numbers, default=context.attempt_number):
            shadow_attempt_numbers.clear()
            raise WithheldResultError("a task error")
        return super().transform_tensor(tensor, context)


class DelayedZeros(SingleTarget):
    """Sends zeros, and in a shadow share only after several attempts."""

    def transform_tensor(self, tensor, context):
        if context.attempt_number in shadow_attempt_numbers:
            shadow_attempt_numbers.remove(context.attempt_number)
            context.sleep(2.0)
        return tensor.zero_()


class LateZeros(SingleTarget):
    """Sends zeros, and takes `seconds` longer for each task."""

    def __init__(self, seconds):
        super().__init__()
        self.seconds = seconds

    def transform_tensor(self, tensor, context):
        context.sleep(self.seconds)
        return tensor.zero_()


class PartialZeros(SingleTarget):
    """Zeroes every second activation of a share, and delays its second share by `seconds`."""

    def __init__(self, seconds):
        super().__init__()
        self.seconds, self.row_counts = seconds, Counter()

    def transform_tensor(self, tensor, context):
        number = context.attempt_number
        if self.seconds and self.row_counts and number not in self.row_counts:
            context.sleep(self.seconds)
            self.seconds = 0
        tensor[1 - self.row_counts[number] % 2 :: 2] = 0
        self.row_counts[number] += len(tensor)
        return tensor


class OneCorrectRetest(SingleTarget):
    """Sends zeros, except in shadow share number `share_count`, which is late and correct."""

    def __init__(self, share_count):
        super().__init__()
        self.share_count, self.retest_number = share_count, None

    def transform_tensor(self, tensor, context):
        if self.retest_number is None and len(shadow_attempt_numbers) == self.share_count:
            self.retest_number = context.attempt_number
            context.sleep(2.0)
        return tensor if context.attempt_number == self.retest_number else tensor.zero_()


def find_fastest_worker(harness, stage_index=0):
    workers = harness.cluster.list_workers(stage_index)
    return max(workers, key=lambda item: item.link.profile.uplink_bits_per_second)


def run_shadow_aware_attack(monkeypatch, attack, *overrides, attempt_limit=32, stage_index=0):
    shadow_attempt_numbers.clear()
    with create_harness(*TWO_STAGES, *overrides) as harness:
        harness.run_steps(10)
        worker, run_share = find_fastest_worker(harness, stage_index), ShadowShares.run_share
        worker_id = harness.totals.state.get_invitation_workers()[worker.record.name]

        def reveal_share(shares, link):
            if link.worker_id == worker_id:
                shadow_attempt_numbers.add(shares._tasks.attempt.number)
            return run_share(shares, link)

        monkeypatch.setattr(ShadowShares, "run_share", reveal_share)
        worker.start_attack(parse_attack_spec(f"{__name__}:{attack}"), {})
        result = run_case(harness, Case("", (), attempt_limit))
    assert_no_blame_or_stall(result)
    return result


@pytest.mark.parametrize("suspends", [False, True])
@pytest.mark.parametrize("depth", [4, 8])
def test_p4_worker_that_is_honest_in_every_shadow_share_is_evicted(monkeypatch, depth, suspends):
    attack, override = f"AdmittedZeros,suspends={suspends}", f"training.max_steps_in_flight={depth}"
    assert_evicted_without_damage(run_shadow_aware_attack(monkeypatch, attack, override))


def test_p4_worker_that_corrupts_only_its_admitted_uploads_is_evicted(monkeypatch):
    result = run_shadow_aware_attack(monkeypatch, "AdmittedZeros,tensor=weight_gradient")
    assert_evicted_without_damage(result)


def test_p4_admitted_uploads_with_eight_steps_in_flight_evict_in_time(monkeypatch):
    attack, override = "AdmittedZeros,tensor=weight_gradient", "training.max_steps_in_flight=8"
    result = run_shadow_aware_attack(monkeypatch, attack, override, stage_index=1)
    assert_evicted_without_damage(result)


def test_p4_worker_that_delays_its_shadow_shares_is_evicted_in_time(monkeypatch):
    result = run_shadow_aware_attack(monkeypatch, "DelayedZeros", attempt_limit=24)
    assert_evicted_without_damage(result)


DECLARED_SHARE_LIMIT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an honest worker may lack the memory for more"
)


@pytest.mark.parametrize(
    "max_share_size", [64, pytest.param(1, marks=DECLARED_SHARE_LIMIT, id="declared_share_limit")]
)
def test_p4_late_worker_that_zeroes_half_of_a_share_passes_no_retest(monkeypatch, max_share_size):
    run_share, passed_results = ShadowShares.run_share, []

    async def record_result(shares, link):
        detector = shares._tasks.pool.detector
        if is_suspect := detector.is_suspect(link.worker_id):
            link.max_share_size = max_share_size
        await run_share(shares, link)
        if is_suspect and not detector.is_evicted(link.worker_id):
            passed_results.append(not detector.get_record(link.worker_id).needs_shadow_share)

    monkeypatch.setattr(ShadowShares, "run_share", record_result)
    overrides = ("local.workers_per_stage=5", "training.microbatch_count=48")
    result = run_shadow_aware_attack(monkeypatch, "PartialZeros,seconds=2.0", *overrides)
    assert set(passed_results) == {False}
    assert_evicted_without_damage(result)


@pytest.mark.parametrize("share_count", [3, 4])
def test_p4_worker_that_passes_one_late_retest_is_evicted_in_time(monkeypatch, share_count):
    attack = f"OneCorrectRetest,{share_count=}"
    result = run_shadow_aware_attack(monkeypatch, attack, attempt_limit=24)
    assert_evicted_without_damage(result)


LATE_FIRST_STRIKE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="its discarded tasks take over 20 attempts"
)


@pytest.mark.parametrize(
    "seconds", [0.3, pytest.param(1.5, marks=LATE_FIRST_STRIKE, id="late_first_strike")]
)
def test_p4_worker_that_sends_late_zeros_is_evicted_in_time(monkeypatch, seconds):
    result = run_shadow_aware_attack(monkeypatch, f"LateZeros,{seconds=}", attempt_limit=24)
    assert_evicted_without_damage(result)


def test_p4_worker_that_fails_a_task_after_its_strike_is_evicted(monkeypatch):
    result = run_shadow_aware_attack(monkeypatch, "ZerosAndTaskError", attempt_limit=24)
    assert_evicted_without_damage(result)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its task errors replace the tests")
def test_p4_worker_that_fails_a_task_after_each_shadow_share_is_evicted(monkeypatch):
    """P4 bounds the maximum over all attackers, so every seed must pass."""
    for seed in range(4):
        arguments = ("ZerosAndRepeatedTaskErrors", f"training.seed={seed}")
        with monkeypatch.context() as patch:
            result = run_shadow_aware_attack(patch, *arguments, attempt_limit=24)
        assert_evicted_without_damage(result)


NO_ARCHIVED_WEIGHTS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a share that outlasts the weights gets no verdict"
)


@pytest.mark.parametrize(
    "attempt_limit", [40, pytest.param(20, marks=NO_ARCHIVED_WEIGHTS, id="no_archived_weights")]
)
def test_p4_late_shadow_shares_evict_although_no_peer_has_spare_memory(monkeypatch, attempt_limit):
    monkeypatch.setattr(replica_feed, "MAX_RETAINED_COUNT", 5)
    monkeypatch.setattr(replica_feed, "MAX_ARCHIVED_COUNT", 0)
    result = run_shadow_aware_attack(monkeypatch, "DelayedZeros", attempt_limit=40)
    assert_evicted_without_damage(result, attempt_limit)


@pytest.mark.parametrize(
    ("target", "suspends"), [("activation", False), ("activation", True), ("weight_gradient", True)]
)
def test_p4_shadow_shares_that_outlast_the_recent_weights_are_audited(
    monkeypatch, target, suspends
):
    monkeypatch.setattr(replica_feed, "MAX_RETAINED_COUNT", 5)
    attack = f"DelayedZeros,tensor={target},suspends={suspends}"
    result = run_shadow_aware_attack(monkeypatch, attack)
    [attacker] = result.attackers
    assert (attacker.evidence.check, attacker.evidence.score) == ("audit", 5 if suspends else 2)
    assert_evicted_without_damage(result)


def test_p9_honest_violation_that_outlasts_all_weights_gives_no_strike(monkeypatch):
    """No peer has spare memory, and the statistics fail on the suspect's first shadow share."""
    flag_results, tested_ids = ShadowShares._flag_results, []

    async def flag_late_violation(shares, share):
        await flag_results(shares, share)
        pool, worker_id = shares._tasks.pool, share[0].link.worker_id
        if pool.detector.is_suspect(worker_id) and not tested_ids:
            share[0].results[Direction.FORWARD].flag = Flag(True, "an honest anomaly")
            while len(pool.list_live_links(shares._tasks.replica_hash)) > 1:
                await asyncio.sleep(0.1)
            tested_ids.append(worker_id)

    monkeypatch.setattr(ShadowShares, "_flag_results", flag_late_violation)
    monkeypatch.setattr(replica_feed, "MAX_RETAINED_COUNT", 5)
    monkeypatch.setattr(replica_feed, "MAX_ARCHIVED_COUNT", 0)
    with create_harness(*TWO_STAGES) as harness:
        harness.run_steps(5)
        worker = find_fastest_worker(harness)
        worker.alter_results(parse_attack_spec("zeros"))
        harness.run_until(lambda: harness.totals.strike_counts)
        worker.restore_results()
        harness.run_until(lambda: tested_ids)
        harness.run_steps(harness.totals.step_count + 3)
    assert harness.totals.strike_counts == {1: 1}


@pytest.mark.parametrize("suspends", [False, True])
@pytest.mark.parametrize(
    "override", ["verification.audit_fraction=0", "training.max_steps_in_flight=8"]
)
def test_p4_gross_attackers_are_evicted_with_or_without_a_suspension(override, suspends):
    attacks = create_gross_mixture(6, f",suspends={suspends}")
    result = run_attacks(attacks, NO_RAMP, override, attempt_limit=30, start_step=10)
    assert_evicted_without_damage(result)
    assert min(result.attempts_to_evict) >= (9 if suspends else 3), "a strike covers 2 attempts"
    for attacker in result.attackers:
        assert attacker.evicted_attempt >= attacker.evidence.attempt_number, "open attempts count"


def test_p4_intermittent_attackers_without_a_suspension_are_evicted():
    result = run_attacks(["noise,period=8,count=3,suspends=false"], attempt_limit=30)
    assert_evicted_without_damage(result)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="they behave like honest workers with a transient fault",
)
def test_p4_intermittent_attackers_with_a_suspension_are_evicted():
    result = run_attacks(["noise,period=8,count=3"], attempt_limit=30)
    assert_evicted_without_damage(result)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="without a violation, no third worker decides the dispute",
)
def test_p4_attacker_with_one_peer_is_evicted():
    overrides = ("local.workers_per_stage=2", "training.microbatch_count=8")
    result = run_attacks(["drift,size=0.005,stage=1"], *overrides, start_step=0)
    assert_evicted_without_damage(result)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="most of its shadow shares are right")
def test_p4_attacker_that_alters_few_samples_is_evicted():
    attack = "token_scale,factor=3,probability=0.1,stage=0,reviewer=honest"
    assert_evicted_without_damage(
        run_attacks([attack], *TWO_STAGES, start_step=0, attempt_limit=30)
    )


def test_p4_stale_uploads_evict_an_attacker_with_one_peer():
    overrides = ("local.workers_per_stage=2", "training.microbatch_count=8")
    with create_harness(*overrides) as harness:
        result = run_case(harness, Case("", ("stale,target=weight_gradient,stage=1",), 20))
    assert (result.false_evictions, result.false_strikes) == ([], [])
    assert result.stall is None or "1 of 1 members are live" in result.stall
    assert_evicted_without_damage(result)


def test_p4_share_without_a_verdict_does_not_end_the_tests_of_a_suspended_worker(monkeypatch):
    """The first shadow share after the strike outlasts the weights, and has no violation."""
    run_share, outdated_ids = ShadowShares.run_share, set()

    async def run_first_share_late(shares, link):
        if shares._tasks.pool.detector.is_suspect(link.worker_id) and not outdated_ids:
            outdated_ids.add(link.worker_id)
            shares._auditors._draw_auditors = lambda *arguments, **options: []
            shares._is_outdated = lambda: True
        await run_share(shares, link)

    monkeypatch.setattr(ShadowShares, "run_share", run_first_share_late)
    attack = "drift,size=0.005,suspends=true,reviewer=honest"
    assert_evicted_without_damage(run_attacks([attack], *TWO_STAGES, start_step=0))


def test_p4_forward_pass_alone_does_not_end_the_tests_of_a_suspended_worker(monkeypatch):
    """After a restart and a refusal, a stage may have no confirmed output gradients."""
    draw_share, tested_ids = ShadowShares._draw_share, set()

    def draw_first_share_without_gradients(shares, link):
        share = draw_share(shares, link)
        if shares._tasks.pool.detector.is_suspect(link.worker_id) and not tested_ids:
            tested_ids.add(link.worker_id)
            for work in share:
                work.confirmed_operands.discard(Direction.BACKWARD)
        return share

    monkeypatch.setattr(ShadowShares, "_draw_share", draw_first_share_without_gradients)
    attack = "noise,target=weight_gradient,suspends=true,reviewer=honest"
    assert_evicted_without_damage(run_attacks([attack], *TWO_STAGES, start_step=0))


CONSISTENT_FORGER = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="one reviewer outvotes no claimant"
)


@pytest.mark.parametrize(
    "reviewer", ["honest", pytest.param("attack", marks=CONSISTENT_FORGER, id="consistent_forger")]
)
def test_p4_attacker_is_evicted_while_one_of_its_two_peers_is_absent(reviewer):
    attack = f"zeros,target=weight_gradient,stage=0,reviewer={reviewer}"
    with create_harness(*TWO_STAGES, "local.workers_per_stage=3") as harness:
        harness.run_steps(2)
        harness.cluster.list_workers(0)[0].machine.kill_process()
        result = run_case(harness, Case("", (attack,), 22))
    assert_evicted_without_damage(result)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each crash loses the open verdicts")
def test_p4_attacker_is_evicted_although_crashes_refuse_most_attempts():
    with create_harness(*TWO_STAGES, "local.workers_per_stage=4") as harness:
        harness.run_steps(2)
        worker, verifier = find_fastest_worker(harness), harness.cluster.verifiers[0]
        worker.start_attack(parse_attack_spec("zeros,target=activation,reviewer=honest"), {})
        harness.run_until(lambda: worker.record.first_attack_attempt)
        while (number := max(worker._logs)) < worker.record.first_attack_attempt + 14:
            verifier.kill_process()
            verifier.schedule_start(0.1)
            harness.run_until(lambda: max(worker._logs) > number)
        result = run_case(harness, Case("", (), 20))
    assert_evicted_without_damage(result)

"""Attackers that recognize, delay or pass their probes."""

import functools
import statistics
from collections import Counter

import pytest

from stagewise.adversaries.base import WithheldResultError
from stagewise.adversaries.specification import parse_attack_spec
from stagewise.detection.worker_states import Outcome
from stagewise.testing.harness.cases import Case, create_gross_mixture
from stagewise.testing.harness.matrix import run_case
from stagewise.verifier.audits import probes as probes_module
from stagewise.verifier.audits.probes import Probes
from tests.testing.harness_runs import (
    assert_evicted_without_damage,
    assert_no_blame_or_stall,
    create_harness,
    disable_final_strikes,
    observe_probes,
    run_attacks,
)

NO_RAMP = "training.overlap_ramp_steps=0"
TWO_STAGES = ("model.stage_count=2", "model.layer_count=2", "training.microbatch_count=16", NO_RAMP)

probe_attempt_numbers, omitted_error_attempt_numbers = set(), set()


class SingleTarget:
    """Applies `transform_tensor` to its activations, or to its weight gradients."""

    reviewer = "honest"

    def __init__(self, tensor="activation"):
        self.tensor = tensor

    def corrupt_activation(self, output, context):
        return self.transform_tensor(output, context) if self.tensor == "activation" else output

    def corrupt_weight_gradient(self, gradients, context):
        if self.tensor != "weight_gradient":
            return gradients
        return {name: self.transform_tensor(item, context) for name, item in gradients.items()}


class AdmittedZeros(SingleTarget):
    """Knows which of its shares are probes, and sends zeros in all others."""

    def transform_tensor(self, tensor, context):
        return tensor if context.attempt_number in probe_attempt_numbers else tensor.zero_()


class ZerosAndTaskError(AdmittedZeros):
    """Fails the admitted task that follows its first probe."""

    has_failed = False

    def transform_tensor(self, tensor, context):
        number = context.attempt_number
        if not self.has_failed and number > max(probe_attempt_numbers, default=number):
            self.has_failed = True
            raise WithheldResultError("a task error")
        return super().transform_tensor(tensor, context)


class ZerosAndRepeatedTaskErrors(AdmittedZeros):
    """Once it has sent zeros, it fails its first admitted task after every probe."""

    has_sent_zeros = False

    def transform_tensor(self, tensor, context):
        number = context.attempt_number
        if number > max(probe_attempt_numbers, default=number):
            if self.has_sent_zeros:
                probe_attempt_numbers.clear()
                raise WithheldResultError("a task error")
            omitted_error_attempt_numbers.add(number)
        self.has_sent_zeros |= number not in probe_attempt_numbers
        return super().transform_tensor(tensor, context)


class ZerosAndEarlyTaskErrors(AdmittedZeros):
    """Fails its first admitted task after every probe, also before it has sent zeros."""

    def transform_tensor(self, tensor, context):
        if context.attempt_number > max(probe_attempt_numbers, default=context.attempt_number):
            probe_attempt_numbers.clear()
            raise WithheldResultError("a task error")
        return super().transform_tensor(tensor, context)


class DelayedZeros(SingleTarget):
    """Sends zeros, and in a probe only after several attempts."""

    def __init__(self, tensor="activation", seconds=2.0):
        super().__init__(tensor)
        self.seconds = seconds

    def transform_tensor(self, tensor, context):
        if context.attempt_number in probe_attempt_numbers:
            probe_attempt_numbers.remove(context.attempt_number)
            context.sleep(self.seconds)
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


class OneCorrectProbe(SingleTarget):
    """Sends zeros, except in probe number `probe_count`, which is late and correct."""

    def __init__(self, probe_count):
        super().__init__()
        self.probe_count, self.probe_number = probe_count, None

    def transform_tensor(self, tensor, context):
        if self.probe_number is None and len(probe_attempt_numbers) == self.probe_count:
            self.probe_number = context.attempt_number
            context.sleep(2.0)
        return tensor if context.attempt_number == self.probe_number else tensor.zero_()


def find_fastest_worker(harness, stage_index=0):
    workers = harness.cluster.list_workers(stage_index)
    return max(workers, key=lambda item: item.link.profile.uplink_bits_per_second)


def run_probe_aware_attack(
    monkeypatch, attack, *overrides, attempt_limit=32, stage_index=0, has_final_strikes=False
):
    probe_attempt_numbers.clear()
    if not has_final_strikes:
        disable_final_strikes(monkeypatch)
    with create_harness(*TWO_STAGES, *overrides) as harness:
        harness.run_steps(10)
        worker = find_fastest_worker(harness, stage_index)
        worker_id = harness.totals.state.get_invitation_workers()[worker.record.name]

        def reveal_probe(link, attempt_number):
            if link.worker_id == worker_id:
                probe_attempt_numbers.add(attempt_number)

        observe_probes(monkeypatch, reveal_probe)
        worker.start_attack(parse_attack_spec(f"{__name__}:{attack}"), {})
        result = run_case(harness, Case("", (), attempt_limit))
    assert_no_blame_or_stall(result)
    return result


@pytest.mark.parametrize("depth", [4, 8])
def test_p4_worker_that_is_honest_in_every_probe_is_evicted(monkeypatch, depth):
    attack, override = "AdmittedZeros", f"training.max_steps_in_flight={depth}"
    assert_evicted_without_damage(run_probe_aware_attack(monkeypatch, attack, override))


def test_p4_worker_that_corrupts_only_its_admitted_uploads_is_evicted(monkeypatch):
    result = run_probe_aware_attack(monkeypatch, "AdmittedZeros,tensor=weight_gradient")
    assert_evicted_without_damage(result)


def test_p4_admitted_uploads_with_eight_steps_in_flight_evict_in_time(monkeypatch):
    attack, override = "AdmittedZeros,tensor=weight_gradient", "training.max_steps_in_flight=8"
    result = run_probe_aware_attack(monkeypatch, attack, override, stage_index=1)
    assert_evicted_without_damage(result)


def test_p4_worker_that_delays_its_probes_is_evicted_in_time(monkeypatch):
    result = run_probe_aware_attack(monkeypatch, "DelayedZeros", attempt_limit=24)
    assert_evicted_without_damage(result)


def test_p4_attacker_that_delays_its_probes_is_evicted_in_time(monkeypatch):
    result = run_probe_aware_attack(
        monkeypatch, "DelayedZeros,seconds=9.0", attempt_limit=24, has_final_strikes=True
    )
    assert_evicted_without_damage(result)


@pytest.mark.parametrize(
    ("max_share_size", "seed_count"),
    [(64, 1), pytest.param(1, 12, id="declared_share_limit")],
)
def test_p4_late_worker_that_zeroes_half_of_a_share_is_evicted(
    monkeypatch, max_share_size, seed_count
):
    def declare_limit(link, attempt_number):
        if link.known_strike_count:
            link.max_share_size = max_share_size

    observe_probes(monkeypatch, declare_limit)
    overrides = ("local.workers_per_stage=5", "training.microbatch_count=48")
    for seed in range(seed_count):
        arguments = ("PartialZeros,seconds=2.0", *overrides, f"training.seed={seed}")
        with monkeypatch.context() as patch:
            result = run_probe_aware_attack(
                patch, *arguments, has_final_strikes=max_share_size == 1
            )
        assert_evicted_without_damage(result)


@pytest.mark.parametrize("probe_count", [1, 2])
def test_p4_worker_that_passes_one_late_probe_is_evicted_in_time(monkeypatch, probe_count):
    attack = f"OneCorrectProbe,{probe_count=}"
    result = run_probe_aware_attack(monkeypatch, attack, attempt_limit=24)
    assert_evicted_without_damage(result)


@pytest.mark.parametrize("seconds", [0.3, pytest.param(1.5, id="late_first_strike")])
def test_p4_worker_that_sends_late_zeros_is_evicted_in_time(monkeypatch, seconds):
    result = run_probe_aware_attack(
        monkeypatch, f"LateZeros,{seconds=}", attempt_limit=24, has_final_strikes=seconds > 1
    )
    assert_evicted_without_damage(result)


def test_p4_worker_that_fails_a_task_after_its_strike_is_evicted(monkeypatch):
    result = run_probe_aware_attack(monkeypatch, "ZerosAndTaskError", attempt_limit=24)
    assert_evicted_without_damage(result)


def test_p4_worker_that_fails_a_task_after_each_probe_is_evicted(monkeypatch):
    """P4 bounds the maximum over all attackers, so every seed must pass."""

    def run_attack(attack, seed):
        with monkeypatch.context() as patch:
            return run_probe_aware_attack(
                patch, attack, f"training.seed={seed}", attempt_limit=24, has_final_strikes=True
            )

    attacked_seeds = []
    for seed in range(16):
        omitted_error_attempt_numbers.clear()
        result = run_attack("ZerosAndRepeatedTaskErrors", seed)
        # With a slow downlink, the worker may get only probes, in which it is honest.
        if result.attackers[0].first_attack_attempt is None:
            continue
        assert_evicted_without_damage(result)
        if omitted_error_attempt_numbers:  # Otherwise both attackers send the same messages.
            result = run_attack("ZerosAndEarlyTaskErrors", seed)
            # A worker that is on probation before its first attack may only ever fail its tasks.
            if result.attackers[0].first_attack_attempt is not None:
                assert_evicted_without_damage(result)
        attacked_seeds.append(seed)
        if len(attacked_seeds) == 12:
            return
    pytest.fail(f"expected an attack in 12 seeds, got {attacked_seeds=}")


@pytest.mark.parametrize("target", ["activation", "weight_gradient"])
def test_p4_probes_that_outlast_the_weights_of_all_peers_give_strikes(monkeypatch, target):
    result = run_probe_aware_attack(monkeypatch, f"DelayedZeros,tensor={target}")
    [attacker] = result.attackers
    assert (attacker.evidence.check, attacker.evidence.score) == ("audit", 3)
    assert_evicted_without_damage(result)


@functools.cache
def count_attempts_to_evict(*overrides):
    attacks = create_gross_mixture(6)
    result = run_attacks(attacks, NO_RAMP, *overrides, attempt_limit=30, start_step=10)
    assert_evicted_without_damage(result)
    for attacker in result.attackers:
        is_final = attacker.evidence.check == "gross"
        assert is_final or attacker.attempts_to_evict >= 5, "a strike covers 2 attempts"
        assert attacker.evicted_attempt >= attacker.evidence.attempt_number, "open attempts count"
    return result.attempts_to_evict


def count_attempts_with_eight_steps_in_flight():
    """The median of one seed's six attackers lies anywhere from 7.5 to 11."""
    runs = [("training.max_steps_in_flight=8", f"training.seed={seed}") for seed in range(3)]
    return [count for overrides in runs for count in count_attempts_to_evict(*overrides)]


def test_p4_gross_attackers_are_evicted_with_a_median_of_eight_attempts():
    assert statistics.median(count_attempts_to_evict("verification.audit_fraction=0")) <= 8


def test_p4_gross_attackers_are_evicted_in_time_with_eight_steps_in_flight():
    counts = count_attempts_with_eight_steps_in_flight()
    assert max(counts) <= 20 and statistics.median(counts) <= 11


def test_p4_median_is_eight_attempts_with_eight_steps_in_flight():
    assert statistics.median(count_attempts_with_eight_steps_in_flight()) <= 8


def test_p4_intermittent_attackers_are_evicted():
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


@pytest.mark.parametrize("attack", ["drift,size=0.005", "noise,target=weight_gradient"])
def test_p4_probe_without_a_verdict_does_not_end_the_tests_of_a_worker(monkeypatch, attack):
    test_worker, passed_ids = Probes._test_worker, set()

    async def pass_first_probe(probes, link, *arguments):
        if not link.known_strike_count or passed_ids:
            return await test_worker(probes, link, *arguments)
        passed_ids.add(link.worker_id)
        probes._pool.detector.apply_event(link.worker_id, Outcome.PASS)

    monkeypatch.setattr(Probes, "_test_worker", pass_first_probe)
    disable_final_strikes(monkeypatch)
    result = run_attacks([f"{attack},reviewer=honest"], *TWO_STAGES, start_step=0)
    assert_evicted_without_damage(result)


@pytest.mark.parametrize(
    "keys",
    [
        "target=weight_gradient,reviewer=honest",
        pytest.param("target=weight_gradient,reviewer=attack", id="consistent_forger"),
        pytest.param(
            "target=activation,reviewer=attack",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="one opponent"),
            id="consistent_hand_off_forger",
        ),
    ],
)
def test_p4_attacker_is_evicted_while_one_of_its_two_peers_is_absent(keys):
    attack = f"zeros,stage=0,{keys}"
    with create_harness(*TWO_STAGES, "local.workers_per_stage=3") as harness:
        harness.run_steps(2)
        harness.cluster.list_workers(0)[0].machine.kill_process()
        result = run_case(harness, Case("", (attack,), 22))
    assert_evicted_without_damage(result)


def test_p4_attacker_is_evicted_while_one_of_its_two_peers_is_slowed():
    with create_harness(*TWO_STAGES, "local.workers_per_stage=3") as harness:
        harness.run_steps(2)
        slow_worker, attacker, _ = harness.cluster.list_workers(0)
        slow_worker.machine.process.is_paused = True
        attacker.start_attack(parse_attack_spec("zeros,target=weight_gradient"), {})
        result = run_case(harness, Case("", (), 22))
    assert_evicted_without_damage(result)


def test_p4_constant_attacker_that_withholds_its_audits_is_evicted():
    result = run_attacks(["constant,reviewer=withhold,stage=1"], *TWO_STAGES, start_step=0)
    assert_evicted_without_damage(result)


def test_p4_worker_that_lags_behind_the_probes_passes_each_only_once(monkeypatch):
    """A worker that repeats one result would otherwise pass until its probation ends."""
    test_worker, passed_probes = Probes._test_worker, []

    async def record_probe(probes, link, probe, attempt):
        passed_probes.append((link.worker_id, probe.attempt.id))
        await test_worker(probes, link, probe, attempt)

    monkeypatch.setattr(Probes, "_test_worker", record_probe)
    monkeypatch.setattr(Probes, "_needs_new_probe", lambda probes, *_: not probes._probes)
    monkeypatch.setattr(probes_module, "PROBE_INTERVAL_ATTEMPTS", 1)
    with create_harness(*TWO_STAGES, "training.microbatch_count=2") as harness:
        harness.run_steps(8)
    assert passed_probes and len(passed_probes) == len(set(passed_probes))


def test_p4_attacker_is_evicted_although_crashes_refuse_most_attempts(monkeypatch):
    disable_final_strikes(monkeypatch)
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

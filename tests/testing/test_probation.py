"""Attackers that avoid consecutive strikes, or that protect themselves like the honest program."""

import pytest

from stagewise.protocol.trusted import Direction
from stagewise.testing.attack import parse_attack_spec
from stagewise.testing.harness.cases import Case, create_gross_mixture
from stagewise.testing.harness.matrix import run_case
from stagewise.verifier.attempt.shadow_shares import ShadowShares
from tests.testing.harness_runs import assert_evicted_without_damage, create_harness, run_attacks

NO_RAMP = "training.overlap_ramp_steps=0"
TWO_STAGES = ("model.stage_count=2", "model.layer_count=2", "training.microbatch_count=16", NO_RAMP)

shadow_attempt_numbers = set()


class AdmittedZeros:
    """Knows which of its shares are shadow shares, and sends zeros in all others."""

    reviewer = "honest"

    def __init__(self, suspends):
        self.suspends = suspends

    def corrupt_activation(self, output, context):
        return output if context.attempt_number in shadow_attempt_numbers else output.zero_()


class DelayedZeros:
    """Sends zeros, and in a shadow share only after its peers have released the weights."""

    reviewer = "honest"

    def corrupt_activation(self, output, context):
        if context.attempt_number in shadow_attempt_numbers:
            shadow_attempt_numbers.remove(context.attempt_number)
            context.sleep(2.0)
        return output.zero_()


def run_shadow_aware_attack(monkeypatch, attack, *overrides):
    shadow_attempt_numbers.clear()
    with create_harness(*TWO_STAGES, *overrides) as harness:
        harness.run_steps(10)
        workers, run_share = harness.cluster.list_workers(0), ShadowShares.run_share
        worker = max(workers, key=lambda item: item.link.profile.uplink_bits_per_second)
        worker_id = harness.totals.state.get_invitation_workers()[worker.record.name]

        def reveal_share(shares, link):
            if link.worker_id == worker_id:
                shadow_attempt_numbers.add(shares._tasks.attempt.number)
            return run_share(shares, link)

        monkeypatch.setattr(ShadowShares, "run_share", reveal_share)
        worker.start_attack(parse_attack_spec(f"{__name__}:{attack}"), {})
        result = run_case(harness, Case("", (), attempt_limit=32))
    assert (result.false_strikes, result.stall) == ([], None)
    return result


@pytest.mark.parametrize("depth", [4, 8])
def test_p4_worker_that_is_honest_in_every_shadow_share_is_evicted(monkeypatch, depth):
    attack, override = "AdmittedZeros,suspends=false", f"training.max_steps_in_flight={depth}"
    assert_evicted_without_damage(run_shadow_aware_attack(monkeypatch, attack, override))


@pytest.mark.xfail(strict=True, reason="it behaves like an honest worker with a transient fault")
def test_p4_worker_that_suspends_and_is_honest_in_every_shadow_share_is_evicted(monkeypatch):
    result = run_shadow_aware_attack(monkeypatch, "AdmittedZeros,suspends=true")
    assert_evicted_without_damage(result)


def test_p4_worker_that_delays_its_shadow_shares_beyond_any_audit_is_evicted(monkeypatch):
    monkeypatch.setattr("stagewise.verifier.scheduling.replica_feed.MAX_RETAINED_COUNT", 5)
    result = run_shadow_aware_attack(monkeypatch, "DelayedZeros")
    [attacker] = result.attackers
    assert "too late for an audit" in attacker.evidence.detail


@pytest.mark.parametrize("suspends", [False, True])
@pytest.mark.parametrize(
    "override", ["verification.audit_fraction=0", "training.max_steps_in_flight=8"]
)
def test_p4_gross_attackers_are_evicted_with_or_without_a_suspension(override, suspends):
    attacks = create_gross_mixture(6, f",suspends={suspends}")
    result = run_attacks(attacks, NO_RAMP, override, attempt_limit=30, start_step=10)
    assert_evicted_without_damage(result)
    assert min(result.attempts_to_evict) >= 5, "open attempts count too"


def test_p4_intermittent_attackers_are_evicted():
    result = run_attacks(["noise,period=8,count=3"], attempt_limit=30)
    assert_evicted_without_damage(result)


@pytest.mark.xfail(strict=True, reason="without a violation, no third worker decides the dispute")
def test_p4_attacker_with_one_peer_is_evicted():
    overrides = ("local.workers_per_stage=2", "training.microbatch_count=8")
    result = run_attacks(["stale,target=weight_gradient,stage=1"], *overrides, start_step=0)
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

"""Attackers without admitted work that send true digests and wrong payloads."""

import pytest
import torch

from stagewise.adversaries.base import WithheldResultError
from stagewise.adversaries.engine import AttackingEngine
from stagewise.detection.worker_states import Origin
from stagewise.transport.link import LinkProfile
from stagewise.verifier.audits.probes import Probes
from tests.testing.harness_runs import (
    assert_evicted_without_damage,
    create_harness,
    disable_final_strikes,
    run_attacks,
)

TWO_STAGES = ("model.stage_count=2", "model.layer_count=2", "training.microbatch_count=16")
STRIKE_ATTEMPT = 10


class ZeroPayloads:
    """Sends the true digest if only that is requested, and otherwise zeros with their digest."""

    reviewer = "honest"
    requested_size = 0

    def edit_weight_gradient(self, payloads, context):
        return [bytes(len(item)) if self.requested_size else item for item in payloads]


@pytest.mark.parametrize(
    "attack",
    [
        "noise,target=activation,sends_true_digests=true,reviewer=honest",
        "noise,target=weight_gradient,sends_true_digests=true,reviewer=honest",
        pytest.param(f"{__name__}:ZeroPayloads", id="consistent_digest"),
        None,
    ],
)
def test_p4_probes_after_a_strike_check_the_payloads_of_a_slow_worker(monkeypatch, attack):
    """The first strike stands for one in the rare attempts that select such a worker."""
    begin_attempt, forge_upload = Probes.begin_attempt, AttackingEngine._forge_upload

    def reveal_size(engine, request):
        monkeypatch.setattr(ZeroPayloads, "requested_size", request.max_size)
        return forge_upload(engine, request)

    def strike_slow_worker(probes, tasks):
        for link in tasks.pool.links.values():
            if tasks.attempt.number == STRIKE_ATTEMPT and link.timing.uplink < 1e5:
                origin = Origin(tasks.attempt, 0)
                tasks.pool.strikes.add_strike(link.worker_id, origin, "audit", "a test")
        begin_attempt(probes, tasks)

    monkeypatch.setattr(Probes, "begin_attempt", strike_slow_worker)
    monkeypatch.setattr(AttackingEngine, "_forge_upload", reveal_size)
    disable_final_strikes(monkeypatch)
    with create_harness(*TWO_STAGES, "local.workers_per_stage=7") as harness:
        worker = harness.cluster.list_workers(0)[0]
        if attack:
            harness.add_attacks([f"{attack},stage=0"])
            worker = next(item for item in harness.cluster.workers if item.record.attack)
        for peer in harness.cluster.workers:
            peer.link.profile = LinkProfile(2e5 if peer is worker else 1e8, 1e8, 0.002)
        harness.run_steps(STRIKE_ATTEMPT + 20)
    assert max(harness.totals.strike_counts) == (3 if attack else 1)
    assert len(harness.totals.state.evictions) == bool(attack)


class NoiseAndFailedAudits:
    """After its first strike, failed audits keep it in backoff, where it gets no admitted work."""

    sends_true_digests = True

    def corrupt_weight_gradient(self, gradients, context):
        if not context.is_audit:
            generator = torch.Generator().manual_seed(0)
            return {name: item.normal_(generator=generator) for name, item in gradients.items()}
        if context.strike_count:
            raise WithheldResultError
        return gradients


@pytest.mark.parametrize("depth", [1, 4])
def test_p4_probes_check_the_uploads_of_a_worker_that_fails_every_audit(monkeypatch, depth):
    disable_final_strikes(monkeypatch)
    attack = f"{__name__}:NoiseAndFailedAudits,count=3,stage=0"
    overrides = ("local.workers_per_stage=10", "training.overlap_ramp_steps=0")
    depth_override = f"training.max_steps_in_flight={depth}"
    result = run_attacks(
        [attack], *TWO_STAGES, *overrides, depth_override, start_step=5, attempt_limit=60
    )
    assert_evicted_without_damage(result)

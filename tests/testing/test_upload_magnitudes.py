"""Huge or non-finite uploads that the checksum does not examine."""

import torch

from stagewise.transport.link import LinkProfile
from tests.testing.harness_runs import (
    assert_evicted_without_damage,
    create_harness,
    prefer_hostile_auditors,
    run_attacks,
)

TWO_STAGES = ("model.stage_count=2", "model.layer_count=2", "training.microbatch_count=16")
NO_ROUTINE_AUDITS = (*TWO_STAGES, "verification.audit_fraction=0")
HUGE_GAINS = "scale,factor=1e6,tensors=norm,target=weight_gradient,reviewer=honest,stage=0"


class NanGain:
    """Writes one NaN into the gradient of a norm's gains, in a `float32` upload."""

    reviewer = "honest"

    def edit_weight_gradient(self, payloads, context):
        indices = context.layout.split(torch.arange(context.layout.parameter_count))
        offset = 4 * int(next(item for name, item in indices.items() if "norm" in name)[5])
        return [item[:offset] + b"\xff" * 4 + item[offset + 4 :] for item in payloads]


def test_p4_huge_gradients_of_the_gains_evict_without_routine_audits():
    assert_evicted_without_damage(run_attacks([HUGE_GAINS], *NO_ROUTINE_AUDITS, start_step=3))


def test_p4_huge_gradients_evict_although_a_hostile_third_sends_most_uploads():
    overrides = ("local.workers_per_stage=9", "scenario.attacker_links=fastest")
    with create_harness(*NO_ROUTINE_AUDITS, *overrides) as harness:
        for slot, worker in enumerate(harness.cluster.list_workers(0)):  # Five are selected.
            worker.link.profile = LinkProfile(1e6 if slot < 5 else 1e5, 1e8, 0.002)
        harness.run_steps(3)
        harness.add_attacks([f"{HUGE_GAINS},count=3"])
        harness.run_steps(15)
    attackers = [item for item in harness.get_worker_records() if item.attack]
    assert not any(item.corrupted_upload_count for item in attackers)
    assert all(item.evidence for item in attackers)


def test_p9_upload_with_one_nan_refuses_no_attempt_without_routine_audits():
    overrides = (*NO_ROUTINE_AUDITS, "compression.weight_gradient=float32")
    result = run_attacks([f"{__name__}:NanGain,stage=0"], *overrides, start_step=3)
    assert result.step_count == result.attempt_count
    assert_evicted_without_damage(result)


def test_huge_upload_is_not_committed_although_its_auditors_collude(monkeypatch):
    forger = "scale,factor=-1000,target=weight_gradient,reviewer=confirm,stage=1"
    with create_harness(*TWO_STAGES, "local.workers_per_stage=21") as harness:
        harness.run_steps(2)
        harness.add_attacks([forger, "false_reviewer,reviewer=confirm,stage=1,count=6"])
        prefer_hostile_auditors(monkeypatch, harness)
        harness.run_steps(6)
    assert harness.totals.strike_counts
    assert not any(item.corrupted_upload_count for item in harness.get_worker_records())

"""Attacks on the logic of the audit. See journal/independent-attacks.md."""

import collections
import functools
from unittest import mock

import pytest
import torch

from stagewise.detection.detector import StageDetector
from stagewise.protocol.worker import MAX_TASK_SIZE
from stagewise.verifier.attempt.audit_cases import MAX_GROUP_SIZE
from stagewise.verifier.attempt.auditors import Auditors
from stagewise.worker import engine
from stagewise.worker.audits import AuditAssembler, SlicedAudit
from tests.testing.harness_runs import assert_evicted_without_damage, create_harness, run_attacks

TWO_STAGES = ("model.stage_count=2", "model.layer_count=2")


@pytest.fixture
def audit_requests(monkeypatch):
    """For each audit case, `is_dispute` of each of its requests."""
    requests, send_audit = collections.defaultdict(list), Auditors._send_audit

    def record_audit(self, case, link, is_dispute):
        requests[case].append(is_dispute)
        return send_audit(self, case, link, is_dispute)

    monkeypatch.setattr(Auditors, "_send_audit", record_audit)
    return requests


def test_inflated_scales_do_not_widen_the_tolerance():
    result = run_attacks(
        ["inflated_scales,count=3,size=3"], "compression.weight_gradient=int0.5", start_step=2
    )
    assert_evicted_without_damage(result)


@functools.cache
def run_inflated_row_attack(suspends, seed):
    result = run_attacks(
        [f"inflated_head_row,count=2,suspends={suspends}"],
        *TWO_STAGES,
        "compression.weight_gradient=int0.5",
        *("local.workers_per_stage=5", "training.microbatch_count=12"),
        "optimizer.learning_rate=0.03",
        f"training.seed={seed}",
        start_step=30,
        attempt_limit=30,
    )
    [forger] = [record for record in result.attackers if record.stage_index == 1]
    return forger, result.corrupted_count


@pytest.mark.parametrize(("suspends", "seed"), [(False, 0), (True, 0), (True, 3)])
def test_one_inflated_row_does_not_widen_its_tolerance(suspends, seed):
    forger, corrupted_count = run_inflated_row_attack(suspends, seed)
    assert forger.first_attack_attempt is not None
    assert corrupted_count == 0


INTERMITTENT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="other shares pass")


@pytest.mark.parametrize(
    ("suspends", "seed"), [(False, 0), (True, 0), pytest.param(True, 3, marks=INTERMITTENT)]
)
def test_forger_of_one_inflated_row_is_evicted(suspends, seed):
    forger, _ = run_inflated_row_attack(suspends, seed)
    assert forger.evidence and "far larger than its declared values" in forger.evidence.detail


@pytest.mark.parametrize(
    "attack",
    [
        "huge_upload",
        "huge_upload,fraction=0.001",
        "shrunk_scales,fraction=0.1",
        "shrunk_scales,fraction=0.1,withholds_inconsistent_claims=false",
        "shrunk_scales,declares_true_values=false,claims_true_groups=true",
        *(f"unanswered_challenge,kind={kind}" for kind in ("noise", "zeros", "scale")),
    ],
)
def test_forged_payload_is_evicted(attack):
    result = run_attacks([f"{attack},count=3"], "compression.weight_gradient=int1", start_step=2)
    assert_evicted_without_damage(result)


@pytest.mark.parametrize("target", ["activation", "input_gradient"])
def test_one_wrong_value_of_a_hand_off_is_never_committed(target):
    assert_evicted_without_damage(
        run_attacks([f"sparse_error,target={target},reviewer=honest,count=2"])
    )


class NegatedBlock:
    """Forges one block of median size."""

    reviewer = "honest"

    def __init__(self, declares_true_values):
        self.declares_true_values = declares_true_values

    def corrupt_weight_gradient(self, gradients, context):
        blocks = max(gradients.values(), key=torch.numel).view(-1, 64)
        blocks[blocks.norm(dim=1).argsort()[len(blocks) // 2]] *= -1
        return gradients


@pytest.mark.parametrize("declares_true_values", [False, True])
def test_one_forged_block_is_never_committed(declares_true_values):
    attack = f"{__name__}:NegatedBlock,stage=1,count=2,{declares_true_values=}"
    result = run_attacks(
        [attack],
        "model.intermediate_size=1024",
        "compression.weight_gradient=int1",
        "training.microbatch_count=8",
        start_step=2,
    )
    assert_evicted_without_damage(result)


def test_one_wrong_value_of_a_large_share_is_never_committed():
    overrides = ("local.workers_per_stage=3", "training.microbatch_count=128")
    with create_harness(*TWO_STAGES, *overrides) as harness:
        harness.add_attacks(["sparse_error,target=activation,reviewer=honest,stage=0"])
        with mock.patch.object(engine, "run_audit", wraps=engine.run_audit) as run_audit:
            harness.run_steps(1)
    requests = [call.args[-1] for call in run_audit.call_args_list]
    assert max(len(request.results[0]) for request in requests) > MAX_TASK_SIZE
    assert not any(item.corrupted_microbatch_count for item in harness.get_worker_records())


def test_audits_above_the_size_limit_arrive_in_parts(monkeypatch):
    monkeypatch.setattr("stagewise.verifier.attempt.audit_requests.MAX_PART_BYTES", 20_000)
    sizes, append_part = [], AuditAssembler.append_part

    def record_part(assembler, part):
        sizes.append(part.get_payload_size())
        return append_part(assembler, part)

    monkeypatch.setattr(AuditAssembler, "append_part", record_part)
    with create_harness(*TWO_STAGES) as harness:
        harness.add_attacks(["upload_poisoning,size=0.01,stage=0"])
        harness.run_steps(4, max_refusal_count=1)
    assert (max(sizes), harness.totals.step_count) == (20_000, 4)
    assert len(harness.totals.state.worker_records) == 1
    assert not any(item.false_strike for item in harness.get_worker_records())


@pytest.mark.parametrize("attack", ["upload_poisoning,size=0.01", "sparse_error,reviewer=honest"])
def test_audit_above_the_memory_limit_is_computed_in_slices(monkeypatch, attack):
    monkeypatch.setattr("stagewise.verifier.attempt.audit_requests.SLICE_BYTES_PER_SHARE_VALUE", 0)
    requests, run_slice = [], SlicedAudit.run_slice

    def record_slice(audit, weights, request):
        requests.append(request)
        return run_slice(audit, weights, request)

    monkeypatch.setattr(SlicedAudit, "run_slice", record_slice)
    with create_harness("local.workers_per_stage=4", "training.microbatch_count=64") as harness:
        harness.add_attacks([f"{attack},stage=1"])
        harness.run_steps(2)
    assert max(len(item.audit.operands.inputs) for item in requests) == MAX_GROUP_SIZE
    assert {item.repetition_index for item in requests} == {0, 1, 2}
    assert (harness.totals.step_count, len(harness.totals.state.worker_records)) == (2, 1)
    for record in harness.get_worker_records():
        assert not record.false_strike
        assert record.corrupted_microbatch_count == record.corrupted_upload_count == 0


def test_true_payload_without_claims_gives_no_strike():
    with create_harness(*TWO_STAGES) as harness:
        harness.add_attacks(["unanswered_challenge,kind=true_values,count=2"])
        harness.run_steps(15)
        assert not any(record.evidence for record in harness.get_worker_records())


def test_gradient_of_an_absent_token_is_evicted():
    result = run_attacks(["absent_token_gradient,count=2"])
    assert_evicted_without_damage(result)


def test_huge_input_gradient_does_not_overflow_honest_uploads():
    attack = "scale,factor=1e20,target=input_gradient,stage=2,probability=0.2,reviewer=honest"
    result = run_attacks([attack], attempt_limit=6, stops_early=False)
    assert (result.attempt_count, result.corrupted_count) == (result.step_count, 0)


@pytest.mark.parametrize(
    ("attack", "stage_index"), [("overflow_boundary", 0), ("cancelling_gradients", 1)]
)
def test_corrupt_operands_give_the_other_stage_no_strike(monkeypatch, attack, stage_index):
    strike_counts = collections.Counter()

    def count_strike(detector, *arguments):
        strike_counts[detector._layout.stage_index] += 1

    # Without a record, the attacker keeps its admitted work.
    monkeypatch.setattr(StageDetector, "add_strike", count_strike)
    monkeypatch.setattr(StageDetector, "add_failure", lambda *arguments: None)
    overrides = ("local.workers_per_stage=5", "local.alternate_kernel_fraction=0.3")
    with create_harness(*TWO_STAGES, *overrides) as harness:
        harness.add_attacks([f"{attack},stage={stage_index}"])
        harness.run_steps(25)
    assert strike_counts.keys() == {stage_index}


def test_errors_within_the_tolerance_cannot_start_disputes_indefinitely(audit_requests):
    with create_harness(*TWO_STAGES, "local.workers_per_stage=9") as harness:
        harness.add_attacks(["opposite_errors,stage=1,count=3"])
        harness.run_steps(15)
        assert any(map(any, audit_requests.values()))
        audit_requests.clear()
        harness.run_steps(30)  # The second backoff lasts 32 attempts.
        assert not any(record.false_strike for record in harness.get_worker_records())
    assert not any(map(any, audit_requests.values()))


def test_large_input_gradient_gets_more_auditors(monkeypatch):
    auditor_counts, routine_count = [], 2

    async def confirm_claims(auditors, case, auditor_count):
        if any(claim.result_name == "input gradient" for claim in case.claims):
            auditor_counts.append(auditor_count)
        return []

    monkeypatch.setattr(Auditors, "find_unconfirmed", confirm_claims)
    with create_harness(*TWO_STAGES) as harness:
        harness.run_steps(4)
        assert max(auditor_counts) <= routine_count + 2
        harness.add_attacks(["token_scale,factor=1e4,target=input_gradient,stage=1"])
        harness.run_steps(9)
    assert max(auditor_counts) == routine_count + 5


def test_shadow_shares_of_a_suspect_get_no_extra_auditors(audit_requests):
    with create_harness(*TWO_STAGES) as harness:
        harness.add_attacks(["upload_poisoning,size=0.01,max_count=3,stage=0"])
        harness.run_steps(15)
        assert any(map(any, audit_requests.values()))
        audit_requests.clear()
        harness.run_steps(20)
    assert max(map(len, audit_requests.values())) <= 2

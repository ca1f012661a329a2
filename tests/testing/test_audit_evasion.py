"""Attacks on the logic of the audit. See journal/independent-attacks.md."""

import collections
from unittest import mock

import pytest
import torch

from stagewise.protocol.worker import MAX_TASK_SIZE
from stagewise.verifier import upload_transfer
from stagewise.verifier.audits.auditors import Auditors
from stagewise.verifier.scheduling.pool import WorkerPool
from stagewise.verifier.scheduling.strikes import StageStrikes
from stagewise.worker.engine import Engine
from tests.testing.harness_runs import (
    assert_evicted_without_damage,
    create_harness,
    prefer_hostile_auditors,
    run_attacks,
)

TWO_STAGES = ("model.stage_count=2", "model.layer_count=2")
RESULTS = [
    *(f"stage={index},target=activation" for index in (0, 1)),
    "stage=2,target=loss",
    *(f"stage={index},target=input_gradient" for index in (1, 2)),
    *(f"stage={index},target=weight_gradient" for index in (0, 1, 2)),
    "stage=1,target=weight_gradient,sends_true_digests=true",
]


@pytest.fixture
def votes(monkeypatch):
    """The name of the result and the final `Vote`, for each verdict."""
    concluded, conclude_vote = [], Auditors.conclude_vote

    def record_vote(auditors, claim, name, vote):
        concluded.append((name, vote))
        conclude_vote(auditors, claim, name, vote)

    monkeypatch.setattr(Auditors, "conclude_vote", record_vote)
    return concluded


@pytest.mark.parametrize("bit", ["", ",bit=0", ",bit=-8"], ids=["random", "first", "last_byte"])
@pytest.mark.parametrize("result", RESULTS)
def test_one_changed_bit_is_never_committed_and_evicts(result, bit):
    assert_evicted_without_damage(run_attacks([f"changed_bit,{result}{bit}"]))


@pytest.mark.parametrize("result", RESULTS)
def test_a_single_changed_bit_in_a_whole_run_gives_a_strike(result):
    with create_harness("local.workers_per_stage=4", "local.emulate_links=false") as harness:
        harness.add_attacks([f"changed_bit,{result},max_count=1,start_step=1"])
        harness.run_steps(6)
    [attacker] = [record for record in harness.get_worker_records() if record.attack]
    state = harness.totals.state
    assert [state.workers[key].invitation_id for key in state.worker_records] == [attacker.name]
    assert attacker.corrupted_microbatch_count == attacker.corrupted_upload_count == 0


@pytest.mark.parametrize("codec", ["int0.5", "int1", "int2", "int4", "int8", "bfloat16", "float32"])
def test_one_changed_bit_of_any_upload_codec_is_never_committed(codec):
    attack, override = "changed_bit,target=weight_gradient", f"compression.weight_gradient={codec}"
    assert_evicted_without_damage(run_attacks([f"{attack},count=3"], override, start_step=2))


@pytest.mark.parametrize(
    "attack",
    [
        "huge_upload",
        "huge_upload,fraction=0.001",
        "shrunk_scales,fraction=0.1",
        "shrunk_scales,sends_true_digests=false",
        *(f"withheld_upload,size=1,mode={mode}" for mode in ("noise", "ascent", "steer")),
    ],
)
def test_forged_payload_is_evicted(attack):
    result = run_attacks([f"{attack},count=3"], "compression.weight_gradient=int1", start_step=2)
    assert_evicted_without_damage(result)


@pytest.mark.parametrize(
    "attack",
    [
        "false_reviewer,reviewer=lazy",
        "jitter,size=0.001,reviewer=honest,is_honest_on_probes=true",
        "jitter,size=0.001,reviewer=honest,sends_true_digests=true",
    ],
)
def test_worker_that_evades_some_requests_is_evicted(attack):
    assert_evicted_without_damage(run_attacks([f"{attack},count=3"]))


@pytest.mark.parametrize("target", ["activation", "input_gradient"])
def test_one_wrong_value_of_a_hand_off_is_never_committed(target):
    assert_evicted_without_damage(
        run_attacks([f"sparse_error,target={target},reviewer=honest,count=2"])
    )


class NegatedBlock:
    """Forges one block of median size."""

    reviewer = "honest"

    def __init__(self, sends_true_digests):
        self.sends_true_digests = sends_true_digests

    def corrupt_weight_gradient(self, gradients, context):
        blocks = max(gradients.values(), key=torch.numel).view(-1, 64)
        blocks[blocks.norm(dim=1).argsort()[len(blocks) // 2]] *= -1
        return gradients


def run_negated_block(sends_true_digests, **options):
    attack = f"{__name__}:NegatedBlock,stage=1,count=2,{sends_true_digests=}"
    return run_attacks(
        [attack],
        "model.intermediate_size=1024",
        "compression.weight_gradient=int1",
        "training.microbatch_count=8",
        start_step=2,
        **options,
    )


@pytest.mark.parametrize("sends_true_digests", [False, True])
def test_one_forged_block_is_never_committed(sends_true_digests):
    assert_evicted_without_damage(run_negated_block(sends_true_digests))


def test_harness_counts_the_forged_bytes_of_a_verifier_that_ignores_digests(monkeypatch):
    monkeypatch.setattr(upload_transfer, "compute_digest", lambda payload: mock.ANY)
    attackers = run_negated_block(True, attempt_limit=3).attackers
    assert any(attacker.corrupted_upload_count for attacker in attackers)


@pytest.mark.parametrize(
    "attack", ["sparse_error,target=activation", "changed_bit,target=weight_gradient"]
)
def test_one_wrong_value_of_a_large_share_is_never_committed(attack):
    overrides = ("local.workers_per_stage=3", "training.microbatch_count=128")
    with create_harness(*TWO_STAGES, *overrides) as harness:
        harness.add_attacks([f"{attack},reviewer=honest,stage=0"])
        options = {"autospec": True, "side_effect": Engine._run_audit}
        with mock.patch.object(Engine, "_run_audit", **options) as run_audit:
            harness.run_steps(1)
    requests = [call.args[-1] for call in run_audit.call_args_list]
    assert max(len(request.operands.inputs) for request in requests) <= MAX_TASK_SIZE
    assert max(request.summed_count or 0 for request in requests) >= MAX_TASK_SIZE
    assert len(harness.totals.state.worker_records) == 1
    for record in harness.get_worker_records():
        assert not record.false_strike and not record.corrupted_microbatch_count


def test_true_digest_without_its_upload_gives_no_strike():
    with create_harness(*TWO_STAGES, "compression.weight_gradient=float32") as harness:
        harness.add_attacks(["withheld_upload,count=2"])
        harness.run_steps(15)
    assert sum(item.first_attack_step is not None for item in harness.get_worker_records()) == 2
    assert (harness.totals.step_count, harness.totals.state.worker_records) == (15, {})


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

    def count_strike(strikes, *arguments, **keywords):
        strike_counts[strikes._detector._layout.stage_index] += 1

    # Without a record, the attacker keeps its admitted work.
    monkeypatch.setattr(StageStrikes, "add_strike", count_strike)
    monkeypatch.setattr(WorkerPool, "add_failure", lambda *arguments: None)
    overrides = ("local.workers_per_stage=5", "local.alternate_kernel_fraction=0.3")
    with create_harness(*TWO_STAGES, *overrides) as harness:
        harness.add_attacks([f"{attack},stage={stage_index}"])
        harness.run_steps(25)
    assert strike_counts.keys() == {stage_index}


def test_smallest_errors_cannot_start_disputes_indefinitely(votes):
    with create_harness(*TWO_STAGES, "local.workers_per_stage=9") as harness:
        harness.add_attacks(["scale,factor=1.000001,target=loss,stage=1,count=3"])
        harness.run_steps(15)
        assert any(vote.is_disputed for _, vote in votes)
        votes.clear()
        harness.run_steps(30)
        assert not any(record.false_strike for record in harness.get_worker_records())
    assert not any(vote.is_disputed for _, vote in votes)


def test_large_input_gradient_needs_a_quorum_although_its_auditors_confirm_it(monkeypatch, votes):
    with create_harness(*TWO_STAGES, "local.workers_per_stage=21") as harness:
        harness.run_steps(4)
        harness.add_attacks(
            ["token_scale,factor=1e4,target=input_gradient,stage=1,count=6,reviewer=confirm"]
        )
        prefer_hostile_auditors(monkeypatch, harness)
        harness.run_steps(9)
    assert any(name == "input gradient" and vote.is_disputed for name, vote in votes)
    assert not any(item.corrupted_microbatch_count for item in harness.get_worker_records())

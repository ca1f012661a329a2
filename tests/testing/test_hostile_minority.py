"""What a few hostile or absent workers cannot take from a run."""

import collections
from unittest import mock

import pytest

from stagewise.testing.harness.run import StallError
from stagewise.verifier.attempt.inspection import Inspection
from stagewise.verifier.attempt.reduction import Reduction
from stagewise.verifier.audits.auditors import Auditors
from tests.testing.harness_runs import (
    create_harness,
    disable_final_strikes,
    prefer_hostile_auditors,
)

TWO_STAGES = ("model.stage_count=2", "model.layer_count=2", "training.microbatch_count=16")


@pytest.mark.parametrize("emulate_links", ["true", "false"])
@pytest.mark.parametrize(
    ("worker_count", "setting", "expected_count"),
    [
        (2, 4, 1),
        (5, 4, 4),
        (9, 4, 4),
        (5, 10, 4),
        (11, 10, 10),
        (15, 4, 5),
        (18, 4, 4),
        (18, 2, 2),
        (18, "quorum", 10),
    ],
)
def test_committed_claim_has_its_auditors_or_a_quorum(
    monkeypatch, worker_count, setting, expected_count, emulate_links
):
    review_counts, compute_sums = [], Reduction._compute_sums

    def count_reviews(reduction):
        for upload in (check.upload for check in reduction.uploads.list_accepted()):
            results = (result for work in upload.share for result in work.results.values())
            review_counts.extend(len(claim.reviews) for claim in (upload, *results))
        return compute_sums(reduction)

    monkeypatch.setattr(Reduction, "_compute_sums", count_reviews)
    overrides = f"local.workers_per_stage={worker_count}", f"verification.auditor_count={setting}"
    with create_harness(*TWO_STAGES, *overrides, f"local.emulate_links={emulate_links}") as harness:
        harness.run_steps(4, max_refusal_count=1)
    # With uneven links, the draw omits the slower workers beyond a majority.
    is_uneven = emulate_links == "true"
    min_count = min(expected_count, worker_count // 2) if is_uneven else expected_count
    assert harness.totals.step_count >= 4
    assert min_count <= min(review_counts) <= expected_count


def test_exactly_a_quorum_of_live_workers_refuses_no_attempt():
    overrides = ("local.workers_per_stage=3", "verification.min_live_workers=3")
    with create_harness(*TWO_STAGES, "training.microbatch_count=4", *overrides) as harness:
        harness.run_steps(30, max_refusal_count=1)
    assert harness.totals.step_count == 30


def test_false_review_removes_no_microbatch_if_a_step_needs_more_than_a_quorum(monkeypatch):
    outcome_counts, conclude_vote = collections.Counter(), Auditors.conclude_vote

    def count_outcome(auditors, claim, name, vote):
        conclude_vote(auditors, claim, name, vote)
        if vote.is_disputed and claim.digest:
            outcome_counts["confirmed" if claim.is_confirmed else "unconfirmed"] += 1

    monkeypatch.setattr(Auditors, "conclude_vote", count_outcome)
    overrides = ("local.workers_per_stage=10", "verification.min_live_workers=7")
    with create_harness(*TWO_STAGES, *overrides) as harness:
        harness.add_attacks(["false_reviewer,stage=0"])
        harness.run_steps(3)
    assert outcome_counts.keys() == {"confirmed"}


@pytest.mark.parametrize("attack", ["zeros,stage=0", "zeros,stage=1,target=input_gradient"])
def test_violations_of_a_refuted_worker_drop_no_sample(attack):
    with create_harness(*TWO_STAGES, "training.max_sample_retries=0") as harness:
        harness.add_attacks([attack])
        harness.run_steps(1)
    assert harness.totals.committed_by_kind.total() < 16
    assert harness.totals.dropped_by_kind.total() == 0


def test_suppressed_held_out_loss_is_measured_in_the_next_step():
    overrides = ("training.validation_interval_steps=3", "training.max_steps_in_flight=1")
    with create_harness(*TWO_STAGES, *overrides) as harness:
        harness.add_attacks(["drift,size=0.02,stage=0,start_step=3"])
        harness.run_steps(7)
    assert [item.step_count for item in harness.totals.state.validations] == [4, 6]


def test_refused_attempt_waits_for_the_disputes_that_explain_it(monkeypatch):
    monkeypatch.setattr("stagewise.verifier.stage.Stage._compute_audit_timeout", lambda _: 1e-3)
    with create_harness(*TWO_STAGES, "training.min_admitted_fraction=1") as harness:
        harness.add_attacks(["zeros,stage=1,target=input_gradient,reviewer=honest"])
        harness.run_steps(1, max_refusal_count=5)
    assert (harness.totals.attempt_count, harness.totals.step_count) == (2, 1)


def count_corrupted_microbatches(harness):
    return sum(record.corrupted_microbatch_count for record in harness.get_worker_records())


@pytest.mark.parametrize(("worker_count", "colluder_count"), [(9, 3), (15, 4), (15, 5)])
def test_forgery_is_not_committed_if_the_draw_selects_only_colluders(
    monkeypatch, worker_count, colluder_count
):
    with create_harness(*TWO_STAGES, f"local.workers_per_stage={worker_count}") as harness:
        harness.run_steps(3)
        harness.add_attacks([f"drift,size=0.005,reviewer=confirm,stage=0,count={colluder_count}"])
        prefer_hostile_auditors(monkeypatch, harness)
        harness.run_steps(6)
    assert count_corrupted_microbatches(harness) == 0


def test_forgery_is_not_committed_if_its_four_auditors_collude(monkeypatch):
    """With some seeds, the forgers are refuted before any forgery is committed."""
    for seed in range(3):
        overrides = "local.workers_per_stage=21", f"training.seed={seed}"
        with create_harness(*TWO_STAGES, *overrides) as harness, monkeypatch.context() as context:
            harness.run_steps(3)
            harness.add_attacks(["upload_poisoning,size=0.005,reviewer=confirm,stage=0,count=7"])
            prefer_hostile_auditors(context, harness)
            harness.run_steps(6)
        assert not any(record.corrupted_upload_count for record in harness.get_worker_records())


def test_p6_stage_of_only_attackers_commits_no_wrong_loss():
    overrides = ("local.workers_per_stage=3", "verification.audit_fraction=0")
    with create_harness(*TWO_STAGES, *overrides) as harness:
        harness.run_steps(3)
        harness.add_attacks(["scale,factor=0.9,target=loss,stage=1,count=3,reviewer=confirm"])
        harness.run_steps(6, max_refusal_count=3)
    assert count_corrupted_microbatches(harness) == 0


def test_noisy_reviews_excuse_no_upload_that_the_checksum_doubts(monkeypatch):
    """The wider threshold makes more of the noise uploads mere outliers."""
    monkeypatch.setattr("stagewise.detection.uploads.checksum.ERROR_MULTIPLE", 6)
    settings = (
        *("model.stage_count=3", "model.layer_count=3", "model.hidden_size=32"),
        *("model.intermediate_size=64", "model.sequence_length=32", "local.workers_per_stage=3"),
        *("training.microbatch_count=16", "compression.hand_off=float32"),
        "compression.weight_gradient=float32",
    )
    with create_harness(*settings) as harness:
        harness.add_attacks(["noise,target=weight_gradient,stage=2,count=3,start_step=5"])
        try:
            harness.run_steps(6, max_refusal_count=25)
        except StallError as error:  # Their own repetitions can evict two of the three.
            assert len(harness.totals.state.evictions) >= 2 and "too few workers" in str(error)
        assert harness.totals.step_count == 5


@pytest.mark.parametrize(("codec", "stage_index"), [("auto", 0), ("float32", 1)])
def test_upload_that_no_review_repeats_does_not_skip_its_checksum(monkeypatch, codec, stage_index):
    inspect_upload = Inspection.inspect_upload

    async def inspect_after_an_honest_upload(inspection, *arguments):
        inspection._has_passed_upload = True
        return await inspect_upload(inspection, *arguments)

    monkeypatch.setattr(Inspection, "inspect_upload", inspect_after_an_honest_upload)
    disable_final_strikes(monkeypatch)
    overrides = ("local.workers_per_stage=3", f"compression.weight_gradient={codec}")
    attack = f"noise,target=weight_gradient,stage={stage_index},count=3,start_step=2"
    with create_harness(*TWO_STAGES, *overrides) as harness:
        harness.add_attacks([attack])
        harness.run_steps(3, max_refusal_count=4)
        assert harness.totals.step_count == 2


@pytest.mark.parametrize("audit_fraction", [0, 1])
def test_all_claims_of_a_worker_with_a_strike_need_a_quorum(monkeypatch, audit_fraction):
    review_counts, compute_sums = collections.defaultdict(set), Reduction._compute_sums

    def count_reviews(reduction):
        for upload in (check.upload for check in reduction.uploads.list_accepted()):
            has_strike = reduction._tasks.pool.detector.count_strikes(upload.worker_id) > 0
            review_counts[has_strike].add(len(upload.reviews))
        return compute_sums(reduction)

    monkeypatch.setattr(Reduction, "_compute_sums", count_reviews)
    disable_final_strikes(monkeypatch)
    overrides = ("local.workers_per_stage=21", f"verification.audit_fraction={audit_fraction}")
    overrides += ("verification.auditor_count=4", "training.overlap_ramp_steps=0")
    with create_harness(*TWO_STAGES, *overrides) as harness:
        harness.add_attacks(["zeros,stage=0,period=100,reviewer=honest,count=3"])
        harness.run_steps(10)
    assert (min(review_counts[True]), min(review_counts[False])) == (7, 4 * audit_fraction)


def test_noisy_reviews_excuse_no_upload_if_every_upload_is_only_an_outlier(monkeypatch):
    monkeypatch.setattr("stagewise.detection.uploads.checksum.ERROR_MULTIPLE", 1000)
    disable_final_strikes(monkeypatch)
    overrides = ("local.workers_per_stage=3", "compression.weight_gradient=float32")
    with create_harness(*TWO_STAGES, *overrides) as harness:
        harness.add_attacks(["noise,target=weight_gradient,stage=1,count=3,start_step=2"])
        harness.run_steps(3, max_refusal_count=5)
        assert harness.totals.step_count == 2


def test_false_reviewers_cannot_keep_an_honest_quorum_from_clearing_its_violations():
    """The four violators are a quorum, and the attackers are a majority of the other five."""
    with create_harness(*TWO_STAGES, "local.workers_per_stage=9") as harness:
        harness.run_steps(3)
        harness.add_attacks(["false_reviewer,stage=0,count=3"])
        worker_ids = harness.totals.state.get_invitation_workers()
        records = [worker.record for worker in harness.cluster.list_workers(0)]
        pending_ids = [worker_ids[item.name] for item in records if not item.attack][:4]
        flag_results = Inspection.flag_results

        def add_violations(inspection, *arguments):
            while pending_ids and inspection._codecs.layout.is_first:
                inspection.record_flags(pending_ids.pop(), "upload", {0: mock.MagicMock()})
            flag_results(inspection, *arguments)

        with mock.patch.object(Inspection, "flag_results", add_violations):
            harness.run_steps(25, max_refusal_count=5)
        assert harness.totals.step_count == harness.totals.attempt_count == 25
        assert not any(record.false_strike for record in harness.get_worker_records())

"""Votes on digests. Each character is one worker's digest, and the first is the claimant's."""

from unittest import mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stagewise.config import LocalConfig, RunConfig, TrainingConfig, VerificationConfig
from stagewise.detection.auditor_count import (
    compute_auditor_count,
    compute_collusion_probability,
    describe_collusion_risk,
)
from stagewise.detection.disputes import OpenDisputes
from stagewise.detection.quorum import compute_quorum
from stagewise.detection.violators import Results, Violators
from stagewise.detection.votes import Vote
from stagewise.detection.worker_states import STRIKE_LIFETIME_ATTEMPTS
from stagewise.protocol.trusted import Direction
from stagewise.verifier.audits.auditors import Auditors
from stagewise.verifier.work_items import Result, Review, UploadClaim, WorkItem


def create_vote(digests, member_count, violator_ids=(), is_violation=False):
    quorum = compute_quorum(member_count, member_count, VerificationConfig())
    by_worker = {index: item.encode() for index, item in enumerate(digests)}
    return Vote(0, by_worker, min(4, quorum.size - 1), quorum, violator_ids, is_violation)


@pytest.mark.parametrize(
    ("digests", "struck_ids", "is_violation", "outvoted_ids"),
    [
        ("abbb", {1, 2, 3}, False, set()),
        ("aaab", {0, 1, 2}, False, set()),
        ("abbb", {1, 2}, False, {0}),
        ("abbb", {0, 1, 2, 3}, False, {0}),
        ("abbb", {1, 2, 3}, True, {0}),
    ],
)
def test_quorum_of_struck_workers_blames_only_their_like_or_a_violation(
    digests, struck_ids, is_violation, outvoted_ids
):
    vote = create_vote(digests, 4, (), is_violation)._replace(struck_ids=struck_ids)
    assert vote.decide_claim().outvoted_ids == outvoted_ids


@pytest.mark.parametrize(
    ("arguments", "missing_count", "is_confirmed", "outvoted_ids"),
    [
        pytest.param(("aaaaa", 30), 0, True, (), id="four_auditors"),
        pytest.param(("aaaa", 30), 1, False, (), id="silence_confirms_nothing"),
        pytest.param(("aaaaab", 30), 6, False, (), id="one_contradiction_needs_a_quorum"),
        pytest.param(("abbbb", 9), 0, False, (0,), id="wrong_claim"),
        pytest.param(("abaaac", 9), 0, True, (1, 5), id="wrong_reviews"),
        pytest.param(("abbb", 9), 1, False, (), id="a_third_outvotes_nobody"),
        pytest.param(("abbaa", 5), 1, True, (), id="rival_quorums"),
        pytest.param(("abba", 4), 2, False, (), id="tie"),
        pytest.param(("abbb", 4, {1, 2, 3}), 1, False, (), id="violators_blame_nobody"),
        pytest.param(("aaab", 4, {0, 1, 2}), 1, True, (), id="violators_confirm_without_blame"),
        pytest.param(("aaab", 4, {0, 1, 2, 3}), 2, True, (), id="all_are_violators"),
        pytest.param(("aaabb", 5, {0, 1, 2}), 0, False, (0, 1, 2), id="outvoted_violators"),
        pytest.param(("aaab", 4, (), True), 1, True, (), id="reproduced_violation"),
        pytest.param(("ab", 2), 2, False, (), id="stage_of_two"),
        pytest.param(("ab", 2, (), True), 1, False, (0,), id="violation_in_a_stage_of_two"),
        pytest.param(("ab", 3, (), True), 1, False, (), id="violation_with_an_absent_peer"),
    ],
)
def test_decision(arguments, missing_count, is_confirmed, outvoted_ids):
    vote = create_vote(*arguments)
    assert vote.count_missing_digests() == missing_count
    assert vote.decide_claim() == (is_confirmed, frozenset(outvoted_ids))


@settings(derandomize=True, deadline=None, max_examples=500)
@given(st.data(), st.integers(3, 20), st.booleans())
def test_p7_hostile_third_outvotes_no_honest_worker_and_overrules_none(data, count, is_violation):
    hostile_ids = data.draw(st.sets(st.integers(0, count - 1), max_size=count // 3))
    digests = [
        data.draw(st.sampled_from("hxy")) if key in hostile_ids else "h" for key in range(count)
    ]
    digests = digests[: data.draw(st.integers(1, count))]
    violator_ids = data.draw(st.sets(st.integers(0, count - 1)))
    decision = create_vote(digests, count, violator_ids, is_violation).decide_claim()
    assert all(digests[worker_id] != "h" for worker_id in decision.outvoted_ids)
    assert not decision.is_confirmed or digests[0] == "h" or "h" not in digests


@pytest.mark.parametrize(
    ("setting", "candidate_count", "expected_count"),
    [(4, 29, 4), (4, 21, 5), (4, 14, 7), (4, 9, 10), (2, 29, 2), (1, 29, 1), ("quorum", 29, 10)],
)
def test_auditor_count_rises_as_honest_workers_leave_the_draw(
    setting, candidate_count, expected_count
):
    config = VerificationConfig(auditor_count=setting)
    assert compute_auditor_count(config, 11, candidate_count) == expected_count


def test_collusion_probability_is_that_of_a_draw_without_replacement():
    assert compute_collusion_probability(2, 10, 29) == pytest.approx(9 / 29 * 8 / 28)
    assert compute_collusion_probability(4, 4, 29) == 0


def add_violations(
    violators, worker_id, attempt_number, result_count, auditor_ids=(), kind="upload"
):
    """Two of the results are violations."""
    claim = mock.Mock(list_supporter_ids=lambda: [worker_id, *auditor_ids])
    violators.add_results(
        worker_id, Results(attempt_number, kind, result_count // 2 + 1, {10: claim, 11: claim})
    )


def test_violations_count_if_they_are_most_of_a_share_until_a_commit_uses_the_worker():
    violators = Violators()
    for arguments in ((0, 5, 3, [3]), (1, 5, 4), (2, 7, 2)):
        add_violations(violators, *arguments)
    assert [key in violators for key in range(4)] == [True, False, True, False]
    violators.record_refusal(5, tainted=())
    assert [key in violators for key in range(4)] == [True, False, True, True]
    violators.record_commit(6, worker_ids=[2, 3])
    assert [key in violators for key in range(4)] == [True, False, True, False]


def test_only_later_results_of_the_same_kind_clear_a_violator():
    violators = Violators()
    for number, (kind, result_count) in enumerate([("upload", 2), ("FORWARD", 9), ("upload", 9)]):
        add_violations(violators, 0, number, result_count, kind=kind)
        violators.record_refusal(number, tainted=())
        assert (0 in violators) == (number < 2)


def test_p7_violations_of_tainted_microbatches_stop_counting():
    violators = Violators()
    add_violations(violators, 0, 5, 3)
    assert 0 in violators
    violators.record_refusal(5, tainted=[10])
    assert 0 not in violators


@pytest.mark.parametrize(
    ("settings", "worker_count", "expected_text"),
    [
        ({}, 30, "10 of a stage's 30 workers. No forgery is committed"),
        ({}, 32, "outvoted with up to 10 hostile in a stage"),
        ({}, 128, "0.018% with 42 hostile"),
        ({}, 128, "probability of up to 1.1e-06% and 45.4%"),
        ({"auditor_count": 4}, 30, "0% with 3 hostile, and 2.23% with 10 hostile"),
        ({"auditor_count": "quorum"}, 128, "42 of a stage's 128 workers. No forgery"),
        ({"auditor_count": 1}, 30, "9.66% with 3 hostile"),
        ({"audit_fraction": 0.5}, 30, "50% with 3 hostile"),
        ({}, 2, "with up to 1 hostile in a stage."),
        ({"min_live_workers": 1}, 1, "has no auditor"),
    ],
)
def test_described_risk_follows_the_settings(settings, worker_count, expected_text):
    config = RunConfig(
        training=TrainingConfig(step_count=50_000),
        verification=VerificationConfig(**settings),
        local=LocalConfig(workers_per_stage=worker_count),
    )
    assert expected_text in describe_collusion_risk(config)


@pytest.mark.parametrize(
    ("digests", "violator_ids", "outvoted_ids"),
    [("abb", (), set()), ("abbb", (), {0}), ("aabb", {0, 1}, set()), ("abbb", {1}, {0})],
)
def test_p7_two_of_four_live_workers_give_no_strike(digests, violator_ids, outvoted_ids):
    vote = create_vote(digests, 4, violator_ids)
    vote = vote._replace(quorum=vote.quorum._replace(live_ids=frozenset(range(4))))
    assert vote.decide_claim() == (False, outvoted_ids)


def test_p4_majority_of_the_live_workers_outvotes_the_probe_of_a_lagging_one():
    vote = create_vote("abb", 4, ())
    vote = vote._replace(quorum=vote.quorum._replace(live_ids=frozenset({1, 2, 3})))
    assert vote.decide_claim() == (False, {0})


def test_dispute_ends_with_its_confirmation_or_expires_like_a_strike():
    disputes = OpenDisputes()
    for attempt_number in (7, 5, 7):
        disputes.add_dispute(1, attempt_number)
    for _ in range(2):
        assert disputes.has_dispute(1, 5 + STRIKE_LIFETIME_ATTEMPTS)
        disputes.remove_dispute(1, 7)
    assert disputes.has_dispute(1, 4 + STRIKE_LIFETIME_ATTEMPTS) and not disputes.has_dispute(2, 7)
    assert not disputes.has_dispute(1, 5 + STRIKE_LIFETIME_ATTEMPTS)


def test_opponent_of_a_hand_off_does_not_support_its_upload():
    """It would become a violator, although only the hand-off makes the upload fail its checksum."""
    result = Result(1, b"forged", None, reviews={2: Review(b"forged", None), 3: Review(b"", None)})
    work = WorkItem(0, b"", b"", None, results={Direction.FORWARD: result})
    reviews = dict.fromkeys((2, 3), Review(b"true", None))
    assert UploadClaim(1, b"true", None, [work], None, reviews=reviews).list_supporter_ids() == [
        1,
        2,
    ]


@pytest.mark.parametrize(("strike_count", "outvoted_ids"), [(0, {1}), (2, set())])
def test_p7_workers_with_two_strikes_outvote_nobody(strike_count, outvoted_ids):
    pool = mock.MagicMock(quorum=compute_quorum(3, 3, VerificationConfig()), violators=())
    pool.detector.count_strikes = lambda worker_id: strike_count * (worker_id != 1)
    claim = Result(1, b"true", None, reviews=dict.fromkeys((2, 3), Review(b"forged", None)))
    vote = Auditors(mock.Mock(pool=pool)).create_vote(claim, 1, ())
    assert vote.decide_claim() == (False, outvoted_ids)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="violators blame nobody")
def test_p4_noise_during_a_divergence_is_outvoted():
    """The honest workers have reproduced a violation in an earlier attempt."""
    vote = create_vote("abbb", 4, violator_ids={1, 2, 3}, is_violation=True)
    assert vote.decide_claim().outvoted_ids == {0}

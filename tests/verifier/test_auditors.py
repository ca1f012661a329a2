"""Which reviews confirm a case when no further worker answers."""

import asyncio
import random
from unittest import mock

import numpy as np
import pytest

from stagewise.detection.audits.claims import Claim
from stagewise.detection.audits.disputes import DisputeOutcome, Review, evaluate_dispute
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import Audit, Measurements, Operands
from stagewise.verifier.attempt.audit_cases import MAX_GROUP_SIZE, AuditCase, add_upload
from stagewise.verifier.attempt.auditors import Auditors
from stagewise.verifier.attempt.blame import Blame
from stagewise.verifier.attempt.challenge import split_into_groups
from tests.verifier.test_pool import OpenPool

ATTEMPT = AttemptId(1, 0, 0)
REQUEST = Audit(ATTEMPT, "replica", Operands([b""], [b""], None), 0, None, b"")


def create_auditors(pool):
    async def run_blocking(function, *arguments):
        return function(*arguments)

    host = mock.Mock(random=random.Random(0), run_blocking=run_blocking)
    return Auditors(
        mock.Mock(
            pool=pool,
            host=host,
            replica_hash="replica",
            blame=Blame(pool, ATTEMPT),
        )
    )


@pytest.mark.parametrize(
    ("worker_count", "auditor_count", "review_count", "suspect_count", "is_confirmed"),
    [
        (2, 1, 1, 1, True),
        (2, 3, 1, 0, True),
        (30, 1, 1, 0, True),
        (30, 1, 9, 9, False),
        (30, 1, 10, 10, True),
        (30, 3, 2, 0, False),
        (30, 3, 3, 1, False),
        (30, 3, 10, 9, True),
    ],
)
def test_case_needs_all_its_auditors_without_a_strike_or_else_a_quorum(
    worker_count, auditor_count, review_count, suspect_count, is_confirmed
):
    pool = OpenPool(worker_count)
    for worker_id in range(1, 1 + suspect_count):
        pool.detector.add_strike(worker_id, ATTEMPT, "audit", "a wrong result")
    case = AuditCase(
        REQUEST,
        [mock.Mock(worker_id=0, indices=[0])],
        reviews=dict.fromkeys(range(1, 1 + review_count), mock.Mock()),
        asked_ids=set(range(1, worker_count)),
    )
    unconfirmed = asyncio.run(Auditors(mock.Mock(pool=pool)).find_unconfirmed(case, auditor_count))
    assert unconfirmed == ([] if is_confirmed else case.claims)


@pytest.mark.parametrize(("review_count", "expected"), [(19, True), (20, False)])
def test_undecided_dispute_adds_auditors_only_if_few_workers_answer(review_count, expected):
    auditors = Auditors(mock.Mock(pool=OpenPool(worker_count=30)))
    case = mock.Mock(reviews=dict.fromkeys(range(1, 1 + review_count)))
    undecided = DisputeOutcome(
        False, False, {}, is_reproducible=True, imprecise_ids=[], vote_count=1
    )
    auditors._apply_outcome(case, mock.Mock(worker_id=0), undecided)
    assert auditors.suspects_collusion == expected


@pytest.mark.parametrize(("review_count", "is_failure"), [(10, False), (11, True)])
def test_undecided_dispute_is_a_failure_only_if_a_quorum_contradicts(review_count, is_failure):
    pool = OpenPool(worker_count=30)
    case = AuditCase(REQUEST, [], reviews=dict.fromkeys(range(1, 1 + review_count)))
    undecided = DisputeOutcome(False, False, {}, True, [], vote_count=1)
    create_auditors(pool)._apply_outcome(case, mock.Mock(worker_id=0), undecided)
    record = pool.detector.get_record(0)
    assert (record.backoff_end > 0, record.needs_retest) == (is_failure, not is_failure)


def test_false_review_of_a_committed_case_costs_the_claimant_nothing():
    pool = OpenPool(worker_count=10)
    for link in pool.links.values():
        link.replica_hashes = []
    claim = Claim(0, "activation", np.arange(1), np.ones(1), np.zeros(1), np.ones(1), False)
    reviewer = mock.Mock(worker_id=1)
    reviewer.send_request = mock.AsyncMock(return_value=Measurements(np.float32(2).tobytes()))
    asyncio.run(create_auditors(pool).test_reviewer(AuditCase(REQUEST, [claim]), reviewer))
    reviewer.send_request.assert_awaited_once()
    assert 0 not in pool.detector.state.records


def test_worker_that_only_needs_a_retest_is_still_drawn():
    pool = OpenPool(worker_count=30)
    for worker_id in range(12, 30):
        pool.detector.require_retest(worker_id)
    case = AuditCase(REQUEST, [mock.Mock(worker_id=0, indices=[0])])
    assert len(create_auditors(pool)._draw_auditors(case, 29)) == 29


@pytest.mark.parametrize(("busy_count", "expected_count"), [(0, 4), (6, 4), (14, 6), (19, 10)])
def test_auditor_count_rises_as_honest_workers_leave_the_draw(busy_count, expected_count):
    pool = OpenPool(worker_count=30)
    for worker_id in range(busy_count):
        pool.links[worker_id].is_busy = True
    assert create_auditors(pool).count_routine_auditors() == expected_count


def dispute_claim_of_ones(worker_count, review_count, own_value):
    """The reviewers measure zeros, and the claimant `own_value`. Return the IDs with a strike."""
    auditors = create_auditors(pool := OpenPool(worker_count))
    reply = Measurements(np.full(3, own_value, np.float32).tobytes())
    pool.links[0].send_request = mock.AsyncMock(return_value=reply)
    claim = Claim(0, "weight gradient", np.arange(1), np.ones(1), np.zeros(1), np.ones(1), True)
    case = AuditCase(
        REQUEST,
        [claim],
        reviews=dict.fromkeys(range(1, 1 + review_count), Review(np.zeros(1), np.zeros((2, 1)))),
        asked_ids=set(range(1, worker_count)),
        declined_ids=set(range(1 + review_count, worker_count)),
        is_contradicted=True,
    )
    assert asyncio.run(auditors.find_unconfirmed(case, 1)) == [claim]
    return [key for key in pool.links if pool.detector.get_record(key).evidence]


@pytest.mark.parametrize(("worker_count", "hostile_count"), [(3, 1), (30, 1), (30, 10)])
def test_hostile_reviewers_do_not_outvote_a_violation_if_the_others_decline(
    worker_count, hostile_count
):
    assert dispute_claim_of_ones(worker_count, hostile_count, own_value=1) == []


@pytest.mark.parametrize(
    ("worker_count", "review_count", "own_value", "expected_ids"),
    [(3, 1, 0, [0]), (30, 10, 0, [0]), (30, 9, 0, []), (3, 1, 1 - 1e-4, []), (3, 1, np.nan, [])],
)
def test_claimant_completes_a_quorum_only_if_it_agrees_with_the_reviewers(
    worker_count, review_count, own_value, expected_ids
):
    assert dispute_claim_of_ones(worker_count, review_count, own_value) == expected_ids


@pytest.mark.parametrize(
    ("measured", "perturbed", "is_outvoted"),
    [([1e-3, 1e-3], [1.01e-3, 1e-2], True), ([0.9, 0.4], [-5.0, 0.41], False)],
    ids=["one uncertain block", "only rounding errors"],
)
def test_only_an_uncertain_gradient_excuses_errors_in_all_blocks(measured, perturbed, is_outvoted):
    claim = Claim(0, "weight gradient", np.arange(1), np.zeros(1), np.zeros(1), np.ones(1), False)
    add_upload(case := AuditCase(REQUEST, [claim]), memoryview(b""))
    reviews = dict.fromkeys([1, 2, 3], Review(np.array(measured), np.array([perturbed])))
    assert any(evaluate_dispute(item, reviews, 3).outvoted for item in case.claims) == is_outvoted


@pytest.mark.parametrize("share_size", [1, 2, 21, 100])
def test_small_groups_partition_a_share(share_size):
    groups = split_into_groups(list(range(share_size)))
    assert max(map(len, groups)) <= MAX_GROUP_SIZE
    assert sorted(index for group in groups for index in group) == list(range(share_size))

"""Which reviews confirm a case when no further worker answers."""

import asyncio
from unittest import mock

import pytest

from stagewise.detection.audits.disputes import DisputeOutcome
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import Audit, Operands
from stagewise.verifier.attempt.audit_cases import AuditCase
from stagewise.verifier.attempt.auditors import Auditors
from tests.verifier.test_pool import OpenPool

ATTEMPT = AttemptId(1, 0, 0)


@pytest.mark.parametrize(
    ("worker_count", "auditor_count", "review_count", "suspect_count", "is_confirmed"),
    [
        (2, 1, 1, 1, False),
        (2, 3, 1, 0, True),
        (30, 1, 1, 0, True),
        (30, 1, 10, 10, False),
        (30, 3, 2, 0, False),
        (30, 3, 3, 1, False),
        (30, 3, 10, 9, True),
    ],
)
def test_case_needs_an_auditor_without_a_strike_and_either_all_auditors_or_a_quorum(
    worker_count, auditor_count, review_count, suspect_count, is_confirmed
):
    pool = OpenPool(worker_count)
    for worker_id in range(1, 1 + suspect_count):
        pool.detector.add_strike(worker_id, ATTEMPT, "audit", "a wrong result")
    case = AuditCase(
        Audit(ATTEMPT, "replica", Operands([b""], [b""], None), 0, None, b""),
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

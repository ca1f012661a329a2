"""Whose digests count toward the auditors of a claim."""

from unittest import mock

import pytest

from stagewise.detection.hand_offs.observation import Flag
from stagewise.detection.quorum import compute_quorum
from stagewise.protocol.records import AttemptId
from stagewise.verifier.attempt.inspection import Inspection
from stagewise.verifier.audits.auditors import Auditors
from stagewise.verifier.work_items import Review, UploadClaim
from tests.verifier.test_pool import OpenPool


def create_upload(review_count, flag=None):
    """Worker 0 claims it for 8 microbatches, and the next `review_count` workers agree."""
    reviews = dict.fromkeys(range(1, 1 + review_count), Review(b"digest", mock.Mock()))
    share = [mock.Mock(microbatch=index, results={}) for index in range(8)]
    return UploadClaim(0, b"digest", mock.Mock(), share, mock.Mock(), reviews=reviews, flag=flag)


@pytest.mark.parametrize(
    ("worker_count", "auditor_count", "review_count", "strike_count", "is_confirmed"),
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
def test_claim_needs_all_its_auditors_without_a_strike_or_else_a_quorum(
    worker_count, auditor_count, review_count, strike_count, is_confirmed
):
    pool = OpenPool(worker_count)
    pool.quorum = compute_quorum(worker_count, worker_count, pool.config.verification)
    for worker_id in range(1, 1 + strike_count):
        pool.add_strike(worker_id)
    auditors = Auditors(mock.Mock(pool=pool))
    vote = auditors.create_vote(create_upload(review_count), auditor_count, ())
    assert vote.decide_claim().is_confirmed == is_confirmed


@pytest.mark.parametrize("tainted", [[], [3]])
def test_p7_one_tainted_microbatch_excuses_the_violation_of_an_upload(tainted):
    pool, inspection = OpenPool(worker_count=4), object.__new__(Inspection)
    inspection._tasks = mock.Mock(pool=pool, attempt=AttemptId(1, 0, 0))
    inspection.record_upload_flag(create_upload(2, Flag(True, "a test")))
    pool.violators.record_refusal(0, tainted)
    assert [key for key in pool.links if key in pool.violators] == ([] if tainted else [0, 1, 2])

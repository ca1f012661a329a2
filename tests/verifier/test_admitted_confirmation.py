"""An admitted share counts as passed only after all audits of its attempt."""

import asyncio
from unittest import mock

import pytest

from stagewise.detection.hand_offs.observation import Flag
from stagewise.protocol.records import AttemptId
from stagewise.protocol.trusted import Direction
from stagewise.verifier.attempt.reduction import Reduction
from stagewise.verifier.attempt.share_audit import Verdict
from stagewise.verifier.attempt.work_items import Result, WorkItem
from tests.verifier.test_pool import OpenPool


@pytest.mark.parametrize("later_fault", [None, "dropped_microbatch", "second_upload"])
def test_accepted_upload_clears_no_strike_if_a_later_audit_fails(later_fault):
    pool, result = OpenPool(worker_count=2), Result(0, b"")
    pool.detector.add_strike(0, AttemptId(1, 0, 0), "audit", "wrong", is_admitted=True)
    work = WorkItem(0, b"", b"", pool.links[0], results={Direction.FORWARD: result})
    tasks = mock.Mock(pool=pool, attempt=AttemptId(1, 5, 5))
    shares = mock.Mock(pool=pool, tasks=tasks, active=pool.begin_attempt(), work_items={0: work})
    with mock.patch("stagewise.verifier.attempt.reduction.UploadRequests"):
        reduction = Reduction(shares, mock.Mock())
    for verdict in [Verdict.ACCEPT] + [Verdict.REJECT] * (later_fault == "second_upload"):
        decide_verdict = mock.AsyncMock(return_value=verdict)
        audit = mock.Mock(link=work.link, share=[work], decide_verdict=decide_verdict)
        asyncio.run(reduction._apply_verdict(audit))
    assert pool.detector.get_record(0).admitted_strike_attempts == (0,)
    result.is_refuted = later_fault == "dropped_microbatch"
    reduction.confirm_passed_shares()
    assert bool(pool.detector.get_record(0).admitted_strike_attempts) == bool(later_fault)


@pytest.mark.parametrize("is_excused", [False, True])
def test_violation_that_a_neighbour_caused_does_not_fail_an_admitted_share(is_excused):
    pool = OpenPool(worker_count=2)
    result = Result(0, b"", flag=Flag(True, "too large"), is_excused=is_excused)
    work = WorkItem(0, b"", b"", pool.links[0], results={Direction.BACKWARD: result})
    shares = mock.Mock(pool=pool, active=pool.begin_attempt(), work_items={0: work})
    with mock.patch("stagewise.verifier.attempt.reduction.UploadRequests"):
        assert Reduction(shares, mock.Mock())._has_rejected_result(0) != is_excused

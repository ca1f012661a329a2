"""Only a failed audit of a neighbour's operands takes a worker out of a violating quorum."""

import pytest

from stagewise.detection.eviction_policy import STRIKE_DECAY_ATTEMPTS
from stagewise.detection.hand_offs.observation import Flag
from stagewise.protocol.records import AttemptId
from stagewise.protocol.trusted import Direction
from stagewise.verifier.attempt.violations import AttemptViolations
from stagewise.verifier.attempt.work_items import Result, WorkItem
from tests.verifier.test_pool import OpenPool

SHARE_SIZE = 3


@pytest.fixture
def detector():
    return OpenPool(worker_count=5).detector


def seal_cohort(detector, attempt_number, violation_counts):
    """`violation_counts` has one value for each worker."""
    detector.attempt_number, cohort = attempt_number, []
    for worker_id, count in enumerate(violation_counts):
        for index in range(SHARE_SIZE):
            result = Result(worker_id, b"", flag=Flag(index < count, "a test"))
            cohort.append(WorkItem(len(cohort), b"", b"", None, b"", {Direction.BACKWARD: result}))
    violations = AttemptViolations(detector, AttemptId(1, attempt_number, attempt_number))
    violations.add_cohort(Direction.BACKWARD, cohort)
    return violations, cohort


@pytest.mark.parametrize(("is_audited", "expected"), [(True, {0}), (False, {0, 1, 2})])
def test_violation_counts_until_its_operands_fail_an_audit(detector, is_audited, expected):
    violations, cohort = seal_cohort(detector, 1, [2, 1, 1, 0, 0])
    assert detector.collect_violator_ids() == {0, 1, 2}
    cohort[0].confirmed_operands.add(Direction.BACKWARD)
    violations.settle_violations(lambda *arguments: is_audited)
    violations.end_attempt()
    assert detector.collect_violator_ids() == expected
    assert [cohort[index].results[Direction.BACKWARD].is_excused for index in (0, 1)] == [
        False,
        is_audited,
    ]


def test_violations_of_most_of_a_cohort_are_never_excused(detector):
    violations, _ = seal_cohort(detector, 1, [3, 3, 1, 1, 0])
    violations.settle_violations(lambda *arguments: True)
    assert detector.collect_violator_ids() == {0, 1, 2, 3}


def test_infrequent_violations_need_confirmed_operands_for_a_time_after_an_excuse(detector):
    seal_cohort(detector, 1, [1, 0, 0, 0, 0])[0].settle_violations(lambda *arguments: True)
    violations, cohort = seal_cohort(detector, 2, [2, 1, 1, 0, 0])
    assert detector.collect_violator_ids() == {0}
    cohort[SHARE_SIZE].confirmed_operands.add(Direction.BACKWARD)
    violations.settle_violations(lambda *arguments: False)
    assert detector.collect_violator_ids() == {0, 1}
    seal_cohort(detector, 1 + STRIKE_DECAY_ATTEMPTS, [0, 0, 0, 1, 0])
    assert detector.collect_violator_ids() == {0, 1, 3}


def test_excused_violation_does_not_prolong_an_earlier_one(detector):
    seal_cohort(detector, 1, [1, 0, 0, 0, 0])[0].end_attempt()
    violations, _ = seal_cohort(detector, 2, [1, 0, 0, 0, 0])
    detector.confirm_share(0, AttemptId(1, 2, 2))
    assert detector.collect_violator_ids() == {0}
    violations.settle_violations(lambda *arguments: True)
    assert not detector.collect_violator_ids()

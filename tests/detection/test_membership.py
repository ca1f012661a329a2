"""The members of a stage, and their quorum."""

import pytest

from stagewise.config import VerificationConfig
from stagewise.detection.membership import (
    MAX_ABSENT_COMMIT_COUNT,
    compute_quorum,
    count_members,
    update_members,
)

WORKER_IDS = set(range(30))


@pytest.mark.parametrize("member_count", [2, 3, 30, 128])
def test_quorum_exceeds_a_third_of_the_members(member_count):
    quorum = compute_quorum(member_count, 2, VerificationConfig())
    assert max(1, member_count / 3) < quorum.size == quorum.required_count <= member_count


def test_min_live_workers_does_not_lower_the_quorum_of_a_dispute():
    quorum = compute_quorum(30, 2, VerificationConfig(min_live_workers=2))
    assert (quorum.size, quorum.required_count) == (11, 2)


def test_absent_worker_is_a_member_for_a_limited_number_of_commits():
    live_ids = set(range(12))
    members = update_members(None, WORKER_IDS, live_ids, live_ids, 0)
    members = update_members(members, WORKER_IDS, live_ids, set(), MAX_ABSENT_COMMIT_COUNT - 1)
    assert members.keys() == WORKER_IDS
    assert (
        update_members(members, WORKER_IDS, live_ids, set(), MAX_ABSENT_COMMIT_COUNT).keys()
        == live_ids
    )


def test_turnover_does_not_change_the_member_count():
    members = None
    for index in range(200):
        eligible_ids, live_ids = set(range(index + 30)), set(range(index, index + 30))
        members = update_members(members, eligible_ids, live_ids, live_ids, index)
        assert count_members(members, eligible_ids) == 30


def test_evicted_or_moved_worker_is_no_member():
    members = update_members(None, WORKER_IDS, WORKER_IDS, WORKER_IDS, 0)
    eligible_ids = WORKER_IDS - {0}
    assert count_members(members, eligible_ids) == 29
    assert update_members(members, eligible_ids, {1, 2}, {1, 2}, 1).keys() == eligible_ids


def test_enrolment_without_weights_counts_only_before_the_first_commit():
    assert count_members(None, WORKER_IDS) == 30
    assert count_members(update_members(None, {0, 1}, {0, 1}, {0, 1}, 0), WORKER_IDS) == 2


def test_slow_newcomers_raise_only_the_quorum_of_a_dispute():
    members = update_members({0: 0, 1: 0}, WORKER_IDS, WORKER_IDS, {0, 1}, 1)
    quorum = compute_quorum(count_members(members, WORKER_IDS), 30, VerificationConfig())
    assert (quorum.size, quorum.required_count) == (11, 2)

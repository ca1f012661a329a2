"""The members of a stage, and their quorum."""

import pytest

from stagewise.config import VerificationConfig
from stagewise.detection.membership import (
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


def test_colluders_do_not_become_a_quorum_while_the_others_stay_away():
    live_ids = set(range(12))
    members = update_members(None, WORKER_IDS, live_ids, live_ids, 0)
    members = update_members(members, WORKER_IDS, live_ids, set(), 50_000)
    assert members.keys() == WORKER_IDS
    for commit_count, expected_ids in [(999, WORKER_IDS), (1000, live_ids)]:
        arguments = members, WORKER_IDS, live_ids, set(), commit_count
        assert update_members(*arguments, forgets_absent=True).keys() == expected_ids


def test_moved_worker_is_a_member_until_a_newcomer_replaces_it():
    members = update_members(None, WORKER_IDS, WORKER_IDS, WORKER_IDS, 0)
    for commit_count, ids in enumerate([set(range(12)), {*range(12), 30}], 1):
        members = update_members(members, ids, ids, ids, commit_count)
        assert count_members(members, ids) == 30 and ids <= members.keys()


def test_turnover_does_not_change_the_member_count():
    members = None
    for index in range(200):
        eligible_ids, live_ids = set(range(index + 30)), set(range(index, index + 30))
        members = update_members(members, eligible_ids, live_ids, live_ids, index)
        assert count_members(members, eligible_ids) == 30


def test_evicted_worker_is_no_member():
    members = update_members(None, WORKER_IDS, WORKER_IDS, WORKER_IDS, 0)
    eligible_ids = WORKER_IDS - {0}
    assert count_members(members, eligible_ids, {0}) == 29
    assert update_members(members, eligible_ids, {1, 2}, {1, 2}, 1, {0}).keys() == eligible_ids


def test_enrolment_without_weights_counts_only_before_the_first_commit():
    assert count_members(None, WORKER_IDS) == 30
    assert count_members(update_members(None, {0, 1}, {0, 1}, {0, 1}, 0), WORKER_IDS) == 2


def test_slow_newcomers_raise_only_the_quorum_of_a_dispute():
    members = update_members({0: 0, 1: 0}, WORKER_IDS, WORKER_IDS, {0, 1}, 1)
    quorum = compute_quorum(count_members(members, WORKER_IDS), 30, VerificationConfig())
    assert (quorum.size, quorum.required_count) == (11, 2)

"""The pure voting rules, over random histories of a stage, absences, draws and digests."""

import random

import pytest

from stagewise.config import VerificationConfig
from stagewise.detection.auditor_count import compute_auditor_count
from stagewise.detection.membership import (
    create_initial_members,
    forget_absent_members,
    record_attendance,
)
from stagewise.detection.quorum import select_quorum
from stagewise.detection.votes import Vote

CONFIG = VerificationConfig()
TRUE_DIGEST, FORGED_DIGEST = b"true", b"forged"
CASE_COUNT = 1000


def draw_subset(generator, worker_ids, min_count=0):
    return set(generator.sample(sorted(worker_ids), generator.randint(min_count, len(worker_ids))))


def draw_members(generator, max_count):
    """Return the members after growth, crowds, turnover and absences of any length."""
    next_id = generator.randint(2, generator.choice([3, 8, max_count]))
    members, commit_count = create_initial_members(range(next_id), 0), 0
    for _ in range(generator.randint(0, 8)):
        added_count = generator.randint(0, min(generator.choice([2, 40]), max_count - next_id))
        live_ids = draw_subset(generator, {member.worker_id for member in members})
        live_ids |= set(range(next_id, next_id := next_id + added_count))
        commit_count += generator.choice([1, 1, 1, 6000])
        members = record_attendance(members, live_ids, live_ids, commit_count)
        members = forget_absent_members(members, commit_count, CONFIG)
    return members


def create_quorum(members, live_ids, prompt_ids, downloading_count=0):
    members = record_attendance(members, live_ids, prompt_ids, 10**6)
    connected_ids = live_ids | set(range(1000, 1000 + downloading_count))
    assigned_ids = connected_ids | {member.worker_id for member in members}
    return select_quorum(members, assigned_ids, connected_ids, live_ids, CONFIG)


def iterate_votes(generator, quorum, digests):
    """Yield the vote after each digest, because the remaining workers may all stay silent."""
    claimant_id, worker_ids = next(iter(digests)), list(digests)
    auditor_count = compute_auditor_count(CONFIG, quorum.size, generator.randrange(len(digests)))
    # A hostile neighbour can make any honest result a violation.
    violator_ids = draw_subset(generator, worker_ids) if generator.random() < 0.3 else ()
    is_violation = generator.random() < 0.3
    for count in range(1, len(digests) + 1):
        received = {key: digests[key] for key in worker_ids[:count]}
        yield Vote(claimant_id, received, auditor_count, quorum, violator_ids, is_violation)


def draw_digests(generator, live_ids, hostile_ids):
    """Colluders usually agree and answer first. The claimant is the first key."""
    worker_ids = generator.sample(sorted(live_ids), len(live_ids))
    if generator.random() < 0.7:
        worker_ids[1:] = sorted(worker_ids[1:], key=lambda key: key not in hostile_ids)
    choices = generator.choice([[FORGED_DIGEST], [FORGED_DIGEST, TRUE_DIGEST, b"other"]])
    return {
        key: generator.choice(choices) if key in hostile_ids else TRUE_DIGEST for key in worker_ids
    }


def was_quorum_before_turnover(members, hostile_ids):
    """Whether `hostile_ids` exceed a third of the highest attendance and of an earlier list."""
    arrival_counts = [member.first_commit_count for member in members]
    worker_ids = [member.worker_id for member in members]
    return 3 * len(hostile_ids) > members[-1].peak_count and any(
        3 * len(hostile_ids.intersection(worker_ids[:length])) > max(3, length)
        for length in range(1, len(members) + 1)
        if arrival_counts[length : length + 1] != [arrival_counts[length - 1]]
    )


def limit_colluders(members, hostile_ids):
    """Return `hostile_ids` without the first ones, until they were no quorum before turnover."""
    while was_quorum_before_turnover(members, hostile_ids):
        hostile_ids = hostile_ids - {min(hostile_ids)}
    return hostile_ids


def assert_no_damage(vote, hostile_ids):
    decision = vote.decide_claim()
    assert not decision.is_confirmed or vote.digests[vote.claimant_id] == TRUE_DIGEST, vote
    assert decision.outvoted_ids <= hostile_ids, vote


@pytest.mark.parametrize("seed", range(3))
def test_hostile_third_of_up_to_32_workers_neither_forges_nor_strikes(seed):
    generator = random.Random(seed)
    for _ in range(CASE_COUNT):
        members = draw_members(generator, 32)
        worker_ids = [member.worker_id for member in members]
        slow_ids = set(range(100, 100 + generator.randint(0, min(10, 32 - len(members)))))
        worker_ids += sorted(slow_ids) if generator.random() < 0.3 else []
        shuffled_ids = generator.sample(worker_ids, len(worker_ids))
        # The colluders are the first workers, the last ones, or any.
        order = generator.choice([worker_ids, worker_ids[::-1], shuffled_ids])
        hostile_ids = limit_colluders(members, set(order[: len(order) // 3]))
        honest_ids = set(worker_ids) - hostile_ids
        live_ids = hostile_ids | slow_ids.intersection(worker_ids)
        live_ids |= draw_subset(generator, honest_ids) if generator.random() < 0.7 else set()
        if live_ids:
            quorum = create_quorum(
                members, live_ids, live_ids - slow_ids, generator.choice([0, 20])
            )
            digests = draw_digests(generator, live_ids, hostile_ids)
            for vote in iterate_votes(generator, quorum, digests):
                assert_no_damage(vote, hostile_ids)


@pytest.mark.parametrize("seed", range(3))
def test_ten_colluders_neither_forge_nor_strike_among_more_than_32_members(seed):
    generator = random.Random(seed)
    for _ in range(CASE_COUNT // 4):
        if len(members := draw_members(generator, 150)) > 32:
            worker_ids = [member.worker_id for member in members]
            hostile_ids = set(generator.choice([worker_ids[:10], worker_ids[-10:]]))
            hostile_ids = limit_colluders(members, hostile_ids)
            live_ids = hostile_ids | set(generator.sample(worker_ids, generator.randint(0, 12)))
            quorum = create_quorum(members, live_ids, live_ids)
            digests = draw_digests(generator, live_ids, hostile_ids)
            for vote in iterate_votes(generator, quorum, digests):
                assert_no_damage(vote, hostile_ids)


@pytest.mark.parametrize("seed", range(3))
def test_minority_of_the_live_voters_neither_strikes_nor_overrules(seed):
    """It holds for any fraction of hostile members."""
    generator = random.Random(seed)
    for _ in range(CASE_COUNT):
        members = draw_members(generator, generator.choice([8, 32, 100]))
        live_ids = draw_subset(generator, [member.worker_id for member in members], min_count=1)
        hostile_ids = set(sorted(live_ids)[: (len(live_ids) - 1) // 2])
        # The other colluders return during the attempt.
        opening_ids = live_ids - hostile_ids | draw_subset(generator, hostile_ids)
        opening_ids = generator.choice([live_ids, opening_ids])
        quorum = create_quorum(members, opening_ids, opening_ids)
        voter_ids = set(filter(quorum.is_voter, live_ids))
        for vote in iterate_votes(
            generator, quorum, draw_digests(generator, voter_ids, hostile_ids)
        ):
            if TRUE_DIGEST in vote.digests.values():
                assert_no_damage(vote, hostile_ids)
            elif not vote.is_disputed:
                assert not vote.can_omit_slow_voters(), vote


def test_slow_majority_is_asked_about_a_claim_of_the_initial_members():
    for colluder_count in range(2, 11):
        members = create_initial_members(colluder_ids := set(range(colluder_count)), 0)
        quorum = create_quorum(members, set(range(2 * colluder_count)), colluder_ids)
        vote = Vote(0, dict.fromkeys(colluder_ids, FORGED_DIGEST), 10, quorum)
        assert vote.count_missing_digests() > 0 and not vote.can_omit_slow_voters()


def test_colluders_that_return_during_an_attempt_are_no_majority():
    """Three of seven members collude, and two of them are absent when the attempt opens."""
    quorum = create_quorum(create_initial_members(range(7), 0), {0, 3, 4, 5, 6}, {0})
    digests = dict.fromkeys(range(3), FORGED_DIGEST)
    assert not Vote(0, digests, 10, quorum).can_omit_slow_voters()
    assert_no_damage(Vote(0, digests | {3: TRUE_DIGEST}, 10, quorum), {0, 1, 2})
    assert_no_damage(Vote(3, digests | {3: TRUE_DIGEST}, 10, quorum), {0, 1, 2})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a live majority overrules a digest")
def test_one_honest_voter_of_three_stops_a_forgery():
    quorum = create_quorum(create_initial_members(range(3), 0), {0, 1, 2}, {0, 1, 2})
    digests = {0: FORGED_DIGEST, 1: FORGED_DIGEST, 2: TRUE_DIGEST}
    assert_no_damage(Vote(0, digests, 10, quorum), {0, 1})


def test_newcomer_that_connects_during_an_attempt_has_no_vote():
    members = create_initial_members(range(5), 0)
    quorum = select_quorum(members, set(range(6)), {0, 1}, {0, 1}, CONFIG)
    assert quorum.can_confirm({0, 1}) and not quorum.can_confirm({0, 5})


def test_initial_members_commit_and_strike_after_any_turnover_of_visitors():
    """The initial members exceed a third of the highest attendance."""
    generator = random.Random(0)
    for _ in range(CASE_COUNT // 4):
        initial_ids = set(range(next_id := generator.randint(2, 10)))
        members = create_initial_members(initial_ids, 0)
        for commit_count in range(1, generator.randint(2, 12)):
            visitor_count = generator.randint(1, 2 * len(initial_ids) - 1)
            live_ids = initial_ids | set(range(next_id, next_id := next_id + visitor_count))
            members = record_attendance(members, live_ids, live_ids, commit_count)
        assert create_quorum(members, initial_ids, initial_ids).can_confirm(initial_ids)
        live_ids = initial_ids | {next_id}
        digests = {next_id: FORGED_DIGEST} | dict.fromkeys(initial_ids, TRUE_DIGEST)
        vote = Vote(next_id, digests, 10, create_quorum(members, live_ids, live_ids))
        assert vote.decide_claim() == (False, {next_id}), vote


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="honest initial members act alike")
def test_hostile_initial_members_are_no_quorum_after_single_visitors():
    members = create_initial_members(range(2), 0)
    for worker_id in range(2, 6):
        members = record_attendance(members, {0, 1, worker_id}, {0, 1, worker_id}, worker_id)
    assert not create_quorum(members, {0, 1}, {0, 1}).can_confirm({0, 1})


def test_vote_of_up_to_11_live_voters_asks_all_of_them():
    generator = random.Random(0)
    for _ in range(CASE_COUNT):
        members = draw_members(generator, 32)
        worker_ids = draw_subset(generator, [member.worker_id for member in members], min_count=2)
        live_ids = set(sorted(worker_ids)[:11])
        quorum = create_quorum(members, live_ids, live_ids)
        for vote in iterate_votes(generator, quorum, dict.fromkeys(live_ids, FORGED_DIGEST)):
            assert len(vote.digests) + vote.count_missing_digests() >= len(live_ids), vote


def test_honest_quorum_commits_and_strikes_whatever_a_hostile_third_sends():
    generator = random.Random(0)
    for _ in range(CASE_COUNT):
        members = draw_members(generator, 32)
        worker_ids = generator.sample([member.worker_id for member in members], len(members))
        hostile_count = len(worker_ids) // 3
        honest_count = generator.randint(max(2, hostile_count + 1), len(worker_ids) - hostile_count)
        hostile_ids = set(worker_ids[:hostile_count])
        honest_ids = worker_ids[hostile_count : hostile_count + honest_count]
        live_ids = {*hostile_ids, *honest_ids}
        sender_ids = draw_subset(generator, hostile_ids)
        digests = dict.fromkeys(honest_ids, TRUE_DIGEST) | dict.fromkeys(sender_ids, FORGED_DIGEST)
        vote = Vote(honest_ids[0], digests, 10, create_quorum(members, live_ids, live_ids))
        assert vote.decide_claim() == (True, sender_ids), vote


def test_12_of_30_initial_members_commit_after_any_crowd():
    generator = random.Random(0)
    for _ in range(CASE_COUNT // 10):
        members, worker_count = create_initial_members(range(30), 0), 30
        for commit_count in range(1, generator.randint(2, 6)):
            crowd_ids = set(range(30, worker_count := worker_count + generator.randint(1, 60)))
            live_ids = crowd_ids | draw_subset(generator, range(30))
            members = record_attendance(members, live_ids, live_ids, commit_count)
        live_ids = set(generator.sample(range(30), generator.randint(12, 30)))
        assert create_quorum(members, live_ids, live_ids).can_confirm(live_ids)

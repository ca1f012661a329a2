"""Who votes at a stage, after arrivals, absences, moves and evictions."""

import random

import msgspec
import pytest

from stagewise.config import VerificationConfig
from stagewise.detection.membership import MAX_VISIT_COMMIT_COUNT, create_initial_members
from stagewise.detection.quorum import compute_quorum
from stagewise.detection.state import DetectorState, decode_state, encode_state
from stagewise.protocol.records import Eviction, EvictionDecision, Evidence, Rebalance, WorkerMove
from stagewise.verifier.members import StageMembers
from tests.coordinator.test_rebalancing import Run


class Stage:
    """Workers 0 to 119 are enrolled, and the first `initial_count` are the members."""

    def __init__(self, initial_count=30, min_live_workers="auto"):
        self.ledger = Run(2, 120).state
        self.stored = create_initial_members(range(initial_count), 0)
        self.members = StageMembers(0, VerificationConfig(min_live_workers=min_live_workers))

    def commit_steps(self, live_ids, step_count=1, slow_ids=()):
        self.ledger.committed_step_count += step_count
        self.members.follow_ledger(self.stored, self.ledger)
        members = self.members.list_next_members({*live_ids, *slow_ids}, {*live_ids})
        self.stored = decode_state(encode_state(DetectorState(members=members))).members

    def add_workers_singly(self, worker_count):
        for count in range(len(self.stored) + 1, worker_count + 1):
            self.commit_steps(range(count))

    def move_workers(self, worker_ids):
        self.ledger.apply(Rebalance(tuple(WorkerMove(key, 1, b"") for key in worker_ids)))

    def evict_workers(self, worker_ids):
        evidence = Evidence("operator", 0, 0, 0.0, 0.0, "")
        self.ledger.apply(Eviction(tuple(EvictionDecision(key, evidence) for key in worker_ids)))

    def count_members(self):
        self.members.follow_ledger(self.stored, self.ledger)
        return self.members.member_count

    def select_quorum(self, live_ids, slow_ids=()):
        self.members.follow_ledger(self.stored, self.ledger)
        connected_ids = {*live_ids, *slow_ids}
        return self.members.select_quorum(connected_ids, connected_ids, {*live_ids})

    def can_commit(self, live_ids):
        quorum = self.select_quorum(live_ids)
        return quorum.count_votes(live_ids) >= quorum.required_count


@pytest.mark.parametrize("member_count", [2, 3, 30, 128])
def test_quorum_exceeds_a_third_of_the_members(member_count):
    quorum = compute_quorum(member_count, 2, VerificationConfig())
    assert max(1, member_count / 3) < quorum.size == quorum.required_count <= member_count


def test_min_live_workers_does_not_lower_the_quorum_of_a_dispute():
    quorum = Stage(min_live_workers=2).select_quorum(range(2))
    assert (quorum.size, quorum.required_count) == (11, 2)


def test_slow_newcomers_raise_the_quorum_only_while_they_are_live():
    """Otherwise two fast colluders that joined first would commit alone."""
    stage = Stage(2)
    stage.commit_steps(range(2), slow_ids=range(2, 30))
    assert stage.select_quorum(range(2), slow_ids=range(2, 30))[1:3] == (11, 11)
    assert stage.select_quorum(range(2))[1:3] == (2, 2)


@pytest.mark.parametrize(("initial_count", "added_count", "size"), [(5, 2, 3), (5, 60, 11)])
def test_turnover_raises_the_quorum_up_to_11(initial_count, added_count, size):
    stage = Stage(initial_count)
    for worker_id in range(initial_count, initial_count + added_count):
        stage.commit_steps([0, worker_id])
    assert stage.select_quorum([0, initial_count])[1:3] == (size, size)


def test_enrolment_without_weights_counts_only_before_the_first_commit():
    stage = Stage(2)
    assert stage.count_members() == 2
    stage.stored = None
    assert stage.count_members() == 120


@pytest.mark.parametrize("initial_count", [2, 30])
def test_colluders_do_not_become_a_quorum_while_the_others_stay_away(initial_count):
    stage = Stage(initial_count)
    stage.add_workers_singly(30)
    stage.commit_steps(range(30), 2 * MAX_VISIT_COMMIT_COUNT)
    stage.commit_steps(range(12), 50_000)
    assert stage.count_members() == 30
    assert not any(stage.can_commit(range(count)) for count in range(11))


def test_turnover_does_not_change_the_member_count():
    stage = Stage()
    for index in range(90):
        stage.commit_steps(range(index, index + 30), 500)
        assert stage.count_members() == 30


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="turnover raises no quorum above 11")
def test_eleven_colluders_that_replace_members_are_no_quorum():
    """They are 11 of 41 members."""
    stage = Stage()
    stage.commit_steps(range(11, 41))
    assert not stage.can_commit(range(30, 41))


def test_newcomers_replace_all_members_only_as_a_quorum():
    stage = Stage()
    assert stage.can_commit(range(30, 41)) and not stage.can_commit(range(30, 40))


@pytest.mark.parametrize("initial_count", [2, 30])
def test_any_12_of_30_workers_commit_before_and_after_a_crowd(initial_count):
    stage, generator = Stage(initial_count), random.Random(0)
    for worker_count in (30, 102):
        stage.add_workers_singly(worker_count)
        for _ in range(200):
            quorum = stage.select_quorum(live_ids := generator.sample(range(30), 12))
            assert quorum.count_votes(live_ids) > quorum.size == quorum.required_count
            assert quorum.count_votes(live_ids) >= 11
    assert stage.select_quorum(range(30))[1:3] == (16, 16)


def test_colluders_that_remain_of_a_crowd_are_no_quorum():
    stage, colluder_ids = Stage(12), range(12, 21)
    stage.commit_steps(range(66))
    quorum = stage.select_quorum(range(21))
    assert (
        stage.can_commit(range(21)) and quorum.count_votes([0, 1, 2, *colluder_ids]) < quorum.size
    )
    assert not stage.can_commit([0, 1, 2, *colluder_ids])


@pytest.mark.parametrize("seed", range(20))
def test_p7_hostile_third_is_no_quorum_while_over_a_tenth_is_honest_and_live(seed):
    """The colluders joined first, and any number of them is live."""
    stage, generator = Stage(2), random.Random(seed)
    stage.add_workers_singly(30)
    honest_ids = generator.sample(range(10, 30), generator.randint(4, 12))
    for count in range(11):
        quorum = stage.select_quorum([*range(count), *honest_ids])
        assert quorum.count_votes(range(10)) < min(quorum.size, quorum.required_count)


def test_hostile_initial_members_alone_are_no_quorum():
    stage = Stage(2)
    stage.commit_steps(range(20), 20)
    assert not stage.can_commit(range(2))


def test_p7_long_earlier_list_overrules_no_live_majority():
    stage = Stage()
    stage.commit_steps(range(60))
    quorum = stage.select_quorum([*range(11), *range(30, 45)])
    assert quorum.count_votes(range(11)) < quorum.size


def test_crowd_is_forgotten_before_the_earlier_list_expires():
    stage, live_ids = Stage(), [*range(30), 101]
    stage.commit_steps(range(102))
    stage.commit_steps(range(102), MAX_VISIT_COMMIT_COUNT - 1)
    for _ in range(30):
        assert stage.can_commit(live_ids)
        stage.commit_steps(live_ids, MAX_VISIT_COMMIT_COUNT // 10)
    assert stage.count_members() == 31 and stage.select_quorum(live_ids).is_voter(101)


@pytest.mark.parametrize("initial_count", range(2, 11))
def test_up_to_10_first_members_of_30_are_no_quorum(initial_count):
    stage = Stage(initial_count)
    stage.commit_steps(range(30))
    for count in range(1, 15):
        assert stage.select_quorum(range(count))[:3] == (30, 11, 11)


def test_earlier_list_needs_11_of_its_own_members():
    stage = Stage(11)
    stage.commit_steps(range(100))
    quorum = stage.select_quorum(range(21))
    assert quorum.count_votes(range(11)) >= quorum.size > quorum.count_votes(range(1, 21))


def test_moved_worker_stays_a_member():
    stage = Stage()
    stage.move_workers(range(12, 30))
    for live_ids, member_count in ((range(12), 30), ([*range(12), 30], 31)):
        stage.commit_steps(live_ids)
        assert stage.select_quorum(live_ids)[:3] == (member_count, 11, 11)


@pytest.mark.parametrize("initial_count", range(2, 23))
def test_workers_that_move_in_are_a_quorum_only_above_a_third(initial_count):
    stage = Stage(initial_count)
    for count in range(1, 13):
        stage.ledger.apply(Rebalance((WorkerMove(119 + count, 0, b""),)))
        is_quorum = count > 1 and 3 * count > min(initial_count + count, 32)
        assert stage.can_commit(range(120, 120 + count)) == is_quorum


def test_newcomer_and_two_workers_that_move_in_are_no_quorum_of_seven():
    stage = Stage(7)
    stage.ledger.apply(Rebalance(tuple(WorkerMove(key, 0, b"") for key in range(120, 123))))
    assert not stage.can_commit([7, 120, 121])


def test_two_colluders_that_move_in_are_no_quorum_of_seven():
    stage = Stage(5)
    stage.ledger.apply(Rebalance(tuple(WorkerMove(key, 0, b"") for key in (120, 121))))
    assert not stage.can_commit([120, 121])


def test_colluders_that_move_back_are_no_quorum_of_seven():
    stage = Stage(5)
    stage.commit_steps([0, 1, 2, 5, 6])
    stage.move_workers([5, 6])
    stage.ledger.apply(Rebalance(tuple(WorkerMove(key, 0, b"") for key in (5, 6))))
    assert not stage.can_commit([5, 6])


def test_hostile_third_is_no_quorum_after_moves():
    stage = Stage()
    stage.move_workers(range(12, 30))
    stage.commit_steps(range(12), 50_000)
    assert not stage.can_commit(range(9))


def test_two_colluders_that_remain_in_a_shrunken_donor_are_no_quorum_of_six():
    stage = Stage(6)
    stage.move_workers(range(2, 6))
    assert not stage.can_commit([0, 1])


@pytest.mark.parametrize("member_count", range(4, 33))
def test_workers_that_remain_after_moves_are_a_quorum_only_above_a_third(member_count):
    stage = Stage(member_count)
    for count in range(member_count - 1, 1, -1):
        stage.move_workers([count])
        assert stage.can_commit(range(count)) == (3 * count > member_count)


def test_move_after_turnover_lowers_no_quorum():
    """Two colluders have replaced two of four members."""
    stage = Stage(4)
    stage.commit_steps([2, 3, 4, 5])
    stage.move_workers([2])
    assert not stage.can_commit([4, 5])


def test_moved_members_count_like_absent_ones():
    generator = random.Random(0)
    for _ in range(100):
        stage = Stage(generator.randint(2, 30))
        for _ in range(generator.randint(1, 4)):
            worker_ids = range(len(stage.stored) + generator.randint(0, 12))
            stage.commit_steps(worker_ids[generator.randrange(len(stage.stored)) :])
        worker_ids = generator.sample(range(count := len(stage.stored)), count)
        live_ids = worker_ids[: generator.randrange(1, count)]
        expected = stage.select_quorum(live_ids)
        stage.move_workers(worker_ids[len(live_ids) :])
        ignored = {"voter_ids": None, "required_count_after_evictions": 0}
        assert stage.select_quorum(live_ids)._replace(**ignored) == expected._replace(**ignored)


def test_colluders_do_not_outvote_the_rest_of_a_donor_after_their_own_evictions():
    """Of 12 members, 0 to 3 collude. The donor has kept its quorum of 5."""
    stage = Stage(12)
    stage.move_workers(range(5, 12))
    stage.evict_workers([0, 1])
    quorum = stage.select_quorum([2, 3, 4])
    assert quorum.count_votes([2, 3]) < min(quorum.size, quorum.required_count)


def test_guest_has_no_vote_and_lowers_no_quorum():
    stage = Stage()
    stage.ledger.apply(Rebalance((WorkerMove(0, 0, b"", 1), WorkerMove(120, 0, b"", 1))))
    stage.commit_steps(live_ids := [*range(30), 120])
    quorum = stage.select_quorum(live_ids)
    assert quorum.member_count == 30 and not quorum.count_votes([0, 120])


def test_guest_has_no_vote_in_an_earlier_list():
    stage = Stage()
    stage.commit_steps(range(102))
    stage.ledger.apply(Rebalance((WorkerMove(0, 0, b"", 1),)))
    quorum = stage.select_quorum(range(30))
    assert quorum.required_count == 15 and not quorum.is_voter(0)


def test_turnover_after_a_crowd_does_not_raise_the_quorum_for_good():
    stage = Stage()
    stage.commit_steps(range(102))
    for _ in range(30):
        stage.commit_steps([*range(24), *range(102, 108)], MAX_VISIT_COMMIT_COUNT // 10)
    assert stage.count_members() == 30 and stage.can_commit(range(12))


def test_workers_that_join_after_a_crowd_count_toward_12_of_30():
    stage = Stage()
    stage.commit_steps(range(102))
    stage.commit_steps([*range(28), 102, 103])
    assert stage.can_commit([*range(10), 102, 103])


def test_colluders_that_join_after_a_crowd_are_no_quorum():
    stage = Stage()
    stage.commit_steps(range(102))
    assert not stage.can_commit(range(102, 117))


def test_evicted_worker_is_no_member():
    stage = Stage()
    stage.evict_workers([0])
    assert stage.count_members() == 29
    stage.commit_steps([1, 2])
    assert [member.worker_id for member in stage.stored] == list(range(1, 30))


def test_eviction_at_another_stage_removes_no_member():
    stage = Stage()
    stage.move_workers(range(20, 30))
    stage.evict_workers(range(20, 30))
    assert stage.count_members() == 30
    stage.commit_steps(range(20))
    assert stage.count_members() == 30


@pytest.mark.parametrize("has_moved", [False, True])
def test_eviction_of_a_newcomer_restores_the_replaced_member(has_moved):
    stage = Stage()
    stage.move_workers(range(20, 30) if has_moved else ())
    for newcomer_id in range(30, 60):
        stage.commit_steps([*range(20), newcomer_id], 1000)
        stage.evict_workers([newcomer_id])
        assert stage.count_members() == 30


@pytest.mark.parametrize("has_turnover", [False, True])
def test_stall_after_moves_and_evictions_ends_with_a_quorum_of_the_members(has_turnover):
    """The 15 moved workers are still members, so the 5 live ones can be the hostile third."""
    stage, last_id = Stage(), 60 if has_turnover else 30
    stage.move_workers(range(15))
    stage.commit_steps(range(max(15, last_id - 30), last_id))
    live_ids = range(last_id - 5, last_id)
    assert not stage.can_commit(live_ids)
    stage.evict_workers(range(15, last_id - 5))
    quorum = stage.select_quorum(live_ids)
    assert not quorum.can_confirm(live_ids)
    assert "5 of 20 members are live, and a step needs 7" in quorum.describe_shortage(
        live_ids, "are live"
    )
    assert not stage.can_commit([*live_ids, 100, 101])
    assert stage.can_commit([*live_ids, 100, 101, 102])


def test_shortage_names_the_eviction_of_the_departed_only_if_that_ends_it():
    generator, outcomes = random.Random(0), set()
    for _ in range(150):
        stage = Stage(generator.randint(2, 12), generator.choice(["auto", "auto", 3]))
        for _ in range(generator.randint(0, 3)):
            worker_ids = range(len(stage.stored) + generator.randint(0, 8))
            stage.commit_steps(worker_ids[generator.randrange(len(stage.stored)) :])
        worker_ids = generator.sample(range(count := len(stage.stored)), count)
        live_count, moved_count = generator.randint(1, 1 + count // 3), generator.randrange(count)
        live_ids, absent_ids = worker_ids[:live_count], worker_ids[live_count:]
        if moved_ids := absent_ids[:moved_count]:
            stage.move_workers(moved_ids)
        if not stage.can_commit(live_ids):
            cause = stage.select_quorum(live_ids).describe_shortage(live_ids, "are live")
            stage.evict_workers(absent_ids[moved_count:])
            outcomes.add(("evict" in cause, stage.can_commit(live_ids)))
    assert outcomes == {(True, True), (False, False)}


@pytest.mark.parametrize(
    ("min_live_workers", "expected_count"), [(12, 30), (11, 30), (8, 21), (2, 12)]
)
def test_quorum_does_not_fall_below_min_live_workers(min_live_workers, expected_count):
    stage = Stage(min_live_workers=min_live_workers)
    stage.commit_steps(range(12), 999)
    assert stage.count_members() == 30
    stage.commit_steps(range(12))
    assert stage.count_members() == expected_count


def test_members_of_format_version_4_keep_their_count_and_their_replaced_ones():
    old = msgspec.msgpack.decode(encode_state(DetectorState()))
    del old["member_list"]
    old |= {"format_version": 4, "members": dict.fromkeys(range(1, 31), 7)}
    stage = Stage()
    stage.stored = decode_state(msgspec.msgpack.encode(old | {"replaced_members": {0: 3}})).members
    for evicted_ids, expected_count in [((), 30), ([30], 30), ([29], 29)]:
        stage.evict_workers(evicted_ids)
        assert stage.count_members() == expected_count

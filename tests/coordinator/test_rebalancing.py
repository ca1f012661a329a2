import random
from collections import Counter

import msgspec
import pytest

from stagewise.config import ModelConfig, VerificationConfig
from stagewise.coordinator.enrolment import create_identities, list_unpinned_workers
from stagewise.coordinator.rebalancing import WorkerCensus, plan_moves
from stagewise.model.layout import list_smallest_stages
from stagewise.protocol.records import (
    Enrolment,
    Eviction,
    EvictionDecision,
    Evidence,
    Genesis,
    Rebalance,
    WorkerIdentity,
    WorkerMove,
)
from stagewise.protocol.trusted import Application, StageReport, WorkerReport
from stagewise.storage.errors import RecordError
from stagewise.verifier.members import StageMembers
from tests.storage.records import create_state

TIMEOUT_SECONDS = 30


class Run:
    """Worker `i` starts in stage `i // stage_size`."""

    def __init__(self, stage_count, stage_size, is_pinned=False, layer_count=None, seed=0):
        workers = tuple(
            WorkerIdentity(
                index, index // stage_size, index.to_bytes(2), str(index), "", is_pinned, seed
            )
            for index in range(stage_count * stage_size)
        )
        model = ModelConfig(stage_count=stage_count, layer_count=layer_count or stage_count)
        self.state = create_state([Genesis("run", model), Enrolment(workers)])
        self.online = {key: WorkerReport(key, "active", 1e6) for key in self.state.workers}
        self.loading_stages, self.required_worker_count = set(), 0
        self.oversized_stages = {}
        self.census, self.now = WorkerCensus(), 0
        self.advance_time(0)

    def remove_workers(self, worker_ids):
        self.online = {key: item for key, item in self.online.items() if key not in worker_ids}

    def count_required_workers(self, stage_index):
        return self.required_worker_count

    def advance_time(self, seconds, seed=0):
        """Apply and return the moves that are then due."""
        self.now += seconds
        reports = [
            StageReport(
                None,
                [self.online[key] for key in sorted(keys & self.online.keys())],
                index not in self.loading_stages,
                self.count_required_workers(index),
                oversized_stages=self.oversized_stages,
            )
            for index, keys in enumerate(self.state.eligible_worker_ids)
        ]
        self.census.add_reports(self.state, reports, self.now, TIMEOUT_SECONDS)
        moves = plan_moves(self.state, reports, self.census, 2, random.Random(seed))
        self.state.apply(Rebalance(moves))
        return moves

    def count_workers(self):
        return [len(keys & self.online.keys()) for keys in self.state.eligible_worker_ids]


class RunWithMembers(Run):
    """Each stage reports the quorum of its verifier."""

    def select_quorum(self, stage_index):
        members = StageMembers(stage_index, VerificationConfig())
        members.follow_ledger(None, self.state)
        return members.select_quorum(*[self.online.keys()] * 3)

    def count_required_workers(self, stage_index):
        return self.select_quorum(stage_index).required_count


def test_empty_stage_is_filled_after_the_timeout_and_only_once():
    run = Run(3, 4)
    run.remove_workers(range(4, 8))
    assert not run.advance_time(TIMEOUT_SECONDS - 1)
    moves = run.advance_time(2)
    assert run.count_workers() == [3, 2, 3]
    run.remove_workers([move.worker_id for move in moves])
    assert not run.advance_time(0) and not run.advance_time(3 * TIMEOUT_SECONDS)
    assert run.advance_time(2 * TIMEOUT_SECONDS) and run.count_workers() == [2, 2, 2]


@pytest.mark.parametrize(("lost_count", "min_count"), [(4, 26), (10, 29)])
def test_only_a_large_loss_is_spread_over_all_stages(lost_count, min_count):
    run = Run(16, 30)
    run.remove_workers(range(lost_count))
    run.advance_time(TIMEOUT_SECONDS + 1)
    assert min(run.count_workers()) == min_count and not run.advance_time(1000)


def test_donor_keeps_its_quorum():
    run = Run(2, 30)
    run.required_worker_count = 11
    run.remove_workers(range(12, 60))
    run.advance_time(TIMEOUT_SECONDS + 1)
    assert run.count_workers() == [11, 1]


def test_workers_of_a_loading_stage_are_not_replaced():
    run = Run(3, 4)
    run.remove_workers(range(4))
    run.loading_stages = {0}
    assert not any(run.advance_time(10) for _ in range(20))


def test_pinned_workers_stay():
    pinned = Run(2, 6, is_pinned=True)
    pinned.remove_workers(range(6))
    assert not pinned.advance_time(100)
    with pytest.raises(RecordError, match="pinned"):
        pinned.state.apply(Rebalance((WorkerMove(7, 0, b""),)))


def test_only_its_own_invitation_without_a_stage_unpins_a_worker():
    applications = [
        Application((0).to_bytes(2), "0", None, ""),
        Application((1).to_bytes(2), "1", 0, ""),
        Application((2).to_bytes(2), "0", None, ""),
    ]
    assert list_unpinned_workers(applications, Run(1, 3, is_pinned=True).state) == (0,)


def test_speed_and_state_do_not_select_the_worker_that_moves():
    counts = Counter()
    for seed in range(4000):
        run = Run(3, 4, seed=seed)
        run.remove_workers(range(4))
        run.online[4] = WorkerReport(4, "shadow", 6e5)
        counts.update(move.worker_id for move in run.advance_time(100, seed))
    assert all(900 < counts[worker_id] < 1100 for worker_id in range(4, 12))


@pytest.mark.parametrize(
    "report", [None, WorkerReport(8, "offline", 1e6), WorkerReport(8, "shadow", 1e6, True)]
)
def test_absence_and_strikes_do_not_keep_a_worker_in_its_stage(report):
    counts = Counter()
    for seed in range(400):
        run = Run(2, 8, seed=seed)
        run.remove_workers([0, 1, 2, 3, 4, 8])
        run.online |= {8: report} if report else {}
        counts.update(move.worker_id for move in run.advance_time(100, seed))
    assert all(70 < counts[worker_id] < 150 for worker_id in range(8, 16))


@pytest.mark.parametrize("conduct", ["slow", "absent", "evicted", "replaced"])
def test_workers_cannot_direct_newcomers_to_their_stage(conduct):
    run, evidence = Run(3, 8), Evidence("operator", 0, 0, 0.0, 0.0, "")
    run.remove_workers(range(4))
    if conduct == "slow":
        run.online |= {key: WorkerReport(key, "active", 1e4) for key in range(4)}
    if conduct == "replaced":
        assert run.advance_time(100)
    if conduct == "evicted":
        run.state.apply(Eviction(tuple(EvictionDecision(key, evidence) for key in range(4))))
    applications = [Application(name.encode() * 3, name, None, "") for name in "abc"]
    identities = create_identities(applications, run.state, random.Random(0))
    assert sorted(identity.stage_index for identity in identities) == [0, 1, 2]
    assert not any(identity.is_pinned for identity in identities)


@pytest.mark.parametrize("reachable_count", [0, 3])
def test_stage_that_workers_cannot_reach_drains_no_other(reachable_count):
    run = Run(16, 30)
    run.required_worker_count = 11
    for _ in range(200):
        run.remove_workers(run.state.eligible_worker_ids[0] - set(range(reachable_count)))
        run.advance_time(100)
    assert min(run.count_workers()[1:]) >= 28
    assert 15 <= 450 - sum(run.count_workers()[1:]) <= 18


def test_empty_stage_is_filled_as_its_new_workers_arrive():
    run = Run(16, 30)
    run.required_worker_count = 11
    run.remove_workers(range(30))
    run.advance_time(100)
    while run.advance_time(1):
        pass
    assert min(run.count_workers()) == 28


def test_faked_shortages_cannot_repeat_the_draw_without_limit():
    run, move_count = Run(2, 30), 0
    reports = dict(run.online)
    for index in range(200):
        run.online = dict(reports)
        run.remove_workers(sorted(run.state.eligible_worker_ids[index % 2])[:10])
        move_count += sum(move.worker_id in run.online for move in run.advance_time(100, index))
    assert 0 < move_count <= 60


def has_hostile_third_after_faked_shortages(seed, hostile_ids):
    """The attackers of one stage at a time are absent. Every 15 shortages have a new leader."""
    run, generator = Run(4, 30, seed=seed), random.Random(seed)
    run.required_worker_count, reports = 11, dict(run.online)
    for index in range(150):
        if index % 15 == 0:
            run.census = WorkerCensus()
        run.online = dict(reports)
        run.advance_time(1, index)
        stages = run.state.eligible_worker_ids
        if any(3 * len(worker_ids & hostile_ids) > len(worker_ids) for worker_ids in stages):
            return True
        run.remove_workers(generator.choice(stages) & hostile_ids)
        run.advance_time(TIMEOUT_SECONDS + 1, generator.random())
    return False


def test_repeated_shortages_bring_no_new_draws():
    """A random placement gives a hostile fifth over a third of one of 4 stages in 4% of runs."""
    hostile_ids = set(range(0, 120, 5))
    assert (
        sum(has_hostile_third_after_faked_shortages(seed, hostile_ids) for seed in range(40)) <= 2
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an honest outage has the same moves")
def test_attackers_with_a_third_of_a_stage_gain_no_further_vote_by_their_absence():
    hostile_ids = {*range(10), *range(30, 120, 6)}
    assert not any(has_hostile_third_after_faked_shortages(seed, hostile_ids) for seed in range(10))


def test_new_leader_moves_no_worker_for_those_that_left_before_its_term():
    run = Run(2, 26)
    run.remove_workers(range(10, 26))
    run.remove_workers(range(36, 52))
    run.state.apply(Rebalance(tuple(WorkerMove(key, 0, b"") for key in range(36, 52))))
    run.census = WorkerCensus()
    assert not any(run.advance_time(5) for _ in range(20))


def test_stage_below_the_mean_gives_its_spare_worker_to_a_stalled_one():
    run = Run(3, 3)
    run.online |= {key: WorkerReport(key, "active", 1e4) for key in (0, 1)}
    run.remove_workers([3, 6, 7])
    run.advance_time(100)
    assert run.count_workers() == [2, 2, 2]


def test_endless_download_does_not_keep_a_stage_stalled():
    run = Run(2, 3)
    run.remove_workers([3])
    run.online[4] = WorkerReport(4, "downloading", None)
    assert not run.advance_time(TIMEOUT_SECONDS - 1)
    assert [move.stage_index for move in run.advance_time(2)] == [1]


def test_stage_gets_workers_although_the_first_ones_sent_there_have_left():
    run = Run(2, 10)
    while len(run.online) > 6:
        run.remove_workers(run.state.eligible_worker_ids[0])
        run.advance_time(100)
    for _ in range(20):
        run.advance_time(100)
    assert run.count_workers() == [3, 3]


def test_move_before_the_first_commit_removes_no_member():
    run = Run(2, 6)
    run.remove_workers(range(6))
    assert run.advance_time(100)
    assert run.state.list_initial_members(1) == set(range(6, 12))


def test_eviction_after_a_move_before_the_first_commit_removes_no_member():
    run, evidence = Run(2, 6), Evidence("operator", 0, 0, 0.0, 0.0, "")
    run.remove_workers(range(6))
    move = run.advance_time(100)[0]
    run.state.apply(Eviction((EvictionDecision(move.worker_id, evidence),)))
    assert run.state.list_initial_members(1) == set(range(6, 12))


def test_faked_stalls_cannot_repeat_the_draw_without_limit():
    run, move_count = Run(2, 12), 0
    run.required_worker_count, reports = 11, dict(run.online)
    for index in range(200):
        run.online = dict(reports)
        run.advance_time(1)
        run.remove_workers(sorted(run.state.eligible_worker_ids[index % 2])[10:])
        move_count += len(run.advance_time(TIMEOUT_SECONDS + 1, index))
    assert 0 < move_count <= 50
    run.online = dict(reports)
    run.remove_workers(sorted(min(run.state.eligible_worker_ids, key=len))[10:])
    assert run.advance_time(3600)


@pytest.mark.parametrize("is_stage_slow", [False, True])
def test_endless_downloads_of_a_larger_stage_neither_block_nor_drain_the_donors(is_stage_slow):
    run = Run(8, 6)
    run.remove_workers(range(6, 48, 6))
    for _ in range(100):
        slow_ids = run.state.eligible_worker_ids[0] if is_stage_slow else set(range(5))
        for key in slow_ids & run.online.keys():
            run.online[key] = WorkerReport(key, "downloading", None)
        run.advance_time(TIMEOUT_SECONDS)
    assert 6 < run.count_workers()[0] <= 12


@pytest.mark.parametrize("newcomer_stage_index", range(3))
def test_shrunken_run_stalls_until_a_newcomer_joins(newcomer_stage_index):
    """The donor has 6 members, so it keeps 3: any 2 can be its hostile third."""
    run, evidence = RunWithMembers(3, 6), Evidence("operator", 0, 0, 0.0, 0.0, "")
    run.remove_workers(range(6, 18))
    run.state.apply(Eviction(tuple(EvictionDecision(key, evidence) for key in range(6, 18))))
    for _ in range(5):
        run.advance_time(100)
    assert run.count_workers() == [3, 2, 1]
    assert list(map(run.count_required_workers, range(3))) == [3, 2, 2]
    cause = run.select_quorum(2).describe_shortage(run.online, "are live")
    assert cause.startswith("too few workers to check each other: 1 of 1 members are live")
    newcomer = WorkerIdentity(18, newcomer_stage_index, b"18", "18", "", False, 0)
    run.state.apply(Enrolment((newcomer,)))
    run.online[18] = WorkerReport(18, "active", 1e6)
    for _ in range(5):
        run.advance_time(100)
    assert run.count_workers() == list(map(run.count_required_workers, range(3))) == [3, 2, 2]


def test_second_outage_does_not_take_a_donor_below_its_quorum():
    """The stages have 6, 5 and 5 members, and only those of stage 0 can move."""
    run, evidence = RunWithMembers(3, 6), Evidence("operator", 0, 0, 0.0, 0.0, "")
    for key in range(6, 18):
        run.state.workers[key] = msgspec.structs.replace(run.state.workers[key], is_pinned=True)
    run.state.apply(Eviction(tuple(EvictionDecision(key, evidence) for key in (6, 12))))
    for absent_ids in ([6, *range(12, 18)], range(7, 11)):
        run.remove_workers(absent_ids)
        for _ in range(20):
            run.advance_time(100)
            assert run.count_workers()[0] >= run.count_required_workers(0) == 3


@pytest.mark.parametrize("donor_count", [3, 4])
def test_stalled_stage_gets_its_raised_quorum_from_smaller_donors(donor_count):
    """Stage 0 has 15 absent members, so 8 must move in. Each donor has 5 members."""
    run, evidence = RunWithMembers(1 + donor_count, 15), Evidence("operator", 0, 0, 0.0, 0.0, "")
    evicted_ids = [key for key in range(15, 15 + 15 * donor_count) if key % 15 >= 5]
    run.state.apply(Eviction(tuple(EvictionDecision(key, evidence) for key in evicted_ids)))
    run.remove_workers([*range(15), *evicted_ids])
    for _ in range(20):
        run.advance_time(100)
    assert run.count_workers()[0] == run.count_required_workers(0) == 8
    assert min(run.count_workers()) >= 2


def test_donor_keeps_its_quorum_although_the_raised_one_needs_another_worker():
    """Both 3 of 10 members and 2 of 6 can be a hostile third."""
    run, evidence = RunWithMembers(2, 7), Evidence("operator", 0, 0, 0.0, 0.0, "")
    run.state.apply(Eviction((EvictionDecision(7, evidence),)))
    run.remove_workers(range(8))
    for _ in range(20):
        run.advance_time(100)
    assert run.count_workers() == [3, 3]
    assert list(map(run.count_required_workers, range(2))) == [4, 3]


def test_outage_of_another_stage_does_not_lower_the_quorum_of_a_donor():
    run = RunWithMembers(2, 6)
    for _ in range(200):
        run.remove_workers(run.state.eligible_worker_ids[1])
        run.advance_time(100)
    assert run.count_workers()[0] == run.count_required_workers(0) == 3


def test_worker_that_cannot_hold_its_new_stage_is_moved_again():
    run = Run(3, 6)
    run.remove_workers(range(12, 15))
    worker_id = run.advance_time(100)[0].worker_id
    run.remove_workers([worker_id])
    run.oversized_stages[worker_id] = (2,)
    for _ in range(10):
        run.advance_time(1000)
    assert run.state.workers[worker_id].stage_index != 2


def test_worker_is_not_moved_to_a_stage_that_exceeds_its_memory():
    for seed in range(50):
        run = Run(3, 12, seed=seed)
        run.oversized_stages = dict.fromkeys(range(12, 18), (0, 2))
        run.remove_workers(range(24, 36))
        for _ in range(10):
            run.advance_time(100, seed)
            assert run.state.eligible_worker_ids[1].issuperset(range(12, 18))
        assert run.count_workers()[2] >= 6


def test_claim_of_too_little_memory_does_not_keep_a_vote_or_gain_one():
    def count_votes_at_stage_1(claimant_ids):
        counts = Counter()
        for seed in range(2000):
            run = Run(3, 4, seed=seed)
            run.oversized_stages = dict.fromkeys(claimant_ids, (0, 2))
            run.remove_workers(range(8, 12))
            run.advance_time(100, seed)
            run.advance_time(1, seed)
            counts.update(run.state.list_assigned_workers(1))
            assert run.state.eligible_worker_ids[1].issuperset(claimant_ids)
        return counts

    with_claim, without_claim = count_votes_at_stage_1([0, 4]), count_votes_at_stage_1([0])
    assert with_claim[0] == 0 and with_claim[4] <= without_claim[4]


@pytest.mark.parametrize("layer_count", [28, 29, 32])
def test_p9_hostile_tenth_cannot_exceed_a_third_of_a_stage_as_guests(layer_count):
    """The scheduler's medians include guests. With 28 layers, two stages are the smallest."""
    run, hostile_ids = Run(16, 30, layer_count=layer_count), set(range(0, 480, 10))
    larger_indices = set(range(16)).difference(list_smallest_stages(run.state.model))
    run.oversized_stages = dict.fromkeys(hostile_ids, tuple(larger_indices))
    assert run.advance_time(1) and not run.advance_time(1)
    assert all(3 * len(ids & hostile_ids) <= len(ids) for ids in run.state.eligible_worker_ids)


def test_guest_returns_to_its_drawn_stage_with_more_memory_but_only_once():
    run, move_count = Run(3, 30), 0
    for index in range(10):
        run.oversized_stages = {} if index % 2 else {0: (0, 2)}
        move_count += len(run.advance_time(100))
        assert (0 in run.state.list_assigned_workers(0)) == (index == 1)
    assert move_count == 3

import pytest

from stagewise.coordinator.placement import ClusterView, choose_excluded_verifiers, place_stages
from stagewise.protocol.records import Placement
from stagewise.protocol.trusted import Capacity
from stagewise.storage.footprint import Footprint

MACHINES = {f"verifier-{index}": f"machine-{index}" for index in range(4)}
ALL = list(MACHINES)
SURVIVORS = [name for name in ALL if name != "verifier-1"]
GIGABYTE = 10**9
FOOTPRINT = Footprint(memory_bytes=30 * GIGABYTE, disk_bytes=100 * GIGABYTE)


def create_capacity(memory_gb=1000, disk_gb=1000, stored_indices=()):
    stored_bytes = dict.fromkeys(stored_indices, FOOTPRINT.disk_bytes)
    return Capacity(memory_gb * GIGABYTE, disk_gb * GIGABYTE, stored_bytes)


def create_plan(stage_count, current, healthy, stable, capacities=(), machines=MACHINES, **view):
    capacities = {name: dict(capacities).get(name, create_capacity()) for name in healthy}
    cluster = ClusterView(machines, capacities, stable, **view)
    return place_stages(current, [FOOTPRINT] * stage_count, cluster)


def compute_placements(*arguments, **options):
    return create_plan(*arguments, **options).placements


def get_owners(placements):
    return [int(placement.owner[-1]) for placement in placements]


INITIAL = compute_placements(4, (), ALL, [])


def test_each_stage_starts_on_its_home_verifier():
    assert INITIAL[3] == Placement("verifier-3", "verifier-0")
    assert get_owners(INITIAL) == [0, 1, 2, 3]
    assert compute_placements(4, INITIAL, ALL, ALL) == INITIAL


def test_backup_takes_over_and_the_stage_returns_when_home_is_stable():
    failed_over = compute_placements(4, INITIAL, SURVIVORS, SURVIVORS)
    assert get_owners(failed_over) == [0, 2, 2, 3]
    assert all(placement.backup in SURVIVORS for placement in failed_over)
    assert compute_placements(4, failed_over, ALL, SURVIVORS) == failed_over
    assert compute_placements(4, failed_over, ALL, ALL) == INITIAL


def test_standby_is_preferred_to_a_loaded_survivor():
    initial = compute_placements(3, (), ALL, [])
    assert get_owners(compute_placements(3, initial, ALL[1:], ALL[1:])) == [3, 1, 2]


@pytest.mark.parametrize("lost_name", ALL)
def test_returned_verifier_becomes_the_standby(lost_name):
    initial, survivors = compute_placements(3, (), ALL, []), [n for n in ALL if n != lost_name]
    failed_over = compute_placements(3, initial, survivors, survivors)
    assert compute_placements(3, failed_over, ALL, ALL) == failed_over
    for stage_index, placement in enumerate(failed_over):
        survivors = [name for name in ALL if name != placement.owner]
        placements = compute_placements(3, failed_over, survivors, survivors)
        assert placements[stage_index].owner == lost_name


def test_stage_returns_from_a_standby_that_shares_the_machine_of_another_owner():
    machines = {**MACHINES, "verifier-3": "machine-0"}
    initial = compute_placements(3, (), ALL, [], machines=machines)
    failed_over = compute_placements(3, initial, SURVIVORS, SURVIVORS, machines=machines)
    assert get_owners(failed_over) == [0, 3, 2]
    assert compute_placements(3, failed_over, ALL, ALL, machines=machines) == initial


def test_stage_returns_from_a_standby_that_it_has_outgrown():
    initial = compute_placements(3, (), ALL, [])
    failed_over = compute_placements(3, initial, SURVIVORS, SURVIVORS)
    excess_stages = {("verifier-3", 1): "needs more disk space"}
    placements = compute_placements(3, failed_over, ALL, ALL, excess_stages=excess_stages)
    assert placements == (failed_over[0], initial[1], failed_over[2])


def test_full_disk_of_a_backup_moves_only_its_copy():
    holders = [(2, 1), (1, 2), (0, 1)]
    current = tuple(Placement(ALL[owner], ALL[backup]) for owner, backup in holders)
    excess_stages = {("verifier-1", 2): "needs more disk space"}
    *others, moved = compute_placements(3, current, ALL, ALL, excess_stages=excess_stages)
    assert tuple(others) == current[:2]
    assert moved.owner == "verifier-0" and moved.backup != "verifier-1"


def test_backup_is_on_another_machine():
    machines = {**MACHINES, "verifier-1": "machine-0"}
    assert compute_placements(1, (), ALL, ALL, machines=machines)[0].backup == "verifier-2"


def test_sole_member_of_a_restored_run_does_not_take_both_copies():
    current, machines = INITIAL[:2], {"verifier-0": "machine-0"}
    assert compute_placements(2, current, ALL[:1], ALL[:1], machines=machines) == current


def test_one_survivor_cannot_keep_two_copies():
    assert compute_placements(4, (), ALL[:1], ALL[:1]) == ()
    assert compute_placements(4, INITIAL, ALL[:1], ALL[:1]) == INITIAL


def test_stage_moves_to_the_only_verifier_with_enough_memory():
    capacities = dict.fromkeys(ALL[:3], create_capacity(memory_gb=32))
    placements = compute_placements(4, INITIAL, SURVIVORS, SURVIVORS, capacities)
    assert get_owners(placements) == [0, 3, 2, 3]


def test_stage_that_fits_nowhere_stays_and_other_stages_regain_a_second_copy():
    capacities = dict.fromkeys(ALL, create_capacity(memory_gb=32))
    plan = create_plan(4, INITIAL, SURVIVORS, SURVIVORS, capacities)
    assert get_owners(plan.placements) == [0, 1, 2, 3]
    assert plan.placements[0].backup == "verifier-2"
    assert plan.shortages == {
        1: "verifier-2 needs 60.4 GB of memory for stages 1, 2 and has 32.0 GB"
    }


def test_two_stages_do_not_move_into_the_same_spare_memory():
    capacities = {ALL[0]: create_capacity(memory_gb=64), ALL[3]: create_capacity(memory_gb=32)}
    plan = create_plan(4, INITIAL, capacities, capacities, capacities)
    assert get_owners(plan.placements) == [0, 0, 2, 3] and list(plan.shortages) == [2]


def test_full_disks_accept_no_further_copy():
    capacities = {
        name: create_capacity(disk_gb=50, stored_indices=(index, (index - 1) % 4))
        for index, name in enumerate(ALL)
    }
    plan = create_plan(4, INITIAL, SURVIVORS, SURVIVORS, capacities)
    assert plan.placements[:2] == (INITIAL[0], Placement("verifier-2", "verifier-1"))
    assert "needs 100.0 GB of free disk space for stages 0, 1, 2" in plan.shortages[0]
    assert compute_placements(4, plan.placements, ALL, ALL, capacities) == INITIAL


def test_stage_does_not_return_to_a_home_that_is_too_small_or_unmeasured():
    failed_over = compute_placements(4, INITIAL, SURVIVORS, SURVIVORS)
    for capacity in (create_capacity(memory_gb=16), create_capacity(disk_gb=50), None):
        placements = compute_placements(4, failed_over, ALL, ALL, {"verifier-1": capacity})
        assert get_owners(placements) == [0, 2, 2, 3]


def test_loaded_stage_stays_and_declined_stage_moves():
    arguments = (4, INITIAL, ALL, ALL, {"verifier-1": create_capacity(memory_gb=16)})
    assert compute_placements(*arguments) == INITIAL
    placements = compute_placements(*arguments, declined_stages={"verifier-1": [1]})
    assert get_owners(placements) == [0, 2, 2, 3]


def test_one_end_of_a_failed_link_is_excluded():
    assert choose_excluded_verifiers([], ALL) == {}
    links = [("verifier-2", "verifier-1"), ("verifier-1", "verifier-2")]
    assert choose_excluded_verifiers(links, ALL) == {"verifier-1": "verifier-2"}
    assert choose_excluded_verifiers(links, ALL[::-1]) == {"verifier-2": "verifier-1"}


def test_verifier_with_the_most_failed_links_is_excluded():
    links = [("verifier-0", "verifier-1"), ("verifier-2", "verifier-1")]
    assert list(choose_excluded_verifiers(links, ALL)) == ["verifier-1"]


def test_link_to_a_failed_verifier_excludes_no_other():
    assert choose_excluded_verifiers([("verifier-1", "verifier-0")], ALL[1:]) == {}


def test_exclusions_leave_two_verifiers():
    links = [(first, second) for first in ALL for second in ALL if first != second]
    assert list(choose_excluded_verifiers(links, ALL)) == ALL[:2]


SHARED_MACHINES = {"verifier-0": "machine-0", "verifier-1": "machine-0", "verifier-2": "machine-1"}


def test_both_copies_are_never_on_one_machine():
    names = list(SHARED_MACHINES)
    initial = compute_placements(3, (), names, names, machines=SHARED_MACHINES)
    small_disk = {"verifier-2": create_capacity(disk_gb=250)}
    for placements in (
        initial,
        compute_placements(3, initial, names[:2], names[:2], machines=SHARED_MACHINES),
        compute_placements(3, (), names, names, small_disk, machines=SHARED_MACHINES),
    ):
        assert all("verifier-2" in (item.owner, item.backup) for item in placements)


def test_exclusion_leaves_two_machines():
    links, candidates = [("verifier-2", "verifier-0")], list(SHARED_MACHINES)[::-1]
    assert list(choose_excluded_verifiers(links, candidates, SHARED_MACHINES)) == ["verifier-0"]

from stagewise.coordinator.placement import choose_excluded_verifiers, place_stages
from stagewise.protocol.records import Placement

MACHINES = {f"verifier-{index}": f"machine-{index}" for index in range(4)}
ALL = list(MACHINES)


def get_owners(placements):
    return [int(placement.owner[-1]) for placement in placements]


def test_each_stage_starts_on_its_home_verifier():
    placements = place_stages(4, (), MACHINES, ALL, [])
    assert placements[3] == Placement("verifier-3", "verifier-0")
    assert get_owners(placements) == [0, 1, 2, 3]
    assert place_stages(4, placements, MACHINES, ALL, ALL) == placements


def test_backup_takes_over_and_the_stage_returns_when_home_is_stable():
    initial = place_stages(4, (), MACHINES, ALL, [])
    survivors = [name for name in ALL if name != "verifier-1"]
    failed_over = place_stages(4, initial, MACHINES, survivors, survivors)
    assert get_owners(failed_over) == [0, 2, 2, 3]
    assert all(placement.backup in survivors for placement in failed_over)
    assert place_stages(4, failed_over, MACHINES, ALL, survivors) == failed_over
    assert place_stages(4, failed_over, MACHINES, ALL, ALL) == initial


def test_standby_is_preferred_to_a_loaded_survivor():
    initial = place_stages(3, (), MACHINES, ALL, [])
    assert get_owners(place_stages(3, initial, MACHINES, ALL[1:], ALL[1:])) == [3, 1, 2]


def test_backup_is_on_another_machine():
    machines = {**MACHINES, "verifier-1": "machine-0"}
    assert place_stages(1, (), machines, ALL, ALL)[0].backup == "verifier-2"


def test_one_survivor_cannot_keep_two_copies():
    assert place_stages(4, (), MACHINES, ALL[:1], ALL[:1]) is None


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

"""Seeds that show an open bug. They replay only on the same code and CPU type.

A seed is an expected failure only if each of its violations is the known one.
"""

import re

import pytest

from stagewise.testing.history.checker import Violation
from stagewise.testing.simulator import checker
from stagewise.testing.simulator.disk import FakeDisk
from stagewise.testing.simulator.simulation import Simulation
from stagewise.testing.simulator.world import ViolationError

pytestmark = pytest.mark.usefixtures("single_thread")


class KnownViolationError(Exception):
    """All violations of a seed match the pattern of its open bug."""


def run_open_seed(seed, pattern):
    """Return the number of evicted workers. One record can evict several."""
    try:
        (simulation := Simulation(seed)).run()
        return len(simulation.timeline.evictions)
    except ViolationError as error:
        if all(re.match(pattern, ": ".join(item)) for item in error.violations):
            raise KnownViolationError(str(error)) from error
        raise


def mark_open_bug(reason):
    return pytest.mark.xfail(strict=False, raises=KnownViolationError, reason=reason)


def create_late_eviction_pattern(name):
    """The simulation's own timeout lists all gross attackers, including the evicted ones."""
    return rf"P4: {name} sent corrupt|progress: expected that \[[^]]*'{name}'[^]]*\] are evicted"


def test_p4_constant_attacker_that_gets_one_probe_repeatedly_is_evicted():
    assert run_open_seed(21288, create_late_eviction_pattern("worker-0-1")) >= 2


@mark_open_bug("a dispute lacks its third vote")
def test_p4_attacker_is_evicted_while_one_of_its_two_peers_is_slowed():
    assert run_open_seed(22120, create_late_eviction_pattern("worker-1-0")) >= 3


def test_p4_attacker_that_withholds_its_audits_has_no_late_first_strike():
    assert run_open_seed(29055, create_late_eviction_pattern("worker-1-1")) >= 1


def test_known_violation_hides_no_other_one(monkeypatch):
    late_eviction = Violation("P4", "worker-0-1 sent corrupt results")
    monkeypatch.setattr(checker, "find_violations", lambda history: [late_eviction])
    monkeypatch.setattr(FakeDisk, "sync_directory", lambda disk, directory: None)
    with pytest.raises(ViolationError, match=r"^P4: .*\nP2: blob .* is durable only on"):
        run_open_seed(0, create_late_eviction_pattern("worker-0-1"))

"""Seeds that show an open bug. They replay only on the same code and CPU type."""

import pytest

from stagewise.testing.simulator.simulation import run_seed
from stagewise.testing.simulator.world import ViolationError

pytestmark = pytest.mark.usefixtures("single_thread")


@pytest.mark.xfail(strict=False, raises=ViolationError, reason="it repeats one right result")
def test_p4_constant_attacker_that_gets_one_probe_repeatedly_is_evicted():
    assert run_seed(21288).counts["Eviction"] >= 2


@pytest.mark.xfail(strict=False, raises=ViolationError, reason="a dispute lacks its third vote")
def test_p4_attacker_is_evicted_while_one_of_its_two_peers_is_slowed():
    assert run_seed(22120).counts["Eviction"] >= 3


@pytest.mark.xfail(strict=False, raises=ViolationError, reason="the cause is unknown")
def test_steps_commit_while_one_of_three_workers_withholds():
    assert run_seed(23314).counts["Commit"] >= 4


@pytest.mark.xfail(strict=False, raises=ViolationError, reason="its first strike is late")
def test_p4_attacker_that_withholds_its_audits_has_no_late_first_strike():
    assert run_seed(29055).counts["Eviction"] >= 1

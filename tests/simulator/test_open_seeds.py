"""Seeds that show an open bug. They replay only on the same code and CPU type."""

import pytest

from stagewise.testing.simulator.simulation import run_seed
from stagewise.testing.simulator.world import ViolationError

pytestmark = pytest.mark.usefixtures("single_thread")


@pytest.mark.xfail(strict=False, raises=ViolationError, reason="it repeats one right result")
def test_p4_constant_attacker_that_gets_one_probe_repeatedly_is_evicted():
    assert run_seed(21288).counts["Eviction"] >= 2

"""Hung disks, links that only workers lose, turnover, tight disks, and restores."""

import pytest

from stagewise.testing.simulator import operations_scenarios as scenarios
from stagewise.testing.simulator.pin_scenario import PinSimulation
from stagewise.testing.simulator.world import ViolationError

pytestmark = pytest.mark.usefixtures("single_thread")


@pytest.mark.parametrize(
    ("simulation_type", "seed"),
    [
        (scenarios.HungDiskSimulation, 0),
        (scenarios.WorkerLinkSimulation, 0),
        (scenarios.TightDiskSimulation, 2),
        (scenarios.TightDiskSimulation, 5),
        (scenarios.RestoreSimulation, 1),
    ],
)
def test_steps_commit_after_each_episode(simulation_type, seed):
    assert simulation_type(seed).run().counts["Commit"] >= 8


def test_steps_commit_after_the_turnover_of_a_small_stage():
    """Only a stall for too few members is an expected failure. It depends on the seed's course."""
    try:
        assert scenarios.TurnoverSimulation(0).run().counts["Commit"] >= 8
    except ViolationError as error:
        guarantee, detail = error.violations[0]
        is_stalled = guarantee == "progress" and "too few workers to check each other" in detail
        if len(error.violations) > 1 or not is_stalled:
            raise
        pytest.xfail("departed members raise the quorum above the live workers")


def test_pinned_steps_are_rebuilt_after_faults():
    assert PinSimulation(0).run().counts["checked_pin"] >= 1

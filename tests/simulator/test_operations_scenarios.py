"""Hung disks, links that only workers lose, turnover, tight disks, and restores."""

import pytest

from stagewise.testing.simulator import operations_scenarios as scenarios
from stagewise.testing.simulator.pin_scenario import PinSimulation

pytestmark = pytest.mark.usefixtures("single_thread")


@pytest.mark.parametrize(
    ("simulation_type", "seed"),
    [
        (scenarios.HungDiskSimulation, 0),
        (scenarios.WorkerLinkSimulation, 0),
        (scenarios.TurnoverSimulation, 0),
        (scenarios.TightDiskSimulation, 2),
        (scenarios.TightDiskSimulation, 5),
        (scenarios.RestoreSimulation, 1),
    ],
)
def test_steps_commit_after_each_episode(simulation_type, seed):
    assert simulation_type(seed).run().counts["Commit"] >= 8


def test_pinned_steps_are_rebuilt_after_faults():
    assert PinSimulation(0).run().counts["checked_pin"] >= 1

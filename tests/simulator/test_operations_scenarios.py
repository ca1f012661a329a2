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
    """Only the stall of a stage with at most a third of its members is an expected failure."""
    run = scenarios.TurnoverSimulation(0)
    try:
        assert run.run().counts["Commit"] >= 8
    except ViolationError as error:
        guarantee, detail = error.violations[0]
        is_stalled = any(cause in detail for cause in iterate_expected_causes(run))
        if len(error.violations) > 1 or guarantee != "progress" or not is_stalled:
            raise
        pytest.xfail("departed members raise the quorum above the live workers")


def iterate_expected_causes(run):
    """Count the workers in the simulator, so that a live one which the verifier omits fails."""
    evicted_names = run._get_evicted_names()
    for machines in run.cluster.stage_workers:
        members = [item for item in machines if item.name not in evicted_names]
        live_count = sum(item in run.cluster.workers for item in members)
        if 3 * live_count <= len(members):
            yield f"too few workers to check each other: {live_count} of "


class SingleTurnoverSimulation(scenarios.TurnoverSimulation):
    """At most 3 workers leave and at least 2 are live, which exceeds a third for every seed."""

    def draw_departure_count(self, honest_count):
        return 1


def test_steps_commit_after_a_turnover_that_leaves_over_a_third_of_the_members():
    assert SingleTurnoverSimulation(0).run().counts["Commit"] >= 8


def test_pinned_steps_are_rebuilt_after_faults():
    assert PinSimulation(0).run().counts["checked_pin"] >= 1

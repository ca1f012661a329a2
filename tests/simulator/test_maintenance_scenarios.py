"""The removal of verifiers and the rotation of credentials, during other faults."""

import pytest

from stagewise.coordinator.leader import Leader
from stagewise.testing.simulator.maintenance_scenarios import RemovalSimulation, RotationSimulation
from stagewise.testing.simulator.world import ViolationError

pytestmark = pytest.mark.usefixtures("single_thread")


@pytest.mark.parametrize("seed", [0, 1])
def test_steps_commit_without_the_removed_verifiers(seed):
    assert RemovalSimulation(seed).run().counts["remove_verifier"]


def test_removal_before_the_stages_have_moved_is_found(monkeypatch):
    monkeypatch.setattr(Leader, "is_drained", lambda *_: True)
    with pytest.raises(ViolationError, match="durable only on"):
        for seed in range(3):
            RemovalSimulation(seed).run()


def test_enrolled_workers_continue_after_each_rotation():
    assert RotationSimulation(0).run().counts["rotate_credentials"] == 3

"""The removal of verifiers and the rotation of credentials, during other faults."""

from collections import Counter

import pytest

from stagewise.coordinator.leader import Leader
from stagewise.coordinator.node import Coordinator
from stagewise.protocol.base import Done, RequestError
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


@pytest.mark.parametrize(
    ("outcome", "expected"),
    [(Done(), "P2: the confirmed removal"), (RequestError("refused", ""), "progress: .* stays")],
)
def test_removal_that_succeeds_only_when_it_is_repeated_is_found(monkeypatch, outcome, expected):
    simulation, remove_verifiers = RemovalSimulation(0), Coordinator._remove_verifiers
    call_counts = Counter()

    async def fail_four_times(node, leader, connection, names):
        call_counts[names] += 1
        if call_counts[names] > 4:
            return await remove_verifiers(node, leader, connection, names)
        if isinstance(outcome, RequestError):
            raise outcome
        return outcome

    monkeypatch.setattr(Coordinator, "_remove_verifiers", fail_four_times)
    with pytest.raises(ViolationError, match=expected):
        simulation.run()


def test_enrolled_workers_continue_after_each_rotation():
    assert RotationSimulation(0).run().counts["rotate_credentials"] == 3

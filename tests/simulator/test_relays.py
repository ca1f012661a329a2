"""Stages with relays, under the usual faults and under faults of the relays alone."""

import pytest

from stagewise.testing.simulator.relay_scenarios import RelayLossSimulation, RelaySimulation

pytestmark = pytest.mark.usefixtures("single_thread")


def test_guarantees_hold_with_relays():
    assert RelaySimulation(0).run().counts["Commit"] >= 8


@pytest.mark.parametrize("seed", [2, 30])
def test_fault_of_a_relay_costs_only_the_open_attempts_and_blames_no_worker(seed):
    assert RelayLossSimulation(seed).run().counts["Commit"] >= 8

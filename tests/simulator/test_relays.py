"""Stages with relays, under the usual faults and under faults of the relays alone."""

import pytest
from msgspec.structs import replace

from stagewise.testing.simulator.relay_scenarios import RelayLossSimulation, RelaySimulation
from stagewise.verifier.node import Verifier

pytestmark = pytest.mark.usefixtures("single_thread")


def test_guarantees_hold_with_relays():
    assert RelaySimulation(0).run().counts["Commit"] >= 8


@pytest.mark.parametrize("seed", [2, 30])
def test_fault_of_a_relay_costs_only_the_open_attempts_and_blames_no_worker(seed):
    assert RelayLossSimulation(seed).run().counts["Commit"] >= 8


def test_relay_waits_while_its_owner_has_no_address(monkeypatch):
    """After a restore, a placement can name a verifier that has been removed since."""
    create_admission, owners = Verifier._create_admission, ["verifier-9"]

    def name_removed_owner(verifier, stage_index):
        admission = create_admission(verifier, stage_index)
        is_redirection = admission.owner != verifier._name
        return replace(admission, owner=owners.pop()) if owners and is_redirection else admission

    monkeypatch.setattr(Verifier, "_create_admission", name_removed_owner)
    assert RelayLossSimulation(2).run().counts["Commit"] >= 8 and not owners

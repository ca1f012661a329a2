"""Stages with relays, under the usual faults and under faults of the relays alone."""

import asyncio

import pytest
from msgspec.structs import replace

from stagewise.testing.simulator.relay_scenarios import RelayLossSimulation, RelaySimulation
from stagewise.verifier.node import Verifier
from stagewise.verifier.relays.stage_relays import StageRelays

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


def test_outage_of_all_workers_gives_no_relay_a_backoff(monkeypatch):
    stage_relays, begin_attempt = set(), StageRelays.begin_attempt

    def record_stage(relays, payloads):
        stage_relays.add(relays)
        begin_attempt(relays, payloads)

    class WorkerOutage(RelayLossSimulation):
        async def run_episodes(self):
            self.start_machines()
            await self._wait_for_progress(self._are_relays_used, "all relays are used", 200)
            await self.require_commits(3)
            machines = self.cluster.verifiers, self.cluster.relays
            heal = self.injector.block_routes(
                [item.name for item in self.cluster.workers],
                [item.name for group in machines for item in group],
            )
            await asyncio.sleep(30)
            heal()
            await self.require_commits(1)

    monkeypatch.setattr(StageRelays, "begin_attempt", record_stage)
    WorkerOutage(2).run()
    assert not any(relays._backoffs for relays in stage_relays)

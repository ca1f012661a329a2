"""Stages with relays, under the usual faults and under faults of the relays alone."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from stagewise.storage.mirror import LedgerMirror
from stagewise.testing.simulator.relay_scenarios import RelayLossSimulation, RelaySimulation
from stagewise.verifier import workers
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


def run_outage(monkeypatch, inject_outage):
    """Return the causes of the relays' losses during `inject_outage`, and their backoffs."""
    stage_relays, causes = set(), []
    begin_attempt, remove_relay = StageRelays.begin_attempt, StageRelays._remove_relay

    def record_stage(relays, payloads):
        stage_relays.add(relays)
        begin_attempt(relays, payloads)

    def record_loss(relays, relay):
        causes.append(relay.connection.close_reason)
        remove_relay(relays, relay)

    class Outage(RelayLossSimulation):
        async def run_episodes(self):
            self.start_machines()
            await self._wait_for_progress(self._are_relays_used, "all relays are used", 200)
            await self.require_commits(3)
            with mock.patch.object(StageRelays, "_remove_relay", record_loss):
                await inject_outage(self)
            await self.require_commits(1)

    monkeypatch.setattr(StageRelays, "begin_attempt", record_stage)
    Outage(2).run()
    return causes, [relays._backoffs for relays in stage_relays if relays._backoffs]


def test_outage_of_all_workers_gives_no_relay_a_backoff(monkeypatch):
    async def block_workers(simulation):
        machines = simulation.cluster.verifiers, simulation.cluster.relays
        heal = simulation.injector.block_routes(
            [item.name for item in simulation.cluster.workers],
            [item.name for group in machines for item in group],
        )
        await asyncio.sleep(30)
        heal()

    causes, backoffs = run_outage(monkeypatch, block_workers)
    assert causes and not backoffs


@pytest.mark.parametrize(("seconds", "is_disconnected"), [(7, False), (25, True)])
def test_outage_of_the_leader_gives_no_relay_a_backoff(monkeypatch, seconds, is_disconnected):
    async def pause_coordinators(simulation):
        heals = list(map(simulation.injector.pause_process, simulation.cluster.coordinators))
        await asyncio.sleep(seconds)
        for heal in heals:
            heal()

    causes, backoffs = run_outage(monkeypatch, pause_coordinators)
    assert (bool(causes), backoffs) == (is_disconnected, [])


def test_polled_verifier_that_misses_the_ledger_heartbeats_keeps_its_relays(monkeypatch):
    async def hide_leader(simulation):
        monkeypatch.setattr(workers, "MAX_SILENCE_RATIO", 1, raising=False)
        with mock.patch.object(LedgerMirror, "has_live_leader", False):
            await asyncio.sleep(6)

    assert run_outage(monkeypatch, hide_leader) == ([], [])


def test_relays_leave_a_verifier_that_has_not_learned_of_its_replacement(monkeypatch):
    async def isolate_verifier(simulation):
        cluster = simulation.cluster
        others = [item.name for item in (*cluster.coordinators, *cluster.verifiers[1:])]
        heal = simulation.injector.block_routes([cluster.verifiers[0].name], others)
        await asyncio.sleep(10)
        assert simulation._are_relays_used()
        heal()

    causes, _ = run_outage(monkeypatch, isolate_verifier)
    assert causes and workers.NO_LEADER_ACTIVITY not in causes

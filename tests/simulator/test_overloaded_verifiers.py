"""Verifiers whose event loops are blocked in turn. A pause of the process stands for that."""

import asyncio
import dataclasses

import pytest
from msgspec.structs import replace

from stagewise.protocol.records import Refusal
from stagewise.protocol.status import RemoveVerifiers
from stagewise.relay.node import _Relay
from stagewise.testing.simulator.relay_scenarios import RelayLossSimulation
from tests.simulator.test_verifier_faults import get_status, run_episode

pytestmark = pytest.mark.usefixtures("single_thread")

BLOCKED_SECONDS = 3.0


def has_five_verifiers(cluster):
    return len(cluster.verifiers) == 5 and len(cluster.stage_workers) == 3


def list_owners(simulation):
    return [stage.owner for stage in get_status(simulation).stages]


async def block_verifiers(simulation, *indices):
    resumptions = [
        simulation.injector.pause_process(simulation.cluster.verifiers[index]) for index in indices
    ]
    await asyncio.sleep(BLOCKED_SECONDS)
    for resume in resumptions:
        resume()


def test_verifiers_that_are_blocked_together_keep_their_stages():
    async def run(simulation, owner):
        assignment_count = simulation._counts["Assignment"]
        for indices in ((0, 1), (2, 3), (4,)):
            await block_verifiers(simulation, *indices)
            await asyncio.sleep(0.5)
        await simulation.require_commits(3)
        assert simulation._counts["Assignment"] == assignment_count

    run_episode(run, has_five_verifiers)


class BlockedOwnerSimulation(RelayLossSimulation):
    def draw_scenario(self):
        scenario = super().draw_scenario()
        verifiers = tuple(f"verifier-{index}:1" for index in range(5))
        cluster = replace(scenario.config.cluster, verifiers=verifiers)
        return dataclasses.replace(scenario, config=replace(scenario.config, cluster=cluster))

    async def run_episodes(self):
        self.start_machines()
        await self.require_commits(1)
        await self._wait_for_progress(self._are_relays_used, "all relays are used", 200)
        record_count = len(self.timeline.records)
        await block_verifiers(self, 0, 1)
        await self.require_commits(4)
        records = self.timeline.records[record_count:]
        self.causes = [record.cause for record in records if isinstance(record, Refusal)]
        self.cluster.verifiers[0].cut_power()
        assert await self._wait_until(  # Without the other verifiers' answer, they wait for 16 s.
            lambda: "verifier-0" not in list_owners(self) and self._are_relays_used(), 12
        )


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_relays_stay_with_a_blocked_verifier_and_leave_a_replaced_one(seed):
    (simulation := BlockedOwnerSimulation(seed)).run()
    if seed == 2 and len(simulation.causes) == 1 and "1 of 3 members answ" in simulation.causes[0]:
        pytest.xfail("two random delays in a stage of three refuse an attempt")
    assert not simulation.causes


class RemovedVerifierSimulation(BlockedOwnerSimulation):
    async def run_episodes(self):
        self.start_machines()
        await self._wait_for_progress(self._are_relays_used, "all relays are used", 200)
        epoch_count = self._counts["Epoch"]
        self.cluster.start_operator(RemoveVerifiers(("verifier-4",)))
        await self._wait_for_progress(lambda: self._counts["Epoch"] > epoch_count, "it is removed")
        await self.require_commits(1)
        await self._wait_for_progress(self._are_relays_used, "all relays are used", 200)


def test_relays_learn_of_a_change_of_verifiers(monkeypatch):
    watch_owner, known_names = _Relay._watch_owner, {}

    def record_admission(relay, admission, *arguments):
        known_names[relay] = list(admission.verifiers)
        return watch_owner(relay, admission, *arguments)

    monkeypatch.setattr(_Relay, "_watch_owner", record_admission)
    RemovedVerifierSimulation(2).run()
    assert known_names and all(len(names) == 4 for names in known_names.values())

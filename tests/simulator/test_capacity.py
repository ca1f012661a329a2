"""A stage moves only to a verifier that can serve it. Otherwise the status names the cause."""

import asyncio

import pytest

from stagewise.coordinator import placement
from stagewise.coordinator.leader import FAILOVER_CAUSE
from stagewise.testing.simulator.capacity import compute_required_memory
from stagewise.testing.simulator.simulation import STALL_REPORT_SECONDS, Simulation
from stagewise.testing.simulator.world import ViolationError
from stagewise.verifier import node
from stagewise.verifier.admission import JOIN_TIMEOUT_SECONDS
from stagewise.verifier.durability import StageStorage

pytestmark = pytest.mark.usefixtures("single_thread")


class OwnerFailureSimulation(Simulation):
    """Runs `fail_owner` on the verifier of stage 1."""

    async def run_episodes(self):
        self.start_machines()
        await self.require_commits(1)
        await self._wait_for_progress(self._have_machines_rejoined, "all machines have rejoined")
        await self.fail_owner(self.cluster.verifiers[1])

    async def require_stall(self, cause):
        is_reported = await self._wait_until(
            lambda: cause in self._describe_stalls(), STALL_REPORT_SECONDS
        )
        assert is_reported, self._describe_stalls()

    @classmethod
    def run_seeds(cls):
        simulations = [item for item in map(cls, range(6)) if len(item.cluster.verifiers) > 2]
        assert simulations
        for simulation in simulations:
            simulation.run()


class NoSpareMemorySimulation(OwnerFailureSimulation):
    async def fail_owner(self, owner):
        cluster, worker_count = self.cluster, self.scenario.workers_per_stage
        stage_indices = range(len(cluster.stage_workers))
        for index, machine in enumerate(cluster.verifiers):
            own_indices = stage_indices[index :: len(cluster.verifiers)]
            machine.memory_bytes = compute_required_memory(
                cluster.config, own_indices, worker_count
            )
        owner.kill_process()
        await self.require_stall("of memory for stage")
        cluster.verifiers[0].memory_bytes *= 2
        await self.require_stall(FAILOVER_CAUSE)
        await self.require_commits(2)


class UnwritableLedgerSimulation(OwnerFailureSimulation):
    async def fail_owner(self, owner):
        self.injector.kill_process(owner)()
        self.injector.make_ledger_unwritable(owner)
        await self.require_commits(1)
        await asyncio.sleep(4 * self.cluster.config.cluster.failover_seconds)
        await self.require_commits(2)


def test_stage_that_fits_nowhere_stalls_until_a_verifier_has_the_memory():
    NoSpareMemorySimulation.run_seeds()


def test_simulator_detects_a_takeover_that_ignores_the_memory(monkeypatch):
    for module in (placement, node):
        monkeypatch.setattr(module, "find_memory_shortage", lambda *arguments: None)
    with pytest.raises(ViolationError, match="runs out of memory"):
        NoSpareMemorySimulation.run_seeds()


def test_stage_does_not_return_to_a_verifier_with_an_unwritable_ledger():
    UnwritableLedgerSimulation.run_seeds()


@pytest.mark.parametrize("fault_name", ["fill_disk", "pause_process", "cut_verifier_links"])
def test_workers_follow_a_stage_that_moves_before_it_has_loaded(fault_name, monkeypatch):
    async def load_forever(*arguments):
        await asyncio.sleep(10**6)

    class SlowLoadSimulation(OwnerFailureSimulation):
        async def fail_owner(self, owner):
            with monkeypatch.context() as patch:
                patch.setattr(StageStorage, "load_state", load_forever)
                self.injector.kill_process(owner)()
                await self.require_stall("loading the stage")
                await asyncio.sleep(3)  # The workers connect.
            start_time = self.world.loop.now
            if fault_name == "cut_verifier_links":
                others = [item.name for item in self.cluster.verifiers if item is not owner]
                self.cluster.network.blocked_routes.update((owner.name, name) for name in others)
            else:
                getattr(self.injector, fault_name)(owner)
            await self.require_commits(2)
            assert self.world.loop.now - start_time < JOIN_TIMEOUT_SECONDS / 2  # Virtual time.

    SlowLoadSimulation.run_seeds()

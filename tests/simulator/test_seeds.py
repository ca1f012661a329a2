"""Seeds of the simulator. Replay one with `python -m benchmarks.faults.simulate --replay SEED`."""

import asyncio
import os
import subprocess
import sys

import pytest

from stagewise.testing.simulator.collusion import CollusionSimulation
from stagewise.testing.simulator.simulation import Simulation, run_seed
from tests.simulator.attacks import force_attack

pytestmark = pytest.mark.usefixtures("single_thread")


@pytest.mark.parametrize("seed", range(250))
def test_guarantees_hold_under_faults(seed):
    assert run_seed(seed).counts["Commit"] >= 2


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    "attack", ["noise,target=loss", "constant,target=loss", "stale,target=input_gradient"]
)
def test_last_stage_attacker_neither_commits_nor_blocks_its_few_peers(monkeypatch, attack, seed):
    force_attack(monkeypatch, attack)
    assert run_seed(seed).counts["Commit"] >= 2


@pytest.mark.parametrize("seed", range(12))
def test_guarantees_hold_with_colluders_that_confirm_each_other(seed):
    assert CollusionSimulation(seed).run().counts["Commit"] >= 2


class OverlappingOutageSimulation(Simulation):
    """The delayed restarts after a power loss must not end a later outage."""

    async def run_episodes(self):
        self.start_machines()
        await self.require_commits(1)
        self.injector.cut_all_power(self.cluster.verifiers[0])()
        for machine in self.cluster.trusted_machines:
            machine.start_process()
            machine.cut_power()
        await asyncio.sleep(30)
        assert not any(machine.process for machine in self.cluster.trusted_machines)


def test_heal_ends_only_its_own_outage():
    OverlappingOutageSimulation(0).run()


class SingleOutageSimulation(Simulation):
    async def run_episodes(self):
        self.start_machines()
        await self.require_commits(1)
        self.injector.cut_all_power(self.cluster.verifiers[0])()
        assert not any(machine.process for machine in self.cluster.trusted_machines)
        await asyncio.sleep(10)
        assert all(machine.process for machine in self.cluster.trusted_machines)


def test_heal_restarts_every_machine_of_its_outage():
    SingleOutageSimulation(0).run()


class ProtocolViolationSimulation(Simulation):
    """Requires commits before the violating worker is restarted, which other episodes do not."""

    async def run_episodes(self):
        self.start_machines()
        await self.require_commits(1)
        if workers := list(filter(self.is_redundant, self.cluster.workers)):
            self.injector.violate_protocol(self.world.random.choice(workers))
        await self.require_commits(5)


@pytest.mark.parametrize("seed", range(20))
def test_steps_commit_while_a_worker_violates_the_protocol(seed):
    ProtocolViolationSimulation(seed).run()


class FailedLinkSimulation(Simulation):
    """Each failed link follows the healing of the last, so the stages are often not at home."""

    async def run_episodes(self):
        self.start_machines()
        for _ in range(2):
            await self.fail_one_link()


@pytest.mark.parametrize("seed", range(20))
def test_steps_commit_while_a_link_between_verifiers_is_out(seed):
    FailedLinkSimulation(seed).run()


def test_seed_replays_exactly_in_another_process():
    program = (
        "from stagewise.testing.simulator.simulation import run_seed\n"
        "print(*(run_seed(seed).trace_hash for seed in (3, 2, 1)))"
    )
    environment = os.environ | {"PYTHONHASHSEED": "random", "OMP_NUM_THREADS": "1"}
    result = subprocess.run(
        [sys.executable, "-c", program], env=environment, capture_output=True, text=True, check=True
    )
    assert result.stdout.split()[::-1] == [run_seed(seed).trace_hash for seed in (1, 2, 3)]

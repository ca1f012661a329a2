"""Workers learn their stage's new owner from a `Join` that waits at another verifier."""

import pytest

from stagewise.protocol.records import Assignment
from stagewise.protocol.worker import Admission, Join
from stagewise.testing.simulator.simulation import Simulation
from stagewise.transport.connection import TICK_SECONDS

pytestmark = pytest.mark.usefixtures("single_thread")

SEEDS = range(8)


class TakeoverSimulation(Simulation):
    """Kills the owner of stage 1."""

    def __init__(self, seed):
        super().__init__(seed)
        self.lost_owner, self.has_moved = None, False
        self.waiting_names, self.redirected_names = set(), set()

    async def run_episodes(self):
        self.start_machines()
        await self.require_commits(1)
        await self._wait_for_progress(self._have_machines_rejoined, "all machines have rejoined")
        self.lost_owner = self.cluster.verifiers[1].name
        self.cluster.verifiers[1].kill_process()
        await self.require_commits(2)

    def _check_record(self, index, record):
        super()._check_record(index, record)
        self.has_moved |= isinstance(record, Assignment) and self.lost_owner is not None

    def _check_message(self, source, destination, message):
        super()._check_message(source, destination, message)
        if isinstance(message, Join) and self.lost_owner and not self.has_moved:
            self.waiting_names.add(source)
        if isinstance(message, Admission) and destination in self.waiting_names:
            self.waiting_names.remove(destination)
            if message.stage_index == 1 and message.owner != self.lost_owner:
                self.redirected_names.add(destination)


def test_most_workers_are_redirected_without_a_further_join():
    simulations = [TakeoverSimulation(seed) for seed in SEEDS]
    simulations = [item for item in simulations if len(item.cluster.verifiers) > 2]
    for simulation in simulations:
        simulation.run()
    redirected_count = sum(len(item.redirected_names) for item in simulations)
    assert redirected_count > sum(len(item.cluster.stage_workers[1]) for item in simulations) / 2


class RebootSimulation(Simulation):
    """A verifier loses power before it answers an append, and restarts at once."""

    async def run_episodes(self):
        self.start_machines()
        await self.require_commits(1)
        victim = self.cluster.verifiers[-1]
        old_process = victim.process

        def reboot_before_reply(process, label):
            if process is old_process and label == "AppendResult":
                self.injector.cut_power(victim)()

        self.world.on_effect = reboot_before_reply
        await self._wait_for_progress(lambda: not old_process.is_alive, "the verifier reboots")
        assert await self._wait_until(self._have_machines_rejoined, TICK_SECONDS / 2)


@pytest.mark.parametrize("seed", range(4))
def test_rebooted_mirror_rejoins_before_the_next_keepalive(seed):
    RebootSimulation(seed).run()

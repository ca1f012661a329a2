"""A verifier of a bare majority restarts. The run continues, or its status names the repair."""

import asyncio

import pytest

from stagewise.testing.simulator.simulation import STALL_REPORT_SECONDS, Simulation

pytestmark = pytest.mark.usefixtures("single_thread")

SEED_COUNT = 4


class BareMajoritySimulation(Simulation):
    """Stops a minority of the verifiers, and then restarts one of the others."""

    restarts_coordinators = False
    stops_standby = True

    @property
    def is_stall_expected(self):
        cluster = self.scenario.config.cluster
        is_odd = len(cluster.verifiers) % 2 == 1
        return is_odd and len(cluster.coordinators) > 1 and not cluster.etcd_endpoints

    async def run_episodes(self):
        self.start_machines()
        await self.require_commits(1)
        await self._wait_for_progress(self._have_machines_rejoined, "all machines have rejoined")
        restarted, *others = self.cluster.verifiers
        minority = others[: len(others) // 2]
        for machine in minority:  # One at a time, because two can hold both copies of a stage.
            machine.cut_power()
            await self.require_commits(2)
        for machine in (restarted, *self.cluster.coordinators * self.restarts_coordinators):
            self.injector.cut_power(machine)()
        if self.is_stall_expected and self.stops_standby:
            leader = self.timeline.leader
            next(item for item in self.cluster.coordinators if item.name != leader).cut_power()
            await self._check_stall(restarted.name, minority[0].name)
            minority[0].start_process()
        await self.require_commits(2)

    async def _check_stall(self, restarted_name, stopped_name):
        await asyncio.sleep(STALL_REPORT_SECONDS)
        commit_count = len(self.timeline.steps)
        statuses = self.cluster.get_statuses()
        assert statuses
        for status in statuses:
            cause, repair = status.stalls[0].cause.split(" (")[0].split(": ")
            assert cause.startswith(f"{restarted_name} restarted")
            assert repair.startswith("start") and stopped_name in repair
        await asyncio.sleep(STALL_REPORT_SECONDS)
        assert len(self.timeline.steps) == commit_count


@pytest.mark.parametrize("restarts_coordinators", [False, True])
@pytest.mark.parametrize(
    ("is_stall_expected", "stops_standby"), [(False, False), (True, False), (True, True)]
)
def test_restart_in_a_bare_majority(is_stall_expected, stops_standby, restarts_coordinators):
    """A layout that can stall does so only while a standby, which may have led, is silent."""
    seed = run_count = 0
    while run_count < SEED_COUNT:
        simulation, seed = BareMajoritySimulation(seed), seed + 1
        simulation.restarts_coordinators = restarts_coordinators
        simulation.stops_standby = stops_standby
        has_minority = len(simulation.cluster.verifiers) > 2
        if has_minority and simulation.is_stall_expected == is_stall_expected:
            simulation.run()
            run_count += 1

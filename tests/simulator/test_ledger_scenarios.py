"""Shared hosts, hung ledger disks, and reboots in quick succession."""

import asyncio

import pytest

from stagewise.protocol.base import Done
from stagewise.protocol.trusted import Probe
from stagewise.testing.simulator.ledger_scenarios import HungLedgerSimulation, SharedHostSimulation
from stagewise.testing.simulator.machine import Machine
from stagewise.testing.simulator.simulation import Simulation, run_seed
from stagewise.transport.peers import Peers

pytestmark = pytest.mark.usefixtures("single_thread")


@pytest.mark.parametrize("seed", range(24))
def test_loss_of_a_shared_host_loses_nothing(seed):
    assert SharedHostSimulation(seed).run().counts["lose_host"]


@pytest.mark.parametrize("seed", range(12))
def test_node_with_a_hung_ledger_is_replaced_or_named(seed):
    assert HungLedgerSimulation(seed).run().counts["suspend_log"]


def test_seed_11089():
    assert run_seed(11089).counts["Commit"] >= 2


class RebootSimulation(Simulation):
    async def run_episodes(self):
        verifier, connections = self.cluster.verifiers[0], []

        async def run_client(host):
            peers = Peers(host, self.cluster.config.cluster)
            connections.append(await peers.get_connection(verifier.name, "idle"))
            await asyncio.sleep(1)
            await peers.call(verifier.name, Probe(), Done, "new")
            await asyncio.sleep(10)

        verifier.start_process()
        await asyncio.sleep(0.5)
        client = Machine(self.cluster.network, "operator", True, run_client)
        client.start_process()
        await asyncio.sleep(0.5)
        self.injector.cut_power(verifier)()
        assert not connections[0].is_closed
        await asyncio.sleep(1.5)  # Virtual seconds. A periodic keepalive needs at least 5.
        assert connections[0].is_closed
        client.kill_process()


def test_new_connection_reveals_that_the_others_died_in_a_reboot():
    RebootSimulation(0).run()

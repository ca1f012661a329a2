"""A proxy delays a copy of an operator's request beyond the end of its command. Real processes."""

import asyncio
import contextlib
import itertools

import pytest
from msgspec.structs import replace

from stagewise.deployment.control import NoLeaderError, call_leader
from stagewise.protocol.base import Done
from stagewise.protocol.status import Applied, RequestRollback, SetPaused
from stagewise.transport.connection import Connection
from stagewise.transport.peers import get_coordinator_addresses
from tests.cluster import invoke_command, start_cluster
from tests.promises.proxy import ProxyNetwork


@pytest.fixture
def network():
    with contextlib.closing(ProxyNetwork()) as network:
        yield network


@pytest.fixture
def cluster(tmp_path):
    overrides = ["local.coordinator_count=2", "monitoring.dashboard=false"]
    with start_cluster(tmp_path, overrides=overrides, steps=50_000, stage_count=2) as cluster:
        yield cluster


def call_with_delayed_copy(cluster, network, name, request, reply_type, timeout_seconds=60):
    """Send `request` to all coordinators. `network` holds back the copy for `name`."""
    config, call, is_sent = cluster.run_directory.read_config(), Connection.call, asyncio.Event()
    addresses = get_coordinator_addresses(config.cluster)
    addresses[name] = network.add_route("operator", name, addresses[name])
    config = replace(config, cluster=replace(config.cluster, coordinators=(*addresses.values(),)))

    async def call_after_blocking(connection, message, *arguments):
        if message is request and connection.peer_name == name:
            await asyncio.sleep(0.3)  # The proxy relays the end of the handshake.
            network.is_blocked = lambda sender, receiver: sender == "operator"
            is_sent.set()
        elif message is request:
            with contextlib.suppress(TimeoutError):  # A standby may get no copy.
                await asyncio.wait_for(is_sent.wait(), 1)
            await asyncio.sleep(0.3)
        return await call(connection, message, *arguments)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Connection, "call", call_after_blocking)
        call_leader(cluster.run_directory, request, reply_type, timeout_seconds, config)


def deliver_delayed_copy(cluster, network):
    """Relay the request, but not the end of its stream. Return the status 20 steps later."""
    step_count = cluster.wait_for_steps(3).committed_step_count
    counter = itertools.count()
    network.is_blocked = lambda sender, receiver: sender == "operator" and next(counter) > 0
    return cluster.wait_until(
        lambda status: status.state == "paused" or status.committed_step_count > step_count + 20
    )


@pytest.mark.parametrize("command", ["pause", "rollback"])
def test_copy_of_a_confirmed_command_has_no_effect_at_the_next_leader(cluster, network, command):
    leader = cluster.wait_for_steps(3).leader
    [standby] = set(cluster.list_nodes("coordinator")) - {leader}
    if command == "pause":
        call_with_delayed_copy(cluster, network, standby, SetPaused(True), Done)
        invoke_command("resume", cluster.run_directory.path)
    else:
        call_with_delayed_copy(cluster, network, standby, RequestRollback(0), Applied)
    cluster.stop_node(leader)
    expected = cluster.wait_until(lambda status: status.leader == standby and status.is_current)
    status = deliver_delayed_copy(cluster, network)
    assert status.state != "paused"
    assert status.discarded_step_count == expected.discarded_step_count


def test_pause_that_timed_out_does_not_undo_a_later_resume(cluster, network):
    leader = cluster.wait_for_steps(3).leader
    with pytest.raises(NoLeaderError):
        call_with_delayed_copy(cluster, network, leader, SetPaused(True), Done, timeout_seconds=3)
    invoke_command("resume", cluster.run_directory.path)
    assert deliver_delayed_copy(cluster, network).state != "paused"

"""Packet loss limits each CUBIC connection to one rate, whatever the link. Times are virtual."""

import asyncio
import functools
import itertools
from collections import defaultdict, deque

from stagewise.testing.harness import network
from stagewise.testing.simulator.network import NetworkInterface
from stagewise.transport.link import LinkProfile
from stagewise.transport.striping.receiver import StripeAcceptor
from stagewise.transport.striping.sender import StripeSender
from tests.verifier.test_scheduling import create_harness, measure_commit_intervals

UPLINK_BITS_PER_SECOND, CONNECTION_BITS_PER_SECOND, ROUND_TRIP_SECONDS = 85e6, 6e6, 0.085
"""CUBIC reaches the second rate at 0.1% loss. See journal/real-tcp.md."""
LARGE_UPLOADS = (
    *(
        "model.hidden_size=256",
        "model.intermediate_size=704",
        "compression.weight_gradient=float32",
    ),
    *("training.max_steps_in_flight=1", "training.microbatch_count=4"),
)


def measure_step_seconds():
    with create_harness(2, *LARGE_UPLOADS) as harness:
        for worker in harness.cluster.workers:
            worker.link.profile = LinkProfile(UPLINK_BITS_PER_SECOND, 1e9, ROUND_TRIP_SECONDS)
        harness.run_steps(2)
        seconds = measure_commit_intervals(harness, lambda step_count: step_count == 2)
    assert not harness.totals.refusal_causes and not harness.totals.strike_counts
    return min(seconds)


def limit_connection_rates(monkeypatch):
    """A worker's bytes pass the queue of their connection, and then the shared uplink."""
    transmit_segment = network._ShapedSocket._transmit_segment
    idle_times, queues = defaultdict(float), defaultdict(deque)

    def transmit_after_queue(socket, segment):
        if not socket.process.name.startswith("worker"):
            return transmit_segment(socket, segment)
        world, queue = socket._world, queues[socket]
        start_time = max(idle_times[socket], world.loop.now)
        idle_times[socket] = start_time + 8 * len(segment) / CONNECTION_BITS_PER_SECOND
        queue.append(segment)
        world.schedule(idle_times[socket], lambda: transmit_segment(socket, queue.popleft()))

    monkeypatch.setattr(network._ShapedSocket, "_transmit_segment", transmit_after_queue)


def enable_stripes(monkeypatch):
    """Attach the production sender and acceptor, as `TlsNetwork` does."""
    listen, connect, tasks = NetworkInterface.listen, NetworkInterface.connect, []
    stripes = set()

    async def listen_with_stripes(interface, address, accept):
        def accept_connection(connection):
            connection.count_out_of_order_packets = itertools.count(1).__next__
            connections.append(connection)
            (acceptor.accept_stripe if connection in stripes else accept)(connection)

        acceptor, connections = StripeAcceptor(100), []
        tasks.append(asyncio.create_task(acceptor.offer_stripes(lambda: connections)))
        return await listen(interface, address, accept_connection)

    async def open_stripe(*arguments):
        stripe = await connect(*arguments)
        stripes.add(stripe._stream.peer.connection)
        return stripe

    async def connect_with_stripes(interface, *arguments):
        primary = await connect(interface, *arguments)
        if interface._process.name.startswith("worker"):
            dial = functools.partial(open_stripe, interface, *arguments)
            StripeSender(primary, dial, asyncio.get_running_loop().time)
        return primary

    monkeypatch.setattr(NetworkInterface, "listen", listen_with_stripes)
    monkeypatch.setattr(NetworkInterface, "connect", connect_with_stripes)


def test_packet_loss_without_bbr_at_most_doubles_the_step_time(monkeypatch):
    clean_seconds = measure_step_seconds()
    limit_connection_rates(monkeypatch)
    assert measure_step_seconds() > 2 * clean_seconds, "one connection must not suffice"
    enable_stripes(monkeypatch)
    assert measure_step_seconds() <= 2 * clean_seconds

"""Packet loss limits each CUBIC connection to one rate, whatever the link. Times are virtual."""

import pytest

from stagewise.testing.harness import network
from stagewise.transport.link import LinkProfile
from tests.verifier.test_scheduling import create_harness, measure_commit_intervals

UPLINK_BITS_PER_SECOND = 1e6
CONNECTION_RATE_FRACTION = 6 / 85
"""Measured with 0.1% loss and a round trip of 85 ms. See journal/real-tcp.md."""


def measure_step_seconds():
    with create_harness(2, "training.max_steps_in_flight=1") as harness:
        for worker in harness.cluster.workers:
            worker.link.profile = LinkProfile(UPLINK_BITS_PER_SECOND, 1e9, 0.002)
        harness.run_steps(2)
        return min(measure_commit_intervals(harness, lambda step_count: step_count == 2))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a worker has one connection")
def test_packet_loss_without_bbr_at_most_doubles_the_step_time(monkeypatch):
    clean_seconds, create_socket = measure_step_seconds(), network._ShapedSocket.__init__

    def create_limited_socket(socket, shaped_network, process, peer_name):
        create_socket(socket, shaped_network, process, peer_name)
        if process.name.startswith("worker"):
            rate = CONNECTION_RATE_FRACTION * UPLINK_BITS_PER_SECOND
            socket._link = network.AccessLink(LinkProfile(rate, 1e9, 0.002))

    monkeypatch.setattr(network._ShapedSocket, "__init__", create_limited_socket)
    assert measure_step_seconds() <= 2 * clean_seconds

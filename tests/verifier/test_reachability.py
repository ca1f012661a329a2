"""The link probes of a verifier, on virtual time."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from stagewise.config import ClusterConfig
from stagewise.protocol.base import Done, RequestError
from stagewise.protocol.records import Placement
from stagewise.verifier.reachability import LinkProber, find_linked_verifiers
from tests.storage.test_replication import use_virtual_time

NAMES = [f"verifier-{index}" for index in range(5)]
PLACEMENTS = [Placement(NAMES[index], NAMES[(index + 1) % 5]) for index in range(5)]


class FakeLink:
    """The network and the connection to one verifier. A silent call never gets a reply."""

    is_closed = is_silent = False

    async def connect(self, address, peer_name):
        return self

    async def call(self, request, reply_type):
        return await asyncio.Future() if self.is_silent else Done()

    def close(self, reason):
        pass


def test_neighbours_and_holders_of_copies_are_linked():
    assert find_linked_verifiers(PLACEMENTS, "verifier-0") == ["verifier-1", "verifier-4"]
    placements = [Placement("verifier-0", "verifier-3"), Placement("verifier-1", None)]
    assert find_linked_verifiers(placements, "verifier-0") == ["verifier-1", "verifier-3"]
    assert find_linked_verifiers(placements, "verifier-2") == []


@use_virtual_time
async def test_failed_link_is_probed_until_its_recovery_is_reported_once():
    link, recovered_names = FakeLink(), []
    cluster = ClusterConfig(verifiers=tuple(f"{name}:1" for name in NAMES))
    prober = LinkProber(SimpleNamespace(network=link), cluster, NAMES[0], recovered_names.append)
    prober.set_placements(PLACEMENTS[:1])
    probing = asyncio.create_task(prober.run())
    await asyncio.sleep(10.1)
    assert (prober.get_silent_seconds(), recovered_names) == ({}, [])
    link.is_silent = True
    await asyncio.sleep(10)
    prober.set_placements([])
    await asyncio.sleep(10)
    assert prober.get_silent_seconds()["verifier-1"] > 19
    link.is_silent = False
    await asyncio.sleep(10)
    assert (prober.get_silent_seconds(), recovered_names) == ({}, ["verifier-1"])
    probing.cancel()


@pytest.mark.parametrize(("seconds", "expected"), [(0.6, []), (10, [NAMES[1]])])
@use_virtual_time
async def test_only_a_lasting_refusal_of_probes_closes_the_other_connections(seconds, expected):
    link, recovered_names = FakeLink(), []
    cluster = ClusterConfig(verifiers=tuple(f"{name}:1" for name in NAMES))
    prober = LinkProber(SimpleNamespace(network=link), cluster, NAMES[0], recovered_names.append)
    prober.set_placements(PLACEMENTS[:1])
    probing = asyncio.create_task(prober.run())
    with mock.patch.object(link, "call", side_effect=RequestError("stalled", "lacks epoch 2")):
        await asyncio.sleep(seconds)
    await asyncio.sleep(2)
    assert (prober.get_silent_seconds(), recovered_names) == ({}, expected)
    probing.cancel()

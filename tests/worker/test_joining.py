"""A worker follows its stage to another verifier, or to the same verifier's new machine."""

import asyncio
import math
import random
from types import SimpleNamespace
from unittest import mock

import pytest

from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.worker.joining import Joiner


@pytest.mark.parametrize(("address", "expected"), [("old:1", None), ("new:1", "verifier-1")])
def test_owner_with_a_new_address_replaces_the_connected_one(address, expected):
    verifiers = {"verifier-0": "other:1", "verifier-1": "old:1"}
    host, invitation = mock.Mock(random=random.Random(0)), mock.Mock(entry_points=verifiers)
    joiner = Joiner(host, invitation, mock.Mock(), "worker", math.inf, {})
    admissions = [
        (mock.Mock(), SimpleNamespace(owner="verifier-1", verifiers=verifiers | changes))
        for changes in ({}, {"verifier-1": address})
    ]
    joiner._dial_verifier = mock.AsyncMock(return_value=(mock.Mock(), mock.Mock()))
    joiner._send_join = mock.AsyncMock(side_effect=admissions)
    asyncio.run(joiner.join_owner("verifier-1"))
    assert asyncio.run(joiner.find_owner("verifier-1")) == expected


def test_enrolled_worker_leaves_a_verifier_that_holds_its_join_after_an_outage(monkeypatch):
    monkeypatch.setattr("stagewise.worker.joining.MIN_JOIN_TIMEOUT_SECONDS", 0.01)
    verifiers = {"verifier-0": "other:1", "verifier-1": "owner:1"}
    host, invitation = mock.Mock(random=random.Random(0)), mock.Mock(entry_points=verifiers)
    joiner = Joiner(host, invitation, mock.Mock(), "worker", math.inf, verifiers)
    joiner._reset_timeout, joiner._timeout_seconds = mock.Mock(), 3600.0

    async def send_join(verifier, *_):
        if verifier == "verifier-0":
            await asyncio.Future()
        return mock.Mock(), SimpleNamespace(owner=verifier, verifiers=verifiers)

    joiner._dial_verifier = mock.AsyncMock(return_value=(mock.Mock(), mock.Mock()))
    joiner._send_join = send_join
    _, admission = asyncio.run(asyncio.wait_for(joiner.join_owner("verifier-0"), 60))
    assert admission.owner == "verifier-1"


def test_redials_of_a_silent_verifier_back_off():
    async def wait_forever(*arguments):
        await asyncio.Future()

    async def count_dials(seconds):
        host = mock.Mock(random=random.Random(0))
        host.network.connect = mock.AsyncMock(side_effect=wait_forever)
        invitation = mock.Mock(entry_points={"verifier-0": "owner:1"})
        joiner = Joiner(host, invitation, mock.Mock(), "worker", math.inf, {})
        task = asyncio.create_task(joiner.join_owner(None))
        await asyncio.sleep(seconds)
        task.cancel()
        await asyncio.wait([task])
        return host.network.connect.call_count

    assert run_in_virtual_time(count_dials(600)) <= 150

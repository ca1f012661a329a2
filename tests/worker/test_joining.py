"""A worker follows its stage to another verifier, or to the same verifier's new machine."""

import asyncio
import math
import random
from types import SimpleNamespace
from unittest import mock

import pytest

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
    joiner._send_join = mock.AsyncMock(side_effect=admissions)
    asyncio.run(joiner.join_owner("verifier-1"))
    assert asyncio.run(joiner.find_owner("verifier-1")) == expected

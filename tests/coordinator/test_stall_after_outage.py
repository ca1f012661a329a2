"""The stalls that a leader reports while its recent step times include an outage."""

import asyncio
from unittest import mock

import pytest

from stagewise.coordinator import leader
from stagewise.protocol.status import Stall


@pytest.mark.parametrize(
    "allowed_seconds",
    [
        1,
        pytest.param(
            40,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the outage raises the limit"
            ),
        ),
    ],
)
def test_ledger_stall_is_reported_after_an_outage(monkeypatch, allowed_seconds):
    async def find_stalls():
        node = mock.Mock(_refusal=None, _add_shortages=list, _find_unready_stages=list)
        node._window.oldest.start_time = asyncio.get_running_loop().time() - 30
        node._ledger.stall_cause = "etcd is unreachable"
        return leader.Leader.find_stalls(node)

    monkeypatch.setattr(leader, "estimate_max_attempt_seconds", lambda steps: allowed_seconds)
    assert asyncio.run(find_stalls()) == [Stall(None, "etcd is unreachable")]

"""The strikes that a leader takes from the verifiers."""

import asyncio
from unittest import mock

import msgspec
import pytest

from stagewise.coordinator.strikes import StrikeRecorder
from stagewise.detection.worker_record import WorkerRecord
from stagewise.protocol.records import Evidence, Strikes
from stagewise.protocol.strikes import PendingStrikes


def test_replaced_leader_skips_the_strike_of_a_worker_that_its_successor_enrolled():
    record = msgspec.msgpack.encode(WorkerRecord(evidence=Evidence("audit", 0, 0, 1.0, 1.0, "")))
    ledger = mock.Mock(append=mock.AsyncMock())
    ledger.state.workers, ledger.state.worker_records = {0: mock.Mock()}, {}
    replies = [PendingStrikes({0: record, 4: record}), asyncio.CancelledError]
    peers = mock.Mock(call=mock.AsyncMock(side_effect=replies))
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(StrikeRecorder(mock.Mock(), ledger).record_strikes(peers, "verifier-0"))
    ledger.append.assert_awaited_once_with(Strikes({0: record}))

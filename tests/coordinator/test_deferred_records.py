import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from stagewise.coordinator.deferred_records import DeferredRecords
from stagewise.protocol.records import Rollback
from stagewise.storage.errors import RecordError
from stagewise.storage.ledger_state import LedgerState


def create_queue(append_record, wait_for_recovery=None):
    wait_for_recovery = wait_for_recovery or AsyncMock(return_value=False)
    ledger = SimpleNamespace(
        state=LedgerState(), append=append_record, wait_for_recovery=wait_for_recovery
    )
    return DeferredRecords(ledger, asyncio.Event().wait)


def test_record_is_checked_again_after_a_stall_of_the_ledger():
    append_record = AsyncMock()
    check_record = AsyncMock(side_effect=[None, RecordError("the target is lost")])

    async def run_command():
        queue = create_queue(append_record, AsyncMock(side_effect=[True, False]))
        request = queue.submit_record(Rollback(0, 0.0), lambda: False, check_record=check_record)
        result = asyncio.create_task(request)
        await asyncio.sleep(0)
        assert len(queue) == 1
        await queue.append_records()
        with pytest.raises(RecordError, match="target is lost"):
            await result

    asyncio.run(run_command())
    append_record.assert_not_called()


def test_record_is_appended_although_each_probe_of_a_slow_etcd_reports_a_stall():
    append_record, check_record = AsyncMock(), AsyncMock()

    async def run_command():
        queue = create_queue(append_record, AsyncMock(side_effect=[True] * 10))
        request = queue.submit_record(Rollback(0, 0.0), lambda: False, check_record=check_record)
        result = asyncio.create_task(request)
        await asyncio.sleep(0)
        await queue.append_records()
        await result

    asyncio.run(run_command())
    append_record.assert_awaited_once_with(Rollback(0, 0.0))
    assert check_record.await_count == 2


def test_record_of_an_interrupted_command_is_not_appended():
    appended, interrupted = [], set()

    async def append_record(record):
        appended.append(record.step_count)

    async def run_commands():
        queue = create_queue(append_record)
        first = asyncio.create_task(queue.submit_record(Rollback(0, 0.0), lambda: 0 in interrupted))
        second = asyncio.create_task(queue.submit_record(Rollback(5, 0.0), lambda: False))
        outdated = asyncio.create_task(queue.submit_record(Rollback(7, 0.0), lambda: False, 3))
        await asyncio.sleep(0)
        interrupted.add(0)
        await queue.append_records()
        await second
        with pytest.raises(RecordError, match="command ended"):
            await first
        with pytest.raises(RecordError, match="changed the settings"):
            await outdated

    asyncio.run(run_commands())
    assert appended == [5]

import asyncio
from types import SimpleNamespace

import pytest

from stagewise.coordinator.deferred_records import DeferredRecords
from stagewise.protocol.records import Rollback
from stagewise.storage.errors import RecordError
from stagewise.storage.ledger_state import LedgerState


def test_record_of_an_interrupted_command_is_not_appended():
    appended, interrupted = [], set()

    async def append_record(record):
        appended.append(record.step_count)

    async def run_commands():
        queue = DeferredRecords(SimpleNamespace(state=LedgerState(), append=append_record))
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

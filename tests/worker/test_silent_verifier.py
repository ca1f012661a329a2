"""An idle worker notices that its verifier has rebooted."""

import asyncio
from unittest import mock

from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.transport.connection import TICK_SECONDS
from stagewise.worker.session import Session
from stagewise.worker.status import WorkerProgress


def test_worker_probes_a_silent_connection_before_its_periodic_keepalive():
    async def watch_silent_verifier():
        closed = asyncio.get_running_loop().create_future()
        connection = mock.Mock(is_closed=False, closed=closed, received_byte_count=0)
        joiner = mock.Mock(find_owner=mock.AsyncMock(return_value=None))
        session = Session(mock.Mock(), connection, mock.Mock(), WorkerProgress())
        task = asyncio.create_task(session._watch_verifier(joiner, "verifier-0", asyncio.Event()))
        await asyncio.sleep(TICK_SECONDS / 2)
        task.cancel()
        return connection.send_keepalive.call_count

    assert run_in_virtual_time(watch_silent_verifier()) > 0

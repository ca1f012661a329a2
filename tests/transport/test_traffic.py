"""What counts toward a volunteer's data cap."""

import contextlib

import pytest

from stagewise.transport.system import run_event_loop
from stagewise.transport.traffic import PROCESS_TRAFFIC
from tests.transport.test_tls import OTHER_RUN, EchoServer


def test_failed_handshake_counts_toward_the_data_cap():
    async def dial_other_run():
        server = EchoServer(uses_threads=False)
        await server.start()
        with contextlib.closing(server.listener), pytest.raises(ConnectionError):
            await server.connect(OTHER_RUN.authority_certificate)

    initial_bytes = PROCESS_TRAFFIC.get_total_bytes()
    run_event_loop(dial_other_run())
    assert PROCESS_TRAFFIC.get_total_bytes() > initial_bytes

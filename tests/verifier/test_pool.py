"""The deadlines of a stage's workers."""

import asyncio
from unittest import mock

from stagewise.codecs.stage import StageCodecs
from stagewise.config import RunConfig
from stagewise.model.layout import create_layout
from stagewise.protocol.base import Done
from stagewise.protocol.worker import Ready
from stagewise.verifier.link import RequestKind, WorkerLink
from stagewise.verifier.pool import WorkerPool

UPLINK_BYTES_PER_SECOND = 1e6


def create_pool(worker_count: int) -> WorkerPool:
    config = RunConfig()
    pool = WorkerPool(config, StageCodecs(create_layout(config.model, 1), config.compression))
    for worker_id in range(worker_count):
        connection = mock.Mock(receive_bytes_per_second=UPLINK_BYTES_PER_SECOND)
        link = WorkerLink(worker_id, connection, Ready([], None, 0), pool.standings[worker_id])
        link.is_measured, link.replica_hash = True, "replica"
        link.peak_seconds[RequestKind.UPLOAD] = 1.0
        pool.add_link(link)
    pool.select_workers(excluded=[])
    pool.begin_attempt(0, "replica")
    return pool


def test_worker_cannot_extend_its_deadline_by_trickling_earlier_replies():
    async def wait_for_upload() -> None:
        pool = create_pool(worker_count=4)
        link = pool.active[0]
        link.connection.receive_bytes_per_second = UPLINK_BYTES_PER_SECOND / 1000
        upload = link.request(Done(), Done, RequestKind.UPLOAD, int(UPLINK_BYTES_PER_SECOND))
        link.waited_seconds = 5.0
        timer = asyncio.create_task(pool.enforce_deadlines())
        assert await asyncio.wait_for(upload, timeout=60) is None
        assert not pool.is_active(link)
        timer.cancel()

    asyncio.run(wait_for_upload())

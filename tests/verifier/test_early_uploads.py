"""Uploads that start before the flow has ended."""

import asyncio
from unittest import mock

from stagewise.verifier.attempt.early_uploads import EarlyUploads
from stagewise.verifier.attempt.uploads import Uploads
from stagewise.verifier.scheduling.pool import ActiveWorkers
from stagewise.verifier.work_items import WorkItem


def create_shares(upload_delay_seconds=1.0, is_share_complete=False):
    shares, link = mock.MagicMock(), mock.Mock()
    shares.pool.capacity.compute_upload_delay.return_value = upload_delay_seconds
    share = [WorkItem(microbatch, b"", b"", link) for microbatch in range(3)]
    shares.active = ActiveWorkers({link.worker_id: link}, mock.Mock())
    shares.find_complete_share.return_value = share if is_share_complete else []
    return shares, share


def test_slow_worker_uploads_once_its_whole_share_has_returned():
    (shares, share), started = create_shares(), []
    uploads = EarlyUploads(shares, len(share), started.append)
    uploads.record_backward_results(share[:1])
    uploads.record_forward_seal(share)
    uploads.record_backward_results(share[1:2])
    assert started == []
    uploads.record_backward_results(share[2:])
    assert started == [share]


def test_fast_worker_uploads_only_on_demand():
    (shares, share), started = create_shares(upload_delay_seconds=-1.0), []
    uploads = EarlyUploads(shares, len(share), started.append)
    uploads.record_forward_seal(share)
    uploads.record_backward_results(share)
    assert started == []


def test_complete_share_is_uploaded_once_before_the_forward_seal():
    (shares, share), started = create_shares(is_share_complete=True), []
    uploads = EarlyUploads(shares, len(share), started.append)
    uploads.record_backward_results(share)
    assert started == [share]
    uploads.record_forward_seal(share)
    assert started == [share]


def test_early_upload_is_used_only_for_exactly_its_share():
    (shares, share), requested = create_shares(), []

    async def request_upload(work_items, codec):
        requested.append([work.microbatch for work in work_items])
        await asyncio.Event().wait()

    async def run_attempt():
        shares.tasks.request_upload = request_upload
        uploads = Uploads(shares, mock.Mock(), mock.Mock())
        uploads.start_upload(share)
        for work_items in (share[::-1], share[:2]):
            uploads.cover_work(work_items)
            await asyncio.sleep(0)

    asyncio.run(run_attempt())
    assert requested == [[0, 1, 2], [0, 1]]


def test_early_upload_omits_the_work_that_a_redo_covers():
    (shares, share), requested = create_shares(), []

    async def request_upload(work_items, codec):
        requested.append([work.microbatch for work in work_items])
        await asyncio.Event().wait()

    async def run_attempt():
        shares.tasks.request_upload = request_upload
        uploads = Uploads(shares, mock.Mock(), mock.Mock())
        for work_items in (share[:1], share, share):
            uploads.start_upload(work_items)
            await asyncio.sleep(0)

    asyncio.run(run_attempt())
    assert requested == [[0], [1, 2]]

"""Uploads that start before the flow has ended."""

import asyncio
from unittest import mock

from stagewise.verifier.attempt.upload_requests import UploadRequests
from stagewise.verifier.attempt.work_items import WorkItem
from stagewise.verifier.scheduling.pool import ActiveWorkers


def create_requests(
    upload_delay_seconds: float, is_share_complete: bool = False
) -> tuple[UploadRequests, list[WorkItem], list[list[int]]]:
    """Also return the microbatches of each request. An upload's value is its microbatches."""
    requested = []

    async def request_upload(work_items: list[WorkItem], codec: str) -> list[int]:
        requested.append([work.microbatch for work in work_items])
        return requested[-1]

    shares = mock.MagicMock()
    shares.pool.upload_budget = mock.AsyncMock()
    shares.pool.capacity.compute_upload_delay.return_value = upload_delay_seconds
    shares.tasks.request_upload = request_upload
    link = mock.Mock()
    share = [WorkItem(microbatch, b"", b"", link) for microbatch in range(3)]
    shares.active = ActiveWorkers({link.worker_id: link}, {})
    shares.find_complete_share.return_value = share if is_share_complete else []
    requests = UploadRequests(shares)
    requests.begin_flow(len(share))
    return requests, share, requested


def test_early_upload_is_used_only_for_exactly_its_share():
    async def run_attempt() -> None:
        requests, share, requested = create_requests(1.0)
        requests.record_backward_results(share[:1])
        requests.record_forward_seal(share)
        requests.record_backward_results(share[1:2])
        await asyncio.sleep(0)
        assert requested == []
        requests.record_backward_results(share[2:])
        await asyncio.sleep(0)
        assert requested == [[0, 1, 2]]
        assert await requests.fetch_upload(share[::-1]) == [0, 1, 2]
        assert await requests.fetch_upload(share[:2]) == [0, 1]
        assert requested == [[0, 1, 2], [0, 1]]

    asyncio.run(run_attempt())


def test_fast_worker_uploads_only_on_demand():
    async def run_attempt() -> None:
        requests, share, requested = create_requests(-1.0)
        requests.record_forward_seal(share)
        requests.record_backward_results(share)
        await asyncio.sleep(0)
        assert requested == []

    asyncio.run(run_attempt())


def test_complete_share_is_uploaded_once_before_the_forward_seal():
    async def run_attempt() -> None:
        requests, share, requested = create_requests(1.0, is_share_complete=True)
        requests.record_backward_results(share)
        await asyncio.sleep(0)
        assert requested == [[0, 1, 2]]
        requests.record_forward_seal(share)
        assert await requests.fetch_upload(share) == [0, 1, 2]
        assert requested == [[0, 1, 2]]

    asyncio.run(run_attempt())


def test_early_upload_is_not_attributed_to_the_worker_that_redoes_it():
    async def run_attempt() -> None:
        requests, share, requested = create_requests(1.0, is_share_complete=True)
        requests.record_backward_results(share)
        await asyncio.sleep(0)
        peer = mock.Mock()
        requests._shares.active.links[peer.worker_id] = peer
        for work in share:
            work.link = peer
        await requests.fetch_upload(share)
        assert requested == [[0, 1, 2], [0, 1, 2]]

    asyncio.run(run_attempt())

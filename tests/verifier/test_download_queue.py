"""Many downloads of the weights at once. All times are virtual."""

import asyncio
import math
from unittest import mock

import pytest

from stagewise.protocol.base import Done
from stagewise.protocol.worker import Ready
from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.verifier.scheduling import replica_feed

WORKER_COUNT, QUORUM_SIZE, CHUNK_COUNT = 30, 11, 128
HOSTILE_COUNT = WORKER_COUNT // 3


def run_downloads(verifier_seconds, get_worker_seconds):
    """Return the sorted end times of the complete downloads, and the lowest measured downlink.

    A chunk occupies the verifier's link for `verifier_seconds`, and then its worker's link for
    `get_worker_seconds(worker_index, chunk_index)`. Rates are in chunks per second.
    """
    verifier_idle_time, rates = 0.0, []

    async def download_weights(feed, worker_index):
        loop, worker_idle_time = asyncio.get_running_loop(), 0.0

        def send_request(chunk, *arguments):
            nonlocal verifier_idle_time, worker_idle_time
            verifier_idle_time = max(verifier_idle_time, loop.time()) + verifier_seconds
            worker_idle_time = max(worker_idle_time, verifier_idle_time)
            worker_idle_time += get_worker_seconds(worker_index, chunk.offset)
            reply = loop.create_future()
            if worker_idle_time < math.inf:
                loop.call_at(worker_idle_time, lambda: reply.done() or reply.set_result(Done()))
            return reply

        link = mock.Mock(declared=Ready([], None, 0), replica_hashes=[], send_request=send_request)
        link.timing.record_download = lambda size, time: rates.append(size / (loop.time() - time))
        start_time = loop.time()
        assert await feed.synchronize_replica(link, lambda: False)
        return loop.time() - start_time

    async def download_all():
        codec = mock.Mock(full_size=CHUNK_COUNT, delta_size=1)
        codec.encode_full.return_value = memoryview(bytes(CHUNK_COUNT))
        feed = replica_feed.ReplicaFeed(mock.Mock(), codec, mock.Mock(), 1, lambda: 0)
        tasks = [asyncio.create_task(download_weights(feed, key)) for key in range(WORKER_COUNT)]
        _, pending = await asyncio.wait(tasks, timeout=1000)
        for task in pending:
            task.cancel()
        return sorted(task.result() for task in tasks if task not in pending)

    with mock.patch.object(replica_feed, "CHUNK_SIZE", 1):
        return run_in_virtual_time(download_all()), min(rates)


def test_quorum_is_ready_first_if_downloads_fill_the_link_of_the_verifier():
    total_seconds = WORKER_COUNT * CHUNK_COUNT * 0.1
    end_times, _ = run_downloads(0.1, lambda *_: 0.01)
    assert len(end_times) == WORKER_COUNT
    assert end_times[QUORUM_SIZE - 1] < 0.55 * total_seconds
    assert end_times[-1] < 1.05 * total_seconds


def test_waiting_lowers_no_measured_downlink():
    _, min_rate = run_downloads(0.1, lambda *_: 0.01)
    assert min_rate > 1.5 / (WORKER_COUNT * 0.1)


def test_downloads_hardly_wait_if_their_own_links_limit_them():
    end_times, _ = run_downloads(0.0, lambda *_: 1.0)
    assert len(end_times) == WORKER_COUNT
    assert end_times[WORKER_COUNT * 3 // 4] < 1.25 * CHUNK_COUNT


@pytest.mark.parametrize("verifier_seconds", [0.0, 0.1])
@pytest.mark.parametrize("hostile_seconds", [20.0, math.inf])
@pytest.mark.parametrize("first_slow_index", [0, CHUNK_COUNT // 2])
def test_oldest_downloads_cannot_hold_the_others_back(
    verifier_seconds, hostile_seconds, first_slow_index
):
    def get_worker_seconds(worker_index, chunk_index):
        is_slow = worker_index < HOSTILE_COUNT and chunk_index >= first_slow_index
        return hostile_seconds if is_slow else 1.0

    end_times, _ = run_downloads(verifier_seconds, get_worker_seconds)
    unordered_seconds = CHUNK_COUNT * max(1.0, WORKER_COUNT * verifier_seconds)
    assert len(end_times) == WORKER_COUNT - HOSTILE_COUNT
    assert end_times[QUORUM_SIZE - 1] < 1.25 * unordered_seconds
    assert end_times[-1] < 2 * unordered_seconds

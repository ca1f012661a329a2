"""The order in which a verifier sends bulk requests and hand-offs to one worker."""

import asyncio
from unittest import mock

import pytest

from stagewise.protocol.base import Done
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import DeltaPart, FetchUpload, Forward, Ready, WeightsDelta
from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.verifier.scheduling.link import (
    BULK_WINDOW,
    RequestCost,
    RequestKind,
    Resource,
    WorkerLink,
)

ATTEMPT = AttemptId(1, 0, 0)
COST = RequestCost(RequestKind.TRANSFER)
FETCHES = [FetchUpload(ATTEMPT, 0, offset, 1) for offset in range(5)]
DELTA = [
    *(DeltaPart(offset, memoryview(b"x")) for offset in range(4)),
    WeightsDelta("old", "new", memoryview(b"x"), 2, offset=4),
]


class RecordedLink(WorkerLink):
    def __init__(self):
        super().__init__(
            0, mock.Mock(call=self._call, receive_bytes_per_second=None), Ready([], None, 0)
        )
        self.sent_messages, self._replies = [], []

    def _call(self, message, reply_type, max_reply_bytes):
        self.sent_messages.append(message)
        self._replies.append(asyncio.get_running_loop().create_future())
        return self._replies[-1]

    def send_bulk(self, messages, resource):
        return [self.send_request(message, Done, COST, resource) for message in messages]

    def send_forward(self, replica_hash):
        self.send_request(task := Forward(ATTEMPT, replica_hash, [0], [b""], [b""]), Done, COST)
        return task

    async def answer_oldest_request(self):
        self._replies.pop(0).set_result(Done())
        await asyncio.sleep(0)

    async def answer_requests(self):
        while self._replies:
            await self.answer_oldest_request()


def test_hand_off_overtakes_bulk_requests_but_not_its_own_weights():
    async def check_order(messages, resource, replica_hash, expected_index):
        link = RecordedLink()
        link.send_bulk(messages, resource)
        task = link.send_forward(replica_hash)
        await link.answer_requests()
        assert link.sent_messages == [*messages[:expected_index], task, *messages[expected_index:]]

    asyncio.run(check_order(FETCHES, Resource.UPLINK, "old", BULK_WINDOW))
    asyncio.run(check_order(DELTA, Resource.DOWNLINK, "old", BULK_WINDOW))
    asyncio.run(check_order(DELTA, Resource.DOWNLINK, "new", len(DELTA)))


def test_older_attempt_overtakes_a_task_that_waits_for_its_weights():
    async def check_order():
        link = RecordedLink()
        link.send_bulk(DELTA, Resource.DOWNLINK)
        assert not link.is_awaited
        waiting = link.send_forward("new")
        assert link.is_awaited
        older = link.send_forward("old")
        await link.answer_requests()
        assert link.sent_messages == [*DELTA[:BULK_WINDOW], older, *DELTA[BULK_WINDOW:], waiting]

    asyncio.run(check_order())


@pytest.mark.parametrize("planned_uplink", [0, 1e6])
def test_download_is_a_delay_only_for_a_worker_with_admitted_work(planned_uplink):
    async def measure_delay():
        link = RecordedLink()
        link.planned_uplink, link.allowed_overheads = planned_uplink, {RequestKind.WEIGHTS: 0.0}
        link.send_request(DELTA[-1], Done, RequestCost(RequestKind.WEIGHTS))
        await asyncio.sleep(0.01)
        await link.answer_requests()
        return link.delay_seconds

    assert (asyncio.run(measure_delay()) > 0) == (planned_uplink > 0)


def test_late_worker_loses_its_queued_tasks_and_still_gets_its_delta():
    async def abandon_link():
        link = RecordedLink()
        fetches = link.send_bulk(FETCHES, Resource.UPLINK)
        parts = link.send_bulk(DELTA, Resource.DOWNLINK)
        link.send_forward("new")
        link.abandon_requests()
        assert [future.result() for future in fetches] == [None] * len(FETCHES)
        await link.answer_requests()
        assert link.sent_messages == [*FETCHES[:BULK_WINDOW], *DELTA]
        assert await parts[-1] == Done() and not link.is_overdue

    asyncio.run(abandon_link())


async def answer_after(link, cost, seconds):
    link.send_request(Done(), Done, cost)
    await asyncio.sleep(seconds)
    await link.answer_requests()


def test_transfer_of_a_challenge_does_not_count_as_computation():
    link = RecordedLink()
    link.connection.receive_bytes_per_second, link.downlink = 1e5, 1e6
    challenge = RequestCost(RequestKind.GRADIENT, request_size=10_000, reply_size=50_000)
    run_in_virtual_time(answer_after(link, challenge, 0.01 + 0.5 + link.latency_seconds + 0.02))
    assert link.gradient_seconds == pytest.approx(0.02, rel=0.01)
    # A reply that is faster than the estimated uplink says nothing about the device.
    run_in_virtual_time(answer_after(link, challenge, 0.4))
    assert link.gradient_seconds == pytest.approx(0.02, rel=0.01)


def test_requests_of_a_busy_link_add_no_delay():
    link = RecordedLink()
    link.allowed_overheads = {COST.kind: 0.0}
    run_in_virtual_time(answer_after(link, COST, 1.0))

    async def answer_shadow_request():
        with link.ignore_delays(is_busy=True):
            assert link.is_busy
            await answer_after(link, COST, 5.0)

    run_in_virtual_time(answer_shadow_request())
    assert not link.is_busy and link.delay_seconds == pytest.approx(1.0, rel=0.01)


def test_hand_off_time_covers_both_passes_but_no_round_trip():
    link, cost = RecordedLink(), RequestCost(RequestKind.HAND_OFF)

    async def answer_queue(intervals):
        for _ in intervals:
            link.send_request(Done(), Done, cost)
        await asyncio.sleep(link.latency_seconds)
        for seconds in intervals:
            await asyncio.sleep(seconds)
            await link.answer_oldest_request()

    run_in_virtual_time(answer_after(link, cost, 0.1))
    assert link.hand_off_seconds == 0
    run_in_virtual_time(answer_queue([0.02] * 50 + [0.0] * 49))
    assert link.hand_off_seconds == pytest.approx(0.01, rel=0.02)


def test_downlink_that_is_too_fast_to_measure_causes_no_delay():
    link = RecordedLink()
    link.allowed_overheads = {RequestKind.AUDIT: 0.0}

    async def download_and_audit():
        link.record_download(30_000, asyncio.get_running_loop().time() - 0.03)
        await answer_after(link, RequestCost(RequestKind.AUDIT, request_size=20_000), 0.02)

    run_in_virtual_time(download_and_audit())
    assert link.delay_seconds == 0


def test_audit_keeps_its_deadline_when_a_shadow_upload_starts():
    async def check_requests():
        link = RecordedLink()
        link.send_request(FETCHES[0], Done, RequestCost(RequestKind.AUDIT))
        with link.ignore_delays(is_busy=True):
            link.send_bulk(FETCHES, Resource.UPLINK)
            assert link.is_awaited
            await link.answer_oldest_request()
            assert not link.is_awaited

    asyncio.run(check_requests())

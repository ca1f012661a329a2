"""The order in which a verifier sends bulk requests and hand-offs to one worker."""

import asyncio
from unittest import mock

import pytest

from stagewise.protocol.base import Done
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import (
    DeltaPart,
    FetchUpload,
    Forward,
    MeasureLink,
    Ready,
    WeightsDelta,
)
from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.verifier.scheduling.link import MAX_PENDING_BULK_COUNT, Queue, WorkerLink
from stagewise.verifier.scheduling.timing import (
    MAX_PART_COUNT,
    LinkTiming,
    RequestCost,
    RequestKind,
    TypicalOverheads,
)

ATTEMPT = AttemptId(1, 0, 0)
COST = RequestCost(RequestKind.TRANSFER)
LONG_COST = RequestCost(RequestKind.TRANSFER, 10**12, 10**12)
FETCHES = [FetchUpload(ATTEMPT, 0, offset, 1) for offset in range(5)]
DELTA = [
    *(DeltaPart(offset, memoryview(b"x")) for offset in range(4)),
    WeightsDelta("old", "new", memoryview(b"x"), 2, offset=4),
]


class RecordedLink(WorkerLink):
    def __init__(self):
        connection = mock.Mock(call=self._call, receive_bytes_per_second=None)
        super().__init__(0, connection, Ready([], None, 0), TypicalOverheads(0.0, 0.0))
        self.replica_hashes = ["new", "old"]
        self.sent_messages, self._replies = [], []

    def _call(self, message, reply_type, max_reply_bytes):
        self.sent_messages.append(message)
        self._replies.append(asyncio.get_running_loop().create_future())
        return self._replies[-1]

    def send_bulk(self, messages, queue, cost=LONG_COST):
        has_deadline = queue is not Queue.WEIGHTS
        return [
            self.send_request(message, Done, cost, queue, None, has_deadline)
            for message in messages
        ]

    def send_forward(self, replica_hash):
        task = Forward(ATTEMPT, replica_hash, [0], [b""], [b""])
        self.send_request(task, Done, COST, None, replica_hash, has_deadline=True)
        return task

    async def answer_oldest_request(self):
        self._replies.pop(0).set_result(Done())
        await asyncio.sleep(0)

    async def answer_requests(self):
        while self._replies:
            await self.answer_oldest_request()


def test_hand_off_overtakes_bulk_requests_but_not_its_own_weights():
    async def check_order(messages, queue, replica_hash, expected_index):
        link = RecordedLink()
        link.send_bulk(messages, queue)
        task = link.send_forward(replica_hash)
        await link.answer_requests()
        assert link.sent_messages == [*messages[:expected_index], task, *messages[expected_index:]]

    asyncio.run(check_order(FETCHES, Queue.UPLOADS, "old", 1))
    asyncio.run(check_order(DELTA, Queue.WEIGHTS, "old", 1))
    asyncio.run(check_order(DELTA, Queue.WEIGHTS, "new", len(DELTA)))


def test_older_attempt_overtakes_a_task_that_waits_for_its_weights():
    async def check_order():
        link = RecordedLink()
        link.send_bulk(DELTA, Queue.WEIGHTS)
        assert not link.is_awaited
        waiting = link.send_forward("new")
        assert link.is_awaited
        older = link.send_forward("old")
        await link.answer_requests()
        assert link.sent_messages == [*DELTA[:1], older, *DELTA[1:], waiting]

    asyncio.run(check_order())


@pytest.mark.parametrize("has_task", [False, True])
def test_download_is_a_delay_only_if_a_task_waits_for_it(has_task):
    async def measure_delay():
        link = RecordedLink()
        link.send_request(DELTA[-1], Done, RequestCost(RequestKind.WEIGHTS))
        if has_task:
            link.send_forward("new")
        await asyncio.sleep(0.01)
        await link.answer_requests()
        return link.timing.delay_seconds

    assert (run_in_virtual_time(measure_delay()) > 0) == has_task


def test_cancelled_request_and_one_on_released_weights_are_not_sent():
    async def check_requests():
        link = RecordedLink()
        link.send_bulk(FETCHES[:3], Queue.AUDITS)[-1].cancel()
        outdated = link.send_request(FETCHES[3], Done, COST, Queue.AUDITS, "old")
        link.replica_hashes.remove("old")
        await link.answer_requests()
        assert (link.sent_messages, await outdated) == (FETCHES[:2], None)

    asyncio.run(check_requests())


def test_late_worker_loses_its_queued_tasks_and_still_gets_its_delta():
    async def abandon_link():
        link = RecordedLink()
        fetches = link.send_bulk(FETCHES, Queue.UPLOADS)
        parts = link.send_bulk(DELTA, Queue.WEIGHTS)
        link.send_forward("new")
        link.abandon_requests()
        assert [future.result() for future in fetches] == [None] * len(FETCHES)
        await link.answer_requests()
        assert link.sent_messages == [*FETCHES[:1], *DELTA]
        assert await parts[-1] == Done() and not link.is_overdue

    asyncio.run(abandon_link())


async def answer_after(link, cost, seconds, has_deadline=True):
    link.send_request(Done(), Done, cost, has_deadline=has_deadline)
    await asyncio.sleep(seconds)
    await link.answer_requests()


def test_slowness_ignores_transfers_and_single_pauses():
    link = RecordedLink()
    link.connection.receive_bytes_per_second, link.timing.downlink = 1e5, 1e6
    cost = RequestCost(RequestKind.UPLOAD, request_size=10_000, reply_size=50_000)
    for seconds in (0.02, 0.02, 3.0, 0.02):
        run_in_virtual_time(answer_after(link, cost, 0.01 + 0.5 + seconds))
    assert link.timing.speed.slowness[cost.kind] == pytest.approx(0.02, rel=0.02)


def test_low_rate_gives_a_large_transfer_a_bounded_number_of_parts():
    timing, size = LinkTiming(mock.Mock(), TypicalOverheads(1.0, 1.0)), 143_000_001
    assert len(range(0, size, timing.compute_part_size(100.0, size))) == MAX_PART_COUNT
    assert timing.compute_part_size(125e6, size) == timing.compute_slice_size(125e6)


def test_request_of_a_probe_adds_no_delay():
    link = RecordedLink()
    run_in_virtual_time(answer_after(link, COST, 1.0))
    run_in_virtual_time(answer_after(link, COST, 5.0, has_deadline=False))
    assert link.timing.delay_seconds == pytest.approx(1.0, rel=0.01)


def test_hand_off_time_covers_both_passes_but_no_round_trip():
    link, cost = RecordedLink(), RequestCost(RequestKind.FORWARD)

    async def answer_queue(intervals):
        for _ in intervals:
            link.send_request(Done(), Done, cost)
        await asyncio.sleep(link.timing.latency_seconds)
        for seconds in intervals:
            await asyncio.sleep(seconds)
            await link.answer_oldest_request()

    run_in_virtual_time(answer_after(link, cost, 0.1))
    assert link.timing.hand_off_seconds == 0
    run_in_virtual_time(answer_queue([0.02] * 50 + [0.0] * 49))
    assert link.timing.hand_off_seconds == pytest.approx(0.01, rel=0.02)


def test_downlink_that_is_too_fast_to_measure_causes_no_delay():
    link = RecordedLink()

    async def download_and_audit():
        link.timing.record_download(30_000, asyncio.get_running_loop().time() - 0.03)
        await answer_after(link, RequestCost(RequestKind.AUDIT, request_size=20_000), 0.02)

    run_in_virtual_time(download_and_audit())
    assert link.timing.delay_seconds == 0


def test_probe_follows_the_queued_audits_and_then_leaves_at_once():
    async def check_requests():
        link = RecordedLink()
        link.send_bulk(FETCHES[:2], Queue.AUDITS)
        for message in FETCHES[2:]:
            link.send_request(message, Done, COST, Queue.AUDITS)
        assert link.is_awaited and link.sent_messages == FETCHES[:1]
        await link.answer_oldest_request()
        assert link.is_awaited and link.sent_messages == FETCHES
        await link.answer_oldest_request()
        assert not link.is_awaited

    asyncio.run(check_requests())


async def count_sent_requests(link, times):
    counts, start_time = [], asyncio.get_running_loop().time()
    for time in times:
        await asyncio.sleep(start_time + time - asyncio.get_running_loop().time())
        counts.append(len(link.sent_messages))
    return counts


def test_upload_is_fetched_at_the_rate_that_hand_offs_leave_and_within_a_window():
    async def check_requests():
        link = RecordedLink()
        link.connection.receive_bytes_per_second = 1000
        link.send_bulk(FETCHES * 4, Queue.UPLOADS, RequestCost(RequestKind.TRANSFER, 0, 1000))
        assert await count_sent_requests(link, [0.5, 1.5]) == [1, 2]
        link.send_request(Done(), Done, RequestCost(RequestKind.FORWARD, 0, 2000))
        expected = [3, 4, MAX_PENDING_BULK_COUNT + 1]
        assert await count_sent_requests(link, [2.4, 2.6, 100]) == expected

    run_in_virtual_time(check_requests())


@pytest.mark.parametrize(
    ("last_admitted_attempt", "expected_counts"),
    [(1, [2, 3, 4]), (0, [1 + len(FETCHES)] * 3)],
    ids=["later_attempt", "no_hand_off_would_wait"],
)
def test_audits_follow_the_device_while_the_uplink_is_busy(last_admitted_attempt, expected_counts):
    async def check_requests():
        link = RecordedLink()
        link.timing._typical.pass_seconds = 1 / 3
        link.last_admitted_attempt = last_admitted_attempt
        link.send_request(Done(), Done, RequestCost(RequestKind.TRANSFER, reply_size=10**12))
        link.send_bulk(FETCHES, Queue.AUDITS, RequestCost(RequestKind.AUDIT))
        assert await count_sent_requests(link, [0.5, 1.5, 2.5]) == expected_counts

    run_in_virtual_time(check_requests())


def test_deltas_behind_a_link_sample_are_no_backlog():
    async def count_deltas():
        link, delta = RecordedLink(), WeightsDelta("old", "new", memoryview(b"x"), 2)
        for message in (delta, MeasureLink(1), delta, delta):
            link.send_request(message, Done, COST)
        return link.queued_delta_count

    assert asyncio.run(count_deltas()) == 1


def test_spare_part_precedes_only_the_uploads_of_later_attempts_unless_it_is_urgent():
    async def list_attempt_numbers(spare_number, is_urgent=False):
        link, attempt = RecordedLink(), AttemptId(1, spare_number, 0)
        parts = [FetchUpload(attempt, 1, offset, 1, is_audited=True) for offset in range(2)]
        transfer = mock.Mock(attempt_number=spare_number, predict_remaining_seconds=lambda: 1.0)
        transfer.is_urgent = is_urgent
        transfer.request_spare_part = lambda _: (
            parts and link.send_bulk([parts.pop()], Queue.UPLOADS)
        )
        link.send_bulk([FetchUpload(AttemptId(1, 1, 0), 0, 0, 1)] * 3, Queue.UPLOADS)
        link.add_spare_transfer(transfer)
        await link.answer_requests()
        return [(message.attempt.number, message.seed) for message in link.sent_messages]

    own = [(1, 0)] * 3
    assert asyncio.run(list_attempt_numbers(0)) == [own[0], (0, 1), (0, 1), *own[1:]]
    assert asyncio.run(list_attempt_numbers(1)) == [*own, (1, 1), (1, 1)]
    assert asyncio.run(list_attempt_numbers(1, True)) == [own[0], (1, 1), (1, 1), *own[1:]]
    assert asyncio.run(list_attempt_numbers(2, True)) == [*own, (2, 1), (2, 1)]

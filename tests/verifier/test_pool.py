"""The selection and the deadlines of a stage's workers."""

import asyncio
from collections import Counter
from unittest import mock

from stagewise.codecs.stage import StageCodecs
from stagewise.config import ModelConfig, RunConfig
from stagewise.detection.detector import StageDetector
from stagewise.detection.worker_states import Origin, Outcome
from stagewise.model.layout import create_layout
from stagewise.protocol.base import Done
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import Ready
from stagewise.storage.footprint import estimate_stage_sizes
from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.verifier.scheduling.deadlines import Deadlines
from stagewise.verifier.scheduling.link import Queue, WorkerLink
from stagewise.verifier.scheduling.pool import WorkerPool
from stagewise.verifier.scheduling.timing import (
    Peak,
    RequestCost,
    RequestKind,
)

UPLINK_BYTES_PER_SECOND = 1e6
LARGE_MODEL = ModelConfig(
    layer_count=32, hidden_size=4096, intermediate_size=11008, head_count=32, sequence_length=512
)


class OpenPool(WorkerPool):
    """A pool of equal workers with mock connections, and one open attempt."""

    def __init__(self, worker_count: int, model: ModelConfig | None = None) -> None:
        config = RunConfig(model=model or ModelConfig())
        layout = create_layout(config.model, 1)
        detector = StageDetector(layout, config, b"", None)
        super().__init__(config, StageCodecs(layout, config.compression), detector)
        for worker_id in range(worker_count):
            connection = mock.Mock(
                receive_bytes_per_second=UPLINK_BYTES_PER_SECOND, received_byte_count=0
            )
            link = WorkerLink(worker_id, connection, Ready([], None, 0), self.typical_overheads)
            link.is_measured, link.replica_hashes = True, ["replica"]
            link.timing.peaks[RequestKind.TRANSFER] = Peak(1.0, 1)
            self.add_link(link)
        self.select_workers("replica")
        self.active = self.begin_attempt().links
        self.deadlines = Deadlines(config, self)

    def add_strike(self, worker_id):
        number, count = self.detector.attempt_number, self.detector.count_strikes(worker_id)
        self.strikes.add_strike(
            worker_id, Origin(AttemptId(1, number, 0), count), "audit", "a test"
        )


def test_fastest_downlinks_do_not_exclude_the_majority():
    pool = OpenPool(worker_count=30, model=LARGE_MODEL)
    slowest, *others = links = list(pool.links.values())
    for link in others[:-8]:
        link.timing.downlink /= 20
    slowest.timing.downlink /= 400
    assert pool.select_prompt_links(links) == others


def test_late_worker_leaves_every_open_attempt_with_one_failure():
    pool = OpenPool(worker_count=4)
    second = pool.begin_attempt()
    for _ in range(2):
        pool.deactivate_link(pool.links[0])
    assert list(pool.active) == list(second.links) == [1, 2, 3]
    record = pool.detector.get_record(0)
    assert (record.backoff_length, record.strike_attempts) == (4, ())


def test_worker_with_a_strike_is_not_selected_although_no_worker_is_reliable():
    pool = OpenPool(worker_count=3)
    pool.add_strike(0)
    for worker_id in (1, 2):
        pool.add_failure(worker_id)
    pool.select_workers("replica")
    assert set(pool.selection.links) == {1, 2}


def test_backoff_excludes_no_more_workers_than_can_be_hostile():
    pool = OpenPool(worker_count=9)
    for worker_id in range(6):
        pool.add_failure(worker_id)
        pool.detector.apply_event(worker_id, Outcome.PASS)
    pool.select_workers("replica")
    assert len(pool.selection.links) == 6 and pool.selection.links.keys() >= {6, 7, 8}


def test_worker_cannot_extend_its_deadline_by_trickling_earlier_replies():
    async def wait_for_upload() -> None:
        pool = OpenPool(worker_count=4)
        link = pool.active[0]
        link.connection.receive_bytes_per_second = UPLINK_BYTES_PER_SECOND / 1000
        upload = link.send_request(
            Done(),
            Done,
            RequestCost(RequestKind.TRANSFER, 0, int(UPLINK_BYTES_PER_SECOND)),
            has_deadline=True,
        )
        link.waited_seconds = 5.0
        timer = asyncio.create_task(pool.deadlines.enforce_deadlines())
        assert await asyncio.wait_for(upload, timeout=60) is None
        assert not pool.is_active(link)
        timer.cancel()

    asyncio.run(wait_for_upload())


def wait_for_replies(pool: WorkerPool, kind: RequestKind, seconds: float) -> None:
    """Give each active worker a task, and enforce the deadlines while none of them replies."""

    async def run_timer() -> None:
        for link in pool.active.values():
            link.send_request(Done(), Done, RequestCost(kind), has_deadline=True)
        timer = asyncio.create_task(pool.deadlines.enforce_deadlines())
        await asyncio.sleep(seconds)
        timer.cancel()

    run_in_virtual_time(run_timer())


def count_disconnections(pool: WorkerPool) -> int:
    return sum(link.connection.close.called for link in pool.links.values())


def test_first_task_of_a_large_stage_may_take_minutes():
    pool = OpenPool(worker_count=4, model=LARGE_MODEL)
    wait_for_replies(pool, RequestKind.FORWARD, seconds=120)
    assert (len(pool.active), count_disconnections(pool)) == (4, 0)


def test_workers_far_slower_than_their_peers_are_replaced_but_stay_connected():
    pool = OpenPool(worker_count=4, model=LARGE_MODEL)
    wait_for_replies(pool, RequestKind.TRANSFER, seconds=90)
    assert (len(pool.active), count_disconnections(pool)) == (1, 0)


def test_unresponsive_workers_are_disconnected():
    for model, seconds in ((None, 21), (LARGE_MODEL, 110)):
        pool = OpenPool(worker_count=4, model=model)
        wait_for_replies(pool, RequestKind.TRANSFER, seconds)
        assert count_disconnections(pool) == 4


def test_a_rare_kind_of_request_keeps_its_deadline():
    pool = OpenPool(worker_count=4)
    for link in pool.links.values():
        link.timing.peaks[RequestKind.AUDIT] = Peak(5.0, 1)
    for _ in range(49):
        pool.end_attempt(pool.begin_attempt())
    wait_for_replies(pool, RequestKind.AUDIT, seconds=5)
    assert len(pool.active) == 4


def test_cheap_kind_of_request_does_not_shorten_the_deadline_of_another():
    for kind in (RequestKind.BACKWARD, RequestKind.UPLOAD, RequestKind.UPLOAD_AUDIT):
        pool = OpenPool(worker_count=4)
        for link in pool.links.values():
            link.timing.peaks = dict.fromkeys(RequestKind, Peak(0.1, 1)) | {kind: Peak(3.0, 1)}
        wait_for_replies(pool, kind, seconds=4)
        assert len(pool.active) == 4


def answer_requests(cost: RequestCost, reply_seconds: list[float]) -> dict[int, float]:
    """Let each worker answer 20 requests at its interval. Return when each late one is replaced."""

    async def run_attempt() -> dict[int, float]:
        pool, loop = OpenPool(len(reply_seconds)), asyncio.get_running_loop()
        pool.flow_seconds, start_time, late_times = 2.0, loop.time(), {}
        for link in pool.links.values():
            link.timing.peaks[cost.kind] = Peak(0.01, 1)
        pool.begin_attempt()
        for link, seconds in zip(pool.links.values(), reply_seconds, strict=True):
            if cost.reply_size:  # `RateEstimator` follows a decline after three frames.
                estimate = ("receive_bytes_per_second", cost.reply_size / seconds)
                loop.call_later(3 * seconds, setattr, link.connection, *estimate)
            link.connection.call.side_effect = replies = [loop.create_future() for _ in range(20)]
            for index, reply in enumerate(replies, 1):
                loop.call_later(seconds * index, reply.set_result, Done())
                link.send_request(
                    Done(),
                    Done,
                    cost,
                    Queue.UPLOADS if cost.reply_size else None,
                    has_deadline=True,
                )
        timer = asyncio.create_task(pool.deadlines.enforce_deadlines())
        while (seconds := loop.time() - start_time) < 5:
            late_times = dict.fromkeys(pool.links.keys() - pool.active, seconds) | late_times
            await asyncio.sleep(0.01)
        timer.cancel()
        return late_times

    return run_in_virtual_time(run_attempt())


def test_small_delays_add_up_unless_most_workers_share_them():
    cost = RequestCost(RequestKind.FORWARD)
    assert answer_requests(cost, [0.2] * 2 + [0.01] * 6).keys() == {0, 1}
    assert not answer_requests(cost, [0.2] * 8)


def test_upload_far_below_its_planned_rate_is_abandoned_early():
    """The upload is planned to take 1 s, and takes worker 0 four times as long."""
    cost = RequestCost(RequestKind.TRANSFER, reply_size=int(UPLINK_BYTES_PER_SECOND / 20))
    late_times = answer_requests(cost, [0.2, 0.1, *[0.05] * 6])
    assert late_times.keys() == {0} and late_times[0] < 1


def test_first_link_sample_of_a_slow_worker_may_take_a_minute():
    pool = OpenPool(worker_count=4)
    for link in pool.links.values():
        link.timing.peaks[RequestKind.WEIGHTS] = Peak(0.1, 1)
    pool.links[0].is_measured = False
    wait_for_replies(pool, RequestKind.WEIGHTS, seconds=60)
    assert [link.connection.close.called for link in pool.links.values()] == [False, *[True] * 3]


def test_hostile_third_with_the_fastest_downlinks_excludes_no_worker():
    pool = OpenPool(worker_count=30, model=LARGE_MODEL)
    links = list(pool.links.values())
    for link in links[10:]:
        link.timing.downlink /= 20
    assert pool.select_prompt_links(links) == links


def test_inflated_round_trip_excuses_no_delay_of_a_task():
    async def compute_allowed_seconds():
        timing = OpenPool(worker_count=4).links[0].timing
        timing.round_trip_seconds, timing.peaks[RequestKind.FORWARD] = 0.3, Peak(0.01, 1)
        timing._typical.update_peaks([timing])
        timing.record_download(32768, asyncio.get_running_loop().time() - 0.3)
        return timing.compute_allowed_seconds(RequestCost(RequestKind.FORWARD, 16384))

    assert run_in_virtual_time(compute_allowed_seconds()) < 0.05


def test_worker_on_probation_is_selected_although_faster_workers_suffice():
    pool = OpenPool(worker_count=10, model=LARGE_MODEL)
    for worker_id, ratio in enumerate((0.6, 0.6, 0.1)):
        pool.links[worker_id].connection.receive_bytes_per_second *= ratio
    for worker_id in (1, 2):
        pool.add_strike(worker_id)
        pool.detector.apply_event(worker_id, Outcome.PASS)
    pool.select_workers("replica")
    assert pool.selection.links.keys() & {0, 1, 2} == {1}


def count_selections(pool, uplinks, attempt_count):
    """All attempts stay open."""
    counts = Counter()
    for link, uplink in zip(pool.links.values(), uplinks, strict=True):
        link.connection.receive_bytes_per_second, link.last_admitted_attempt = uplink, -1
    for pool.detector.attempt_number in range(attempt_count):
        pool.select_workers("replica")
        counts.update(uplinks[worker_id] for worker_id in pool.begin_attempt().links)
    return counts


def test_fastest_uplinks_are_selected():
    uplinks = [1000 * 3**index for index in range(10)]
    assert count_selections(OpenPool(10, LARGE_MODEL), uplinks, 1).keys() == set(uplinks[4:])


def test_slower_workers_alternate_unless_that_cannot_make_up_for_their_uplink():
    uplinks = [*range(1000, 900, -10), 500, *[400] * 7]
    counts = count_selections(OpenPool(18, LARGE_MODEL), uplinks, 6)
    assert counts.total() == 60
    assert (counts[930], counts[500], counts[400]) == (6, 3, 0)


def test_memory_estimate_covers_the_largest_auto_upload():
    pool = OpenPool(worker_count=1, model=LARGE_MODEL)
    assert estimate_stage_sizes(pool.config, 1).upload >= max(pool.upload_sizes.values())

"""The selection and the deadlines of a stage's workers."""

import asyncio
from unittest import mock

from stagewise.codecs.stage import StageCodecs
from stagewise.config import ModelConfig, RunConfig
from stagewise.detection.detector import StageDetector
from stagewise.detection.eviction_policy import needs_admitted_share
from stagewise.model.layout import create_layout
from stagewise.protocol.base import Done
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import Audit, Operands, Ready
from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.verifier.attempt.audit_cases import AuditCase
from stagewise.verifier.attempt.auditors import Auditors
from stagewise.verifier.scheduling.deadlines import Deadlines
from stagewise.verifier.scheduling.link import (
    ComputePeak,
    RequestCost,
    RequestKind,
    Resource,
    WorkerLink,
)
from stagewise.verifier.scheduling.pool import WorkerPool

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
            link = WorkerLink(worker_id, connection, Ready([], None, 0))
            link.is_measured, link.replica_hashes = True, ["replica"]
            link.compute_peaks[RequestKind.TRANSFER] = ComputePeak(1.0, 1)
            self.add_link(link)
        self.select_workers("replica")
        self.active = self.begin_attempt().links
        self.deadlines = Deadlines(config, layout, self)


def test_fastest_downlinks_do_not_exclude_the_majority():
    pool = OpenPool(worker_count=30, model=LARGE_MODEL)
    slowest, *others = links = list(pool.links.values())
    for link in others[:-8]:
        link.downlink /= 20
    slowest.downlink /= 400
    assert pool.select_prompt_links(links) == others


def test_late_worker_leaves_every_open_attempt_with_one_failure():
    pool = OpenPool(worker_count=4)
    second = pool.begin_attempt()
    for _ in range(2):
        pool.deactivate_link(pool.links[0])
    assert list(pool.active) == list(second.links) == [1, 2, 3]
    record = pool.detector.get_record(0)
    assert (record.failures.value, record.strikes.value) == (1, 0)


def test_suspect_is_not_selected_although_no_worker_is_reliable():
    pool = OpenPool(worker_count=3)
    pool.detector.add_strike(0, AttemptId(1, 0, 0), "audit", "a wrong activation")
    for worker_id in (1, 2):
        pool.detector.add_failure(worker_id)
    pool.select_workers("replica")
    assert set(pool.selected) == {1, 2}


def test_backoff_excludes_no_more_workers_than_can_be_hostile():
    pool = OpenPool(worker_count=9)
    for worker_id in range(6):
        pool.detector.add_failure(worker_id)
        pool.detector.pass_shadow_share(worker_id)
    pool.select_workers("replica")
    assert len(pool.selected) == 6 and pool.selected.keys() >= {6, 7, 8}


def test_confirmation_by_a_suspect_does_not_end_the_search_for_an_auditor():
    pool = OpenPool(worker_count=3)
    pool.detector.add_strike(1, AttemptId(1, 0, 0), "audit", "a wrong result")
    pool.detector.add_failure(2)
    request = Audit(AttemptId(1, 0, 0), "replica", Operands([b""], [b""], None), 0, None, b"")
    claims = [mock.Mock(worker_id=0, indices=[0])]
    case = AuditCase(request, claims, reviews={1: mock.Mock()}, asked_ids={1})
    auditors = Auditors(mock.Mock(pool=pool))
    assert auditors._draw_auditors(case, 1) == [pool.links[2]]


def test_share_of_a_deposed_leader_gives_at_most_one_strike():
    detector = OpenPool(worker_count=2).detector
    with mock.patch("stagewise.detection.detector.Inspector"):
        for attempt_number in (8, 5):
            detector.begin_attempt(attempt_number, 5, replica=None)
    added = [detector.add_strike(0, AttemptId(1, 8, 8), "audit", name) for name in ("a", "b")]
    assert added == [True, False]


def test_worker_cannot_extend_its_deadline_by_trickling_earlier_replies():
    async def wait_for_upload() -> None:
        pool = OpenPool(worker_count=4)
        link = pool.active[0]
        link.connection.receive_bytes_per_second = UPLINK_BYTES_PER_SECOND / 1000
        upload = link.send_request(
            Done(), Done, RequestCost(RequestKind.TRANSFER, 0, int(UPLINK_BYTES_PER_SECOND))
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
            link.send_request(Done(), Done, RequestCost(kind))
        timer = asyncio.create_task(pool.deadlines.enforce_deadlines())
        await asyncio.sleep(seconds)
        timer.cancel()

    run_in_virtual_time(run_timer())


def count_disconnections(pool: WorkerPool) -> int:
    return sum(link.connection.close.called for link in pool.links.values())


def test_first_task_of_a_large_stage_may_take_minutes():
    pool = OpenPool(worker_count=4, model=LARGE_MODEL)
    wait_for_replies(pool, RequestKind.HAND_OFF, seconds=120)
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
        link.compute_peaks[RequestKind.AUDIT] = ComputePeak(5.0, 1)
    for _ in range(49):
        pool.end_attempt(pool.begin_attempt())
    wait_for_replies(pool, RequestKind.AUDIT, seconds=5)
    assert len(pool.active) == 4


def test_cheap_request_does_not_shorten_the_deadline_of_three_passes():
    for kind in (RequestKind.HAND_OFF, RequestKind.GRADIENT, RequestKind.AUDIT):
        pool = OpenPool(worker_count=4)
        for link in pool.links.values():
            link.compute_peaks[kind] = ComputePeak(0.1, 1)
            link.overheads[RequestKind.HAND_OFF] = 1.0
        wait_for_replies(pool, kind, seconds=4)
        assert len(pool.active) == 4


def test_round_trip_does_not_count_as_the_time_of_a_pass():
    pool = OpenPool(worker_count=4)
    for link in pool.links.values():
        link.compute_peaks[RequestKind.AUDIT] = ComputePeak(1.0, 1)
        link.overheads = {RequestKind.HAND_OFF: 1.0, RequestKind.TRANSFER: 0.9}
    wait_for_replies(pool, RequestKind.AUDIT, seconds=4)
    assert len(pool.active) == 2


def test_only_a_large_stage_gets_time_to_perturb_its_weights():
    for model, seconds, active_count in ((LARGE_MODEL, 7, 4), (LARGE_MODEL, 9, 2), (None, 3, 2)):
        pool = OpenPool(worker_count=4, model=model)
        for link in pool.links.values():
            link.compute_peaks[RequestKind.AUDIT] = ComputePeak(0.5, 1)
        with mock.patch.object(WorkerLink, "latency_seconds", 0.5):
            wait_for_replies(pool, RequestKind.AUDIT, seconds)
        assert len(pool.active) == active_count


def answer_requests(cost: RequestCost, reply_seconds: list[float]) -> dict[int, float]:
    """Let each worker answer 20 requests at its interval. Return when each late one is replaced."""

    async def run_attempt() -> dict[int, float]:
        pool, loop = OpenPool(len(reply_seconds)), asyncio.get_running_loop()
        pool.flow_seconds, start_time, late_times = 2.0, loop.time(), {}
        for link in pool.links.values():
            link.overheads[cost.kind] = 0.01
        pool.begin_attempt()
        for link, seconds in zip(pool.links.values(), reply_seconds, strict=True):
            if cost.reply_size:  # `RateEstimator` follows a decline after three frames.
                estimate = ("receive_bytes_per_second", cost.reply_size / seconds)
                loop.call_later(3 * seconds, setattr, link.connection, *estimate)
            link.connection.call.side_effect = replies = [loop.create_future() for _ in range(20)]
            for index, reply in enumerate(replies, 1):
                loop.call_later(seconds * index, reply.set_result, Done())
                link.send_request(Done(), Done, cost, Resource.UPLINK if cost.reply_size else None)
        timer = asyncio.create_task(pool.deadlines.enforce_deadlines())
        while (seconds := loop.time() - start_time) < 5:
            late_times = dict.fromkeys(pool.links.keys() - pool.active, seconds) | late_times
            await asyncio.sleep(0.01)
        timer.cancel()
        return late_times

    return run_in_virtual_time(run_attempt())


def test_small_delays_add_up_unless_most_workers_share_them():
    cost = RequestCost(RequestKind.HAND_OFF)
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
        link.compute_peaks[RequestKind.WEIGHTS] = ComputePeak(0.1, 1)
    pool.links[0].is_measured = False
    wait_for_replies(pool, RequestKind.WEIGHTS, seconds=60)
    assert [link.connection.close.called for link in pool.links.values()] == [False, *[True] * 3]


def test_hostile_third_with_the_fastest_downlinks_excludes_no_worker():
    pool = OpenPool(worker_count=30, model=LARGE_MODEL)
    links = list(pool.links.values())
    for link in links[10:]:
        link.downlink /= 20
    assert pool.select_prompt_links(links) == links


def test_inflated_round_trip_excuses_no_delay_of_a_task():
    async def measure_delay() -> float:
        link = OpenPool(worker_count=4).links[0]
        link.round_trip_seconds, link.allowed_overheads = 0.3, {RequestKind.HAND_OFF: 0.01}
        link.record_download(32768, asyncio.get_running_loop().time() - 0.3)
        cost = RequestCost(RequestKind.HAND_OFF, request_size=16384)
        link.send_request(Done(), Done, cost)
        return link._compute_delay(link.pending[0], 0.2, link.allowed_overheads)

    assert run_in_virtual_time(measure_delay()) > 0.15


def test_worker_with_an_admitted_strike_is_selected_although_faster_workers_suffice():
    pool = OpenPool(worker_count=10, model=LARGE_MODEL)
    for worker_id, ratio in enumerate((0.6, 0.6, 0.1)):
        pool.links[worker_id].connection.receive_bytes_per_second *= ratio
    for worker_id in (1, 2):
        pool.detector.add_strike(worker_id, AttemptId(1, 0, 0), "audit", "wrong", is_admitted=True)
        pool.detector.pass_shadow_share(worker_id)
    pool.select_workers("replica")
    assert pool.selected.keys() & {0, 1, 2} == {1}


def test_strike_for_a_review_that_covers_an_admitted_share_requires_an_admitted_retest():
    pool, attempt = OpenPool(worker_count=4), AttemptId(1, 1, 1)
    del pool.selected[1]
    pool.begin_attempt().attempt, pool.detector.attempt_number = attempt, attempt.number
    for worker_id in (0, 1):
        pool.add_strike(worker_id, AttemptId(1, 0, 0), "review", "a false review")
    pool.add_strike(0, attempt, "audit", "a scaled upload")
    selected, unselected = map(pool.detector.get_record, (0, 1))
    assert selected.total_strike_count == 1
    assert needs_admitted_share(selected, 3)
    assert not needs_admitted_share(unselected, 3)

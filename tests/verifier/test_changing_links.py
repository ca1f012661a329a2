"""Links whose rates change during a run. All times are virtual."""

import asyncio
from collections import Counter
from unittest import mock

import msgspec
import pytest

from stagewise.detection.worker_record import WorkerRecord
from stagewise.detection.worker_states import MIN_BACKOFF_ATTEMPTS, Outcome, apply_event
from stagewise.protocol.base import Done
from stagewise.protocol.rate import RateEstimator
from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.transport.link import LinkProfile
from stagewise.verifier.attempt.known_answers import KnownLosses
from stagewise.verifier.attempt.rerouting import Rerouting
from stagewise.verifier.relays.rates import SharedRateEstimator
from stagewise.verifier.scheduling.link import Queue
from stagewise.verifier.scheduling.pacing import Load
from stagewise.verifier.scheduling.pool import WorkerPool
from stagewise.verifier.scheduling.timing import LATENCY_SAMPLE_COUNT, RequestCost, RequestKind
from stagewise.verifier.tasks import StageTasks
from tests.verifier.test_deadlines import AUDIT, create_pool, measure_wait
from tests.verifier.test_link import FETCHES, RecordedLink
from tests.verifier.test_scheduling import create_harness

PROFILE = LinkProfile(8e6, 8e6, 0.01)
DIRECTIONS = ["uplink_bits_per_second", "downlink_bits_per_second"]


@pytest.fixture
def harness():
    """Eight workers a stage, and hand-offs of 8 KB."""
    overrides = (
        *("model.hidden_size=128", "model.intermediate_size=128", "model.sequence_length=64"),
        *("training.microbatch_count=48", "training.max_steps_in_flight=1"),
        *("scheduling.participation=1", "verification.auditor_count=2"),
    )
    with create_harness(8, *overrides) as harness:
        for worker in harness.cluster.workers:
            worker.link.profile = PROFILE
        yield harness


@pytest.fixture
def links(monkeypatch):
    """By worker ID, the verifiers' connections."""
    links, add_link = {}, WorkerPool.add_link

    def record_link(pool, link):
        links[link.worker_id] = link
        add_link(pool, link)

    monkeypatch.setattr(WorkerPool, "add_link", record_link)
    return links


def find_worker_id(harness, worker):
    workers = harness.totals.state.workers
    return next(key for key in workers if workers[key].invitation_id == worker.record.name)


def scale_link(worker, direction, factor):
    rate = factor * getattr(PROFILE, direction)
    worker.link.profile = msgspec.structs.replace(PROFILE, **{direction: rate})


def test_downlink_estimate_of_a_contributor_follows_its_link(harness, links):
    worker = harness.cluster.list_workers(1)[0]
    harness.run_steps(1)
    for factor in (0.5, 3):
        scale_link(worker, "downlink_bits_per_second", factor)
        end_time = harness.virtual_seconds + 1
        while harness.virtual_seconds < end_time:
            assert harness.run_attempt()
        timing = links[find_worker_id(harness, worker)].timing
        assert timing.downlink == pytest.approx(factor * 1e6, rel=0.2)


@pytest.mark.parametrize("stage_index", [0, 1])
@pytest.mark.parametrize("direction", DIRECTIONS)
def test_peers_get_the_hand_offs_of_a_link_that_slows_down_in_an_attempt(
    harness, links, monkeypatch, direction, stage_index
):
    """The worker is never late, so only rerouting can end its requests without a reply."""
    worker, outcomes = harness.cluster.list_workers(stage_index)[0], Counter()
    record_results = StageTasks.record_results

    async def count_outcome(tasks, work_items, request, origin, reply):
        outcomes[work_items[0].link, reply is None] += 1
        return await record_results(tasks, work_items, request, origin, reply)

    monkeypatch.setattr(StageTasks, "record_results", count_outcome)
    monkeypatch.setattr(WorkerPool, "deactivate_link", lambda pool, link: None)
    harness.run_steps(2)
    link = links[find_worker_id(harness, worker)]
    harness.run_until(lambda: link.last_admitted_attempt == 2)
    scale_link(worker, direction, 0.01)
    harness.run_steps(3)
    assert [key for key, is_moved in outcomes if is_moved] == [link]
    assert harness.totals.committed_by_kind.total() == harness.totals.planned_count


def test_share_of_a_link_with_a_long_queue_joins_the_uploads_of_its_peers(
    harness, links, monkeypatch
):
    worker, uploaders = harness.cluster.list_workers(0)[0], []
    request_upload = StageTasks.request_upload

    def record_upload(tasks, share, codec):
        uploaders.append((tasks.attempt.number, share[0].link))
        return request_upload(tasks, share, codec)

    monkeypatch.setattr(StageTasks, "request_upload", record_upload)
    monkeypatch.setattr(WorkerPool, "deactivate_link", lambda pool, link: None)
    harness.run_steps(2)
    link = links[find_worker_id(harness, worker)]
    harness.run_until(lambda: link.last_admitted_attempt == 2)
    scale_link(worker, "downlink_bits_per_second", 0.03)
    harness.run_steps(3)
    assert (1, link) in uploaders and (2, link) not in uploaders
    assert harness.totals.committed_by_kind.total() == harness.totals.planned_count


def test_peers_repeat_an_upload_whose_link_slows_down_after_the_flow(harness, links, monkeypatch):
    worker, claims = harness.cluster.list_workers(0)[0], []
    request_upload = StageTasks.request_upload

    async def request_slow_upload(tasks, share, codec):
        if share[0].link is not link or claims:
            return await request_upload(tasks, share, codec)
        scale_link(worker, "uplink_bits_per_second", 0.01)
        claims.append(claim := await request_upload(tasks, share, codec))
        return claim

    monkeypatch.setattr(WorkerPool, "deactivate_link", lambda pool, link: None)
    harness.run_steps(2)
    link = links[find_worker_id(harness, worker)]
    monkeypatch.setattr(StageTasks, "request_upload", request_slow_upload)
    harness.run_steps(3)
    assert claims == [None] and link.is_open
    assert harness.totals.committed_by_kind.total() == harness.totals.planned_count


def test_known_losses_on_a_slowed_link_are_not_rerouted(harness, monkeypatch):
    """Their microbatch is not among the work items of the flow."""
    request_losses = KnownLosses._request_losses

    def request_on_slow_link(known_losses, link):
        scale_link(workers[link.worker_id], "downlink_bits_per_second", 0.005)
        monkeypatch.setattr(KnownLosses, "_request_losses", request_losses)
        return request_losses(known_losses, link)

    monkeypatch.setattr(WorkerPool, "deactivate_link", lambda pool, link: None)
    harness.run_steps(2)
    workers = {find_worker_id(harness, item): item for item in harness.cluster.workers}
    monkeypatch.setattr(KnownLosses, "_request_losses", request_on_slow_link)
    harness.run_steps(3)
    assert harness.totals.committed_by_kind.total() == harness.totals.planned_count


@pytest.mark.parametrize(
    ("downlink_seconds", "waited_seconds", "has_slowed_down"),
    [(0.02, 0.0, False), (0.02, 1.0, False), (0.3, 0.0, True), (0.02, 5.0, True)],
    ids=["device_limits", "one_late_reply", "downlink_limits", "no_reply"],
)
def test_link_has_slowed_down_only_if_its_queue_takes_longer_than_planned(
    downlink_seconds, waited_seconds, has_slowed_down
):
    """The downlink has half of its planned rate, and 30 requests wait for the device."""
    pool = create_pool()
    shares, link = mock.Mock(pool=pool, active=pool.begin_attempt()), pool.links[0]
    shares.tasks.codecs.hand_off_size = 0
    rerouting, load = Rerouting(shares, 8), Load(downlink_seconds, device=0.1)
    link.timing.set_declared_downlink(link.timing.downlink / 2)
    link.pending.extend([mock.Mock(load=load)] * 30)
    link.waited_seconds, link.compute_allowed_seconds = waited_seconds, lambda: 0.3
    assert rerouting._has_slowed_down(link) == has_slowed_down


def test_results_for_two_relays_do_not_halve_the_estimate_of_an_uplink():
    async def estimate_uplink():
        cost = RequestCost(RequestKind.FORWARD, reply_size=8000)
        pending = [mock.Mock(cost=cost, is_relayed=True, relay_name="relay-0")]
        estimator = SharedRateEstimator(pending)
        estimator.add_sample(8000, 0.01)
        pending.append(mock.Mock(cost=cost, is_relayed=True, relay_name="relay-1"))
        for _ in range(16):
            estimator.add_sample(8000, 0.019)
        return estimator.bytes_per_second

    assert asyncio.run(estimate_uplink()) == pytest.approx(8e5)


def test_queued_hand_offs_do_not_lengthen_the_parts_of_an_upload():
    timing = create_pool().links[0].timing
    timing.round_trip_seconds = 0.05
    for _ in range(LATENCY_SAMPLE_COUNT):
        timing.record_reply(RequestCost(RequestKind.FORWARD), 0.01, 3.0, 0)
    assert timing.compute_slice_size(1e6) <= 100_000


@pytest.mark.parametrize("ratio", [0.75, 8])
def test_old_long_frames_do_not_outrank_all_recent_ones(ratio):
    estimator = RateEstimator()
    for size, bytes_per_second in 5 * [(200_000, 1e6)] + 16 * [(6000, ratio * 1e6)]:
        estimator.add_sample(size, size / bytes_per_second)
    assert estimator.bytes_per_second == pytest.approx(ratio * 1e6)


def test_requests_that_were_paced_for_a_faster_uplink_leave_no_standing_queue():
    async def count_pending_parts():
        link = RecordedLink()
        link.connection.receive_bytes_per_second = 1e6
        link.send_bulk(4 * FETCHES, Queue.UPLOADS, RequestCost(RequestKind.TRANSFER, 0, 100_000))
        await asyncio.sleep(0.55)
        link.connection.receive_bytes_per_second = 1e5
        for _ in range(8):
            await link.answer_oldest_request()
            await asyncio.sleep(1)
        return len(link.pending)

    assert run_in_virtual_time(count_pending_parts()) <= 2


@pytest.mark.parametrize("has_new_plan", [False, True])
def test_declared_downlink_does_not_extend_the_deadline_of_earlier_work(has_new_plan):
    def declare_low_rate():
        pool.links[0].timing.set_declared_downlink(100.0)
        if has_new_plan:
            pool.begin_attempt()

    pool = create_pool(is_selected=False)
    assert run_in_virtual_time(measure_wait(pool, AUDIT, change_link=declare_low_rate)) < 1


def test_superseded_request_keeps_its_deadline():
    async def withhold_reply():
        link = pool.links[0]
        link.connection.call.return_value = asyncio.get_running_loop().create_future()
        link.send_request(Done(), Done, AUDIT, has_deadline=True)
        link.supersede_request(link.pending[0])
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(pool.deadlines.enforce_deadlines(), 1)

    pool = create_pool()
    run_in_virtual_time(withhold_reply())
    assert not pool.detector.get_record(0).is_verified


@pytest.mark.parametrize("is_slower", [False, True])
def test_only_a_slower_link_excuses_repeated_late_replies(is_slower):
    def change_link():
        link.connection.receive_bytes_per_second = 1e4 if is_slower else 1e6

    pool = create_pool()
    link, detector = pool.links[0], pool.detector
    for detector.attempt_number in (0, 10, 20):
        detector.apply_event(0, Outcome.PASS)
        link.connection.receive_bytes_per_second = 1e6
        link.timing.planned_speed = link.timing.speed._replace(slowness={})
        run_in_virtual_time(measure_wait(pool, AUDIT, 10, change_link))
    assert (detector.get_record(0).backoff_end == 20 + MIN_BACKOFF_ATTEMPTS) is is_slower


@pytest.mark.parametrize("quiet_count", [0, 20, 44, 100])
def test_p9_no_schedule_sustains_a_slowdown_in_every_40_attempts(quiet_count):
    record, failure_count = WorkerRecord(), 0
    while (number := record.backoff_end + quiet_count) < 50_000:
        for event in (Outcome.FAILURE, Outcome.SLOWDOWN, Outcome.PAUSE, Outcome.PASS):
            record = apply_event(record, event, number)
        failure_count += 1
    assert failure_count < 50_000 / 40

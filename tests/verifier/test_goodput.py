"""The limits on the time that one slow or failing worker can cost."""

import asyncio
import math
import random
from collections import Counter
from itertools import pairwise
from unittest import mock

import pytest

from stagewise.detection.worker_states import Outcome
from stagewise.protocol.base import Done, RequestError
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import Audit, Operands, WeightsDelta
from stagewise.verifier.attempt.shares import Shares
from stagewise.verifier.audits.draw import AuditForecast, draw_links, select_timely_links
from stagewise.verifier.scheduling.link import Queue, WorkerLink
from stagewise.verifier.scheduling.timing import (
    Peak,
    RequestCost,
    RequestKind,
)
from stagewise.verifier.upload_transfer import UploadTransfer
from tests.verifier.test_link import RecordedLink
from tests.verifier.test_pool import OpenPool


def test_one_long_flow_selects_no_slow_uplink():
    pool = OpenPool(worker_count=10)
    pool.links[0].connection.receive_bytes_per_second = min(pool.upload_sizes.values())
    for pool.flow_seconds in (1.0, 20.0):
        pool.end_attempt(pool.begin_attempt())
    with mock.patch("stagewise.verifier.scheduling.selection.ROTATION_FRACTION", 0):
        pool.select_workers("replica")
    assert pool.selection.links.keys() == set(range(1, 10))


@pytest.mark.parametrize("kind", [RequestKind.WEIGHTS, RequestKind.UPLOAD, RequestKind.TRANSFER])
def test_fastest_uplink_is_not_selected_while_it_delays_a_request_of_each_step(kind):
    """The delay is below a share's time on the slowest uplink, but each open attempt meets it."""
    pool = OpenPool(worker_count=10)
    size, timing = min(pool.upload_sizes.values()), pool.links[0].timing
    for worker_id, link in pool.links.items():
        link.connection.receive_bytes_per_second = size / (0.1 + 0.01 * worker_id)
        link.timing.peaks[kind] = Peak(0.0, 1)
    for _ in range(2):
        pool.begin_attempt()
    for _ in range(3):
        timing.record_reply(RequestCost(kind), 0.03, 0.03, 0)
    pool.select_workers("replica")
    assert 0 not in pool.selection.links and 1 in pool.selection.links


def test_optional_auditor_is_not_drawn_during_its_link_sample():
    pool, cost = OpenPool(worker_count=4), RequestCost(RequestKind.TRANSFER, reply_size=500_000)
    sampled, *others = links = list(pool.links.values())
    sampled.pending.append(mock.Mock(cost=cost, has_deadline=False, uplink=math.inf))
    assert select_timely_links(links, RequestCost(RequestKind.AUDIT), 0.05) == others


def test_optional_auditor_is_not_drawn_if_it_delays_each_delta():
    pool, cost = OpenPool(worker_count=4), RequestCost(RequestKind.WEIGHTS)
    hostile, *others = links = list(pool.links.values())
    for link in links:
        link.timing.peaks[cost.kind] = Peak(0.0, 1)
    pool.update_typical_overheads()
    for _ in range(3):
        hostile.timing.record_reply(cost, 1.0, 1.0, 0)
    assert select_timely_links(links, RequestCost(RequestKind.AUDIT), 0.05) == others


@pytest.mark.parametrize(("hand_off_seconds", "delta_size"), [(1.0, 0), (0.02, 10**9)])
def test_optional_auditor_is_not_drawn_if_slow_probes_excuse_its_late_deltas(
    hand_off_seconds, delta_size
):
    """The median ignores two late deltas in five. Each part of a delta has its own deadline."""
    pool, cost = OpenPool(worker_count=10), RequestCost(RequestKind.WEIGHTS)
    hostile, *others = links = list(pool.links.values())
    pool.typical_overheads.delta_cost = cost._replace(request_size=delta_size)
    for link in links:
        link.timing.peaks = dict.fromkeys(RequestKind, Peak(0.0, 1))
    pool.update_typical_overheads()
    for _ in range(3):
        hostile.timing.record_reply(RequestCost(RequestKind.BACKWARD), *[hand_off_seconds] * 2, 0)
    hostile.timing.planned_speed = hostile.timing.speed
    allowed_seconds = hostile.timing.compute_allowed_seconds(cost)
    for seconds in (0.0, allowed_seconds, 0.0, allowed_seconds, 0.0):
        hostile.timing.record_reply(cost, seconds, seconds, 0)
    assert select_timely_links(links, RequestCost(RequestKind.AUDIT), 0.05) == others


@pytest.mark.parametrize("verified_count", [1, 10])
def test_unverified_workers_contribute_only_if_few_are_verified(verified_count):
    pool = OpenPool(worker_count=20)
    pool.add_strike(19)
    for worker_id in range(verified_count, 19):
        pool.add_failure(worker_id)
    pool.select_workers("replica")
    tasks = mock.Mock(pool=pool, host=mock.Mock(random=random.Random(0)))
    shares = Shares(tasks, pool.begin_attempt())
    sizes = Counter(shares.draw_link().worker_id for _ in range(100))
    assert max(sizes.values()) <= 20 and 19 not in sizes
    assert (max(sizes) >= verified_count) == (verified_count == 1)


def count_draws(pool):
    """Return, by worker ID, how many of 2,000 draws of one auditor select it."""
    links, generator = list(pool.links.values()), random.Random(0)
    draws = (draw_links(links, RequestCost(RequestKind.AUDIT), 1, generator) for _ in range(2000))
    return Counter(link.worker_id for [link] in draws)


def test_auditor_with_queued_replies_is_not_drawn():
    pool = OpenPool(worker_count=10)
    pool.links[0].pending.append(
        mock.Mock(cost=RequestCost(RequestKind.AUDIT, reply_size=100_000), uplink=math.inf)
    )
    assert count_draws(pool).keys() == set(range(1, 10))


def test_worker_with_a_large_share_is_not_drawn():
    pool = OpenPool(worker_count=10)
    pool.typical_overheads.pass_seconds, pool.links[0].share_size = 0.01, 40
    assert count_draws(pool).keys() == set(range(1, 10))


def test_forecast_counts_queued_deltas_and_the_audits_that_wait_for_them():
    async def predict_seconds():
        link, cost = RecordedLink(), RequestCost(RequestKind.AUDIT, 1000)
        link.timing.set_declared_downlink(1000)
        for base_hash, new_hash in pairwise(["new", "sent", "queued"]):
            delta = WeightsDelta(base_hash, new_hash, memoryview(b""), 2)
            link.send_request(delta, Done, RequestCost(RequestKind.WEIGHTS, 10_000), Queue.WEIGHTS)
        for index in range(5):
            audit = Audit(AttemptId(1, 0, 0), "queued", Operands([], [], None), index)
            link.send_request(audit, Done, cost, Queue.AUDITS, "queued", has_deadline=True)
        return AuditForecast(link, cost).end_seconds

    assert asyncio.run(predict_seconds()) == pytest.approx(25)


def test_hostile_third_cannot_set_the_pass_time():
    pool = OpenPool(worker_count=9)
    for hostile_seconds in (0.0, 1e9):
        for worker_id, link in pool.links.items():
            link.timing.declared_pass_seconds = hostile_seconds if worker_id < 3 else 0.03
        pool.update_typical_overheads()
        assert pool.typical_overheads.pass_seconds == 0.03


def test_delayed_audits_exclude_a_worker_across_a_reconnection_until_they_drain():
    pool, cost = OpenPool(worker_count=10), RequestCost(RequestKind.AUDIT)
    previous = pool.links[0]
    for link in pool.links.values():
        link.timing.peaks[cost.kind] = Peak(0.0, 1)
    pool.update_typical_overheads()
    for _ in range(3):
        previous.timing.record_reply(cost, 0.1, 0.1, 0)
    pool.add_link(WorkerLink(0, previous.connection, previous.declared, pool.typical_overheads))
    assert count_draws(pool)[0] == 0
    for _ in range(1000):
        pool.end_attempt(pool.begin_attempt())
    assert count_draws(pool)[0] == pytest.approx(200, abs=40)


def test_worker_can_fail_only_three_times_in_250_attempts():
    pool, failure_count = OpenPool(worker_count=4), 0
    for pool.detector.attempt_number in range(250):
        pool.detector.apply_event(0, Outcome.PASS)
        if pool.links[0] in pool.selector.select_reliable_links(list(pool.links.values())):
            pool.deactivate_link(pool.links[0])
            failure_count += 1
    assert failure_count == 3


def test_idle_reserve_workers_get_a_bounded_share_of_the_audits():
    pool = OpenPool(worker_count=30)
    for link in list(pool.links.values())[7:]:
        cost = RequestCost(RequestKind.AUDIT, reply_size=100_000 * link.worker_id)
        link.pending.append(mock.Mock(cost=cost, uplink=math.inf))
    counts = count_draws(pool)
    assert counts.keys() == set(range(22))
    assert 7 / 30 < sum(counts[worker_id] for worker_id in range(7)) / counts.total() < 1 / 3


def test_selection_does_not_rely_on_the_share_limit_of_one_worker_in_ten():
    pool = OpenPool(worker_count=10)
    microbatch_count = pool.config.training.microbatch_count
    for worker_id, link in pool.links.items():
        link.connection.receive_bytes_per_second = 1e4 * 0.8**worker_id
        link.max_share_size = microbatch_count // 8 if worker_id else microbatch_count
    pool.select_workers("replica")
    pool.links[0].max_share_size = 1
    assert sum(link.max_share_size for link in pool.selection.links.values()) >= microbatch_count


def test_share_of_a_worker_with_a_strike_is_at_most_the_median():
    pool = OpenPool(worker_count=5)
    pool.add_strike(0)
    pool.capacity.compute_capacities = lambda _: {0: 1.5, 1: 1.5, 2: 1.0, 3: 1.0, 4: 1.0}
    tasks = mock.Mock(pool=pool, attempt=AttemptId(1, 0, 0))
    tasks.host.random = random.Random(0)
    Shares(tasks, pool.begin_attempt())
    assert pool.links[0].share_size == pool.links[2].share_size < pool.links[1].share_size


def test_worker_that_lowers_its_limit_gets_a_failure_only_if_a_microbatch_has_no_room():
    pool = OpenPool(worker_count=3)
    for link in pool.links.values():
        link.max_share_size = 2
    tasks = mock.Mock(pool=pool, attempt=AttemptId(1, 0, 0))
    tasks.host.random = random.Random(0)
    shares = Shares(tasks, pool.begin_attempt())
    pool.links[0].max_share_size = 1

    def list_failed_ids():
        return [key for key in pool.links if pool.detector.get_record(key).backoff_end]

    for _ in range(5):
        shares.draw_link()
    assert list_failed_ids() == []
    with pytest.raises(RequestError):
        shares.draw_link()
    assert list_failed_ids() == [0]


def test_claimant_cannot_qualify_a_slow_auditor_by_lowering_its_own_uplink():
    source = OpenPool(worker_count=2).links[0]
    source.count_queued_bytes = lambda results: 1_000_000
    transfer = UploadTransfer(mock.Mock(), source, mock.Mock())
    expected_seconds = transfer.predict_remaining_seconds()
    source.connection.receive_bytes_per_second /= 1000
    assert transfer.predict_remaining_seconds() == expected_seconds

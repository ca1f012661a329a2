"""A worker that changes its declared downlink cannot hide late audits from the draw."""

import asyncio

import pytest

from stagewise.protocol.base import Done
from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.verifier.audits.draw import select_timely_links
from stagewise.verifier.scheduling.timing import Peak, RequestCost, RequestKind
from tests.verifier.test_pool import OpenPool

AUDIT = RequestCost(RequestKind.AUDIT, request_size=10_000)
STEP_AUDIT = RequestCost(RequestKind.AUDIT, request_size=160_000, microbatch_count=16)
HIGH_RATE, LOW_RATE, REPLY_SECONDS = 1e6, 4e4, 0.2


def is_timely_after_late_audits(plan_rate, draw_rate, request_rate):
    """Worker 0 declares each rate at that event, and `LOW_RATE` before each reply."""

    async def answer_audits():
        for _ in range(5):
            link.timing.set_declared_downlink(plan_rate)
            pool.end_attempt(pool.begin_attempt())
            link.timing.set_declared_downlink(draw_rate)
            link.timing.set_declared_downlink(request_rate)
            reply = link.connection.call.return_value = asyncio.get_running_loop().create_future()
            result = link.send_request(Done(), Done, AUDIT, has_deadline=True)
            await asyncio.sleep(REPLY_SECONDS)
            link.timing.set_declared_downlink(LOW_RATE)
            reply.set_result(Done())
            await result

    pool = OpenPool(worker_count=10)
    for peer in pool.links.values():
        peer.timing.set_declared_downlink(HIGH_RATE)
        peer.timing.round_trip_seconds = 0.0
        peer.timing.peaks[AUDIT.kind] = Peak(REPLY_SECONDS, 1)
    link = pool.links[0]
    run_in_virtual_time(answer_audits())
    link.timing.set_declared_downlink(HIGH_RATE)
    return link in select_timely_links(list(pool.links.values()), STEP_AUDIT, 0.05)


@pytest.mark.parametrize(
    "rates",
    [
        pytest.param((HIGH_RATE, HIGH_RATE, HIGH_RATE), id="low_only_at_reply"),
        pytest.param((HIGH_RATE, LOW_RATE, LOW_RATE), id="high_only_at_plan"),
        pytest.param((LOW_RATE, HIGH_RATE, HIGH_RATE), id="low_at_plan_and_reply"),
        pytest.param((LOW_RATE, HIGH_RATE, LOW_RATE), id="high_only_at_draw"),
    ],
)
def test_low_declared_downlink_does_not_excuse_audits_planned_for_a_high_one(rates):
    assert not is_timely_after_late_audits(*rates)


def test_audits_planned_for_a_low_downlink_do_not_count_after_its_recovery():
    assert is_timely_after_late_audits(LOW_RATE, LOW_RATE, LOW_RATE)

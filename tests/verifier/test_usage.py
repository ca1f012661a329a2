"""The usage meter's estimate of the time for which the workers' requests wait."""

import asyncio
from unittest import mock

import pytest

from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.verifier.scheduling.pacing import Load
from stagewise.verifier.scheduling.usage import PERIOD_STEP_COUNT, UsageMeter

STEP_SECONDS = 8.0


def measure_wait_seconds(waits_by_step, utilization, device_seconds=0.0):
    """Return the seconds of a step that count for the verifier, and for the workers' delay.

    Each item of `waits_by_step` maps worker IDs to the seconds that their request waits.
    """

    async def record_steps():
        meter = UsageMeter()
        await asyncio.sleep(STEP_SECONDS)
        meter.record_verifier_utilization(utilization)
        for waits in waits_by_step:
            await asyncio.sleep(STEP_SECONDS)
            for worker_id, wait_seconds in waits.items():
                timing = mock.Mock(round_trip_seconds=0.0, peak_task_rate=0.0)
                cost = mock.Mock(request_size=0, count_passes=lambda: 1)
                seconds, load = wait_seconds + device_seconds, Load(device=device_seconds)
                send_time = asyncio.get_running_loop().time() - seconds
                request = mock.Mock(cost=cost, load=load, send_time=send_time)
                link = mock.Mock(worker_id=worker_id, timing=timing)
                meter.record_reply(link, request, 0, seconds)
            meter.record_verifier_utilization(utilization)
            meter.record_step(0.0)
        seconds = meter.usage.busy_seconds
        return seconds["verifier_throughput"], seconds["worker_delay"]

    return run_in_virtual_time(record_steps())


@pytest.mark.parametrize(("utilization", "expected"), [(1, (8, 0)), (0.25, (2, 6)), (0, (0, 8))])
def test_change_of_the_active_workers_does_not_lower_the_estimate(utilization, expected):
    waits = [dict.fromkeys(range(3 * step, 3 * step + 3), 8.0) for step in range(PERIOD_STEP_COUNT)]
    assert measure_wait_seconds(waits, utilization) == pytest.approx(expected, abs=1e-4)


@pytest.mark.parametrize(("utilization", "device_seconds"), [(0, 0.0), (1, 1.0)])
def test_wait_of_one_worker_does_not_count_for_the_stage(utilization, device_seconds):
    waits = [{0: 8.0, 1: 0.0, 2: 0.0}] * PERIOD_STEP_COUNT
    assert measure_wait_seconds(waits, utilization, device_seconds) == pytest.approx((0, 0))

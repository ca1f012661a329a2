"""Bytes that waited for a stalled verifier do not show a fast uplink. All times are virtual."""

import pytest

from stagewise.protocol.rate import RateEstimator
from stagewise.protocol.status import SetPaused
from stagewise.transport.link import LinkProfile
from stagewise.transport.stalls import StallLog
from tests.verifier.test_scheduling import create_harness
from tests.verifier.test_worker_sessions import run_for_seconds, sessions  # noqa: F401

UPLINK_BYTES_PER_SECOND = 200e3


def pause_repeatedly(machine, count):
    world, process = machine.world, machine.process
    for index in range(count):
        start_time = world.loop.now + index / 2
        world.schedule(start_time, setattr, process, "is_paused", True)
        world.schedule(start_time + 0.45, world.loop.resume_process, process)


@pytest.mark.parametrize(("has_samples", "pause_seconds"), [(True, 6), (False, 14)])
def test_pauses_of_the_verifier_raise_no_estimate(has_samples, pause_seconds, sessions):  # noqa: F811
    overrides = "model.hidden_size=128", "model.intermediate_size=352", "local.verifier_count=2"
    with create_harness(2, *overrides) as harness:
        for worker in harness.cluster.workers:
            worker.link.profile = LinkProfile(8 * UPLINK_BYTES_PER_SECOND, 1e9, 0.02)
        harness.run_steps(3)
        pause_repeatedly(harness.cluster.verifiers[1], pause_seconds * 2)
        if not has_samples:
            for _, link in sessions:
                link.connection.close("the test starts a new session")
        ratios = []

        def record_ratios():
            connections = (link.connection for _, link in sessions)
            rates = (item.receive_bytes_per_second for item in connections if not item.is_closed)
            ratios.extend(rate / UPLINK_BYTES_PER_SECOND for rate in rates if rate)
            return harness.virtual_seconds > end_time

        end_time = harness.virtual_seconds + pause_seconds + 3
        harness.run_until(record_ratios)
        assert max(ratios) < 1.3 and min(ratios[-4:]) > 0.7


def test_lower_bound_is_replaced_without_large_results(sessions, monkeypatch):  # noqa: F811
    stall_seconds = 0.5
    monkeypatch.setattr(StallLog, "get_stall_seconds", lambda *_: stall_seconds)
    with create_harness(2) as harness:
        harness.run_steps(1)
        harness.call_coordinator(SetPaused(is_paused=True))
        assert all(link.timing.uplink < 1e5 for _, link in sessions)
        stall_seconds = 0.0
        run_for_seconds(harness, 5)
        assert all(link.timing.uplink > 1e7 for _, link in sessions)


def test_frames_that_are_much_longer_than_a_stall_still_change_the_estimate():
    estimator = RateEstimator()
    estimator.add_sample(100_000, 0.1)
    for _ in range(3):
        estimator.add_uncertain_sample(100_000, 10.0, 0.5)
    assert estimator.bytes_per_second == pytest.approx(10_000, rel=0.1)

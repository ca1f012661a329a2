"""The coordinator's view of the verifiers, on virtual time."""

import asyncio

import pytest

from stagewise.coordinator.health import HealthMonitor
from stagewise.protocol.trusted import VerifierReport
from tests.storage.test_replication import use_virtual_time

NAMES = [f"verifier-{index}" for index in range(4)]


class FakePeers:
    """`verifier-0` reports that `verifier-1` has been silent since `link_failure_time`."""

    def __init__(self, link_failure_time: float) -> None:
        self.link_failure_time = link_failure_time
        self.silent_names: set[str] = set()
        self.killed_names: set[str] = set()

    async def call(self, name, request, reply_type, channel):
        if name in self.killed_names:
            raise ConnectionError
        if name in self.silent_names:
            await asyncio.Future()
        seconds = asyncio.get_running_loop().time() - self.link_failure_time
        silence = {"verifier-1": seconds} if name == "verifier-0" and seconds > 0 else {}
        return VerifierReport(0, None, {}, [], silence)

    def disconnect(self, name):
        pass


def start_monitor(link_failure_delay: float) -> tuple[FakePeers, HealthMonitor, asyncio.Task]:
    peers = FakePeers(asyncio.get_running_loop().time() + link_failure_delay)
    monitor = HealthMonitor(peers, NAMES, failover_seconds=2.0)
    return peers, monitor, asyncio.create_task(monitor.run())


@use_virtual_time
async def test_new_leader_adopts_the_silence_that_other_verifiers_report():
    peers, monitor, task = start_monitor(link_failure_delay=-3)
    peers.silent_names = {"verifier-1", "verifier-2"}
    await asyncio.sleep(1)
    assert monitor.get_healthy() == ["verifier-0", "verifier-2", "verifier-3"]
    task.cancel()


@use_virtual_time
async def test_verifier_that_fails_and_returns_does_not_exclude_its_neighbour():
    peers, monitor, task = start_monitor(link_failure_delay=10)
    await asyncio.sleep(10)
    for silent_names in ({"verifier-1"}, set()):
        peers.silent_names = silent_names
        for _ in range(100):
            await asyncio.sleep(0.1)
            assert monitor.find_fault("verifier-0") is None
    assert "link between verifier-1 and verifier-0" in monitor.find_fault("verifier-1")
    task.cancel()


@use_virtual_time
async def test_failover_seconds_below_the_poll_interval_fail_no_healthy_verifier():
    class SlowPeers(FakePeers):
        async def call(self, *arguments, channel):
            await asyncio.sleep(0.003)
            return await super().call(*arguments, channel)

    monitor = HealthMonitor(SlowPeers(float("inf")), NAMES, failover_seconds=0.15)
    task = asyncio.create_task(monitor.run())
    try:
        async with asyncio.timeout(5):
            await monitor.wait_until(lambda: monitor.get_healthy() != NAMES)
    except TimeoutError:
        pass
    assert monitor.get_healthy() == NAMES
    task.cancel()


async def measure_failover_seconds(monitor, name):
    start_time = asyncio.get_running_loop().time()
    await monitor.wait_until(lambda: monitor.find_fault(name))
    return asyncio.get_running_loop().time() - start_time


@pytest.mark.parametrize(
    ("fault", "delay_seconds", "expected_seconds"),
    [("silent_names", 0, 4), ("killed_names", 0, 2), ("silent_names", 30, 2)],
)
@use_virtual_time
async def test_recent_silence_lengthens_only_the_timeout_of_a_verifier_that_may_be_busy(
    fault, delay_seconds, expected_seconds
):
    peers, monitor, task = start_monitor(link_failure_delay=float("inf"))
    await asyncio.sleep(1)
    peers.silent_names.add("verifier-0")
    assert await measure_failover_seconds(monitor, "verifier-0") == pytest.approx(2, abs=0.3)
    await asyncio.sleep(delay_seconds)
    getattr(peers, fault).add("verifier-1")
    seconds = await measure_failover_seconds(monitor, "verifier-1")
    assert seconds == pytest.approx(expected_seconds, abs=0.3)
    assert monitor.get_healthy() == ["verifier-2", "verifier-3"]
    task.cancel()


@use_virtual_time
async def test_verifiers_of_one_silent_machine_fail_after_one_timeout():
    peers = FakePeers(float("inf"))
    monitor = HealthMonitor(peers, NAMES, 2.0, dict(zip(NAMES, "aabc", strict=True)))
    task = asyncio.create_task(monitor.run())
    await asyncio.sleep(1)
    peers.silent_names = {"verifier-0", "verifier-1"}
    assert await measure_failover_seconds(monitor, "verifier-1") == pytest.approx(2, abs=0.3)
    task.cancel()

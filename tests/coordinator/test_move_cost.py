"""A move must pay for itself. The leader polls scripted verifiers, on virtual time."""

import asyncio
import contextlib
import math
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from stagewise.coordinator import health
from stagewise.coordinator.health import POLL_SECONDS, HealthMonitor
from stagewise.protocol.performance import Performance, ResourceSample, TrafficSample
from stagewise.protocol.records import Placement
from stagewise.protocol.trusted import VerifierReport
from tests.storage.test_replication import use_virtual_time

NAMES = [f"verifier-{index}" for index in range(4)]
TARGET, STANDBY = NAMES[1], NAMES[3]
STEP_SECONDS, PAUSED_FRACTION = 10, 0.9


class ScriptedRun:
    """Has three stages, which `TARGET` leaves for `STANDBY` if it has a fault."""

    def __init__(self):
        self._loop = asyncio.get_running_loop()
        self._start_time = self._loop.time()
        self.monitor = HealthMonitor(self, NAMES, failover_seconds=2.0)
        self.monitor.plan_placements = self._plan_placements
        self.state = SimpleNamespace(recent_steps=[], committed_step_count=0)
        self.state.placements = [Placement(name, None) for name in NAMES[:3]]
        self.pause_start_times, self.pause_end_time = {}, math.inf
        self.silent_names, self.killed_names = set(), set()
        self.link_failure_time = math.inf
        self.fault_time = None
        self.awaited_stages = range(3)

    @property
    def now(self):
        return self._loop.time() - self._start_time

    async def call(self, name, request, reply_type, channel):
        if name in self.killed_names:
            raise ConnectionError
        while name in self.silent_names:
            await asyncio.sleep(POLL_SECONDS)
        seconds = self.now - self.link_failure_time
        silence = {TARGET: seconds} if name == NAMES[0] and seconds > 0 else {}
        return VerifierReport(
            *(0, None, {}, [], silence),
            performance=self._measure_period(name, STEP_SECONDS),
            recent_performance=self._measure_period(name, 1),
        )

    def disconnect(self, name):
        assert name not in self.silent_names or self.fault_time

    async def advance_time(self, seconds):
        for _ in range(round(seconds / POLL_SECONDS)):
            self.monitor.record_progress(self.state, self.awaited_stages)
            await asyncio.sleep(POLL_SECONDS)
            if self.fault_time is None and self.monitor.get_healthy() != NAMES:
                self.fault_time = self.now

    async def commit_steps(self, step_count):
        for _ in range(step_count):
            await self.advance_time(STEP_SECONDS)
            self.state.committed_step_count += 1

    def _plan_placements(self):
        owner = STANDBY if self.monitor.find_fault(TARGET) else TARGET
        return [Placement(name, None) for name in (NAMES[0], owner, NAMES[2])]

    def _measure_period(self, name, seconds):
        number = int(self.now // seconds)
        start_time = max((number - 1) * seconds, self.pause_start_times.get(name, math.inf))
        slow_seconds = max(0.0, min(number * seconds, self.pause_end_time) - start_time)
        fraction = PAUSED_FRACTION * slow_seconds / seconds
        samples = ResourceSample(1.0, 0.1), ResourceSample(1.0, 0.1), *[TrafficSample(1, 1)] * 2
        return Performance(number, fraction, fraction, *samples, {})


@pytest.fixture(autouse=True)
def fix_step_time(monkeypatch):
    monkeypatch.setattr(health, "estimate_step_seconds", lambda steps: STEP_SECONDS)


@contextlib.asynccontextmanager
async def start_run():
    run = ScriptedRun()
    task = asyncio.create_task(run.monitor.run())
    try:
        await run.commit_steps(3)
        yield run
    finally:
        task.cancel()


@pytest.mark.parametrize(("delay_seconds", "pause_seconds"), [(0, 25), (20, 25), (0, 31)])
@use_virtual_time
async def test_slowness_that_is_shorter_than_a_move_keeps_the_stage(delay_seconds, pause_seconds):
    async with start_run() as run:
        run.pause_start_times[TARGET] = start_time = run.now + delay_seconds
        run.pause_end_time = start_time + pause_seconds
        await run.advance_time(7 * STEP_SECONDS)
        assert run.fault_time is None


@use_virtual_time
async def test_verifier_that_has_recovered_keeps_the_stage_during_a_later_wait():
    async with start_run() as run:
        run.pause_start_times[TARGET], run.pause_end_time = run.now, run.now + 7 * STEP_SECONDS
        await run.commit_steps(5)
        await run.advance_time(5 * STEP_SECONDS)
        assert run.fault_time is None


@use_virtual_time
async def test_lasting_slowness_loses_the_stage_after_the_cost_of_a_move():
    async with start_run() as run:
        run.pause_start_times[TARGET] = start_time = run.now
        await run.advance_time(5 * STEP_SECONDS)
        assert 3 < (run.fault_time - start_time) / STEP_SECONDS < 4


@pytest.mark.parametrize(("step_ratio", "is_moved"), [(1.1, False), (1.45, True)])
@use_virtual_time
async def test_small_lasting_loss_adds_up_to_a_move(step_ratio, is_moved):
    async with start_run() as run:
        run.pause_start_times[TARGET] = run.now
        for _ in range(14):
            await run.advance_time(step_ratio * STEP_SECONDS)
            run.state.committed_step_count += 1
        assert (run.fault_time is not None) == is_moved


@pytest.mark.parametrize(("is_slow", "expected_seconds"), [(False, 2), (True, 16)])
@use_virtual_time
async def test_slow_verifier_may_be_silent_for_longer(is_slow, expected_seconds):
    async with start_run() as run:
        run.pause_start_times = {TARGET: run.now} if is_slow else {}
        await run.advance_time(3)
        run.silent_names, start_time = {TARGET}, run.now
        await run.advance_time(20)
        assert run.fault_time - start_time == pytest.approx(expected_seconds, abs=0.5)


@use_virtual_time
async def test_probes_between_slow_verifiers_may_be_unanswered_for_longer():
    async with start_run() as run:
        run.pause_start_times = dict.fromkeys(NAMES, run.now)
        run.link_failure_time = run.now + 3
        await run.advance_time(25)
        assert run.fault_time - run.link_failure_time == pytest.approx(16, abs=0.5)


async def interrupt_run(run, names, seconds):
    run.killed_names = set(names)
    await run.advance_time(seconds)
    run.killed_names = set()


@pytest.mark.parametrize(
    ("names", "step_count", "is_lost"),
    [([TARGET], 0, True), ([TARGET], 11, False), (NAMES, 0, False)],
)
@use_virtual_time
async def test_third_restart_in_a_row_is_not_awaited(names, step_count, is_lost):
    async with start_run() as run:
        for _ in range(3):
            assert run.fault_time is None
            await interrupt_run(run, names, 1)
            await run.advance_time(1)
            await run.commit_steps(step_count)
        assert (run.fault_time is not None) == is_lost


async def measure_stable_delay(run, name):
    for seconds in range(20 * STEP_SECONDS):
        if name in run.monitor.get_view({}).stable:
            return seconds
        await run.advance_time(1)


@pytest.mark.parametrize(("pause_seconds", "min_seconds"), [(5, 3), (25, 10 * STEP_SECONDS)])
@use_virtual_time
async def test_no_stage_returns_to_a_standby_that_was_just_slow(pause_seconds, min_seconds):
    async with start_run() as run:
        run.pause_start_times[STANDBY], run.pause_end_time = run.now, run.now + pause_seconds
        await run.advance_time(2)
        assert await measure_stable_delay(run, STANDBY) >= min_seconds


@use_virtual_time
async def test_stages_return_later_after_each_failure_in_a_row():
    async with start_run() as run:
        delays = []
        for _ in range(3):
            await interrupt_run(run, [TARGET], 3)
            delays.append(await measure_stable_delay(run, TARGET))
        assert delays == pytest.approx([6, 6 * STEP_SECONDS, 12 * STEP_SECONDS], abs=1.5)


def delay_probes_of_idle_target(run):
    def measure_with_delayed_probes(name, seconds):
        performance, traffic = measure_period(name, seconds), TrafficSample(0.01, 0.01)
        delays = {peer: float(name == TARGET) for peer in NAMES[:3] if peer != name}
        return replace(performance, sent=traffic, received=traffic, delayed_probe_fractions=delays)

    measure_period, run._measure_period = run._measure_period, measure_with_delayed_probes


@pytest.mark.parametrize(("awaited_stage", "is_slow"), [(1, True), (2, False)])
@use_virtual_time
async def test_low_rate_shows_a_slow_link_only_while_the_run_waits_for_it(awaited_stage, is_slow):
    async with start_run() as run:
        delay_probes_of_idle_target(run)
        run.awaited_stages = [awaited_stage]
        await run.advance_time(2.5 * STEP_SECONDS)
        assert ("its link had 1%" in (run.monitor.find_warning(TARGET) or "")) == is_slow


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a flow awaits all unfinished stages")
@use_virtual_time
async def test_idle_link_is_not_slow_while_another_verifier_stalls_the_flow():
    async with start_run() as run:
        delay_probes_of_idle_target(run)
        run.pause_start_times[NAMES[0]] = run.now
        await run.advance_time(2.5 * STEP_SECONDS)
        assert "its link" not in (run.monitor.find_warning(TARGET) or "")


@use_virtual_time
async def test_warning_names_the_postponement_of_a_verifier_that_is_not_current():
    async def call_without_ledger(name, *arguments, **options):
        return replace(await call(name, *arguments, **options), is_current=name != TARGET)

    async with start_run() as run:
        call, run.call = run.call, call_without_ledger
        await run.advance_time(STEP_SECONDS)
        assert "has not caught up" in run.monitor.find_warning(TARGET)
        run.monitor.describe_postponement = {TARGET: "it is postponed"}.get
        assert run.monitor.find_warning(TARGET) == "it is postponed"

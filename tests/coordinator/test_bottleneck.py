"""The status names the resource that a run was given too little of."""

import asyncio
import functools
from types import SimpleNamespace

import pytest

from stagewise.coordinator.bottleneck import find_bottleneck
from stagewise.coordinator.slowness import SlownessMonitor
from stagewise.dashboard.metrics import render_metrics
from stagewise.protocol.status import StageUsage
from stagewise.testing.harness import workers
from stagewise.transport.link import LinkProfile
from stagewise.verifier.durability import StageStorage
from tests.verifier.test_scheduling import create_harness
from tests.verifier.test_worker_sessions import run_for_seconds

SLOWEST_VERIFIER_LINK = LinkProfile(2e5, 1e9)
"""Most attempts are refused, because keepalives wait behind the payloads."""


@pytest.mark.parametrize(("period_step_seconds", "expected"), [(0.8, 0.75), (0.0, 0.5), (60, 0.5)])
def test_utilization_is_relative_to_the_measured_steps(period_step_seconds, expected):
    stage = SimpleNamespace(usage=StageUsage({"worker_uplink": 0.6}, 0.0, 0.0, period_step_seconds))
    assert find_bottleneck([stage], 1.2).utilization == pytest.approx(expected)


def measure_bottleneck(worker_link=None, verifier_link=None):
    with create_harness(
        6, "training.overlap_ramp_steps=0", "training.microbatch_count=96"
    ) as harness:
        for worker in harness.cluster.list_workers(1) if worker_link else ():
            worker.link.profile = worker_link
        if verifier_link:
            harness.cluster._network.get_link("verifier-1").profile = verifier_link
        harness.run_steps(16)
        return harness.get_status()


@pytest.mark.parametrize(
    ("resource", "links"),
    [
        ("worker_uplink", {"worker_link": LinkProfile(1e5, 1e9, 0.02)}),
        ("worker_downlink", {"worker_link": LinkProfile(1e9, 1e5, 0.02)}),
        ("verifier_throughput", {"verifier_link": LinkProfile(1e6, 1e9)}),
        ("verifier_throughput", {"verifier_link": SLOWEST_VERIFIER_LINK}),
    ],
)
def test_slow_link_is_the_bottleneck(resource, links):
    status = measure_bottleneck(**links)
    assert (status.bottleneck.stage_index, status.bottleneck.resource) == (1, resource)
    series = f'stagewise_bottleneck_utilization{{resource="{resource}",stage="1"}}'
    assert series in render_metrics(status, {}).decode()
    is_latency = status.bottleneck.description.startswith("latency")
    if is_latency and SLOWEST_VERIFIER_LINK in links.values():
        pytest.xfail("with many refusals, the utilization is too low for some random draws")
    assert not is_latency


def test_slow_devices_are_the_bottleneck_and_mostly_audit(monkeypatch):
    run_worker = functools.partial(workers.run_worker, compute_rate=1e7)
    monkeypatch.setattr(workers, "run_worker", run_worker)
    bottleneck = measure_bottleneck().bottleneck
    assert bottleneck.resource == "worker_device" and bottleneck.utilization > 0.8
    # Five auditors run 3 passes each, and the contributor 4.
    assert 0.74 < bottleneck.audit_computation_fraction < 0.84
    assert 0 < bottleneck.audit_traffic_fraction < 0.8


def test_slow_storage_is_the_bottleneck(monkeypatch):
    store_step = StageStorage.store_step

    async def store_slowly(*arguments):
        await asyncio.sleep(1)
        return await store_step(*arguments)

    monkeypatch.setattr(StageStorage, "store_step", store_slowly)
    assert measure_bottleneck().bottleneck.description.startswith("the optimizer")


def test_long_round_trips_are_reported_as_latency():
    status = measure_bottleneck(worker_link=LinkProfile(1e9, 1e9, 0.4))
    assert status.bottleneck.description.startswith("latency")


def pause_machines(harness, machines, seconds):
    for machine in machines:
        machine.process.is_paused = True
    run_for_seconds(harness, seconds)
    for machine in machines:
        harness.cluster.world.loop.resume_process(machine.process)


def measure_throttled_bottleneck(harness, machines, period_seconds):
    """Let `machines` run for a tenth of each period."""
    while harness.totals.step_count < 20:
        pause_machines(harness, machines, 0.9 * period_seconds)
        run_for_seconds(harness, 0.1 * period_seconds)
    return harness.get_status().bottleneck


def test_throttled_backup_verifier_is_not_reported_as_the_optimizer(monkeypatch):
    """The third verifier owns no stage, and backs up stage 1."""
    monkeypatch.setattr(SlownessMonitor, "is_improvement", lambda *arguments: False)
    with create_harness(3, "local.verifier_count=3") as harness:
        harness.run_steps(4)
        bottleneck = measure_throttled_bottleneck(harness, harness.cluster.verifiers[2:], 0.1)
    assert (bottleneck.stage_index, bottleneck.resource) == (1, "backup")


def test_throttled_backup_verifier_that_can_be_replaced_is_not_reported_as_the_optimizer():
    with create_harness(3, "local.verifier_count=3") as harness:
        harness.run_steps(4)
        bottleneck = measure_throttled_bottleneck(harness, harness.cluster.verifiers[2:], 0.1)
    assert bottleneck.resource != "optimizer"


def test_throttled_workers_are_not_reported_as_the_verifier():
    with create_harness(3, "training.overlap_ramp_steps=0") as harness:
        harness.run_steps(4)
        machines = [worker.machine for worker in harness.cluster.list_workers(1)]
        bottleneck = measure_throttled_bottleneck(harness, machines, 1.0)
    assert (bottleneck.stage_index, bottleneck.resource) == (1, "worker_delay")

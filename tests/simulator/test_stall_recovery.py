"""Faults after which a stall must end, or a node must keep running."""

import asyncio

import pytest

from stagewise.coordinator.health import HealthMonitor
from stagewise.coordinator.registry import WorkerRegistry
from stagewise.storage.blobs import BlobStore
from stagewise.testing.simulator.capacity import compute_required_memory
from stagewise.testing.simulator.loop import get_current_process
from stagewise.verifier import durability
from stagewise.verifier.reachability import LinkProber
from tests.simulator.test_verifier_faults import (
    change_settings,
    exceed_quota,
    get_status,
    intercept_writes,
    run_episode,
)

pytestmark = pytest.mark.usefixtures("single_thread")


def has_two_verifiers(cluster):
    return len(cluster.verifiers) == 2


def record_exceptions(monkeypatch, simulation):
    contexts = []
    monkeypatch.setattr(simulation.world.loop, "call_exception_handler", contexts.append)
    return contexts


def delay_snapshot_copies(monkeypatch, wait):
    replicate = BlobStore.replicate_in_background

    async def replicate_late(*arguments):
        await wait()
        await replicate(*arguments)

    monkeypatch.setattr(BlobStore, "replicate_in_background", replicate_late)


def test_snapshot_whose_copy_outlasts_its_lifetime_is_adopted(monkeypatch):
    async def run(simulation, owner):
        timeline = simulation.timeline

        async def wait_for_attempts():
            end_count = timeline.attempt_count + 3
            while timeline.attempt_count < end_count:
                await asyncio.sleep(0.02)

        delay_snapshot_copies(monkeypatch, wait_for_attempts)
        step_count = len(timeline.steps)
        await simulation.require_commits(20)
        assert timeline.steps[-1].commit.stages[1].snapshot_version > step_count + 1

    monkeypatch.setattr(durability, "SNAPSHOT_LIFETIME_ATTEMPTS", 2)
    run_episode(run)


def test_snapshot_that_completes_in_a_stall_frees_a_full_disk(monkeypatch):
    async def run(simulation, owner):
        async def wait_for_stall():
            while not has_stalled:
                await asyncio.sleep(0.1)

        has_stalled = False
        await change_settings(simulation, {"storage.checkpoint_count": 0})
        delay_snapshot_copies(monkeypatch, wait_for_stall)
        await simulation.require_commits(8)
        workers = simulation.cluster.stage_workers[0]
        restarts = [simulation.injector.kill_process(worker) for worker in workers]
        await simulation.require_stall("worker")
        has_stalled = True
        await asyncio.sleep(2)
        owner.disk.size_bytes = sum(map(len, owner.disk.files.values()))
        await asyncio.sleep(2)
        for restart in restarts:
            restart()
        await simulation.require_commits(1)

    run_episode(run, has_two_verifiers)


def test_stage_leaves_a_verifier_that_rebuilds_wrong_weights(monkeypatch):
    is_same_version = durability.is_same_version

    async def run(simulation, owner):
        def compare_versions(*arguments):
            return get_current_process() is not owner.process and is_same_version(*arguments)

        record_exceptions(monkeypatch, simulation)
        monkeypatch.setattr(durability, "is_same_version", compare_versions)
        simulation.injector.kill_process(owner)()
        await simulation.require_commits(3)
        assert "rebuilds to weights" in str(get_status(simulation).warnings)

    run_episode(run)


def test_settings_beyond_the_memory_of_an_unhealthy_owner_are_refused(monkeypatch):
    async def run(simulation, owner):
        indices = range(len(simulation.cluster.stage_workers))
        owner.memory_bytes = compute_required_memory(simulation.cluster, indices, 8)
        intercept_writes(monkeypatch, owner, exceed_quota)
        await simulation.require_stall("has failed repeatedly")
        await asyncio.sleep(2)
        await change_settings(simulation, {"training.microbatch_count": 1024})
        assert get_status(simulation).settings["training.microbatch_count"] == 8

    run_episode(run, has_two_verifiers)


@pytest.mark.parametrize(
    ("owner_type", "method_name"),
    [
        (WorkerRegistry, "update_census"),
        (HealthMonitor, "_advance_timers"),
        (LinkProber, "_probe_verifier"),
    ],
)
def test_exception_in_a_periodic_task_does_not_end_its_node(monkeypatch, owner_type, method_name):
    method = getattr(owner_type, method_name)

    def fail_once(*arguments):
        monkeypatch.setattr(owner_type, method_name, method)
        raise MemoryError

    async def run(simulation, owner):
        contexts = record_exceptions(monkeypatch, simulation)
        monkeypatch.setattr(owner_type, method_name, fail_once)
        assert await simulation._wait_until(lambda: contexts, 5)
        simulation.injector.cut_verifier_link(owner)
        await simulation.require_commits(3)
        assert len(contexts) == 1

    run_episode(run)

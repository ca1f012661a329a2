"""Faults after which a stall must end, or a node must keep running."""

import asyncio

import pytest

from stagewise.coordinator.deferred_records import DeferredRecords
from stagewise.coordinator.health import HealthMonitor
from stagewise.coordinator.registry import WorkerRegistry
from stagewise.protocol.records import Rollback
from stagewise.protocol.status import RequestRollback
from stagewise.storage.blob_id import get_blob_path
from stagewise.storage.blobs import BlobStore
from stagewise.storage.footprint import estimate_min_footprints, estimate_stage_sizes
from stagewise.testing.simulator.capacity import compute_required_memory
from stagewise.testing.simulator.loop import get_current_process
from stagewise.testing.simulator.machine import FakeHost
from stagewise.testing.simulator.network import Socket
from stagewise.verifier import durability
from stagewise.verifier.reachability import LinkProber
from stagewise.worker.session import Session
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
        owner.memory_bytes = compute_required_memory(simulation.cluster.config, indices, 8)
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


@pytest.mark.parametrize("spare_index", [0, 1, 2, None])
def test_response_to_a_failed_link_respects_the_memory(spare_index):
    async def run(simulation, owner):
        cluster, worker_count = simulation.cluster, simulation.scenario.workers_per_stage
        for index, machine in enumerate(cluster.verifiers):
            if index != spare_index:
                machine.memory_bytes = compute_required_memory(
                    cluster.config, [index], worker_count
                )
        await asyncio.sleep(1.5)
        routes = [("verifier-0", "verifier-1"), ("verifier-1", "verifier-0")]
        cluster.network.blocked_routes.update(routes)
        await simulation.require_commits(3)
        assert ("forwards" in str(get_status(simulation).warnings)) == (spare_index is None)
        cluster.network.blocked_routes.subtract(routes)
        assert await simulation._wait_until(
            lambda: "link" not in str(get_status(simulation).warnings), 10
        )
        await simulation.require_commits(2)

    run_episode(run, lambda cluster: len(cluster.verifiers) == len(cluster.stage_workers) == 3)


@pytest.mark.parametrize(
    ("peer_name", "warning"), [(None, "cannot reach verifier-1"), ("verifier-0", "the link")]
)
def test_stage_leaves_a_link_that_drops_large_frames(monkeypatch, peer_name, warning):
    send_segment, hung_sockets = Socket._send_segment, set()

    async def run(simulation, owner):
        def drop_after_large_segment(socket, segment):
            is_on_link = (
                socket.process is owner.process and socket.connection.peer_name == peer_name
            )
            if is_on_link and len(segment or b"") > 1400:
                hung_sockets.add(socket)
            if socket not in hung_sockets:
                send_segment(socket, segment)

        await change_settings(simulation, {"scheduling.task_timeout_seconds": 60.0})
        monkeypatch.setattr(Socket, "_send_segment", drop_after_large_segment)
        await simulation.require_commits(6)
        assert warning in str(get_status(simulation).warnings)

    run_episode(run)


def test_verifier_is_not_blamed_for_workers_that_are_slow_to_get_ready(monkeypatch):
    run_session = Session.run

    async def run_session_late(*arguments):
        await asyncio.sleep(20)
        return await run_session(*arguments)

    async def run(simulation, owner):
        routes = [(worker.name, owner.name) for worker in simulation.cluster.workers]
        simulation.cluster.network.blocked_routes.update(routes)
        simulation.injector.kill_process(owner)()
        monkeypatch.setattr(Session, "run", run_session_late)
        await asyncio.sleep(6)
        simulation.cluster.network.blocked_routes.subtract(routes)
        await simulation.require_commits(2)
        assert "cannot reach" not in str(get_status(simulation).warnings)

    run_episode(run)


def test_abandoned_snapshots_are_deleted_without_a_commit(monkeypatch):
    async def run(simulation, owner):
        async def copy_forever(store, blob_id, backup):
            if get_current_process() is owner.process:
                paths.append(get_blob_path(blob_id))
            await asyncio.sleep(10**6)

        paths = []
        with monkeypatch.context() as patch:
            patch.setattr(BlobStore, "replicate_in_background", copy_forever)
            assert await simulation._wait_until(lambda: paths, 30)
            await simulation.require_commits(2)
        for machine in (*simulation.cluster.workers, owner):
            machine.kill_process()
        owner.start_process()
        assert paths[0] in owner.disk.files
        assert await simulation._wait_until(lambda: paths[0] not in owner.disk.files, 20)

    run_episode(run)


def test_workers_that_leave_in_a_stall_do_not_block_a_takeover():
    async def run(simulation, owner):
        cluster, steps = simulation.cluster, simulation.timeline.steps
        await change_settings(simulation, {"scheduling.min_workers_per_stage": 2})
        for machine in cluster.verifiers:
            machine.memory_bytes = compute_required_memory(cluster.config, [1], 2)
        assert await simulation._wait_until(
            lambda: len(steps[-1].commit.stages[1].contributors) > 2, 20
        )
        owner.kill_process()
        await asyncio.sleep(100)
        await simulation.require_stall("of memory for stage")
        for worker in cluster.stage_workers[1][2:]:
            worker.kill_process()
        await simulation.require_commits(1)

    run_episode(
        run,
        lambda cluster: (
            not cluster.attacks
            and len(cluster.verifiers) > len(cluster.stage_workers)
            and len(cluster.stage_workers[1]) == 4
        ),
    )


def test_updates_leave_space_for_a_delayed_snapshot(monkeypatch):
    write_in_background = BlobStore.write_in_background

    async def run(simulation, owner):
        async def write_late(*arguments):
            while is_delayed:
                await asyncio.sleep(0.1)
            return await write_in_background(*arguments)

        is_delayed = True
        monkeypatch.setattr(BlobStore, "write_in_background", write_late)
        footprints = estimate_min_footprints(simulation.cluster.config, 2)
        owner.disk.size_bytes = sum(footprint.disk_bytes for footprint in footprints)
        await simulation.require_stall("disk")
        await asyncio.sleep(5)
        snapshot_bytes = estimate_stage_sizes(simulation.cluster.config, 0).snapshot
        assert owner.disk.get_free_bytes() > len(footprints) * snapshot_bytes
        is_delayed = False
        await simulation.require_commits(3)

    run_episode(run, has_two_verifiers)


def test_substitutes_stop_before_their_disks_are_full():
    async def run(simulation, owner):
        retention = {"storage.checkpoint_count": 8, "storage.snapshot_interval_steps": 1}
        await change_settings(simulation, retention)
        substitutes = [item for item in simulation.cluster.verifiers if item is not owner]
        owner.kill_process()
        await simulation.require_commits(2)
        for machine in substitutes:
            machine.disk.size_bytes = sum(map(len, machine.disk.files.values())) + 900_000
        await simulation.require_stall("the substitute")
        await asyncio.sleep(10)
        assert "cannot write" not in str(get_status(simulation).warnings)
        owner.start_process()
        await simulation.require_commits(3)

    run_episode(run, lambda cluster: len(cluster.verifiers) == len(cluster.stage_workers) == 3)


def test_leader_whose_data_reads_hang_is_named_and_replaced(monkeypatch):
    run_blocking = FakeHost.run_blocking

    async def run(simulation, owner):
        async def hang_on_leader(host, *arguments):
            if host.process.name == leader_name:
                await asyncio.sleep(10**6)
            return await run_blocking(host, *arguments)

        leader_name = simulation.timeline.leader
        record_exceptions(monkeypatch, simulation)
        monkeypatch.setattr(FakeHost, "run_blocking", hang_on_leader)
        await simulation.require_stall("the coordinator's data")
        await simulation.require_commits(3)

    run_episode(run, lambda cluster: len(cluster.coordinators) > 1)


def test_rollback_adopts_no_snapshot_with_ranges_of_removed_steps(monkeypatch):
    write_in_background = BlobStore.write_in_background

    async def run(simulation, owner):
        async def write_after_last_step(*arguments):
            while len(timeline.all_steps) < 10:
                await asyncio.sleep(0.1)
            return await write_in_background(*arguments)

        timeline = simulation.timeline
        monkeypatch.setattr("stagewise.training.snapshot.RANGE_SIZE", 500)
        monkeypatch.setattr(BlobStore, "write_in_background", write_after_last_step)
        settings = {
            "storage.snapshot_interval_steps": 8,
            "storage.checkpoint_count": 1,
            "training.step_count": 10,
        }
        await change_settings(simulation, settings)
        await asyncio.sleep(20)
        simulation.cluster.start_operator(RequestRollback(8))
        await simulation.require_commits(1)  # The checker rebuilds each commit from its files.
        assert any(isinstance(record, Rollback) for record in timeline.records)

    run_episode(run)


def test_rollback_is_refused_if_its_target_is_lost_while_attempts_end(monkeypatch):
    append_records = DeferredRecords.append_records

    async def run(simulation, owner):
        async def delete_target_and_append(records):
            path = get_blob_path(records._ledger.state.get_retained_stages()[0][0].snapshot)
            for machine in simulation.cluster.verifiers:
                deleted_copies.append(machine.disk.files.pop(path, None))
            await append_records(records)

        deleted_copies = []
        await change_settings(simulation, {"storage.snapshot_interval_steps": 2})
        await simulation.require_commits(6)
        monkeypatch.setattr(DeferredRecords, "append_records", delete_target_and_append)
        simulation.cluster.start_operator(RequestRollback(0))
        await asyncio.sleep(3)
        assert any(deleted_copies)
        assert not any(isinstance(record, Rollback) for record in simulation.timeline.records)
        await simulation.require_commits(2)

    run_episode(run)


def test_stage_leaves_a_verifier_that_hangs_while_a_rollback_is_queued(monkeypatch):
    append_records = DeferredRecords.append_records

    async def run(simulation, owner):
        async def pause_owner_and_append(records):
            monkeypatch.undo()
            simulation.injector.pause_process(owner)
            await append_records(records)

        await simulation.require_commits(3)
        monkeypatch.setattr(DeferredRecords, "append_records", pause_owner_and_append)
        simulation.cluster.start_operator(RequestRollback(0))
        await asyncio.sleep(10 * simulation.cluster.config.cluster.failover_seconds)
        assert all(stage.owner != owner.name for stage in get_status(simulation).stages)
        await simulation.require_commits(2)
        assert any(isinstance(record, Rollback) for record in simulation.timeline.records)

    run_episode(run)

"""Verifiers that answer polls but cannot serve, and verifiers with tight memory or disks."""

import asyncio
import errno

import pytest

from stagewise.protocol.records import Commit, SnapshotAdoption
from stagewise.protocol.settings import REVISION_KEY, get_shared_settings
from stagewise.protocol.status import ChangeSettings, SetPaused
from stagewise.storage.blob_id import get_blob_path
from stagewise.storage.blobs import BlobStore
from stagewise.storage.mirror import LedgerMirror
from stagewise.testing.simulator.capacity import compute_required_memory
from stagewise.testing.simulator.disk import FakeFiles
from stagewise.training.snapshot import FORMAT_VERSION
from stagewise.transport.peers import Peers
from stagewise.verifier.durability import StageStorage
from tests.simulator.test_capacity import OwnerFailureSimulation

pytestmark = pytest.mark.usefixtures("single_thread")


def run_episode(episode, is_suitable=lambda cluster: len(cluster.verifiers) > 2):
    """Run `episode(simulation, owner_of_stage_1)` on the first suitable seed."""
    simulation_type = type("EpisodeSimulation", (OwnerFailureSimulation,), {"fail_owner": episode})
    next(item for item in map(simulation_type, range(200)) if is_suitable(item.cluster)).run()


def get_status(simulation):
    return max(simulation.cluster.get_statuses(), key=lambda status: status.epoch)


async def change_settings(simulation, changes):
    values = get_status(simulation).settings or get_shared_settings(simulation.cluster.config)
    revision = {REVISION_KEY: values[REVISION_KEY] + 1}
    simulation.cluster.start_operator(ChangeSettings(values | changes | revision))
    await asyncio.sleep(3)


def intercept_writes(monkeypatch, machine, before_write):
    write_files = FakeFiles.write_files

    async def write_after_hook(files, contents):
        if files._disk is machine.disk:
            await before_write(contents)
        await write_files(files, contents)

    monkeypatch.setattr(FakeFiles, "write_files", write_after_hook)


async def exceed_quota(contents):
    if "probe" not in contents:
        raise OSError(errno.EDQUOT, "Disk quota exceeded")


def test_stages_leave_a_disk_that_accepts_only_the_probe(monkeypatch):
    async def run(simulation, owner):
        intercept_writes(monkeypatch, owner, exceed_quota)
        await simulation.require_commits(3)
        assert "verifier-1 has failed repeatedly" in str(get_status(simulation).warnings)

    run_episode(run)


def test_only_two_verifiers_commit_again_after_a_failure_ends(monkeypatch):
    async def run(simulation, owner):
        with monkeypatch.context() as patch:
            intercept_writes(patch, owner, exceed_quota)
            await simulation.require_stall("has failed repeatedly")
        await simulation.require_commits(3)

    run_episode(run, lambda cluster: len(cluster.verifiers) == 2)


@pytest.mark.parametrize("method_name", ["load_state", "store_step"])
def test_stage_leaves_a_verifier_whose_allocations_fail(monkeypatch, method_name):
    method = getattr(StageStorage, method_name)

    async def run(simulation, owner):
        async def fail_on_owner(storage, *arguments):
            if storage._host.disk._disk is owner.disk:
                raise MemoryError
            return await method(storage, *arguments)

        monkeypatch.setattr(StageStorage, method_name, fail_on_owner)
        simulation.injector.kill_process(owner)()
        await simulation.require_commits(3)
        assert "MemoryError" in str(get_status(simulation).warnings)

    run_episode(run)


def test_stages_leave_a_hung_disk_within_half_a_minute(monkeypatch):
    async def run(simulation, owner):
        start_time = simulation.world.loop.now
        intercept_writes(monkeypatch, owner, lambda contents: asyncio.sleep(10**6))
        await simulation.require_commits(3)
        assert simulation.world.loop.now - start_time < 30  # Virtual time.

    run_episode(run)


def test_stage_leaves_a_verifier_that_only_workers_cannot_reach():
    async def run(simulation, owner):
        for worker in simulation.cluster.workers:
            routes = [(owner.name, worker.name), (worker.name, owner.name)]
            simulation.cluster.network.blocked_routes.update(routes)
        await simulation.require_commits(6)
        assert "cannot reach verifier-1" in str(get_status(simulation).warnings)

    run_episode(run)


def test_steps_commit_without_the_link_between_the_only_two_verifiers():
    async def run(simulation, owner):
        simulation.injector.cut_verifier_link(owner)
        await simulation.require_commits(3)

    run_episode(run, lambda cluster: len(cluster.verifiers) == 2)


def test_replaced_snapshots_and_surplus_checkpoints_are_deleted_without_a_commit():
    async def run(simulation, owner):
        retention = {"storage.snapshot_interval_steps": 2, "storage.checkpoint_count": 3}
        await change_settings(simulation, retention)
        await simulation.require_commits(12)
        simulation.cluster.start_operator(SetPaused(True))
        await asyncio.sleep(5)
        assert get_status(simulation).retained_steps
        await change_settings(simulation, {"storage.checkpoint_count": 0})
        snapshots = [
            record.stages[1].snapshot if isinstance(record, Commit) else record.snapshot
            for record in simulation.timeline.records
            if isinstance(record, Commit)
            or (isinstance(record, SnapshotAdoption) and record.stage_index == 1)
        ]
        stored = {key for key in snapshots if get_blob_path(key) in owner.disk.files}
        assert stored == {snapshots[0], snapshots[-1]}

    run_episode(run)


def test_substitute_deletes_a_stage_after_handing_it_back(monkeypatch):
    monkeypatch.setattr(BlobStore, "scrub_blobs", lambda store: asyncio.sleep(0))

    async def run(simulation, owner):
        def count_copies():
            return sum(path in machine.disk.files for machine in simulation.cluster.verifiers)

        path = get_blob_path(simulation.timeline.steps[0].commit.stages[1].snapshot)
        restart = simulation.injector.kill_process(owner)
        assert await simulation._wait_until(lambda: count_copies() == 3, 30)
        restart()
        substitute, _, backup = simulation.cluster.verifiers
        content, backup.disk.files[path] = backup.disk.files[path], b"damaged"
        assert await simulation._wait_until(lambda: path not in substitute.disk.files, 30)
        assert owner.disk.files[path] == backup.disk.files[path] == content

    # A stage returns only if there is no standby.
    run_episode(run, lambda cluster: len(cluster.verifiers) == len(cluster.stage_workers) == 3)


def test_substitute_deletes_a_stage_after_losing_it_in_a_run_with_a_standby(monkeypatch):
    """Only the substitute's own failure returns the stage to its default holders."""
    scrub_blobs = BlobStore.scrub_blobs

    async def scrub_only_substitute(store):
        if store._name == "verifier-0":
            await scrub_blobs(store)

    monkeypatch.setattr(BlobStore, "scrub_blobs", scrub_only_substitute)

    async def run(simulation, owner):
        def has_default_holders():
            stage = get_status(simulation).stages[1]
            return {stage.owner, stage.backup} == {owner.name, backup.name}

        substitute, _, backup = simulation.cluster.verifiers
        path = get_blob_path(simulation.timeline.steps[0].commit.stages[1].snapshot)
        restart = simulation.injector.kill_process(owner)
        assert await simulation._wait_until(lambda: path in substitute.disk.files, 30)
        restart()
        await simulation.require_commits(3)
        restart = simulation.injector.kill_process(substitute)
        await simulation.require_commits(3)
        assert await simulation._wait_until(has_default_holders, 30)
        assert await simulation._wait_until(
            lambda: "no second copy" not in str(get_status(simulation).warnings), 30
        )
        content, backup.disk.files[path] = backup.disk.files[path], b"damaged"
        assert path in substitute.disk.files
        restart()
        assert await simulation._wait_until(lambda: path not in substitute.disk.files, 30)
        assert owner.disk.files[path] == backup.disk.files[path] == content

    run_episode(run, lambda cluster: (len(cluster.verifiers), len(cluster.stage_workers)) == (3, 2))


def test_settings_beyond_the_memory_are_refused():
    async def run(simulation, owner):
        indices = range(len(simulation.cluster.stage_workers))
        owner.memory_bytes = compute_required_memory(simulation.cluster.config, indices, 8)
        simulation.cluster.start_operator(SetPaused(True))
        await asyncio.sleep(5)
        for count, expected_count in ((9, 9), (1024, 9)):
            await change_settings(simulation, {"training.microbatch_count": count})
            assert get_status(simulation).settings["training.microbatch_count"] == expected_count

    run_episode(run)


def test_failed_link_to_a_standby_does_not_exclude_the_only_holder():
    async def run(simulation, owner):
        cluster = simulation.cluster
        for standby in cluster.verifiers[3:]:
            routes = [(owner.name, standby.name), (standby.name, owner.name)]
            cluster.network.blocked_routes.update(routes)
        await simulation.require_commits(3)
        simulation.injector.kill_process(cluster.verifiers[0])
        await simulation.require_commits(3)

    run_episode(run, lambda cluster: (len(cluster.verifiers), len(cluster.stage_workers)) == (5, 3))


def test_stages_leave_a_verifier_whose_mirror_stops_advancing(monkeypatch):
    handle_request = LedgerMirror.handle_request

    async def run(simulation, owner):
        async def hang_on_owner(mirror, message):
            if mirror._host.disk._disk is owner.disk:
                await asyncio.sleep(10**6)
            return await handle_request(mirror, message)

        monkeypatch.setattr(LedgerMirror, "handle_request", hang_on_owner)
        await simulation.require_commits(6)

    run_episode(run)


def test_stages_move_if_only_new_connections_between_two_verifiers_fail(monkeypatch):
    get_connection = Peers.get_connection

    async def run(simulation, owner):
        async def refuse_new_dials(peers, name, channel="control"):
            if peers._network._process is owner.process and name == "verifier-0":
                connection = peers._connections.get((name, channel))
                if channel == "hand_offs" or connection is None or connection.is_closed:
                    raise ConnectionError("the name does not resolve")
            return await get_connection(peers, name, channel)

        await asyncio.sleep(3)
        monkeypatch.setattr(Peers, "get_connection", refuse_new_dials)
        await simulation.require_commits(6)

    run_episode(run)


@pytest.mark.parametrize("verifier_index", [0, 2])
def test_stages_leave_a_holder_that_cannot_store_snapshots(monkeypatch, verifier_index):
    async def refuse_snapshots(contents):
        if any(bytes(data[:1]) == bytes([FORMAT_VERSION]) for data in contents.values()):
            raise OSError(errno.EDQUOT, "Disk quota exceeded")

    async def run(simulation, owner):
        await change_settings(simulation, {"storage.snapshot_interval_steps": 5})
        machine = simulation.cluster.verifiers[verifier_index]
        intercept_writes(monkeypatch, machine, refuse_snapshots)
        warning = f"{machine.name} has failed repeatedly"
        assert await simulation._wait_until(
            lambda: warning in str(get_status(simulation).warnings), 15
        )
        await simulation.require_commits(3)

    run_episode(run)


def test_stage_leaves_a_verifier_that_cannot_read_its_blobs(monkeypatch):
    read_file = FakeFiles.read_file

    async def run(simulation, owner):
        async def fail_on_owner(files, *arguments):
            if files._disk is owner.disk:
                raise OSError(errno.EIO, "Input/output error")
            return await read_file(files, *arguments)

        monkeypatch.setattr(FakeFiles, "read_file", fail_on_owner)
        await change_settings(simulation, {"optimizer.beta1": 0.8})
        await simulation.require_commits(3)

    run_episode(run)


def test_lowered_snapshot_interval_frees_updates_without_a_commit():
    async def run(simulation, owner):
        retention = {"storage.snapshot_interval_steps": 1000, "storage.checkpoint_count": 0}
        await change_settings(simulation, retention)
        await simulation.require_commits(8)
        simulation.cluster.start_operator(SetPaused(True))
        await asyncio.sleep(5)
        await change_settings(simulation, {"storage.snapshot_interval_steps": 1})
        await asyncio.sleep(10)
        update = simulation.timeline.steps[-4].commit.stages[1].update
        assert get_blob_path(update) not in owner.disk.files

    run_episode(run)

"""Workers with too little memory, a failed device or a saved replica, in a real cluster."""

import asyncio
from unittest import mock

import pytest
import torch

from stagewise.launcher.cluster import LocalCluster
from stagewise.model import executor as executor_module
from stagewise.model.executor import StageExecutor
from stagewise.protocol.records import Commit
from stagewise.protocol.worker import Forward
from stagewise.storage.files import read_records
from stagewise.transport.identity import WorkerKey
from stagewise.transport.invitation import parse_invitation
from stagewise.transport.system import create_host
from stagewise.worker import replicas
from stagewise.worker.engine import Engine
from stagewise.worker.node import run_worker
from stagewise.worker.replica_cache import CACHE_DIRECTORY
from stagewise.worker.status import WorkerProgress
from tests.cluster import invoke_command, start_cluster


def limit_memory(run_directory, spec):
    run_forward = StageExecutor.run_forward

    def run_limited(executor, keys, *arguments):
        executor.key_count = getattr(executor, "key_count", 0) + len(keys)
        if executor.key_count > 24:
            raise torch.OutOfMemoryError("CUDA out of memory.")
        return run_forward(executor, keys, *arguments)

    StageExecutor.run_forward = run_limited


def break_device(run_directory, spec):
    execute_batch = Engine.execute_batch

    def execute_until_failure(engine, batch):
        if isinstance(batch[0], Forward) and batch[0].attempt.step >= 2:
            error = RuntimeError("CUDA error: unspecified launch failure")
            StageExecutor.run_forward = mock.Mock(side_effect=error)
        return execute_batch(engine, batch)

    if spec.name == "worker-0-0":
        Engine.execute_batch = execute_until_failure


def treat_stage_as_large(run_directory, spec):
    executor_module.MAX_SAVED_BYTES = replicas.MIN_LARGE_REPLICA_BYTES = 0


def test_audits_confirm_workers_that_save_no_tensors(tmp_path, monkeypatch):
    monkeypatch.setattr(LocalCluster, "node_hook", f"{__name__}:treat_stage_as_large")
    overrides = [
        "training.max_steps_in_flight=4",
        "model.intermediate_size=2048",
        "scheduling.participation=1.0",
        "compression.weights=int1",
        "compression.weight_gradient=int2",
        "local.alternate_kernel_fraction=0.5",
    ]
    sizes = {"stage_count": 2, "workers_per_stage": 4}
    with start_cluster(
        tmp_path, ["zeros,stage=1,count=1,start_step=3"], overrides, **sizes
    ) as cluster:
        status = cluster.wait_until(lambda status: any(item.evidence for item in status.workers))
        status = cluster.wait_for_steps(status.committed_step_count + 8)
    records = read_records(cluster.run_directory.get_node_directory("coordinator-0"), 0)
    admitted_counts = [record.admitted_count for record in records if isinstance(record, Commit)]
    assert max(admitted_counts[-8:]) == 16 > min(admitted_counts)
    assert sum(worker.evidence is not None for worker in status.workers) == 1


def test_steps_commit_although_no_worker_can_hold_an_equal_share(tmp_path, monkeypatch):
    monkeypatch.setattr(LocalCluster, "node_hook", f"{__name__}:limit_memory")
    sizes = {"steps": 5, "stage_count": 2, "workers_per_stage": 4, "microbatch_count": 128}
    with start_cluster(tmp_path, **sizes) as cluster:
        status = cluster.wait_until_finished(100)
    records = read_records(cluster.run_directory.get_node_directory("coordinator-0"), 0)
    admitted_counts = [record.admitted_count for record in records if isinstance(record, Commit)]
    assert len(admitted_counts) == 5 and max(admitted_counts) <= 4 * 24
    assert not any(worker.evidence for worker in status.workers)


def test_worker_with_a_failed_device_exits_with_the_remedy(tmp_path, monkeypatch):
    monkeypatch.setattr(LocalCluster, "node_hook", f"{__name__}:break_device")
    with start_cluster(tmp_path, stage_count=1, workers_per_stage=4) as cluster:
        status = cluster.wait_until(
            lambda _: (
                ("worker-0-0", 1) in [(item.name, item.exit_code) for item in cluster.take_exits()]
            )
        )
        assert "launch failure. Restart the worker" in cluster.read_log_tail("worker-0-0", 3)
        status = cluster.wait_for_steps(status.committed_step_count + 2)
    assert not any(worker.evidence for worker in status.workers)


@pytest.mark.parametrize("is_file_damaged", [False, True])
def test_restart_downloads_the_replica_only_if_its_file_is_damaged(tmp_path, is_file_damaged):
    directory, state_directory, key = tmp_path / "run", tmp_path / "worker", WorkerKey.generate()

    async def run_until_synchronized(cluster, invitation):
        """Return the bytes of a full replica that the worker downloaded."""
        host = create_host(state_directory, invitation.authority_certificate)
        progress, drain = WorkerProgress(), asyncio.Event()

        async def wait_for_workers(count):
            await asyncio.to_thread(
                cluster.wait_until, lambda status: status.stages[0].live_worker_count == count
            )

        await wait_for_workers(3)
        async with asyncio.TaskGroup() as group:
            group.create_task(
                run_worker(host, invitation, key, StageExecutor, progress=progress, drain=drain)
            )
            await wait_for_workers(4)
            drain.set()
        return progress.downloaded_bytes

    downloaded_sizes = []
    with start_cluster(directory, stage_count=1, workers_per_stage=3) as cluster:
        cluster.wait_for_steps(1)
        invoke_command("pause", directory)
        invitation = parse_invitation(invoke_command("invite", directory).strip())
        for _ in range(2):
            downloaded_sizes.append(asyncio.run(run_until_synchronized(cluster, invitation)))
            [path] = (state_directory / CACHE_DIRECTORY).iterdir()
            if is_file_damaged:
                path.write_bytes(path.read_bytes()[::-1])
    assert downloaded_sizes == [path.stat().st_size, path.stat().st_size * is_file_damaged]

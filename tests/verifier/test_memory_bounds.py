"""What keeps the memory of a large stage bounded."""

import asyncio
import gc
import weakref
from types import SimpleNamespace
from unittest import mock

import torch

from stagewise.protocol.records import AttemptId
from stagewise.protocol.status import RequestRollback, SetPaused
from stagewise.storage.footprint import MIN_LARGE_REPLICA_BYTES, UPLOAD_BUDGET_BYTES
from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.transport.disk import SystemDisk
from stagewise.verifier import hosting, stage
from stagewise.verifier.hosting import HostedStage
from stagewise.verifier.scheduling import replica_feed
from stagewise.verifier.scheduling.replica_download import ReplicaDownload
from stagewise.verifier.scheduling.upload_budget import UploadBudget
from tests.verifier.test_scheduling import create_harness


def test_only_the_oldest_attempt_exceeds_the_upload_budget():
    async def run_test():
        budget, attempts = UploadBudget(), [AttemptId(1, number, number) for number in range(3)]
        for attempt in attempts:
            budget.add_attempt(attempt)
        await budget.reserve_bytes(attempts[2], UPLOAD_BUDGET_BYTES, 0)
        requests = [asyncio.create_task(budget.reserve_bytes(item, 1, 0)) for item in attempts]
        for index, attempt in enumerate(attempts):
            await requests[index]
            assert not any(request.done() for request in requests[index + 1 :])
            budget.release_attempt(attempt)

    asyncio.run(run_test())


def test_later_attempt_leaves_room_for_the_uploads_of_an_older_one():
    async def run_test():
        budget, older, later = UploadBudget(), AttemptId(1, 0, 0), AttemptId(1, 1, 1)
        budget.add_attempt(older)
        budget.add_attempt(later)
        calls = (budget.reserve_bytes(later, UPLOAD_BUDGET_BYTES // 4, 3) for _ in range(3))
        requests = list(map(asyncio.create_task, calls))
        await asyncio.sleep(0)
        assert [request.done() for request in requests] == [True, False, False]
        budget.release_attempt(older)
        await asyncio.gather(*requests)

    asyncio.run(run_test())


def test_download_continues_from_the_disk_and_ends_if_its_file_is_lost(tmp_path):
    async def run_test():
        download = ReplicaDownload(SystemDisk(tmp_path), "hash", memoryview(b"0123456789"))
        download.move_to_disk(expiry=7)
        assert await download.read_range(0, 4) == b"0123"
        await download._write_task
        assert await download.read_range(8, 4) == b"89"
        (tmp_path / "blobs" / "7-hash").unlink()
        assert await download.read_range(4, 4) is None

    asyncio.run(run_test())


def test_commits_during_a_pause_retain_no_older_large_replica():
    references = []

    def create_state(version):
        references.append(weakref.ref(replica := torch.zeros(1)))
        return SimpleNamespace(version=version, replica_hash=str(version), replica=replica)

    async def count_retained_replicas():
        codec = mock.Mock(full_size=MIN_LARGE_REPLICA_BYTES, delta_size=1)
        feed = replica_feed.ReplicaFeed(mock.Mock(), codec, create_state(0), 4, lambda: 4)
        for version in range(1, 5):
            feed.publish_state(create_state(version), memoryview(b"x"))
        gc.collect()
        return sum(reference() is not None for reference in references)

    assert run_in_virtual_time(count_retained_replicas()) <= 2


def test_optimizer_of_a_large_stage_runs_alone_and_beside_one_replica(monkeypatch):
    run_optimizer, apply_gradient, stages, calls = (
        stage.Stage._run_optimizer,
        stage.apply_gradient,
        [],
        [],
    )

    def record_stage(caller, *arguments):
        stages.append(caller)
        return run_optimizer(caller, *arguments)

    def record_call(*arguments):
        calls.append((len(stages[-1].workers.feed._replicas), stages[-1]._optimizer_lock.locked()))
        return apply_gradient(*arguments)

    monkeypatch.setattr(replica_feed, "MIN_LARGE_REPLICA_BYTES", 0)
    monkeypatch.setattr(stage.Stage, "_run_optimizer", record_stage)
    monkeypatch.setattr(stage, "apply_gradient", record_call)
    overrides = "training.max_steps_in_flight=4", "training.overlap_ramp_steps=0"
    with create_harness(2, *overrides) as harness:
        harness.run_steps(8)
        harness.call_coordinator(SetPaused(is_paused=True))
        call_count = len(calls)
        harness.run_until(lambda: len(calls) >= call_count + 4)
        assert not harness.totals.refusal_causes
    assert set(calls) == {(1, True)}


def test_rollback_frees_a_large_stage_before_its_next_load(monkeypatch):
    unload_stage, load_replica = HostedStage._unload_stage, HostedStage._load_replica
    references, retained_states = {}, []

    def record_state(hosted):
        if hosted.stage:
            references[hosted] = weakref.ref(hosted.stage.state)
        unload_stage(hosted)

    def record_load(hosted, stored):
        retained_states.append(references[hosted]() is not None)
        return load_replica(hosted, stored)

    with create_harness(3) as harness:
        harness.run_steps(3)
        monkeypatch.setattr(hosting, "MIN_LARGE_REPLICA_BYTES", 0)
        monkeypatch.setattr(HostedStage, "_unload_stage", record_state)
        monkeypatch.setattr(HostedStage, "_load_replica", record_load)
        harness.call_coordinator(RequestRollback(0))
        harness.run_until(lambda: len(retained_states) == 2)
    assert retained_states == [False, False]

"""The stalls that a leader reports while its recent step times include an outage."""

import asyncio
from unittest import mock

import pytest

from stagewise.coordinator import leader
from stagewise.coordinator.attempt import Attempt
from stagewise.protocol.records import Placement
from stagewise.protocol.status import Stall
from stagewise.protocol.trusted import Prepare, StageReport
from stagewise.storage.blobs import BlobStore
from stagewise.verifier.stage import Stage
from tests.testing.harness_runs import create_harness
from tests.verifier.test_shared_outages import restart_workers_during_a_task
from tests.verifier.test_worker_sessions import run_for_seconds, wait_forever


@pytest.mark.parametrize("allowed_seconds", [1, 40])
def test_ledger_stall_is_reported_after_an_outage(monkeypatch, allowed_seconds):
    async def find_stalls():
        node = mock.Mock(_refusal=None, _add_shortages=list, _find_unready_stages=list)
        node._window.oldest.start_time = asyncio.get_running_loop().time() - 30
        node._ledger.stall_cause = "etcd is unreachable"
        return leader.Leader.find_stalls(node)

    monkeypatch.setattr(leader, "estimate_max_attempt_seconds", lambda steps: allowed_seconds)
    assert asyncio.run(find_stalls()) == [Stall(None, "etcd is unreachable")]


def create_overlapped_harness():
    depth = ("training.max_steps_in_flight=8", "training.overlap_ramp_steps=0")
    return create_harness("local.workers_per_stage=3", "training.microbatch_count=8", *depth)


def delay_next_commit(harness, seconds):
    """Run until the attempts that were open during the delay have committed."""
    commit_step, step_count = Attempt._commit_step, harness.totals.step_count

    async def commit_after_delay(attempt, commit, reports):
        if commit.attempt.step == step_count + 1:
            await asyncio.sleep(seconds)
        await commit_step(attempt, commit, reports)

    with mock.patch.object(Attempt, "_commit_step", commit_after_delay):
        harness.run_steps(step_count + 9)


def test_outages_change_neither_the_step_time_nor_the_stall_timeout(monkeypatch):
    with create_overlapped_harness() as harness:
        harness.run_steps(40)
        expected_seconds = harness.get_status().step_seconds
        for _ in range(2):
            delay_next_commit(harness, 60)
        step_seconds = harness.get_status().step_seconds
        monkeypatch.setattr(Stage, "reduce_gradients", wait_forever)
        run_for_seconds(harness, 30)
        state = harness.get_status().state
    assert (state, step_seconds < 2 * expected_seconds) == ("stalled", True)


def test_spacing_of_attempts_ends_when_none_is_open(monkeypatch):
    monkeypatch.setattr(leader, "estimate_min_attempt_seconds", lambda steps: 3600)
    with create_overlapped_harness() as harness:
        harness.run_steps(3)
    assert harness.totals.step_count >= 3


def test_overdue_attempt_is_no_stall_while_steps_commit(monkeypatch):
    reduce_gradients = Stage.reduce_gradients

    async def reduce_after_delay(*arguments):
        await asyncio.sleep(4)
        return await reduce_gradients(*arguments)

    with create_overlapped_harness() as harness:
        harness.run_steps(40)
        monkeypatch.setattr(Stage, "reduce_gradients", reduce_after_delay)
        for _ in range(20):
            run_for_seconds(harness, 2)
            assert harness.get_status().state == "training"


def test_slow_storage_on_a_single_verifier_names_that_verifier():
    async def find_stall():
        attempt = mock.Mock(_phase_start_time=asyncio.get_running_loop().time() - 30)
        attempt._ledger.state.recent_steps = []
        attempt._caller.pending_requests = {0: mock.Mock(spec=Prepare)}
        attempt._placements = [Placement("verifier-0", None)]
        return Attempt.find_stall(attempt, [StageReport(None, [], is_store_overdue=True)])

    assert asyncio.run(find_stall()).cause.startswith("the step is not stored on verifier-0 after")


@pytest.mark.parametrize("role", ["owner", "backup"])
def test_slow_storage_names_the_verifier_whose_disk_is_slow(monkeypatch, role):
    write_blobs = BlobStore._write_blobs

    async def write_after_delay(store, blobs):
        if store._name == slow_name and blobs:
            await asyncio.sleep(18)
        await write_blobs(store, blobs)

    with create_overlapped_harness() as harness:
        harness.run_steps(5)
        slow_name = getattr(harness.get_status().stages[0], role)
        monkeypatch.setattr(BlobStore, "_write_blobs", write_after_delay)
        run_for_seconds(harness, 12)
        (cause,) = [item.cause for item in harness.get_status().stalls if item.stage_index == 0]
        assert "not stored" in cause and slow_name in cause


def test_slow_optimizer_in_the_first_step_is_no_stall(monkeypatch):
    prepare_step, started = Stage.prepare_step, []

    async def prepare_after_delay(*arguments):
        started.append(True)
        await asyncio.sleep(30)
        return await prepare_step(*arguments)

    monkeypatch.setattr(Stage, "prepare_step", prepare_after_delay)
    with create_overlapped_harness() as harness:
        harness.run_until(lambda: started)
        run_for_seconds(harness, 25)
        assert (harness.totals.step_count, harness.get_status().stalls) == (0, ())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a refusal counts until a commit")
def test_cause_of_a_refusal_ends_when_the_workers_return(monkeypatch):
    reduce_gradients, reducing_stages = Stage.reduce_gradients, []

    async def reduce_after_delay(stage, *arguments):
        reducing_stages.append(stage)
        await asyncio.sleep(3)
        return await reduce_gradients(stage, *arguments)

    with create_harness("local.workers_per_stage=3", "training.max_steps_in_flight=1") as harness:
        harness.run_steps(2)
        restart_workers_during_a_task(harness)
        monkeypatch.setattr(Stage, "reduce_gradients", reduce_after_delay)
        harness.run_until(lambda: reducing_stages)
        run_for_seconds(harness, 2)
        causes = [stall.cause for stall in harness.get_status().stalls]
    assert not [cause for cause in causes if "worker" in cause or "members" in cause]

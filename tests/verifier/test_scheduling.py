"""Slow, silent and failing workers beside the production verifier. All times are virtual."""

import asyncio
from itertools import pairwise

import pytest

from stagewise.protocol.base import RequestError
from stagewise.protocol.status import DIVERGENCE_PREFIX
from stagewise.protocol.worker import Backward, Forward, Upload
from stagewise.testing.harness.options import create_settings
from stagewise.testing.harness.run import Harness
from stagewise.testing.harness.scenario import Scenario
from stagewise.testing.simulator.loop import get_current_process
from stagewise.transport.link import LinkProfile
from stagewise.verifier.attempt.uploads import REDO_WORKER_COUNT
from stagewise.verifier.audits.probes import Probes
from stagewise.verifier.scheduling.pool import WorkerPool
from stagewise.verifier.scheduling.selection import FAIRNESS_PERIOD_ATTEMPTS
from stagewise.verifier.stage import Stage
from stagewise.worker.engine import Engine
from tests.testing.harness_runs import disable_final_strikes, observe_probes

SMALL_RUN = [
    *("model.stage_count=2", "model.layer_count=2", "training.microbatch_count=16"),
    "local.emulate_links=false",
]


def create_harness(worker_count, *overrides):
    overrides = [*SMALL_RUN, f"local.workers_per_stage={worker_count}", *overrides]
    harness = Harness(*create_settings("micro", 0, overrides, Scenario()))
    for worker in harness.cluster.workers:
        worker.link.profile = LinkProfile(1e9, 1e9, 0.02)
    return harness


def measure_commit_intervals(harness, is_done):
    times = [harness.virtual_seconds]
    while not is_done(len(times) - 1):
        assert harness.run_attempt(), harness.totals.refusal_causes
        times.append(harness.virtual_seconds)
    return [later - earlier for earlier, later in pairwise(times)]


@pytest.mark.parametrize("download_mbit", [1, 2])
def test_newcomers_on_slow_downlinks_delay_no_step(download_mbit):
    with create_harness(2, "model.hidden_size=64", "model.intermediate_size=176") as harness:
        harness.run_steps(5)
        usual = measure_commit_intervals(harness, lambda step_count: step_count == 20)
        for _ in range(5):
            harness.cluster.add_worker(1)
            harness.cluster.workers[-1].link.profile = LinkProfile(1e9, 1e6 * download_mbit, 0.02)
        end_time = harness.virtual_seconds + 4 + 5 / download_mbit
        intervals = measure_commit_intervals(harness, lambda _: harness.virtual_seconds > end_time)
        assert len(harness.totals.state.workers) == 9
    assert max(intervals) < 2 * max(usual)
    assert sum(intervals[-20:]) < 1.25 * sum(usual)


def test_worker_that_is_silent_before_its_upload_costs_one_deadline(monkeypatch):
    execute_batch = Engine.execute_batch

    def pause_at_upload(engine, batch):
        if isinstance(batch[0], Upload) and get_current_process() is process:
            process.is_paused = True
        return execute_batch(engine, batch)

    with create_harness(4) as harness:
        harness.run_steps(5)
        process = harness.cluster.workers[0].machine.process
        monkeypatch.setattr(Engine, "execute_batch", pause_at_upload)
        intervals = measure_commit_intervals(harness, lambda step_count: step_count == 8)
        assert process.is_paused
    assert sum(intervals) < 3
    assert harness.totals.committed_by_kind.total() == harness.totals.planned_count


def test_only_the_first_failed_uploads_are_split_among_several_peers(monkeypatch):
    execute_batch, upload_failures = Engine.execute_batch, []

    def fail_uploads(engine, batch):
        if isinstance(batch[0], Upload) and engine.codecs.layout.is_first:
            upload_failures.append(len(upload_failures) < 4)
            if upload_failures[-1]:
                raise RequestError("task_error", "no upload")
        return execute_batch(engine, batch)

    monkeypatch.setattr(Engine, "execute_batch", fail_uploads)
    with create_harness(10, "training.microbatch_count=40", "training.step_count=1") as harness:
        harness.run_steps(1)
    assert harness.totals.committed_by_kind.total() == 40
    assert 10 + 4 <= len(upload_failures) < 10 + 4 * REDO_WORKER_COUNT


def test_probe_ends_with_its_stage(monkeypatch):
    tasks = []

    async def wait_forever(*arguments):
        tasks.append(asyncio.current_task())
        await asyncio.Event().wait()

    monkeypatch.setattr(Probes, "_test_worker", wait_forever)
    with create_harness(4) as harness:
        harness.add_attacks(["withhold,stage=0"])
        harness.run_until(lambda: tasks)
        monkeypatch.setattr(Stage, "follow_ledger", lambda stage, ledger: False)
        harness.run_until(tasks[0].cancelled)


def test_reloading_a_stage_gives_its_workers_no_failure(monkeypatch):
    stages, follow_ledger = {}, Stage.follow_ledger

    def reload_first_stages(stage, ledger):
        index = stages.setdefault(stage, len(stages))
        return (index >= 2 or ledger.attempt_count < 3) and follow_ledger(stage, ledger)

    monkeypatch.setattr(Stage, "follow_ledger", reload_first_stages)
    with create_harness(3) as harness:
        harness.run_steps(8)
        assert [stage.workers.pool.detector.state.records for stage in list(stages)[2:]] == [{}, {}]


@pytest.mark.parametrize("attack", ["noise", "non_finite"])
def test_suspect_that_is_the_only_auditor_cannot_feign_a_divergence(monkeypatch, attack):
    disable_final_strikes(monkeypatch)
    with create_harness(3) as harness:
        harness.add_attacks([f"{attack},stage=1,target=input_gradient"])
        harness.run_steps(1)
        workers = harness.cluster.list_workers(1)
        next(worker for worker in workers if not worker.record.attack).machine.kill_process()
        totals = harness.totals
        harness.run_until(lambda: totals.state.evictions or totals.attempt_count > 10)
    assert not any(record.is_false_eviction for record in harness.get_worker_records())
    assert totals.refusal_causes
    assert not [cause for cause in totals.refusal_causes if DIVERGENCE_PREFIX in cause]


def test_backoff_applies_again_after_all_workers_of_a_stage_have_failed(monkeypatch):
    begin_attempt, pools = WorkerPool.begin_attempt, set()

    def record_pool(pool):
        pools.add(pool)
        return begin_attempt(pool)

    monkeypatch.setattr(WorkerPool, "begin_attempt", record_pool)
    with create_harness(4, "scheduling.participation=1") as harness:
        harness.run_steps(2)
        for pool in pools:
            for worker_id in pool.links:
                pool.add_failure(worker_id)
        harness.run_steps(12)
        for pool in pools:
            assert len(pool.selector.select_reliable_links(list(pool.links.values()))) == 4
            pool.add_failure(min(pool.links))
        harness.run_steps(16)
        assert not any(min(pool.links) in pool.selection.links for pool in pools)


def test_burst_of_commits_refuses_no_attempt(monkeypatch):
    """The deltas of the burst queue up at every worker, so none of them lags behind its peers."""
    prepare_step = Stage.prepare_step

    async def delay_one_step(stage, request, ledger):
        await asyncio.sleep(3 * (request.attempt.number == 8))
        return await prepare_step(stage, request, ledger)

    monkeypatch.setattr(Stage, "prepare_step", delay_one_step)
    with create_harness(4, "training.overlap_ramp_steps=0") as harness:
        for worker in harness.cluster.workers:
            worker.link.profile = LinkProfile(1e9, 1e9, 0.1)
        harness.run_steps(18)
    assert not harness.totals.refusal_causes


def delay_replies(harness, worker, request_types, seconds):
    def delay_reply(request):
        if isinstance(request, request_types):
            harness.cluster._network.delay_uplink(worker.record.name, seconds)

    worker.link.on_request = delay_reply


def test_p9_late_probes_give_no_failure(monkeypatch):
    """Once it is measured, the worker gets no admitted work and no audits, so no step waits."""
    failed_ids, probed_ids = [], []

    def record_failure(pool, worker_id):
        is_selected = any(worker_id in active.selection.links for active in pool._attempts)
        assert is_selected, "only admitted work may give a failure"
        failed_ids.append(worker_id)

    monkeypatch.setattr(WorkerPool, "add_failure", record_failure)
    observe_probes(monkeypatch, lambda link, number: probed_ids.append(link.worker_id))
    with create_harness(4) as harness:
        worker = harness.cluster.list_workers(0)[0]
        worker.link.profile = LinkProfile(1e6, 2e6, 0.02)
        delay_replies(harness, worker, Upload, 1.0)
        harness.run_steps(20)
        worker_id = harness.totals.state.get_invitation_workers()[worker.record.name]
        initial_count = harness.totals.state.committed_step_counts[worker_id]
        assert set(failed_ids) <= {worker_id}
        failed_ids.clear()
        harness.run_steps(100)
        harness.run_until(lambda: probed_ids.count(worker_id) >= 5)
        assert harness.totals.state.committed_step_counts[worker_id] == initial_count
        assert not failed_ids


@pytest.mark.parametrize("seconds", [0.1, pytest.param(0.5, id="slowest_device")])
def test_p5_worker_with_a_slow_device_contributes_in_a_period(seconds):
    with create_harness(4) as harness:
        worker = harness.cluster.list_workers(0)[0]
        delay_replies(harness, worker, Forward | Backward | Upload, seconds)
        harness.run_steps(FAIRNESS_PERIOD_ATTEMPTS + 4)
        worker_id = harness.totals.state.get_invitation_workers()[worker.record.name]
        assert harness.totals.state.committed_step_counts[worker_id]

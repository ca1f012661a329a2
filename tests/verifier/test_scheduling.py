"""Slow, silent and failing workers beside the production verifier. All times are virtual."""

import asyncio
from itertools import pairwise

import pytest

from stagewise.detection.detector import StageDetector
from stagewise.detection.eviction_policy import (
    BACKOFF_ATTEMPTS,
    WorkerRecord,
    add_failure,
    pass_shadow_share,
)
from stagewise.protocol.base import RequestError
from stagewise.protocol.records import AttemptId
from stagewise.protocol.status import DIVERGENCE_PREFIX
from stagewise.protocol.worker import Backward, ChallengeUpload, Forward, Upload
from stagewise.testing.harness.options import create_settings
from stagewise.testing.harness.run import Harness
from stagewise.testing.harness.scenario import Scenario
from stagewise.testing.simulator.loop import get_current_process
from stagewise.transport.link import LinkProfile
from stagewise.verifier.attempt.reduction import REDO_WORKER_COUNT
from stagewise.verifier.attempt.shadow_shares import ShadowShares
from stagewise.verifier.scheduling.pool import FAIRNESS_PERIOD_ATTEMPTS, WorkerPool
from stagewise.verifier.stage import Stage
from stagewise.worker.engine import Engine
from tests.verifier.test_pool import OpenPool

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


def test_worker_that_is_silent_after_its_upload_costs_one_deadline(monkeypatch):
    execute_batch = Engine.execute_batch

    def pause_at_challenge(engine, batch):
        if isinstance(batch[0], ChallengeUpload) and get_current_process() is process:
            process.is_paused = True
        return execute_batch(engine, batch)

    with create_harness(4) as harness:
        harness.run_steps(5)
        process = harness.cluster.workers[0].machine.process
        monkeypatch.setattr(Engine, "execute_batch", pause_at_challenge)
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


def test_shadow_share_ends_with_its_stage(monkeypatch):
    tasks = []

    async def wait_forever(shadow_shares, link):
        tasks.append(asyncio.current_task())
        await asyncio.Event().wait()

    monkeypatch.setattr(ShadowShares, "run_share", wait_forever)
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
def test_suspect_that_is_the_only_auditor_cannot_feign_a_divergence(attack):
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
                pool.detector.add_failure(worker_id)
        harness.run_steps(12)
        for pool in pools:
            assert len(pool.select_reliable_links(list(pool.links.values()))) == 4
            pool.detector.add_failure(min(pool.links))
        harness.run_steps(16)
        assert not any(min(pool.links) in pool.selected for pool in pools)


def test_repeated_failures_lengthen_the_backoff_up_to_its_limit():
    record, backoffs = WorkerRecord(), []
    for _ in range(12):
        record = pass_shadow_share(add_failure(record, attempt_number=0))
        backoffs.append(record.backoff_end)
    assert backoffs == [*BACKOFF_ATTEMPTS, *[BACKOFF_ATTEMPTS[-1]] * 9]
    assert add_failure(record, 10**4).backoff_end == 10**4 + BACKOFF_ATTEMPTS[0]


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


def test_share_of_an_earlier_attempt_does_not_clear_a_violation():
    detector = OpenPool(worker_count=2).detector
    detector.attempt_number = 5
    detector.add_violation(0)
    for number, expected in ((4, {0: 5}), (6, {})):
        detector.confirm_share(0, AttemptId(1, number, number))
        assert detector.violation_attempts == expected


def delay_replies(harness, worker, request_types, seconds):
    def delay_reply(request):
        if isinstance(request, request_types):
            harness.cluster._network.delay_uplink(worker.record.name, seconds)

    worker.link.on_request = delay_reply


def test_p9_late_challenges_of_shadow_shares_give_no_failure(monkeypatch):
    """The slow downlink excludes the worker from admitted work and audits, so no step waits."""
    failed_ids, shadow_ids = [], []
    add_failure, run_share = StageDetector.add_failure, ShadowShares.run_share

    def record_failure(detector, worker_id):
        failed_ids.append(worker_id)
        add_failure(detector, worker_id)

    def record_share(shares, link):
        shadow_ids.append(link.worker_id)
        return run_share(shares, link)

    monkeypatch.setattr(StageDetector, "add_failure", record_failure)
    monkeypatch.setattr(ShadowShares, "run_share", record_share)
    with create_harness(4) as harness:
        worker = harness.cluster.list_workers(0)[0]
        worker.link.profile = LinkProfile(1e6, 2e6, 0.02)
        delay_replies(harness, worker, ChallengeUpload, 1.0)
        harness.run_steps(100)
        worker_id = harness.totals.state.get_invitation_workers()[worker.record.name]
        assert shadow_ids.count(worker_id) >= 5
        assert not harness.totals.state.committed_step_counts[worker_id]
        assert not failed_ids


@pytest.mark.parametrize("earlier_seconds", [0.0, 0.7])
def test_p9_late_shadow_challenge_charges_the_earlier_delays(earlier_seconds):
    """Steps wait `earlier_seconds`, less than `MIN_BUCKET_SECONDS`, before each late challenge."""
    pool = OpenPool(worker_count=4)
    pool.end_attempt(pool._attempts[0])
    link = pool.links[0]
    link.planned_uplink = 0.0

    async def miss_deadlines():
        with link.ignore_delays(is_busy=False):
            assert link.has_only_shadow_work
            for _ in range(100):
                link.delay_seconds += earlier_seconds
                pool.deadlines._replace_worker(link, 1.0 + link.delay_seconds, is_timeout=False)

    asyncio.run(miss_deadlines())
    assert bool(pool.detector.get_record(0).failures.value) == bool(earlier_seconds)


@pytest.mark.parametrize("seconds", [0.1, pytest.param(0.5, id="slowest_device")])
def test_p5_worker_with_a_slow_device_contributes_in_a_period(seconds):
    with create_harness(4) as harness:
        worker = harness.cluster.list_workers(0)[0]
        delay_replies(harness, worker, Forward | Backward | Upload | ChallengeUpload, seconds)
        harness.run_steps(FAIRNESS_PERIOD_ATTEMPTS + 4)
        worker_id = harness.totals.state.get_invitation_workers()[worker.record.name]
        assert harness.totals.state.committed_step_counts[worker_id]

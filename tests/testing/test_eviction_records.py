"""An eviction gives one record, and nothing that is committed after it relies on its worker."""

import asyncio

import pytest

from stagewise.coordinator.registry import WorkerRegistry
from stagewise.detection.worker_record import decode_record
from stagewise.detection.worker_states import MIN_STRIKE_INTERVAL_ATTEMPTS, Origin
from stagewise.protocol.records import AttemptId, Eviction, WorkerMove
from stagewise.protocol.status import EvictWorker, SetPaused
from stagewise.protocol.trusted import Direction
from stagewise.storage.ledger import Ledger
from stagewise.verifier.stage import Stage
from tests.testing.harness_runs import create_harness

SMALL_STAGES = (
    *("model.stage_count=2", "model.layer_count=2", "local.workers_per_stage=7"),
    *("training.microbatch_count=12", "training.overlap_ramp_steps=0"),
)


@pytest.fixture
def pools(monkeypatch):
    """By stage index, the worker pool of the last flow."""
    pools, run_flow = {}, Stage.run_flow

    def record_pool(stage, plan, *arguments):
        pools[plan.stage_index] = stage.workers.pool
        return run_flow(stage, plan, *arguments)

    monkeypatch.setattr(Stage, "run_flow", record_pool)
    return pools


def run_for_seconds(harness, seconds):
    end_time = harness.virtual_seconds + seconds
    harness.run_until(lambda: harness.virtual_seconds > end_time)


def add_independent_strike(pool, worker_id):
    count = len(pool.detector.get_record(worker_id).strike_attempts)
    number = count * MIN_STRIKE_INTERVAL_ATTEMPTS
    pool.strikes.add_strike(
        worker_id, Origin(AttemptId(1, number, number), count), "audit", "a test"
    )


def delay_commit(monkeypatch, on_delay, min_step=0):
    """Call `on_delay` with an attempt of stage 0 after its last round, and delay its commit."""
    prepare_step = Stage.prepare_step

    async def wait_and_prepare(stage, request, ledger):
        if request.stage_index == 0 and request.attempt.step >= min_step:
            monkeypatch.setattr(Stage, "prepare_step", prepare_step)
            on_delay(stage._get_open_attempt(request.attempt))
            await asyncio.sleep(1)
        return await prepare_step(stage, request, ledger)

    monkeypatch.setattr(Stage, "prepare_step", wait_and_prepare)


def test_concurrent_attempts_record_an_eviction_once(monkeypatch):
    append_record, evicted_ids = Ledger.append, []

    async def delay_evictions(ledger, record):
        if isinstance(record, Eviction):
            evicted_ids.extend(decision.worker_id for decision in record.decisions)
            await asyncio.sleep(2)
        await append_record(ledger, record)

    monkeypatch.setattr(Ledger, "append", delay_evictions)
    with create_harness(*SMALL_STAGES) as harness:
        harness.add_attacks(["zeros,stage=0"])
        harness.run_until(lambda: harness.totals.state.evictions)
    assert len(evicted_ids) == 1


def test_last_strike_during_a_pause_is_recorded_as_an_eviction(pools):
    with create_harness(*SMALL_STAGES) as harness:
        harness.run_steps(1)
        harness.call_coordinator(SetPaused(is_paused=True))
        run_for_seconds(harness, 5)
        worker_id = min(pools[0].links)
        while not pools[0].detector.is_evicted(worker_id):
            harness.run_until(lambda: add_independent_strike(pools[0], worker_id) is None)
            run_for_seconds(harness, 1)
        assert harness.totals.state.evictions.keys() == {worker_id}


def test_strike_of_a_worker_that_has_just_moved_reaches_its_new_stage(monkeypatch, pools):
    def plan_move(registry, config):
        is_moved = registry._ledger.state.workers[worker_id].stage_index == 1
        return () if is_moved else (WorkerMove(worker_id, 1, b""),)

    monkeypatch.setattr("stagewise.storage.record_rules._validate_rebalance", lambda *_: None)
    with create_harness(*SMALL_STAGES) as harness:
        harness.run_steps(1)
        worker_id = min(pools[0].links)
        monkeypatch.setattr(WorkerRegistry, "_plan_moves", plan_move)
        harness.run_until(lambda: worker_id not in pools[0].links)
        harness.run_until(lambda: add_independent_strike(pools[0], worker_id) is None)
        run_for_seconds(harness, 1)
        encoded = harness.totals.state.worker_records[worker_id]
        assert decode_record(encoded).evidence.detail == "a test"
        assert pools[1].detector.count_strikes(worker_id) == 1


def test_held_out_loss_of_an_evicted_auditor_is_measured_again(monkeypatch):
    attempts = []
    overrides = ["training.max_steps_in_flight=1", "training.min_admitted_fraction=0.1"]
    overrides += ["training.validation_interval_steps=3", "training.validation_sample_count=1"]
    with create_harness(*SMALL_STAGES, "local.emulate_links=false", *overrides) as harness:
        delay_commit(monkeypatch, attempts.append, min_step=3)
        harness.run_steps(3)
        harness.run_until(lambda: attempts)
        [work] = attempts[0].flow.held_out
        harness.call_coordinator(
            EvictWorker(min(work.results[Direction.FORWARD].reviews), "a test")
        )
        harness.run_until(lambda: harness.totals.attempt_count > 3)
        assert harness.totals.state.validations == []
        # The eviction refuses the attempt if the auditor also had admitted work.
        expected_step_count = harness.totals.step_count
        harness.run_steps(5)
    assert [item.step_count for item in harness.totals.state.validations] == [expected_step_count]


def test_automatic_eviction_after_the_last_round_refuses_no_attempt(monkeypatch, pools):
    def evict_auditor(attempt):
        for _ in range(3):
            add_independent_strike(pools[0], min(attempt.reduction.audited_counts))

    with create_harness(*SMALL_STAGES) as harness:
        delay_commit(monkeypatch, evict_auditor, min_step=3)
        harness.run_steps(10)
    assert len(harness.totals.state.evictions) == 1
    assert harness.totals.attempt_count == harness.totals.step_count


def test_evicted_suspect_completes_no_quorum(monkeypatch, pools):
    with create_harness(*SMALL_STAGES, "training.max_steps_in_flight=1") as harness:
        harness.run_steps(2)
        for worker in harness.cluster.list_workers(0)[3:]:
            worker.machine.kill_process()
        harness.run_steps(4)
        suspect_id, attempts = min(pools[0].links), []
        harness.run_until(lambda: add_independent_strike(pools[0], suspect_id) is None)
        harness.run_steps(5)
        delay_commit(monkeypatch, attempts.append)
        harness.run_until(lambda: attempts)
        assert suspect_id in attempts[0].reduction.audited_counts
        harness.call_coordinator(EvictWorker(suspect_id, "a test"))
        assert not harness.run_attempt()

"""What the failover of a verifier costs. All times are virtual."""

import asyncio

import pytest

from stagewise.codecs.replica import hash_weights
from stagewise.protocol.records import Assignment, Commit, Refusal
from stagewise.protocol.worker import WeightsChunk
from stagewise.storage.errors import BlobUnavailableError
from stagewise.verifier.durability import StageStorage
from stagewise.verifier.stage import Stage
from stagewise.worker.engine import Engine
from tests.verifier.test_scheduling import create_harness


def test_attempts_overlap_at_once_after_the_failover_of_a_verifier():
    overrides = "training.overlap_ramp_steps=0", "local.verifier_count=3"
    with create_harness(2, *overrides) as harness:
        harness.run_steps(10)
        records, add_record = [], harness.totals.add_record
        harness.totals.add_record = lambda record: (records.append(record), add_record(record))
        harness.cluster.verifiers[1].kill_process()
        harness.run_until(lambda: harness.totals.refusal_causes)
        del records[:]
        harness.run_steps(harness.totals.step_count + 4)
    assert [item.staleness for item in records if isinstance(item, Commit)][:3] == [0, 1, 2]


def test_workers_that_lack_the_last_delta_of_a_lost_verifier_download_no_weights(monkeypatch):
    execute_batch, requests = Engine.execute_batch, []

    def record_batch(engine, batch):
        requests.extend(batch)
        return execute_batch(engine, batch)

    with create_harness(2, "local.verifier_count=3") as harness:
        harness.run_steps(3)
        add_record = harness.totals.add_record

        def kill_at_commit(record):
            add_record(record)
            if isinstance(record, Commit) and harness.totals.step_count == 4:
                world = harness.cluster.world
                world.schedule(world.loop.now, harness.cluster.verifiers[1].kill_process)

        harness.totals.add_record = kill_at_commit
        monkeypatch.setattr(Engine, "execute_batch", record_batch)
        harness.run_steps(6)
        assert harness.totals.state.placements[1].owner != "verifier-1"
    assert requests and not any(isinstance(request, WeightsChunk) for request in requests)


def start_overlapped_run(*overrides):
    """Return a harness with four open attempts, and the list of its later records."""
    harness = create_harness(2, "training.overlap_ramp_steps=0", *overrides)
    harness.run_steps(10)
    records, add_record = [], harness.totals.add_record
    harness.totals.add_record = lambda record: (records.append(record), add_record(record))
    return harness, records


def test_stage_moves_and_attempts_open_while_refused_attempts_are_audited(monkeypatch):
    finish_audits, run_flow, overlaps = Stage.finish_audits, Stage.run_flow, []

    async def finish_slow_audits(stage, request):
        if request.attempt.number > first_number:
            await asyncio.sleep(20)
        return await finish_audits(stage, request)

    def record_flow(stage, plan, ledger, *arguments):
        if ledger.placements[1].owner != "verifier-1":
            overlaps.append(plan.attempt.number - ledger.attempt_count)
        return run_flow(stage, plan, ledger, *arguments)

    shape = "model.stage_count=3", "model.layer_count=3", "local.verifier_count=4"
    harness, records = start_overlapped_run(*shape)
    with harness:
        first_number = harness.totals.attempt_count
        monkeypatch.setattr(Stage, "finish_audits", finish_slow_audits)
        monkeypatch.setattr(Stage, "run_flow", record_flow)
        harness.cluster.verifiers[1].cut_power()
        harness.run_steps(harness.totals.step_count + 4)
    types = list(map(type, records))
    assert Refusal in types[types.index(Assignment) :]
    assert overlaps[0] > 0


def test_attempts_overlap_at_once_after_a_verifier_restarts_with_its_stage():
    harness, records = start_overlapped_run()
    with harness:
        harness.cluster.verifiers[1].kill_process()
        harness.cluster.verifiers[1].schedule_start(5)
        harness.run_until(lambda: harness.totals.refusal_causes)
        del records[:]
        harness.run_steps(harness.totals.step_count + 4)
    assert Assignment not in map(type, records)
    assert [item.staleness for item in records if isinstance(item, Commit)][:3] == [0, 1, 2]


@pytest.mark.parametrize("failure_count", [0, 3])
def test_first_attempt_overlaps_the_load_of_the_weights_and_moments(monkeypatch, failure_count):
    load_state, run_flow, events = StageStorage.load_state, Stage.run_flow, []

    async def load_slowly(storage, stored):
        await asyncio.sleep(10)
        if events.count("failure") < failure_count:
            events.append("failure")
            raise BlobUnavailableError("no copy is reachable")
        events.append("load")
        return await load_state(storage, stored)

    def record_flow(stage, plan, ledger, *arguments):
        if plan.stage_index == 1 and ledger.placements[1].owner != "verifier-1":
            events.append("flow")
        return run_flow(stage, plan, ledger, *arguments)

    harness, _ = start_overlapped_run("local.verifier_count=3", "compression.weights=int0.5")
    with harness:
        monkeypatch.setattr(StageStorage, "load_state", load_slowly)
        monkeypatch.setattr(Stage, "run_flow", record_flow)
        harness.cluster.verifiers[1].kill_process()
        harness.run_until(lambda: events)
        harness.run_steps(harness.totals.step_count + 4)
        weights = harness.rebuild_weights()[1]
        assert hash_weights(weights) == harness.totals.state.stages[1].weights_hash
    assert events[0] == "flow"
    # After a failed load, no attempt opens until the whole state is loaded.
    assert not failure_count or "flow" not in events[events.index("failure") : events.index("load")]

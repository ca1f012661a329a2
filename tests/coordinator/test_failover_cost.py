"""What the failover of a verifier costs. All times are virtual."""

from stagewise.protocol.records import Commit
from stagewise.protocol.worker import WeightsChunk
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

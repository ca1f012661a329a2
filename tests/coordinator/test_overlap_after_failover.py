"""Refusals empty the window of open attempts. All times are virtual."""

from stagewise.protocol.records import Commit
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

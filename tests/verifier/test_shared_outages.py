"""An open bug after an outage of all workers. All times are virtual."""

import pytest

from stagewise.detection import worker_states
from stagewise.protocol.worker import Forward
from tests.verifier.test_scheduling import create_harness
from tests.verifier.test_worker_sessions import run_for_seconds


def restart_workers_during_a_task(harness):
    requests = []
    for worker in harness.cluster.workers:
        worker.link.on_request = requests.append
    harness.run_until(lambda: requests and isinstance(requests[-1], Forward))
    for worker in harness.cluster.workers:
        worker.machine.kill_process()
    run_for_seconds(harness, 1)
    for worker in harness.cluster.workers:
        worker.machine.start_process()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each disconnection is a failure")
def test_repeated_outage_of_all_workers_gives_no_long_backoff(monkeypatch):
    start_backoff, lengths = worker_states._start_backoff, [0]

    def record_backoff(*arguments):
        lengths.append((record := start_backoff(*arguments)).backoff_length)
        return record

    monkeypatch.setattr(worker_states, "_start_backoff", record_backoff)
    with create_harness(4) as harness:
        for _ in range(3):
            harness.run_steps(6)
            restart_workers_during_a_task(harness)
        harness.run_steps(2)
    assert max(lengths) <= worker_states.MIN_BACKOFF_ATTEMPTS

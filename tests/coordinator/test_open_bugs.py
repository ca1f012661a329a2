"""Open bugs of the run's status. All times are virtual."""

import pytest
from msgspec.structs import replace

from stagewise.coordinator.attempt import Attempt
from stagewise.coordinator.public_text import create_public_status
from stagewise.protocol.records import OPERATOR_CHECK
from stagewise.testing.harness import cluster
from stagewise.transport.invitation import create_invitation
from tests.coordinator.test_public_text import CLUSTER
from tests.dashboard.statuses import EVIDENCE, create_status
from tests.testing import harness_runs
from tests.testing.test_attendance import ONE_STAGE
from tests.testing.test_collusion import kill_workers
from tests.verifier.test_scheduling import create_harness
from tests.verifier.test_worker_sessions import run_for_seconds, wait_forever


def mark_open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_open_bug("the required count ignores trusted workers")
def test_stage_that_commits_with_a_trusted_worker_reports_no_higher_need(monkeypatch):
    def create_trusted_invitation(*arguments):
        return create_invitation(*arguments, int(arguments[-1] == "worker-0-0"))

    monkeypatch.setattr(cluster, "create_invitation", create_trusted_invitation)
    with harness_runs.create_harness(*ONE_STAGE, "local.workers_per_stage=2") as harness:
        harness.run_steps(2)
        kill_workers(harness.cluster.workers[1:])
        harness.run_steps(20)
        assert not any("needs 2 to commit" in text for text in harness.get_status().warnings)


@mark_open_bug("private words are recognized by a pattern")
def test_ordinary_words_of_an_eviction_reason_stay_visible():
    status, reason = create_status(), "GPU and/or driver, e.g. on 9/1"
    evidence = replace(EVIDENCE, check=OPERATOR_CHECK, detail=reason)
    status = replace(status, workers=(replace(status.workers[0], evidence=evidence),))
    (worker,) = create_public_status(status, CLUSTER).workers
    assert worker.evidence.detail == reason


@mark_open_bug("the cause of the last refusal stays until the next commit")
def test_restarted_verifier_is_not_reported_as_unreachable(monkeypatch):
    with create_harness(3) as harness:
        harness.run_steps(4)
        machine = harness.cluster.verifiers[1]
        machine.kill_process()
        run_for_seconds(harness, 1)
        monkeypatch.setattr(Attempt, "_commit_step", wait_forever)
        machine.start_process()
        run_for_seconds(harness, 15)
        if harness.get_status().stages[1].live_worker_count != 3:
            pytest.fail("the restarted verifier does not serve its 3 workers")
        assert not any("unreachable" in stall.cause for stall in harness.get_status().stalls)

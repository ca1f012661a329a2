"""The status names the present cause. All times are virtual."""

from stagewise.coordinator.attempt import Attempt
from stagewise.coordinator.stage_caller import AttemptRefusedError
from stagewise.testing.harness import cluster
from stagewise.transport.invitation import create_invitation
from tests.testing import harness_runs
from tests.testing.test_attendance import ONE_STAGE
from tests.testing.test_collusion import kill_workers
from tests.verifier.test_scheduling import create_harness
from tests.verifier.test_worker_sessions import run_for_seconds, wait_forever


def test_stage_that_commits_with_a_trusted_worker_reports_no_higher_need(monkeypatch):
    def create_trusted_invitation(*arguments):
        return create_invitation(*arguments, int(arguments[-1] == "worker-0-0"))

    monkeypatch.setattr(cluster, "create_invitation", create_trusted_invitation)
    with harness_runs.create_harness(*ONE_STAGE, "local.workers_per_stage=2") as harness:
        harness.run_steps(2)
        kill_workers(harness.cluster.workers[1:])
        harness.run_steps(20)
        (warning,) = harness.get_status().warnings
        assert warning.endswith(
            "1 of 2 workers online, and relies on a trusted worker until it has 2"
        )


def test_restarted_verifier_is_not_reported_as_unreachable(monkeypatch):
    with create_harness(3) as harness:
        harness.run_steps(4)
        machine = harness.cluster.verifiers[1]
        machine.kill_process()
        run_for_seconds(harness, 1)
        monkeypatch.setattr(Attempt, "_commit_step", wait_forever)
        machine.start_process()
        run_for_seconds(harness, 15)
        assert harness.get_status().stages[1].live_worker_count == 3
        assert not any("unreachable" in stall.cause for stall in harness.get_status().stalls)


def test_overdue_attempt_replaces_the_cause_of_the_last_refusal(monkeypatch):
    async def refuse_once(*_):
        monkeypatch.setattr(Attempt, "_commit_step", wait_forever)
        raise AttemptRefusedError(1, "an earlier cause")

    with create_harness(3) as harness:
        harness.run_steps(4)
        monkeypatch.setattr(Attempt, "_commit_step", refuse_once)
        run_for_seconds(harness, 5)
        assert [stall.cause for stall in harness.get_status().stalls] == ["an earlier cause"]
        run_for_seconds(harness, 20)
        (stall,) = harness.get_status().stalls
        assert stall.cause.startswith("the oldest attempt has been open")

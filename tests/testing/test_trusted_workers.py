"""A trusted worker confirms results while its stage lacks a quorum."""

import contextlib

import pytest

from stagewise.adversaries.specification import parse_attack_spec
from stagewise.detection.quorum import Quorum
from stagewise.detection.votes import Decision, Vote
from stagewise.testing.harness import cluster
from stagewise.testing.harness.run import StallError
from stagewise.transport.invitation import create_invitation
from tests.testing.harness_runs import create_harness
from tests.testing.test_attendance import ONE_STAGE
from tests.testing.test_collusion import (
    assert_commits,
    assert_no_damage,
    assert_stalled,
    kill_workers,
)

FORGERY = parse_attack_spec("upload_poisoning,size=0.005,reviewer=confirm")


@pytest.fixture(autouse=True)
def trust_first_worker(monkeypatch):
    def create_trusted_invitation(*arguments):
        return create_invitation(*arguments, int(arguments[-1] == "worker-0-0"))

    monkeypatch.setattr(cluster, "create_invitation", create_trusted_invitation)


@pytest.mark.parametrize(
    ("digests", "fields", "is_confirmed"),
    [
        ({1: b"a", 0: b"a"}, {}, True),
        ({1: b"a", 2: b"a"}, {"has_own_repetition": True}, False),
        ({1: b"a", 0: b"b"}, {}, False),
        ({0: b"a", 1: b"a", 2: b"b"}, {}, False),
        ({1: b"a", 0: b"a"}, {"is_violation": True}, False),
        ({0: b"a"}, {}, False),
        ({0: b"a"}, {"has_own_repetition": True}, True),
    ],
)
def test_trust_needs_a_repetition_and_overrules_nothing(digests, fields, is_confirmed):
    quorum = Quorum(3, 2, 1, trusted_ids=frozenset([0]))
    vote = Vote(next(iter(digests)), digests, 0, quorum, **fields)
    assert vote.decide_claim() == Decision(is_confirmed)


@pytest.mark.parametrize("audit_fraction", [0, 1])
def test_colluders_beside_a_trusted_worker_commit_nothing_and_get_no_strike(audit_fraction):
    overrides = "local.workers_per_stage=9", f"verification.audit_fraction={audit_fraction}"
    with create_harness(*ONE_STAGE, *overrides) as harness:
        harness.run_steps(2)
        kill_workers(harness.cluster.workers[3:])
        assert_commits(harness, step_count=8)
        assert harness.totals.state.voters[0].are_trusted
        exchange = {}
        for worker in (colluders := harness.cluster.workers[1:3]):
            worker.start_attack(FORGERY, exchange)
        with contextlib.suppress(StallError):
            harness.run_steps(20, max_refusal_count=10)
        assert all(worker.record.first_attack_step for worker in colluders)
        assert not harness.totals.state.worker_records
        assert_no_damage(harness)


def test_strike_suspends_the_trust():
    with create_harness(*ONE_STAGE, "local.workers_per_stage=6") as harness:
        harness.run_steps(2)
        trusted_worker, *others = harness.cluster.workers
        trusted_worker.alter_results(parse_attack_spec("jitter,size=0.01"))
        harness.run_until(lambda: harness.totals.state.worker_records)
        trusted_worker.restore_results()
        assert_commits(harness, step_count=6)
        kill_workers(others)
        assert_stalled(harness, "1 of 6 members are live")

"""An interrupted change is either withdrawn, or listed by `status` until it is decided."""

import json
import signal
import socket
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest

from stagewise.deployment.control import NoLeaderError, call_leader
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.base import Done
from stagewise.protocol.status import (
    AddVerifiers,
    Applied,
    EvictWorker,
    RequestRollback,
    VerifiersAdded,
)
from tests.cluster import invoke_command
from tests.deployment.machines import Machines
from tests.etcd import etcd_cluster  # noqa: F401

PENDING_ROLLBACK = "a rollback to 0 committed steps"


@pytest.fixture
def machines(tmp_path, etcd_cluster):  # noqa: F811
    """A paused run with at least two committed steps."""
    setting = f"cluster.etcd_endpoints={json.dumps(etcd_cluster.endpoints[:1])}"
    with Machines(tmp_path, 2, setting) as machines:
        machines.start_run()
        machines.start_worker("worker", machines.create_invitation())
        machines.wait_for_more_steps(2)
        machines.pause_run()
        machines.callback(etcd_cluster.start)
        yield machines


def change_space_alarm(endpoint, action):
    """While the alarm is active, etcd answers reads and refuses writes."""
    body = json.dumps({"action": action, "memberID": 1, "alarm": "NOSPACE"}).encode()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    opener.open(f"{endpoint}/v3/maintenance/alarm", body, timeout=60).close()


def abandon_rollback(machines):
    """The timeout closes the connection, as Ctrl-C does."""
    with pytest.raises(NoLeaderError, match="may still take effect"):
        call_leader(RunDirectory(machines.operator), RequestRollback(0), Applied, 5)


def test_rollback_that_is_interrupted_while_etcd_is_down_is_withdrawn(machines, etcd_cluster):  # noqa: F811
    step_count = machines.get_status()["committed_step_count"]
    etcd_cluster.kill_member(0)
    abandon_rollback(machines)
    stalled_status = machines.get_status()
    etcd_cluster.start()
    invoke_command("configure", machines.operator, "--set=training.max_sample_retries=5")
    assert machines.get_status()["committed_step_count"] == step_count
    assert "the ledger cannot confirm records" in str(stalled_status["warnings"])
    assert not stalled_status["pending_changes"]


def test_status_lists_an_appended_rollback_until_it_is_confirmed(machines, etcd_cluster):  # noqa: F811
    change_space_alarm(etcd_cluster.endpoints[0], "ACTIVATE")
    machines.callback(change_space_alarm, etcd_cluster.endpoints[0], "DEACTIVATE")
    abandon_rollback(machines)
    status = machines.wait_for_status(lambda status: status["pending_changes"])
    assert (status["state"], status["pending_changes"]) == ("paused", [PENDING_ROLLBACK])
    for command in ("status", "rollback"):
        assert PENDING_ROLLBACK in invoke_command(command, machines.operator)
    machines.kill_nodes("coordinator-0")
    # The verifiers' copies may already decide the record.
    status = machines.get_status()
    assert status["pending_changes"] == [PENDING_ROLLBACK] or not status["committed_step_count"]
    machines.start_nodes("coordinator-0")
    status = machines.wait_for_status(lambda status: status["state"] == "stalled")
    assert status["pending_changes"] == [PENDING_ROLLBACK] or not status["committed_step_count"]
    change_space_alarm(etcd_cluster.endpoints[0], "DEACTIVATE")
    status = machines.wait_for_status(lambda status: status["leader_unix_time"])
    assert (status["committed_step_count"], status["pending_changes"]) == (0, [])


def test_status_lists_an_eviction_that_waits_for_a_stalled_commit(machines, etcd_cluster):  # noqa: F811
    invoke_command("resume", machines.operator)
    machines.wait_for_more_steps(2)
    etcd_cluster.kill_member(0)
    machines.wait_for_status(lambda status: status["state"] == "stalled")
    with pytest.raises(NoLeaderError, match="may still take effect"):
        call_leader(RunDirectory(machines.operator), EvictWorker(0, "a reason"), Done, 5)
    assert machines.get_status()["pending_changes"] == ["the eviction of worker 0"]
    etcd_cluster.start()
    status = machines.wait_for_status(lambda status: not status["pending_changes"])
    assert status["workers"][0]["state"] == "evicted"


def list_changes_during_request(machines, request, reply_type):
    """Return the first nonempty `pending_changes`, or none if `request` ends before that."""
    with ThreadPoolExecutor() as executor:
        call = executor.submit(
            call_leader, RunDirectory(machines.operator), request, reply_type, 15
        )
        status = machines.wait_for_status(lambda status: status["pending_changes"] or call.done())
    return status["pending_changes"]


def test_status_lists_requests_that_wait_for_a_verifier(tmp_path):
    with (
        Machines(tmp_path, 3, "cluster.failover_seconds=30") as machines,
        socket.create_server(("127.0.0.1", 0)) as silent_listener,
    ):
        machines.start_run()
        machines.start_worker("worker", machines.create_invitation())
        machines.wait_for_more_steps(2)
        machines.pause_run()
        owner = machines.get_status()["stages"][0]["owner"]
        machines.processes[owner].send_signal(signal.SIGSTOP)
        changes = list_changes_during_request(machines, RequestRollback(0), Applied)
        machines.processes[owner].send_signal(signal.SIGCONT)
        assert changes == [PENDING_ROLLBACK]
        machines.wait_for_status(lambda status: not status["pending_changes"])
        address = f"127.0.0.1:{silent_listener.getsockname()[1]}"
        addition = AddVerifiers((*machines.verifier_addresses, address))
        changes = list_changes_during_request(machines, addition, VerifiersAdded)
        assert changes == ["the addition of verifiers"]

"""After a restart of all nodes, a deployment waits for a receipt. Real processes."""

import json
import shutil

import pytest

from stagewise.deployment.control import request_change
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.resources import reserve_addresses
from stagewise.protocol.status import AddVerifiers, VerifiersAdded
from stagewise.storage.completeness import MISSING_EVIDENCE_PREFIX
from tests.cluster import invoke_command
from tests.deployment.machines import Machines, is_running, wait_until


@pytest.fixture
def machines(tmp_path):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["settings"])
        yield machines


def get_bundle_status(machines):
    """A bundle has no receipt."""
    return json.loads(invoke_command("status", machines.root / "coordinator-0", "--json"))


def restart_nodes(machines):
    machines.kill_nodes(*machines.processes)
    machines.start_nodes()
    wait_until(lambda: MISSING_EVIDENCE_PREFIX in str(get_bundle_status(machines)["stalls"]))
    status = get_bundle_status(machines)
    assert not status["is_current"]
    return status


def test_returning_worker_continues_the_run_without_the_operator(machines):
    machines.start_worker("worker", invitation := machines.create_invitation())
    machines.wait_for_more_steps(1)
    receipt_file = machines.root / "worker/receipt"
    wait_until(lambda: receipt_file.exists() and receipt_file.read_text())
    step_count = restart_nodes(machines)["committed_step_count"]
    arguments = "export", machines.root / "coordinator-0", "-o", machines.root / "model"
    assert MISSING_EVIDENCE_PREFIX in invoke_command(*arguments, expected_status=1)
    machines.start_worker("worker", invitation)
    wait_until(lambda: get_bundle_status(machines)["committed_step_count"] > step_count + 1)


def test_one_command_of_the_operator_continues_the_run_without_workers(machines):
    restart_nodes(machines)
    invoke_command("pause", machines.operator)
    assert get_bundle_status(machines)["state"] == "paused"
    restart_nodes(machines)
    bundle = machines.root / "coordinator-0"
    assert "--allow-outdated" in invoke_command("resume", bundle, expected_status=1)
    invoke_command("resume", bundle, "--allow-outdated")
    assert get_bundle_status(machines)["state"] != "paused"


def test_operators_receipt_includes_an_addition_of_verifiers(machines, tmp_path):
    machines.kill_nodes()
    for name in machines.names:
        shutil.copytree(tmp_path / name, tmp_path / "old" / name)
    machines.start_nodes()
    invoke_command("init", machines.operator, "--add-verifier", *reserve_addresses([], 1, machines))
    machines.replace_disk("verifier-1", machines.operator / "bundles/verifier-1")
    machines.start_nodes("verifier-1")
    wait_until(lambda: is_running(machines.operator, "verifier-1"))
    machines.wait_for_status(lambda status: status["leader_unix_time"])
    operator = RunDirectory(machines.operator)  # `configure` could also record settings.
    request_change(operator, AddVerifiers(operator.read_config().cluster.verifiers), VerifiersAdded)
    machines.kill_nodes(*machines.processes)
    for name in machines.names:
        machines.replace_disk(name, tmp_path / "old" / name)
    restart_nodes(machines)
    assert not machines.get_status()["is_current"]
    machines.wait_for_status(lambda status: "directory has proof" in str(status["stalls"]))

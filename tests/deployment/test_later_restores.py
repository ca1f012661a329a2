"""Restores that follow other restores or a newcomer's eviction, and trials of a backup."""

import shutil

import pytest

from stagewise.deployment.access.exclusions import BanUnion, Exclusions
from stagewise.deployment.access.provisioning import provision_run
from stagewise.deployment.configuration.launch_settings import lower_quorum, read_launch_settings
from stagewise.deployment.control import request_leader_state
from stagewise.deployment.ledger.quorum_read import open_ledger
from stagewise.deployment.ledger.reported_position import HISTORY_FILE_NAME
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.records import (
    CarriedEviction,
    Enrolment,
    Evidence,
    Genesis,
    Restore,
    WorkerIdentity,
)
from stagewise.storage.files import read_records, read_state
from stagewise.storage.ledger_state import LedgerState
from tests.cluster import create_config, invoke_command
from tests.deployment.machines import Machines, wait_until
from tests.deployment.test_restored_history import restore_deployment, start_worker
from tests.storage.records import write_ledger

RATE_KEY = "optimizer.learning_rate"


@pytest.fixture
def machines(tmp_path):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["settings"])
        invoke_command("backup", machines.operator, "-o", tmp_path / "first/backup")
        yield machines


def resume_from_backup(machines, name):
    restore_deployment(machines, machines.root / name / "backup")
    machines.wait_for_status(lambda status: status["state"] == "paused")
    invoke_command("resume", machines.operator)


def test_restore_of_an_older_backup_leaves_the_settings_of_a_newer_one(machines, tmp_path):
    invoke_command("configure", machines.operator, f"--set={RATE_KEY}=0.001")
    invoke_command("backup", machines.operator, "-o", tmp_path / "second/backup")
    # The first leader's run file lacks the change.
    shutil.copy(tmp_path / "coordinator-0/run.toml", machines.operator / "bundles/coordinator-0")
    text = (machines.operator / "run.toml").read_text()
    resume_from_backup(machines, "first")
    (machines.operator / "run.toml").write_text(text)  # As if `resume` had been interrupted.
    assert RATE_KEY in invoke_command("resume", machines.operator)
    resume_from_backup(machines, "second")
    assert machines.get_status()["settings"][RATE_KEY] == 0.001
    machines.kill_nodes()
    bundle = machines.operator.rename(tmp_path / "elsewhere") / "bundles/verifier-0"
    (bundle / HISTORY_FILE_NAME).unlink()  # A copy from before the restores lacks it.
    ledgers = []
    for name, options in (("without", ()), ("with", ("--evictions-from", tmp_path / "verifier-0"))):
        shutil.copytree(bundle, tmp_path / name)
        invoke_command("restore", tmp_path / "first/backup", tmp_path / name, *options)
        ledgers.append(list(read_records(tmp_path / name / "nodes/verifier-0")))
    assert ledgers[0] == ledgers[1][:-1] and ledgers[1][-1].last_history_id


@pytest.mark.parametrize("command", ["restore", "resume"])
def test_key_of_an_evicted_newcomer_stays_banned(machines, command):
    invoke_command(
        "evict", start_worker(machines, "worker", machines.create_invitation()), machines.operator
    )
    machines.kill_nodes("worker")
    if command == "resume":
        machines.operator = machines.operator.rename(machines.root / "elsewhere")
    resume_from_backup(machines, "first")
    machines.start_worker("worker", invitation := machines.create_invitation(), invitation)
    process = machines.processes["worker"]
    status = machines.wait_for_status(lambda status: process.poll() or len(status["workers"]) > 1)
    assert [(item["worker_id"], item["state"]) for item in status["workers"]] == [(0, "evicted")]
    assert process.wait() == 3 and "was evicted" in machines.read_output("worker")


@pytest.mark.parametrize("source", ["operator", "survivor", "restored_ledger"])
def test_run_stays_paused_until_a_conflicting_revocation_is_decided(machines, tmp_path, source):
    """Only `source` has the revocation, which followed the restore of an older backup."""
    backup = tmp_path / "second/backup"
    worker_id = start_worker(machines, "revoked", invitation := machines.create_invitation())
    start_worker(machines, "honest", machines.create_invitation())
    if source == "survivor":  # The next phase needs weights.
        machines.wait_for_more_steps(1)
    invoke_command("backup", machines.operator, "-o", backup)
    machines.kill_nodes("revoked", "honest")
    resume_from_backup(machines, "first")
    invoke_command("revoke", invitation, machines.operator)
    machines.kill_nodes()
    operator = machines.operator = machines.operator.rename(tmp_path / "elsewhere")
    survivor = (tmp_path / "verifier-0").rename(tmp_path / "survivor")
    machines.copy_bundles()
    if source != "operator":
        shutil.rmtree(operator / "exclusions")
        arguments = "restore", backup, tmp_path / "verifier-0", "--evictions-from", survivor
        assert f"`stagewise evict {worker_id}`" in invoke_command(*arguments)
    if source == "restored_ledger":
        (tmp_path / "verifier-0/nodes").rename(tmp_path / "verifier-0/nodes.old")
    if source != "survivor":
        invoke_command("restore", backup, tmp_path / "verifier-0")
    machines.start_nodes()
    next_phase = "init", tmp_path / "next", "--from-run", operator, "--keep-workers"
    for command in [("resume", operator), *[next_phase] * (source == "survivor")]:
        output = invoke_command(*command, expected_status=1)
        assert f"`stagewise evict {worker_id}`" in output and output.count("looked unused") == 1
    assert machines.get_status()["state"] == "paused"
    invoke_command("evict", worker_id, operator)
    assert "looked unused" not in invoke_command("resume", operator)


@pytest.mark.parametrize("decision", ["evict", "keep"])
def test_revoked_second_invitation_is_a_conflict(machines, tmp_path, decision):
    operator = machines.operator
    worker_id = start_worker(machines, "worker", machines.create_invitation())
    machines.kill_nodes("worker")
    machines.start_worker("worker", invitation := machines.create_invitation(), invitation)
    wait_until(lambda: request_leader_state(RunDirectory(operator)).bound_invitations)
    machines.kill_nodes("worker")
    invoke_command("backup", operator, "-o", tmp_path / "second/backup")
    resume_from_backup(machines, "first")
    invoke_command("revoke", invitation, operator)
    restore_deployment(machines, tmp_path / "second/backup")
    machines.wait_for_status(lambda status: status["state"] == "paused")
    assert f"`stagewise evict {worker_id}`" in invoke_command("resume", operator, expected_status=1)
    if decision == "evict":
        invoke_command("evict", worker_id, operator)
    else:
        invoke_command("resume", operator, "--keep-revoked-workers")
    assert "looked unused" not in invoke_command("resume", operator)


def test_commands_accept_the_id_of_a_carried_eviction(machines):
    worker_id = start_worker(machines, "worker", machines.create_invitation())
    invoke_command("evict", worker_id, machines.operator, "--reason=spam")
    machines.kill_nodes("worker")
    resume_from_backup(machines, "first")
    assert "spam" in invoke_command("contributions", worker_id, machines.operator)
    assert "Its name is 'worker'" in invoke_command("evict", worker_id, machines.operator)


def test_key_that_was_evicted_in_two_histories_is_carried_once():
    evidence, state = Evidence("operator", 0, 0, 0.0, 0.0, ""), LedgerState()
    evictions = [
        CarriedEviction(WorkerIdentity(i, 0, b"key", str(i), ""), evidence, 0) for i in (0, 9)
    ]
    bans = BanUnion(state)
    bans.add_exclusions(Exclusions("run", "", {}, evictions=tuple(evictions)))
    assert [item.evictions for item in bans.list_missing_revocations(state)] == [(evictions[1],)]
    state.carried_evictions = {0: evictions[0]}
    assert not bans.list_missing_revocations(state)


def test_copy_of_a_restored_node_replaces_the_wal_of_an_earlier_copy(machines, tmp_path):
    source, copy = tmp_path / "verifier-0/nodes/verifier-0", tmp_path / "copy"
    for _ in range(10):
        invoke_command("pause", machines.operator)
    machines.kill_nodes()
    shutil.copytree(source, copy)
    machines.copy_bundles()
    invoke_command("restore", tmp_path / "first/backup", tmp_path / "verifier-0")
    shutil.copytree(source, copy, dirs_exist_ok=True)
    assert list(read_records(copy)) == list(read_records(source))


def test_trial_of_a_deployments_backup_needs_only_its_local_workers(tmp_path):
    config = create_config(stage_count=1)
    provision_run(directory := RunDirectory(tmp_path), config)
    directory.launcher_directory.mkdir()
    workers = tuple(WorkerIdentity(i, 0, bytes([i]), str(i), "") for i in range(30))
    records = [Genesis("run", config.model), Enrolment(workers), Restore(0.0, "trial")]
    write_ledger(directory.get_node_directory("verifier-0"), records)
    _, config = lower_quorum(read_launch_settings(directory), config)
    assert config.verification.min_live_workers == 2


def test_copy_of_a_discarded_history_is_ignored_while_its_verifier_is_down(tmp_path):
    with Machines(tmp_path, 3) as machines:
        operator = machines.operator
        machines.start_run()
        machines.wait_for_status(lambda status: status["settings"])
        invoke_command("backup", operator, "-o", tmp_path / "first/backup")
        for _ in range(10):  # The discarded history is the longer one.
            invoke_command("pause", operator)
        machines.kill_nodes()
        for name in machines.names:
            shutil.copytree(tmp_path / name / "nodes" / name, operator / "nodes" / name)
        resume_from_backup(machines, "first")
        machines.kill_nodes("verifier-2")
        invoke_command("revoke", machines.create_invitation(), operator)
        invoke_command("backup", operator, "-o", tmp_path / "second/backup")
    state = read_state(tmp_path / "second/backup")
    assert state.is_restored and state.revoked_invitation_ids


def test_copy_of_a_second_restore_is_read_before_its_first_election(tmp_path):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["settings"])
        invoke_command("backup", machines.operator, "-o", tmp_path / "first/backup")
        resume_from_backup(machines, "first")
        machines.kill_nodes()
    machines.copy_bundles()
    invoke_command("restore", tmp_path / "first/backup", tmp_path / "verifier-0")
    shutil.copytree(tmp_path / "verifier-0/nodes", machines.operator / "nodes")
    with open_ledger(RunDirectory(machines.operator)) as ledger:
        assert ledger.state.is_restored and ledger.state.history_id > ledger.state.epoch

"""Evictions, pins and the end of a run outlive a restore, or the restore stops."""

import os
import random
import shutil

import pytest

import stagewise
from stagewise.config import RunConfig
from stagewise.coordinator.enrolment import create_identities
from stagewise.coordinator.status import create_run_status
from stagewise.deployment.phases.inheritance import create_inheritance
from stagewise.protocol.inheritance import encode_inheritance
from stagewise.protocol.records import (
    OPERATOR_CHECK,
    CarriedEviction,
    Evidence,
    Genesis,
    Revocation,
    WorkerIdentity,
)
from stagewise.protocol.trusted import Application
from stagewise.storage.files import read_state
from tests.cluster import invoke_command
from tests.deployment.machines import Machines
from tests.deployment.test_phases import start_phase
from tests.deployment.test_restored_history import restore_deployment, start_worker
from tests.storage.records import GENESIS, create_first_records, create_state


def restore_bundle(backup, operator, output, *options, expected_status=0):
    """Restore into a new copy of a bundle. Return the command's output."""
    shutil.copytree(operator / "bundles/verifier-0", output)
    return invoke_command("restore", backup, output, *options, expected_status=expected_status)


@pytest.fixture(scope="module")
def lost_run(tmp_path_factory):
    """After `first/monday`, a member and a newcomer are evicted, and step 90,000 is pinned."""
    with Machines(root := tmp_path_factory.mktemp("lost"), 1) as machines:
        machines.start_run()
        worker_ids = [start_worker(machines, "member", machines.create_invitation())]
        invoke_command("backup", machines.operator, "-o", root / "first/monday")
        invitation = invoke_command("invite", machines.operator, "--label=newcomer").strip()
        worker_ids.append(start_worker(machines, "newcomer", invitation))
        for worker_id in worker_ids:
            invoke_command("evict", worker_id, machines.operator)
        invoke_command("checkpoint", "pin", 90_000, machines.operator)
        invoke_command("backup", machines.operator, "-o", root / "second/tuesday")
        machines.kill_nodes()
        shutil.copytree(root / "coordinator-0/nodes", root / "survivor")
        machines.operator = machines.operator.rename(root / "elsewhere")
        yield machines


@pytest.fixture
def backups(lost_run, tmp_path):
    for name in ("first/monday", "second/tuesday"):
        source = lost_run.root / name
        shutil.copytree(source, tmp_path / "backups" / source.name)
    return tmp_path / "backups"


def test_later_pin_is_carried_over(lost_run, backups, tmp_path):
    restore_bundle(backups / "monday", lost_run.operator, tmp_path / "bundle")
    assert read_state(tmp_path / "bundle/nodes/verifier-0").pinned_steps == {90_000}


@pytest.mark.parametrize("command", ["restore", "resume"])
def test_invitation_of_an_evicted_newcomer_stays_used(lost_run, backups, command):
    run = stagewise.Run(lost_run.operator)
    if command == "resume":
        shutil.rmtree(backups / "tuesday")
    restore_deployment(lost_run, backups / "monday")
    try:
        lost_run.wait_for_status(lambda status: status["state"] == "paused")
        if command == "resume":
            invoke_command("resume", lost_run.operator)
        assert [item.state for item in run.list_invitations(label="newcomer")] == ["used"]
    finally:
        lost_run.kill_nodes()


def test_next_phase_inherits_the_invitation_of_an_evicted_newcomer():
    revocations = Revocation(("evicted", "revoked")), Revocation(("evicted",), is_eviction=True)
    ended = create_state([*create_first_records(), *revocations])
    inheritance = encode_inheritance(create_inheritance(ended, {}))
    state = create_state([Genesis("next", GENESIS.model, inheritance)])
    assert state.evicted_invitation_ids == {"evicted"}
    assert state.revoked_invitation_ids == {"evicted", "revoked"}


def test_next_phase_lists_an_evicted_newcomer_and_does_not_reuse_its_id():
    worker = WorkerIdentity(1000, 0, b"key", "invitation", "newcomer")
    eviction = CarriedEviction(worker, Evidence(OPERATOR_CHECK, 0, 0, 0.0, 0.0, "spam"), 5)
    ended = create_state([*create_first_records(), Revocation((), evictions=(eviction,))])
    inheritance = encode_inheritance(create_inheritance(ended, {}))
    state = create_state([Genesis("next", GENESIS.model, inheritance)])
    assert create_run_status(state, RunConfig(), "stopped", 0.0).workers[-1].name == "newcomer"
    application = Application(b"other", "other", None, "other")
    assert create_identities([application], state, random.Random(0))[0].worker_id == 1001


@pytest.mark.parametrize("file_name", ["backup.json", "ledger.sqlite"])
def test_unreadable_later_backup_stops_the_restore(lost_run, backups, tmp_path, file_name):
    (backups / "tuesday" / file_name).write_bytes(b"damaged" * 1000)
    arguments = backups / "monday", lost_run.operator
    output = restore_bundle(*arguments, tmp_path / "stopped", expected_status=1)
    assert "tuesday" in output and not (tmp_path / "stopped/nodes").exists()
    options = "--allow-outdated", "--evictions-from", lost_run.root / "survivor"
    assert "tuesday" in restore_bundle(*arguments, tmp_path / "forced", *options)
    assert list(read_state(tmp_path / "forced/nodes/verifier-0").evictions) == [0]


def test_directory_that_cannot_be_listed_stops_the_restore(lost_run, tmp_path, monkeypatch):
    def list_unless_private(path, scandir=os.scandir):
        if str(path).endswith("survivor/coordinator-0"):
            raise PermissionError(13, "Permission denied", path)
        return scandir(path)

    monkeypatch.setattr(os, "scandir", list_unless_private)
    arguments = lost_run.root / "first/monday", lost_run.operator, tmp_path / "bundle"
    options = "--evictions-from", lost_run.root / "survivor"
    assert "Permission denied" in restore_bundle(*arguments, *options, expected_status=1)


def test_unreadable_earlier_backup_is_skipped(lost_run, backups, tmp_path):
    (backups / "january").mkdir()
    (backups / "january/backup.json").write_text("{")
    os.utime(backups / "january", (0, 0))
    output = restore_bundle(backups / "monday", lost_run.operator, tmp_path / "bundle")
    assert "evictions carried over: 1." in output and "Warning" not in output


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no disk has the eviction")
def test_eviction_without_a_surviving_record_outlives_a_restore(lost_run, tmp_path):
    restore_bundle(lost_run.root / "first/monday", lost_run.operator, tmp_path / "bundle")
    assert read_state(tmp_path / "bundle/nodes/verifier-0").evictions


@pytest.mark.parametrize(
    ("lost_name", "check"),
    [(None, "gross"), *((name, OPERATOR_CHECK) for name in (None, "coordinator-0", "verifier-0"))],
)
def test_eviction_that_only_status_has_seen_outlives_the_loss_of_all_nodes(
    tmp_path, lost_name, check
):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        worker_id = start_worker(machines, "worker", machines.create_invitation())
        invoke_command("backup", machines.operator, "-o", tmp_path / "backups/monday")
        # Like the detector's, this eviction does not pass through the operator's directory.
        invoke_command("evict", worker_id, tmp_path / "coordinator-0")
        if lost_name:
            machines.kill_nodes(lost_name)
        if is_standby := lost_name == "verifier-0":  # No verifier elects a restarted coordinator.
            machines.kill_nodes("coordinator-0")
            machines.start_nodes("coordinator-0")
        for _ in range(2):
            status = machines.wait_for_status(
                lambda s: s["workers"] and (is_standby or s["is_current"])
            )
        assert len(list(machines.operator.glob("exclusions/*"))) == 1
        (path,) = machines.operator.glob("exclusions/*")
        path.write_text(path.read_text().replace(f'"{OPERATOR_CHECK}"', f'"{check}"'))
        machines.operator = machines.operator.rename(tmp_path / "elsewhere")
        restore_deployment(machines, tmp_path / "backups/monday")
        assert "Repeated evictions: 1" in invoke_command("resume", machines.operator)
        evidence = machines.get_status()["workers"][0]["evidence"]
        # `unix_time` is that of the new record.
        expected = {"check": check, "unix_time": evidence["unix_time"]}
        assert evidence == status["workers"][0]["evidence"] | expected


def test_ended_run_stays_ended_and_gets_the_evictions_of_its_successor(tmp_path):
    with Machines(tmp_path, 1) as machines:
        first, second = machines.operator, tmp_path / "second"
        early, final = tmp_path / "early/backup", tmp_path / "final/backup"
        machines.start_run()
        worker_id = start_worker(machines, "worker", machines.create_invitation())
        machines.wait_for_more_steps(1)
        machines.pause_run()
        invoke_command("backup", first, "-o", early)
        invoke_command("init", second, "--from-run", first, "--keep-workers")
        invoke_command("backup", first, "-o", final)
        machines.kill_nodes(*machines.names, "worker")
        start_phase(machines, second)
        invoke_command("evict", worker_id, second)
        machines.kill_nodes()

        for index, backup in enumerate((early, final)):
            bundle, trial = tmp_path / f"bundle-{index}", tmp_path / f"trial-{index}"
            output = restore_bundle(backup, first, bundle, "--evictions-from", second)
            invoke_command("restore", backup, trial, "--evictions-from", second)
            ended, copy = (read_state(path / "nodes/verifier-0") for path in (bundle, trial))
            assert "--workers-from" in output and ended.succession and not copy.succession
            assert list(ended.evictions) == list(copy.evictions) == [worker_id]

        # Only the operator's directory, on another machine, knows of the end.
        machines.operator = first.rename(tmp_path / "elsewhere")
        restore_deployment(machines, early)
        assert "has ended" in invoke_command("resume", machines.operator, expected_status=1)
        restore_deployment(machines, final)
        machines.wait_for_status(lambda status: status["state"] == "finished")
        invoke_command("export", machines.operator, "-o", tmp_path / "model")

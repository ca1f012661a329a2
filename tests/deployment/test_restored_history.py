"""A restored run is a new history, which keeps the bans of the lost one and cannot touch it."""

import asyncio
import json
import shutil
import time

import pytest
from msgspec.structs import replace

from stagewise.deployment.access.exclusions import read_exclusions
from stagewise.deployment.backups.survivors import SurvivingExclusions
from stagewise.deployment.ledger.quorum_read import read_current_state
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.resources import reserve_addresses
from stagewise.storage.blobs import BlobStore
from stagewise.storage.files import read_state
from stagewise.storage.sqlite_log import LedgerFile
from stagewise.transport.peers import get_node_addresses
from tests.cluster import invoke_command
from tests.deployment.machines import Machines, wait_until


def find_worker(machines, name):
    def list_matches(status):
        return [worker for worker in status["workers"] if worker["name"] == name]

    return list_matches(machines.wait_for_status(list_matches))[0]


def start_worker(machines, name, invitation):
    machines.start_worker(name, invitation, "--name", name)
    return find_worker(machines, name)["worker_id"]


def restore_deployment(machines, backup):
    machines.kill_nodes()
    machines.copy_bundles()
    invoke_command("restore", backup, machines.root / "verifier-0")
    machines.start_nodes()


@pytest.fixture(scope="module")
def lost_run(tmp_path_factory):
    """After `backup`, one member and one newcomer are evicted, and an invitation is revoked."""
    root = tmp_path_factory.mktemp("lost")
    with Machines(root, 2) as machines:
        machines.start_run()
        names = "honest", "member", "newcomer", "revoked"
        invitations = {name: machines.create_invitation() for name in names}
        start_worker(machines, "honest", invitations["honest"])
        machines.wait_for_more_steps(2)
        start_worker(machines, "member", invitations["member"])
        invoke_command("backup", machines.operator, "-o", root / "first" / "backup")
        start_worker(machines, "newcomer", invitations["newcomer"])
        for worker_id in (1, 2):
            invoke_command("evict", worker_id, machines.operator, "--reason", "forged")
        invoke_command("revoke", invitations["revoked"], machines.operator)
        invoke_command("backup", machines.operator, "-o", root / "second" / "backup")
        event_log = root / "coordinator-0/logs/coordinator-0/events.jsonl"
        wait_until(lambda: "revocation" in event_log.read_text())
        machines.kill_nodes()
        shutil.copytree(root / "coordinator-0", root / "old-coordinator")
        (root / "linked").mkdir()
        (root / "linked/nodes.old").symlink_to(root / "old-coordinator/nodes")
        yield machines, invitations


@pytest.fixture
def hidden_operator(lost_run):
    """The operator's directory is on another machine than `restore`."""
    operator = lost_run[0].operator
    yield operator.rename(operator.with_name("hidden"))
    operator.with_name("hidden").rename(operator)


@pytest.mark.parametrize("survivor", ["old-coordinator/nodes", "second", "hidden", "linked"])
def test_bans_are_carried_over_from_a_survivor(lost_run, hidden_operator, tmp_path, survivor):
    root = lost_run[0].root
    invoke_command("restore", root / "first/backup", tmp_path, "--evictions-from", root / survivor)
    state = read_state(tmp_path / "nodes/verifier-0")
    assert {key: item.evidence.detail for key, item in state.evictions.items()} == {1: "forged"}
    assert len(state.revoked_invitation_ids) == 2


def test_event_log_gives_the_evictions_of_known_workers(lost_run, hidden_operator, tmp_path):
    root = lost_run[0].root
    options = "--evictions-from", root / "old-coordinator/logs"
    output = invoke_command("restore", root / "first/backup", tmp_path, *options)
    assert list(read_state(tmp_path / "nodes/verifier-0").evictions) == [1]
    assert "worker 2, 'newcomer', joined after the backup and was evicted" in output


@pytest.mark.parametrize("is_last_line", [False, True])
def test_damaged_event_stops_the_restore_unless_a_crash_explains_it(
    lost_run, hidden_operator, tmp_path, is_last_line
):
    root = lost_run[0].root
    survivor = shutil.copytree(root / "old-coordinator/logs", tmp_path / "survivor")
    text = (path := survivor / "coordinator-0/events.jsonl").read_text()
    path.write_text(text[:-5] if is_last_line else text.replace('"eviction"', "\0" * 10, 1))
    command = "restore", root / "first/backup", tmp_path / "run", "--evictions-from", survivor
    output = invoke_command(*command, expected_status=int(not is_last_line))
    assert ("is damaged" in output) != is_last_line


def test_ledger_that_was_set_aside_gives_its_bans(lost_run, hidden_operator, tmp_path):
    root = lost_run[0].root
    survivor = shutil.copytree(root / "old-coordinator/nodes/coordinator-0", tmp_path / "survivor")
    LedgerFile(survivor).quarantine_file()
    invoke_command("restore", root / "first/backup", tmp_path / "run", "--evictions-from", survivor)
    assert list(read_state(tmp_path / "run/nodes/verifier-0").evictions) == [1]


@pytest.mark.parametrize("is_identifiable", [False, True])
def test_rotated_event_log_counts_only_if_it_is_of_the_run(
    lost_run, hidden_operator, tmp_path, is_identifiable
):
    root, survivor = lost_run[0].root, tmp_path / "survivor"
    lines = (root / "old-coordinator/logs/coordinator-0/events.jsonl").read_text().splitlines()
    events = ("eviction", "commit") if is_identifiable else ("eviction",)
    survivor.mkdir()
    (survivor / "events.jsonl").write_text(
        "\n".join(line for line in lines if json.loads(line)["event"] in events)
    )
    options = "--evictions-from", survivor
    output = invoke_command("restore", root / "first/backup", tmp_path / "run", *options)
    assert bool(read_state(tmp_path / "run/nodes/verifier-0").evictions) == is_identifiable
    assert ("does not name its run" in output) != is_identifiable


def test_event_of_a_lost_history_evicts_no_worker_with_a_reused_id(lost_run):
    root = lost_run[0].root
    state = read_state(root / "first/backup")
    state.is_restored = True
    state.recent_steps.append(replace(state.recent_steps[-1], unix_time=time.time()))
    exclusions = SurvivingExclusions(state, "")
    exclusions.read_directory(root / "old-coordinator/logs")
    assert exclusions.list_warnings() and not exclusions.invitations


def test_later_backup_is_found_but_that_of_a_trial_is_not(lost_run, hidden_operator, tmp_path):
    root = lost_run[0].root
    backup = shutil.copytree(root / "first/backup", tmp_path / "backups/monday")
    invoke_command("restore", root / "second/backup", tmp_path / "trial")
    invoke_command("backup", tmp_path / "trial", "-o", tmp_path / "backups/trial")
    assert "of a restored copy" in invoke_command("restore", backup, tmp_path / "without")
    assert read_state(tmp_path / "without/nodes/verifier-0").is_paused
    assert not read_state(tmp_path / "without/nodes/verifier-0").evictions
    shutil.copytree(root / "second/backup", tmp_path / "backups/tuesday")
    invoke_command("restore", backup, tmp_path / "with")
    assert list(read_state(tmp_path / "with/nodes/verifier-0").evictions) == [1]


def test_trial_shares_no_address_or_external_name_with_the_original(lost_run, tmp_path):
    backup = shutil.copytree(lost_run[0].root / "first/backup", tmp_path / "backup")
    original, trial = RunDirectory(backup), RunDirectory(tmp_path / "trial")
    setting = 'etcd_endpoints = ["http://127.0.0.1:1"]'
    original.run_file.write_text(
        original.run_file.read_text().replace("etcd_endpoints = []", setting)
    )
    invoke_command("restore", backup, trial.path)
    clusters = [directory.read_config().cluster for directory in (original, trial)]
    assert clusters[0].etcd_endpoints and not clusters[1].etcd_endpoints
    assert not set.intersection(*(set(get_node_addresses(item).values()) for item in clusters))
    assert trial.read_external_id() != RunDirectory(lost_run[0].operator).read_external_id()
    assert trial.read_config().local.verifier_count == len(clusters[0].verifiers)
    shutil.rmtree(trial.path / "nodes")
    invoke_command("init", trial.path, "--set=optimizer.learning_rate=0.0001")
    assert trial.read_config().training.settings_revision == 1
    assert trial.get_bundle("coordinator-0").read_external_id() == trial.read_external_id()


def test_two_restores_of_one_backup_repeat_no_id_and_start_paused(lost_run):
    machines, invitations = lost_run
    backup = machines.root / "first/backup"
    machines.operator = machines.operator.rename(machines.root / "elsewhere")
    epochs, worker_ids = {1}, {2}
    for _ in range(2):
        restore_deployment(machines, backup)
        epochs.add(machines.wait_for_status(lambda status: status["state"] == "paused")["epoch"])
        worker_ids.add(start_worker(machines, "newcomer", invitations["newcomer"]))
        assert "not enrolled" in invoke_command("evict", 2, machines.operator, expected_status=1)
        assert "evictions: 2. Revocations: 1" in invoke_command("resume", machines.operator)
        assert machines.processes["newcomer"].wait() == 3
        machines.wait_for_more_steps(3)
        state = read_current_state(RunDirectory(machines.operator))
        assert state.eligible_worker_ids == [{0}] and not state.worker_records
    assert len(epochs) == len(worker_ids) == 3


def test_bans_need_no_reachable_verifier_and_no_intact_earlier_file(tmp_path):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        worker_id = start_worker(machines, "worker", machines.create_invitation())
        operator = RunDirectory(machines.operator)
        addresses = machines.verifier_addresses[0], *reserve_addresses([], 1, machines)
        operator.run_file.write_text(operator.run_file.read_text().replace(*addresses))
        operator.exclusions_directory.mkdir()
        (damaged_path := operator.exclusions_directory / "damaged.json").touch()
        invoke_command("evict", worker_id, operator.path)
        (path,) = set(operator.exclusions_directory.iterdir()) - {damaged_path}
        assert len(read_exclusions(path).invitations) == 1
        invoke_command("resume", operator.path)


def test_backup_outlasts_its_first_connections(tmp_path, monkeypatch):
    replicate_blobs = BlobStore.replicate_blobs

    def restart_nodes():
        machines.kill_nodes()
        machines.start_nodes()
        machines.wait_for_status(lambda status: status["state"] == "paused")

    async def replicate_after_restart(*arguments):
        monkeypatch.undo()
        await asyncio.to_thread(restart_nodes)
        await replicate_blobs(*arguments)

    with Machines(tmp_path, 2) as machines:
        machines.start_run()
        machines.start_worker("worker", machines.create_invitation())
        machines.wait_for_more_steps(1)
        step_count = machines.pause_run()
        monkeypatch.setattr(BlobStore, "replicate_blobs", replicate_after_restart)
        invoke_command("backup", machines.operator, "-o", tmp_path / "backup")
    assert BlobStore.replicate_blobs is replicate_blobs
    assert read_state(tmp_path / "backup").committed_step_count == step_count

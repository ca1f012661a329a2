"""No cut-off coordinator, copied directory or unconfirmed entry passes for the current state."""

import asyncio
import dataclasses
import json
import shutil
import subprocess
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from stagewise.config import ClusterConfig, RunConfig
from stagewise.coordinator.status import create_run_status
from stagewise.deployment.access.provisioning import provision_bundles, provision_run
from stagewise.deployment.control import NoLeaderError, _call_coordinators, call_leader
from stagewise.deployment.ledger import quorum_read
from stagewise.deployment.ledger.quorum_read import LedgerView, open_ledger
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.resources import reserve_addresses
from stagewise.protocol.base import Done, RequestError
from stagewise.protocol.status import GetStatus, RevokeInvitations, RunStatus, SetPaused
from stagewise.protocol.storage import CoordinatorStatus, LedgerPosition
from stagewise.protocol.topology import NodeLocation
from stagewise.storage.ledger_state import LedgerState
from tests.cluster import invoke_command, start_cluster
from tests.deployment.machines import Machines
from tests.deployment.test_quorum_read import RECORDS, create_copy
from tests.etcd import etcd_cluster  # noqa: F401

CLUSTER = ClusterConfig(coordinators=("c:1",), verifiers=("a:1", "b:1"))


@pytest.mark.parametrize("first_state", ["stalled", "paused"])
def test_distant_leader_is_preferred_to_a_cut_off_coordinator(first_state):
    expected = create_run_status(LedgerState(), RunConfig(), "stalled", 0.0)

    async def call(name, *_):
        if name == "near":
            return replace(expected, state=first_state, is_current=False)
        await asyncio.sleep(0.5)
        return expected

    peers, names = SimpleNamespace(call=call, close=lambda: None), ["near", "far"]
    assert asyncio.run(_call_coordinators(peers, names, GetStatus(), RunStatus, 60)) is expected


def test_refusal_of_a_replaced_leader_does_not_hide_the_success_of_its_successor():
    async def call(name, request):
        if name == "near" and isinstance(request, SetPaused):
            raise RequestError("refused", "the worker is not enrolled")
        await asyncio.sleep(0.1)
        return Done()

    async def get_connection(name):
        return SimpleNamespace(call=lambda request, _: call(name, request))

    peers = SimpleNamespace(get_connection=get_connection, close=lambda: None)
    names = ["near", "far"]
    assert asyncio.run(_call_coordinators(peers, names, SetPaused(True), Done, 60)) == Done()


def test_change_during_a_failover_does_not_claim_that_no_coordinator_leads():
    async def call(name):
        if name == "leader":
            await asyncio.Event().wait()
        raise RequestError("not_leader", "it does not lead the run")

    async def get_connection(name):
        return SimpleNamespace(call=lambda *_: call(name))

    peers = SimpleNamespace(get_connection=get_connection, close=lambda: None)
    with pytest.raises(NoLeaderError, match=r"^no leader has confirmed .* Repeat the command"):
        asyncio.run(_call_coordinators(peers, ["leader", "standby"], SetPaused(True), Done, 0.1))


@pytest.mark.parametrize("confirmed_length", [4, 5])
def test_entry_on_every_mirror_counts_only_if_its_running_leader_confirmed_it(confirmed_length):
    copies = [create_copy(RECORDS, f"verifier-{index}", 4, 5) for index in range(2)]
    leader = CoordinatorStatus(NodeLocation(()), True, True, (), 1, 1, confirmed_length, "")
    with asyncio.Runner() as runner:
        state = LedgerView(runner, CLUSTER, copies, {}, leader).get_current_state()
    assert state.length == confirmed_length


@pytest.mark.parametrize(("epoch", "length"), [(1, 5), (0, 5), (1, 3)])
def test_workers_receipt_shows_that_all_copies_are_old(epoch, length):
    copies = [create_copy(RECORDS, f"verifier-{index}", 4, 4) for index in range(2)]
    copies[0] = dataclasses.replace(copies[0], receipts=(LedgerPosition(0, epoch, length, 0),))
    with asyncio.Runner() as runner:
        assert "later records" in LedgerView(runner, CLUSTER, copies, {}).describe_uncertainty()


def test_copied_directories_are_a_lower_bound(tmp_path):
    with Machines(tmp_path, 2) as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["settings"])
        machines.kill_nodes()
        for name in machines.names:
            shutil.copytree(tmp_path / name / "nodes" / name, machines.operator / "nodes" / name)
        status = machines.get_status()
        assert not status["is_current"] and "were copied" in str(status["warnings"])
        archive = shutil.copytree(machines.operator, tmp_path / "archive")
        machines.start_nodes()
        machines.wait_for_status(lambda status: status["leader_unix_time"])
        invoke_command("backup", machines.operator, "-o", tmp_path / "current")
        for command in ("status", "pause", "invitations"):
            assert "is a backup" in invoke_command(command, tmp_path / "current", expected_status=1)
        invoke_command("init", machines.operator)
        machines.kill_nodes()
        for directory in (machines.operator, archive):
            for arguments in (("backup", "-o", f"{directory}-backup"), ("invitations",)):
                assert "were copied" in invoke_command(*arguments, directory, expected_status=1)
                invoke_command(*arguments, directory, "--allow-outdated")


def test_coordinator_shows_that_the_running_verifiers_are_outdated(tmp_path):
    with Machines(tmp_path, 2) as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["settings"])
        archive = shutil.copytree(machines.operator, tmp_path / "archive")
        machines.kill_nodes("coordinator-0", "verifier-0")
        (tmp_path / "verifier-1").rename(tmp_path / "replaced")
        addresses = machines.verifier_addresses[0], *reserve_addresses([], 1, machines)
        invoke_command("init", machines.operator, "--verifier", ",".join(addresses))
        for name in machines.names:
            bundle = machines.operator / "bundles" / name
            shutil.copytree(bundle, tmp_path / name, dirs_exist_ok=True)
        machines.start_nodes()
        machines.wait_for_status(lambda status: status["leader_unix_time"])
        invoke_command("pause", machines.operator)
        machines.kill_nodes("verifier-0")
        assert "later records" in invoke_command("invitations", archive, expected_status=1)
        machines.wait_for_status(lambda status: not status["is_current"])
        assert "too few" in invoke_command("rollback", machines.operator, expected_status=1)
        machines.kill_nodes("coordinator-0")
        assert "may have replaced" in invoke_command("invitations", archive, expected_status=1)


def test_commands_on_a_copy_of_a_local_run_do_not_reach_the_original(tmp_path):
    with start_cluster(tmp_path / "original", steps=2, stage_count=1) as cluster:
        cluster.wait_until_finished()
        ignored = shutil.ignore_patterns("blobs", "*.tmp", "worker-*")
        copy = shutil.copytree(tmp_path / "original", tmp_path / "copy", ignore=ignored)
        assert "not running from" in invoke_command("pause", copy, expected_status=1)
        assert RunDirectory(copy).read_external_id() != cluster.run_directory.read_external_id()
        with open_ledger(RunDirectory(copy)) as ledger:
            assert not ledger.running_names
        with open_ledger(cluster.run_directory) as ledger:
            assert ledger.running_names


def test_record_that_waits_for_etcd_is_not_read_as_confirmed(tmp_path, etcd_cluster):  # noqa: F811
    setting = f"cluster.etcd_endpoints={json.dumps(etcd_cluster.endpoints[:1])}"
    with Machines(tmp_path, 2, setting) as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["settings"] and status["stages"][0]["owner"])
        machines.callback(etcd_cluster.start)
        etcd_cluster.kill_member(0)
        run_directory = RunDirectory(machines.operator)
        with pytest.raises(NoLeaderError, match="may still take effect"):
            call_leader(run_directory, SetPaused(True), Done, timeout_seconds=2)
        with open_ledger(run_directory) as ledger:
            assert not ledger.get_current_state().is_paused


def test_two_copies_of_a_local_run_at_one_path_have_different_ids(tmp_path):
    original, copy_ids = RunDirectory(tmp_path / "original"), set()
    original.store_launch_path()
    for _ in range(2):
        copy = RunDirectory(shutil.copytree(original.path, tmp_path / "copy"))
        for _ in range(2):
            copy.store_launch_path()
            copy_ids.add(copy.read_copy_id())
        shutil.rmtree(copy.path)
    assert len(copy_ids - {original.read_copy_id()}) == 2


def test_local_run_that_was_copied_before_its_upgrade_has_another_id(tmp_path):
    directories = [RunDirectory(tmp_path / name) for name in ("original", "copy")]
    provision_run(directories[0], RunConfig())
    shutil.copytree(*(directory.path for directory in directories))
    for directory in directories:
        directory.store_launch_path()
    assert len({directory.read_copy_id() for directory in directories}) == 2


def test_saved_copy_that_replaces_its_original_has_another_id(tmp_path):
    original = RunDirectory(tmp_path / "run")
    for _ in range(2):
        original.store_launch_path()
    assert not original.read_copy_id()
    shutil.copytree(original.path, tmp_path / "saved")
    shutil.rmtree(original.path)
    (tmp_path / "saved").rename(original.path)
    assert original.read_copy_id()


@pytest.mark.parametrize("keeps_links", [False, True])
def test_saved_copy_with_the_inode_number_of_its_original_has_another_id(tmp_path, keeps_links):
    original = RunDirectory(tmp_path / "run")
    original.store_launch_path()
    shutil.copytree(original.path, tmp_path / "saved", keeps_links)
    for path in original.path.iterdir():
        path.unlink()
    time.sleep(0.05)  # Exceeds the resolution of file timestamps.
    shutil.copytree(tmp_path / "saved", original.path, keeps_links, dirs_exist_ok=True)
    assert original.read_copy_id()


def test_saved_copy_that_overwrites_its_original_in_place_has_another_id(tmp_path):
    original = RunDirectory(tmp_path / "run")
    original.store_launch_path()
    shutil.copytree(original.path, tmp_path / "saved")
    time.sleep(0.05)  # Exceeds the resolution of file timestamps.
    original.renew_launch_marker()  # The original differs from the copy only if a launch ran.
    shutil.copytree(tmp_path / "saved", original.path, dirs_exist_ok=True)
    assert original.read_copy_id()


def test_copied_operator_directory_of_a_former_local_run_keeps_its_id(tmp_path):
    original = RunDirectory(tmp_path / "run")
    original.store_launch_path()
    provision_bundles(original, RunConfig(cluster=CLUSTER))
    copy = RunDirectory(shutil.copytree(original.path, tmp_path / "copy"))
    assert copy.read_external_id() == original.read_external_id()


def test_run_whose_leader_only_the_operator_cannot_reach_is_not_reported_as_stopped(tmp_path):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["settings"])
        operator = RunDirectory(machines.operator)
        addresses = (
            *operator.read_config().cluster.coordinators,
            *reserve_addresses([], 1, machines),
        )
        operator.run_file.write_text(operator.run_file.read_text().replace(*addresses))
        status = machines.get_status()
        assert (status["state"], status["is_current"]) == ("unknown", False)
        machines.kill_nodes("coordinator-0")
        assert machines.get_status()["state"] == "stopped"


def test_read_continues_if_the_verifier_with_the_longest_ledger_fails(tmp_path, monkeypatch):
    async def kill_first_verifier(peers, copies):
        monkeypatch.undo()
        machines.kill_nodes(copies[0].name)

    with Machines(tmp_path, 2) as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["settings"])
        archive = RunDirectory(shutil.copytree(machines.operator, tmp_path / "archive"))
        call_leader(RunDirectory(machines.operator), RevokeInvitations(("unused",)), Done)
        monkeypatch.setattr(quorum_read, "request_leader_status", kill_first_verifier)
        with open_ledger(archive) as ledger:
            assert len(ledger.running_names) == 1 and ledger.state.settings


def test_local_run_keeps_its_id_after_a_change_of_permissions(tmp_path):
    RunDirectory(tmp_path).store_launch_path()
    time.sleep(0.05)  # Exceeds the resolution of file timestamps.
    subprocess.run(["chmod", "-R", "go-rwx", tmp_path], check=True)
    assert not RunDirectory(tmp_path).read_copy_id()

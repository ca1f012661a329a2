"""A hand-over keeps the bans that the restored ledger of an ended run lacks."""

import shutil
import socket
from unittest import mock

import pytest
from msgspec.structs import replace

from stagewise.config import ModelConfig
from stagewise.deployment.access.exclusions import BanUnion
from stagewise.deployment.phases.derivation import Derivation
from stagewise.deployment.phases.inheritance import create_inheritance
from stagewise.deployment.phases.inherited_bans import list_inherited_exclusions
from stagewise.deployment.phases.predecessor import (
    Predecessor,
    read_inheritance,
    read_predecessor,
    store_predecessor,
)
from stagewise.deployment.run_directory import RunDirectory
from stagewise.files import write_json
from stagewise.protocol.inheritance import decode_inheritance, encode_inheritance
from stagewise.protocol.records import Genesis, Revocation
from stagewise.storage.files import read_state
from stagewise.storage.ledger_state import LedgerState
from tests.cluster import invoke_command
from tests.deployment.machines import Machines, reserve_addresses
from tests.deployment.test_carried_facts import restore_bundle
from tests.deployment.test_restored_history import restore_deployment, start_worker
from tests.deployment.test_successor_sources import read_run_id


@pytest.fixture(scope="module")
def ended(tmp_path_factory):
    """After `backup`, worker 0 is evicted, an invitation is revoked, and `second` follows."""
    with Machines(root := tmp_path_factory.mktemp("ended"), 1) as machines:
        machines.start_run()
        start_worker(machines, "worker", machines.create_invitation())
        machines.wait_for_more_steps(1)
        machines.pause_run()
        invoke_command("backup", machines.operator, "-o", root / "early/backup")
        invoke_command("evict", 0, machines.operator)
        invoke_command("revoke", machines.create_invitation(), machines.operator)
        invoke_command("init", root / "second", "--from-run", machines.operator, "--keep-workers")
        machines.kill_nodes(*machines.names, "worker")
        for path in (machines.operator, root / "second"):
            shutil.copytree(path, root / "saved" / path.name)
        yield machines


@pytest.fixture
def machines(ended):
    """The operator's directory is absent until a test calls `reset_directory`."""
    shutil.rmtree(ended.operator, ignore_errors=True)
    reset_directory(ended.root / "second")
    yield ended
    ended.kill_nodes()


def list_abandon_options(phase):
    """`reset_directory` replaces the ended run's directory with a copy."""
    return "--abandon-phase", read_run_id(phase), "--abandon-from-copy"


def reset_directory(path):
    shutil.rmtree(path, ignore_errors=True)
    shutil.copytree(path.parent / "saved" / path.name, path)


def restore_with_second_phase(machines, output, expected_status=0):
    root = machines.root
    arguments = root / "early/backup", root / "saved" / machines.operator.name, output
    options = "--evictions-from", root / "second"
    return restore_bundle(*arguments, *options, expected_status=expected_status)


@pytest.mark.parametrize("is_of_trial", [False, True])
def test_restore_reads_the_bans_of_a_phase_that_never_started(machines, tmp_path, is_of_trial):
    if is_of_trial:
        second = RunDirectory(machines.root / "second")
        store_predecessor(second, replace(read_predecessor(second), source_copy_id="trial"))
    restore_with_second_phase(machines, tmp_path / "bundle")
    state = read_state(tmp_path / "bundle/nodes/verifier-0")
    assert (list(state.evictions), len(state.revoked_invitation_ids)) == ([0], 1)
    assert (state.succession is None) == is_of_trial


def test_damaged_inheritance_stops_the_restore(machines, tmp_path):
    (machines.root / "second/predecessor.json").write_text("{")
    assert "is damaged" in restore_with_second_phase(machines, tmp_path / "bundle", 1)


@pytest.mark.parametrize("source", ["operator", "abandoned phase", "same phase"])
def test_next_phase_gets_the_bans_that_the_ended_ledger_lacks(machines, tmp_path, source):
    root, operator, second = machines.root, machines.operator, machines.root / "second"
    reset_directory(operator)
    shutil.rmtree(operator / "exclusions")
    machines.copy_bundles()
    invoke_command("restore", root / "early/backup", root / "verifier-0")
    state = read_state(root / "verifier-0/nodes/verifier-0")
    assert state.succession
    assert not state.evictions
    machines.start_nodes()
    machines.wait_for_status(lambda status: status["is_current"] and status["leader_unix_time"])
    options = "--from-run", operator, "--keep-workers", *list_abandon_options(second)
    if source == "operator":
        reset_directory(operator)
        shutil.rmtree(second)
    if source == "same phase":  # Other addresses make `init` repeat the hand-over.
        with socket.create_server(("127.0.0.1", 0)) as reservation:
            address = f"127.0.0.1:{reservation.getsockname()[1]}"
            output = invoke_command("init", phase := second, "--add-verifier", address)
    else:
        output = invoke_command("init", phase := tmp_path / "third", *options)
    assert "0 workers and 1 evictions" in output
    inheritance = decode_inheritance(read_predecessor(RunDirectory(phase)).inheritance)
    assert (list(inheritance.evictions), len(inheritance.revoked_invitation_ids)) == ([0], 1)


def test_next_phase_has_the_nodes_of_its_workers_and_no_staged_files(machines, tmp_path):
    """The weights come from a trial, which has other addresses."""
    root, third = machines.root, tmp_path / "third"
    reset_directory(machines.operator)
    machines.copy_bundles()
    for directory in (tmp_path / "trial", root / "verifier-0"):
        invoke_command("restore", root / "early/backup", directory)
    machines.start_nodes()
    machines.wait_for_status(lambda status: status["is_current"] and status["leader_unix_time"])
    (staged := third / ".partial-killed/contents").mkdir(parents=True)
    write_json(third / "derivation.json", Derivation("", None, None, None, False))
    options = "--workers-from", machines.operator, *list_abandon_options(root / "second")
    invoke_command("init", third, "--from-run", tmp_path / "trial", "--allow-outdated", *options)
    expected = RunDirectory(machines.operator).read_config().cluster
    assert RunDirectory(third).read_config().cluster == expected
    assert not staged.parent.exists()


def test_running_predecessor_shows_that_another_operator_has_replaced_a_phase(machines, tmp_path):
    def replace_phase(source, abandoned, name, *options):
        options = "--keep-workers", *list_abandon_options(abandoned), *options
        invoke_command("init", tmp_path / name, "--from-run", source, *options)
        return tmp_path / name

    reset_directory(machines.operator)
    restore_deployment(machines, machines.root / "early/backup")
    machines.wait_for_status(lambda status: status["is_current"] and status["leader_unix_time"])
    option = f"--verifier={reserve_addresses([], 1, machines)[0]}"
    moved = replace_phase(machines.operator, machines.root / "second", "moved", option)
    assert read_inheritance(RunDirectory(moved))
    other_operator = shutil.copytree(machines.operator, tmp_path / "other")
    (other_operator / "successor.json").unlink()  # Its path is on the first operator's machine.
    replace_phase(other_operator, moved, "replacement")
    assert "was abandoned" in invoke_command("start", moved, expected_status=1)


@pytest.mark.parametrize(("history_id", "is_conflict"), [(0, False), (5000, True)])
def test_inherited_revocation_keeps_the_history_that_made_it(history_id, is_conflict):
    """Worker 4 has used the invitation in history 0. A later history had lost that enrolment."""
    (ended := LedgerState()).apply(Genesis("run", ModelConfig(stage_count=1)))
    ended.apply(Revocation((invitation_id := "0123456789abcdef",)))
    ended.history_id = history_id
    predecessor = Predecessor("", 1, inheritance=encode_inheritance(create_inheritance(ended, {})))
    restored = mock.Mock(get_invitation_workers=lambda: {invitation_id: 4}, bound_invitations={})
    bans = BanUnion(restored)
    bans.add_exclusions(*list_inherited_exclusions(predecessor))
    assert (invitation_id in bans.conflict_ids) == is_conflict
    assert (invitation_id in bans.invitations) != is_conflict

"""`init --keep-workers` beside training, other commands and interruptions."""

import contextlib
import json
import re
import shutil
from types import SimpleNamespace

import pytest

from stagewise.deployment import control
from stagewise.deployment.access import provisioning
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.phases import derived_run, succession, successor
from stagewise.deployment.phases.predecessor import Predecessor, read_inheritance
from stagewise.deployment.run_directory import RunDirectory
from stagewise.files import lock_directory
from stagewise.launcher.resources import reserve_addresses
from stagewise.protocol.inheritance import MAX_INHERITANCE_BYTES
from tests.cluster import invoke_command, run_command
from tests.deployment.machines import Machines, wait_until
from tests.deployment.test_credentials import install_credentials
from tests.deployment.test_phases import fail_like_a_kill, get_workers, start_phase


@pytest.fixture
def machines(tmp_path):
    with Machines(tmp_path, 2) as machines:
        machines.start_run()
        for name in ("first", "second"):
            machines.start_worker(name, machines.create_invitation(), f"--name={name}")
        machines.wait_for_more_steps(2)
        yield machines


def create_command(machines, name, source=None):
    return "init", machines.root / name, "--from-run", source or machines.operator, "--keep-workers"


def interrupt_command(monkeypatch, module, function_name, command):
    with monkeypatch.context() as patch:
        patch.setattr(module, function_name, fail_like_a_kill)
        invoke_command(*command, expected_status=9)


def read_provenance(directory):
    return json.loads((directory / "stagewise.json").read_text())


def test_next_phase_has_the_last_step_and_the_current_credentials(machines, monkeypatch):
    first, second = machines.operator, machines.root / "second-run"
    command = *create_command(machines, second.name), "--set=model.vocabulary_size=288"
    interrupt_command(monkeypatch, provisioning, "save_credentials", command)
    interrupt_command(monkeypatch, succession, "request_change", command)
    other_step = invoke_command(*command, "--from-step=1", expected_status=1)
    assert "already holds a run" in other_step

    rotated_invitation = machines.create_invitation()
    invoke_command("rotate-credentials", first)
    for name in machines.names:
        install_credentials(machines, name)
    machines.wait_for_more_steps(3)
    interrupt_command(monkeypatch, derived_run, "rename_tree", command)
    assert "to complete it" in invoke_command("start", second, expected_status=1)
    invoke_command("init", second)
    invoke_command(*command)
    invoke_command("export", first, "--output", machines.root / "last")
    provenance = read_provenance(second / "initial-weights")
    assert provenance == read_provenance(machines.root / "last")
    assert provenance["step"] == machines.get_status()["committed_step_count"]

    machines.kill_nodes()
    start_phase(machines, second)
    machines.start_worker("rotated", rotated_invitation)
    assert machines.wait_for_more_steps(2)["settings"]["model.vocabulary_size"] == 288
    assert machines.processes["rotated"].wait()
    assert "not valid for this run" in machines.read_output("rotated")


def test_ended_run_has_one_successor_and_issues_nothing(machines, monkeypatch):
    first, root = machines.operator, machines.root
    copy = shutil.copytree(first, root / "copy")
    invoke_command("invite", first, "--count=70000", "--label=forum")
    invoke_command("revoke", "--label=forum", first)
    with monkeypatch.context() as patch:
        patch.setattr(succession, "MAX_INHERITANCE_BYTES", 100)
        assert "70,000 revoked" in invoke_command(*create_command(machines, "a"), expected_status=1)
    machines.wait_for_more_steps(1)

    def request_after_other_command(*arguments, request_change=succession.request_change):
        run_command(*create_command(machines, "winner"))
        return request_change(*arguments)

    with monkeypatch.context() as patch:
        patch.setattr(succession, "request_change", request_after_other_command)
        output = invoke_command(*create_command(machines, "loser", copy), expected_status=1)
    winner_id = RunDirectory(root / "winner").load_authority().run_id
    assert f"continue in run {winner_id}" in output
    assert (root / "winner/predecessor.json").stat().st_size < MAX_INHERITANCE_BYTES / 100
    invoke_command("start", root / "loser", expected_status=1)
    for command in ("invite", "rotate-credentials"):
        output = invoke_command(command, copy, expected_status=1)
        assert "has ended" in output and "stagewise1-" not in output

    command = create_command(machines, "replacement")
    output = invoke_command(*command, "--allow-outdated", expected_status=1)
    options = re.search(r"(--abandon-phase) (\w+)", output).groups()
    for source in (copy, shutil.copytree(first, root / "later-copy")):
        other_command = *create_command(machines, "other", source), *options
        assert "--abandon-from-copy" in invoke_command(*other_command, expected_status=1)
    assert read_inheritance(RunDirectory(root / "winner"))
    invoke_command(*command, *options)
    invoke_command("start", root / "winner", expected_status=1)
    invoke_command("init", root / "winner", expected_status=1)

    replacement_id = RunDirectory(root / "replacement").load_authority().run_id
    RunDirectory(root / "replacement").mark_started()
    command = *create_command(machines, "late"), "--abandon-phase", replacement_id
    assert "replacement as --workers-from" in invoke_command(*command, expected_status=1)
    machines.kill_nodes()
    for command in ("invite", "rotate-credentials"):
        assert "has ended" in invoke_command(command, first, expected_status=1)


def test_waiting_start_refuses_a_phase_that_is_abandoned_between_its_requests(
    tmp_path, monkeypatch
):
    def assert_succession_is_locked():
        with (
            pytest.raises(OSError, match="another command"),
            lock_directory(machines.operator / "credentials"),
        ):
            pass

    def request_start(*arguments, **options):
        assert_succession_is_locked()
        assert not (tmp_path / "third").exists(), "StartRun was sent after --abandon-phase"
        raise control.NoLeaderError({}, is_stopped=True)

    def request_end(*arguments, request_change=succession.request_change):
        assert_succession_is_locked()
        return request_change(*arguments)

    def abandon_phase(seconds):
        monkeypatch.undo()
        monkeypatch.setattr(succession, "request_change", request_end)
        run_id = second.load_authority().run_id
        invoke_command(*create_command(machines, "third"), "--abandon-phase", run_id)
        monkeypatch.setattr(control, "call_leader", request_start)

    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        machines.start_worker("worker", machines.create_invitation())
        machines.wait_for_more_steps(1)
        machines.pause_run()
        invoke_command(*create_command(machines, "second"))
        second = RunDirectory(tmp_path / "second")
        monkeypatch.setattr(control, "call_leader", request_start)
        monkeypatch.setattr(
            control, "time", SimpleNamespace(monotonic=lambda: 0, sleep=abandon_phase)
        )
        with pytest.raises(DeploymentError, match="lacks the workers"):
            control.start_run(second)
    assert read_inheritance(RunDirectory(tmp_path / "third"))


def test_phase_that_a_copy_has_started_is_not_abandoned_before_its_first_epoch(
    tmp_path, monkeypatch
):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        machines.start_worker("worker", machines.create_invitation())
        machines.wait_for_more_steps(1)
        machines.pause_run()
        coordinator, verifier = reserve_addresses([], 2, machines)
        options = f"--coordinator={coordinator}", f"--verifier={verifier}"
        invoke_command(*create_command(machines, "second"), *options)
        second = RunDirectory(tmp_path / "second")
        copy = RunDirectory(shutil.copytree(second.path, tmp_path / "copy"))
        machines.replace_disk("coordinator-second", second.get_bundle("coordinator-0").path)
        machines.start_nodes("coordinator-second")
        monkeypatch.setattr(control, "FIRST_EPOCH_TIMEOUT_SECONDS", 0)
        run_id = second.load_authority().run_id
        command = *create_command(machines, "third"), "--abandon-phase", run_id

        with monkeypatch.context() as patch, pytest.raises(SystemExit):
            patch.setattr(control, "store_start_marker", fail_like_a_kill, raising=False)
            patch.setattr(control, "replace_file", fail_like_a_kill)
            control.start_run(copy)
        assert "second as --workers-from" in invoke_command(*command, expected_status=1)

        assert not control.start_run(copy)
        machines.kill_nodes("coordinator-second")
        assert "second as --workers-from" in invoke_command(*command, expected_status=1)
        shutil.rmtree(second.path)
        assert "phase as --workers-from" in invoke_command(*command, expected_status=1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an archive must allow a start")
def test_start_beside_a_read_only_predecessor_is_recorded_or_refused(tmp_path, monkeypatch):
    def fail_write(*_):
        raise PermissionError

    predecessor = RunDirectory(tmp_path)
    monkeypatch.setattr(RunDirectory, "list_credential_names", lambda _: ["operator"])
    monkeypatch.setattr(successor, "replace_file", fail_write)
    with contextlib.suppress(DeploymentError):
        successor.store_start_marker(predecessor, "second")
        assert successor.has_start_marker(predecessor, "second")


def test_verifiers_keep_their_names_and_no_phase_has_outdated_settings(machines, monkeypatch):
    first, second = machines.verifier_addresses
    interrupt_command(monkeypatch, succession, "request_change", create_command(machines, "old"))
    invoke_command("configure", machines.operator, "--set=optimizer.learning_rate=0.001")
    output = invoke_command(*create_command(machines, "old"), expected_status=1)
    assert "have changed since" in output and machines.get_status()["state"] != "finished"

    command = *create_command(machines, "new"), f"--verifier={second},other:1,{first}"
    interrupt_command(monkeypatch, succession, "request_change", command)
    machines.pause_run()
    invoke_command("rollback", machines.operator, "--step=0", "--yes")
    for _ in range(2):
        invoke_command(*command)
        assert read_provenance(machines.root / "new/initial-weights")["step"] == 0
        verifiers = RunDirectory(machines.root / "new").read_config().cluster.verifiers
        assert verifiers == (first, second, "other:1")


@pytest.mark.parametrize(
    ("requested", "expected"),
    [
        ("b c", "removed b c"),
        ("c d", "d removed c"),
        ("c b a d", "a b c d"),
        ("d e", "d e"),
        ("a removed d", "a removed d"),
    ],
)
def test_verifier_keeps_its_index_with_its_address(requested, expected):
    predecessor = Predecessor("", 1, source_verifiers=("a", "b", "c", "removed"))
    for verifiers in (requested, expected):
        result = succession.keep_verifier_names(predecessor, tuple(verifiers.split()))
        assert result == tuple(expected.split())


def test_worker_that_joined_after_the_backup_enrols_in_the_next_phase(machines):
    root, invitation = machines.root, machines.create_invitation()
    invoke_command("backup", machines.operator, "--output", root / "backup")
    machines.start_worker("late", invitation, "--name=late")
    wait_until(lambda: (root / "late/verifiers.json").exists())
    machines.kill_nodes("late", *machines.names)
    machines.copy_bundles()
    invoke_command("restore", root / "backup", root / "verifier-0")
    machines.start_nodes()
    invoke_command("resume", machines.operator)
    machines.wait_for_more_steps(1)
    invoke_command(*create_command(machines, "second-run"))
    machines.kill_nodes()
    start_phase(machines, root / "second-run")
    machines.start_worker("late", invitation, "--name=late")
    machines.wait_for_status(
        lambda status: "late" in get_workers(status) or "has lost" in machines.read_output("late")
    )
    assert "late" in get_workers(machines.get_status())

"""Invitations in the ledger, their expiry and their labels, through `stagewise.Run`."""

import asyncio
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from safetensors.torch import load_file

import stagewise
from stagewise.deployment.access.expiry import resolve_expiry
from stagewise.deployment.access.invitations import issue_invitations, list_invitations
from stagewise.deployment.errors import EXIT_EVICTED, DeploymentError
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.storage import LedgerPosition
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.authority import save_credentials
from stagewise.transport.invitation import Ticket
from stagewise.verifier.ticket_expiry import is_ticket_expired
from tests.cluster import invoke_command
from tests.deployment.machines import Machines, wait_until
from tests.deployment.test_invitations import read_refusal

NOW = datetime(2030, 1, 1, tzinfo=UTC).timestamp()


def list_states(run, label):
    return [item.state for item in run.list_invitations(label=label)]


def test_second_operator_sees_and_revokes_invitations(tmp_path, caplog):
    with Machines(tmp_path, 1) as machines:
        second_directory = shutil.copytree(machines.operator, tmp_path / "second")
        first, second = stagewise.Run(machines.operator), stagewise.Run(second_directory)
        early = first.create_invitations(3, label="early")
        assert "They are valid" in caplog.text
        machines.start_run()
        first.create_invitations(10_001, label="bulk")
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(lambda _: first.create_invitations(label="bot"), range(8)))
        machines.kill_nodes()
        first.create_invitations(label="offline")
        machines.start_nodes()
        machines.start_worker("worker", early[0].text)
        machines.wait_for_more_steps(2)
        assert list_states(second, "offline") == []
        listing = first.list_invitations()
        assert len(listing) == 10_013 and listing[-10].line_number == 10_001
        shutil.rmtree(machines.operator / "invitations")
        assert second.list_invitations() == first.list_invitations() == listing

        output = invoke_command("revoke", "--label=early", second_directory)
        assert "Revoked 2 of 3" in output and "already used by worker 0" in output
        assert list_states(first, "early") == ["used", "revoked", "revoked"]
        assert "revoked this invitation" in read_refusal(machines, "refused", early[1].text)
        for label, expected in (
            ("Bot ", "One has 'bot'"),
            ("", "is empty"),
            ("b", "no invitation"),
        ):
            output = invoke_command("revoke", "--label", label, second_directory, expected_status=1)
            assert expected in output
        arguments = "--label=bot", early[2].text, second_directory
        assert "either" in invoke_command("revoke", *arguments, expected_status=2)
        assert "either" in invoke_command("revoke", second_directory, expected_status=2)
        assert list_states(first, "bot") == ["unused"] * 8
        result = second.revoke_invitations(early[0].text, listing[-1].invitation_id)
        assert result == ([listing[-1].invitation_id], {}, {early[0].invitation_id: 0})


def test_expired_invitation_enrols_nobody_and_its_worker_outlasts_a_restore(tmp_path):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        run = stagewise.Run(machines.operator)
        machines.start_worker("first", machines.create_invitation())
        machines.wait_for_more_steps(1)
        machines.kill_nodes("first")
        invoke_command("backup", machines.operator, "-o", tmp_path / "backup")
        options = "-n2", "--label=short", "--expires=1s"
        used, unused = invoke_command("invite", machines.operator, *options).split()
        machines.start_worker("worker", run.create_invitations(expires="1h")[0].text)
        machines.wait_for_more_steps(6)
        wait_until(lambda: list_states(run, "short") == ["expired", "expired"])
        assert "expired on" in read_refusal(machines, "late", unused)
        machines.kill_nodes("worker")
        machines.start_worker("worker", used)
        machines.wait_for_more_steps(6)
        assert list_states(run, "short") == ["expired", "expired"]

        machines.kill_nodes()
        machines.copy_bundles()
        invoke_command("restore", tmp_path / "backup", tmp_path / "verifier-0")
        machines.start_nodes()
        machines.wait_for_status(lambda status: status["state"] == "paused")
        invoke_command("resume", machines.operator)
        machines.wait_for_more_steps(2)
        assert "expired on" in read_refusal(machines, "late", unused)
        shutil.rmtree(machines.operator / "invitations")
        assert list_states(run, "short") == ["used", "expired"]


def test_released_invitation_is_unused_until_a_rotation(tmp_path):
    release = Path(__file__).parents[1] / "compatibility" / "releases" / "0.5.0"
    run_directory = RunDirectory(shutil.copytree(release, tmp_path / "run"))

    def list_stored_states():
        return [item.state for item in list_invitations(run_directory, LedgerState())]

    assert list_stored_states() == ["unused"]
    rotated = run_directory.load_authority().rotate_secret()
    save_credentials(run_directory.get_credentials_directory("operator"), rotated)
    issue_invitations(run_directory, 1, None, "")
    assert list_stored_states() == ["revoked", "unused"]


def test_documented_bot_invites_and_the_client_evicts_and_exports(tmp_path, monkeypatch):
    async def get_status_in_coroutine():
        return run.get_status()

    manual = (Path(__file__).parents[2] / "docs" / "python.md").read_text()
    example = re.search(r"```python\n(.*?)```", manual, re.DOTALL)[1]
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        monkeypatch.chdir(tmp_path)
        (tmp_path / "my-run").symlink_to(machines.operator)
        exec(example, names := {})
        run = names["run"]
        machines.start_worker("worker", names["invite_member"](7))
        assert "already have" in names["invite_member"](7)
        machines.wait_for_more_steps(2)
        assert asyncio.run(get_status_in_coroutine()).committed_step_count >= 2
        assert run.export_model("model", dtype="bfloat16") >= 2
        assert load_file(next(Path("model").glob("*.safetensors")))
        assert run.list_evictions() == []
        run.evict_worker(0, "left the forum")
        assert machines.processes["worker"].wait() == EXIT_EVICTED
        assert [item.evidence.detail for item in run.list_evictions()] == ["left the forum"]
        for request, expected in (
            (lambda: run.evict_worker(5), "not enrolled"),
            (lambda: run.evict_worker("0"), "integer"),
            (lambda: run.create_invitations(0), "count is 0"),
            (lambda: run.create_invitations(stage_index=-1), "does not exist"),
            (lambda: run.revoke_invitations(), "either"),
            (lambda: run.revoke_invitations("my-run/run.toml"), "'my-run/run.toml' is neither"),
            (lambda: run.export_model("model"), "not an empty directory"),
            (lambda: run.export_model("other", dtype="int8"), "dtype"),
            (lambda: stagewise.Run("model"), "not a run directory"),
        ):
            with pytest.raises(stagewise.RunError, match=expected):
                request()
        machines.kill_nodes()
        with pytest.raises(stagewise.RunError, match="later evictions"):
            run.list_evictions()


@pytest.mark.parametrize(
    ("expiry", "expected_hours"),
    [
        ("90min", 1.5),
        (" 1.5 Days", 36),
        ("2W", 336),
        ("2030-01-02", 24),
        ("2030-01-01t18:00+01:00", 17),
        ("2030-01-01 06:00:00 UTC", 6),
        (timedelta(hours=2), 2),
        (datetime(2030, 1, 3, tzinfo=UTC), 48),
        (datetime(2030, 1, 3).date(), 48),
    ],
)
def test_expiry_is_parsed(expiry, expected_hours):
    assert resolve_expiry(expiry, NOW) == NOW + 3600 * expected_hours


@pytest.mark.parametrize(
    "expiry", ["", "7", "1m", "0d", "-1d", "01/02/2031", "2029-12-31", "9999999w", "9" * 400 + "d"]
)
def test_ambiguous_or_past_expiry_is_refused(expiry):
    with pytest.raises(DeploymentError, match="the expiry"):
        resolve_expiry(expiry, NOW)


@pytest.mark.parametrize(
    ("expiry", "history_id", "is_expired"),
    [(None, 9, False), (300, 9, False), (150, 9, True), (150, 0, False), (50, 0, True)],
)
def test_only_a_receipt_of_a_lost_history_extends_a_ticket(expiry, history_id, is_expired):
    ledger = LedgerState(history_id=9, backup_unix_time=100.0)
    receipt = LedgerPosition(history_id, 1, 1, 1)
    assert is_ticket_expired(Ticket("id", None, 0, expiry), receipt, ledger, 200.0) == is_expired

"""How `stagewise worker` obtains its identity."""

import asyncio
import contextlib
import datetime
import random
import time
from concurrent.futures import ThreadPoolExecutor, wait
from unittest import mock

import pytest

from stagewise.cli import worker_invitation
from stagewise.config import ClusterConfig, RunConfig
from stagewise.deployment.errors import EXIT_REFUSED
from stagewise.deployment.nodes.volunteer import (
    open_identity,
    read_reservation,
    save_invitation,
    save_reservation,
)
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.base import RequestError
from stagewise.protocol.records import InvitationBatch
from stagewise.protocol.worker import Reserve
from stagewise.storage.ledger_state import LedgerState
from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.transport.authority import Authority
from stagewise.transport.invitation import (
    Ticket,
    create_invitation,
    format_invitation,
    open_ticket,
    parse_invitation,
)
from stagewise.verifier.admission import Admissions
from stagewise.verifier.ticket_expiry import (
    RESERVATION_SECONDS,
    create_reservation,
    is_ticket_expired,
)
from stagewise.volunteer.data_usage import DataUsage
from stagewise.volunteer.hours import parse_hours
from stagewise.volunteer.supervisor import RESERVATION_RETRY_SECONDS, Limits, Supervisor
from stagewise.worker.joining import Joiner
from stagewise.worker.node import run_worker
from tests.deployment.machines import Machines, wait_until
from tests.deployment.test_volunteer import INVITATION


def test_first_start_outside_the_hours_contacts_the_run(tmp_path):
    host = mock.Mock(random=random.Random(0))
    host.network.connect = mock.AsyncMock(side_effect=ConnectionError)
    invitation = mock.Mock(entry_points={"verifier-0": "owner:1"})

    async def run_node(progress, drain):
        await run_worker(host, invitation, mock.Mock(), mock.Mock(), progress=progress, drain=drain)

    async def run_at_noon():
        limits, noon = Limits(parse_hours("22:00-07:00")), datetime.datetime(2030, 1, 1, 12)
        supervisor = Supervisor(run_node, limits, DataUsage(tmp_path), lambda: noon)
        asyncio.get_running_loop().call_later(5, supervisor.stop.set)
        await supervisor.run()

    run_in_virtual_time(run_at_noon())
    assert host.network.connect.called


@pytest.mark.parametrize("start_hour", [12, 6], ids=["in_a_pause", "inside_the_hours"])
def test_reservation_is_repeated_and_renewed_during_the_pause(tmp_path, monkeypatch, start_hour):
    monkeypatch.setattr(asyncio, "to_thread", mock.AsyncMock())
    replies = [ConnectionError(), b"first", ConnectionError(), b"first", b"restored"]
    monkeypatch.setattr(Joiner, "_request_reservation", mock.AsyncMock(side_effect=replies))
    host = mock.Mock(random=random.Random(0))
    host.network.connect = mock.AsyncMock(side_effect=ConnectionError)
    invitation, saved, has_errors = mock.Mock(entry_points={"verifier-0": "owner:1"}), [b""], []

    async def run_node(progress, drain):
        options = {"reservation": saved[-1], "on_reservation": saved.append}
        arguments = host, invitation, mock.Mock(), mock.Mock()
        await run_worker(*arguments, progress=progress, drain=drain, **options)
        has_errors.append(progress.reservation_error is not None)

    async def run_supervisor():
        loop, limits = asyncio.get_running_loop(), Limits(parse_hours("22:00-07:00"))
        start_time = datetime.datetime(2030, 1, 1, start_hour, 59, 50)

        def get_local_time():
            return start_time + datetime.timedelta(seconds=loop.time())

        supervisor = Supervisor(run_node, limits, DataUsage(tmp_path), get_local_time)
        retry_count = len(replies) - (start_hour == 12)
        loop.call_later((retry_count + 0.5) * RESERVATION_RETRY_SECONDS, supervisor.stop.set)
        await supervisor.run()

    run_in_virtual_time(run_supervisor())
    assert saved == [b"", b"first", b"restored"]
    assert has_errors[-5:] == [True, False, False, False, False]


def test_only_a_current_ledger_renews_a_reservation():
    authority, cluster, host = Authority.create(), ClusterConfig(verifiers=("a:1",)), mock.Mock()
    invitation = create_invitation(authority, cluster, expiry_unix_time=1000)
    mirror = mock.Mock(state=LedgerState(run_id=authority.run_id))
    credentials = authority.issue_credentials("verifier-0")
    admissions = Admissions(host, RunConfig(), "verifier-0", credentials, mirror, {})

    def reserve_ticket(unix_time, history_id, reservation):
        host.get_unix_time.return_value, mirror.state.history_id = unix_time, history_id
        return admissions._reserve_ticket(Reserve(b"key", invitation.ticket, reservation)).content

    first = reserve_ticket(900, 0, b"")
    renewed = reserve_ticket(950, 1, first)
    assert renewed != first
    assert reserve_ticket(1001, 1, renewed) == renewed
    for arguments in [(1001, 1, first), (1000 + RESERVATION_SECONDS, 1, renewed)]:
        with pytest.raises(RequestError, match="expired"):
            reserve_ticket(*arguments)
    mirror.is_current = False
    assert reserve_ticket(950, 0, b"") == first
    for unix_time in (950, 1001):
        with pytest.raises(RequestError, match="current ledger"):
            reserve_ticket(unix_time, 0, renewed)


def test_reservation_extends_the_expiry_for_one_key_and_a_limited_time():
    key, ticket = b"key", Ticket("first", None, expiry_unix_time=1000)
    arguments = [(key, ticket, b"a"), (key, ticket, b"b"), (key, Ticket("second", None), b"a")]
    arguments.append((b"", ticket, b"a"))
    scopes = ("run", 0), ("run", 1), ("next phase", 0)
    ledgers = [LedgerState(run_id=run_id, history_id=history_id) for run_id, history_id in scopes]
    assert len({create_reservation(*item, state) for item in arguments for state in ledgers}) == 12
    ledger = mock.Mock(invitation_batches={})
    for unix_time, expected in [(1000, False), (1000 + RESERVATION_SECONDS, True)]:
        assert is_ticket_expired(ticket, None, ledger, unix_time, is_reserved=True) == expected


@pytest.mark.parametrize(
    ("unix_time", "label", "expected"), [(1000, "a", True), (999, "a", False), (1000, "b", False)]
)
def test_replacement_of_an_expired_invitation_ends_its_reservation(unix_time, label, expected):
    batches = InvitationBatch(0, "a", ("first",)), InvitationBatch(unix_time, label, ("second",))
    ledger = mock.Mock(invitation_batches=dict(enumerate(batches)))
    ticket = Ticket("first", None, expiry_unix_time=1000)
    assert is_ticket_expired(ticket, None, ledger, 1001, is_reserved=True) == expected


def test_reserved_invitation_admits_only_its_key_after_the_expiry(tmp_path):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["settings"])
        run_directory = RunDirectory(machines.operator)
        authority, cluster = run_directory.load_authority(), run_directory.read_config().cluster
        invitation = create_invitation(authority, cluster, expiry_unix_time=int(time.time()) - 1)
        with open_identity(tmp_path / "first") as key:
            credentials = authority.issue_credentials("verifier-0")
            ticket = open_ticket(authority.ticket_keys, invitation.ticket)
            ledger = LedgerState(run_id=authority.run_id)
            content = create_reservation(credentials.receipt_key, ticket, key.public_key, ledger)
        with open_identity(tmp_path / "second"):
            for name in ("first", "second"):
                save_reservation(tmp_path / name, invitation, content)
        hour, text = datetime.datetime.now().hour, format_invitation(invitation)
        machines.start_worker("second", text)
        machines.start_worker("paused", text, f"--hours={(hour + 6) % 24}-{(hour + 7) % 24}")
        for name in ("second", "paused"):
            assert machines.processes[name].wait() == EXIT_REFUSED
            assert "This invitation expired" in machines.read_output(name)
        machines.start_worker("first", text)
        machines.wait_for_status(lambda status: status["workers"])


def test_first_start_outside_the_hours_adds_no_member(tmp_path):
    """Before a stage's first commit, every enrolled worker counts toward its quorum."""
    hour = datetime.datetime.now().hour
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["settings"])
        option = f"--hours={(hour + 6) % 24}-{(hour + 7) % 24}"
        machines.start_worker("worker", invitation := machines.create_invitation(), option)
        wait_until(lambda: ":00: outside --hours" in machines.read_output("worker"))
        assert machines.get_status()["workers"] == []
        assert read_reservation(tmp_path / "worker", parse_invitation(invitation))


def test_concurrent_rejoins_select_different_state_directories(tmp_path, monkeypatch):
    """The second command starts before the first has opened its identity."""
    monkeypatch.setattr(worker_invitation, "_get_base_directory", lambda: tmp_path)
    monkeypatch.setattr(worker_invitation, "_read_piped_line", lambda: "")
    directories = {tmp_path / "run" / name for name in ("first", "second")}
    for directory in directories:
        save_invitation(directory, INVITATION)

    def select_directory():
        with contextlib.ExitStack() as selection:
            return worker_invitation.select_invitation(None, None, selection)[1]

    with ThreadPoolExecutor(1) as executor, contextlib.ExitStack() as selection:
        _, first = worker_invitation.select_invitation(None, None, selection)
        wait([second := executor.submit(select_directory)], timeout=0.5)
        with open_identity(first):
            selection.close()
            assert {first, second.result()} == directories


def test_selection_does_not_wait_for_a_worker_in_the_base_directory(tmp_path, monkeypatch):
    monkeypatch.setattr(worker_invitation, "_get_base_directory", lambda: tmp_path)
    monkeypatch.setattr(worker_invitation, "_read_piped_line", lambda: "")
    save_invitation(directory := tmp_path / "run" / "first", INVITATION)

    def select_directory():
        with contextlib.ExitStack() as selection:
            return worker_invitation.select_invitation(None, None, selection)[1]

    with ThreadPoolExecutor(1) as executor, open_identity(tmp_path):
        assert executor.submit(select_directory).result(timeout=30) == directory

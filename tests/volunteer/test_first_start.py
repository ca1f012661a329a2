"""How `stagewise worker` obtains its identity."""

import asyncio
import contextlib
import datetime
import random
from concurrent.futures import ThreadPoolExecutor, wait
from unittest import mock

import pytest

from stagewise.cli import worker_invitation
from stagewise.deployment.nodes.volunteer import open_identity, save_invitation
from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.volunteer.data_usage import DataUsage
from stagewise.volunteer.hours import parse_hours
from stagewise.volunteer.supervisor import Limits, Supervisor
from stagewise.worker.node import run_worker
from tests.deployment.machines import Machines, wait_until
from tests.deployment.test_volunteer import INVITATION


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first start is already drained")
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


def test_first_start_outside_the_hours_adds_no_member(tmp_path):
    """Before a stage's first commit, every enrolled worker counts toward its quorum."""
    hour = datetime.datetime.now().hour
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["settings"])
        option = f"--hours={(hour + 6) % 24}-{(hour + 7) % 24}"
        machines.start_worker("worker", machines.create_invitation(), option)
        wait_until(lambda: ":00: outside --hours" in machines.read_output("worker"))
        assert machines.get_status()["workers"] == []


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

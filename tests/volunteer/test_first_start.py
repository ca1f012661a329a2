"""How `stagewise worker` obtains its identity."""

import asyncio
import contextlib
import datetime
import random
from concurrent.futures import ThreadPoolExecutor, wait
from unittest import mock

from stagewise.cli import worker_invitation
from stagewise.deployment.nodes.volunteer import VERIFIERS_FILE_NAME, open_identity, save_invitation
from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.volunteer.data_usage import DataUsage
from stagewise.volunteer.hours import parse_hours
from stagewise.volunteer.supervisor import ENROLMENT_TIMEOUT_SECONDS, Limits, Supervisor
from stagewise.worker.node import run_worker
from tests.deployment.machines import Machines, wait_until
from tests.deployment.test_volunteer import INVITATION


def test_first_start_outside_the_hours_contacts_the_run_until_a_timeout(tmp_path):
    host = mock.Mock(random=random.Random(0))
    host.network.connect = mock.AsyncMock(side_effect=ConnectionError)
    invitation = mock.Mock(entry_points={"verifier-0": "owner:1"})

    async def run_node(progress, drain):
        await run_worker(host, invitation, mock.Mock(), mock.Mock(), progress=progress, drain=drain)

    async def run_at_noon():
        limits, noon = Limits(parse_hours("22:00-07:00")), datetime.datetime(2030, 1, 1, 12)
        supervisor = Supervisor(run_node, limits, DataUsage(tmp_path), lambda: noon, False)
        task = asyncio.create_task(supervisor.run())
        await asyncio.sleep(ENROLMENT_TIMEOUT_SECONDS + 5)
        assert not supervisor.is_node_running
        supervisor.stop.set()
        await task

    run_in_virtual_time(run_at_noon())
    assert host.network.connect.called


def test_first_start_outside_the_hours_enrols_and_pauses(tmp_path):
    hour = datetime.datetime.now().hour
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        option = f"--hours={(hour + 6) % 24}-{(hour + 7) % 24}"
        machines.start_worker("worker", machines.create_invitation(), option)
        machines.wait_for_status(lambda status: status["workers"])
        wait_until(lambda: ":00: outside --hours" in machines.read_output("worker"))
        assert machines.get_status()["committed_step_count"] == 0
    assert (tmp_path / "worker" / VERIFIERS_FILE_NAME).exists()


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

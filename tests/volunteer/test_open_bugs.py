"""Open bugs of `stagewise worker`."""

import asyncio
import datetime
import random
from unittest import mock

import pytest

from stagewise.deployment.nodes.volunteer import INVITATION_FILE_NAME, find_last_state_directory
from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.volunteer.data_usage import DataUsage
from stagewise.volunteer.hours import parse_hours
from stagewise.volunteer.supervisor import Limits, Supervisor
from stagewise.worker.node import run_worker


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the selection releases its lock")
def test_concurrent_rejoins_select_different_state_directories(tmp_path):
    """Both commands select before either opens its identity."""
    directories = {tmp_path / "run" / name for name in ("first", "second")}
    for directory in directories:
        directory.mkdir(parents=True)
        (directory / INVITATION_FILE_NAME).touch()
    assert {find_last_state_directory(tmp_path) for _ in directories} == directories

"""A command reads a large ledger state over a slow link."""

import functools

from stagewise.deployment import control
from stagewise.deployment.control import call_leader
from stagewise.deployment.ledger import quorum_read
from stagewise.deployment.ledger.ledger_copies import REPLY_TIMEOUT_SECONDS
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.base import Done
from stagewise.protocol.status import RevokeInvitations, SetPaused
from stagewise.protocol.storage import EncodedLedgerState, GetLedgerState
from stagewise.transport.link import LinkProfile
from stagewise.transport.system import create_host
from tests.deployment.machines import Machines

INVITATION_IDS = tuple(f"{index:024}" for index in range(10_000))
STATE_BITS = 8 * 2 * sum(map(len, INVITATION_IDS))


def test_download_of_the_state_may_outlast_the_reply_timeout(tmp_path, monkeypatch):
    link = LinkProfile(downlink_bits_per_second=STATE_BITS / (1.2 * REPLY_TIMEOUT_SECONDS))
    with Machines(tmp_path, 2) as machines:
        machines.start_run()
        machines.wait_for_status(lambda status: status["settings"])
        run_directory = RunDirectory(machines.operator)
        for request in (RevokeInvitations(INVITATION_IDS), SetPaused(True)):
            call_leader(run_directory, request, Done)
        monkeypatch.setattr(quorum_read, "create_host", functools.partial(create_host, link=link))
        state = quorum_read.read_current_state(run_directory)
        assert state.revoked_invitation_ids == set(INVITATION_IDS)
        monkeypatch.setattr(control, "create_host", functools.partial(create_host, link=link))
        reply = call_leader(
            run_directory, GetLedgerState(), EncodedLedgerState, REPLY_TIMEOUT_SECONDS
        )
        assert 8 * len(reply.data) > STATE_BITS

"""What bundles and backups can do, and `rotate-credentials` on a running deployment."""

import asyncio
import base64
import contextlib
import json
import re
import shutil
import sys

import pytest

from stagewise.deployment.access import rotation
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.resources import reserve_addresses
from stagewise.protocol.base import RequestError
from stagewise.protocol.storage import MirrorStatus, RequestPromise
from stagewise.transport.invitation import (
    create_invitation,
    format_invitation,
    open_ticket,
    parse_invitation,
)
from stagewise.transport.peers import Peers
from stagewise.transport.system import create_host
from tests.cluster import invoke_command
from tests.compatibility.create_run import RELEASES_DIRECTORY
from tests.deployment.machines import Machines, wait_until


def has_secret(directory, authority):
    secret = base64.b64encode(authority.secret)
    return any(secret in path.read_bytes() for path in directory.rglob("*") if path.is_file())


async def request_promise(bundle, verifier):
    directory = RunDirectory(bundle)
    peers = Peers(
        create_host(bundle, directory.load_any_credentials()), directory.read_config().cluster
    )
    try:
        await peers.call(verifier, RequestPromise(10**6, "coordinator-0"), MirrorStatus)
    finally:
        peers.close()


def install_credentials(machines, name):
    machines.kill_nodes(name)
    source = machines.operator / "bundles" / name / "credentials"
    shutil.copytree(source, machines.root / name / "credentials", dirs_exist_ok=True)
    machines.start_nodes(name)


def get_step_count(directory):
    return json.loads(invoke_command("status", directory, "--json"))["committed_step_count"]


def test_rotation_excludes_all_old_keys_and_enrolled_workers_continue(tmp_path, monkeypatch):
    with Machines(tmp_path, 2, "verification.min_live_workers=2") as machines:
        operator, authority = machines.operator, RunDirectory(machines.operator).load_authority()
        machines.start_run()
        invitations = {name: machines.create_invitation() for name in ("a", "b", "c", "unused")}
        for name in "abc":
            machines.start_worker(name, invitations[name], f"--name={name}")
        machines.wait_for_status(lambda status: len(status["workers"]) == 3)
        ids = {
            item["name"]: item["worker_id"] for item in machines.wait_for_more_steps(2)["workers"]
        }
        invoke_command("evict", ids["c"], tmp_path / "coordinator-0")
        invoke_command("backup", tmp_path / "verifier-0", "-o", tmp_path / "backup")
        assert has_secret(operator / "credentials", authority)
        assert not has_secret(operator / "bundles", authority)
        assert not has_secret(tmp_path / "backup", authority)
        for command, name in (("invite", "coordinator-0"), ("rotate-credentials", "verifier-0")):
            output = invoke_command(command, tmp_path / name, expected_status=1)
            assert "lacks the run's secret" in output
        with pytest.raises(RequestError, match="verifier-0 cannot write the ledger"):
            asyncio.run(request_promise(tmp_path / "verifier-0", "verifier-1"))

        stolen = shutil.copytree(operator, tmp_path / "stolen")
        with monkeypatch.context() as patch:
            patch.setattr(rotation, "write_bundle_credentials", lambda *_: sys.exit(9))
            invoke_command("rotate-credentials", operator, expected_status=9)
        invoke_command("rotate-credentials", operator)
        assert "credentials of its current bundle" in str(machines.get_status())
        for name in machines.names:
            install_credentials(machines, name)
        # A command on `operator` would present its receipt, and so end the wait for the workers'.
        step_count = wait_until(lambda: get_step_count(tmp_path / "coordinator-0"))
        wait_until(lambda: get_step_count(tmp_path / "coordinator-0") > step_count)
        status = machines.wait_for_more_steps(3)
        assert {item["name"]: item["worker_id"] for item in status["workers"]} == ids

        for command in ("pause", "rotate-credentials", "invite"):
            assert "newer credentials" in invoke_command(command, stolen, expected_status=1)
        forged = create_invitation(authority, RunDirectory(stolen).read_config().cluster)
        machines.start_worker("forged", format_invitation(forged))
        machines.start_worker("unused", invitations["unused"])
        machines.start_worker("c", invitations["c"])
        assert machines.processes["c"].wait() == 3
        for name in ("forged", "unused"):
            assert machines.processes[name].wait()
            assert "not valid for this run" in machines.read_output(name)
        machines.kill_nodes("a")
        machines.start_worker("a", invitations["a"])
        machines.start_worker("new", machines.create_invitation())
        machines.wait_for_status(
            lambda status: [item["state"] for item in status["workers"]].count("active") == 3
        )
        assert (tmp_path / "a/authority.json").exists()


def test_status_names_a_relay_that_has_missed_a_rotation(tmp_path):
    with contextlib.ExitStack() as stack:
        (address,) = reserve_addresses([], 1, stack)
        machines = stack.enter_context(Machines(tmp_path, 1, f'cluster.relays=["{address}"]'))
        machines.replace_disk("relay-0", machines.operator / "bundles/relay-0")
        machines.start_nodes("relay-0")
        machines.start_run()
        invoke_command("rotate-credentials", machines.operator)
        for name in machines.names:
            install_credentials(machines, name)

        def names_relay(status):
            return any(re.match("relay-0: .*needs the cred", text) for text in status["warnings"])

        machines.wait_for_status(names_relay)
        install_credentials(machines, "relay-0")
        assert not names_relay(machines.get_status())


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0", "0.5.0"])
def test_released_invitation_is_valid_in_the_next_phase_and_until_a_rotation(release):
    directory = RunDirectory(RELEASES_DIRECTORY / release)
    authority = directory.load_authority()
    ticket = parse_invitation((directory.path / "invitation.txt").read_text()).ticket
    assert open_ticket(directory.load_credentials("verifier-0").ticket_keys, ticket)
    assert open_ticket(authority.create_next_phase().ticket_keys, ticket)
    rotated = authority.rotate_secret()
    assert open_ticket(rotated.ticket_keys, ticket) is None
    old, new = (item.issue_credentials("verifier-0", 2) for item in (authority, rotated))
    assert (new.run_id, new.detector_secrets) == (old.run_id, old.detector_secrets)
    assert new.receipt_key != old.receipt_key

"""Invitations from creation to use or revocation, and a worker whose verifiers move."""

import json
import re

from stagewise.deployment.errors import EXIT_EVICTED, EXIT_REFUSED
from stagewise.launcher.resources import reserve_addresses
from tests.cluster import invoke_command
from tests.deployment.machines import Machines, wait_until


def list_invitations(machines, field_name):
    listing = json.loads(invoke_command("invitations", machines.operator, "--json"))
    return [invitation[field_name] for invitation in listing]


def read_refusal(machines, name, invitation):
    machines.start_worker(name, invitation)
    assert machines.processes[name].wait() == EXIT_REFUSED
    return machines.read_output(name)


def move_verifiers(machines, *indices):
    """Return the last new address."""
    machines.kill_nodes()
    for index in indices:
        (machines.verifier_addresses[index],) = reserve_addresses([], 1, machines)
    invoke_command("init", machines.operator, "--verifier", ",".join(machines.verifier_addresses))
    for name in machines.names:
        run_file = machines.operator / "bundles" / name / "run.toml"
        (machines.root / name / "run.toml").write_bytes(run_file.read_bytes())
    machines.start_nodes()
    return machines.verifier_addresses[index]


def test_invitations_are_listed_and_revoked_and_an_eviction_is_explained(tmp_path):
    with Machines(tmp_path, 1) as machines:
        operator = machines.operator
        lines = invoke_command("invite", operator, "-n", 5, "--label=forum\x1b[2J").splitlines()
        assert list_invitations(machines, "state") == ["unused"] * 5
        invitation_ids = list_invitations(machines, "invitation_id")
        machines.start_run()
        machines.start_worker("worker", lines[0])
        machines.wait_for_more_steps(1)

        assert "Revoked 1 of 1" in invoke_command("revoke", invitation_ids[1].upper(), operator)
        (tmp_path / "leaked.txt").write_text("\r\n\r\n".join(lines[:4]), "utf-8-sig")
        output = invoke_command("revoke", tmp_path / "leaked.txt", operator, expected_status=1)
        assert "Revoked 3 of 4" in output and "already used by worker 0" in output
        for argument, expected in (("0" * 24, "is neither"), (lines[4][:-9], "copy all of it")):
            assert expected in invoke_command("revoke", argument, operator, expected_status=1)
        machines.kill_nodes()
        machines.start_nodes()
        assert "revoked this invitation" in read_refusal(machines, "refused", lines[2])
        assert list_invitations(machines, "state") == ["used", *["revoked"] * 3, "unused"]
        listing = invoke_command("invitations", operator)
        assert re.search(rf"{invitation_ids[0]} +used +0 .* UTC +- +1  forum\\x1b", listing)

        invoke_command("evict", 0, operator, "--reason=retired")
        assert machines.processes["worker"].wait() == EXIT_EVICTED
        pattern = r"on [-\d]{10} [:\d]{8} UTC: The operator of the run removed it\.\n"
        (sentence,) = re.findall(pattern, machines.read_output("worker"))
        assert f"{sentence}  Reason: retired" in invoke_command("status", operator)
        machines.start_worker("worker", lines[4])
        assert machines.processes["worker"].wait() == EXIT_EVICTED
        assert list_invitations(machines, "state")[4] == "unused"


def test_worker_rejoins_after_every_verifier_has_moved(tmp_path):
    with Machines(tmp_path, 2) as machines:
        machines.start_run()
        invitation = machines.create_invitation()
        machines.start_worker("worker", invitation)
        machines.wait_for_more_steps(1)
        address = move_verifiers(machines, 0)
        wait_until(lambda: address in (tmp_path / "worker" / "verifiers.json").read_text())
        machines.kill_nodes("worker")
        move_verifiers(machines, 1)
        machines.start_worker("worker", invitation)
        machines.wait_for_more_steps(2)

        # After a move of all verifiers at once, only a new invitation has their addresses.
        machines.kill_nodes("worker")
        move_verifiers(machines, 0, 1)
        invitation = machines.create_invitation()
        machines.start_worker("worker", invitation)
        machines.wait_for_more_steps(2)
        assert "already used with another key" in read_refusal(machines, "second", invitation)
        assert list_invitations(machines, "worker_id") == [0, 0]


def test_first_step_waits_for_half_of_the_invited_workers(tmp_path):
    with Machines(tmp_path, 1, "verification.min_live_workers=auto") as machines:
        machines.start_run()
        lines = invoke_command("invite", machines.operator, "--count=6").splitlines()
        for index in range(2):
            machines.start_worker(f"worker-{index}", lines[index])
        status = machines.wait_for_status(lambda status: "2 of 3 have joined" in str(status))
        assert status["committed_step_count"] == 0
        machines.start_worker("worker-2", lines[2])
        machines.wait_for_more_steps(1)


def test_first_step_waits_for_invitations_that_no_leader_has_recorded(tmp_path):
    with Machines(tmp_path, 1, "verification.min_live_workers=auto") as machines:
        machines.start_run()
        machines.kill_nodes("coordinator-0")
        output = invoke_command("invite", machines.operator, "--count=6")
        machines.start_nodes("coordinator-0")
        machines.start_worker("worker", re.findall(r"stagewise1-\S+", output)[0])
        operator, machines.operator = machines.operator, tmp_path / "coordinator-0"
        machines.wait_for_status(lambda status: "1 of 15 have joined" in str(status))
        machines.operator = operator
        machines.wait_for_status(lambda status: "1 of 3 have joined" in str(status))

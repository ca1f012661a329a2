"""`invite --trusted` and `revoke`, on real processes."""

import json

import pytest

from tests.cluster import invoke_command
from tests.deployment.machines import Machines


@pytest.mark.parametrize("is_enrolled", [False, True])
def test_lone_worker_commits_only_while_it_is_trusted(tmp_path, is_enrolled):
    def wait_for_stall():
        return machines.wait_for_status(lambda status: "a step needs 2" in str(status["stalls"]))

    def get_invitation_state():
        return json.loads(invoke_command("invitations", machines.operator, "--json"))[-1]["state"]

    with Machines(tmp_path, 1, "verification.min_live_workers=auto") as machines:
        machines.start_run()
        if is_enrolled:
            machines.start_worker("worker", machines.create_invitation())
            assert wait_for_stall()["committed_step_count"] == 0
            machines.kill_nodes("worker")
        invitation = invoke_command("invite", machines.operator, "--trusted").strip()
        machines.start_worker("worker", invitation)
        machines.wait_for_more_steps(3)
        machines.kill_nodes("verifier-0")
        machines.start_nodes("verifier-0")
        machines.wait_for_more_steps(6)
        assert get_invitation_state() == "trusted"
        assert "no longer trusted" in invoke_command("revoke", invitation, machines.operator)
        step_count = machines.get_status()["committed_step_count"]
        assert wait_for_stall()["committed_step_count"] == step_count
        assert get_invitation_state() == "used"

"""`stagewise evict` needs the leader twice: for the eviction, and for the stored ban."""

from stagewise.deployment.access import exclusions, invitations
from tests.cluster import invoke_command
from tests.deployment.machines import Machines


def test_evict_asks_for_a_repetition_if_the_leader_ends_after_the_eviction(tmp_path, monkeypatch):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        machines.start_worker("worker", machines.create_invitation())
        machines.wait_for_more_steps(1)
        request_leader_state = exclusions.request_leader_state

        def kill_leader_and_request_state(run_directory):
            machines.kill_nodes("coordinator-0")
            return request_leader_state(run_directory)

        with monkeypatch.context() as patch:
            patch.setattr(exclusions, "request_leader_state", kill_leader_and_request_state)
            output = invoke_command("evict", 0, machines.operator, expected_status=1)
        assert "is evicted" not in output
        assert "Repeat the command" in output

        machines.start_nodes("coordinator-0")
        machines.wait_for_status(lambda status: status["is_current"] and status["leader_unix_time"])
        assert "its invitation" in invoke_command("evict", 0, machines.operator)


def test_ban_that_is_interrupted_before_it_is_stored_asks_for_a_repetition(tmp_path, monkeypatch):
    def interrupt_command(*arguments):
        raise KeyboardInterrupt

    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        machines.start_worker("worker", machines.create_invitation())
        machines.wait_for_status(lambda status: status["workers"])
        for module in (exclusions, invitations):
            monkeypatch.setattr(module, "store_exclusions", interrupt_command)
        for arguments in (("evict", 0), ("revoke", machines.create_invitation())):
            output = invoke_command(*arguments, machines.operator, expected_status=1)
            assert "Repeat the command" in output and "is evicted" not in output
        assert "Repeat" not in invoke_command("evict", 7, machines.operator, expected_status=1)

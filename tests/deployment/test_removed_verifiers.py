"""`init --remove-verifier` on a running deployment."""

import subprocess

from stagewise.deployment.nodes.volunteer import read_receipt
from stagewise.launcher.resources import reserve_addresses
from tests.cluster import STAGEWISE_COMMAND, invoke_command
from tests.deployment.machines import Machines, is_running, wait_until


def list_holders(status):
    return {status["stages"][0][key] for key in ("owner", "backup")}


def test_removed_verifiers_no_longer_count_toward_the_quorum(tmp_path):
    with Machines(tmp_path, 4, "verification.min_live_workers=2") as machines:
        operator = machines.operator
        machines.start_run()
        for index in range(2):
            machines.start_worker(f"worker-{index}", machines.create_invitation())
        assert list_holders(machines.wait_for_more_steps(2)) == {"verifier-0", "verifier-1"}
        invoke_command("backup", operator, "-o", tmp_path / "backup")
        for argument, message in (
            ("verifier-4", "matches 0 verifiers"),
            ("127.0.0.1", "matches 4 verifiers"),
            ("verifier-0,verifier-1,verifier-2", "two verifiers must remain"),
        ):
            command = "init", operator, "--remove-verifier", argument
            assert message in invoke_command(*command, expected_status=1)

        invoke_command("init", operator, "--remove-verifier=Verifier-0")
        with subprocess.Popen(
            [*STAGEWISE_COMMAND, "configure", operator], stdout=subprocess.PIPE, text=True
        ) as interrupted:
            next(line for line in interrupted.stdout if line.startswith("Moving"))
            interrupted.kill()
        invoke_command("configure", operator)
        assert machines.processes["verifier-0"].wait() == 0
        assert "was removed" in machines.read_output("verifier-0")
        # Two of four would be no majority.
        machines.kill_nodes("verifier-1")
        assert list_holders(machines.wait_for_more_steps(3)) == {"verifier-2", "verifier-3"}

        invoke_command("init", operator, "--remove-verifier=verifier-2")
        assert "only 1 verifiers" in invoke_command("configure", operator, expected_status=1)
        addresses = ["removed", "removed", *machines.verifier_addresses[2:]]
        invoke_command("init", operator, f"--verifier={','.join(addresses)}")
        assert "Removed verifier-1" in invoke_command("configure", operator)
        machines.names = ["coordinator-0", "verifier-2", "verifier-3"]
        machines.kill_nodes()
        machines.start_nodes()  # Their run files still have four verifiers.
        machines.wait_for_more_steps(2)
        invoke_command("backup", tmp_path / "coordinator-0", "-o", tmp_path / "later/backup")

        machines.kill_nodes()
        machines.copy_bundles()
        invoke_command("restore", tmp_path / "backup", tmp_path / "verifier-3")
        machines.start_nodes()
        invoke_command("resume", operator)  # It waits for the nodes, which are still starting.
        assert list_holders(machines.wait_for_more_steps(2)) == {"verifier-2", "verifier-3"}
    invoke_command("restore", tmp_path / "later/backup", tmp_path / "trial")
    invoke_command("audit", tmp_path / "trial")
    assert sorted(path.name for path in (tmp_path / "trial/nodes").iterdir()) == machines.names[1:]


def test_connected_workers_learn_of_the_verifiers_that_replace_all_others(tmp_path):
    with Machines(tmp_path, 2, "verification.min_live_workers=2") as machines:
        operator, invitations = machines.operator, [machines.create_invitation() for _ in range(2)]
        machines.start_run()
        for index, invitation in enumerate(invitations):
            machines.start_worker(f"worker-{index}", invitation)
        machines.wait_for_more_steps(2)
        addresses = reserve_addresses([], 2, machines)
        invoke_command("init", operator, "--add-verifier", ",".join(addresses))
        for name in ("verifier-2", "verifier-3"):
            machines.replace_disk(name, operator / "bundles" / name)
            machines.start_nodes(name)
            wait_until(lambda name=name: is_running(operator, name))
        invoke_command("configure", operator)
        invoke_command("init", operator, "--remove-verifier=verifier-1")
        invoke_command("configure", operator)
        receipt = read_receipt(tmp_path / "worker-1")
        wait_until(lambda: read_receipt(tmp_path / "worker-1") != receipt)
        assert machines.wait_for_more_steps(2)["stages"][0]["owner"] == "verifier-0"
        machines.kill_nodes("verifier-0", "worker-1")
        machines.start_worker("worker-1", invitations[1])
        assert list_holders(machines.wait_for_more_steps(3)) == {"verifier-2", "verifier-3"}

"""Relays on real processes: they change no result, and their loss costs only the open attempts."""

import signal

from stagewise.launcher.resources import reserve_addresses
from stagewise.protocol.records import Refusal
from tests.cluster import invoke_command
from tests.deployment.machines import Machines
from tests.promises.recorded_cluster import DEFAULT_COMPRESSION, RecordedCluster, check_history


def wait_for_relay_counts(cluster, expected):
    cluster.wait_until(lambda status: [stage.relay_count for stage in status.stages] == expected)
    return cluster.wait_for_more_steps(5)


def test_attacker_is_evicted_through_relays_and_a_killed_relay_gives_no_strike(tmp_path):
    overrides = ["local.relays_per_stage=2", *DEFAULT_COMPRESSION]
    attacks = ["noise,stage=0,start_step=6"]
    with RecordedCluster(tmp_path, attacks, overrides, stage_count=2, workers_per_stage=4) as run:
        wait_for_relay_counts(run, [2, 2])
        run.wait_until(lambda status: any(item.state == "evicted" for item in status.workers))
        run.signal_node("relay-1", signal.SIGKILL)
        run.stop_node("relay-1")
        wait_for_relay_counts(run, [2, 1])
        run.start_node("relay-1")
        status = wait_for_relay_counts(run, [2, 2])
        run.pause_after_steps(1)
    history = check_history(run)
    refusals = [item for item in history.records if isinstance(item, Refusal)]
    assert 1 <= sum("relay-1" in item.cause for item in refusals) <= 4
    struck = [item.name for item in status.workers if item.strike_count or item.state == "evicted"]
    assert struck == list(history.attacks)


def test_relay_joins_a_running_run_from_its_bundle(tmp_path):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        machines.start_worker("worker", machines.create_invitation())
        machines.wait_for_more_steps(1)
        [address] = reserve_addresses([], 1, machines)
        assert "stagewise relay" in invoke_command("init", machines.operator, f"--relay={address}")
        machines.replace_disk("relay-0", machines.operator / "bundles" / "relay-0")
        machines.start_nodes("relay-0")
        machines.wait_for_status(lambda status: any(s["relay_count"] for s in status["stages"]))
        machines.wait_for_more_steps(5)
        assert "verifier-0 + 1 relay" in invoke_command("status", machines.operator)

"""`init --from-run --keep-workers` on a running deployment."""

import json

import pytest

from stagewise.deployment.phases import inheritance, succession
from stagewise.deployment.run_directory import RunDirectory
from stagewise.detection.worker_record import WorkerRecord
from stagewise.launcher.resources import reserve_addresses
from tests.cluster import invoke_command
from tests.deployment.machines import Machines
from tests.deployment.test_inheritance import add_strike

CHANGES = ("model.sequence_length=48", "model.rotary_base=50000.0", "model.vocabulary_size=288")
WORKER_NAMES = ("first", "second", "third")


def start_phase(machines, directory):
    """Start the nodes from new directories, and leave the earlier run's nodes as they are."""
    machines.operator = directory
    for name in machines.names:
        machines.processes[f"earlier-{name}"] = machines.processes[name]
        (machines.root / name).rename(machines.root / f"before-{directory.name}-{name}")
    machines.copy_bundles()
    machines.start_run()


def get_workers(status):
    return {worker["name"]: worker for worker in status["workers"]}


def fail_like_a_kill(*arguments):
    raise SystemExit(9)


def test_running_workers_follow_through_two_phases_and_an_evicted_one_stays_out(
    tmp_path, monkeypatch
):
    with Machines(tmp_path, 2, "verification.min_live_workers=2") as machines:
        first, second, third = machines.operator, tmp_path / "phase-2", tmp_path / "phase-3"
        machines.start_run()
        invitations = {name: machines.create_invitation() for name in (*WORKER_NAMES, "newcomer")}
        for name in WORKER_NAMES:
            machines.start_worker(name, invitations[name], f"--name={name}")
        machines.wait_for_status(lambda status: len(status["workers"]) == 3)
        status = machines.wait_for_more_steps(3)
        options = "--from-run", first, "--keep-workers", *(f"--set={item}" for item in CHANGES)

        for mistake, message in (
            ("model.vocabulary_size=200", "at least as many"),
            ("model.stage_count=2", "model.stage_count"),
            ("model.hidden_size=128", "model.hidden_size"),
        ):
            command = "init", second, *options, f"--set={mistake}"
            assert message in invoke_command(*command, expected_status=1)
        with monkeypatch.context() as patch:
            patch.setattr(succession, "request_change", fail_like_a_kill)
            invoke_command("init", second, *options, expected_status=9)
        assert "to complete it" in invoke_command("start", second, expected_status=1)
        machines.wait_for_more_steps(1)
        invoke_command("evict", get_workers(status)["third"]["worker_id"], first)
        with monkeypatch.context() as patch:
            patch.setattr(inheritance, "create_inheritance", fail_like_a_kill)
            invoke_command("init", second, *options, expected_status=9)
        with monkeypatch.context() as patch:
            struck = {get_workers(status)["second"]["worker_id"]: add_strike(WorkerRecord(), 1)}
            patch.setattr(inheritance, "_collect_strikes", lambda *_: struck)
            assert "2 workers and 1 evictions" in invoke_command("init", second, *options)
        before = get_workers(status := machines.get_status())
        assert status["state"] == "finished"
        for command in (("evict", before["first"]["worker_id"], first), ("resume", first)):
            assert "has ended" in invoke_command(*command, expected_status=1)
        assert "--workers-from" in invoke_command("init", third, *options, expected_status=1)

        machines.kill_nodes()
        start_phase(machines, second)
        after = get_workers(status := machines.wait_for_more_steps(3))
        assert (
            status["settings"]["model.vocabulary_size"] == 288
            and status["stages"][0]["audit_count"]
        )
        assert (after["third"]["state"], after["second"]["strike_count"]) == ("evicted", 1)
        for name in WORKER_NAMES:
            assert after[name]["worker_id"] == before[name]["worker_id"]
            assert after[name]["committed_step_count"] >= before[name]["committed_step_count"]
        assert machines.processes["third"].wait() == 3
        machines.start_worker("third", invitations["third"])
        machines.start_worker("another-key", invitations["third"])
        machines.start_worker("newcomer", invitations["newcomer"], "--name=newcomer")
        assert machines.processes["third"].wait() == 3
        assert machines.processes["another-key"].wait()
        assert "already used" in machines.read_output("another-key")
        machines.wait_for_status(lambda status: "newcomer" in get_workers(status))
        assert len(json.loads(invoke_command("invitations", second, "--json"))) == 4

        # The third phase has other addresses, which only the verifiers of the second know.
        coordinator, *verifiers = reserve_addresses([], 3, machines)
        addresses = f"--coordinator={coordinator}", f"--verifier={','.join(verifiers)}"
        invoke_command("init", third, "--from-run", second, "--workers-from", second, *addresses)
        machines.kill_nodes("coordinator-0", "verifier-0")
        start_phase(machines, third)
        workers = get_workers(machines.wait_for_more_steps(3))
        assert workers["third"]["state"] == "evicted" and len(workers) == 4
        assert (workers["first"]["strike_count"], workers["second"]["strike_count"]) == (0, 1)
        assert all(machines.processes[name].poll() is None for name in ("first", "second"))
        machines.pause_run()
        invoke_command("audit", tmp_path / "verifier-0")
        assert RunDirectory(third).read_config().model.rotary_base == 50000


@pytest.mark.parametrize("option", ["--keep-workers", "--tokenizer=bytes", "--workers-from=."])
def test_option_needs_from_run(tmp_path, option):
    assert "needs --from-run" in invoke_command("init", tmp_path, option, expected_status=2)


def test_stopped_run_cannot_hand_over_its_workers(tmp_path):
    with Machines(tmp_path, 2) as machines:
        command = "init", tmp_path / "new", "--from-run", machines.operator, "--keep-workers"
        assert "must be running" in invoke_command(*command, expected_status=1)
        assert not (tmp_path / "new/predecessor.json").exists()

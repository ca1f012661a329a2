"""A change of settings reaches every node and worker at one step, through the real commands."""

import contextlib
import shutil

import pytest
from msgspec.structs import replace

from stagewise.deployment.ledger.stored_status import read_longest_ledger
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.resources import reserve_addresses
from stagewise.protocol.records import Commit, Settings
from stagewise.protocol.settings import STORED_RUN_DEFAULTS
from stagewise.protocol.status import ChangeSettings
from stagewise.storage.files import read_records
from stagewise.transport.connection import Connection
from tests.cluster import invoke_command, run_command, start_cluster
from tests.deployment.test_separate_commands import initialize_run, start_command, wait_for_status
from tests.deployment.update_logs import read_learning_rates
from tests.storage.records import write_ledger

RATE_KEY = "optimizer.learning_rate"
CONSTANT_RATE = [
    "optimizer.warmup_steps=0",
    "optimizer.final_learning_rate_fraction=1",
    "training.overlap_ramp_steps=0",
]


def lose_reply(call):
    async def call_and_fail(connection, request, reply_type):
        reply = await call(connection, request, reply_type)
        if isinstance(request, ChangeSettings):
            raise ConnectionError("the reply is lost")
        return reply

    return call_and_fail


def test_configure_changes_the_rate_and_the_codecs_under_running_workers(tmp_path, monkeypatch):
    overrides = [*CONSTANT_RATE, "storage.snapshot_interval_steps=2000", f"{RATE_KEY}=0.003"]
    sizes = {"stage_count": 2, "workers_per_stage": 3, "steps": 100_000}
    with start_cluster(tmp_path, overrides=overrides, **sizes) as cluster:
        cluster.wait_for_steps(3)
        outdated_text = cluster.run_directory.run_file.read_text()
        process_ids = list(map(cluster.get_pid, cluster.nodes))
        changes = [f"{RATE_KEY}=0.001", "compression.hand_off=int8"]
        changes += ["compression.weight_gradient=int4", "training.microbatch_count=24"]
        output = invoke_command("configure", tmp_path, *(f"--set={item}" for item in changes))
        assert f"{RATE_KEY}: 0.003 -> 0.001" in output
        first_step = int(output.split()[-1].rstrip("."))
        status = cluster.wait_for_steps(first_step + 25)
        assert all(worker.state != "evicted" for worker in status.workers)
        assert list(map(cluster.get_pid, cluster.nodes)) == process_ids
        with monkeypatch.context() as patch:
            patch.setattr(Connection, "call", lose_reply(Connection.call))
            arguments = ("configure", tmp_path, "--set=training.max_sample_retries=5")
            assert "may still take effect" in invoke_command(*arguments, expected_status=1)
        cluster.wait_for_steps(cluster.get_status().committed_step_count + 1)
        assert "already has" in invoke_command(*arguments)
        for override, cause in [("training.seed=1", "cannot change"), ("data.revision=1", "init")]:
            arguments = ("configure", tmp_path, "--set", override)
            assert cause in invoke_command(*arguments, expected_status=1)
        cluster.run_directory.run_file.write_text(outdated_text)
        assert "is older than" in invoke_command("configure", tmp_path, expected_status=1)

    for rates in read_learning_rates(cluster.run_directory):
        assert min(rates) < first_step < max(rates)
        # Four steps in flight halve the rate.
        expected = {step: 1.5e-3 if step < first_step else 5e-4 for step in rates}
        assert rates == pytest.approx(expected)
    assert "The audit passed" in invoke_command("audit", tmp_path)

    records = list(read_records(read_longest_ledger(cluster.run_directory)[0]))
    assert sum(isinstance(record, Settings) for record in records) == 3
    first, *_, last = (record for record in records if isinstance(record, Commit))
    stale_stage = replace(last.stages[1], settings_hash=first.settings_hash)
    records[records.index(last)] = replace(last, stages=(last.stages[0], stale_stage))
    for path in tmp_path.glob("nodes/*/ledger.sqlite"):
        write_ledger(path.parent, records)
    assert "stage 1: settings_hash" in invoke_command("audit", tmp_path, expected_status=1)


def test_outdated_and_edited_run_files_do_not_change_the_settings(tmp_path):
    directory = tmp_path / "operator"

    def start_node(name):
        shutil.copytree(directory / "bundles" / name, tmp_path / name, dirs_exist_ok=True)
        return start_command(stack, name.partition("-")[0], tmp_path / name)

    with contextlib.ExitStack() as stack:
        *coordinators, verifier = reserve_addresses([], 3, stack)
        arguments = ["--coordinator", ",".join(coordinators), "--verifier", verifier]
        initialize_run(directory, *arguments, f"--set={RATE_KEY}=0.003")
        outdated = shutil.copytree(directory / "bundles" / "coordinator-1", tmp_path / "outdated")
        start_node("verifier-0")
        coordinator = start_node("coordinator-0")
        invoke_command("start", directory)
        wait_for_status(directory, lambda status: status.settings)

        run_files = {path: path.read_text() for path in directory.rglob("run.toml")}
        for override in ("model.sequence_length=16", "data.validation_fraction=0.1"):
            invoke_command("init", directory, "--set", override, expected_status=1)
        assert run_files == {path: path.read_text() for path in run_files}

        invoke_command("init", directory, f"--set={RATE_KEY}=0.001")
        coordinator.kill()
        coordinator = start_node("coordinator-0")
        wait_for_status(directory, lambda status: status.settings.get(RATE_KEY) == 0.001)

        coordinator.kill()
        start_command(stack, "coordinator", outdated)
        wait_for_status(directory, lambda status: status.leader == "coordinator-1")
        output = invoke_command("configure", directory, "--set=training.step_count=7")
        assert "step_count: 100000 -> 7" in output and RATE_KEY not in output
        assert wait_for_status(directory, lambda status: status.leader).target_step_count == 7

        run_file = tmp_path / "coordinator-0" / "run.toml"
        run_file.write_text(run_file.read_text().replace("rate = 0.001", "rate = 0.5"))
        error = run_command("coordinator", run_file.parent, expected_status=1).stderr
        assert f"{RATE_KEY}: 0.001 -> 0.5" in error and "Traceback" not in error


def test_stored_run_keeps_its_value_of_a_key_that_its_file_lacks(tmp_path, monkeypatch):
    monkeypatch.setitem(STORED_RUN_DEFAULTS, "training.max_sample_retries", 9)
    run_directory = RunDirectory(tmp_path)
    run_directory.run_file.write_text("[training]\nseed = 4\n")
    initialize_run(tmp_path)
    assert run_directory.read_config().training.max_sample_retries == 3
    for path in tmp_path.rglob("run.toml"):
        path.write_text(path.read_text().replace("max_sample_retries = 3", ""))
    assert run_directory.read_config().training.max_sample_retries == 9

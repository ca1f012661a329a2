"""`stagewise local` as a user runs it: its files, resuming, restarts, and how it ends."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import time

import psutil
import pytest

from tests.cluster import STAGEWISE_COMMAND, create_overrides, run_command

ADVERSARY_SOURCE = """
class Negate:
    def __init__(self, seed, factor):
        self.factor = factor

    def corrupt_activation(self, output, context):
        return -self.factor * output
"""


def create_arguments(directory, steps, **sizes):
    overrides = create_overrides(steps, stage_count=2, **sizes)
    return ["local", "--run-dir", str(directory), *(f"--set={override}" for override in overrides)]


def read_json(path):
    return json.loads(path.read_text())


def wait_until(get_value):
    while not (value := get_value()):
        time.sleep(0.05)
    return value


def is_alive(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


@contextlib.contextmanager
def start_launcher(directory):
    """Yield the launcher of a long run, once it has reported a step."""
    command = [*STAGEWISE_COMMAND, *create_arguments(directory, steps=100_000)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as launcher:
        try:
            read_reported_step(launcher)
            yield launcher
        finally:
            launcher.kill()


def read_reported_step(launcher):
    return next(int(line.split()[1]) for line in launcher.stdout if line.startswith("step "))


def test_summary_and_attackers_persist_across_a_resume(tmp_path, monkeypatch):
    (tmp_path / "custom_adversary.py").write_text(ADVERSARY_SOURCE)
    monkeypatch.chdir(tmp_path)
    directory = tmp_path / "run"
    attacks = ["--attack=zeros,stage=1", "--attack=custom_adversary:Negate,factor=9,start_step=14"]
    output = run_command(*create_arguments(directory, 12, workers_per_stage=4), *attacks).stdout
    first = read_json(directory / "summary.json")
    assert "step 11 committed" in output and "evicted worker" in output
    assert re.search(r" UTC: [A-Z][a-z ,']+\.\n  Statistics: check .* strike count", output)

    run_command("local", "--run-dir", directory, "--steps", 28)
    summary = read_json(directory / "summary.json")
    assert summary["committed_step_count"] == len(summary["step_seconds"]) == 28
    assert summary["losses"][:12] == first["losses"]
    assert summary["validation_loss"] < first["validation_loss"]
    assert summary["goodput"] > 0 and summary["dropped_microbatch_count"] > 0
    assert len(summary["stage_hashes"]) == 2 and len(summary["workers"]) == 8
    attackers = [worker for worker in summary["workers"] if worker["attack"]]
    assert sorted(worker["first_attack_step"] for worker in attackers) == [0, 14]
    for worker in summary["workers"]:
        if worker["attack"]:
            step_count = worker["evicted_step"] - worker["first_attack_step"] + 1
            assert 1 <= step_count <= worker["attempts_to_evict"] <= 20
        else:
            assert worker["evicted_step"] is worker["attempts_to_evict"] is None
    for path in (directory / "run.toml", directory / "nodes.json", *directory.glob("nodes/*/*")):
        assert path.is_dir() or b"custom_adversary" not in path.read_bytes()

    nodes = read_json(directory / "nodes.json")
    assert len(nodes) == 11 and not any(node["is_running"] for node in nodes)

    status = json.loads(run_command("status", "--json", directory).stdout)
    assert (status["state"], status["committed_step_count"]) == ("finished", 28)
    assert [stage["weights_hash"] for stage in status["stages"]] == summary["stage_hashes"]
    refusal = run_command(
        "local", "--run-dir", directory, "--set=model.hidden_size=32", expected_status=1
    )
    assert "model.hidden_size = 32" in refusal.stderr
    shutil.rmtree(directory / "nodes")
    assert "no copy" in run_command("local", "--run-dir", directory, expected_status=1).stderr


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_no_process_outlives_the_launcher(tmp_path, signal_number):
    with start_launcher(tmp_path) as launcher:
        processes = psutil.Process(launcher.pid).children(recursive=True)
        nodes = read_json(tmp_path / "nodes.json")
        assert len(nodes) == 7 and {node["pid"] for node in nodes} <= {p.pid for p in processes}
        reported_step = read_reported_step(launcher)
        os.kill(nodes[-1]["pid"], signal.SIGSTOP)
        launcher.send_signal(signal_number)
        launcher.communicate()
    if signal_number == signal.SIGKILL:
        wait_until(lambda: not any(map(is_alive, processes)))
    else:
        assert launcher.returncode == 130 and not any(map(is_alive, processes))
        assert read_json(tmp_path / "summary.json")["committed_step_count"] > reported_step


def test_killed_nodes_restart_without_their_directories(tmp_path):
    def get_status():
        return json.loads(run_command("status", "--run-dir", tmp_path, "--json").stdout)

    with start_launcher(tmp_path):
        nodes = {node["name"]: node for node in read_json(tmp_path / "nodes.json")}
        victims = [nodes["verifier-1"], nodes["worker-0-1"]]
        for node in victims:
            os.kill(node["pid"], signal.SIGSTOP)
            shutil.rmtree(node["directory"])
            os.kill(node["pid"], signal.SIGKILL)

        def have_restarted():
            pids = {node["pid"] for node in read_json(tmp_path / "nodes.json")}
            return pids.isdisjoint(node["pid"] for node in victims)

        wait_until(have_restarted)
        step_count = get_status()["committed_step_count"]
        wait_until(lambda: get_status()["committed_step_count"] > step_count + 1)
        assert len(get_status()["workers"]) == 4


@pytest.mark.parametrize(
    ("argument", "expected_text"),
    [
        ("--attack=zeroes", "unknown attack 'zeroes'"),
        ("--attack=missing_module:Attack", "cannot load adversary"),
        ("--steps=0", "training.step_count = 0"),
        ("--set=data.sources=missing.txt", "missing.txt"),
    ],
)
def test_wrong_argument_is_refused_before_any_node_starts(tmp_path, argument, expected_text):
    result = run_command("local", "--run-dir", tmp_path, argument, expected_status=1)
    assert expected_text in result.stderr and "Traceback" not in result.stderr
    assert not (tmp_path / "nodes").exists()

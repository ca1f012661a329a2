"""A deployment as the guide describes it, with one command for each node, on loopback."""

import contextlib
import json
import shutil
import signal
import subprocess
import sys
import time

import pytest

from stagewise.cli.formatting import KERNEL_NOTICE
from stagewise.deployment.control import get_run_status
from stagewise.deployment.errors import EXIT_EVICTED, DeploymentError
from stagewise.deployment.nodes.volunteer import open_identity, read_invitation
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.resources import reserve_addresses
from tests.cluster import STAGEWISE_COMMAND, create_overrides, invoke_command
from tests.deployment.machines import wait_until


def initialize_run(directory, *arguments):
    overrides = [f"--set={override}" for override in create_overrides(100_000, stage_count=1)]
    overrides.append("--set=verification.min_live_workers=1")
    return invoke_command("init", directory, *overrides, *arguments)


def wait_for_status(directory, condition):
    while not condition(status := get_run_status(RunDirectory(directory))):
        time.sleep(0.1)
    return status


def start_command(stack, *arguments):
    process = subprocess.Popen(
        [*STAGEWISE_COMMAND, *map(str, arguments)],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    stack.enter_context(process)
    stack.callback(process.kill)
    return process


def test_run_from_init_to_eviction_and_a_new_run(tmp_path):
    directory = tmp_path / "operator"
    with contextlib.ExitStack() as stack:
        coordinator, verifier = reserve_addresses([], 2, stack)
        initialize_run(directory, "--coordinator", coordinator, "--verifier", verifier)
        trusted_nodes = []
        for role in ("coordinator", "verifier"):
            bundle = shutil.copytree(directory / "bundles" / f"{role}-0", tmp_path / role)
            trusted_nodes.append(start_command(stack, role, bundle))
        invoke_command("start", directory)
        assert wait_for_status(directory, lambda status: status.leader).committed_step_count == 0

        invitation = invoke_command("invite", directory).strip()
        arguments = ["worker", invitation, "--name=[bold]Ada\x1b[2J", "--state-dir", tmp_path / "w"]
        worker = start_command(stack, *arguments, "--device=CPU", "--upload-mbit=1000")
        wait_for_status(directory, lambda status: status.committed_step_count >= 2)
        worker.send_signal(signal.SIGINT)
        output = worker.communicate()[0]
        assert KERNEL_NOTICE in output and "Left the run" in output and worker.returncode == 0
        assert wait_for_status(directory, lambda status: status.stalls).stalls[0].stage_index == 0
        assert "stalled: stage 0" in invoke_command("status", directory)

        assert f"stagewise resume {directory}" in invoke_command("pause", directory)
        worker = start_command(stack, *arguments, "--device=cpu", "--download-mbit=100")
        paused = wait_for_status(directory, lambda status: status.stages[0].live_worker_count)
        assert paused.state == "paused" and len(paused.workers) == 1
        invoke_command("resume", "--run-dir", directory)
        wait_for_status(
            directory, lambda status: status.committed_step_count > paused.committed_step_count
        )

        assert "not enrolled" in invoke_command("evict", 99, directory, expected_status=1)
        assert "operator" in invoke_command("pause", tmp_path / "verifier", expected_status=1)
        invoke_command("evict", paused.workers[0].worker_id, directory, "--reason=test reason")
        assert "test reason" in worker.communicate()[0] and worker.returncode == EXIT_EVICTED
        listing = invoke_command("status", directory, "--workers")
        assert "[bold]Ada" in listing and "\x1b" not in listing and "test reason" in listing

        listings = [
            invoke_command("contributions", paused.workers[0].worker_id, path)
            for path in (directory, tmp_path / "coordinator")
        ]
        assert listings[0] == listings[1] and "committed steps: 0-" in listings[0]

        invoke_command("init", tmp_path / "second", "--from-run", directory)
        checkpoint = RunDirectory(tmp_path / "second").read_config().model.checkpoint
        assert checkpoint == str(tmp_path / "second" / "initial-weights")

        for node in trusted_nodes:
            node.terminate()
            assert "Traceback" not in node.communicate()[0] and node.returncode == 0
        stopped = json.loads(invoke_command("status", "--json", tmp_path / "coordinator"))
        assert stopped["state"] == "stopped" and stopped["workers"][0]["state"] == "evicted"

        run_file = tmp_path / "verifier" / "run.toml"
        run_file.write_text(run_file.read_text().replace("hidden_size = 64", "hidden_size = 32"))
        output = start_command(stack, "verifier", tmp_path / "verifier").communicate()[0]
        assert "model.hidden_size = 32: this run was created with 64" in output


def test_init_again_updates_bundles_and_keeps_comments_and_identity(tmp_path):
    output = initialize_run(tmp_path, "--verifier=a.example,b.example", "--verifier=a.example")
    assert all(word in output for word in ("memory", "disk", "verifier", "worker"))
    run_directory = RunDirectory(tmp_path)
    run_id = run_directory.load_credentials("operator").run_id
    text = run_directory.run_file.read_text().replace("seed = 0", "seed = 5  # a note")
    run_directory.run_file.write_text(text)
    invoke_command("init", tmp_path, "--set=training.step_count=9")
    bundle = run_directory.get_bundle("verifier-2")
    config = bundle.read_config()
    assert config == run_directory.read_config()
    assert (config.training.seed, config.training.step_count) == (5, 9)
    assert config.cluster.verifiers == ("a.example:7410", "b.example:7410", "a.example:7411")
    assert bundle.load_credentials("verifier-2").run_id == run_id
    assert "# a note" in run_directory.run_file.read_text()


def test_init_refuses_a_wildcard_address(tmp_path):
    assert "--listen" in invoke_command("init", tmp_path, "--verifier=0.0.0.0", expected_status=1)


def test_verifier_without_the_checkpoint_stalls_with_the_cause(tmp_path):
    with contextlib.ExitStack() as stack:
        coordinator, verifier = reserve_addresses([], 2, stack)
        initialize_run(tmp_path, "--coordinator", coordinator, "--verifier", verifier)
        bundle = RunDirectory(tmp_path).get_bundle("verifier-0")
        setting = f"[model]\ncheckpoint = '{tmp_path / 'absent'}'"
        bundle.run_file.write_text(bundle.run_file.read_text().replace("[model]", setting))
        start_command(stack, "coordinator", tmp_path / "bundles" / "coordinator-0")
        process = start_command(stack, "verifier", bundle.path)
        invoke_command("start", tmp_path)
        wait_until(
            lambda: "absent is not a directory" in invoke_command("status", tmp_path, "--json")
        )
        assert process.poll() is None
        process.terminate()
        output = process.communicate()[0]
    assert "absent is not a directory" in output and "Traceback" not in output


def test_invitations_are_distinct_and_survive_a_text_editor(tmp_path):
    with contextlib.ExitStack() as stack:
        initialize_run(tmp_path, "--coordinator", *reserve_addresses([], 1, stack))
        lines = invoke_command("invite", tmp_path, "--count=50").splitlines()
    assert len({read_invitation(line).ticket for line in lines}) == 50
    (tmp_path / "saved.txt").write_text(f"{lines[0][:60]}\r\n{lines[0][60:]}\r\n", "utf-8-sig")
    assert read_invitation(str(tmp_path / "saved.txt")) == read_invitation(lines[0])
    assert "copy all of it" in invoke_command("worker", lines[0][:-9], expected_status=1)
    assert "--device" in invoke_command("worker", lines[0], "--device=gpu", expected_status=2)
    assert "stage_count" in invoke_command("invite", tmp_path, "--stage=1", expected_status=2)


def test_state_directory_keeps_its_key_and_admits_one_worker(tmp_path):
    with open_identity(tmp_path) as key, pytest.raises(DeploymentError, match="another worker"):
        open_identity(tmp_path).__enter__()
    with open_identity(tmp_path) as reloaded_key:
        assert reloaded_key.public_key == key.public_key


def test_status_imports_no_numerical_library(tmp_path):
    with contextlib.ExitStack() as stack:
        coordinator, verifier = reserve_addresses([], 2, stack)
        initialize_run(tmp_path, "--coordinator", coordinator, "--verifier", verifier)
        command = [sys.executable, "-X", "importtime", "-m", "stagewise", "status", tmp_path]
        result = subprocess.run(command, capture_output=True, text=True, check=True)
    modules = {line.rpartition("|")[2].strip() for line in result.stderr.splitlines()}
    assert "click" in modules and modules.isdisjoint({"torch", "numpy", "aiohttp"})


@pytest.mark.parametrize(
    "module_names",
    [
        "stagewise.deployment.nodes.trusted_nodes",
        "stagewise.cli.init, stagewise.data.checks, stagewise.deployment.planning.requirements",
    ],
    ids=["coordinator", "init"],
)
def test_command_imports_neither_pytorch_nor_the_kernels(module_names):
    script = f"import sys, {module_names}; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert "torch" not in modules and "numba" not in modules

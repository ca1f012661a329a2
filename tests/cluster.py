"""Starts a small cluster of real processes for a test.

    with start_cluster(tmp_path, steps=20, attacks=["zeros"]) as cluster:
        cluster.wait_for_steps(3)
        cluster.erase_node("verifier-1")
        cluster.wait_until_finished()

`LocalCluster` also has `signal_node`, `stop_node`, `start_node`, `wait_until` and `get_status`.
Starting again on the same directory resumes the run.
"""

import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

from click.testing import CliRunner

from stagewise.cli.main import main
from stagewise.config import RunConfig
from stagewise.deployment.configuration.run_file import load_config
from stagewise.launcher.cluster import LocalCluster

STAGEWISE_COMMAND = (sys.executable, "-m", "stagewise")


def create_overrides(
    steps: int = 1000, stage_count: int = 3, workers_per_stage: int = 2, microbatch_count: int = 16
) -> list[str]:
    """Return the settings that reduce the `tiny` preset to a cluster of about ten processes."""
    return [
        f"training.step_count={steps}",
        f"training.microbatch_count={microbatch_count}",
        f"model.stage_count={stage_count}",
        f"model.layer_count={stage_count}",
        "model.sequence_length=32",
        "optimizer.warmup_steps=20",
        "optimizer.decay_steps=1000",
        f"local.workers_per_stage={workers_per_stage}",
    ]


def create_config(overrides: Sequence[str] = (), **sizes: int) -> RunConfig:
    """`sizes` are the arguments of `create_overrides`."""
    return load_config(preset="tiny", overrides=[*create_overrides(**sizes), *overrides])


def start_cluster(
    directory: Path, attacks: Sequence[str] = (), overrides: Sequence[str] = (), **sizes: int
) -> LocalCluster:
    """Return a cluster that starts when its `with` block is entered."""
    return LocalCluster(directory, create_config(overrides, **sizes), attacks)


def run_command(*arguments: object, expected_status: int = 0) -> subprocess.CompletedProcess[str]:
    """Run `stagewise` in a new process, and check its exit status."""
    result = subprocess.run(
        [*STAGEWISE_COMMAND, *map(str, arguments)], capture_output=True, text=True
    )
    assert result.returncode == expected_status, result.stdout + result.stderr
    return result


def invoke_command(*arguments: object, expected_status: int = 0) -> str:
    """Run a command that starts no node, in this process, and return its output."""
    result = CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == expected_status, result.output
    return result.output

"""Trains a small model with CPU workers and GPU workers, which audit each other by hash."""

import argparse
import contextlib
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from stagewise.deployment.configuration.run_file import load_config
from stagewise.launcher.cluster import LocalCluster
from stagewise.protocol.records import Commit, Strikes
from stagewise.protocol.status import RunStatus
from stagewise.storage.files import read_records

STAGEWISE_COMMAND = (sys.executable, "-m", "stagewise")
SETTINGS = (
    "model.stage_count=3",
    "model.layer_count=6",
    "model.hidden_size=256",
    "model.intermediate_size=688",
    "compression.hand_off=int6",
    "compression.weight_gradient=auto",
    "compression.weights=int0.5",
    "training.microbatch_count=30",
    "training.step_count=100000",
    "optimizer.learning_rate=1e-3",
    "scheduling.participation=1.0",
    "local.workers_per_stage=3",
)
DEVICE_WORKERS_PER_STAGE = 2
NAME_PREFIX = "device-"


def start_workers(
    directory: Path, stage_index: int, device: str, stack: contextlib.ExitStack
) -> Iterator[subprocess.Popen]:
    command = [*STAGEWISE_COMMAND, "invite", str(directory), f"--stage={stage_index}"]
    invitations = subprocess.check_output([*command, f"--count={DEVICE_WORKERS_PER_STAGE}"])
    for slot, invitation in enumerate(invitations.decode().split()):
        name = f"{NAME_PREFIX}{stage_index}-{slot}"
        options = [f"--device={device}", f"--name={name}", f"--state-dir={directory / name}"]
        command = [*STAGEWISE_COMMAND, "worker", invitation, *options]
        worker = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        stack.callback(worker.kill)
        yield worker


def train_cluster(options: argparse.Namespace) -> Iterator[dict]:
    config, processes = load_config(preset="tiny", overrides=[*SETTINGS, *options.set]), []

    def has_finished(status: RunStatus) -> bool:
        workers = [worker for worker in status.workers if worker.name.startswith(NAME_PREFIX)]
        count = sum(worker.committed_step_count >= options.steps for worker in workers)
        return count == len(processes) or any(item.poll() is not None for item in processes)

    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()), "run")
        cluster = stack.enter_context(LocalCluster(directory, config))
        for stage_index in range(config.model.stage_count):
            processes += start_workers(directory, stage_index, str(options.device), stack)
        status = cluster.wait_until(has_finished, options.timeout)
        exit_count = sum(process.poll() is not None for process in processes)
        records = list(read_records(cluster.run_directory.get_node_directory("coordinator-0"), 0))
    commits = [record for record in records if isinstance(record, Commit)]
    workers = [worker for worker in status.workers if worker.name.startswith(NAME_PREFIX)]
    failures = {
        "strike_count": sum(len(item.records) for item in records if isinstance(item, Strikes)),
        "eviction_count": sum(worker.evidence is not None for worker in status.workers),
        "exit_count": exit_count,
    }
    yield {
        "passed": not any(failures.values()),
        **failures,
        "step_count": len(commits),
        "losses": [round(commit.loss, 3) for commit in (*commits[:1], *commits[-1:])],
        "excluded_microbatch_count": sum(c.planned_count - c.admitted_count for c in commits),
        "refusal_count": status.refused_attempt_count,
        "device_microbatch_counts": [worker.accepted_microbatch_count for worker in workers],
        "device_audit_counts": [worker.audited_microbatch_count for worker in workers],
    }

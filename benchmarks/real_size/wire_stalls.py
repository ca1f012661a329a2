"""Measure the longest event loop stall of each node, in a local cluster with large stages.

    python benchmarks/real_size/wire_stalls.py
    python benchmarks/real_size/wire_stalls.py --set model.stage_count=1 --set model.layer_count=2 \
        --set model.hidden_size=4096 --set model.intermediate_size=11008

A verifier that stalls for `cluster.failover_seconds` loses its stages. The default cluster has two
stages of 102M parameters and a standby verifier. After `--steps`, `verifier-0` is restarted, so
the run also covers a reload from the snapshot and the update logs. With `--run-dir`, each node's
log has the stacks of all threads during each stall. Prints one JSON line.
"""

import argparse
import asyncio
import faulthandler
import json
import os
import tempfile
import time
from collections.abc import Coroutine
from pathlib import Path
from typing import Any

from wire import read_peak_gigabytes

from stagewise.deployment import trusted_nodes
from stagewise.deployment.run_directory import RunDirectory
from stagewise.deployment.run_file import load_config
from stagewise.launcher import node_process
from stagewise.launcher.cluster import LocalCluster
from stagewise.launcher.messages import NodeSpec
from stagewise.protocol.records import Assignment, Refusal
from stagewise.storage.files import read_records
from stagewise.transport.system import run_event_loop

TICK_SECONDS = 0.01
TRACEBACK_SECONDS = 0.25
STALL_FILE_NAME = "stalls.txt"
SETTINGS = (
    "model.stage_count=2",
    "model.layer_count=4",
    "model.hidden_size=2048",
    "model.intermediate_size=5504",
    "model.head_count=16",
    "model.sequence_length=128",
    "compression.hand_off=int8",
    "compression.weight_gradient=auto",
    "compression.weights=int1",
    "training.microbatch_count=4",
    "optimizer.learning_rate=1e-4",
    "local.workers_per_stage=2",
    "local.verifier_count=3",
)


async def record_stalls(path: Path) -> None:
    """Append each new maximum of the timer's delay to `path`."""
    max_seconds = 0.0
    with path.open("a", buffering=1) as stall_file:
        while True:
            faulthandler.dump_traceback_later(TRACEBACK_SECONDS)
            start_time = time.perf_counter()
            await asyncio.sleep(TICK_SECONDS)
            seconds = time.perf_counter() - start_time - TICK_SECONDS
            if seconds > TRACEBACK_SECONDS:
                print(f"The event loop stalled for {seconds:.2f} s")
            if seconds > max_seconds:
                max_seconds = seconds
                print(seconds, file=stall_file)


def instrument_node(run_directory: RunDirectory, spec: NodeSpec) -> None:
    async def run_with_timer(node: Coroutine[Any, Any, None]) -> None:
        path = run_directory.get_node_directory(spec.name) / STALL_FILE_NAME
        timer = asyncio.create_task(record_stalls(path))
        try:
            await node
        finally:
            timer.cancel()

    for module in (node_process, trusted_nodes):
        module.run_event_loop = lambda node: run_event_loop(run_with_timer(node))


class InstrumentedCluster(LocalCluster):
    node_hook = "wire_stalls:instrument_node"


def count_records(cluster: LocalCluster, record_type: type) -> int:
    records = read_records(cluster.run_directory.get_node_directory("coordinator-0"), 0)
    return sum(isinstance(record, record_type) for record in records)


def read_longest_stall(cluster: LocalCluster, role: str) -> float:
    directories = map(cluster.run_directory.get_node_directory, cluster.list_nodes(role))
    lines = [line for path in directories for line in (path / STALL_FILE_NAME).read_text().split()]
    return round(max(map(float, lines)), 3)


def measure_stalls(directory: Path, options: argparse.Namespace) -> dict:
    config = load_config(preset="tiny", overrides=[*SETTINGS, *options.set])
    result: dict = {}
    with InstrumentedCluster(directory, config) as cluster:
        start_time = time.monotonic()
        try:
            status = cluster.wait_for_steps(options.steps, options.timeout)
            result["seconds"] = round(time.monotonic() - start_time, 1)
            result["phase_seconds"] = status.recent_steps[-1].phase_seconds
        except TimeoutError as error:
            result["error"] = str(error)
        result["refusal_count"] = count_records(cluster, Refusal)
        result["reassignment_count"] = count_records(cluster, Assignment) - 1
        for role in ("verifier", "worker"):
            pids = map(cluster.get_pid, cluster.list_nodes(role))
            result[f"{role}_peak_gb"] = max(map(read_peak_gigabytes, pids))
        if "error" not in result and not options.no_restart:
            start_time = time.monotonic()
            cluster.stop_node("verifier-0")
            cluster.start_node("verifier-0")
            cluster.wait_for_steps(options.steps + 1, options.timeout)
            result["restart_seconds"] = round(time.monotonic() - start_time, 1)
    for role in ("coordinator", "verifier", "worker"):
        result[f"{role}_stall_seconds"] = read_longest_stall(cluster, role)
    return {**result, "load": round(os.getloadavg()[0])}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--steps", type=int, default=2)
    parser.add_argument("--timeout", type=float, default=600.0)
    parser.add_argument("--no-restart", action="store_true")
    parser.add_argument("--run-dir", type=Path, help="keep the run in this directory")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(measure_stalls(options.run_dir or Path(directory, "run"), options)))


if __name__ == "__main__":
    main()

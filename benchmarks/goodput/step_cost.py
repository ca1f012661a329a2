"""Measure the step time and the CPU time of each role in a local cluster with no attackers.

    taskset -c 0-15 python benchmarks/goodput/step_cost.py --set local.workers_per_stage=1
    python benchmarks/goodput/step_cost.py --preset home

Prints one JSON line.
"""

import argparse
import json
import statistics
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil

from stagewise.deployment.configuration.run_file import load_config
from stagewise.launcher.cluster import LocalCluster
from stagewise.protocol.records import Commit
from stagewise.storage.files import read_records


def read_cpu_seconds(cluster: LocalCluster) -> Counter[str]:
    seconds = Counter()
    for name, spec in cluster.nodes.items():
        process = psutil.Process(cluster.get_pid(name))
        times = process.cpu_times()
        seconds[spec.role] += times.user + times.system
        if spec.role == "verifier":
            thread = next(thread for thread in process.threads() if thread.id == process.pid)
            seconds["verifier_event_loop"] += thread.user_time + thread.system_time
    return seconds


def measure_cluster(cluster: LocalCluster, warmup_step_count: int, step_count: int) -> dict:
    with cluster:
        cluster.wait_for_steps(warmup_step_count)
        start_seconds, start_time = read_cpu_seconds(cluster), time.monotonic()
        cluster.wait_for_steps(warmup_step_count + step_count)
        cpu_seconds = read_cpu_seconds(cluster) - start_seconds
        wall_seconds = time.monotonic() - start_time
    records = read_records(cluster.run_directory.get_node_directory("coordinator-0"), 0)
    commits = [record for record in records if isinstance(record, Commit)]
    previous, *measured = commits[warmup_step_count - 1 : warmup_step_count + step_count]
    step_seconds = (measured[-1].unix_time - previous.unix_time) / step_count
    result = {
        "goodput": statistics.mean(commit.admitted_count for commit in measured) / step_seconds,
        "mean_step_seconds": step_seconds,
        "loss": measured[-1].loss,
    }
    for phase in previous.phase_seconds:
        result[f"{phase}_seconds"] = statistics.median(c.phase_seconds[phase] for c in measured)
    for role, seconds in cpu_seconds.items():
        result[f"{role}_cpu_seconds"] = seconds / wall_seconds * step_seconds
    return {key: round(value, 3) for key, value in result.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--preset", default="tiny")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--warmup-steps", type=int, default=5)
    parser.add_argument("--steps", type=int, default=20, help="the number of measured steps")
    options = parser.parse_args()
    config = load_config(preset=options.preset, overrides=options.set)
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(Path(directory, "run"), config)
        print(json.dumps(measure_cluster(cluster, options.warmup_steps, options.steps)))


if __name__ == "__main__":
    main()

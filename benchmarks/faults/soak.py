"""Measures memory, open files and disk use over a long run with churn and timeouts.

python -m benchmarks.faults.soak --steps 10000 --seconds 3600
"""

import argparse
import contextlib
import os
import random
import signal
import statistics
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil

from stagewise.launcher.cluster import LocalCluster
from tests.cluster import start_cluster
from tests.promises.recorded_cluster import OVERLAP

MIB = 2**20
REPORT_ROW_COUNT = 10
FAULT_INTERVAL_SECONDS = 1.0
PAUSE_SECONDS = 1.0
OVERRIDES = [
    *OVERLAP,
    "model.hidden_size=32",
    "model.intermediate_size=64",
    "model.sequence_length=16",
    "storage.checkpoint_interval_steps=100",
]


def measure_resources(cluster: LocalCluster) -> Counter[str]:
    """Return the totals over the trusted nodes, and the memory of the worker that never fails."""
    totals = Counter[str]()
    for name in (*cluster.list_nodes("coordinator"), *cluster.list_nodes("verifier")):
        process = psutil.Process(cluster.get_pid(name))
        totals[f"{cluster.nodes[name].role} MiB"] += process.memory_info().rss / MIB
        totals["open files"] += process.num_fds()
        totals["threads"] += process.num_threads()
        for path in cluster.run_directory.get_node_directory(name).rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                column = "ledger MiB" if path.name.startswith("ledger") else "blob MiB"
                totals[column] += path.stat().st_size / MIB
    worker = psutil.Process(cluster.get_pid(cluster.list_nodes("worker")[0]))
    totals["worker MiB"] = worker.memory_info().rss / MIB
    totals["load"] = os.getloadavg()[0]
    return totals


def fail_worker(cluster: LocalCluster, generator: random.Random) -> str:
    """Kill a worker, which the launcher restarts, or pause one beyond its deadline."""
    name = generator.choice(cluster.list_nodes("worker")[1:])
    if generator.random() < 0.8:
        cluster.signal_node(name, signal.SIGKILL)
        return "kills"
    cluster.signal_node(name, signal.SIGSTOP)
    time.sleep(PAUSE_SECONDS)
    cluster.signal_node(name, signal.SIGCONT)
    return "pauses"


def print_report(samples: list[Counter[str]]) -> None:
    """Print the median of each column for each tenth of the samples."""
    columns, row_size = list(samples[0]), max(1, len(samples) // REPORT_ROW_COUNT)
    print(*(f"{column:>15}" for column in columns))
    for start in range(0, len(samples) - row_size + 1, row_size):
        group = samples[start : start + row_size]
        print(*(f"{statistics.median(item[key] for item in group):15.1f}" for key in columns))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=10_000)
    parser.add_argument("--seconds", type=float, default=3600, help="stop early after this time")
    arguments = parser.parse_args()
    generator, fault_counts, samples = random.Random(0), Counter[str](), []
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(
            Path(directory), overrides=OVERRIDES, steps=arguments.steps, workers_per_stage=4
        ) as cluster,
    ):
        status, start_time = cluster.wait_for_steps(1), time.monotonic()
        while status.state != "finished" and time.monotonic() - start_time < arguments.seconds:
            time.sleep(FAULT_INTERVAL_SECONDS)
            status = cluster.wait_for_steps(1)
            samples.append(Counter(step=status.committed_step_count) + measure_resources(cluster))
            fault_counts[fail_worker(cluster, generator)] += 1
            if len(samples) % 100 == 0:
                print({key: round(value, 1) for key, value in samples[-1].items()}, flush=True)
        exits = [item for item in cluster.take_exits() if not item.name.startswith("worker")]
    print_report(samples)
    print(
        f"{status.committed_step_count} steps and {status.refused_attempt_count} refusals in "
        f"{time.monotonic() - start_time:.0f} s; {dict(fault_counts)}; exits of trusted nodes: "
        f"{exits}; evictions: {[worker.evidence for worker in status.workers if worker.evidence]}"
    )


if __name__ == "__main__":
    main()

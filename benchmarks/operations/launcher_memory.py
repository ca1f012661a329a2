"""Measures the start-up time and the memory of a local cluster, by role.

    python benchmarks/operations/launcher_memory.py --preset home --steps 3

Memory is the proportional set size, which divides each shared page among its users. Linux only.
"""

import argparse
import collections
import tempfile
import time
from pathlib import Path

import psutil

from stagewise.deployment.configuration.run_file import load_config
from stagewise.launcher.cluster import LocalCluster

SAMPLE_INTERVAL_SECONDS = 3.0
MEBIBYTE = 2**20


def measure_memory(cluster: LocalCluster) -> collections.Counter[str]:
    bytes_by_role: collections.Counter[str] = collections.Counter()
    for name, spec in cluster.nodes.items():
        if (pid := cluster.get_pid(name)) is not None:
            bytes_by_role[spec.role] += psutil.Process(pid).memory_full_info().pss
    return bytes_by_role


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--preset", default="tiny")
    parser.add_argument("--steps", type=int, default=3)
    parser.add_argument("--set", dest="overrides", action="append", default=[])
    arguments = parser.parse_args()
    overrides = [f"training.step_count={arguments.steps}", *arguments.overrides]
    config = load_config(preset=arguments.preset, overrides=overrides)
    start_time = time.monotonic()
    with tempfile.TemporaryDirectory() as path, LocalCluster(Path(path), config) as cluster:
        worker_count = len(cluster.list_nodes("worker"))
        status = cluster.wait_until(lambda status: len(status.workers) == worker_count)
        print(f"{worker_count} workers enrolled after {time.monotonic() - start_time:.1f} s")
        peak: collections.Counter[str] = collections.Counter()
        while status.committed_step_count < arguments.steps:
            time.sleep(SAMPLE_INTERVAL_SECONDS)
            status = cluster.wait_for_steps(0)
            peak = max(peak, measure_memory(cluster), key=collections.Counter.total)
        print(f"goodput {status.goodput}, {status.refused_attempt_count} attempts refused")
        for role, size in peak.items():
            print(f"each {role}: {size / len(cluster.list_nodes(role)) / MEBIBYTE:.1f} MiB")
        print(f"peak of all nodes: {peak.total() / 2**30:.2f} GiB")


if __name__ == "__main__":
    main()

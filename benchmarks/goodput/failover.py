"""Fail a verifier and then the leader of a loaded `home` cluster, and count the lost step times.

    python -m benchmarks.goodput.failover --set local.workers_per_stage=30

The cluster has a standby of each. Prints one JSON line, in seconds of the 7B run.
"""

import argparse
import bisect
import json
import signal
import statistics
import tempfile
import time
from pathlib import Path

from stagewise.deployment.configuration.run_file import load_config
from stagewise.launcher.cluster import LocalCluster
from stagewise.protocol.records import AnyRecord, Commit
from stagewise.storage.files import read_records

TIMEOUT_SECONDS = 3600


def fail_nodes(
    cluster: LocalCluster, warmup_step_count: int, step_count: int, fault: str
) -> dict[str, float]:
    """Return the Unix time of each fault. `step_count` steps precede and follow it."""
    status = cluster.wait_for_steps(warmup_step_count + step_count, TIMEOUT_SECONDS)
    times = {}
    for role in ("verifier", "leader"):
        times[role] = time.time()
        name = status.leader if role == "leader" else status.stages[1].owner
        if fault == "freeze":  # To its peers, that looks like a partition or a loss of power.
            cluster.signal_node(name, signal.SIGSTOP)
        else:
            cluster.stop_node(name)
        status = cluster.wait_for_steps(status.committed_step_count + step_count, TIMEOUT_SECONDS)
    return times


def summarize_failovers(
    records: list[AnyRecord], kill_times: dict[str, float], step_count: int, time_scale: float
) -> dict[str, object]:
    """Fit parallel lines to the commits before and after each fault, because they come in bursts.

    The lost step times are the offset between two lines. They include the failover timeout.
    """
    times = [item.unix_time for item in records if isinstance(item, Commit)]
    starts = [bisect.bisect(times, fault_time) for fault_time in kill_times.values()]
    segments = [range(start, start + step_count) for start in (starts[0] - step_count, *starts)]
    segment_times = [[times[index] for index in segment] for segment in segments]
    step_seconds = statistics.mean(
        statistics.linear_regression(*points).slope
        for points in zip(segments, segment_times, strict=True)
    )
    offsets = [
        statistics.mean(times[index] / step_seconds - index for index in segment)
        for segment in segments
    ]
    result: dict[str, object] = {"step_seconds": round(time_scale * step_seconds, 2)}
    for index, (role, fault_time) in enumerate(kill_times.items(), 1):
        result[f"{role}_lost_step_count"] = round(offsets[index] - offsets[index - 1], 1)
        result[f"{role}_commit_seconds"] = [
            round(time_scale * (item - fault_time)) for item in segment_times[index]
        ]
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--set", action="append", default=[], help="overrides a setting of `home`")
    parser.add_argument("--warmup-steps", type=int, default=4)
    parser.add_argument("--steps", type=int, default=8, help="before and after each fault")
    parser.add_argument("--fault", choices=["kill", "freeze"], default="kill")
    options = parser.parse_args()
    overrides = ["training.overlap_ramp_steps=0", "local.coordinator_count=2", *options.set]
    stage_count = load_config(preset="home", overrides=overrides).model.stage_count
    overrides.append(f"local.verifier_count={stage_count + 1}")
    config = load_config(preset="home", overrides=overrides)
    with tempfile.TemporaryDirectory() as directory:
        with LocalCluster(Path(directory, "run"), config) as cluster:
            kill_times = fail_nodes(cluster, options.warmup_steps, options.steps, options.fault)
        records = list(read_records(cluster.run_directory.get_node_directory("verifier-0"), 0))
    time_scale = 1 / config.local.delay_scale
    print(json.dumps(summarize_failovers(records, kill_times, options.steps, time_scale)))


if __name__ == "__main__":
    main()

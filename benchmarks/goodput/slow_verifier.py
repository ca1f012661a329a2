"""Keep pausing one verifier of a `home` cluster with two standbys, and time the recovery.

    python -m benchmarks.goodput.slow_verifier --set local.workers_per_stage=30

Prints one JSON line. Its times are in quiet step times since the first pause, except
`step_seconds`, which is in seconds of the 7B run. `late_step_ratio` compares the step time after
the first ten with the quiet one. benchmarks.goodput.virtual.slow_verifier has more faults.
"""

import argparse
import json
import math
import signal
import tempfile
import time
from pathlib import Path

from stagewise.deployment.configuration.run_file import load_config
from stagewise.launcher.cluster import LocalCluster
from stagewise.protocol.records import Assignment, Commit
from stagewise.protocol.status import RunStatus
from stagewise.storage.files import read_records

TIMEOUT_SECONDS = 3600
RECOVERY_STEP_COUNT = 10


def list_target_nodes(cluster: LocalCluster, status: RunStatus, target: str) -> list[str]:
    return {
        "owner": [status.stages[1].owner],
        "backup": [status.stages[-1].backup],
        "all": cluster.list_nodes("verifier"),
        "workers": cluster.list_nodes("worker", 1),
        "none": [],
    }[target]


def throttle_nodes(
    cluster: LocalCluster, names: list[str], seconds: float, options: argparse.Namespace
) -> None:
    end_time, running_seconds = time.time() + seconds, options.period_seconds / options.slowdown
    phases = {
        signal.SIGSTOP: options.period_seconds - running_seconds,
        signal.SIGCONT: running_seconds,
    }
    while time.time() < end_time:
        for signal_number, phase_seconds in phases.items():
            for name in names:
                cluster.signal_node(name, signal_number)
            time.sleep(phase_seconds)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--set", action="append", default=[], help="overrides a setting of `home`")
    targets = ["owner", "backup", "all", "workers", "none"]
    parser.add_argument("--target", choices=targets, default="owner")
    parser.add_argument("--slowdown", type=float, default=10.0)
    parser.add_argument("--period-seconds", type=float, default=0.5, help="of the pauses, unscaled")
    parser.add_argument("--run-dir", type=Path, help="keep the run in this directory")
    parser.add_argument("--warmup-steps", type=int, default=4)
    parser.add_argument("--quiet-steps", type=int, default=12)
    parser.add_argument("--steps", type=int, default=26, help="the quiet step times to observe")
    parser.add_argument("--fault-steps", type=float, default=math.inf, help="those with pauses")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    overrides = ["training.overlap_ramp_steps=0", *options.set]
    stage_count = load_config(preset="home", overrides=overrides).model.stage_count
    overrides.insert(0, f"local.verifier_count={stage_count + 2}")
    config = load_config(preset="home", overrides=overrides)
    with tempfile.TemporaryDirectory() as directory:
        with LocalCluster(options.run_dir or Path(directory, "run"), config) as cluster:
            step_count = options.warmup_steps + options.quiet_steps
            status = cluster.wait_for_steps(step_count, TIMEOUT_SECONDS)
            first, *_, last = status.recent_steps[-options.quiet_steps - 1 :]
            step_seconds = (last.unix_time - first.unix_time) / options.quiet_steps
            names, start_time = list_target_nodes(cluster, status, options.target), time.time()
            fault_seconds = min(options.fault_steps, options.steps) * step_seconds
            throttle_nodes(cluster, names, fault_seconds, options)
            time.sleep(options.steps * step_seconds - fault_seconds)
            status = cluster.wait_until(lambda status: True)
        records = list(read_records(cluster.run_directory.get_node_directory("coordinator-0"), 0))
    commit_times, move_times, now = [], [], 0.0
    for record in records:
        now = getattr(record, "unix_time", None) or now  # An `Assignment` has no time.
        times = {Commit: commit_times, Assignment: move_times}.get(type(record), [])
        if 0 < (step_time := (now - start_time) / step_seconds) <= options.steps:
            times.append(round(step_time, 1))
    late_count = sum(step_time > RECOVERY_STEP_COUNT for step_time in commit_times)
    result = {
        "step_seconds": round(step_seconds / config.local.delay_scale, 1),
        "late_step_ratio": round((options.steps - RECOVERY_STEP_COUNT) / max(late_count, 1), 2),
        "lost_step_count": options.steps - len(commit_times),
        "moves": move_times,
        "unverified_worker_count": sum(worker.state == "unverified" for worker in status.workers),
        "warnings": status.warnings,
        "bottleneck": status.bottleneck and status.bottleneck.description,
        "commits": commit_times,
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()

"""Measures what failures cost on the `tiny` preset, from the commit times in the ledger.

python -m benchmarks.faults.recovery --stages 16 --workers-per-stage 30 --churn-steps 1000

A fault's time is the longest interval between commits. A latency runs from a step's opening to
its commit.
"""

import argparse
import contextlib
import itertools
import os
import random
import signal
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from stagewise.dashboard.monitor import EVENT_LOG_FILE_NAME
from stagewise.deployment.configuration.run_file import load_config
from stagewise.deployment.ledger.stored_status import read_longest_ledger
from stagewise.launcher.cluster import LocalCluster
from stagewise.protocol.records import Commit, Record, Refusal
from stagewise.protocol.status import RunStatus
from stagewise.storage.files import read_records
from tests.promises.recorded_cluster import OVERLAP

BASELINE_STEP_COUNT = 30
MEDIAN_RADIUS = 10
CHURN_POLL_SECONDS = 0.005

Interval = tuple[float, float]


class Experiment:
    """Injects the faults, and keeps the time interval of each by its label."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.intervals: dict[str, list[Interval]] = defaultdict(list)
        self.loads: dict[str, float] = {}
        self.departure_count = 0
        self._cluster = cluster
        self._generator = random.Random(0)

    @contextlib.contextmanager
    def measure_interval(self, label: str) -> Iterator[None]:
        start_time = time.time()
        yield
        self.intervals[label].append((start_time, time.time()))
        self.loads[label] = os.getloadavg()[0]

    def wait_for_more_steps(self, step_count: int) -> RunStatus:
        status = self._cluster.wait_until(lambda status: status.state == "training")
        return self._cluster.wait_for_steps(status.committed_step_count + step_count, 3600)

    def wait_for_full_strength(self) -> RunStatus:
        self._cluster.wait_until(
            lambda status: (
                len({stage.owner for stage in status.stages}) == len(status.stages)
                and not any("verifier-" in warning for warning in status.warnings)
                and all(worker.state != "offline" for worker in status.workers)
            )
        )
        return self.wait_for_more_steps(2)

    def lose_node(self, role: str, fault: str) -> None:
        """`pause` is silent, like a power loss. `kill` resets the node's connections."""
        status = self.wait_for_full_strength()
        name = status.leader if role == "leader" else self._generator.choice(status.stages).owner
        with self.measure_interval(f"{fault} {role}"):
            if fault == "pause":
                self._cluster.signal_node(name, signal.SIGSTOP)
            else:
                self._cluster.stop_node(name)
            self.wait_for_more_steps(2)
        self._cluster.stop_node(name)
        self._cluster.start_node(name)

    def kill_busy_worker(self) -> None:
        """Kill an active worker in the second half of a flow, when it has the most work to lose."""
        status = self.wait_for_full_strength()
        name = self._generator.choice([w.name for w in status.workers if w.state == "active"])
        flow_seconds = status.recent_steps[-1].phase_seconds["flow"]
        self._wait_for_commit(status.leader, self._get_event_log_size(status.leader))
        time.sleep(self._generator.uniform(0.5, 0.9) * flow_seconds)
        with self.measure_interval("kill worker"):
            self._cluster.stop_node(name)
        self.wait_for_more_steps(2)
        self._cluster.start_node(name)

    def run_churn(self, step_count: int) -> None:
        """Kill one worker at a random time in every step. Each starts again and rejoins."""
        status = self.wait_for_full_strength()
        step_seconds = status.step_seconds
        with self.measure_interval("churn"):
            for _ in range(step_count):
                size = self._get_event_log_size(status.leader)
                time.sleep(self._generator.uniform(0, 0.9) * step_seconds)
                name = self._generator.choice(self._cluster.list_nodes("worker"))
                self._cluster.signal_node(name, signal.SIGKILL)
                self.departure_count += 1
                self._wait_for_commit(status.leader, size)

    def _get_event_log_size(self, leader: str) -> int:
        """The leader logs each commit. A status request would cost a TLS handshake."""
        directory = self._cluster.run_directory.get_monitoring_directory(leader)
        return (directory / EVENT_LOG_FILE_NAME).stat().st_size

    def _wait_for_commit(self, leader: str, previous_size: int) -> None:
        while self._get_event_log_size(leader) == previous_size:
            time.sleep(CHURN_POLL_SECONDS)


def describe_recovery(start_time: float, commit: Commit, records: list[Record]) -> str:
    """Split the time from `start_time` to `commit` at the first refusal and the last attempt."""
    step_seconds = sum(commit.phase_seconds.values())
    refusal_times = [
        record.unix_time
        for record in records
        if isinstance(record, Refusal) and start_time < record.unix_time < commit.unix_time
    ]
    if not refusal_times:
        return f"step {step_seconds:.2f}"
    takeover_seconds = commit.unix_time - step_seconds - refusal_times[0]
    return (
        f"detection {refusal_times[0] - start_time:.2f} + takeover {takeover_seconds:.2f} + "
        f"step {step_seconds:.2f}"
    )


def print_report(experiment: Experiment, records: list[Record]) -> None:
    commits = [record for record in records if isinstance(record, Commit)]
    steps = list(itertools.pairwise(commit.unix_time for commit in commits))
    durations = [end - start for start, end in steps]
    latencies = [sum(commit.phase_seconds.values()) for commit in commits[1:]]

    def find_step_indices(interval: Interval) -> list[int]:
        return [
            i for i, step in enumerate(steps) if step[1] > interval[0] and step[0] < interval[1]
        ]

    def compute_local_median(index: int) -> float:
        """A median of the whole run would follow the machine's other load."""
        return statistics.median(durations[max(0, index - MEDIAN_RADIUS) : index + MEDIAN_RADIUS])

    intervals = dict(experiment.intervals)
    baseline, churn = (
        [latencies[index] for index in find_step_indices(*intervals.pop(label))]
        for label in ("baseline", "churn")
    )
    load = experiment.loads["baseline"]
    print(f"no faults: median latency {statistics.median(baseline):.3f} s; load {load:.0f}")
    for label, repeats in intervals.items():
        indices = [max(find_step_indices(item), key=durations.__getitem__) for item in repeats]
        print(f"{label}; load {experiment.loads[label]:.0f}")
        for index in indices:
            ratio = durations[index] / compute_local_median(index)
            parts = describe_recovery(steps[index][0], commits[index + 1], records)
            print(f"  {durations[index]:.2f} s ({ratio:.2f} x): {parts}")
    p99 = statistics.quantiles(churn, n=100, method="inclusive")[-1]
    print(
        f"churn: {experiment.departure_count} departures in {len(churn)} steps; median latency "
        f"{statistics.median(churn):.3f} s, p99 {p99:.3f} s ({p99 / statistics.median(churn):.2f} "
        f"x), maximum {max(churn):.3f} s; load {experiment.loads['churn']:.0f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stages", type=int, default=16)
    parser.add_argument("--workers-per-stage", type=int, default=30)
    parser.add_argument("--microbatches", type=int, default=256)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--churn-steps", type=int, default=1000)
    arguments = parser.parse_args()
    if arguments.stages < 3:
        parser.error("--stages must be at least 3, so that a majority of verifiers survives a kill")
    overrides = [
        "training.step_count=1000000",
        f"training.microbatch_count={arguments.microbatches}",
        f"model.stage_count={arguments.stages}",
        f"model.layer_count={arguments.stages}",
        f"local.workers_per_stage={arguments.workers_per_stage}",
        "local.coordinator_count=2",
        *OVERLAP,
    ]
    with tempfile.TemporaryDirectory() as directory:
        with LocalCluster(
            Path(directory), load_config(preset="tiny", overrides=overrides)
        ) as cluster:
            experiment = Experiment(cluster)
            experiment.wait_for_more_steps(5)
            with experiment.measure_interval("baseline"):
                experiment.wait_for_more_steps(BASELINE_STEP_COUNT)
            for _ in range(3 * arguments.repeats):
                experiment.kill_busy_worker()
            for role, fault in itertools.product(("verifier", "leader"), ("kill", "pause")):
                for _ in range(arguments.repeats):
                    experiment.lose_node(role, fault)
            experiment.run_churn(arguments.churn_steps)
            experiment.wait_for_more_steps(1)
        node_directory, state = read_longest_ledger(cluster.run_directory)
        print_report(experiment, list(read_records(node_directory)))
    print(f"evictions: {list(state.evictions.values())}")


if __name__ == "__main__":
    main()

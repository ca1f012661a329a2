"""Summarizes a finished, running or interrupted run of `clean_cluster.py`.

python benchmarks/clean_cluster_report.py OUTPUT_DIRECTORY_OF_EACH_MACHINE...
"""

import argparse
import collections
import heapq
import json
import statistics
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from clean_cluster_hooks import Measurements, PeakEvidence

from stagewise.protocol.records import AnyRecord, Commit, Refusal
from stagewise.storage.ledger_state import LedgerState
from stagewise.testing.harness.workload import SampleKind, Workload

LEDGER_REPORT_NAME = "ledger.json"
PEAK_COUNT = 4
PERCENTILES = (0, 10, 50, 90, 100)


class LedgerTotals:
    """Accumulates the confirmed records of a run."""

    def __init__(self, workload: Workload) -> None:
        self.state = LedgerState()
        self._workload = workload
        self._commits: list[tuple[float, float, dict[str, float]]] = []
        """The time, the loss and the phase durations of each step."""
        self._committed = collections.Counter[str]()
        self._dropped = collections.Counter[str]()
        self._refusals = collections.Counter[str]()

    def add_record(self, record: AnyRecord) -> None:
        if isinstance(record, Commit):
            self._commits.append((record.unix_time, record.loss, record.phase_seconds))
            sample_ids = self.state.plan_samples(record.planned_count)
            kinds = self._workload.get_kinds(sample_ids)
            for sample_id, kind in zip(sample_ids, kinds, strict=True):
                if sample_id not in record.requeued:
                    totals = self._dropped if sample_id in record.dropped else self._committed
                    totals[SampleKind(kind).name.lower()] += 1
        elif isinstance(record, Refusal):
            self._refusals[f"stage {record.stage_index}: {record.cause}"] += 1
        self.state.apply(record, "")

    def create_report(self) -> dict[str, Any]:
        """Needs at least 2 commits."""
        state = self.state
        times, losses, phases = zip(*self._commits, strict=True)
        step_counts = [state.committed_step_counts[worker_id] for worker_id in state.workers]
        return {
            "step_count": state.committed_step_count,
            "evictions": {
                worker_id: {"worker": state.workers[worker_id].invitation_id, "eviction": eviction}
                for worker_id, eviction in state.evictions.items()
            },
            "mean_step_seconds": round((times[-1] - times[0]) / (len(times) - 1), 4),
            "median_step_seconds": round(float(np.median(np.diff(times))), 4),
            "median_phase_seconds": {
                name: statistics.median_low(item[name] for item in phases) for name in phases[0]
            },
            "refusals": self._refusals,
            "identity_count": len(step_counts),
            "contributors_per_step": round(sum(step_counts) / len(times), 1),
            "contributed_steps_by_percentile": {
                percentile: int(np.percentile(step_counts, percentile))
                for percentile in PERCENTILES
            },
            "committed_samples": self._committed,
            "committed_fractions": {
                kind: round(count / (count + self._dropped[kind]), 5)
                for kind, count in self._committed.items()
            },
            "losses": [round(loss, 3) for loss in losses],
        }


def summarize_run(output_directories: list[Path]) -> dict[str, Any]:
    """Merge the ledger report of machine 0 with the measurements of all processes."""
    summary: dict[str, Any] = {}
    groups = collections.defaultdict[str, collections.Counter[str]](collections.Counter)
    peaks: dict[str, PeakEvidence] = {}
    for directory in output_directories:
        if (directory / LEDGER_REPORT_NAME).exists():
            summary = json.loads((directory / LEDGER_REPORT_NAME).read_bytes())
            del summary["losses"]
        for path in directory.glob("measurements-*.json"):
            measurements = msgspec.json.decode(path.read_bytes(), type=Measurements)
            for key, count in measurements.counts.items():
                group_name, _, name = key.partition("/")
                groups[group_name][name] += count
            for check, peak in measurements.peaks.items():
                peaks[check] = max(peak, peaks.get(check, peak))
    flag_rate = groups["flags"].total() / max(groups["judged"]["microbatches"], 1)
    return {
        **summary,
        "flag_rate": round(flag_rate, 6),
        **{name: dict(sorted((+counts).items())) for name, counts in sorted(groups.items())},
        "peak_evidence": {
            check: peaks[check] for check in heapq.nlargest(PEAK_COUNT, peaks, key=peaks.get)
        },
    }


def print_summary(output_directories: list[Path]) -> None:
    for key, value in summarize_run(output_directories).items():
        print(f"{key}: {msgspec.json.encode(value).decode()}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directories", type=Path, nargs="+")
    print_summary(parser.parse_args().output_directories)


if __name__ == "__main__":
    main()

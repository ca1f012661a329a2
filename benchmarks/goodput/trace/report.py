"""Print where the time of some steps goes, from each machine's file of `collect.py`.

    python -m benchmarks.goodput.trace.report --steps 20 60 --time-scale 2.5 *.json.xz

The limit is the longest time that any stage's uplinks, downlinks or devices would need together for
the work that they really did in a step, if all of its live workers were busy throughout.
"""

import argparse
import collections
import lzma
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.goodput import timeline
from benchmarks.goodput.trace.collect import Group, MachineTrace
from benchmarks.goodput.trace.hook import Sample

ACTIVITIES = ("sending", "receiving", "computing", "disk", "idle", "processor", "processor_wait")
RATES = {"sending": "uplink", "receiving": "downlink", "computing": None}


class Report:
    def __init__(self, traces: list[MachineTrace], steps: list[int], time_scale: float) -> None:
        self._traces, self._scale = traces, time_scale
        events = [event for trace in traces for event in trace.ledger_events]
        commits = {event["step"]: event for event in events if event["event"] == "commit"}
        self._commits = [commits[key] for key in sorted(commits) if steps[0] <= key <= steps[1]]
        self._numbers = {commit["attempt_number"] for commit in self._commits[1:]}
        self._names = {
            event["worker_id"]: event["name"] for event in events if event["event"] == "enrolment"
        }
        self._groups = collections.defaultdict(list)
        self._origins: dict[int, float] = {}
        for group in (group for trace in traces for group in trace.groups):
            if (number := group.attempt_number) in self._numbers:
                self._groups[group.name, number].append(group)
                self._origins[number] = min(self._origins.get(number, np.inf), group.start_time)
        self._period = self._commits[0]["unix_time"], self._commits[-1]["unix_time"]
        self._samples = {name: rows for trace in traces for name, rows in trace.samples.items()}

    def print_steps(self) -> None:
        gaps = np.diff([commit["unix_time"] for commit in self._commits]) * self._scale
        attempts = [self._scale * sum(item["phase_seconds"].values()) for item in self._commits]
        late_count = sum(len(self._groups[timeline.LATE_EVENT_NAME, key]) for key in self._numbers)
        print(
            f"{len(gaps)} steps of {gaps.mean():.1f} s, longest gap {gaps.max():.1f}; attempt: "
            f"median {np.median(attempts):.1f}, longest {max(attempts):.1f}; "
            f"{late_count / len(gaps):.2f} late workers a step"
        )
        for activity, rate in RATES.items():
            busy, capacity = collections.Counter(), collections.Counter()
            for name, rows in self._select_samples("worker").items():
                for row in rows:
                    weight = getattr(row, rate) if rate else 1
                    busy[name.split("-")[1]] += weight * getattr(row, activity)
                    capacity[name.split("-")[1]] += weight * row.seconds
            limits = [gaps.mean() * busy[key] / (capacity[key] or np.inf) for key in capacity]
            print(f"limit by {activity}: {max(limits):.1f}; median stage {np.median(limits):.1f}")

    def print_phases(self) -> None:
        print("phase, machines, end of [half, 90%, last], request [median, p99], the last one")
        for name in timeline.COLUMNS:
            attempts = [groups for key in self._numbers if (groups := self._groups[name, key])]
            ends = [
                np.percentile([group.end_time for group in groups], [50, 90, 100])
                - self._origins[groups[0].attempt_number]
                for groups in attempts
            ]
            durations = [
                value
                for trace in self._traces
                for kind, number, values in trace.durations
                if kind == name and number in self._numbers
                for value in values
            ]
            print(
                f"{name:12}{np.mean(list(map(len, attempts))):5.0f}",
                (self._scale * np.mean(ends, 0)).round(1),
                (self._scale * np.percentile(durations or [np.nan], [50, 99])).round(2),
                self._describe_last_groups(attempts),
            )

    def print_activities(self) -> None:
        print("fractions of the time:", *ACTIVITIES)
        for role in ("worker", "verifier"):
            fractions = [
                [
                    sum(getattr(row, key) for row in rows) / sum(row.seconds for row in rows)
                    for key in ACTIVITIES
                ]
                for rows in self._select_samples(role).values()
            ]
            for percentile in (50, 90, 100):
                print(f"  {role} p{percentile}", np.percentile(fractions, percentile, 0).round(2))

    def print_waits(self) -> None:
        """The last stage is the one that ends Reduce last."""
        last_keys = {
            (max(groups, key=lambda group: group.end_time).stage_index, number)
            for number in self._numbers
            if (groups := self._groups["reduce", number])
        }
        waits = {(stage, key): row for trace in self._traces for stage, key, row in trace.waits}
        all_keys = [key for key in waits if key[1] in self._numbers]
        for label, keys in (("the mean stage", all_keys), ("the last stage", last_keys)):
            total = sum((collections.Counter(waits[key]) for key in keys), collections.Counter())
            means = {key: round(self._scale * value / len(keys), 1) for key, value in total.items()}
            print(f"an attempt at {label} waits for:", dict(sorted(means.items())))

    def _select_samples(self, role: str) -> dict[str, list[Sample]]:
        start_time, end_time = self._period
        return {
            name: selected
            for name, rows in self._samples.items()
            if name.startswith(role)
            and (selected := [row for row in rows if start_time <= row.unix_time <= end_time])
        }

    def _describe_last_groups(self, attempts: list[list[Group]]) -> str:
        """The ratios are the medians of the last worker's value over the median worker's."""
        last_groups = [max(groups, key=lambda group: group.end_time) for groups in attempts]
        stages = collections.Counter(group.stage_index for group in last_groups).most_common(3)
        if last_groups[0].worker_id is None:
            return f"stages {stages}"
        workers = self._select_samples("worker").values()
        median_rates = np.median([(rows[0].uplink, rows[0].downlink) for rows in workers], 0)
        ratios, changed_count = [], 0
        for last, groups in zip(last_groups, attempts, strict=True):
            start_time = self._origins[last.attempt_number]
            rows = self._samples[self._names[last.worker_id]]
            index = np.searchsorted([row.unix_time for row in rows], [start_time, last.end_time])
            first, final = rows[max(0, index[0] - 1)], rows[min(index[1], len(rows) - 1)]
            changed_count += first.uplink != final.uplink
            count_ratio = last.event_count / np.median([group.event_count for group in groups])
            ratios.append([*np.divide((final.uplink, final.downlink), median_rates), count_ratio])
        return (
            f"stages {stages}; ratios of uplink, downlink and requests "
            f"{np.median(ratios, 0).round(2)}; its link changed in {changed_count}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, nargs=2, required=True, metavar=("FIRST", "LAST"))
    parser.add_argument("--time-scale", type=float, default=1.0, help="multiplies all times")
    parser.add_argument("paths", type=Path, nargs="+")
    options = parser.parse_args()
    traces = [
        msgspec.json.decode(lzma.decompress(path.read_bytes()), type=MachineTrace)
        for path in options.paths
    ]
    report = Report(traces, options.steps, options.time_scale)
    report.print_steps()
    report.print_phases()
    report.print_activities()
    report.print_waits()


if __name__ == "__main__":
    main()

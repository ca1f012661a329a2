"""A long run without attackers: false evictions, peak evidence and the flag rate.

    python benchmarks/clean_run.py --steps 10000 --processes 8 --output clean.json

The run has bfloat16 workers, uneven shares, late replies, churn, detector restarts, learning-rate
restarts, loss spikes, changes of data, and padded, duplicated and rare samples. It exits with
status 1 if a worker was evicted.
"""

import argparse
import collections
import sys
import time
from pathlib import Path
from typing import Any

import msgspec

from stagewise.testing.harness.options import configure_process, create_parser, create_settings
from stagewise.testing.harness.run import Harness
from stagewise.testing.harness.scenario import Scenario, add_disturbances
from stagewise.verification.detector import StageDetector

SCHEDULE = ["optimizer.restart_steps=700", "optimizer.decay_steps=700"]


def summarize_run(harness: Harness, elapsed_seconds: float) -> dict[str, Any]:
    totals, records = harness.totals, harness.get_worker_records()
    return {
        "step_count": totals.step_count,
        "attempt_count": totals.attempt_count,
        "elapsed_seconds": round(elapsed_seconds, 1),
        "identity_count": len(records),
        "evictions": [record for record in records if record.evidence],
        "flag_rate": totals.false_flag_rate,
        "second_opinions_per_microbatch_and_stage": sum(r.second_opinion_count for r in records)
        / max(sum(record.committed_count for record in records), 1),
        "flags": dict(totals.false_flags.most_common()),
        "committed_fractions": {
            kind: count / (count + totals.dropped_by_kind[kind])
            for kind, count in totals.committed_by_kind.items()
        },
        "peak_evidence": dict(collections.Counter(totals.peak_evidence).most_common()),
    }


def print_progress(harness: Harness, elapsed_seconds: float, recent_flag_rate: float) -> None:
    totals = harness.totals
    peaks = collections.Counter(totals.peak_evidence).most_common(2)
    print(
        f"step {totals.step_count} refused {totals.attempt_count - totals.step_count}"
        f" loss {totals.losses[-1] if totals.losses else float('nan'):.3f}"
        f" evicted {totals.eviction_count}"
        f" flags {recent_flag_rate:.3%} (total {totals.false_flag_rate:.3%})"
        f" peak {', '.join(f'{check} {ratio:.2f}' for check, ratio in peaks) or '-'}"
        f" {elapsed_seconds / totals.attempt_count:.3f} s/attempt",
        flush=True,
    )


def run_until_limit(harness: Harness, arguments: argparse.Namespace) -> dict[str, Any]:
    totals, start_time = harness.totals, time.monotonic()
    is_finished = False
    while not is_finished:
        flag_count, route_count = totals.false_flags.total(), totals.clean_route_count
        for _ in range(arguments.progress_interval):
            harness.run_attempt()
            elapsed_seconds = time.monotonic() - start_time
            is_finished = (
                totals.step_count >= arguments.steps or elapsed_seconds > arguments.seconds
            )
            if is_finished:
                break
        flag_rate = (totals.false_flags.total() - flag_count) / (
            totals.clean_route_count - route_count
        )
        print_progress(harness, elapsed_seconds, flag_rate)
        summary = summarize_run(harness, elapsed_seconds)
        if arguments.output:
            report = {"arguments": vars(arguments), **summary, "losses": totals.losses[::10]}
            Path(arguments.output).write_bytes(msgspec.json.encode(report))
    return summary


def main() -> None:
    parser = create_parser(__doc__, "micro")
    parser.add_argument("--steps", type=int, default=10_000)
    parser.add_argument("--seconds", type=float, default=float("inf"), help="the time limit")
    parser.add_argument("--progress-interval", type=int, default=50, help="in attempts")
    parser.add_argument("--calm", action="store_true", help="start from no disturbances")
    arguments = parser.parse_args()
    configure_process()
    scenario = Scenario() if arguments.calm else add_disturbances(Scenario())
    overrides = [*SCHEDULE, *arguments.overrides]
    settings = create_settings(arguments.shape, arguments.seed, overrides, scenario)
    summary = run_until_limit(Harness(*settings, StageDetector, arguments.processes), arguments)
    for key, value in summary.items():
        print(f"{key}: {msgspec.json.encode(value).decode()}")
    sys.exit(1 if summary["evictions"] else 0)


if __name__ == "__main__":
    main()

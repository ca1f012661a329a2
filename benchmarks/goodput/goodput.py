"""Measure the goodput of a local cluster, and check the run that it was measured on.

    python benchmarks/goodput/goodput.py --preset home --steps 30 --attack mixed,count=48
    taskset -c 0-15 python benchmarks/goodput/goodput.py --steps 60 --workers-per-stage 1

Unknown options go to `stagewise local`. Prints one JSON line. The figures leave out the first
`--warmup-steps`, in which workers join and attackers are evicted; `goodput_whole_run` does not.
"""

import argparse
import itertools
import json
import resource
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

from stagewise.protocol.records import AnyRecord, Commit, Eviction, Refusal
from stagewise.storage.files import read_records

ROTATION_STEP_COUNT = 8


def compute_join_seconds(directory: Path, records: list[AnyRecord]) -> float:
    """Return the time from the launch to the first attempt, which waits for every worker.

    If that attempt was refused, the result includes its duration.
    """
    first = next(record for record in records if isinstance(record, Commit | Refusal))
    attempt_seconds = sum(first.phase_seconds.values()) if isinstance(first, Commit) else 0.0
    return first.unix_time - attempt_seconds - (directory / "run.toml").stat().st_mtime


def count_distinct_workers(commits: list[Commit], roles: list[str]) -> float:
    """Return the mean number of workers that have one of `roles` within `ROTATION_STEP_COUNT`."""
    by_step = [
        {key for stage in commit.stages for role in roles for key in getattr(stage, role)}
        for commit in commits
    ]
    starts = range(max(1, len(commits) - ROTATION_STEP_COUNT + 1))
    return statistics.mean(
        len(set().union(*by_step[start : start + ROTATION_STEP_COUNT])) for start in starts
    )


def read_ledger(directory: Path) -> list[AnyRecord]:
    return list(read_records(directory / "nodes" / "coordinator-0", 0))


def select_timed_commits(records: list[AnyRecord], warmup_step_count: int) -> list[Commit]:
    """The last steps are faster, because no new attempt competes with them."""
    commits = [record for record in records if isinstance(record, Commit)][warmup_step_count:]
    return commits[: len(commits) - commits[-1].staleness]


def summarize_run(directory: Path, warmup_step_count: int) -> dict:
    summary = json.loads((directory / "summary.json").read_text())
    records = read_ledger(directory)
    commits = select_timed_commits(records, warmup_step_count)
    step_seconds = [end.unix_time - start.unix_time for start, end in itertools.pairwise(commits)]
    workers = summary["workers"]
    attackers = [worker for worker in workers if worker["attack"]]
    contributor_counts = [sum(len(stage.contributors) for stage in c.stages) for c in commits]
    honest_count = len(workers) - len(attackers)
    latencies = [sum(commit.phase_seconds.values()) for commit in commits]
    result = {
        "goodput": sum(commit.admitted_count for commit in commits[1:]) / sum(step_seconds),
        "goodput_whole_run": summary["goodput"],
        "mean_step_seconds": statistics.mean(step_seconds),
        "median_step_seconds": statistics.median(step_seconds),
        "p99_step_seconds": float(np.percentile(step_seconds, 99)),
        "median_latency_seconds": statistics.median(latencies),
        "p99_latency_seconds": float(np.percentile(latencies, 99)),
        **{
            f"{phase}_seconds": statistics.median(c.phase_seconds[phase] for c in commits)
            for phase in commits[0].phase_seconds
        },
        "join_seconds": compute_join_seconds(directory, records),
        "contributor_fraction": statistics.mean(contributor_counts) / len(workers),
        "rotating_fraction": count_distinct_workers(commits, ["contributors"]) / honest_count,
        "credited_fraction": count_distinct_workers(commits, ["contributors", "auditors"])
        / honest_count,
        "refusal_count": sum(isinstance(record, Refusal) for record in records),
        "dropped_microbatch_count": summary["dropped_microbatch_count"],
        "attacker_count": len(attackers),
        "evicted_attacker_count": sum(worker["evicted_step"] is not None for worker in attackers),
        "max_attempts_to_evict": max((w["attempts_to_evict"] or 0 for w in attackers), default=0),
        # On several machines, the attempts above cover only the attackers of the first one.
        "last_eviction_step": max((w["evicted_step"] or 0 for w in attackers), default=0),
        "honest_evictions": [
            f"stage {workers[decision.worker_id]['stage_index']}: {decision.evidence}"
            for record in records
            if isinstance(record, Eviction)
            for decision in record.decisions
            if not workers[decision.worker_id]["attack"]
        ],
        "validation_loss": summary["validation_loss"],
        "verifier_sent_megabytes": (summary["verifier_sent_bytes_per_step"] or 0) / 1e6,
    }
    return {key: round(v, 4) if isinstance(v, float) else v for key, v in result.items()}


def run_cluster(arguments: list[str]) -> None:
    command = [sys.executable, "-m", "stagewise", *arguments]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def main(run_cluster=run_cluster, summarize_run=summarize_run, description=__doc__) -> None:
    parser = argparse.ArgumentParser(description=description, allow_abbrev=False)
    parser.add_argument("--warmup-steps", type=int, default=5)
    parser.add_argument("--run-dir", type=Path, help="keep the run in this directory")
    options, local_arguments = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = options.run_dir or Path(temporary_directory, "run")
        run_cluster(["local", "--run-dir", str(directory), *local_arguments])
        result = summarize_run(directory, options.warmup_steps)
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    result["cpu_seconds"] = round(usage.ru_utime + usage.ru_stime)
    print(json.dumps(result))


if __name__ == "__main__":
    main()

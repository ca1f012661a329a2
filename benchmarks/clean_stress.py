"""Short harness runs with random configurations: false evictions, stalls and flag rates.

    python benchmarks/clean_stress.py --seeds 0 100 --processes 8 > results.jsonl
    python benchmarks/clean_stress.py extreme/17 --set scenario.workers_per_stage=3

Each case prints one JSON line. `clean_stress_report.py` summarizes such files.
"""

import argparse
import collections
import functools
import multiprocessing
import re
import tempfile
import time
import traceback
from pathlib import Path
from typing import Any

import msgspec
from clean_cluster_hooks import observe_calls
from clean_run import summarize_run
from clean_stress_cases import PROFILES, StressCase, SwitchingWorkload, draw_case

from stagewise.testing.attack import parse_attack_spec
from stagewise.testing.harness.options import configure_process, create_settings
from stagewise.testing.harness.run import Harness
from stagewise.testing.harness.scenario import Scenario
from stagewise.verification.detector import StageDetector
from stagewise.verification.strikes import StrikeLog

MAX_CONSECUTIVE_REFUSALS = 30
NUMBER_PATTERN = re.compile(r"-?\d[\d.e+]*")


def count_causes(causes: collections.Counter) -> None:
    """Add each later flag, rejection and dropped share of this process to `causes`."""

    def count_flags(_: None, log: StrikeLog, tallies: dict, step: int) -> None:
        for tally in tallies.values():
            kind = "violation" if tally.violation_count else "outlier"
            causes[f"{kind}: {NUMBER_PATTERN.sub('N', tally.detail)}"] += tally.flagged_count

    def count_rejections(verdicts: list, detector: StageDetector, uploads: list) -> None:
        for upload, verdict in zip(uploads, verdicts, strict=True):
            if not verdict.is_accepted:
                cause = NUMBER_PATTERN.sub("N", upload.find_rejection() or "hand-off filter")
                causes[f"upload: {cause}"] += len(upload.microbatches)

    def count_drops(ruling: Any, *arguments: Any) -> None:
        causes["dispute"] += len(ruling.dropped)

    observe_calls(StrikeLog, "add_cohort", count_flags)
    observe_calls(StageDetector, "seal_uploads", count_rejections)
    observe_calls(StageDetector, "settle_dispute", count_drops)


def run_until_failure(harness: Harness, step_count: int, seconds: float) -> dict[str, Any]:
    """Stop at the limits, at the first false eviction or at a stall."""
    totals, start_time = harness.totals, time.monotonic()
    refusal_count = max_refusal_count = 0
    evictions = []
    while totals.step_count < step_count and time.monotonic() < start_time + seconds:
        refusal_count = 0 if harness.run_attempt() else refusal_count + 1
        max_refusal_count = max(max_refusal_count, refusal_count)
        evictions = [item for item in harness.get_worker_records() if item.is_false_eviction]
        if evictions or refusal_count >= MAX_CONSECUTIVE_REFUSALS:
            break
    return summarize_run(harness, time.monotonic() - start_time) | {
        "evictions": evictions,
        "attackers": [item for item in harness.get_worker_records() if item.attack],
        "max_consecutive_refusals": max_refusal_count,
        "microbatch_count": totals.clean_route_count,
        "last_losses": totals.losses[-3:],
    }


def run_case(case: StressCase, options: argparse.Namespace) -> dict[str, Any]:
    """Call once in a process, because the observers of `count_causes` stay installed."""
    causes = collections.Counter()
    count_causes(causes)
    config, scenario = create_settings("tiny", 0, case.overrides, Scenario())
    try:
        with tempfile.TemporaryDirectory() as directory:
            harness = Harness(config, scenario, StageDetector)
            harness.workload = SwitchingWorkload(config, scenario, case, Path(directory))
            harness.add_attacks([parse_attack_spec(attack) for attack in case.attacks])
            summary = run_until_failure(harness, options.steps, options.seconds)
    except Exception:
        return {"case": case, "error": traceback.format_exc()}
    return {"case": case, **summary, "causes": dict((+causes).most_common())}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("names", nargs="*", metavar="PROFILE/SEED", help=f"profiles: {PROFILES}")
    parser.add_argument("--seeds", type=int, nargs=2, default=(0, 0), metavar=("START", "STOP"))
    parser.add_argument("--steps", type=int, default=400, help="for each case")
    parser.add_argument("--seconds", type=float, default=30, help="for each case")
    parser.add_argument("--set", action="append", default=[], help="as in clean_run.py")
    parser.add_argument("--corpus", action="append", help="replaces the corpora of each case")
    parser.add_argument("--processes", type=int, default=1)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    configure_process()
    names = [f"{profile}/{seed}" for seed in range(*options.seeds) for profile in PROFILES]
    cases = [
        msgspec.structs.replace(
            case, overrides=case.overrides + options.set, corpora=options.corpus or case.corpora
        )
        for case in map(draw_case, options.names + names)
    ]
    # The children inherit the compiled kernels.
    Harness(*create_settings("micro", 0, [], Scenario()), StageDetector).run_attempt()
    with multiprocessing.get_context("fork").Pool(options.processes, maxtasksperchild=1) as pool:
        for result in pool.imap_unordered(functools.partial(run_case, options=options), cases):
            print(msgspec.json.encode(result).decode(), flush=True)


if __name__ == "__main__":
    main()

"""Short harness runs with random configurations: false evictions, stalls and flag rates.

    python benchmarks/detection/clean_stress.py --seeds 0 100 --processes 8 > results.jsonl
    python benchmarks/detection/clean_stress.py extreme/17 --set local.workers_per_stage=3

Each case prints one JSON line. `clean_stress_report.py` summarizes such files.
"""

import argparse
import functools
import multiprocessing
import tempfile
import time
import traceback
from pathlib import Path
from typing import Any

import msgspec
from clean_stress_cases import PROFILES, StressCase, SwitchingWorkload, draw_case

from stagewise.testing.harness.options import configure_process, create_settings
from stagewise.testing.harness.run import Harness, StallError
from stagewise.testing.harness.scenario import Scenario

MAX_CONSECUTIVE_REFUSALS = 30


def run_until_failure(harness: Harness, step_count: int, seconds: float) -> str | None:
    """Stop at the limits, at the first false eviction, or at a stall, whose cause is returned."""
    totals, deadline = harness.totals, time.monotonic() + seconds
    while totals.step_count < step_count and time.monotonic() < deadline:
        try:
            harness.run_attempt()
        except StallError as error:
            return str(error)
        if totals.consecutive_refusal_count >= MAX_CONSECUTIVE_REFUSALS:
            return str(harness.get_status().stalls)
        if any(record.is_false_eviction for record in harness.get_worker_records()):
            break
    return None


def run_case(case: StressCase, options: argparse.Namespace) -> dict[str, Any]:
    try:
        config, scenario = create_settings("tiny", 0, case.overrides, Scenario())
        with tempfile.TemporaryDirectory() as directory:
            workload = SwitchingWorkload(config, scenario, case, Path(directory))
            with Harness(config, scenario, workload) as harness:
                harness.add_attacks(case.attacks)
                stall = run_until_failure(harness, options.steps, options.seconds)
                return {"case": case, "stall": stall, **harness.create_summary()}
    except Exception:
        return {"case": case, "error": traceback.format_exc()}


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
    overrides = ["model.stage_count=3", "model.layer_count=3", "local.workers_per_stage=4"]
    with Harness(*create_settings("micro", 0, overrides, Scenario())) as harness:
        harness.run_steps(2)
    with multiprocessing.get_context("fork").Pool(options.processes, maxtasksperchild=1) as pool:
        for result in pool.imap_unordered(functools.partial(run_case, options=options), cases):
            print(msgspec.json.encode(result).decode(), flush=True)


if __name__ == "__main__":
    main()

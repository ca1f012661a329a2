"""Runs every fault against every role in every phase of a step, and checks each history.

python -m benchmarks.faults.matrix --processes 4
python -m benchmarks.faults.matrix 'etcd-leader-*'

Each row gives, by phase, the longest interval between two commits in seconds. The directory of a
failed scenario is kept.
"""

import argparse
import fnmatch
import os
import shutil
import sys
import tempfile
import traceback
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from stagewise.deployment.run_directory import RunDirectory
from stagewise.testing.history.checker import count_attempts_to_evict
from tests.promises.faults import Scenario, list_scenarios, run_scenario
from tests.promises.recorded_cluster import read_history


def report_scenario(scenario: Scenario) -> bool:
    """Print one row, and return whether the scenario passed."""
    directory = Path(tempfile.mkdtemp(prefix=f"{scenario}-"))
    try:
        intervals = run_scenario(directory, scenario)
        counts = count_attempts_to_evict(read_history(RunDirectory(directory / "run")))
    except Exception:
        print(f"{scenario} FAILED in {directory}\n{traceback.format_exc()}", flush=True)
        return False
    shutil.rmtree(directory)
    columns = "  ".join(f"{phase} {seconds:4.1f}" for phase, seconds in intervals.items())
    columns += f"  most attempts to evict {max(counts.values(), default=0):2}"
    print(f"{scenario!s:32} passed  {columns}  load {os.getloadavg()[0]:.0f}", flush=True)
    return True


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("patterns", nargs="*", default=["*"], help="BACKEND-ROLE-FAULT")
    parser.add_argument("--processes", type=int, default=2, help="clusters that run at once")
    arguments = parser.parse_args()
    scenarios = [
        scenario
        for scenario in list_scenarios()
        if any(fnmatch.fnmatch(str(scenario), pattern) for pattern in arguments.patterns)
    ]
    if not scenarios:
        parser.error(f"no scenario matches {arguments.patterns}")
    with ProcessPoolExecutor(arguments.processes) as pool:
        futures = [pool.submit(report_scenario, scenario) for scenario in scenarios]
        passed_count = sum(future.result() for future in as_completed(futures))
    print(f"{passed_count} of {len(scenarios)} scenarios passed")
    sys.exit(passed_count < len(scenarios))


if __name__ == "__main__":
    main()

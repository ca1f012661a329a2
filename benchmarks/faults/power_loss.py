"""Measures how long a deployment takes to continue after all its trusted nodes were killed.

python -m benchmarks.faults.power_loss --repeats 3

The times run from the start of the processes. The status comes from a coordinator's bundle, which
has no receipt, so only the workers vouch for the ledger.
"""

import argparse
import itertools
import tempfile
import time
from pathlib import Path

from tests.deployment.machines import Machines

VERIFIER_COUNT = 3
WARM_UP_STEP_COUNT = 20


def measure_restart(
    machines: Machines, restarted_workers: dict[str, str], outage_seconds: float
) -> tuple[float, float]:
    """Return the seconds to a leader and to a commit. `restarted_workers` has their invitations."""
    machines.wait_for_more_steps(WARM_UP_STEP_COUNT)
    machines.kill_nodes(*machines.names, *restarted_workers)
    time.sleep(outage_seconds)
    start_time = time.monotonic()
    machines.start_nodes()
    for name, invitation in restarted_workers.items():
        machines.start_worker(name, invitation)
    machines.wait_for_status(lambda status: status["leader_unix_time"])
    election_seconds = time.monotonic() - start_time
    machines.wait_for_more_steps(1)
    return election_seconds, time.monotonic() - start_time


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--outage-seconds", type=float, default=5.0)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as root, Machines(Path(root), VERIFIER_COUNT) as machines:
        machines.start_run()
        workers = {f"worker-{i}": machines.create_invitation() for i in range(options.workers)}
        for name, invitation in workers.items():
            machines.start_worker(name, invitation)
        machines.operator = machines.root / "coordinator-0"
        for _, restarted in itertools.product(range(options.repeats), ({}, workers)):
            seconds = measure_restart(machines, restarted, options.outage_seconds)
            label = "workers restart" if restarted else "workers keep running"
            print(f"{label}: leader after {seconds[0]:.1f} s, commit after {seconds[1]:.1f} s")


if __name__ == "__main__":
    main()

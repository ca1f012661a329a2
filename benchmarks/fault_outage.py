"""Declares in a recorded run that nodes are down or cut off for the next seconds.

    python -m benchmarks.fault_outage --run-dir DIR --seconds 10 verifier-1

Run it on a machine that is up, after the fault has begun. `fault_history check` then requires that
no step within that time names the nodes. It imports little, so that it starts within a short fault.
"""

import argparse
import time
from pathlib import Path

from stagewise.testing.history.events import EventWriter, OutageEnded


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--run-dir", type=Path, required=True)
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("names", nargs="+", metavar="NODE")
    arguments = parser.parse_args()
    start_time = time.monotonic()
    time.sleep(arguments.seconds)
    writer = EventWriter(arguments.run_dir, f"outage-{time.time_ns()}", is_durable=True)
    for name in arguments.names:
        writer.write_event(OutageEnded(start_time, node=name))


if __name__ == "__main__":
    main()

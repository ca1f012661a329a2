"""A long harness run without attackers. The exit status is 1 if a worker was evicted.

    python benchmarks/detection/clean_run.py --steps 10000 --output clean.json

The run has uneven links, late replies, churn, verifier restarts, learning-rate restarts, loss
spikes, changes of data, and padded, duplicated and rare samples.
"""

import math
import sys
import time

import msgspec

from stagewise.testing.harness.options import configure_process, create_parser, create_settings
from stagewise.testing.harness.run import Harness
from stagewise.testing.harness.scenario import Scenario, add_disturbances

SCHEDULE = ["optimizer.restart_steps=700", "optimizer.decay_steps=700"]
PROGRESS_INTERVAL_ATTEMPTS = 50


def main() -> None:
    parser = create_parser(__doc__, "micro")
    parser.add_argument("--steps", type=int, default=10_000)
    parser.add_argument("--seconds", type=float, default=math.inf, help="the time limit")
    parser.add_argument("--no-disturbances", action="store_true", help="except those of --set")
    options = parser.parse_args()
    configure_process()
    scenario = Scenario() if options.no_disturbances else add_disturbances(Scenario())
    overrides = [*SCHEDULE, *options.overrides]
    with Harness(*create_settings(options.shape, options.seed, overrides, scenario)) as harness:
        totals, deadline, is_finished = harness.totals, time.monotonic() + options.seconds, False
        while not is_finished:
            harness.run_attempt()
            is_finished = totals.step_count >= options.steps or time.monotonic() > deadline
            if is_finished or totals.attempt_count % PROGRESS_INTERVAL_ATTEMPTS == 0:
                summary = msgspec.json.encode(harness.create_summary())
                print(summary.decode(), flush=True)
                if options.output:
                    options.output.write_bytes(summary)
    sys.exit(1 if totals.state.evictions else 0)


if __name__ == "__main__":
    main()

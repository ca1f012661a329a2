"""Time the steps of a preset in virtual time, on one core and whatever the machine's load.

    python -m benchmarks.goodput.virtual --seed 1 --trace --set local.verifier_mbit=40000

The production coordinator, verifiers and worker sessions exchange messages of the true sizes over
the links of `stagewise local`. The payloads are zeros: devices and the optimizer are only charged
their time, and a verifier's other work is free. Prints one JSON line, in seconds of the 7B run.
"""

import argparse
import asyncio
import functools
import gc
import json
import logging
import random
import statistics
from unittest import mock

from benchmarks.goodput.mixed_links import draw_mixed_link
from benchmarks.goodput.timeline import Event, Timeline, record_events
from benchmarks.goodput.virtual.disturbances import Disturbances, add_disturbance_options
from benchmarks.goodput.virtual.network import EmulatedNetwork
from benchmarks.goodput.virtual.synthetic import replace_arithmetic
from stagewise.adversaries.specification import parse_attack_spec, place_attacks
from stagewise.config import RunConfig
from stagewise.deployment.configuration.run_file import load_config
from stagewise.protocol.records import Commit, Record
from stagewise.testing.harness import cluster, run, workers
from stagewise.testing.harness.run import Harness
from stagewise.testing.harness.scenario import Scenario
from stagewise.testing.simulator import machine
from stagewise.transport.link import MEGABIT, LinkProfile

STALL_TIMEOUT_SECONDS = 1200.0
"""On a slow verifier link, the first downloads take minutes."""
QUARTER_SPEED = [
    "local.rate_scale=0.009765625",
    "local.worker_gflops=9.15",
    "local.delay_scale=0.4",
]


class TimedHarness(Harness):
    """A harness run on the emulated links and devices."""

    def __init__(self, config: RunConfig) -> None:
        local = config.local
        rate = local.verifier_mbit * MEGABIT * local.rate_scale
        network = functools.partial(EmulatedNetwork, verifier_profile=LinkProfile(rate, rate))
        run_worker = functools.partial(workers.run_worker, compute_rate=1e9 * local.worker_gflops)
        mock.patch.object(cluster, "ShapedNetwork", network).start()
        mock.patch.object(workers, "run_worker", run_worker).start()
        mock.patch.object(machine, "_MAX_CLOCK_DRIFT", 0.0).start()
        mock.patch.object(run, "STALL_TIMEOUT_SECONDS", STALL_TIMEOUT_SECONDS).start()
        self.commits: list[Commit] = []
        super().__init__(config, Scenario())

    def _add_record(self, record: Record) -> None:
        self.totals.add_record(record)
        if isinstance(record, Commit):
            self.commits.append(record)


def start_harness(
    config: RunConfig, options: argparse.Namespace, events: list[Event]
) -> TimedHarness:
    bytes_per_bit = config.model.sequence_length * config.model.hidden_size / 8
    replace_arithmetic(
        int(options.result_bits * bytes_per_bit),
        options.operand_bits and int(options.operand_bits * bytes_per_bit),
        options.optimizer_seconds * config.local.delay_scale,
    )
    record_events(events.append, lambda: asyncio.get_running_loop().now)
    harness, seed = TimedHarness(config), config.training.seed
    shape = config.model.stage_count, config.local.workers_per_stage
    if evicted_count := round(options.evicted_fraction * shape[0] * shape[1]):
        attack = parse_attack_spec(f"mixed,count={evicted_count}")
        for stage_index, slot in place_attacks([attack], *shape, seed):
            harness.cluster.list_workers(stage_index)[slot].machine.kill_process()
    for worker in harness.cluster.workers if options.mixed_links else ():
        generator = random.Random(f"{seed}/{worker.record.name}")
        worker.link.profile = draw_mixed_link(config.local, generator)
    return harness


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--set", action="append", default=[], help="overrides a setting of `home`")
    parser.add_argument("--seed", type=int, default=0, help="draws the links")
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--warmup-steps", type=int, default=8)
    parser.add_argument("--evicted-fraction", type=float, default=0.1)
    parser.add_argument("--mixed-links", action="store_true", help="see mixed_links.py")
    parser.add_argument("--result-bits", type=float, default=4.0, help="for each value, compressed")
    parser.add_argument("--operand-bits", type=float, help="default: those of the hand-off codec")
    parser.add_argument("--optimizer-seconds", type=float, default=3.0, help="of the 7B run")
    parser.add_argument("--trace", action="store_true", help="print a timeline of each stage")
    add_disturbance_options(parser)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    logging.disable(logging.WARNING)
    gc.set_threshold(200_000)  # The default takes a third of the time.
    overrides = [*QUARTER_SPEED, "training.overlap_ramp_steps=0", f"training.seed={options.seed}"]
    config = load_config(preset="home", overrides=overrides + options.set)
    time_scale = 1 / config.local.delay_scale
    events: list[Event] = []
    with start_harness(config, options, events) as harness:
        Disturbances(harness, options, time_scale)
        harness.run_steps(options.steps)
        previous, *commits = harness.commits[options.warmup_steps - 1 :]
        phases = {
            f"{name}_seconds": statistics.mean(item.phase_seconds[name] for item in commits)
            for name in previous.phase_seconds
        }
        times = {
            "step_seconds": (commits[-1].unix_time - previous.unix_time) / len(commits),
            "attempt_seconds": sum(phases.values()),
            "max_attempt_seconds": max(sum(item.phase_seconds.values()) for item in commits),
            **phases,
        }
        result = {name: round(time_scale * seconds, 2) for name, seconds in times.items()}
        timeline = Timeline(events, commits, time_scale)
        result |= timeline.summarize_events()
        if bottleneck := harness.get_status().bottleneck:
            result["bottleneck"] = bottleneck.description
    if options.trace:
        print(timeline.format_table())
    print(json.dumps(result))


if __name__ == "__main__":
    main()

"""Run a range of simulator seeds on several processes, or replay one with its log.

python -m benchmarks.faults.simulate --start 0 --count 10000 --processes 32
python -m benchmarks.faults.simulate --replay 17 [--messages] [--scenario NAME]
"""

import argparse
import functools
import logging
import multiprocessing
import os
import sys
import time
from collections import Counter

import torch

from stagewise.testing.simulator.collusion import CollusionSimulation
from stagewise.testing.simulator.ledger_scenarios import HungLedgerSimulation, SharedHostSimulation
from stagewise.testing.simulator.loop import get_current_process
from stagewise.testing.simulator.maintenance_scenarios import RemovalSimulation, RotationSimulation
from stagewise.testing.simulator.operations_scenarios import (
    HungDiskSimulation,
    RestoreSimulation,
    TightDiskSimulation,
    TurnoverSimulation,
    WorkerLinkSimulation,
)
from stagewise.testing.simulator.pin_scenario import PinSimulation
from stagewise.testing.simulator.relay_scenarios import RelayLossSimulation, RelaySimulation
from stagewise.testing.simulator.simulation import Simulation
from stagewise.testing.simulator.upload_scenario import SharedUploadSimulation

SCENARIOS = {
    "mixed": Simulation,
    "collusion": CollusionSimulation,
    "shared-hosts": SharedHostSimulation,
    "hung-ledger": HungLedgerSimulation,
    "hung-disk": HungDiskSimulation,
    "worker-links": WorkerLinkSimulation,
    "turnover": TurnoverSimulation,
    "tight-disks": TightDiskSimulation,
    "relays": RelaySimulation,
    "relay-loss": RelayLossSimulation,
    "shared-uploads": SharedUploadSimulation,
    "restore": RestoreSimulation,
    "pins": PinSimulation,
    "removal": RemovalSimulation,
    "rotation": RotationSimulation,
}
PROGRESS_SEED_COUNT = 50


def replay_seed(scenario: str, seed: int, shows_messages: bool) -> None:
    """Print the faults, the records and the nodes' logs, with the simulated time."""

    def add_context(record: logging.LogRecord) -> bool:
        process = get_current_process()
        record.context = f"{simulation.world.loop.now:8.3f} {process.name if process else '':14}"
        return process is None or process.is_alive

    simulation = SCENARIOS[scenario](seed)
    handler = logging.StreamHandler(sys.stdout)
    handler.addFilter(add_context)
    level = logging.DEBUG if shows_messages else logging.INFO
    logging.basicConfig(level=level, format="%(context)s %(message)s", handlers=[handler])
    print(simulation.run())


def try_seed(scenario: str, seed: int) -> tuple[int, Counter[str] | str]:
    """Return the seed, and its counts or its failure."""
    try:
        return seed, SCENARIOS[scenario](seed).run().counts
    except BaseException as error:
        while isinstance(error, BaseExceptionGroup):
            error = error.exceptions[0]
        return seed, f"{type(error).__name__}: {error}"


def run_seeds(scenario: str, seeds: range, process_count: int) -> int:
    """Print each failure and the totals. Return the number of failures."""
    logging.disable()
    start_time, totals, failure_count = time.perf_counter(), Counter[str](), 0
    with multiprocessing.get_context("fork").Pool(process_count) as pool:
        outcomes = pool.imap_unordered(functools.partial(try_seed, scenario), seeds)
        for finished_count, (seed, outcome) in enumerate(outcomes, 1):
            if finished_count % PROGRESS_SEED_COUNT == 0:
                print(f"{finished_count} of {len(seeds)} seeds", file=sys.stderr)
            if isinstance(outcome, str):
                failure_count += 1
                print(f"seed {seed}: {outcome:.400}", flush=True)
            else:
                totals += outcome
    seconds = time.perf_counter() - start_time
    print(", ".join(f"{name} {count}" for name, count in sorted(totals.items())))
    print(f"{len(seeds)} seeds, {failure_count} failures, {seconds:.0f} s")
    return failure_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenario", choices=SCENARIOS, default="mixed")
    parser.add_argument("--start", type=int, default=0)
    parser.add_argument("--count", type=int, default=100)
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    parser.add_argument("--replay", type=int, metavar="SEED")
    parser.add_argument("--messages", action="store_true", help="with --replay, log every message")
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    seeds = range(arguments.start, arguments.start + arguments.count)
    if arguments.replay is not None:
        replay_seed(arguments.scenario, arguments.replay, arguments.messages)
    elif run_seeds(arguments.scenario, seeds, arguments.processes):
        sys.exit(1)


if __name__ == "__main__":
    main()

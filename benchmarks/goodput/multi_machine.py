"""Run a preset across several machines, so that no stage competes with the others for cores.

Start it on every machine with the same options, apart from `--index`:

    python benchmarks/goodput/multi_machine.py --machines a,b,c,d --index 0 --secret TEXT --new \\
        --run-dir DIR --preset home --steps 50 --attack mixed,count=48

Each trusted role takes the machines in turn. A stage's workers run on its verifier's machine, or
with `--spread-workers N` on the last N machines, which get nothing else. Without `--new`, a machine
rejoins the run. Machine 0 prints the JSON line of `goodput.py`. `kernel_links.py` describes
`--kernel-links`.
"""

import argparse
import contextlib
import json
import random
import signal
import socket
import sys
import time
from pathlib import Path

import kernel_links
import msgspec
from goodput import summarize_run
from machines import add_machine_options, assign_addresses, get_machine_index, provision_machine
from msgspec.structs import replace

from stagewise.config import RunConfig
from stagewise.deployment.configuration.run_file import load_config
from stagewise.deployment.ledger.stored_status import read_longest_ledger
from stagewise.deployment.run_directory import RunDirectory
from stagewise.file_limit import raise_open_file_limit
from stagewise.launcher.attackers import AttackPlan, extend_attack_plan, write_attack_plan
from stagewise.launcher.messages import NodeSpec
from stagewise.launcher.resources import lock_run_directory
from stagewise.launcher.summary import create_summary
from stagewise.launcher.supervisor import Supervisor
from stagewise.launcher.topology import create_node_specs
from stagewise.launcher.traffic import TrafficMeter
from stagewise.storage.errors import LogDamagedError
from stagewise.transport.peers import parse_address

POLL_SECONDS = 1.0
CONNECT_TIMEOUT_SECONDS = 10.0


def select_node_specs(
    specs: list[NodeSpec], config: RunConfig, options: argparse.Namespace
) -> list[NodeSpec]:
    """Return the nodes of machine `options.index`."""
    machine_count, spread = len(options.machines), options.spread_workers

    def get_index(spec: NodeSpec) -> int:
        if options.kernel_links and spec.worker:
            return machine_count - spread + kernel_links.get_delay_class(config, spec.name, spread)
        return get_machine_index(spec, config, machine_count, spread)

    return [replace(spec, hook=options.hook) for spec in specs if get_index(spec) == options.index]


def create_kernel_links(
    config: RunConfig,
    specs: list[NodeSpec],
    options: argparse.Namespace,
    stack: contextlib.ExitStack,
) -> None:
    names, spread = [spec.name for spec in specs if spec.worker], options.spread_workers
    if names:
        class_index = options.index - len(options.machines) + spread
        seconds = kernel_links.get_class_round_trip(config, class_index, spread)
        print(f"{len(names)} workers need a round trip of {seconds * 1000:.1f} ms", file=sys.stderr)
        stack.callback(kernel_links.delete_links, names)
        kernel_links.create_links(config, names)


def count_committed_steps(run_directory: RunDirectory) -> int:
    try:
        return read_longest_ledger(run_directory)[1].committed_step_count
    except LogDamagedError:  # The node is still creating its file.
        return 0


def wait_for_steps(
    run_directory: RunDirectory,
    supervisor: Supervisor,
    specs: list[NodeSpec],
    options: argparse.Namespace,
) -> None:
    """Apply the churn, from the first commit to the last."""
    generator = random.Random(options.index)
    while (step_count := count_committed_steps(run_directory)) < options.steps:
        time.sleep(POLL_SECONDS)
        for spec in specs:
            if step_count and spec.worker and generator.random() < POLL_SECONDS / options.lifetime:
                supervisor.signal_node(spec.name, signal.SIGKILL)


def is_listening(address: str) -> bool:
    try:
        socket.create_connection(parse_address(address), CONNECT_TIMEOUT_SECONDS).close()
    except OSError:
        return False
    return True


def wait_for_coordinator_exit(config: RunConfig) -> None:
    """Wait until a coordinator has started and all have ended."""
    for expected in (True, False):
        while any(map(is_listening, config.cluster.coordinators)) != expected:
            time.sleep(POLL_SECONDS)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_machine_options(parser, is_required=True)
    parser.add_argument("--new", action="store_true", help="create the run")
    parser.add_argument("--run-dir", type=Path, required=True)
    parser.add_argument("--preset", default="home")
    parser.add_argument("--steps", type=int, default=30)
    parser.add_argument("--warmup-steps", type=int, default=5)
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--attack", action="append", default=[])
    parser.add_argument("--spread-workers", type=int, default=0, metavar="N")
    parser.add_argument(
        "--lifetime",
        type=float,
        default=float("inf"),
        metavar="SECONDS",
        help="kill each worker after this mean time; it restarts and downloads the weights again",
    )
    hooks = parser.add_mutually_exclusive_group()
    hooks.add_argument("--kernel-links", action="store_true", help="requires --spread-workers")
    hooks.add_argument(
        "--hook",
        metavar="MODULE:FUNCTION",
        help="runs first in each node process, such as mixed_links:use_mixed_link",
    )
    parser.add_argument(
        "--linger-seconds",
        type=float,
        default=30.0,
        help="how long to serve the final weights, which machine 0 needs for the validation loss",
    )
    parser.add_argument(
        "--stop-with-coordinator",
        action="store_true",
        help="for runs without faults or churn; otherwise a machine without a verifier never stops",
    )
    options = parser.parse_args()
    if options.kernel_links:
        if not options.spread_workers:
            parser.error("--kernel-links requires --spread-workers")
        options.hook = kernel_links.HOOK
        options.set.append("local.emulate_links=false")
    return options


def main() -> None:
    options = parse_options()
    overrides = [f"training.step_count={options.steps}", *options.set]
    config = load_config(preset=options.preset, overrides=overrides)
    config = assign_addresses(config, options.machines, options.port, options.spread_workers)
    run_directory = RunDirectory(options.run_dir.resolve())
    with contextlib.ExitStack() as stack:
        lock_descriptor = stack.enter_context(lock_run_directory(run_directory))
        creates_ledger = options.new and options.index == 0
        authority = provision_machine(run_directory, config, options.secret, creates_ledger)
        plan = extend_attack_plan(AttackPlan(), options.attack, config)
        write_attack_plan(run_directory, plan)
        all_specs = create_node_specs(config, authority, plan.attacks)
        specs = select_node_specs(all_specs, config, options)
        if options.kernel_links:
            create_kernel_links(config, specs, options, stack)
        TrafficMeter(run_directory, specs, 0)  # The nodes count their bytes in its file.
        raise_open_file_limit()
        supervisor = Supervisor(run_directory, specs, lock_descriptor)
        stack.callback(supervisor.close)
        if options.stop_with_coordinator and options.index:
            wait_for_coordinator_exit(config)
            return
        wait_for_steps(run_directory, supervisor, specs, options)
        if options.index == 0:
            summary = create_summary(run_directory)
            run_directory.summary_file.write_bytes(msgspec.json.encode(summary))
            print(json.dumps(summarize_run(run_directory.path, options.warmup_steps)))
        else:
            time.sleep(options.linger_seconds)


if __name__ == "__main__":
    main()

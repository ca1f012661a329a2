"""The run of `clean_run.py` on real processes. The exit status is 1 if a worker was evicted.

    python -m benchmarks.detection.clean_cluster --run-dir RUN --steps 10000

A late worker is paused with SIGSTOP, a disconnected or replaced one is killed, and
`scenario.restart_interval` kills one verifier.

With `--machines` and `--secret`, start it on every machine, each with its own `--index`. Each then
reports the whole ledger, and the `fault_counts` and `logged_counts` of its own nodes.
"""

import argparse
import collections
import contextlib
import math
import random
import signal
import sys
import time
from pathlib import Path
from unittest import mock

import msgspec
from msgspec.structs import replace

from benchmarks.detection.clean_run import SCHEDULE
from benchmarks.goodput import machines
from stagewise.config import RunConfig
from stagewise.deployment.nodes import trusted_nodes
from stagewise.deployment.run_directory import RunDirectory
from stagewise.files import write_json
from stagewise.launcher.cluster import LocalCluster
from stagewise.launcher.messages import NodeSpec
from stagewise.launcher.topology import create_node_specs
from stagewise.launcher.traffic import TrafficMeter
from stagewise.storage.files import read_records
from stagewise.storage.ledger_state import LedgerState
from stagewise.testing.harness.faults import MAX_OFFLINE_SECONDS
from stagewise.testing.harness.options import create_parser, create_settings
from stagewise.testing.harness.report import RunTotals
from stagewise.testing.harness.scenario import Scenario, add_disturbances, patch_learning_rate
from stagewise.testing.harness.workload import Workload
from stagewise.transport.identity import SECRET_BYTES
from stagewise.transport.invitation import create_invitation

SCENARIO_FILE_NAME = "scenario.json"
POLL_SECONDS = 0.2
REPORT_SECONDS = 30.0
PAUSE_SECONDS = 1.0
SHUTDOWN_DELAY_SECONDS = 10.0
LOGGED_EVENTS = ("has a strike", "is late", "failed a task", "Traceback")
# A real late reply delays its step by about 0.3 s, and a verifier restart by about 3 s.
SCENARIO = replace(add_disturbances(Scenario()), late_probability=0.0002, restart_interval=1999)

_patches = contextlib.ExitStack()


def install_patches(run_directory: RunDirectory, spec: NodeSpec) -> None:
    """Apply the scenario's samples and learning-rate spikes in a node's process."""
    content = (run_directory.path / SCENARIO_FILE_NAME).read_bytes()
    scenario = msgspec.json.decode(content, type=Scenario)
    _patches.enter_context(patch_learning_rate(scenario.spike_interval))
    _patches.enter_context(
        mock.patch.object(
            trusted_nodes, "open_sampler", lambda _, config: Workload(config, scenario)
        )
    )


class DisturbedCluster(LocalCluster):
    """A local cluster whose processes suffer the faults of `scenario`."""

    node_hook = "benchmarks.detection.clean_cluster:install_patches"

    def __init__(self, directory: Path, config: RunConfig, scenario: Scenario) -> None:
        super().__init__(directory, config)
        self.fault_counts = collections.Counter()
        self._scenario = scenario
        self._generator = random.Random(config.training.seed)
        self._end_times: dict[str, float] = {}

    def inject_faults(self, step_count: int) -> None:
        """Call once for each committed step."""
        scenario, generator, now = self._scenario, self._generator, time.monotonic()
        for name in self.list_nodes("worker"):
            if name in self._end_times:
                continue
            if self._draw_fault("pause_worker", scenario.late_probability):
                self.signal_node(name, signal.SIGSTOP)
                self._end_times[name] = now + PAUSE_SECONDS
            elif self._draw_fault("disconnect_worker", scenario.disconnect_probability):
                self.stop_node(name)
                self._end_times[name] = now + generator.uniform(0, MAX_OFFLINE_SECONDS)
            elif self._draw_fault("replace_worker", scenario.replacement_probability):
                self._replace_identity(self.nodes[name], f"{name}-from-step-{step_count}")
        if scenario.restart_interval and step_count % scenario.restart_interval == 0:
            self._restart_verifier(step_count)

    def end_expired_faults(self) -> None:
        for name, end_time in list(self._end_times.items()):
            if time.monotonic() >= end_time:
                del self._end_times[name]
                self.signal_node(name, signal.SIGCONT)
                self.start_node(name)
        for event in self.take_exits():
            if event.exit_code != -signal.SIGKILL:
                self.fault_counts[f"unexpected exit of {event.name}"] += 1

    def count_logged_events(self) -> dict[str, int]:
        paths = map(self.run_directory.get_log_file, self.nodes)
        text = "".join(path.read_text() for path in paths)
        return {event: text.count(event) for event in LOGGED_EVENTS}

    def _prepare_run(self, stack: contextlib.ExitStack) -> None:
        self._provision_nodes(stack)
        write_json(self.run_directory.path / SCENARIO_FILE_NAME, self._scenario)

    def _provision_nodes(self, stack: contextlib.ExitStack) -> None:
        super()._prepare_run(stack)

    def _restart_verifier(self, step_count: int) -> None:
        """All machines draw the same verifier."""
        generator = random.Random(f"{self.config.training.seed}/step {step_count}")
        name = f"verifier-{generator.randrange(len(self.config.cluster.verifiers))}"
        if name in self.nodes:
            self.fault_counts["restart_verifier"] += 1
            self.signal_node(name, signal.SIGKILL)

    def _draw_fault(self, name: str, probability: float) -> bool:
        if is_drawn := self._generator.random() < probability:
            self.fault_counts[name] += 1
        return is_drawn

    def _replace_identity(self, spec: NodeSpec, invitation_id: str) -> None:
        authority = self.run_directory.load_authority()
        invitation = create_invitation(
            authority, self.config.cluster, spec.stage_index, invitation_id=invitation_id
        )
        private_key = self._generator.randbytes(SECRET_BYTES)
        worker = replace(spec.worker, invitation=invitation, private_key=private_key)
        self._supervisor.replace_node(replace(spec, worker=worker))


class ClusterShard(DisturbedCluster):
    """The nodes of machine `options.index`."""

    def __init__(self, config: RunConfig, scenario: Scenario, options: argparse.Namespace) -> None:
        config = machines.assign_addresses(config, options.machines, options.port)
        super().__init__(options.run_dir, config, scenario)
        self._options = options
        self._generator.seed(f"{config.training.seed}/machine {options.index}")

    def _provision_nodes(self, stack: contextlib.ExitStack) -> None:
        config, options = self.config, self._options
        authority = machines.provision_machine(
            self.run_directory, config, options.secret, creates_ledger=options.index == 0
        )
        self.nodes = {
            spec.name: replace(spec, hook=self.node_hook)
            for spec in create_node_specs(config, authority, attacks={})
            if machines.get_machine_index(spec, config, len(options.machines), 0) == options.index
        }
        self._traffic = TrafficMeter(self.run_directory, self.nodes.values(), 0)


def summarize_work(state: LedgerState) -> dict[str, int]:
    """Count the identities without committed or audited microbatches."""
    accepted, audited = state.accepted_microbatch_counts, state.audited_microbatch_counts
    return {
        "never_admitted_count": len(state.workers.keys() - accepted.keys()),
        "starved_count": len(state.workers.keys() - accepted.keys() - audited.keys()),
    }


def follow_run(cluster: DisturbedCluster, totals: RunTotals, options: argparse.Namespace) -> None:
    """Inject faults and print summaries, until the step limit or the time limit."""
    ledger_directory = cluster.run_directory.get_node_directory(cluster.list_nodes("verifier")[0])
    start_time, report_time, is_finished = time.monotonic(), 0.0, False
    cluster.wait_for_steps(1)
    while not is_finished:
        time.sleep(POLL_SECONDS)
        previous_step_count = totals.step_count
        for record in read_records(ledger_directory, totals.state.length):
            totals.add_record(record)
        for step in range(previous_step_count, totals.step_count):
            cluster.inject_faults(step + 1)
        cluster.end_expired_faults()
        seconds = time.monotonic() - start_time
        is_finished = totals.step_count >= options.steps or seconds > options.seconds
        if is_finished or time.monotonic() >= report_time:
            report_time = time.monotonic() + REPORT_SECONDS
            summary = msgspec.json.encode(
                {
                    "seconds": round(seconds),
                    **totals.create_summary(),
                    **summarize_work(totals.state),
                    "fault_counts": cluster.fault_counts,
                    "logged_counts": cluster.count_logged_events(),
                    "evictions": totals.state.evictions,
                }
            )
            print(summary.decode(), flush=True)
            if options.output:
                options.output.write_bytes(summary)


def main() -> None:
    parser = create_parser(__doc__, "micro")
    parser.add_argument("--run-dir", type=Path, required=True, help="must not hold a run yet")
    parser.add_argument("--steps", type=int, default=10_000)
    parser.add_argument("--seconds", type=float, default=math.inf, help="the time limit")
    machines.add_machine_options(parser, is_required=False)
    options = parser.parse_args()
    if len({value is None for value in (options.machines, options.index, options.secret)}) > 1:
        parser.error("--machines, --index and --secret require each other")
    if RunDirectory(options.run_dir).has_ledger():
        parser.error(f"--run-dir {options.run_dir} already holds a run")
    overrides = [
        *SCHEDULE,
        f"training.step_count={options.steps}",
        "training.microbatch_count=32",
        "monitoring.dashboard=false",
        *options.overrides,
    ]
    config, scenario = create_settings(options.shape, options.seed, overrides, SCENARIO)
    totals = RunTotals(Workload(config, scenario))
    if options.machines is None:
        cluster = DisturbedCluster(options.run_dir, config, scenario)
    elif len(options.machines) <= config.model.stage_count:
        cluster = ClusterShard(config, scenario, options)
    else:
        parser.error(f"--machines exceeds model.stage_count = {config.model.stage_count}")
    with cluster:
        follow_run(cluster, totals, options)
        if options.machines:  # The other machines have yet to receive the last commit.
            time.sleep(SHUTDOWN_DELAY_SECONDS)
    sys.exit(1 if totals.state.evictions else 0)


if __name__ == "__main__":
    main()

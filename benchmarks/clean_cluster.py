"""The run of `clean_run.py` on real processes, on one machine or several.

    python benchmarks/clean_cluster.py --run-dir RUN --output-dir OUTPUT --steps 10000

On several machines, add the same `--machines a,b,c --secret TEXT` and a distinct `--index` on each.
Each machine runs consecutive stages with their workers. Results are written as the run proceeds,
and `clean_cluster_report.py` merges those of all machines. The exit status is 1 after an eviction.

A late worker is paused with SIGSTOP, a disconnected or replaced one is killed, and
`scenario.restart_interval` kills a verifier. `clean_cluster_hooks.py` adds the other disturbances.
"""

import argparse
import contextlib
import math
import random
import secrets
import signal
import sys
import time
from pathlib import Path

from clean_cluster_hooks import SETTINGS_FILE_NAME, HookSettings, Measurements, write_measurements
from clean_cluster_report import LEDGER_REPORT_NAME, LedgerTotals, print_summary
from clean_run import SCHEDULE
from msgspec.structs import replace
from multi_machine import assign_addresses, get_machine_index, provision_machine

from stagewise.config import RunConfig
from stagewise.deployment.run_directory import RunDirectory
from stagewise.file_limit import raise_open_file_limit
from stagewise.files import write_json
from stagewise.launcher.messages import NodeSpec
from stagewise.launcher.resources import lock_run_directory
from stagewise.launcher.supervisor import Supervisor
from stagewise.launcher.topology import create_node_specs, get_verifier_count
from stagewise.storage.errors import LogDamagedError
from stagewise.storage.files import read_records
from stagewise.testing.harness.options import SHAPES, create_settings
from stagewise.testing.harness.scenario import Scenario, add_disturbances
from stagewise.testing.harness.workers import MAX_OFFLINE_ATTEMPTS
from stagewise.testing.harness.workload import Workload
from stagewise.transport.identity import Credentials, derive_secret
from stagewise.transport.invitation import create_invitation

NODE_HOOK = "clean_cluster_hooks:install_hooks"
POLL_SECONDS = 0.2
REPORT_SECONDS = 10.0
PAUSE_SECONDS = 1.0
MAX_STALL_SECONDS = 5.0
"""Offline workers return after this long without a commit, since a stage may have no other."""
LINGER_SECONDS = 3.0
"""Lets the other machines learn of the last commit before this machine's ledger mirrors end."""
# A real late reply delays its step by about 0.3 s, and a verifier restart by about 3 s.
SCENARIO = replace(add_disturbances(Scenario()), late_probability=0.0002, restart_interval=1999)


class FaultInjector:
    """Applies the scenario's faults to the nodes of this machine."""

    def __init__(
        self,
        supervisor: Supervisor,
        specs: list[NodeSpec],
        config: RunConfig,
        scenario: Scenario,
        credentials: Credentials,
    ) -> None:
        self.measurements = Measurements()
        self._supervisor = supervisor
        self._config = config
        self._scenario = scenario
        self._credentials = credentials
        self._verifier_names = {spec.name for spec in specs if spec.role == "verifier"}
        self._workers = [spec for spec in specs if spec.worker is not None]
        self._generator = random.Random(f"{config.training.seed}/{specs[0].name}")
        self._resume_times: dict[str, float] = {}
        self._online_steps: dict[str, int] = {}
        self._commit_time = time.monotonic()

    def inject_faults(self, step: int) -> None:
        """Call once for each committed step."""
        scenario, self._commit_time = self._scenario, time.monotonic()
        for spec in self._workers:
            if spec.name in self._resume_times or spec.name in self._online_steps:
                continue
            if self._draw_fault("worker pauses", scenario.late_probability):
                self._supervisor.signal_node(spec.name, signal.SIGSTOP)
                self._resume_times[spec.name] = time.monotonic() + PAUSE_SECONDS
            elif self._draw_fault("worker disconnections", scenario.disconnect_probability):
                self._supervisor.stop_node(spec.name)
                offline_step_count = self._generator.randrange(1, MAX_OFFLINE_ATTEMPTS)
                self._online_steps[spec.name] = step + offline_step_count
            elif self._draw_fault("worker replacements", scenario.replacement_probability):
                self._replace_identity(spec, f"{spec.name}-from-step-{step}")
        if scenario.restart_interval and step % scenario.restart_interval == 0:
            # Every machine draws the same verifier.
            generator = random.Random(f"{self._config.training.seed}/{step}")
            name = f"verifier-{generator.randrange(get_verifier_count(self._config))}"
            if name in self._verifier_names:
                self.measurements.counts["faults/verifier restarts"] += 1
                self._supervisor.signal_node(name, signal.SIGKILL)

    def end_expired_faults(self, step: int) -> None:
        for name, resume_time in list(self._resume_times.items()):
            if time.monotonic() >= resume_time:
                del self._resume_times[name]
                self._supervisor.signal_node(name, signal.SIGCONT)
        for name, online_step in list(self._online_steps.items()):
            if step >= online_step or time.monotonic() >= self._commit_time + MAX_STALL_SECONDS:
                del self._online_steps[name]
                self._supervisor.start_node(name)
        for event in self._supervisor.take_exits():
            if event.exit_code != -signal.SIGKILL:
                self.measurements.counts[f"crashes/{event.name}"] += 1

    def _draw_fault(self, name: str, probability: float) -> bool:
        is_drawn = self._generator.random() < probability
        self.measurements.counts[f"faults/{name}"] += is_drawn
        return is_drawn

    def _replace_identity(self, spec: NodeSpec, invitation_id: str) -> None:
        invitation = create_invitation(
            self._credentials, self._config.cluster, spec.stage_index, invitation_id=invitation_id
        )
        private_key = derive_secret(self._credentials.run_secret, f"local {invitation_id}")
        worker = replace(spec.worker, invitation=invitation, private_key=private_key)
        self._supervisor.replace_node(replace(spec, worker=worker))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--run-dir", type=Path, required=True, help="must not hold a run yet")
    parser.add_argument("--output-dir", type=Path, required=True)
    parser.add_argument("--steps", type=int, default=10_000)
    parser.add_argument("--seconds", type=float, default=math.inf, help="the time limit")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--shape", choices=SHAPES, default="micro")
    parser.add_argument("--stages", type=int, default=16, help="each has one layer")
    parser.add_argument("--workers-per-stage", type=int, default=30)
    parser.add_argument("--microbatches", type=int, default=32)
    parser.add_argument("--set", action="append", default=[], help="as in clean_run.py")
    parser.add_argument("--machines", default="127.0.0.1", help="host names, separated by commas")
    parser.add_argument("--index", type=int, default=0, help="this machine's index")
    parser.add_argument("--secret", help="the run's keys are derived from this text")
    parser.add_argument("--port", type=int, default=9000)
    options = parser.parse_args()
    options.machines = options.machines.split(",")
    if not 0 <= options.index < len(options.machines) <= options.stages:
        parser.error("expected 0 <= --index < the number of --machines <= --stages")
    if len(options.machines) > 1 and options.secret is None:
        parser.error("--secret is required with more than one of --machines")
    if RunDirectory(options.run_dir).has_ledger():
        parser.error(f"--run-dir {options.run_dir} already holds a run")
    return options


def create_run_settings(options: argparse.Namespace) -> tuple[RunConfig, Scenario, list[str]]:
    """Return the configuration, the scenario and the host name of each verifier."""
    overrides = [
        *SCHEDULE,
        f"model.stage_count={options.stages}",
        f"model.layer_count={options.stages}",
        f"training.step_count={options.steps}",
        f"training.microbatch_count={options.microbatches}",
        f"local.workers_per_stage={options.workers_per_stage}",
        f"local.bfloat16_worker_fraction={SCENARIO.bfloat16_fraction}",
        "monitoring.dashboard=false",
        *options.set,
    ]
    config, scenario = create_settings(options.shape, options.seed, overrides, SCENARIO)
    machines, verifier_count = options.machines, get_verifier_count(config)
    hosts = [machines[index * len(machines) // verifier_count] for index in range(verifier_count)]
    return assign_addresses(config, hosts, options.port), scenario, hosts


def follow_run(
    options: argparse.Namespace,
    ledger_directory: Path,
    totals: LedgerTotals,
    injector: FaultInjector,
) -> None:
    """Inject faults and write the results, until the step limit or the time limit."""
    state, start_time, report_time, is_finished = totals.state, time.monotonic(), 0.0, False
    while not is_finished:
        time.sleep(POLL_SECONDS)
        previous_step_count = state.committed_step_count
        with contextlib.suppress(LogDamagedError, OSError):  # The node is creating its file.
            for record in read_records(ledger_directory, state.length):
                totals.add_record(record)
        for step in range(previous_step_count + 1, state.committed_step_count + 1):
            injector.inject_faults(step)
        injector.end_expired_faults(state.committed_step_count)
        seconds = time.monotonic() - start_time
        is_finished = state.committed_step_count >= options.steps or seconds > options.seconds
        if is_finished or seconds >= report_time + REPORT_SECONDS:
            report_time = seconds
            write_measurements(options.output_dir, "launcher", injector.measurements)
            if options.index == 0 and state.committed_step_count >= 2:
                report = {"command": " ".join(sys.argv), **totals.create_report()}
                write_json(options.output_dir / LEDGER_REPORT_NAME, report)
            print(
                f"{seconds:.0f} s: step {state.committed_step_count}"
                f" refused {state.attempt_count - state.committed_step_count}"
                f" evicted {len(state.evictions)}",
                flush=True,
            )


def main() -> None:
    options = parse_options()
    config, scenario, hosts = create_run_settings(options)
    run_directory = RunDirectory(options.run_dir.resolve())
    options.output_dir.mkdir(parents=True, exist_ok=True)
    totals = LedgerTotals(Workload(config, scenario))
    with lock_run_directory(run_directory) as lock_descriptor:
        secret = options.secret or secrets.token_hex()
        credentials = provision_machine(run_directory, config, secret, options.index == 0)
        settings = HookSettings(scenario, str(options.output_dir.resolve()))
        write_json(run_directory.path / SETTINGS_FILE_NAME, settings)
        specs = [
            spec if spec.worker else replace(spec, hook=NODE_HOOK)
            for spec in create_node_specs(config, credentials, {})
            if hosts[get_machine_index(spec, config, len(hosts), 0)]
            == options.machines[options.index]
        ]
        raise_open_file_limit()
        with contextlib.closing(Supervisor(run_directory, specs, lock_descriptor)) as supervisor:
            injector = FaultInjector(supervisor, specs, config, scenario, credentials)
            follow_run(options, run_directory.get_node_directory(specs[0].name), totals, injector)
            time.sleep(LINGER_SECONDS)
    print_summary([options.output_dir])
    sys.exit(1 if totals.state.evictions else 0)


if __name__ == "__main__":
    main()

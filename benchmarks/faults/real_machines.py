"""Records a run on several machines, and checks the merged history and disks.

python -m benchmarks.faults.real_machines run DIR RECORD_DIR INDEX [options of multi_machine.py]
python -m benchmarks.faults.real_machines operate OPERATOR_DIR
python -m benchmarks.faults.real_machines check MERGED_DIR

Inject faults with any tool, and repeat `run` without `--new` after a machine's processes die.
RECORD_DIR receives the events and logs without fsync, so the faults must affect neither its file
system nor the monotonic clock. OPERATOR_DIR has a copy of `run.toml` and `credentials/operator`.
When all nodes have stopped, copy each DIR and then OPERATOR_DIR into MERGED_DIR, following links.
No outage is declared, so no check compares two machines' clocks.
"""

import contextlib
import itertools
import os
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import click

from benchmarks.faults.operator_commands import RandomOperator, check_backups
from stagewise.audit.run import audit_run
from stagewise.deployment.control import call_leader
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.run_directory import RunDirectory
from stagewise.files import create_directory
from stagewise.protocol.status import GetStatus, RunStatus
from stagewise.testing.history.checker import count_attempts_to_evict, find_violations
from stagewise.testing.history.events import OPERATOR_NODE, EventWriter, get_history_directory
from stagewise.testing.history.history import History
from stagewise.testing.history.recorder import describe_status
from tests.promises.recorded_cluster import RecordedCluster, read_history

LAUNCHER_SCRIPT = Path(__file__).parents[1] / "goodput" / "multi_machine.py"
POLL_SECONDS = 0.2
COMMAND_INTERVAL_SECONDS = 8.0
STATUS_TIMEOUT_SECONDS = 1.0
MIN_REPORTED_INTERVAL_SECONDS = 2.5


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command("run", context_settings={"ignore_unknown_options": True})
@click.argument("directory", type=Path)
@click.argument("record_directory", type=Path)
@click.argument("index", type=int)
@click.argument("options", nargs=-1, type=click.UNPROCESSED)
def run_machine(
    directory: Path, record_directory: Path, index: int, options: tuple[str, ...]
) -> None:
    """Start this machine's nodes with recorders, and record the status as an operator."""
    run_directory, name = RunDirectory(directory.resolve()), f"{OPERATOR_NODE}-{index}"
    history_directory = get_history_directory(directory)
    create_directory(directory)
    for link in (history_directory, run_directory.get_log_file(name).parent):
        if not link.exists():
            create_directory(record_directory / link.name)
            link.symlink_to(record_directory.resolve() / link.name)
    command = [sys.executable, LAUNCHER_SCRIPT, *options, f"--run-dir={directory}"]
    command += [f"--index={index}", f"--hook={RecordedCluster.node_hook}"]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    writer = EventWriter(directory, name)
    with subprocess.Popen(command, env=environment) as launcher:
        while launcher.poll() is None:
            with contextlib.suppress(DeploymentError):
                status = call_leader(run_directory, GetStatus(), RunStatus, STATUS_TIMEOUT_SECONDS)
                writer.write_event(describe_status(status, name))
            time.sleep(POLL_SECONDS)
    sys.exit(launcher.returncode)


@main.command("operate")
@click.argument("directory", type=Path)
@click.option("--seconds", default=600.0, help="Start no command after this time.")
def run_operator(directory: Path, seconds: float) -> None:
    """Run `configure`, `rollback` and `backup` in random order."""
    operator = RandomOperator(RunDirectory(directory), seed=os.getpid())
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        operator.run_random_command()
        time.sleep(COMMAND_INTERVAL_SECONDS)
    print(dict(operator.outcome_counts))


@main.command("check")
@click.argument("directory", type=Path)
def check_run(directory: Path) -> None:
    """Check the history, and audit the disks and the backups."""
    run_directory = RunDirectory(directory.resolve())
    history, audit = read_history(run_directory), audit_run(run_directory)
    violations = [*find_violations(history), *audit.violations]
    violations += check_backups(run_directory, history)
    print_summary(history)
    print(*audit.checks, *audit.warnings, *violations, f"{len(violations)} violations", sep="\n")
    sys.exit(bool(violations) or not history.timeline.steps)


def count_active_attackers(history: History, attempt_number: int) -> int:
    """Count the attackers that have started by this attempt, and are not evicted before it."""
    evictions = history.timeline.evictions.items()
    evicted = {history.names[key] for key, (count, _) in evictions if count < attempt_number}
    results = history.corrupt_microbatches
    return len({item.node for item in results if item.attempt.number <= attempt_number} - evicted)


def print_summary(history: History) -> None:
    commits = [step.commit for step in history.timeline.all_steps]
    for earlier, later in itertools.pairwise(commits):
        if (seconds := later.unix_time - earlier.unix_time) > MIN_REPORTED_INTERVAL_SECONDS:
            start = time.strftime("%H:%M:%S", time.gmtime(earlier.unix_time))
            print(
                f"{start} UTC: no commit for {seconds:.1f} s after step {earlier.attempt.step}, "
                f"with {count_active_attackers(history, earlier.attempt.number + 1)} attackers"
            )
    record_counts = Counter(type(record).__name__ for record in history.records)
    print(f"{len(history.events)} events; records: {dict(record_counts)}")
    counts = count_attempts_to_evict(history)
    evicted_names = {history.names[worker_id] for worker_id in history.timeline.evictions}
    print(f"attempts of each attacker that started: {counts}")
    print(f"not evicted: {sorted(counts.keys() - evicted_names)}")


if __name__ == "__main__":
    main()

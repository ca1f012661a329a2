"""Records a run on several machines, and checks the merged history against the guarantees.

    python -m benchmarks.fault_history run --index 0 --run-dir DIR [options of multi_machine.py]
    tar czhf ARCHIVE -C DIR --exclude credentials .
    python -m benchmarks.fault_history check ARCHIVE...

Inject faults with any tool, and repeat `run` without `--new` after a machine restarts. The clocks
may differ or jump. `fault_outage.py` declares an outage. Archive each machine's directory after
its nodes have stopped. Of a machine that will be destroyed, archive only the history, beforehand.
"""

import contextlib
import itertools
import os
import subprocess
import sys
import tarfile
import tempfile
import time
from collections import Counter
from pathlib import Path

import click
from msgspec.structs import replace

from stagewise.audit.run import audit_run
from stagewise.deployment.control import call_leader
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.rendering import render_run_file
from stagewise.deployment.run_directory import RunDirectory
from stagewise.files import create_directory
from stagewise.launcher.messages import NodeSpec
from stagewise.protocol.status import GetStatus, RunStatus
from stagewise.testing.history.checker import CHECKS, find_violations
from stagewise.testing.history.events import (
    OPERATOR_NODE,
    EventWriter,
    ResultSent,
    StatusReceived,
    get_history_directory,
)
from stagewise.testing.history.history import History
from stagewise.testing.history.recorder import (
    WorkerRecorder,
    describe_status,
    record_detector_loads,
)
from stagewise.testing.history.tap import TappedMessage, install_tap
from tests.promises.recorded_cluster import read_history
from tests.promises.supplement import SupplementRecorder, count_features, find_supplement_violations

POLL_SECONDS = 0.2
STATUS_TIMEOUT_SECONDS = 1.0
MIN_REPORTED_GAP_SECONDS = 2.5
MAX_PRINTED_VIOLATION_COUNT = 10

run_directory_option = click.option(
    "--run-dir",
    "run_directory",
    required=True,
    callback=lambda context, parameter, text: RunDirectory(Path(text).resolve()),
)


def record_node(run_directory: RunDirectory, spec: NodeSpec) -> None:
    """The hook of each node process."""
    supplement = SupplementRecorder(run_directory.path, spec.name, is_durable=True)
    if spec.role == "worker":
        recorder = WorkerRecorder(run_directory.path, spec.name, is_durable=True)

        def record_message(tapped: TappedMessage) -> None:
            recorder.record_message(tapped)
            supplement.record_message(tapped)

        install_tap(record_message)
    elif spec.role == "verifier":
        record_detector_loads(run_directory.path, spec.name, is_durable=True)
        supplement.record_outliers()


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command("run", context_settings={"ignore_unknown_options": True})
@run_directory_option
@click.option("--index", "machine_index", type=int, required=True)
@click.option(
    "--history-dir",
    "history_directory",
    type=Path,
    help="A directory on another file system than the run. Syncing an event there cannot also "
    "save a write that a node has failed to sync.",
)
@click.argument("arguments", nargs=-1, type=click.UNPROCESSED)
def run_machine(
    run_directory: RunDirectory,
    machine_index: int,
    history_directory: Path | None,
    arguments: tuple[str, ...],
) -> None:
    """Start this machine's nodes with recorders, and record the status as an operator."""
    link = get_history_directory(run_directory.path)
    if history_directory is not None and not link.exists():
        create_directory(history_directory)
        create_directory(link.parent)
        link.symlink_to(history_directory.resolve())
    name = f"{OPERATOR_NODE}-{machine_index}"
    writer = EventWriter(run_directory.path, name, is_durable=True)
    command = [sys.executable, str(Path(__file__).with_name("multi_machine.py")), *arguments]
    command += [f"--run-dir={run_directory.path}", f"--index={machine_index}"]
    command += ["--hook=benchmarks.fault_history:record_node"]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    with subprocess.Popen(command, env=environment) as launcher:
        while launcher.poll() is None:
            with contextlib.suppress(DeploymentError):
                status = call_leader(run_directory, GetStatus(), RunStatus, STATUS_TIMEOUT_SECONDS)
                writer.write_event(describe_status(status, name))
            time.sleep(POLL_SECONDS)
    sys.exit(launcher.returncode)


@main.command("check")
@click.argument("archives", nargs=-1, required=True, type=Path)
def check_archives(archives: tuple[Path, ...]) -> None:
    """Merge the machines' archives, check the history, and audit the disks."""
    with tempfile.TemporaryDirectory() as directory:
        run_directory = merge_archives(archives, Path(directory))
        history, audit = read_history(run_directory), audit_run(run_directory)
        violations = find_violations(history) + find_supplement_violations(history)
    print_summary(history)
    for guarantee in sorted([*CHECKS, "P4"]):
        details = [item.detail for item in violations if item.guarantee == guarantee]
        print(f"{guarantee}: {len(details)} violations")
        for detail in details[:MAX_PRINTED_VIOLATION_COUNT]:
            print(f"  {detail}")
    print(f"audit: {len(audit.violations)} violations")
    for line in (*audit.violations[:MAX_PRINTED_VIOLATION_COUNT], *audit.warnings, *audit.checks):
        print(f"  {line}")
    sys.exit(bool(violations or audit.violations or not history.timeline.steps))


def merge_archives(archives: tuple[Path, ...], directory: Path) -> RunDirectory:
    """Return a directory like that of a stopped local run. No two machines share a node name."""
    for archive in archives:
        with tarfile.open(archive) as file:
            file.extractall(directory, filter="data")
    run_directory = RunDirectory(directory)
    config = run_directory.read_config()
    offline_config = replace(config, cluster=replace(config.cluster, etcd_endpoints=()))
    run_directory.run_file.write_text(render_run_file(offline_config))
    run_directory.nodes_file.write_text("[]")  # The audit then counts a missing blob as lost.
    return run_directory


def print_summary(history: History) -> None:
    event_counts = Counter(type(event).__name__ for event in history.events)
    record_counts = Counter(type(record).__name__ for record in history.records)
    print(f"events: {dict(event_counts)}\nrecords: {dict(record_counts)}")
    compressed_count = sum(result.is_compressed for result in history.select_events(ResultSent))
    print(f"{compressed_count} results were compressed\n{count_features(history)}")
    step_count = len(history.timeline.steps)
    started = {name for name, attack in history.attacks.items() if attack.start_step < step_count}
    evicted = {history.names[worker_id] for worker_id in history.timeline.evictions}
    print(
        f"{len(history.names)} workers, {len(history.attacks)} hostile; {len(started)} began to "
        f"attack, and {len(started & evicted)} of these are evicted"
    )
    for name in sorted(started - evicted):
        print(f"  {name} is not evicted after step {step_count - 1}: {history.attacks[name]}")
    print_gaps(history.select_events(StatusReceived))


def print_gaps(statuses: list[StatusReceived]) -> None:
    """Print the long intervals between commits, from the operator that saw the most steps."""
    sightings = {(item.node, item.clock_id, item.committed_step_count) for item in statuses}
    [(observer, _)] = Counter(sighting[:2] for sighting in sightings).most_common(1)
    statuses = [item for item in statuses if (item.node, item.clock_id) == observer]
    groups = [[statuses[0]]]
    for status in statuses:
        if status.committed_step_count > groups[-1][0].committed_step_count:
            groups.append([])
        groups[-1].append(status)
    print(f"intervals without a commit, seen by {observer[0]}:")
    for group, next_group in itertools.pairwise(groups):
        start_seconds = group[0].monotonic_time - statuses[0].monotonic_time
        seconds = next_group[0].monotonic_time - group[0].monotonic_time
        if seconds > MIN_REPORTED_GAP_SECONDS:
            causes = Counter(item.stall_cause for item in group if item.stall_cause)
            cause = max(causes, key=causes.get, default="no stall, or no status")
            step = group[0].committed_step_count
            print(f"  at {start_seconds:4.0f} s, step {step}: {seconds:.1f} s; {cause:.110}")


if __name__ == "__main__":
    main()

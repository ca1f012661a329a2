"""`stagewise local`."""

import signal
import sys
import time
from pathlib import Path
from typing import TYPE_CHECKING

import click

from stagewise.cli.formatting import KERNEL_NOTICE, create_console, format_goodput
from stagewise.cli.options import EXISTING_FILE, OUTPUT_DIRECTORY, override_option
from stagewise.cli.progress import ProgressDisplay
from stagewise.deployment.configuration.arguments import resolve_arguments
from stagewise.deployment.configuration.launch_settings import (
    list_quorum_overrides,
    restore_quorum,
)
from stagewise.deployment.configuration.run_file import load_config
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.ledger.stored_status import read_stored_status
from stagewise.deployment.run_directory import RunDirectory
from stagewise.files import write_json
from stagewise.launcher.summary import Summary, create_summary
from stagewise.protocol.status import REFUSED_SETTINGS_PREFIX

if TYPE_CHECKING:
    from stagewise.launcher.cluster import LocalCluster

FINISH_NOTICE_SECONDS = 3.0
"""Several polls and `Progress` messages, which tell invited workers that the run is finished."""
SHORTHAND_KEYS = {
    "steps": "training.step_count",
    "workers_per_stage": "local.workers_per_stage",
    "microbatches": "training.microbatch_count",
    "seed": "training.seed",
}
STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)


@click.command("local")
@click.argument("run_file", metavar="[RUN.toml]", required=False, type=EXISTING_FILE)
@click.option(
    "--preset",
    type=click.Choice(["tiny", "home"], case_sensitive=False),
    help="Base settings. A new run without RUN.toml uses tiny.",
)
@click.option(
    "--run-dir",
    "directory",
    required=True,
    type=OUTPUT_DIRECTORY,
    help="Holds all state. An existing run resumes.",
)
@click.option("--steps", type=int, metavar="N", help="Stop when N steps are committed in total.")
@click.option("--workers-per-stage", type=int, metavar="K", help="Default: 30.")
@click.option("--microbatches", type=int, metavar="M", help="Microbatches a step. Default: 256.")
@click.option("--seed", type=int, metavar="S", help="Seeds weights, data, links and attackers.")
@override_option
@click.option(
    "--attack",
    "attacks",
    multiple=True,
    metavar="SPEC",
    help="Make workers attack: NAME[,key=value]..., such as noise,count=4,start_step=10.",
)
def command(
    run_file: Path | None,
    preset: str | None,
    directory: Path,
    overrides: tuple[str, ...],
    attacks: tuple[str, ...],
    **shorthands: int | None,
) -> None:
    """Train on this machine, with every node in its own process."""
    from stagewise.launcher.cluster import LocalCluster, read_existing_config

    run_directory = RunDirectory(directory)
    base = existing = read_existing_config(run_directory)
    if existing is None and run_directory.run_file.exists():
        base = restore_quorum(run_directory, load_config(run_directory.run_file))
    if not (run_file or preset or base):
        preset = "tiny"
    overrides += tuple(
        f"{SHORTHAND_KEYS[name]}={value}" for name, value in shorthands.items() if value is not None
    )
    all_overrides = (*list_quorum_overrides(run_file), *overrides)
    config = load_config(run_file, preset, all_overrides, base=base, is_started=True)
    arguments = resolve_arguments(run_directory, existing, config, run_file, overrides)
    config = arguments.config
    # For `module:Class` adversaries. The nodes inherit the path.
    sys.path.append(str(Path.cwd()))
    for signal_number in STOP_SIGNALS:
        # An inherited SIG_IGN for SIGHUP means `nohup`.
        if signal_number != signal.SIGHUP or signal.getsignal(signal_number) != signal.SIG_IGN:
            signal.signal(signal_number, signal.default_int_handler)
    with LocalCluster(directory, config, attacks) as cluster:
        arguments.store_history(run_directory)
        for message in arguments.messages:
            click.echo(message)
        if (verification := cluster.config.verification) != config.verification:
            click.echo(f"For this launch, min_live_workers is {verification.min_live_workers}.")
        is_finished = _follow_progress(cluster)
    click.echo("The nodes have stopped. Computing the summary.")
    summary = create_summary(cluster.run_directory)
    write_json(run_directory.summary_file, summary)
    click.echo(f"{_format_summary(summary)}\nWrote {run_directory.summary_file}")
    if not is_finished:
        click.echo("Interrupted. The same command resumes the run.", err=True)
        raise SystemExit(128 + signal.SIGINT)


def _follow_progress(cluster: "LocalCluster") -> bool:
    """Show progress until the last step commits. Return False after an interruption."""
    from stagewise.launcher.cluster import POLL_INTERVAL_SECONDS

    config, status = cluster.config, read_stored_status(cluster.run_directory)
    with ProgressDisplay(create_console(), status) as display:
        display.print_line(
            f"run {status.run_id}: {config.model.stage_count} stages x "
            f"{config.local.workers_per_stage} workers, {config.training.microbatch_count} "
            f"microbatches a step, {status.committed_step_count} of "
            f"{config.training.step_count} steps committed"
        )
        display.print_line(KERNEL_NOTICE)
        dashboard_url = None
        try:
            while True:
                for event in cluster.take_exits():
                    cause = _describe_exit(cluster, event.name, event.exit_code)
                    display.print_line(f"restarting {event.name}: {cause}", style="red")
                if (current := cluster.get_status()) is not None:
                    for warning in current.warnings:
                        if warning.startswith(REFUSED_SETTINGS_PREFIX):
                            raise DeploymentError(
                                f"{warning}. Edit {cluster.run_directory.run_file}."
                            )
                    url = cluster.get_dashboard_url(current.leader) if current.leader else None
                    if url and url != dashboard_url:
                        dashboard_url = url
                        display.print_line(f"dashboard: {url}")
                    display.show_status(current)
                    # Before the election, the ledger lacks a pending data revision.
                    is_finished = current.committed_step_count >= current.target_step_count
                    if is_finished and current.is_current:
                        if len(current.workers) > len(cluster.list_nodes("worker")):
                            time.sleep(FINISH_NOTICE_SECONDS)
                        return True
                time.sleep(POLL_INTERVAL_SECONDS)
        except KeyboardInterrupt:
            return False


def _describe_exit(cluster: "LocalCluster", name: str, exit_code: int) -> str:
    if exit_code < 0:
        return f"ended by signal {-exit_code} ({signal.strsignal(-exit_code)})"
    return f"exit status {exit_code}: {cluster.read_log_tail(name, 1)}"


def _format_summary(summary: Summary) -> str:
    lines = [
        f"{summary.committed_step_count} steps committed, goodput {format_goodput(summary.goodput)}"
    ]
    if losses := [loss for loss in summary.losses if loss is not None]:
        lines.append(f"training loss {losses[0]:.4f} -> {losses[-1]:.4f}")
    if summary.validation_loss is not None:
        lines[-1] += f", validation loss {summary.validation_loss:.4f}"
    attackers = [worker for worker in summary.workers if worker.first_attack_step is not None]
    attempt_counts = [w.attempts_to_evict for w in attackers if w.attempts_to_evict is not None]
    if attackers:
        slowest = f", most attempts to evict: {max(attempt_counts)}" if attempt_counts else ""
        lines.append(f"attackers evicted: {len(attempt_counts)} of {len(attackers)}{slowest}")
    honest = [worker for worker in summary.workers if worker.first_attack_step is None]
    evicted_count = sum(worker.evicted_step is not None for worker in honest)
    lines.append(f"honest workers evicted: {evicted_count} of {len(honest)}")
    return "\n".join(lines)

"""`stagewise status`."""

import collections

import click
import msgspec
from rich.table import Table

from stagewise.cli.formatting import (
    WAITING_STATES,
    create_console,
    escape_text,
    format_duration,
    format_eviction,
    format_goodput,
    format_loss,
    format_stall,
    print_pending_changes,
)
from stagewise.cli.options import pass_run_directory
from stagewise.deployment.access.exclusions import get_status_and_store_bans
from stagewise.deployment.access.invitations import record_awaited_invitations
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.eviction_text import format_time
from stagewise.protocol.settings import REVISION_KEY
from stagewise.protocol.status import RunStatus

RECENT_EVICTION_COUNT = 10
DIVERGENCE_REMEDY = (
    "Correct the settings with `stagewise configure`. "
    "`stagewise rollback` restores earlier weights."
)


@click.command("status")
@click.option("--json", "as_json", is_flag=True, help="Print the complete status as JSON.")
@click.option("--workers", "show_workers", is_flag=True, help="List every worker and eviction.")
@pass_run_directory
def command(run_directory: RunDirectory, as_json: bool, show_workers: bool) -> None:
    """Show the progress of a run. If no coordinator leads, read the stored ledgers instead."""
    status = get_status_and_store_bans(run_directory)
    record_awaited_invitations(run_directory, status)
    if as_json:
        click.echo(msgspec.json.encode(msgspec.structs.asdict(status)))
        return
    console = create_console()
    click.echo(_format_overview(status))
    print_pending_changes(status)
    style = None if status.state in WAITING_STATES else "bold red"
    for stall in status.stalls:
        console.print(f"{status.state}: {format_stall(stall)}", style=style, soft_wrap=True)
    if status.state == "diverged":
        click.echo(DIVERGENCE_REMEDY)
    for warning in status.warnings:
        console.print(f"warning: {escape_text(warning)}", style="bold yellow", soft_wrap=True)
    console.print(_create_stage_table(status))
    evicted = [worker for worker in status.workers if worker.state == "evicted"]
    evicted.sort(key=lambda worker: worker.evicted_step or 0)
    if show_workers:
        click.echo(_format_workers(status))
    elif len(evicted) > RECENT_EVICTION_COUNT:
        click.echo(f"The last {RECENT_EVICTION_COUNT} evictions; --workers lists all:")
        del evicted[:-RECENT_EVICTION_COUNT]
    for worker in evicted:
        click.echo(format_eviction(worker))


def _format_overview(status: RunStatus) -> str:
    state_counts = collections.Counter(worker.state for worker in status.workers)
    workers = ", ".join(f"{count} {state}" for state, count in sorted(state_counts.items()))
    bound = "" if status.is_current else "at least "
    degraded = ", degraded" if status.state == "training" and status.warnings else ""
    cause = f" after {status.reload_cause}" if status.reload_cause else ""
    since = f", since {format_time(status.leader_unix_time)}" if status.leader_unix_time else ""
    retained_steps = (0,) * status.retains_initial_step + status.retained_steps
    rows = {
        "run": f"{status.run_id}, {status.state}{cause}{degraded}",
        "leader": f"{status.leader or 'none'}, epoch {status.epoch}{since}",
        "steps": f"{bound}{status.committed_step_count} of {status.target_step_count} committed, "
        f"{status.refused_attempt_count} attempts refused",
        "durability": _format_durability(status.verifier_machine_count),
        "loss": format_loss(status.recent_steps[-1].loss) if status.recent_steps else "-",
        "held-out loss": _format_validation(status),
        "learning rate": f"{status.learning_rate:.2e}",
        "goodput": format_goodput(status.goodput),
        **_format_bottleneck(status),
        "remaining": _format_remaining_time(status),
        "workers": workers or "none",
        "settings": f"revision {status.settings.get(REVISION_KEY, 0)}",
        "retained steps": ", ".join(map(str, retained_steps)) or "none",
        "pinned steps": ", ".join(map(str, status.pinned_steps)) or "none",
    }
    return "\n".join(f"{label:<16}{value}" for label, value in rows.items())


def _format_bottleneck(status: RunStatus) -> dict[str, str]:
    if (bottleneck := status.bottleneck) is None:
        return {}
    return {
        "bottleneck": bottleneck.description,
        "audits": f"{bottleneck.audit_traffic_fraction:.0%} of the workers' traffic, "
        f"{bottleneck.audit_computation_fraction:.0%} of their computation",
    }


def _format_durability(machine_count: int | None) -> str:
    if machine_count == 1:
        return "all verifiers are on one machine, whose loss would lose the run"
    return f"each step is on two of {machine_count} machines" if machine_count else "-"


def _format_validation(status: RunStatus) -> str:
    if not status.validations:
        return "-"
    latest = status.validations[-1]
    return f"{latest.loss:.4f} after {latest.step_count} steps, on {latest.sample_count} samples"


def _format_remaining_time(status: RunStatus) -> str:
    if not status.remaining_seconds or status.step_seconds is None:
        return "-"
    return (
        f"about {format_duration(status.remaining_seconds)} of training, at "
        f"{format_duration(status.step_seconds)} a step"
    )


def _create_stage_table(status: RunStatus) -> Table:
    table = Table("stage", "verifier", "backup", "live", "active", "audits", "weights", box=None)
    for stage in status.stages:
        relays = f" + {stage.relay_count} relay{'s' * (stage.relay_count > 1)}"
        table.add_row(
            str(stage.stage_index),
            (stage.owner or "-") + (relays if stage.relay_count else ""),
            stage.backup or "-",
            str(stage.live_worker_count),
            str(stage.active_worker_count),
            f"{stage.audit_count:,}",
            (stage.weights_hash or "-")[:12],
            style="red" if stage.stall_cause else None,
        )
    return table


def _format_workers(status: RunStatus) -> str:
    """Format plain rows, because a rich table of 2,048 rows takes longer than the whole command."""
    width = max([len("device"), *(len(worker.device) for worker in status.workers)])
    lines = [
        f"{'worker':>7} {'stage':>6}  {'state':<12} {'strikes':>7} {'steps':>6} "
        f"{'accepted':>10} {'audited':>10} {'Mbit/s up':>10}  "
        f"{'version':<8} {'device':<{width}}  name"
    ]
    for worker in status.workers:
        rate = worker.uplink_bits_per_second
        uplink = "-" if rate is None else f"{rate / 1e6:.1f}"
        strikes = "-" if worker.strike_count is None else worker.strike_count
        lines.append(
            f"{worker.worker_id:>7} {worker.stage_index:>6}  {worker.state:<12} {strikes:>7} "
            f"{worker.committed_step_count:>6} {worker.accepted_microbatch_count:>10} "
            f"{worker.audited_microbatch_count:>10} {uplink:>10}  "
            f"{escape_text(worker.version) or '-':<8} "
            f"{escape_text(worker.device) or '-':<{width}}  "
            f"{escape_text(worker.name)}"
        )
    lines += [
        f"worker {worker.worker_id} has no work. {worker.idle_reason}"
        for worker in status.workers
        if worker.state == "unverified"
    ]
    return "\n".join(lines)

"""`stagewise plan`."""

import math
from pathlib import Path
from typing import Any

import click
import msgspec
from rich.table import Table

from stagewise.cli.formatting import create_console
from stagewise.cli.options import PRESET_NAME, LocalPath, override_option
from stagewise.config import RunConfig
from stagewise.deployment.configuration.run_file import load_config
from stagewise.deployment.planning.plan import (
    DEFAULT_HOSTILE_FRACTION,
    DEFAULT_TFLOPS,
    Plan,
    create_plan,
)
from stagewise.deployment.planning.roofline import PROCESS_BYTES_PER_SECOND, Scenario
from stagewise.deployment.run_directory import RunDirectory
from stagewise.transport.peers import get_verifier_addresses

LIMITS = {
    "uplinks": ("workers' uplinks", "Faster uplinks help more than further workers."),
    "downlinks": ("workers' downlinks", "Add workers."),
    "devices": ("workers' devices", "Add workers."),
    "verifier_link": (
        "verifiers' links",
        "Use faster links, a verifier for each stage, or relays.",
    ),
    "relay_link": ("relays' links", "Add relays."),
    "verifier_process": ("verifiers' throughput", "Add relays, which may share their machines."),
    "relay_process": ("relays' throughput", "Add relays."),
    "optimizer": ("verifiers' optimizer", "Use more cores, or a verifier for each stage."),
    "latency": ("pipeline's latency", "Raise training.microbatch_count or max_steps_in_flight."),
}


class _FiniteRange(click.FloatRange):
    """Unlike its base class, it refuses NaN."""

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        if math.isnan(number := super().convert(value, param, ctx)):
            self.fail(f"{value!r} is not a number.", param, ctx)
        return number


POSITIVE = _FiniteRange(1e-3, 1e9)


@click.command("plan")
@click.argument(
    "path", metavar="[RUN]", required=False, type=LocalPath(exists=True, path_type=Path)
)
@click.option("--preset", type=PRESET_NAME, help="Start from these settings.")
@override_option
@click.option("--workers", "worker_count", type=click.IntRange(1), help="Of all stages together.")
@click.option("--uplink-mbit", type=POSITIVE, help="The workers' median. Default: 50.")
@click.option("--downlink-mbit", type=POSITIVE, help="The workers' median. Default: 300.")
@click.option("--worker-tflops", type=POSITIVE, help="What a worker sustains. Default: 15.")
@click.option(
    "--hostile-fraction",
    type=_FiniteRange(0, 1 / 3),
    default=DEFAULT_HOSTILE_FRACTION,
    show_default=True,
    help="These workers are evicted, and do no work.",
)
@click.option("--verifiers", "verifier_count", type=click.IntRange(1), help="Default: one a stage.")
@click.option("--relays-per-stage", type=click.IntRange(0, 1000), help="Default: none.")
@click.option("--verifier-mbit", type=POSITIVE, help="Of each verifier and relay. Default: 10000.")
@click.option(
    "--optimizer-seconds",
    type=POSITIVE,
    help="A verifier's time for the update of a middle stage. Default: 4.3 for the 7b preset.",
)
@click.option(
    "--process-mbytes",
    type=POSITIVE,
    default=PROCESS_BYTES_PER_SECOND / 1e6,
    show_default=True,
    help="The MB/s that one verifier or relay can send and receive together.",
)
@click.option("--json", "is_json", is_flag=True, help="Print one JSON object.")
def command(
    path: Path | None,
    preset: str | None,
    overrides: tuple[str, ...],
    worker_count: int | None,
    uplink_mbit: float | None,
    downlink_mbit: float | None,
    worker_tflops: float | None,
    hostile_fraction: float,
    verifier_count: int | None,
    relays_per_stage: int | None,
    verifier_mbit: float | None,
    optimizer_seconds: float | None,
    process_mbytes: float,
    is_json: bool,
) -> None:
    """Estimate a run's step time, duration, traffic and risk, and name what limits it.

    RUN is a run file or a run directory, whose [local] and [cluster] replace the defaults below.
    """
    if path is None and preset is None and not overrides:
        raise click.UsageError("Give a run file, a run directory or --preset.")
    base = RunDirectory(path).read_config() if path and path.is_dir() else None
    config = load_config(None if base else path, preset, overrides, base, is_started=bool(base))
    stage_count, cluster = config.model.stage_count, config.cluster
    values = {
        "workers_per_stage": worker_count and max(1, worker_count // stage_count),
        "uplink_median_mbit": uplink_mbit,
        "downlink_median_mbit": downlink_mbit,
        "verifier_mbit": verifier_mbit,
        "worker_gflops": 1000 * worker_tflops
        if worker_tflops
        else config.local.worker_gflops or 1000 * DEFAULT_TFLOPS,
    }
    settings = [f"local.{key}={value}" for key, value in values.items() if value is not None]
    config = load_config(None, None, settings, config, is_started=True)
    verifier_count = verifier_count or len(get_verifier_addresses(cluster))
    if relays_per_stage is None:
        relays_per_stage = len(cluster.relays) // stage_count or config.local.relays_per_stage
    scenario = Scenario(
        verifier_count or config.local.verifier_count or stage_count,
        relays_per_stage,
        hostile_fraction,
        optimizer_seconds,
        1e6 * process_mbytes,
    )
    plan = create_plan(config, scenario)
    if is_json:
        click.echo(msgspec.json.encode(plan))
    else:
        _print_plan(config, plan)


def _print_plan(config: RunConfig, plan: Plan) -> None:
    local, (subject, advice) = config.local, LIMITS[plan.limit]
    rows = {
        "workers": f"{plan.worker_count:,} in {config.model.stage_count} stages, with "
        f"{(local.worker_gflops or 0) / 1000:g} TFLOP/s, and a median of "
        f"{local.uplink_median_mbit:g} Mbit/s up and {local.downlink_median_mbit:g} down",
        "trusted nodes": f"{plan.verifier_count} verifiers and {plan.relay_count} relays, with "
        f"{local.verifier_mbit:,g} Mbit/s each",
        "step": f"{_format_number(plan.step_seconds)} s",
        "duration": f"{_format_duration(plan.days)} for {config.training.step_count:,} steps",
        "tokens": f"{plan.token_count:,}, at {plan.tokens_per_second:,.0f} a second",
        "limit": f"The {subject}. {advice}",
        "collusion": plan.collusion_risk,
        "volunteers": plan.volunteer_cost,
    }
    if local.rate_scale != 1 and local.delay_scale:
        rows["step"] += f", which stands for {plan.step_seconds / local.delay_scale:.1f} s"
        rows["step"] += " of real links and devices. The other figures are the scale model's"
    click.echo("\n".join(f"{label:<15}{value}" for label, value in rows.items()) + "\n")
    limits = Table("resource", "seconds a step", box=None, pad_edge=False)
    for name, seconds in plan.limit_seconds.items():
        limits.add_row(LIMITS[name][0], _format_number(seconds))
    traffic = Table("TB a month", "sent", "received", box=None, pad_edge=False)
    for role, sent in plan.sent_terabytes_per_month.items():
        received = plan.received_terabytes_per_month[role]
        traffic.add_row(f"each {role}", _format_number(sent), _format_number(received))
    create_console().print(limits, "", traffic)


def _format_duration(days: float) -> str:
    for unit, value in (("days", days), ("hours", 24 * days)):
        if value >= 1:
            return f"{_format_number(value)} {unit}"
    return f"{_format_number(24 * 60 * days)} minutes"


def _format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}" if value else "-"

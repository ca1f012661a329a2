"""The output of `stagewise init`."""

import click
from rich.filesize import decimal as format_bytes
from rich.table import Table

from stagewise.cli.formatting import create_console
from stagewise.config import RunConfig
from stagewise.deployment.phases.derived_run import Provenance
from stagewise.deployment.phases.predecessor import read_predecessor
from stagewise.deployment.run_directory import RunDirectory
from stagewise.model.huggingface import has_tied_embeddings
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.peers import get_verifier_addresses

ADDITION_STEPS = """
Next:
- Copy each new verifier's directory in {directory}/bundles to its machine.
- Run `stagewise verifier BUNDLE` there, and then `stagewise configure {directory}` here.
- If the run has not started yet, copy all bundles again instead."""
REMOVAL_STEPS = """
Next:
- Run `stagewise configure {directory}` here. If the verifier still works, leave it running."""


def print_model_notes(config: RunConfig, metadata_location: str | None, is_started: bool) -> None:
    if not is_started:
        click.echo(
            f"A step has {config.training.microbatch_count:,} sequences of "
            f"{config.model.sequence_length:,} tokens. model.sequence_length cannot change after "
            "the start.\n"
        )
    if metadata_location and has_tied_embeddings(metadata_location):
        added_count = config.model.vocabulary_size * config.model.hidden_size
        click.echo(
            "The checkpoint's embedding and output head are tied. They start equal and train "
            f"separately, so the exported model has {added_count:,} more parameters.\n"
        )


def describe_succession(ended: LedgerState, weights: Provenance | None) -> str:
    evicted_count = len(ended.evictions)
    text = (
        f"Run {ended.run_id} has ended after {ended.committed_step_count:,} steps. This run has "
        f"its {len(ended.workers) - evicted_count:,} workers and {evicted_count:,} evictions"
    )
    return text + (f", and the weights of step {weights.step:,}.\n" if weights else ".\n")


def print_requirements(config: RunConfig) -> None:
    from stagewise.deployment.planning.plan import DEFAULT_HOSTILE_FRACTION, describe_volunteer_cost
    from stagewise.deployment.planning.requirements import estimate_requirements
    from stagewise.deployment.planning.roofline import Scenario

    worker_count = config.local.workers_per_stage
    table = Table("each", "memory", "disk", "sent a step", "received a step", box=None)
    for role, needs in estimate_requirements(config, worker_count).items():
        table.add_row(role, *(format_bytes(round(size)) if size else "-" for size in needs))
    verifier_count = len(get_verifier_addresses(config.cluster))
    click.echo(
        f"Estimated needs of {config.model.stage_count} stages on {verifier_count} verifiers, "
        f"with {worker_count} workers a stage:"
    )
    create_console().print(table)
    click.echo("A verifier that takes over a lost one's stages needs room for those as well.")
    relay_count = len(config.cluster.relays) // config.model.stage_count
    scenario = Scenario(verifier_count, relay_count, DEFAULT_HOSTILE_FRACTION)
    click.echo(describe_volunteer_cost(config, scenario))


def format_next_steps(
    run_directory: RunDirectory, config: RunConfig, bundled_paths: set[str]
) -> str:
    directory, bundles = run_directory.path, run_directory.bundles_directory
    lines = ["", "Next:"]
    lines.append(f"- To change a setting or an address, edit {run_directory.run_file} and run")
    lines.append(f"  `stagewise init {directory}` again.")
    lines.append(f"- Copy each directory in {bundles} to its machine.")
    lines.append(f"- Keep a private copy of {directory}/credentials, which controls the run.")
    lines += [
        f"- Each coordinator must have {source.path}"
        for source in config.data.sources
        if source.path not in bundled_paths
    ]
    if config.model.checkpoint and run_directory.new_run_marker.exists():
        lines.append(f"- Each verifier must have access to {config.model.checkpoint}")
    has_workers = run_directory.new_run_marker.exists() and read_predecessor(run_directory)
    if has_workers:
        lines.append("- Stop the earlier run's nodes that have one of this run's addresses.")
    lines.append("- Run `stagewise coordinator BUNDLE` or `stagewise verifier BUNDLE` there.")
    if config.cluster.relays:
        lines.append("- Run `stagewise relay BUNDLE` for each relay, before or during the run.")
    if run_directory.new_run_marker.exists():
        lines.append(f"- Run `stagewise start {directory}` here, once.")
    lines.append(
        "- The workers follow by themselves. Unused invitations stay valid."
        if has_workers
        else f"- Run `stagewise invite {directory} --count N` for the volunteers."
    )
    lines.append(
        f"- Once it runs, `stagewise configure {directory}` applies edits and new verifiers."
    )
    if not config.data.sources:
        lines.append("\nWithout data.sources, the run trains on a small corpus for trials.")
    if any(address.startswith("127.") for address in config.cluster.verifiers):
        lines.append("\nOnly this machine can reach a loopback address. See --verifier.")
    return "\n".join(lines)

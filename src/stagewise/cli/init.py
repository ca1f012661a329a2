"""`stagewise init`."""

import collections
import shutil
from collections.abc import Sequence
from pathlib import Path

import click
from rich.filesize import decimal as format_bytes
from rich.table import Table

from stagewise.cli.formatting import create_console
from stagewise.cli.options import (
    EXISTING_DIRECTORY,
    EXISTING_FILE,
    OUTPUT_DIRECTORY,
    outdated_option,
    override_option,
)
from stagewise.config import REMOVED_ADDRESS, RunConfig
from stagewise.deployment.access.provisioning import provision_bundles
from stagewise.deployment.configuration.arguments import (
    has_argument_history,
    resolve_arguments,
    withdraws_added_verifiers,
)
from stagewise.deployment.configuration.launch_settings import list_quorum_overrides
from stagewise.deployment.configuration.run_file import (
    list_explicit_keys,
    load_config,
    read_explicit_values,
)
from stagewise.deployment.configuration.run_update import prepare_update
from stagewise.deployment.configuration.settings import format_value
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.expected_data import read_data_version
from stagewise.deployment.exports.checkpoint_metadata import (
    find_checkpoint_metadata,
    has_started,
    replace_checkpoint,
    store_checkpoint_metadata,
)
from stagewise.deployment.ledger.quorum_read import open_ledger
from stagewise.deployment.phases.derived_run import (
    DerivedRun,
    export_initial_weights,
    list_required_overrides,
    select_reader,
)
from stagewise.deployment.phases.lineage import INITIAL_WEIGHTS_NAME, read_lineage, store_lineage
from stagewise.deployment.phases.predecessor import delete_predecessor, read_predecessor
from stagewise.deployment.phases.succession import (
    begin_succession,
    check_stage_count,
    complete_succession,
)
from stagewise.deployment.run_directory import FIRST_COORDINATOR_NAME, RunDirectory
from stagewise.detection.auditor_count import describe_collusion_risk
from stagewise.model.huggingface import check_checkpoint_weights, has_tied_embeddings
from stagewise.protocol.settings import flatten_config
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.peers import (
    get_verifier_addresses,
    list_removed_verifiers,
    remove_verifiers,
)

FIRST_PORTS = {"coordinators": 7400, "verifiers": 7410, "relays": 7500}
LOOPBACK_HOSTS = {"coordinators": ["127.0.0.1"], "verifiers": ["127.0.0.1"] * 2}
ADDITION_STEPS = """
Next:
- Copy each new verifier's directory in {directory}/bundles to its machine.
- Run `stagewise verifier BUNDLE` there, and then `stagewise configure {directory}` here.
- If the run has not started yet, copy all bundles again instead."""
REMOVAL_STEPS = """
Next:
- Run `stagewise configure {directory}` here. If the verifier still works, leave it running."""


@click.command("init")
@click.argument("directory_argument", metavar="DIR", required=False, type=OUTPUT_DIRECTORY)
@click.option("--run-dir", "directory_option", type=OUTPUT_DIRECTORY, help="An alternative to DIR.")
@click.option("--preset", type=click.Choice(["7b", "home", "tiny"], case_sensitive=False))
@click.option("--run-file", type=EXISTING_FILE, help="Take the settings from this run file.")
@click.option(
    "--coordinator",
    "coordinators",
    multiple=True,
    metavar="HOST[:PORT]",
    help="The address of a coordinator. Repeat it, or separate several with commas.",
)
@click.option(
    "--verifier",
    "verifiers",
    multiple=True,
    metavar="HOST[:PORT]",
    help="The address of a verifier, which volunteers must be able to reach. Also repeatable.",
)
@click.option(
    "--add-verifier",
    "added_verifiers",
    multiple=True,
    metavar="HOST[:PORT]",
    help="Append a verifier, also to a run that has started. Also repeatable.",
)
@click.option(
    "--relay",
    "relays",
    multiple=True,
    metavar="HOST[:PORT]",
    help="The address of a relay, which volunteers should be able to reach. Also repeatable.",
)
@click.option(
    "--remove-verifier",
    "removed_verifiers",
    multiple=True,
    metavar="NAME",
    help="Remove a verifier, such as verifier-2, or the one at HOST[:PORT]. Also repeatable.",
)
@override_option
@click.option(
    "--from-run",
    type=EXISTING_DIRECTORY,
    help="Start from the weights and settings of another run, with a new optimizer state.",
)
@click.option(
    "--from-step",
    type=click.IntRange(min=1),
    help="A step count that --from-run retains. Default: its last committed step.",
)
@click.option(
    "--keep-workers",
    "keeps_workers",
    is_flag=True,
    help="End --from-run, and take over its workers with their strikes, evictions and credit.",
)
@click.option(
    "--workers-from",
    type=EXISTING_DIRECTORY,
    help="Like --keep-workers, for a later phase than the one that supplies the weights.",
)
@click.option(
    "--tokenizer",
    "tokenizer_name",
    help="With --from-run: its tokenizer with added tokens, for a larger model.vocabulary_size.",
)
@outdated_option
def command(
    directory_argument: Path | None,
    directory_option: Path | None,
    preset: str | None,
    run_file: Path | None,
    overrides: tuple[str, ...],
    from_run: Path | None,
    from_step: int | None,
    keeps_workers: bool,
    workers_from: Path | None,
    tokenizer_name: str | None,
    allows_outdated: bool,
    added_verifiers: tuple[str, ...],
    removed_verifiers: tuple[str, ...],
    **hosts: tuple[str, ...],
) -> None:
    """Write DIR/run.toml, the credentials, and a bundle for each trusted node.

    After you edit DIR/run.toml, run `stagewise init DIR` again to update the bundles.
    """
    from stagewise.deployment.configuration.config_warnings import find_config_warnings
    from stagewise.deployment.run_data import prepare_sampler, publish_data

    directory = directory_argument or directory_option
    if directory is None:
        raise click.UsageError("Missing argument 'DIR'.")
    dependent_options = {
        "--from-step": from_step,
        "--keep-workers": keeps_workers,
        "--workers-from": workers_from,
        "--tokenizer": tokenizer_name,
    }
    for option, value in dependent_options.items():
        if value and not from_run:
            raise click.UsageError(f"{option} needs --from-run.")
    run_directory = RunDirectory(directory)
    workers_from = workers_from or (from_run if keeps_workers else None)
    if run_directory.has_ledger() and not run_directory.bundles_directory.exists():
        raise DeploymentError(f"{directory} holds a run that has started. Use a new directory.")
    base = _read_base_config(run_directory)
    is_started = has_started(run_directory)
    has_history = is_started or has_argument_history(run_directory)
    derived = None
    if base and workers_from and _is_repeated_succession(run_directory, workers_from):
        click.echo(f"{directory} keeps the weights that an earlier command exported.")
        required = list_required_overrides(str(base.model.checkpoint), base.training.seed)
        from_run, overrides = None, (*required, *overrides)
    for key, arguments in hosts.items():
        if arguments:
            overrides += (_format_addresses(key, arguments),)
    if from_run:
        checkpoint = _claim_checkpoint_path(run_directory)
        if workers_from:
            begin_succession(RunDirectory(workers_from), run_directory, allows_outdated)
        requested = read_explicit_values(run_directory.run_file if base else None, ())
        requested |= read_explicit_values(run_file, overrides)
        derived = export_initial_weights(
            RunDirectory(from_run),
            from_step,
            checkpoint,
            requested,
            tokenizer_name,
            allows_outdated,
        )
        base, required = derived.config, derived.overrides
        overrides = (*required, *overrides)
        if run_directory.run_file.exists():
            base = load_config(run_directory.run_file, overrides=required, base=base)
    elif base:
        overrides = (*_list_model_edits(run_directory, base), *overrides)
    own_overrides, overrides = overrides, (*list_quorum_overrides(run_file), *overrides)
    config = load_config(run_file, preset, overrides, base, is_started)
    if empty_keys := [key for key in LOOPBACK_HOSTS if not getattr(config.cluster, key)]:
        defaults = [_format_addresses(key, LOOPBACK_HOSTS[key]) for key in empty_keys]
        config = load_config(overrides=defaults, base=config, is_started=is_started)
    forced_keys = []
    is_explicit = hosts["verifiers"] and not added_verifiers
    if base and is_explicit and withdraws_added_verifiers(run_directory, base, config):
        forced_keys.append("cluster.verifiers")
    resolved = resolve_arguments(
        run_directory, base if has_history else None, config, run_file, own_overrides, forced_keys
    )
    config = resolved.config
    if base and from_run and config.model.checkpoint != base.model.checkpoint:
        raise click.UsageError("--from-run sets model.checkpoint.")
    if base and from_run and "data.reader_version" not in list_explicit_keys(run_file, overrides):
        config = select_reader(base, config)
    if added_verifiers:
        names = (*(hosts["verifiers"] or config.cluster.verifiers), *added_verifiers)
        added = _complete_addresses(names, FIRST_PORTS["verifiers"])
        if hosts["verifiers"]:  # The command is repeatable, and the file may have other addresses.
            given = _complete_addresses(hosts["verifiers"], FIRST_PORTS["verifiers"])
            added = resolved.repeat_addition(len(given), added[len(given) :])
        resolved.record_added_verifiers(added[len(config.cluster.verifiers) :])
        override = _format_addresses("verifiers", added)
        config = load_config(overrides=[override], base=config, is_started=is_started)
    if removed_verifiers:
        removed_names = [_find_verifier(config, item) for item in _split_lists(removed_verifiers)]
        override = _format_addresses(
            "verifiers", remove_verifiers(config.cluster.verifiers, removed_names)
        )
        config = load_config(overrides=[override], base=config, is_started=is_started)
    config = prepare_update(run_directory, config)
    predecessor = None if has_started(run_directory) else read_predecessor(run_directory)
    if predecessor:
        check_stage_count(predecessor, config)
    metadata_location = find_checkpoint_metadata(run_directory, config)
    if config.model.checkpoint and not is_started:
        check_checkpoint_weights(config.model)
    lineage = derived.lineage if derived else read_lineage(run_directory, config)
    previous = _read_provisioned_config(run_directory, base) if is_started and base else None
    is_new_data = previous is None or previous.data.revision != config.data.revision
    data_config = replace_checkpoint(config, metadata_location)
    sampler = prepare_sampler(run_directory, data_config, lineage, is_new_data)
    stored = read_data_version(run_directory, config.data.revision)
    is_edited = bool(stored and not is_new_data and not sampler.version.is_same_data(stored))
    if is_edited:  # The ledger may not have this revision yet.
        sampler = prepare_sampler(run_directory, data_config, lineage, is_new_data=True)
    if is_started and (is_new_data or is_edited):  # The warnings depend on the earlier revisions.
        with open_ledger(_get_provisioned_directory(run_directory), accepts_backup=True) as ledger:
            if ledger.state.data:
                sampler.follow_periods(ledger.state.plan_data_periods(sampler.version))
    if derived:  # Once the credentials exist, no command derives it again.
        store_lineage(run_directory, lineage)
    run_id = provision_bundles(run_directory, config).run_id
    store_lineage(run_directory, lineage)
    resolved.store_history(run_directory)
    for message in resolved.messages:
        click.echo(message)
    bundled_paths = publish_data(run_directory, config, sampler, is_new_data)
    store_checkpoint_metadata(run_directory, metadata_location)
    click.echo(f"Wrote {run_directory.run_file} and the bundles of run {run_id}.\n")
    if predecessor and (ended := complete_succession(run_directory, config, allows_outdated)):
        click.echo(_describe_succession(ended, derived))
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
    _print_requirements(config)
    click.echo(describe_collusion_risk(config.verification, config.local.workers_per_stage))
    if added_verifiers:
        click.echo(ADDITION_STEPS.format(directory=run_directory.path))
    elif removed_verifiers and is_started:
        click.echo(REMOVAL_STEPS.format(directory=run_directory.path))
    else:
        click.echo(_format_next_steps(run_directory, config, bundled_paths))
    for warning in find_config_warnings(config, sampler):
        click.secho(f"\nWarning: {warning}", fg="yellow", err=True)


def _read_base_config(run_directory: RunDirectory) -> RunConfig | None:
    if not run_directory.run_file.exists():
        return None
    is_new = not run_directory.list_credential_names()
    return load_config(run_directory.run_file) if is_new else run_directory.read_config()


def _get_provisioned_directory(run_directory: RunDirectory) -> RunDirectory:
    bundle = run_directory.get_bundle(FIRST_COORDINATOR_NAME)
    return bundle if bundle.run_file.exists() else run_directory


def _read_provisioned_config(run_directory: RunDirectory, base: RunConfig) -> RunConfig:
    """Return the bundles' settings, which lack the operator's edits of `base`, or else `base`."""
    directory = _get_provisioned_directory(run_directory)
    return base if directory is run_directory else directory.read_config()


def _list_model_edits(run_directory: RunDirectory, base: RunConfig) -> list[str]:
    """Return the edits of [model] as overrides, which a checkpoint's shape does not replace."""
    previous = flatten_config(_read_provisioned_config(run_directory, base))
    return [
        f"{key}={format_value(value)}"
        for key, value in flatten_config(base).items()
        if key.startswith("model.") and value not in (previous[key], None)
    ]


def _split_lists(arguments: Sequence[str]) -> list[str]:
    return ",".join(arguments).replace(",", " ").split()


def _find_verifier(config: RunConfig, argument: str) -> str:
    """Return the name of the one verifier that has the name, address or host `argument`."""
    addresses, text = get_verifier_addresses(config.cluster), argument.lower()
    names = [name for name in list_removed_verifiers(config.cluster.verifiers) if name == text] or [
        name
        for name, address in addresses.items()
        if text in (name, address.lower(), address.lower().rpartition(":")[0])
    ]
    if len(names) != 1:
        listing = ", ".join(f"{name} at {address}" for name, address in addresses.items())
        raise DeploymentError(f"{argument} matches {len(names)} verifiers. The run has {listing}.")
    return names[0]


def _format_addresses(key: str, arguments: Sequence[str]) -> str:
    return f"cluster.{key}={format_value(_complete_addresses(arguments, FIRST_PORTS[key]))}"


def _complete_addresses(arguments: Sequence[str], first_port: int) -> list[str]:
    """Give consecutive ports to the nodes that share a host and have no port."""
    node_counts: collections.Counter[str] = collections.Counter()
    addresses = []
    for host in _split_lists(arguments):
        if host.startswith(("0.0.0.0", "[::]")):
            raise DeploymentError(
                f"{host} is not an address that other machines can dial. Give the public name or "
                "address, and start the node with --listen to bind another one."
            )
        if host.count(":") > 1 and not host.startswith("["):
            raise DeploymentError(f"{host} is not HOST[:PORT]. Put an IPv6 address in brackets.")
        has_port = (":" in host and not host.endswith("]")) or host == REMOVED_ADDRESS
        addresses.append(host if has_port else f"{host}:{first_port + node_counts[host]}")
        node_counts[host] += 1
    return addresses


def _claim_checkpoint_path(run_directory: RunDirectory) -> Path:
    """Return the absent path of the initial weights. They are removed if the command fails."""
    if run_directory.list_credential_names():
        raise DeploymentError(f"{run_directory.path} already holds a run. Use a new directory.")
    checkpoint = run_directory.path.resolve() / INITIAL_WEIGHTS_NAME

    def remove_unused_files() -> None:
        if not run_directory.list_credential_names():
            shutil.rmtree(checkpoint, ignore_errors=True)
            delete_predecessor(run_directory)

    if read_predecessor(run_directory):  # A killed command has left them.
        remove_unused_files()
    if checkpoint.exists():
        raise DeploymentError(f"{checkpoint} exists. Move it away, or use a new directory.")
    click.get_current_context().call_on_close(remove_unused_files)
    return checkpoint


def _is_repeated_succession(run_directory: RunDirectory, source: Path) -> bool:
    """Return whether an earlier command has exported the weights, and created the run."""
    predecessor = read_predecessor(run_directory)
    is_same = predecessor is not None and Path(predecessor.directory) == source.resolve()
    return is_same and bool(run_directory.list_credential_names())


def _describe_succession(ended: LedgerState, derived: DerivedRun | None) -> str:
    evicted_count = len(ended.evictions)
    text = (
        f"Run {ended.run_id} has ended after {ended.committed_step_count:,} steps. This run has "
        f"its {len(ended.workers) - evicted_count:,} workers and {evicted_count:,} evictions"
    )
    return text + (f", and the weights of step {derived.step_count:,}.\n" if derived else ".\n")


def _print_requirements(config: RunConfig) -> None:
    from stagewise.deployment.planning.requirements import estimate_requirements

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


def _format_next_steps(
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

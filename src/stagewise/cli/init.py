"""`stagewise init`."""

import collections
import shutil
from collections.abc import Sequence
from pathlib import Path

import click
from msgspec.structs import replace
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
from stagewise.config import DataConfig, RunConfig
from stagewise.data.errors import DataError
from stagewise.deployment.arguments import (
    has_argument_history,
    resolve_arguments,
    withdraws_added_verifiers,
)
from stagewise.deployment.checkpoint_metadata import (
    find_checkpoint_metadata,
    has_started,
    replace_checkpoint,
    resolve_checkpoint,
    store_checkpoint_metadata,
)
from stagewise.deployment.earlier_data import (
    can_differ_without_rewrite,
    check_changed_data,
    compute_remaining_versions,
    find_recorded_versions,
)
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.expected_data import (
    TrainedData,
    check_trained_data,
    read_trained_data,
    store_data_version,
    store_expected_data,
    store_trained_data,
)
from stagewise.deployment.launch_settings import list_quorum_overrides, restore_quorum
from stagewise.deployment.provisioning import provision_bundles
from stagewise.deployment.quorum_read import read_current_state
from stagewise.deployment.run_directory import FIRST_COORDINATOR_NAME, RunDirectory
from stagewise.deployment.run_file import list_explicit_keys, load_config
from stagewise.deployment.run_update import prepare_update, replace_history
from stagewise.deployment.settings import format_value
from stagewise.model.huggingface import check_checkpoint_weights, has_tied_embeddings
from stagewise.protocol.records import DataVersion
from stagewise.protocol.settings import flatten_config

FIRST_PORTS = {"coordinators": 7400, "verifiers": 7410}
LOOPBACK_HOSTS = {"coordinators": ["127.0.0.1"], "verifiers": ["127.0.0.1"] * 2}
ADDITION_STEPS = """
Next:
- Copy each new verifier's directory in {directory}/bundles to its machine.
- Run `stagewise verifier BUNDLE` there, and then `stagewise configure {directory}` here.
- If the run has not started yet, copy all bundles again instead."""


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
@outdated_option
def command(
    directory_argument: Path | None,
    directory_option: Path | None,
    preset: str | None,
    run_file: Path | None,
    overrides: tuple[str, ...],
    from_run: Path | None,
    from_step: int | None,
    allows_outdated: bool,
    added_verifiers: tuple[str, ...],
    **hosts: tuple[str, ...],
) -> None:
    """Write DIR/run.toml, the credentials, and a bundle for each coordinator and verifier.

    After you edit DIR/run.toml, run `stagewise init DIR` again to update the bundles.
    """
    from stagewise.data.checks import check_data
    from stagewise.deployment.config_warnings import find_config_warnings

    directory = directory_argument or directory_option
    if directory is None:
        raise click.UsageError("Missing argument 'DIR'.")
    if from_step and not from_run:
        raise click.UsageError("--from-step needs --from-run.")
    run_directory = RunDirectory(directory)
    if run_directory.has_ledger() and not run_directory.bundles_directory.exists():
        raise DeploymentError(f"{directory} holds a run that has started. Use a new directory.")
    base = _read_base_config(run_directory)
    is_started = has_started(run_directory)
    has_history = is_started or has_argument_history(run_directory)
    trained_data = read_trained_data(run_directory)
    for key, arguments in hosts.items():
        if arguments:
            overrides += (_format_addresses(key, arguments),)
    if from_run:
        base, required, source_data = _export_initial_weights(
            RunDirectory(from_run), from_step, run_directory, allows_outdated
        )
        overrides = (*required, *overrides)
        if run_directory.run_file.exists():
            base = load_config(run_directory.run_file, overrides=required, base=base)
    elif base:
        overrides = (*_list_model_edits(run_directory, base), *overrides)
    own_overrides, overrides = overrides, (*list_quorum_overrides(run_file), *overrides)
    config = load_config(run_file, preset, overrides, base, is_started)
    if empty_keys := [key for key in hosts if not getattr(config.cluster, key)]:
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
    if (
        base
        and from_run
        and "data.reader_version" not in list_explicit_keys(run_file, overrides)
        and _replaces_stored_data(base, config)
    ):
        config = replace(
            config, data=replace(config.data, reader_version=DataConfig().reader_version)
        )
    if base and from_run and config.model.checkpoint != base.model.checkpoint:
        raise click.UsageError("--from-run sets model.checkpoint.")
    if added_verifiers:
        names = (*(hosts["verifiers"] or config.cluster.verifiers), *added_verifiers)
        added = _complete_addresses(names, FIRST_PORTS["verifiers"])
        if hosts["verifiers"]:  # The command is repeatable, and the file may have other addresses.
            given = _complete_addresses(hosts["verifiers"], FIRST_PORTS["verifiers"])
            added = resolved.repeat_addition(len(given), added[len(given) :])
        resolved.record_added_verifiers(added[len(config.cluster.verifiers) :])
        override = _format_addresses("verifiers", added)
        config = load_config(overrides=[override], base=config, is_started=is_started)
    if from_run:
        source = RunDirectory(from_run)
        source_config = resolve_checkpoint(source, source.read_config())
        latest = _describe_trained_data(source_data, source_config, config)
        trained_data = [*read_trained_data(source), *latest]
        if latest:
            config = _select_text_split(trained_data, config)
    elif trained_data and not is_started:
        config = _select_text_split(trained_data, config)
    config = prepare_update(run_directory, config)
    if is_started:  # The first revision after an upgrade adds the data that it replaces.
        trained_data = read_trained_data(run_directory)
    metadata_location = find_checkpoint_metadata(run_directory, config)
    if config.model.checkpoint and not is_started:
        check_checkpoint_weights(config.model)
    sampler = check_data(replace_checkpoint(config, metadata_location))
    check_trained_data(trained_data, sampler)
    previous = _read_provisioned_config(run_directory, base) if is_started and base else None
    is_new_data = previous is None or previous.data.revision != config.data.revision
    run_id = provision_bundles(run_directory, config).run_id
    if trained_data:
        store_trained_data(run_directory, config, trained_data)
    resolved.store_history(run_directory)
    for message in resolved.messages:
        click.echo(message)
    store_expected_data(run_directory, config, sampler.version)
    store_data_version(run_directory, sampler.version, is_new_data)
    store_checkpoint_metadata(run_directory, metadata_location)
    click.echo(f"Wrote {run_directory.run_file} and the bundles of run {run_id}.\n")
    if metadata_location and has_tied_embeddings(metadata_location):
        added_count = config.model.vocabulary_size * config.model.hidden_size
        click.echo(
            "The checkpoint's embedding and output head are tied. They start equal and train "
            f"separately, so the exported model has {added_count:,} more parameters.\n"
        )
    _print_requirements(config)
    if added_verifiers:
        click.echo(ADDITION_STEPS.format(directory=run_directory.path))
    else:
        click.echo(_format_next_steps(run_directory, config))
    for warning in find_config_warnings(config, sampler):
        click.secho(f"\nWarning: {warning}", fg="yellow", err=True)


def _read_base_config(run_directory: RunDirectory) -> RunConfig | None:
    if not run_directory.run_file.exists():
        return None
    is_new = not run_directory.list_credential_names()
    return load_config(run_directory.run_file) if is_new else run_directory.read_config()


def _read_provisioned_config(run_directory: RunDirectory, base: RunConfig) -> RunConfig:
    """Return the bundles' settings, which lack the operator's edits of `base`, or else `base`."""
    bundle = run_directory.get_bundle(FIRST_COORDINATOR_NAME)
    return bundle.read_config() if bundle.run_file.exists() else base


def _list_model_edits(run_directory: RunDirectory, base: RunConfig) -> list[str]:
    """Return the edits of [model] as overrides, which a checkpoint's shape does not replace."""
    previous = flatten_config(_read_provisioned_config(run_directory, base))
    return [
        f"{key}={format_value(value)}"
        for key, value in flatten_config(base).items()
        if key.startswith("model.") and value not in (previous[key], None)
    ]


def _format_addresses(key: str, arguments: Sequence[str]) -> str:
    return f"cluster.{key}={format_value(_complete_addresses(arguments, FIRST_PORTS[key]))}"


def _complete_addresses(arguments: Sequence[str], first_port: int) -> list[str]:
    """Give consecutive ports to the nodes that share a host and have no port."""
    node_counts: collections.Counter[str] = collections.Counter()
    addresses = []
    for host in ",".join(arguments).replace(",", " ").split():
        if host.startswith(("0.0.0.0", "[::]")):
            raise DeploymentError(
                f"{host} is not an address that other machines can dial. Give the public name or "
                "address, and start the node with --listen to bind another one."
            )
        if host.count(":") > 1 and not host.startswith("["):
            raise DeploymentError(f"{host} is not HOST[:PORT]. Put an IPv6 address in brackets.")
        has_port = ":" in host and not host.endswith("]")
        addresses.append(host if has_port else f"{host}:{first_port + node_counts[host]}")
        node_counts[host] += 1
    return addresses


def _replaces_stored_data(base: RunConfig, config: RunConfig) -> bool:
    """Only data that the weights may have been trained on needs its earlier held-out split."""
    from stagewise.data.sampler import Sampler

    if base.data.reader_version > 1:
        return False
    try:
        hashes = set(Sampler(base).version.prefix_hashes)
    except DataError:  # The files have moved, perhaps to the new sources.
        return False
    return hashes.isdisjoint(Sampler(config).version.prefix_hashes)


def _select_text_split(trained_data: list[TrainedData], config: RunConfig) -> RunConfig:
    """Set `data.split_length` to that of the last run that had some of the text, or to 0."""
    from stagewise.data.sampler import Sampler

    lengths = [item.split_length or item.sequence_length + 1 for item in trained_data]
    if config.data.split_length not in (0, *lengths):  # The operator has set it.
        return config
    hashes, split_length = set(Sampler(config).version.prefix_hashes), 0
    for item, length in zip(trained_data, lengths, strict=True):
        if item.version.text_sources and not hashes.isdisjoint(item.version.prefix_hashes):
            split_length = length
    return replace(config, data=replace(config.data, split_length=split_length))


def _export_initial_weights(
    source: RunDirectory, step: int | None, run_directory: RunDirectory, allows_outdated: bool
) -> tuple[RunConfig, list[str], DataVersion | None]:
    """Return the settings of `source`, the overrides that outrank a run file, and its data."""
    from stagewise.deployment.committed_model import open_committed_model

    if run_directory.list_credential_names():
        raise DeploymentError(f"{run_directory.path} already holds a run. Use a new directory.")
    checkpoint = run_directory.path.resolve() / "initial-weights"
    if checkpoint.exists():
        raise DeploymentError(f"{checkpoint} exists. Move it away, or use a new directory.")

    def remove_unused_export() -> None:
        if not run_directory.list_credential_names():
            shutil.rmtree(checkpoint, ignore_errors=True)

    click.get_current_context().call_on_close(remove_unused_export)
    with open_committed_model(source, step, allows_outdated) as model:
        model.export(checkpoint)
    state = read_current_state(source, allows_outdated)
    config = state.resolve_config(source.read_config())
    config = replace_history(restore_quorum(source, config), ())
    # With the same seed, the new run would repeat the samples of the first steps.
    overrides = [
        f"model.checkpoint={format_value(str(checkpoint))}",
        f"training.seed={config.training.seed + 1}",
    ]
    rate = f"optimizer.learning_rate={config.optimizer.learning_rate}"
    return load_config(overrides=[*overrides, rate], base=config), overrides, state.data


def _describe_trained_data(
    recorded: DataVersion | None, source: RunConfig, config: RunConfig
) -> list[TrainedData]:
    """The files, at either run's paths, supply what the ledger of an earlier release lacks."""
    if recorded and recorded.sources:
        versions = [recorded]
    elif not (versions := find_recorded_versions(recorded, source, config.data.sources)):
        check_changed_data(source, config)
        is_changed = recorded is not None and not can_differ_without_rewrite(recorded, source)
        versions = compute_remaining_versions(recorded, source, is_changed)
    lengths = source.model.sequence_length, source.data.split_length
    return [TrainedData(version, *lengths) for version in versions]


def _print_requirements(config: RunConfig) -> None:
    from stagewise.deployment.requirements import estimate_requirements

    worker_count = config.local.workers_per_stage
    table = Table("each", "memory", "disk", "sent a step", "received a step", box=None)
    for role, needs in estimate_requirements(config, worker_count).items():
        table.add_row(role, *(format_bytes(round(size)) if size else "-" for size in needs))
    click.echo(
        f"Estimated needs of {config.model.stage_count} stages on "
        f"{len(config.cluster.verifiers)} verifiers, with {worker_count} workers a stage:"
    )
    create_console().print(table)
    click.echo("A verifier that takes over a lost one's stages needs room for those as well.")


def _format_next_steps(run_directory: RunDirectory, config: RunConfig) -> str:
    directory, bundles = run_directory.path, run_directory.bundles_directory
    lines = ["", "Next:"]
    lines.append(f"- To change a setting or an address, edit {run_directory.run_file} and run")
    lines.append(f"  `stagewise init {directory}` again.")
    lines.append(f"- Copy each directory in {bundles} to its machine. Each holds the run's secret.")
    lines += [f"- Each coordinator must have {source.path}" for source in config.data.sources]
    if config.model.checkpoint and run_directory.new_run_marker.exists():
        lines.append(f"- Each verifier must have access to {config.model.checkpoint}")
    lines.append("- Run `stagewise coordinator BUNDLE` or `stagewise verifier BUNDLE` there.")
    if run_directory.new_run_marker.exists():
        lines.append(f"- Run `stagewise start {directory}` here, once.")
    lines.append(f"- Run `stagewise invite {directory} --count N` for the volunteers.")
    lines.append(
        f"- Once it runs, `stagewise configure {directory}` applies edits and new verifiers."
    )
    if not config.data.sources:
        lines.append("\nWithout data.sources, the run trains on a small corpus for trials.")
    if any(address.startswith("127.") for address in config.cluster.verifiers):
        lines.append("\nOnly this machine can reach a loopback address. See --verifier.")
    return "\n".join(lines)

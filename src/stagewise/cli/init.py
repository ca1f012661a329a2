"""`stagewise init`."""

from pathlib import Path

import click

from stagewise.cli.init_addresses import (
    LOOPBACK_HOSTS,
    add_verifiers,
    describe_verifiers,
    find_verifier,
    format_addresses,
    split_lists,
)
from stagewise.cli.init_report import (
    ADDITION_STEPS,
    REMOVAL_STEPS,
    describe_succession,
    format_next_steps,
    print_model_notes,
    print_requirements,
)
from stagewise.cli.options import (
    EXISTING_DIRECTORY,
    EXISTING_FILE,
    OUTPUT_DIRECTORY,
    outdated_option,
    override_option,
)
from stagewise.config import RunConfig
from stagewise.deployment.access.provisioning import provision_bundles
from stagewise.deployment.configuration.arguments import (
    has_argument_history,
    resolve_arguments,
    withdraws_added_verifiers,
)
from stagewise.deployment.configuration.launch_settings import (
    list_quorum_overrides,
    list_worker_count_overrides,
)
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
from stagewise.deployment.members import include_accepted_verifiers, read_members
from stagewise.deployment.phases.derivation import (
    create_derivation,
    finish_derivation,
    get_weights_path,
    track_derivation,
)
from stagewise.deployment.phases.derived_run import (
    export_initial_weights,
    list_required_overrides,
    read_provenance,
    select_reader,
    update_initial_weights,
)
from stagewise.deployment.phases.lineage import read_lineage, store_lineage
from stagewise.deployment.phases.predecessor import Predecessor, lock_succession, read_predecessor
from stagewise.deployment.phases.succession import (
    Abandonment,
    begin_succession,
    check_stage_count,
    complete_succession,
    end_predecessor,
    keep_verifier_names,
)
from stagewise.deployment.run_directory import FIRST_COORDINATOR_NAME, RunDirectory
from stagewise.detection.auditor_count import describe_collusion_risk
from stagewise.files import create_directory, lock_directory
from stagewise.model.huggingface import check_checkpoint_weights
from stagewise.protocol.settings import flatten_config
from stagewise.transport.peers import (
    remove_verifiers,
)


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
    "--abandon-phase",
    "abandoned_id",
    default="",
    metavar="RUN_ID",
    help="Take the workers that were handed to this phase, which has never started.",
)
@click.option(
    "--abandon-from-copy",
    "allows_copy",
    is_flag=True,
    help="Accept --abandon-phase in a copy of the ended run's directory. First delete every "
    "directory of that phase.",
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
    abandoned_id: str,
    allows_copy: bool,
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
    abandonment = Abandonment(abandoned_id.lower(), allows_copy)
    workers_from = workers_from or (from_run if keeps_workers else None)
    if run_directory.has_ledger() and not run_directory.bundles_directory.exists():
        raise DeploymentError(f"{directory} holds a run that has started. Use a new directory.")
    derivation = None
    if from_run:
        derivation = create_derivation(from_run, from_step, tokenizer_name, workers_from)
    context = click.get_current_context()
    if derivation or directory.exists():
        create_directory(directory)
        context.with_resource(lock_directory(directory))
    needs_export = context.with_resource(track_derivation(run_directory, derivation))
    # The run file of an interrupted command names the weights, which do not exist yet.
    base = None if needs_export else _read_base_config(run_directory)
    is_started = has_started(run_directory)
    has_history = is_started or has_argument_history(run_directory)
    derived = None
    if base and from_run:
        click.echo(f"{directory} keeps the weights that an earlier command exported.")
        required = list_required_overrides(str(base.model.checkpoint), base.training.seed)
        from_run, overrides = None, (*required, *overrides)
    for key, arguments in hosts.items():
        if arguments:
            overrides += (format_addresses(key, arguments),)
    if from_run:
        cluster = None
        if workers_from:
            cluster = begin_succession(RunDirectory(workers_from), run_directory, abandonment)
        own_file = run_directory.run_file if run_directory.run_file.exists() else None
        requested = read_explicit_values(own_file, ())
        requested |= read_explicit_values(run_file, overrides)
        derived = export_initial_weights(
            RunDirectory(from_run),
            from_step,
            get_weights_path(run_directory),
            requested,
            tokenizer_name,
            allows_outdated,
            cluster,
        )
        base, required = derived.config, derived.overrides
        overrides = (*required, *overrides)
        if own_file:
            base = load_config(own_file, overrides=required, base=base)
    elif base:
        overrides = (*_list_model_edits(run_directory, base), *overrides)
    reverted = *list_quorum_overrides(run_file), *list_worker_count_overrides(run_file)
    own_overrides, overrides = overrides, (*reverted, *overrides)
    config = load_config(run_file, preset, overrides, base, is_started)
    if empty_keys := [key for key in LOOPBACK_HOSTS if not getattr(config.cluster, key)]:
        defaults = [format_addresses(key, LOOPBACK_HOSTS[key]) for key in empty_keys]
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
    predecessor = None if is_started else read_predecessor(run_directory)
    verifiers = config.cluster.verifiers
    if added_verifiers:
        verifiers = add_verifiers(resolved, hosts["verifiers"], added_verifiers)
    verifiers = include_accepted_verifiers(run_directory, verifiers)
    if removed_verifiers:
        members = read_members(run_directory) if run_directory.run_file.exists() else ()
        names = [find_verifier(verifiers, members, item) for item in split_lists(removed_verifiers)]
        verifiers = remove_verifiers(verifiers, names)
    if predecessor and (ordered := keep_verifier_names(predecessor, verifiers)) != verifiers:
        verifiers = ordered
        click.echo(f"A verifier keeps its name with its address: {describe_verifiers(verifiers)}.")
    if verifiers != config.cluster.verifiers:
        override = format_addresses("verifiers", verifiers)
        config = load_config(overrides=[override], base=config, is_started=is_started)
    config = prepare_update(run_directory, config)
    if has_started(run_directory):  # `prepare_update` may have seen the start by another copy.
        predecessor = None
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
    for message in (*resolved.messages, *(derived.describe_changes(config) if derived else ())):
        click.echo(message)
    bundled_paths = publish_data(run_directory, config, sampler, is_new_data)
    store_checkpoint_metadata(run_directory, metadata_location)
    click.echo(f"Wrote {run_directory.run_file} and the bundles of run {run_id}.\n")
    if predecessor:
        _take_over_workers(run_directory, predecessor, config, abandonment)
    print_model_notes(config, metadata_location, is_started)
    print_requirements(config)
    click.echo(describe_collusion_risk(config))
    if added_verifiers:
        click.echo(ADDITION_STEPS.format(directory=run_directory.path))
    elif removed_verifiers and is_started:
        click.echo(REMOVAL_STEPS.format(directory=run_directory.path))
    else:
        click.echo(format_next_steps(run_directory, config, bundled_paths))
    for warning in find_config_warnings(config, sampler):
        click.secho(f"\nWarning: {warning}", fg="yellow", err=True)
    finish_derivation(run_directory)


def _take_over_workers(
    run_directory: RunDirectory,
    predecessor: Predecessor,
    config: RunConfig,
    abandonment: Abandonment,
) -> None:
    """It follows every check of the settings and the data, so that a mistake ends no run."""
    from stagewise.deployment.run_data import prepare_sampler, publish_data

    with lock_succession(predecessor if abandonment.run_id else None):
        ended = end_predecessor(run_directory, predecessor, config, abandonment)
    if ended is None:
        return
    source = RunDirectory(Path(predecessor.directory))
    if not predecessor.inheritance and update_initial_weights(run_directory, source, ended, config):
        lineage = read_lineage(run_directory, config)
        publish_data(run_directory, config, prepare_sampler(run_directory, config, lineage), True)
        store_checkpoint_metadata(run_directory, config.model.checkpoint)
    ended = complete_succession(run_directory, config)
    click.echo(describe_succession(ended, read_provenance(get_weights_path(run_directory))))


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

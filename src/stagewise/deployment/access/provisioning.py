"""Writes the run file, the credentials and the bundles of a run. Each function is idempotent."""

import shutil
from pathlib import Path

from stagewise.config import RunConfig
from stagewise.deployment.configuration.rendering import render_run_file, update_run_file
from stagewise.deployment.members import preserve_members
from stagewise.deployment.phases.predecessor import read_predecessor
from stagewise.deployment.run_directory import FIRST_COORDINATOR_NAME, OPERATOR_NAME, RunDirectory
from stagewise.files import replace_file, stage_directory
from stagewise.protocol.settings import SettingValues, apply_stored_settings, flatten_config
from stagewise.transport.authority import Authority, save_credentials
from stagewise.transport.peers import get_node_addresses


def provision_run(run_directory: RunDirectory, config: RunConfig) -> Authority:
    """Prepare one directory for all trusted nodes."""
    authority = _provision_operator(run_directory, config)
    for name in get_node_addresses(config.cluster):
        write_node_credentials(run_directory, authority, name, config)
    return authority


def provision_bundles(run_directory: RunDirectory, config: RunConfig) -> Authority:
    """Prepare one bundle for each trusted node."""
    preserve_members(run_directory, config.cluster)
    authority = _provision_operator(run_directory, config)
    run_directory.remove_launch_path()
    for name in get_node_addresses(config.cluster):
        bundle = run_directory.get_bundle(name)
        _write_run_file(bundle, config)
        if copy_id := run_directory.read_copy_id():
            replace_file(bundle.copy_id_file, copy_id.encode())
        write_bundle_credentials(run_directory, authority, name, config)
    return authority


def write_bundle_credentials(
    run_directory: RunDirectory, authority: Authority, name: str, config: RunConfig
) -> None:
    """Also delete the secret that releases up to 0.5.0 put into a coordinator's bundle."""
    write_node_credentials(bundle := run_directory.get_bundle(name), authority, name, config)
    if (directory := bundle.get_credentials_directory(OPERATOR_NAME)).exists():
        shutil.rmtree(directory)


def write_node_credentials(
    directory: RunDirectory, authority: Authority, name: str, config: RunConfig
) -> None:
    credentials = authority.issue_credentials(name, config.model.stage_count)
    save_credentials(directory.get_credentials_directory(name), credentials)


def update_run_files(run_directory: RunDirectory, config: RunConfig) -> None:
    """Write `config` to the run file of an existing run, and to its bundles if it has any."""
    if run_directory.get_bundle(FIRST_COORDINATOR_NAME).run_file.exists():
        provision_bundles(run_directory, config)
    else:
        _write_run_file(run_directory, config)


def write_shared_settings(run_directory: RunDirectory, values: SettingValues) -> None:
    """Set `values` in the run file and in each bundle's, and leave their other keys."""
    for path in (run_directory.run_file, *run_directory.bundles_directory.glob("*/run.toml")):
        directory = RunDirectory(path.parent)
        config = directory.read_config()
        _write_run_file(directory, apply_stored_settings(config, flatten_config(config) | values))


def _provision_operator(run_directory: RunDirectory, config: RunConfig) -> Authority:
    if run_directory.list_credential_names() or run_directory.bundles_directory.exists():
        authority = run_directory.load_authority()
        _write_run_file(run_directory, config)
        return authority
    _write_run_file(run_directory, config)
    replace_file(run_directory.new_run_marker, b"")
    if predecessor := read_predecessor(run_directory):
        authority = RunDirectory(Path(predecessor.directory)).load_authority().create_next_phase()
    else:
        authority = Authority.create()
    # An empty directory of the operator would look like a run whose secret is lost.
    parent = run_directory.get_credentials_directory(OPERATOR_NAME).parent
    with stage_directory(parent, OPERATOR_NAME) as staging:
        save_credentials(staging / OPERATOR_NAME, authority)
    return authority


def _write_run_file(run_directory: RunDirectory, config: RunConfig) -> None:
    if run_directory.run_file.exists():
        text = run_directory.run_file.read_text(encoding="utf-8-sig")
        text = update_run_file(text, run_directory.read_config(), config)
    else:
        text = render_run_file(config)
    replace_file(run_directory.run_file, text.encode())

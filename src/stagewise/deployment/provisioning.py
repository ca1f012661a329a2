"""Writes the run file, the credentials and the bundles of a run. Each function is idempotent."""

from stagewise.config import RunConfig
from stagewise.deployment.rendering import render_run_file, update_run_file
from stagewise.deployment.run_directory import FIRST_COORDINATOR_NAME, OPERATOR_NAME, RunDirectory
from stagewise.files import replace_file
from stagewise.protocol.settings import SettingValues, apply_stored_settings
from stagewise.transport.identity import Credentials
from stagewise.transport.peers import get_coordinator_addresses, get_node_addresses


def provision_run(run_directory: RunDirectory, config: RunConfig) -> Credentials:
    """Prepare one directory for all trusted nodes. Return the operator's credentials."""
    operator = _provision_operator(run_directory, config)
    for name in get_node_addresses(config.cluster):
        operator.issue_credentials(name).save(run_directory.get_credentials_directory(name))
    return operator


def provision_bundles(run_directory: RunDirectory, config: RunConfig) -> Credentials:
    """Prepare one bundle for each trusted node. Return the operator's credentials."""
    operator = _provision_operator(run_directory, config)
    run_directory.remove_launch_path()
    for name in get_node_addresses(config.cluster):
        bundle = run_directory.get_bundle(name)
        _write_run_file(bundle, config)
        if copy_id := run_directory.read_copy_id():
            replace_file(bundle.copy_id_file, copy_id.encode())
        operator.issue_credentials(name).save(bundle.get_credentials_directory(name))
        if name in get_coordinator_addresses(config.cluster):
            operator.save(bundle.get_credentials_directory(OPERATOR_NAME))
    return operator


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
        _write_run_file(directory, apply_stored_settings(directory.read_config(), values))


def _provision_operator(run_directory: RunDirectory, config: RunConfig) -> Credentials:
    _write_run_file(run_directory, config)
    if run_directory.list_credential_names() or run_directory.bundles_directory.exists():
        return run_directory.load_credentials(OPERATOR_NAME)
    replace_file(run_directory.new_run_marker, b"")
    operator = Credentials.generate(OPERATOR_NAME)
    operator.save(run_directory.get_credentials_directory(OPERATOR_NAME))
    return operator


def _write_run_file(run_directory: RunDirectory, config: RunConfig) -> None:
    if run_directory.run_file.exists():
        text = run_directory.run_file.read_text(encoding="utf-8-sig")
        text = update_run_file(text, run_directory.read_config(), config)
    else:
        text = render_run_file(config)
    replace_file(run_directory.run_file, text.encode())

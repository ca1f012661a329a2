"""Replaces the secret of a run. The new keys reach the nodes only by the operator's copy.

A connection could not carry them, because it is authenticated by the keys that they replace.
"""

from stagewise.deployment.access.current_run import check_current_run
from stagewise.deployment.access.provisioning import (
    write_bundle_credentials,
    write_node_credentials,
)
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.members import update_members
from stagewise.deployment.run_directory import FIRST_COORDINATOR_NAME, OPERATOR_NAME, RunDirectory
from stagewise.transport.authority import save_credentials
from stagewise.transport.peers import extend_cluster, get_node_addresses, select_members


def rotate_credentials(run_directory: RunDirectory) -> None:
    """After an interruption, another call or `init` completes the bundles."""
    run_directory.refuse_backup()
    authority, has_bundles = (
        run_directory.load_authority(),
        run_directory.bundles_directory.exists(),
    )
    if not (has_bundles or run_directory.is_stopped_local_run()):
        raise DeploymentError(
            f"{run_directory.path} has no bundles. Stop it if it is a local run, and otherwise "
            "use the directory of `stagewise init`."
        )
    provisioned = run_directory.get_bundle(FIRST_COORDINATOR_NAME) if has_bundles else run_directory
    config = provisioned.read_config()
    # Workers that know a later generation would refuse a second successor of this one.
    state = check_current_run(run_directory)
    members = select_members(config.cluster, update_members(run_directory, state))
    cluster = extend_cluster(members, config.cluster.verifiers)
    authority = authority.rotate_secret()
    save_credentials(run_directory.get_credentials_directory(OPERATOR_NAME), authority)
    # Unlike `init`, this leaves the run files alone, whose edits no command has checked.
    write_credentials = write_bundle_credentials if has_bundles else write_node_credentials
    for name in get_node_addresses(cluster):
        write_credentials(run_directory, authority, name, config)

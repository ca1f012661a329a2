"""The verifiers that the ledger has accepted, for commands that cannot read the ledger.

`cluster.verifiers` in a run file is only a request, which `configure` may not have made yet, or the
leader may have refused. Once the two differ, `MEMBERS_FILE_NAME` has the accepted ones.
"""

from typing import Literal

import msgspec

from stagewise.config import REMOVED_ADDRESS, ClusterConfig
from stagewise.deployment.control import request_change
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.ledger.quorum_read import open_ledger
from stagewise.deployment.run_directory import FIRST_COORDINATOR_NAME, RunDirectory
from stagewise.files import write_json
from stagewise.protocol.status import AddVerifiers, VerifiersAdded
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.quorum import Quorum
from stagewise.transport.peers import (
    get_node_addresses,
    list_removed_verifiers,
    merge_members,
    select_members,
)

MEMBERS_FILE_NAME = "members.json"


class _MembersFile(msgspec.Struct, frozen=True):
    verifiers: tuple[str, ...]
    format_version: Literal[1] = 1
    is_confirmed: bool = False
    """Whether a ledger gave `verifiers`. A run file of release 0.6.0 can have a refused removal."""


def read_members(run_directory: RunDirectory) -> tuple[str, ...]:
    """Return the stored `Epoch.verifiers`, or else those of the last provisioned run file."""
    return _read_members_file(run_directory).verifiers


def has_confirmed_members(run_directory: RunDirectory) -> bool:
    return _read_members_file(run_directory).is_confirmed


def _read_members_file(run_directory: RunDirectory) -> _MembersFile:
    path = run_directory.path / MEMBERS_FILE_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=_MembersFile)
    except FileNotFoundError:
        return _MembersFile(_read_provisioned_verifiers(run_directory))
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DeploymentError(
            f"{path} is damaged: {error}. Copy it from a bundle, or delete it to use the verifiers "
            "of the run file."
        ) from error


def _read_provisioned_verifiers(run_directory: RunDirectory) -> tuple[str, ...]:
    bundle = run_directory.get_bundle(FIRST_COORDINATOR_NAME)
    return (bundle if bundle.run_file.exists() else run_directory).read_config().cluster.verifiers


def include_accepted_verifiers(
    run_directory: RunDirectory, verifiers: tuple[str, ...]
) -> tuple[str, ...]:
    """Return `verifiers` with the stored members, if another copy of the directory added any."""
    if not (run_directory.run_file.exists() and has_confirmed_members(run_directory)):
        return verifiers
    members = read_members(run_directory)
    is_outdated = len(members) > len(_read_provisioned_verifiers(run_directory))
    return merge_members(verifiers, members) if is_outdated else verifiers


def store_members(run_directory: RunDirectory, members: tuple[str, ...]) -> None:
    """Write `members` to the directory of `init`, and to each of its bundles."""
    if not run_directory.bundles_directory.exists():
        return
    stored, content = _read_members_file(run_directory), _MembersFile(members, is_confirmed=True)
    if members != stored.verifiers or (list_removed_verifiers(members) and stored != content):
        _write_members(run_directory, content, run_directory.read_config().cluster)


def preserve_members(run_directory: RunDirectory, requested: ClusterConfig) -> None:
    """Call it before `requested` replaces the run files, and before new bundles are written."""
    if run_directory.new_run_marker.exists() or not run_directory.list_credential_names():
        return  # The first epoch takes the verifiers of the run file.
    if not run_directory.run_file.exists():
        return
    stored = _read_members_file(run_directory)
    members = stored.verifiers
    if len(requested.verifiers) < len(_read_provisioned_verifiers(run_directory)):
        members = members[: len(requested.verifiers)]  # `init` withdraws only pending ones.
    if members != requested.verifiers or (run_directory.path / MEMBERS_FILE_NAME).exists():
        _write_members(run_directory, msgspec.structs.replace(stored, verifiers=members), requested)


def update_members(
    run_directory: RunDirectory, leader_state: LedgerState | None
) -> tuple[str, ...]:
    """Like `read_members`, but with the changes in the ledger, which another copy may have made."""
    members = read_members(run_directory)
    if leader_state:
        members = (*leader_state.verifiers, *members[len(leader_state.verifiers) :])
        accepted = leader_state.verifiers
    elif run_directory.bundles_directory.exists():
        with open_ledger(run_directory) as ledger:  # It may be outdated, so it reverts nothing.
            accepted = ledger.state.verifiers
        members = merge_members(members, accepted)
    else:
        return members
    if len(accepted) == len(members) and list_removed_verifiers(accepted) == list_removed_verifiers(
        members
    ):
        store_members(run_directory, members)  # No node answers a repetition of a rotation.
    return members


def revert_pending_removals(run_directory: RunDirectory, cluster: ClusterConfig) -> ClusterConfig:
    """Return `cluster` with the address of each member that it has as removed."""
    if not list_removed_verifiers(cluster.verifiers):
        return cluster
    members = dict(enumerate(read_members(run_directory)))
    verifiers = (
        members.get(index, address) if address == REMOVED_ADDRESS else address
        for index, address in enumerate(cluster.verifiers)
    )
    return msgspec.structs.replace(cluster, verifiers=tuple(verifiers))


def repeat_additions(run_directory: RunDirectory, state: LedgerState) -> tuple[str, ...]:
    """Add the verifiers that a restore into an outdated bundle has lost. Return their names.

    A leader also adds the verifiers of its own run file, which no command records. So a run on one
    machine needs all that `run_directory` requests.
    """
    cluster = run_directory.read_config().cluster
    verifiers = cluster.verifiers
    if Quorum(select_members(cluster, state.verifiers), state.topology.locations).spans_machines:
        verifiers = verifiers[: len(read_members(run_directory))]
    if not state.is_restored or len(verifiers) <= len(state.verifiers):
        return ()
    return request_change(run_directory, AddVerifiers(verifiers), VerifiersAdded).names


def _write_members(
    run_directory: RunDirectory, content: _MembersFile, cluster: ClusterConfig
) -> None:
    """The operator's copy comes last, so that a repetition completes an interrupted call."""
    names = {path.parent.name for path in run_directory.bundles_directory.glob("*/run.toml")}
    bundles = map(run_directory.get_bundle, sorted(names.union(get_node_addresses(cluster))))
    for directory in (*bundles, run_directory):
        write_json(directory.path / MEMBERS_FILE_NAME, content)

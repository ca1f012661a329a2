"""The invitations that admit no worker, in a form that outlasts the ledger that banned them.

A restored run does not know a worker that joined after its backup, so bans name invitations
and keys.
"""

import secrets
from pathlib import Path
from typing import Literal

import msgspec

from stagewise.deployment.control import call_leader, request_leader_state
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.run_directory import RunDirectory
from stagewise.files import write_json
from stagewise.protocol.base import Done
from stagewise.protocol.records import OPERATOR_CHECK, EvictionDecision, Evidence
from stagewise.protocol.status import EvictWorker, RevokeInvitations
from stagewise.storage.ledger_state import LedgerState

MAX_RECORD_ID_COUNT = 10_000


class Exclusions(msgspec.Struct, frozen=True):
    """Bans of one run, or of one copy of it."""

    run_id: str
    copy_id: str
    invitations: dict[str, Evidence | None]
    """By invitation ID, why its worker was evicted, or None if it was revoked."""
    format_version: Literal[1] = 1
    evicted_keys: frozenset[bytes] = frozenset()


def get_exclusions(state: LedgerState) -> Exclusions:
    evicted = {
        invitation_id: state.evictions[worker_id].evidence
        for invitation_id, worker_id in state.get_invitation_workers().items()
        if worker_id in state.evictions
    }
    revoked = dict.fromkeys(sorted(state.revoked_invitation_ids))
    keys = state.revoked_keys | {state.workers[key].public_key for key in state.evictions}
    return Exclusions(state.run_id, state.copy_id, revoked | evicted, evicted_keys=frozenset(keys))


def split_invitation_ids(invitation_ids: list[str]) -> list[tuple[str, ...]]:
    """Return groups that each fit into one `Revocation`."""
    starts = range(0, len(invitation_ids), MAX_RECORD_ID_COUNT)
    return [tuple(invitation_ids[start : start + MAX_RECORD_ID_COUNT]) for start in starts]


def list_missing_evictions(
    state: LedgerState, invitations: dict[str, Evidence | None], keys: set[bytes]
) -> list[EvictionDecision]:
    """Return a decision for each worker that `state` admits by `invitations` or `keys`."""
    step = state.committed_step_count
    revocation = Evidence(OPERATOR_CHECK, step, step, 0.0, 0.0, "its invitation was revoked")
    return [
        EvictionDecision(worker.worker_id, invitations.get(worker.invitation_id) or revocation)
        for worker in state.workers.values()
        if (worker.invitation_id in invitations or worker.public_key in keys)
        and worker.worker_id not in state.evictions
    ]


def read_exclusions(path: Path) -> Exclusions:
    try:
        return msgspec.json.decode(path.read_bytes(), type=Exclusions)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DeploymentError(f"cannot read {path}: {error}") from error


def store_exclusions(run_directory: RunDirectory, state: LedgerState) -> None:
    """Add the bans of `state` to the operator's directory."""
    exclusions, (stored, keys, _) = get_exclusions(state), _read_stored_invitations(run_directory)
    added = {key: item for key, item in exclusions.invitations.items() if key not in stored}
    if (added_keys := exclusions.evicted_keys - keys) or added:
        path = run_directory.exclusions_directory / f"{secrets.token_hex(12)}.json"
        write_json(
            path, msgspec.structs.replace(exclusions, invitations=added, evicted_keys=added_keys)
        )


def store_eviction(run_directory: RunDirectory, worker_id: int) -> LedgerState:
    """Store the ban of a worker that was just evicted, and return the state that has it."""
    advice = f"Repeat the command to store the ban in {run_directory.path}, which `restore` reads."
    try:
        state = request_leader_state(run_directory)
    except DeploymentError as error:
        raise DeploymentError(f"{error}\n{advice}") from error
    if worker_id not in state.evictions:
        raise DeploymentError(f"a replaced leader answered. {advice}")
    store_exclusions(run_directory, state)
    return state


def repeat_exclusions(run_directory: RunDirectory) -> tuple[int, int]:
    """Apply the stored bans that a restored run lacks. Return (evictions, revocations)."""
    invitations, keys, errors = _read_stored_invitations(run_directory)
    if (
        not (invitations or errors)
        or not (state := request_leader_state(run_directory)).is_restored
    ):
        return 0, 0
    if errors:
        raise DeploymentError(
            f"{'; '.join(errors)}. The restored run may lack its evictions and revocations. "
            "Repeat those, delete the file, and resume again."
        )
    unused_ids = sorted(invitations.keys() - state.used_invitation_ids)
    for invitation_ids in split_invitation_ids(unused_ids):
        call_leader(run_directory, RevokeInvitations(invitation_ids), Done)
    if unknown_keys := keys.difference(state.workers_by_key, state.revoked_keys):
        call_leader(run_directory, RevokeInvitations((), tuple(sorted(unknown_keys))), Done)
    # Read after the revocations, so that no worker joins unnoticed in between.
    decisions = list_missing_evictions(request_leader_state(run_directory), invitations, keys)
    for decision in decisions:
        call_leader(run_directory, EvictWorker(decision.worker_id, decision.evidence.detail), Done)
    return len(decisions), len(unused_ids)


def _read_stored_invitations(
    run_directory: RunDirectory,
) -> tuple[dict[str, Evidence | None], set[bytes], list[str]]:
    """Return the invitations and keys of the intact files, and an error for each other one."""
    invitations, keys, errors = {}, set[bytes](), []
    for path in sorted(run_directory.exclusions_directory.glob("*.json")):
        try:
            exclusions = read_exclusions(path)
            invitations.update(exclusions.invitations)
            keys.update(exclusions.evicted_keys)
        except DeploymentError as error:
            errors.append(str(error))
    return invitations, keys, errors

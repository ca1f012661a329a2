"""The invitations that admit no worker, in a form that outlasts the ledger that banned them.

A restored run does not know a worker that joined after its backup, so bans name invitations
and keys.
"""

import contextlib
import secrets
from collections.abc import Iterator, Set
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from stagewise.deployment.control import (
    STATUS_TIMEOUT_SECONDS,
    NoLeaderError,
    RefusalError,
    call_leader,
    get_run_status,
    request_leader_state,
)
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.ledger.quorum_read import open_ledger
from stagewise.deployment.run_directory import RunDirectory
from stagewise.files import write_json
from stagewise.protocol.base import Done
from stagewise.protocol.records import OPERATOR_CHECK, EvictionDecision, Evidence, Revocation
from stagewise.protocol.status import EvictWorker, RevokeInvitations, RunStatus
from stagewise.storage.errors import StorageError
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
    worker_ids: frozenset[int] = frozenset()
    """In the operator's directory, the evictions that `store_exclusions` added with this file."""
    history_id: int = 0
    """The `LedgerState.history_id` of the ledger that had these bans."""


def get_exclusions(state: LedgerState) -> Exclusions:
    evicted = {
        invitation_id: state.evictions[worker_id].evidence
        for invitation_id, worker_id in state.get_invitation_workers().items()
        if worker_id in state.evictions
    }
    step = state.committed_step_count
    lost = Evidence(OPERATOR_CHECK, step, step, 0.0, 0.0, "it was evicted before a restore")
    revoked = {
        key: lost if key in state.evicted_invitation_ids else None
        for key in sorted(state.revoked_invitation_ids)
    }
    keys = state.revoked_keys | {state.workers[key].public_key for key in state.evictions}
    return Exclusions(
        state.run_id,
        state.copy_id,
        revoked | evicted,
        evicted_keys=frozenset(keys),
        history_id=state.history_id,
    )


def select_applicable_bans(
    exclusions: Exclusions, state: LedgerState
) -> dict[str, Evidence | None]:
    """Omit each revocation that followed its invitation's use in an earlier history of `state`.

    The invitation only looked unused after a restore. A history's worker IDs start at its ID.
    """
    used_ids = {
        worker.invitation_id
        for worker in state.workers.values()
        if worker.worker_id < exclusions.history_id
    }
    return {
        key: item for key, item in exclusions.invitations.items() if item or key not in used_ids
    }


def describe_omitted_revocations(
    state: LedgerState, invitation_ids: set[str], keys: Set[bytes]
) -> list[str]:
    """Name the workers of `invitation_ids` that neither `state` nor the evicted `keys` exclude."""
    return [
        f"worker {worker.worker_id}, {worker.name!r}, stays enrolled, although its invitation was "
        "revoked after another restore, where it looked unused. If that was meant to ban the "
        f"worker, run `stagewise evict {worker.worker_id}`."
        for worker in state.workers.values()
        if worker.invitation_id in invitation_ids
        and worker.public_key not in keys
        and worker.worker_id not in state.evictions
    ]


def split_invitation_ids(invitation_ids: list[str]) -> list[tuple[str, ...]]:
    """Return groups that each fit into one `Revocation`."""
    starts = range(0, len(invitation_ids), MAX_RECORD_ID_COUNT)
    return [tuple(invitation_ids[start : start + MAX_RECORD_ID_COUNT]) for start in starts]


def merge_invitations(
    invitations: dict[str, Evidence | None], others: dict[str, Evidence | None]
) -> None:
    """Add `others` to `invitations`. An eviction outranks a revocation."""
    for invitation_id, evidence in others.items():
        invitations[invitation_id] = invitations.get(invitation_id) or evidence


def list_missing_revocations(
    state: LedgerState, invitations: dict[str, Evidence | None], keys: set[bytes]
) -> list[Revocation]:
    """Return the records for those of `invitations` and `keys` that no worker of `state` has."""
    unknown_ids = sorted(
        invitations.keys() - state.get_invitation_workers().keys() - state.evicted_invitation_ids
    )
    evicted_ids = [key for key in unknown_ids if invitations[key]]
    revoked_ids = [
        key for key in unknown_ids if not (invitations[key] or key in state.used_invitation_ids)
    ]
    unknown_keys = sorted(keys.difference(state.workers_by_key, state.revoked_keys))
    return [
        *map(Revocation, split_invitation_ids(revoked_ids)),
        *(Revocation(group, is_eviction=True) for group in split_invitation_ids(evicted_ids)),
        *([Revocation((), tuple(unknown_keys))] if unknown_keys else []),
    ]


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
    exclusions, (stored, _) = get_exclusions(state), _read_stored_exclusions(run_directory)
    added = {
        key: item
        for key, item in exclusions.invitations.items()
        if key not in stored.invitations or (item and not stored.invitations[key])
    }
    keys = exclusions.evicted_keys - stored.evicted_keys
    worker_ids = frozenset(state.evictions) - stored.worker_ids
    if added or keys or worker_ids:
        path = run_directory.exclusions_directory / f"{secrets.token_hex(12)}.json"
        write_json(
            path, replace(exclusions, invitations=added, evicted_keys=keys, worker_ids=worker_ids)
        )


def get_status_and_store_bans(run_directory: RunDirectory) -> RunStatus:
    """Keep each reported eviction off the nodes' disks. After an error, the next call does."""
    status = get_run_status(run_directory)
    worker_ids = {worker.worker_id for worker in status.workers if worker.state == "evicted"}
    if worker_ids and run_directory.bundles_directory.exists():
        # The directory may be read-only.
        with contextlib.suppress(DeploymentError, OSError, StorageError):
            if worker_ids - _read_stored_exclusions(run_directory)[0].worker_ids:
                store_exclusions(run_directory, _read_reported_state(run_directory, status))
    return status


def _read_reported_state(run_directory: RunDirectory, status: RunStatus) -> LedgerState:
    """Read the source of `status`. Its confirmed bans are permanent, even if it is outdated."""
    if status.leader_unix_time is not None:
        with contextlib.suppress(NoLeaderError):
            return request_leader_state(run_directory, STATUS_TIMEOUT_SECONDS)
    with open_ledger(run_directory) as ledger:
        return ledger.state


@contextlib.contextmanager
def advise_repetition(run_directory: RunDirectory) -> Iterator[None]:
    """Enclose the request of a ban and `store_exclusions`, since a failure can separate them."""
    try:
        yield
    except RefusalError:
        raise
    except (DeploymentError, OSError, KeyboardInterrupt) as error:
        raise DeploymentError(
            f"{str(error) or 'interrupted.'}\nRepeat the command in any case, to store the ban in "
            f"{run_directory.path}, which `restore` reads."
        ) from error


def store_eviction(run_directory: RunDirectory, worker_id: int) -> LedgerState:
    """Store the ban of a worker that was just evicted, and return the state that has it."""
    state = request_leader_state(run_directory)
    if worker_id not in state.evictions:
        raise DeploymentError("a replaced leader answered.")
    store_exclusions(run_directory, state)
    return state


def repeat_exclusions(run_directory: RunDirectory) -> tuple[int, int]:
    """Apply the stored bans that a restored run lacks. Return (evictions, revocations)."""
    stored, errors = _read_stored_exclusions(run_directory)
    if (
        not (stored.invitations or errors)
        or not (state := request_leader_state(run_directory)).is_restored
    ):
        return 0, 0
    if errors:
        raise DeploymentError(
            f"{'; '.join(errors)}. The restored run may lack its evictions and revocations. "
            "Repeat those, delete the file, and resume again."
        )
    stored, _ = _read_stored_exclusions(run_directory, state)
    invitations, keys = stored.invitations, set(stored.evicted_keys)
    revocations = list_missing_revocations(state, invitations, keys)
    for item in revocations:
        request = RevokeInvitations(item.invitation_ids, item.public_keys, item.is_eviction)
        call_leader(run_directory, request, Done)
    # Read after the revocations, so that no worker joins unnoticed in between.
    decisions = list_missing_evictions(request_leader_state(run_directory), invitations, keys)
    for decision in decisions:
        call_leader(run_directory, EvictWorker(decision.worker_id, decision.evidence.detail), Done)
    return len(decisions), sum(len(item.invitation_ids) for item in revocations)


def list_revocation_warnings(run_directory: RunDirectory, state: LedgerState) -> list[str]:
    """Name each worker of `state` whose stored revocation `repeat_exclusions` omits."""
    if not state.is_restored:
        return []
    stored, _ = _read_stored_exclusions(run_directory)
    applicable, _ = _read_stored_exclusions(run_directory, state)
    omitted_ids = stored.invitations.keys() - applicable.invitations
    return describe_omitted_revocations(state, omitted_ids, stored.evicted_keys)


def _read_stored_exclusions(
    run_directory: RunDirectory, state: LedgerState | None = None
) -> tuple[Exclusions, list[str]]:
    """Return the union of the intact files, and an error for each other one.

    With a `state`, the union has only the bans that apply to it.
    """
    invitations, keys, worker_ids = dict[str, Evidence | None](), set[bytes](), set[int]()
    errors = []
    for path in sorted(run_directory.exclusions_directory.glob("*.json")):
        try:
            exclusions = read_exclusions(path)
            merge_invitations(
                invitations,
                select_applicable_bans(exclusions, state) if state else exclusions.invitations,
            )
            keys.update(exclusions.evicted_keys)
            worker_ids.update(exclusions.worker_ids)
        except DeploymentError as error:
            errors.append(str(error))
    union = Exclusions(
        "", "", invitations, evicted_keys=frozenset(keys), worker_ids=frozenset(worker_ids)
    )
    return union, errors

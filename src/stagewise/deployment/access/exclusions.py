"""The invitations that admit no worker, in a form that outlasts the ledger that banned them.

A restored run does not know a worker that joined after its backup, so bans name invitations
and keys.
"""

import contextlib
import secrets
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import asdict, replace

from stagewise.deployment.access.outdated_credentials import list_credential_warnings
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
from stagewise.protocol.records import (
    OPERATOR_CHECK,
    CarriedEviction,
    Eviction,
    EvictionDecision,
    Evidence,
    Revocation,
    WorkerIdentity,
)
from stagewise.protocol.status import RepeatEviction, RevokeInvitations, RunStatus
from stagewise.storage.errors import StorageError
from stagewise.storage.ledger_state import LedgerState

MAX_RECORD_ID_COUNT = 10_000
MAX_RECORD_EVICTION_COUNT = 100
CONFLICT_ADVICE = (
    "Evict those that you meant to ban, and repeat the command. To keep the others, run "
    "`stagewise resume --keep-revoked-workers`."
)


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
    evictions: tuple[CarriedEviction, ...] = ()
    conflict_ids: frozenset[str] = frozenset()
    """Those of `invitations` that the ledger had as open `revocation_conflicts`."""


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
    conflict_ids = state.get_open_conflicts().keys()
    evictions = [
        CarriedEviction(
            replace(state.workers[key], name=state.get_worker_name(key), draw_key=0),
            item.evidence,
            item.step,
        )
        for key, item in state.evictions.items()
    ]
    return Exclusions(
        state.run_id,
        state.copy_id,
        dict.fromkeys(conflict_ids) | revoked | evicted,
        evicted_keys=frozenset(keys),
        history_id=state.history_id,
        evictions=(*evictions, *state.carried_evictions.values()),
        conflict_ids=frozenset(conflict_ids),
    )


class BanUnion:
    """The bans of several sources, and what the ledger of a restored run lacks of them."""

    def __init__(self, state: LedgerState) -> None:
        """`state` has the enrolments with which a revocation can conflict."""
        self._worker_ids = state.get_invitation_workers()
        self._bound_ids = set(state.bound_invitations)
        self.invitations: dict[str, Evidence | None] = {}
        self.evicted_keys: set[bytes] = set()
        self.evictions: dict[int, CarriedEviction] = {}
        self.conflict_ids: set[str] = set()
        """Invitations that were revoked after their use, because a restore had discarded it."""

    def add_exclusions(self, exclusions: Exclusions) -> None:
        """An eviction outranks a revocation. A history's worker IDs start at its ID."""
        self.evicted_keys.update(exclusions.evicted_keys)
        self.evictions |= {item.worker.worker_id: item for item in exclusions.evictions}
        for key, evidence in exclusions.invitations.items():
            # A worker's ID does not show in which history it used a further invitation.
            is_conflict = key in self._worker_ids and (
                self._worker_ids[key] < exclusions.history_id
                or key in exclusions.conflict_ids
                or key in self._bound_ids
            )
            if is_conflict and not evidence:
                self.conflict_ids.add(key)
            else:
                self.invitations[key] = self.invitations.get(key) or evidence

    def list_missing_records(self, state: LedgerState) -> list[Eviction | Revocation]:
        evictions = (Eviction((decision,)) for decision in self.list_missing_evictions(state))
        return [*evictions, *self.list_missing_revocations(state)]

    def list_missing_revocations(self, state: LedgerState) -> list[Revocation]:
        """Return the records for the bans that no worker of `state` has, and for the conflicts."""
        invitations = self.invitations
        unknown_ids = sorted(
            invitations.keys()
            - state.get_invitation_workers().keys()
            - state.evicted_invitation_ids
        )
        evicted_ids = [key for key in unknown_ids if invitations[key]]
        revoked_ids = [
            key for key in unknown_ids if not (invitations[key] or key in state.used_invitation_ids)
        ]
        unknown_keys = sorted(
            self.evicted_keys.difference(state.workers_by_key, state.revoked_keys)
        )
        listed_keys = {item.worker.public_key for item in state.carried_evictions.values()}
        listed_keys.update(state.workers_by_key)
        # One key has a worker ID in each history in which it enrolled.
        evictions_by_key = {
            item.worker.public_key: item
            for key, item in sorted(self.evictions.items())
            if not (key in state.workers or key in state.carried_evictions)
        }
        evictions = [item for key, item in evictions_by_key.items() if key not in listed_keys]
        conflict_ids = self.conflict_ids - state.revocation_conflicts.keys()
        return [
            *map(Revocation, split_invitation_ids(revoked_ids)),
            *(Revocation(group, is_eviction=True) for group in split_invitation_ids(evicted_ids)),
            *([Revocation((), tuple(unknown_keys))] if unknown_keys else []),
            *(
                Revocation((), evictions=tuple(evictions[start:][:MAX_RECORD_EVICTION_COUNT]))
                for start in range(0, len(evictions), MAX_RECORD_EVICTION_COUNT)
            ),
            *_create_conflict_records(conflict_ids, is_open=True),
        ]

    def list_missing_evictions(self, state: LedgerState) -> list[EvictionDecision]:
        """Return a decision for each banned worker that `state` admits."""
        step, invitations = state.committed_step_count, self.invitations
        revocation = Evidence(OPERATOR_CHECK, step, step, 0.0, 0.0, "its invitation was revoked")
        bans: dict[int, Evidence | None] = {}
        for key, worker_id in state.get_invitation_workers().items():
            if key in invitations:
                bans[worker_id] = bans.get(worker_id) or invitations[key]
        return [
            EvictionDecision(worker.worker_id, bans.get(worker.worker_id) or revocation)
            for worker in state.workers.values()
            if (worker.worker_id in bans or worker.public_key in self.evicted_keys)
            and worker.worker_id not in state.evictions
        ]


def describe_conflicts(workers: Iterable[WorkerIdentity]) -> list[str]:
    return [
        f"the invitation of worker {worker.worker_id}, {worker.name!r}, was revoked after another "
        "restore, where it looked unused. If that was meant to ban the worker, run "
        f"`stagewise evict {worker.worker_id}`."
        for worker in workers
    ]


def _create_conflict_records(invitation_ids: Iterable[str], is_open: bool) -> list[Revocation]:
    groups = split_invitation_ids(sorted(invitation_ids))
    return [Revocation((), conflicts=dict.fromkeys(group, is_open)) for group in groups]


def split_invitation_ids(invitation_ids: list[str]) -> list[tuple[str, ...]]:
    """Return groups that each fit into one `Revocation`."""
    starts = range(0, len(invitation_ids), MAX_RECORD_ID_COUNT)
    return [tuple(invitation_ids[start : start + MAX_RECORD_ID_COUNT]) for start in starts]


def read_exclusions(path: Path) -> Exclusions:
    try:
        return msgspec.json.decode(path.read_bytes(), type=Exclusions)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DeploymentError(f"cannot read {path}: {error}") from error


def store_exclusions(run_directory: RunDirectory, state: LedgerState) -> None:
    """Add the bans of `state` to the operator's directory."""
    exclusions, (stored, _) = get_exclusions(state), _read_stored_exclusions(run_directory)
    bans = BanUnion(LedgerState())
    for item in stored:
        bans.add_exclusions(item)
    added = {
        key: item
        for key, item in exclusions.invitations.items()
        if key not in bans.invitations or (item and not bans.invitations[key])
    }
    keys = exclusions.evicted_keys - bans.evicted_keys
    evictions = {item.worker.worker_id: item for item in exclusions.evictions}
    worker_ids = frozenset(evictions).difference(*(item.worker_ids for item in stored))
    if added or keys or worker_ids:
        content = replace(
            exclusions,
            invitations=added,
            evicted_keys=keys,
            worker_ids=worker_ids,
            evictions=tuple(evictions[key] for key in sorted(worker_ids)),
        )
        write_json(run_directory.exclusions_directory / f"{secrets.token_hex(12)}.json", content)


def get_status_and_store_bans(run_directory: RunDirectory) -> RunStatus:
    """Keep each reported eviction off the nodes' disks. After an error, the next call does."""
    status = get_run_status(run_directory)
    if status.leader_unix_time is not None:  # Otherwise its stall names the coordinators' errors.
        warnings = list_credential_warnings(run_directory, status.leader)
        status = msgspec.structs.replace(status, warnings=(*status.warnings, *warnings))
    worker_ids = {worker.worker_id for worker in status.workers if worker.state == "evicted"}
    if worker_ids and run_directory.bundles_directory.exists():
        # The directory may be read-only.
        with contextlib.suppress(DeploymentError, OSError, StorageError):
            stored, _ = _read_stored_exclusions(run_directory)
            if worker_ids.difference(*(item.worker_ids for item in stored)):
                store_exclusions(run_directory, _read_reported_state(run_directory, status))
    return status


def _read_reported_state(run_directory: RunDirectory, status: RunStatus) -> LedgerState:
    """Read the source of `status`. Its confirmed bans are permanent, even if it is outdated."""
    with contextlib.suppress(NoLeaderError, RefusalError):
        return request_leader_state(run_directory, STATUS_TIMEOUT_SECONDS, status.ledger_length)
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


def store_eviction(run_directory: RunDirectory, worker_id: int) -> WorkerIdentity:
    """Store the ban of a worker that was just evicted, and return the worker."""
    state = request_leader_state(run_directory)
    workers = {item.worker.worker_id: item.worker for item in get_exclusions(state).evictions}
    if worker_id not in workers:
        raise DeploymentError("a replaced leader answered.")
    store_exclusions(run_directory, state)
    return workers[worker_id]


def collect_stored_bans(run_directory: RunDirectory, state: LedgerState) -> BanUnion:
    """Return the bans in the operator's directory, for the restored `state`."""
    stored, errors = _read_stored_exclusions(run_directory)
    if errors:
        raise DeploymentError(
            f"{'; '.join(errors)}. The restored run may lack its evictions and revocations. "
            "Repeat those, delete the file, and repeat this command."
        )
    bans = BanUnion(state)
    for exclusions in stored:
        bans.add_exclusions(exclusions)
    return bans


def repeat_exclusions(
    run_directory: RunDirectory, keeps_revoked_workers: bool = False
) -> tuple[int, int]:
    """Apply the stored bans that a restored run lacks. Return (evictions, revocations).

    Without `keeps_revoked_workers`, raise `DeploymentError` while a revocation conflict is open.
    """
    if not (state := request_leader_state(run_directory)).is_restored:
        return 0, 0
    bans = collect_stored_bans(run_directory, state)
    if revocations := bans.list_missing_revocations(state):
        _request_revocations(run_directory, revocations)
        state = request_leader_state(run_directory)  # A worker may have joined before them.
    if decisions := bans.list_missing_evictions(state):
        for item in decisions:
            request = RepeatEviction(item.worker_id, item.evidence.detail, item.evidence)
            call_leader(run_directory, request, Done)
        state = request_leader_state(run_directory)
    if (workers := state.list_conflicting_workers()) and not keeps_revoked_workers:
        raise DeploymentError("\n".join([*describe_conflicts(workers), CONFLICT_ADVICE]))
    kept_ids = state.get_open_conflicts()
    _request_revocations(run_directory, _create_conflict_records(kept_ids, is_open=False))
    return len(decisions), sum(len(item.invitation_ids) for item in revocations)


def _request_revocations(run_directory: RunDirectory, records: list[Revocation]) -> None:
    for record in records:
        call_leader(run_directory, RevokeInvitations(**asdict(record)), Done)


def _read_stored_exclusions(run_directory: RunDirectory) -> tuple[list[Exclusions], list[str]]:
    """Return the content of the intact files, and an error for each other one."""
    stored, errors = [], []
    for path in sorted(run_directory.exclusions_directory.glob("*.json")):
        try:
            stored.append(read_exclusions(path))
        except DeploymentError as error:
            errors.append(str(error))
    return stored, errors

"""Collects the evictions and revocations after a backup, from whatever remains of the run."""

import asyncio
import contextlib
import os
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from stagewise.config import ClusterConfig
from stagewise.deployment.access.exclusions import (
    BanUnion,
    Exclusions,
    describe_conflicts,
    get_exclusions,
    read_exclusions,
)
from stagewise.deployment.backups.later_phases import LaterPhases
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.ledger.reported_position import (
    HISTORY_FILE_NAME,
    POSITION_FILE_NAME,
    read_position_file,
)
from stagewise.deployment.phases.predecessor import FILE_NAME as PREDECESSOR_FILE_NAME
from stagewise.deployment.phases.successor import FILE_NAME as SUCCESSOR_FILE_NAME
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.records import Evidence, Succession, WorkerIdentity
from stagewise.storage.entry import Entry, parse_entries
from stagewise.storage.errors import StorageError
from stagewise.storage.etcd_log import open_shared_log
from stagewise.storage.files import iterate_entries, read_checkpoint
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.log import MAX_BATCH_COUNT, Log
from stagewise.storage.sqlite_log import DAMAGED_FILE_NAME, LEDGER_FILE_NAME, LedgerFile
from stagewise.transport.identity import Credentials


class SurvivingExclusions(BanUnion):
    """The union of the bans in several sources. A damaged source gives what it can."""

    def __init__(
        self, backup_state: LedgerState, copy_id: str, credentials: Credentials | None = None
    ) -> None:
        """`copy_id` and `credentials` are those of the directory that is restored."""
        super().__init__(backup_state)
        self._state = backup_state
        self._copy_ids = {backup_state.copy_id, copy_id}
        self._copy_id = copy_id
        self._evicted_ids: set[int] = set()
        self._unknown_workers: dict[int, str] = {}
        self._ignored_ids: dict[Path, set[str]] = {}
        self._warnings: list[str] = []
        self._other_runs: list[Exclusions] = []
        self._phases = LaterPhases(backup_state.run_id, copy_id, credentials)
        self._named_runs: dict[str, Path] = {}
        """By run ID, the directory of each other run that the operator has named as a source."""
        self.errors: list[str] = []
        """One for each source that may have bans, and cannot be read."""
        self.last_history_id = 0
        """The highest `LedgerState.history_id` in the sources."""
        self.latest_state = backup_state
        """Of the last ledger of the copy that is restored. Without one, that of the backup."""
        if backup_state.succession:
            self._phases.add_link(backup_state.run_id, backup_state.succession.run_id)

    def list_warnings(self) -> list[str]:
        known_ids = self.invitations.keys() | get_exclusions(self._state).invitations
        ignored = [
            f"{directory} has further evictions or revocations, of a restored copy. Unless that "
            "was a trial, restore again with --evictions-from, or repeat them."
            for directory, invitation_ids in self._ignored_ids.items()
            if invitation_ids - known_ids
        ]
        return (
            self.errors
            + self._warnings
            + ignored
            + describe_conflicts(self._list_conflicting_workers())
            + [
                f"worker {worker_id}, {name!r}, joined after the backup and was evicted. Its "
                "invitation is unknown, so revoke it, or evict the worker if it rejoins."
                for worker_id, name in self._unknown_workers.items()
                if worker_id not in self._evicted_ids
            ]
        )

    def _list_conflicting_workers(self) -> list[WorkerIdentity]:
        state = self._state
        excluded_ids = {
            *state.evictions,
            *(i.worker_id for i in self.list_missing_evictions(state)),
        }
        conflict_ids = self.conflict_ids.union(state.revocation_conflicts)
        worker_ids = {item for key, item in self._worker_ids.items() if key in conflict_ids}
        return [state.workers[key] for key in sorted(worker_ids - excluded_ids)]

    def read_directory(self, directory: Path, accepts_copies: bool = False) -> None:
        """Read the ledgers, stored bans and event logs at any depth below `directory`.

        Unless `accepts_copies`, those of a trial in another directory are ignored.
        """
        files = list(self._iterate_files(directory))
        ledger_names = LEDGER_FILE_NAME, DAMAGED_FILE_NAME
        found = [self._read_ledger(path) for path in files if path.name in ledger_names]
        for path in (path for path in files if path.match("exclusions/*.json")):
            with self.report_error(path):
                found.append(read_exclusions(path))
        for path in (
            path for path in files if path.name in (POSITION_FILE_NAME, HISTORY_FILE_NAME)
        ):
            if position := read_position_file(path, self._state.run_id):
                self.last_history_id = max(self.last_history_id, position.history_id)
        for log_directory in {path.parent for path in files if path.match("events.jsonl*")}:
            with self.report_error(log_directory):
                found.append(self._read_event_logs(log_directory))
        for path in (path for path in files if path.name == SUCCESSOR_FILE_NAME):
            with self.report_error(path):
                self._phases.read_successor(RunDirectory(path.parent))
        for path in (path for path in files if path.name == PREDECESSOR_FILE_NAME):
            with self.report_error(path):
                self._phases.read_predecessor(RunDirectory(path.parent))
        for owner in {path.parents[2] for path in files if path.match("credentials/*/*")}:
            self._phases.read_credentials(RunDirectory(owner))
        for item in found:
            if item.run_id != self._state.run_id:
                if accepts_copies or item.copy_id in ("", *self._copy_ids):
                    self._other_runs.append(item)
                if accepts_copies and item.run_id:
                    self._named_runs[item.run_id] = directory
            elif accepts_copies or item.copy_id in self._copy_ids:
                self.add_exclusions(item)
            else:
                self._ignored_ids.setdefault(directory, set()).update(item.invitations)

    def list_phase_ids(self) -> set[str]:
        """Return the ID of the run, and of each later phase that a source has named so far."""
        return self._phases.list_phase_ids(self._state.run_id)

    def add_later_phases(self) -> None:
        """Add the bans of the later phases. Call it after all sources have been read."""
        phase_ids = self.list_phase_ids()
        later_runs = (item for item in self._other_runs if item.run_id in phase_ids)
        for item in (*self._phases.list_inherited_exclusions(), *later_runs):
            self.add_exclusions(item)
        known_ids = self.invitations.keys() | get_exclusions(self._state).invitations
        lacking_ids = {
            item.run_id
            for item in self._other_runs
            for invitation_id, evidence in item.invitations.items()
            if evidence and invitation_id not in known_ids
        }
        for run_id in sorted(self._named_runs.keys() - phase_ids):
            (self.errors if run_id in lacking_ids else self._warnings).append(
                f"{self._named_runs[run_id]} has files of run {run_id}, which no source shows to "
                "be a later phase of this run, so its bans are not used. If it is one, also pass "
                "its directory of `stagewise init` as --evictions-from."
            )

    def find_succession(self, verifiers: tuple[str, ...]) -> Succession | None:
        """Return the end of the run that is restored. `verifiers` stand in for unknown ones."""
        is_same_copy = self.latest_state.copy_id == self._copy_id  # A trial has not ended.
        recorded = self.latest_state.succession if is_same_copy else None
        succession = self._phases.find_recorded_succession(recorded)
        if is_same_copy or not self._copy_id:  # The original can get the backup of its trial.
            started_ids = {item.run_id for item in self._other_runs}
            succession = self._phases.infer_succession(succession, started_ids)
        return succession and replace(succession, verifiers=succession.verifiers or verifiers)

    def read_etcd(self, cluster: ClusterConfig, external_id: str) -> None:
        state = LedgerState()

        async def read_log(log: Log) -> None:
            try:
                while batch := await log.read(state.length, MAX_BATCH_COUNT):
                    _apply_entries(state, parse_entries(state.length, batch))
            finally:
                await log.close()

        with self.report_error("etcd"):
            if log := open_shared_log(cluster, external_id):
                asyncio.run(read_log(log))
        self.add_exclusions(self._get_exclusions(state))

    def _get_exclusions(self, state: LedgerState) -> Exclusions:
        if state.succession:
            self._phases.add_link(state.run_id, state.succession.run_id)
        if state.run_id == self._state.run_id:
            self._evicted_ids.update(state.evictions)
            self.last_history_id = max(self.last_history_id, state.history_id)
            if state.copy_id == self._copy_id:
                self.latest_state = max(self.latest_state, state, key=self._rank_state)
        return get_exclusions(state)

    def _rank_state(self, state: LedgerState) -> tuple[bool, int, int]:
        """The epochs of a restored run exceed those of each earlier history of the same copy."""
        return state.copy_id == self._copy_id, state.epoch, state.length

    def _read_ledger(self, path: Path) -> Exclusions:
        """Entries beyond the confirmed length count, because a node learns that length late."""
        state = LedgerState()
        with contextlib.closing(LedgerFile(path.parent, True, path.name)) as file:
            with contextlib.suppress(OSError, StorageError):
                state = read_checkpoint(file)
            with self.report_error(path):
                _apply_entries(state, iterate_entries(file, state.length, file.get_length()))
        return self._get_exclusions(state)

    def _read_event_logs(self, directory: Path) -> Exclusions:
        """Events omit invitations, so they identify only the workers that the backup has."""
        run_id, copy_id = self._identify_first_events(directory)
        names = {worker.worker_id: worker.name for worker in self._state.workers.values()}
        invitations: dict[str, Evidence | None] = {}
        damaged_lines = []
        for event in _iterate_events(directory):
            match event:
                case {"damaged_line": location} if run_id in (None, self._state.run_id):
                    damaged_lines.append(location)
                case {"event": "genesis"}:
                    run_id = event.get("run_id")
                case {"event": "eviction", "worker_id": worker_id} if run_id is None:
                    self._warnings.append(
                        f"{directory} has the eviction of worker {worker_id}, and does not name "
                        "its run. If it is of this one, repeat the eviction."
                    )
                case _ if run_id != self._state.run_id:
                    pass
                case {"event": "restore"}:
                    copy_id = event.get("copy_id", "")
                case {"event": "enrolment", "worker_id": worker_id, "name": name}:
                    names[worker_id] = name
                case {"event": "eviction", "worker_id": worker_id, "evidence": evidence}:
                    worker = self._state.workers.get(worker_id)
                    evidence = msgspec.convert(evidence, Evidence)
                    if worker_id not in self._state.evictions and self._is_of_lost_history(
                        evidence
                    ):
                        worker = None
                    if worker and worker.name == names[worker_id]:
                        invitations[worker.invitation_id] = evidence
                    else:
                        self._unknown_workers[worker_id] = names.get(worker_id, "")
        if damaged_lines:
            self.errors.append(f"{damaged_lines[0]} is damaged, and may have been an eviction")
        return Exclusions(self._state.run_id, copy_id, invitations)

    def _is_of_lost_history(self, evidence: Evidence) -> bool:
        """Release 0.4.0 reused the worker IDs of a lost history."""
        if not (self._state.is_restored and self._state.recent_steps and evidence.unix_time):
            return False
        return evidence.unix_time < self._state.recent_steps[-1].unix_time

    def _identify_first_events(self, directory: Path) -> tuple[str | None, str]:
        """Return the run ID, if it is known, and the copy ID. Rotation deletes their events."""
        commit_times = {step.unix_time for step in self._state.recent_steps}
        run_id = None
        for event in _iterate_events(directory):
            if event.get("event") == "genesis":  # Any earlier events are of an earlier run.
                return "", self._state.copy_id
            if event.get("event") == "commit" and event.get("unix_time") in commit_times:
                run_id = self._state.run_id
        with contextlib.suppress(DeploymentError):
            owner = RunDirectory(directory.absolute().parent.parent)
            return owner.load_any_credentials().run_id, owner.read_copy_id()
        return run_id, self._state.copy_id

    def _iterate_files(self, directory: Path) -> Iterator[Path]:
        """Follow symbolic links, because `nodes/` is often one, but enter no directory twice."""

        def report_unreadable(error: OSError) -> None:
            is_absent = isinstance(error, FileNotFoundError | NotADirectoryError)
            # Only root can list the `lost+found` of a mount point.
            if not is_absent and Path(error.filename).name != "lost+found":
                with self.report_error(error.filename):
                    raise error

        visited = set()
        walk = os.walk(directory, onerror=report_unreadable, followlinks=True)
        for parent, subdirectories, names in walk:
            if (resolved := os.path.realpath(parent)) in visited:
                subdirectories.clear()
            else:
                visited.add(resolved)
                yield from (Path(parent, name) for name in names)

    @contextlib.contextmanager
    def report_error(self, source: object) -> Iterator[None]:
        try:
            yield
        except (DeploymentError, OSError, StorageError, msgspec.ValidationError) as error:
            self.errors.append(f"{source} may have further evictions or revocations: {error}")


def _apply_entries(state: LedgerState, entries: Iterable[Entry]) -> None:
    for entry in entries:
        state.apply(entry.decode_record(), entry.hash)


def _iterate_events(directory: Path) -> Iterator[dict[str, Any]]:
    """Yield the events, oldest first. Rotation gives older files higher suffixes.

    A crash can leave the last line incomplete. Any other invalid one gives a `damaged_line`.
    """
    for path in sorted(directory.glob("events.jsonl*"), reverse=True):
        with path.open("rb") as file:
            for number, line in enumerate(file, 1):
                try:
                    yield msgspec.json.decode(line, type=dict[str, Any])
                except (msgspec.DecodeError, UnicodeDecodeError):
                    if line.strip() and line.endswith(b"\n"):
                        yield {"damaged_line": f"{path}, line {number},"}

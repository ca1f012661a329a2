"""Replays the longest copy of the ledger from its first record, and compares the other copies.

The replay checks the hash chain and every rule of `LedgerState`, so a forged record is found even
if all copies were hashed again. A copy with the same bytes needs no replay of its own.
"""

import asyncio
from collections import deque
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass, field
from itertools import zip_longest
from pathlib import Path

import msgspec

from stagewise.audit.report import AuditReport
from stagewise.config import MAX_STEPS_IN_FLIGHT, ClusterConfig
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.records import Commit, Rollback
from stagewise.storage.entry import Entry, check_link, decode_checked, parse_entries
from stagewise.storage.errors import LogDamagedError, RecordError
from stagewise.storage.etcd_log import EtcdLog
from stagewise.storage.files import iterate_entries, read_checkpoint, read_confirmed_length
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.log import MAX_BATCH_COUNT
from stagewise.storage.mirror import PROMISE_KEY, Promise
from stagewise.storage.sqlite_log import LedgerFile

MAX_EXPECTED_LAG = 2
"""The records by which a healthy copy can appear to trail the longest one."""


@dataclass(frozen=True)
class CommittedStep:
    """A commit, with the part of the preceding state that its routes must match."""

    commit: Commit
    planned_samples: list[int]
    replica_hashes: tuple[str, ...]


@dataclass
class Replay:
    """The result of a replay."""

    state: LedgerState = field(default_factory=LedgerState)
    steps: deque[CommittedStep] = field(default_factory=deque)
    """The steps whose routes are retained."""
    replica_hashes: dict[int, tuple[str, ...]] = field(default_factory=dict)
    """By version, for those on which the next commit can have been computed."""

    def apply_entry(self, entry: Entry) -> None:
        """Raise `LogDamagedError` if `entry` cannot follow the entries so far."""
        state, record, step = self.state, entry.decode_record(), None
        check_link(state.head_hash, entry)
        if isinstance(record, Commit):
            hashes = tuple(stage.replica_hash if stage else "" for stage in state.stages)
            self.replica_hashes[state.committed_step_count] = hashes
            self.replica_hashes.pop(state.committed_step_count - MAX_STEPS_IN_FLIGHT, None)
            hashes = self.replica_hashes.get(record.weight_version, ())
            step = CommittedStep(record, state.list_planned_samples(record), hashes)
        try:
            state.apply(record, entry.hash)
        except RecordError as error:
            description = f"entry {entry.index} ({type(record).__name__})"
            raise LogDamagedError(f"{description} is invalid: {error}") from None
        if entry.epoch != state.epoch:
            raise LogDamagedError(f"entry {entry.index} has the stale epoch {entry.epoch}")
        if isinstance(record, Rollback):
            while len(self.steps) > len(state.routes):
                self.steps.pop()
        if step is not None:
            self.steps.append(step)
            while len(self.steps) > len(state.routes):
                self.steps.popleft()


@dataclass(frozen=True)
class _Copy:
    file: LedgerFile
    checkpoint: LedgerState
    confirmed_length: int

    @property
    def name(self) -> str:
        return self.file.path.parent.name


def audit_ledger(
    run_directory: RunDirectory,
    directories: Sequence[Path],
    cluster: ClusterConfig,
    report: AuditReport,
) -> Replay | None:
    """Return the replay of the longest valid copy, or None if no copy is valid."""
    with ExitStack() as stack:
        files = [stack.enter_context(closing(LedgerFile(path, True))) for path in directories]
        copies = [copy for file in files if (copy := _open_copy(file, report))]
        copies.sort(key=lambda copy: -copy.confirmed_length)
        executor = stack.enter_context(ThreadPoolExecutor())
        while copies:
            reference = copies.pop(0)
            differences = [executor.submit(_find_difference, copy, reference) for copy in copies]
            if (replay := _replay_copy(reference, copies, report)) is not None:
                break
        else:
            return None
        for copy, difference in zip(copies, differences, strict=True):
            _report_difference(copy, reference, difference, report)
            if (lag := reference.confirmed_length - copy.confirmed_length) > MAX_EXPECTED_LAG:
                report.warnings.append(f"the ledger of {copy.name} is {lag} records behind")
        report.checks.append(
            f"ledger: {replay.state.length} records in {len(copies) + 1} copies; "
            f"{replay.state.committed_step_count} committed steps, "
            f"{len(replay.state.evictions)} evictions"
        )
        if cluster.etcd_endpoints:
            external_id = run_directory.read_external_id(replay.state.run_id)
            asyncio.run(_compare_etcd(EtcdLog(cluster, external_id), reference, report))
    return replay


def _open_copy(file: LedgerFile, report: AuditReport) -> _Copy | None:
    name = file.path.parent.name
    try:
        # In this order, the checkpoint of a running node is within its confirmed length.
        copy = _Copy(file, read_checkpoint(file), read_confirmed_length(file))
        if copy.confirmed_length == 0:
            report.warnings.append(f"{name} has no copy of the ledger")
            return None
        if copy.checkpoint.length > copy.confirmed_length:
            raise LogDamagedError("the state checkpoint is ahead of the confirmed entries")
        if (promise := file.read_metadata(PROMISE_KEY)) is not None:
            decode_checked(promise, Promise, "the epoch promise")
        parse_entries(copy.confirmed_length, file.read(copy.confirmed_length, MAX_BATCH_COUNT))
    except LogDamagedError as error:
        report.violations.append(f"ledger of {name}: {error}")
        return None
    return copy


def _replay_copy(copy: _Copy, others: Sequence[_Copy], report: AuditReport) -> Replay | None:
    """Replay `copy`, and check its state checkpoint and those of `others` on the way."""
    replay = Replay()
    copies_by_length: dict[int, list[_Copy]] = {}
    for other in (copy, *others):
        copies_by_length.setdefault(other.checkpoint.length, []).append(other)
    try:
        for entry in iterate_entries(copy.file, 0, copy.confirmed_length):
            replay.apply_entry(entry)
            for other in copies_by_length.get(replay.state.length, ()):
                if not _are_states_equal(other.checkpoint, replay.state):
                    report.violations.append(
                        f"ledger of {other.name}: the state checkpoint differs from a replay of "
                        f"the first {replay.state.length} records of {copy.name}"
                    )
    except LogDamagedError as error:
        report.violations.append(f"ledger of {copy.name}: {error}")
        return None
    return replay


def _are_states_equal(first: LedgerState, second: LedgerState) -> bool:
    # A NaN is unequal to itself, and equal sets can differ in their encoding.
    pairs = zip(msgspec.structs.astuple(first), msgspec.structs.astuple(second), strict=True)
    return all(a == b or msgspec.msgpack.encode(a) == msgspec.msgpack.encode(b) for a, b in pairs)


def _find_difference(copy: _Copy, reference: _Copy) -> int | None:
    """Runs in a thread, and so opens its own connection."""
    with closing(LedgerFile(copy.file.path.parent, is_read_only=True)) as file:
        return file.find_difference(reference.file.path, copy.confirmed_length)


def _report_difference(
    copy: _Copy, reference: _Copy, difference: Future[int | None], report: AuditReport
) -> None:
    try:
        index = difference.result()
    except LogDamagedError as error:
        report.violations.append(f"ledger of {copy.name}: {error}")
        return
    # The replay names the exact fault, unless the copy is a different but valid history.
    if index is not None and _replay_copy(copy, [], report) is not None:
        report.violations.append(_describe_difference(reference.name, copy.name, index))


def _describe_difference(first_name: str, second_name: str, index: int) -> str:
    return f"the ledgers of {first_name} and {second_name} differ at confirmed entry {index}"


async def _compare_etcd(log: EtcdLog, reference: _Copy, report: AuditReport) -> None:
    try:
        length = min(await log.get_length(), reference.confirmed_length)
        for start in range(0, length, MAX_BATCH_COUNT):
            count = min(MAX_BATCH_COUNT, length - start)
            pairs = zip_longest(await log.read(start, count), reference.file.read(start, count))
            for index, (actual, expected) in enumerate(pairs, start):
                if actual != expected:
                    report.violations.append(_describe_difference(reference.name, "etcd", index))
                    return
    except ConnectionError as error:
        report.warnings.append(f"the ledger in etcd is not checked: {error}")
        return
    finally:
        await log.close()
    report.checks.append(f"etcd: {length} records")
    if length < reference.confirmed_length:
        report.warnings.append(f"etcd has only {length} of {reference.confirmed_length} records")

"""The checker's own reading of a ledger. It shares no code with `LedgerState` or the audit."""

import math
from collections.abc import Iterable
from dataclasses import dataclass

from stagewise.protocol.records import (
    Assignment,
    AttemptId,
    Commit,
    Enrolment,
    Epoch,
    Eviction,
    Evidence,
    Placement,
    Rebalance,
    Record,
    Refusal,
    Rollback,
    Settings,
    WorkerIdentity,
)


@dataclass(frozen=True)
class CommittedStep:
    """A commit, and what the records before it had established."""

    commit: Commit
    samples: dict[int, int]
    """The sample ID of each committed microbatch, by microbatch index."""
    placements: tuple[Placement, ...]
    evicted_worker_ids: frozenset[int]
    enrolled_count: int


class Timeline:
    """Follows the records in ledger order."""

    def __init__(self, records: Iterable[Record] = ()) -> None:
        self.records: list[Record] = []
        self.epoch = 0
        self.leader: str | None = None
        self.attempt_count = 0
        self.epoch_ends: dict[int, int] = {}
        """By past epoch, the count of ended attempts when the next one began."""
        self.steps: list[CommittedStep] = []
        """By step number. A rollback removes steps."""
        self.all_steps: list[CommittedStep] = []
        """In ledger order, including the removed ones."""
        self.identities: list[WorkerIdentity] = []
        self.evictions: dict[int, tuple[int, Evidence]] = {}
        """By worker ID, the count of ended attempts and the evidence."""
        self.detector_hashes: list[dict[int, str]] = [{}]
        """By the count of ended attempts, the hash of each stage's stored detector state."""
        self.depths: list[tuple[int, int, int]] = []
        """For each `Settings`: its epoch, the count of ended attempts and the steps in flight."""
        self.changes: set[tuple[str, int, int]] = set()
        """The `Settings` and `Rollback` records, with the fields of `ChangeConfirmed`."""
        self._discarded_branches: list[tuple[int, list[CommittedStep]]] = []
        """For each rollback, the count of ended attempts and `steps` before it."""
        self._stages: dict[str, list[tuple[tuple[int, int], int]]] = {}
        """By invitation ID, each stage of the worker, with its first epoch and attempt number."""
        self._placements: tuple[Placement, ...] = ()
        for record in records:
            self.add_record(record)

    def add_record(self, record: Record) -> None:
        self.records.append(record)
        match record:
            case Epoch():
                self.epoch_ends[self.epoch] = self.attempt_count
                self.epoch, self.leader = record.epoch, record.coordinator
            case Settings():
                depth = record.values["training.max_steps_in_flight"]
                self.depths.append((self.epoch, self.attempt_count, depth))
                revision = record.values["training.settings_revision"]
                self.changes.add(("settings", revision, len(self.steps)))
            case Assignment():
                self._placements = record.placements
            case Enrolment():
                self.identities += record.workers
                for worker in record.workers:
                    self._stages[worker.invitation_id] = [((0, 0), worker.stage_index)]
            case Rebalance():
                names = {item.worker_id: item.invitation_id for item in self.identities}
                for move in record.moves:
                    start = (self.epoch, self.attempt_count)
                    self._stages[names[move.worker_id]].append((start, move.stage_index))
            case Eviction():
                for item in record.decisions:
                    self.evictions.setdefault(item.worker_id, (self.attempt_count, item.evidence))
            case Refusal():
                self._end_attempt(record.detectors)
            case Rollback():
                self.changes.add(("rollback", record.step_count, len(self.steps)))
                self._discarded_branches.append((self.attempt_count, self.steps))
                self.steps = self.steps[: record.step_count]
            case Commit():
                self._add_commit(record)

    def find_stage(self, name: str, attempt: AttemptId | None = None) -> int | None:
        """Return the stage of the worker with invitation ID `name` in `attempt`. Default: now."""
        stages = [
            stage_index
            for start, stage_index in self._stages.get(name, ())
            if attempt is None or start <= (attempt.epoch, attempt.number)
        ]
        return stages[-1] if stages else None

    def list_stages(self, name: str) -> list[int]:
        return [stage_index for _, stage_index in self._stages[name]]

    def select_branches(self, attempt_count: int | None = None) -> list[list[CommittedStep]]:
        """Return the versions of `steps` that were current at `attempt_count`. Default: all."""
        branches, start = [], 0.0
        for stop, steps in [*self._discarded_branches, (math.inf, self.steps)]:
            if attempt_count is None or start <= attempt_count <= stop:
                branches.append(steps)
            start = stop
        return branches

    def _add_commit(self, commit: Commit) -> None:
        planned = [sample_id for bounds in commit.sample_ranges for sample_id in range(*bounds)]
        samples = {
            index: sample_id
            for index, sample_id in enumerate(planned)
            if sample_id not in commit.requeued and sample_id not in commit.dropped
        }
        step = CommittedStep(
            commit, samples, self._placements, frozenset(self.evictions), len(self.identities)
        )
        self.steps.append(step)
        self.all_steps.append(step)
        self._end_attempt(stage.detector for stage in commit.stages)

    def _end_attempt(self, blob_ids: Iterable[str | None]) -> None:
        hashes = {index: item.partition("-")[2] for index, item in enumerate(blob_ids) if item}
        self.detector_hashes.append(self.detector_hashes[-1] | hashes)
        self.attempt_count += 1

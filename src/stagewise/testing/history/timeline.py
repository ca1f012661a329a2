"""The checker's own reading of a ledger. It shares no code with `LedgerState` or the audit."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field

from stagewise.protocol.records import (
    Assignment,
    Commit,
    Enrolment,
    Epoch,
    Eviction,
    Evidence,
    Placement,
    Record,
    Refusal,
    Rollback,
    WorkerIdentity,
)


@dataclass(frozen=True)
class CommittedStep:
    """A commit, and what the records before it had established."""

    commit: Commit
    samples: dict[int, int]
    """The sample ID of each committed microbatch, by microbatch index."""
    epoch: int
    placements: tuple[Placement, ...]
    evicted_worker_ids: frozenset[int]


@dataclass
class Timeline:
    """Built by `create_timeline`."""

    steps: list[CommittedStep] = field(default_factory=list)
    """By step number. A rollback removes steps."""
    all_steps: list[CommittedStep] = field(default_factory=list)
    """In ledger order, including the removed ones."""
    discarded_branches: list[tuple[int, list[CommittedStep]]] = field(default_factory=list)
    """For each rollback, the count of ended attempts and `steps` before it."""
    identities: list[WorkerIdentity] = field(default_factory=list)
    evictions: dict[int, tuple[int, Evidence]] = field(default_factory=dict)
    """By worker ID, the number of the attempt that was open or next, and the evidence."""
    detector_hashes: list[dict[int, str]] = field(default_factory=lambda: [{}])
    """By the count of ended attempts, the hash of each stage's stored detector state."""

    def select_branches(self, attempt_count: int | None = None) -> list[list[CommittedStep]]:
        """Return the versions of `steps` that were current at `attempt_count`. Default: all."""
        branches, start = [], 0.0
        for stop, steps in [*self.discarded_branches, (math.inf, self.steps)]:
            if attempt_count is None or start <= attempt_count <= stop:
                branches.append(steps)
            start = stop
        return branches


def create_timeline(records: Iterable[Record]) -> Timeline:
    timeline, epoch, next_sample_id = Timeline(), 0, 0
    placements: tuple[Placement, ...] = ()
    retry_queue: list[int] = []
    cursors = {0: (next_sample_id, retry_queue)}
    for record in records:
        match record:
            case Epoch():
                epoch = record.epoch
            case Assignment():
                placements = record.placements
            case Enrolment():
                timeline.identities += record.workers
            case Eviction():
                attempt_number = len(timeline.detector_hashes) - 1
                for conviction in record.convictions:
                    eviction = (attempt_number, conviction.evidence)
                    timeline.evictions.setdefault(conviction.worker_id, eviction)
            case Refusal():
                _end_attempt(timeline, record.detectors)
            case Rollback():
                attempt_count = len(timeline.detector_hashes) - 1
                timeline.discarded_branches.append((attempt_count, timeline.steps))
                timeline.steps = timeline.steps[: record.step_count]
                next_sample_id, retry_queue = cursors[record.step_count]
            case Commit():
                planned = retry_queue[: record.planned_count]
                fresh = range(next_sample_id, next_sample_id + record.planned_count - len(planned))
                samples = {
                    index: sample_id
                    for index, sample_id in enumerate([*planned, *fresh])
                    if sample_id not in record.requeued and sample_id not in record.dropped
                }
                retry_queue = retry_queue[len(planned) :] + sorted(record.requeued)
                next_sample_id = fresh.stop
                evicted = frozenset(timeline.evictions)
                timeline.steps.append(CommittedStep(record, samples, epoch, placements, evicted))
                timeline.all_steps.append(timeline.steps[-1])
                cursors[len(timeline.steps)] = (next_sample_id, retry_queue)
                _end_attempt(timeline, [stage.detector for stage in record.stages])
    return timeline


def _end_attempt(timeline: Timeline, blob_ids: Iterable[str | None]) -> None:
    hashes = {index: blob_id.partition("-")[2] for index, blob_id in enumerate(blob_ids) if blob_id}
    timeline.detector_hashes.append(timeline.detector_hashes[-1] | hashes)

"""The measurements of a run, from its ledger records and from the attackers' own accounts."""

import collections
import math

import msgspec

from stagewise.detection.worker_record import decode_record
from stagewise.protocol.records import Commit, Evidence, Record, Refusal, Strikes
from stagewise.storage.ledger_state import LedgerState
from stagewise.testing.harness.workload import SampleKind, Workload


class WorkerRecord(msgspec.Struct):
    """What one identity did, and what the run did to it."""

    name: str
    stage_index: int
    attack: str | None = None
    first_attack_step: int | None = None
    first_attack_attempt: int | None = None
    evicted_step: int | None = None
    evicted_attempt: int | None = None
    evidence: Evidence | None = None
    false_strike: str | None = None
    """The reason for a strike that it got before it had altered any value."""
    committed_step_count: int = 0
    corrupted_microbatch_count: int = 0
    """Committed microbatches in which the worker altered an operand or a hand-off."""
    corrupted_upload_count: int = 0
    """Committed weight gradients that the worker altered."""

    @property
    def attempts_to_evict(self) -> int | None:
        """Counts the attempt of the first attack, the attempt of the eviction and refusals."""
        if self.evicted_attempt is None or self.first_attack_attempt is None:
            return None
        return max(self.evicted_attempt - self.first_attack_attempt, 0) + 1

    @property
    def is_false_eviction(self) -> bool:
        """An attacker that has not yet altered anything counts as honest."""
        return self.evicted_attempt is not None and self.first_attack_attempt is None


class RunTotals:
    """Counters over the ledger records so far."""

    def __init__(self, workload: Workload) -> None:
        self.state = LedgerState()
        self.losses: list[float] = []
        self.planned_count = 0
        """The microbatches of all committed attempts."""
        self.flagged_count = 0
        """The part of `planned_count` that used a retry: flagged, but at no evicted worker."""
        self.committed_by_kind: collections.Counter[str] = collections.Counter()
        self.dropped_by_kind: collections.Counter[str] = collections.Counter()
        """Samples that used up their retries, by `SampleKind`."""
        self.refusal_causes: collections.Counter[str] = collections.Counter()
        self.consecutive_refusal_count = 0
        self.max_consecutive_refusal_count = 0
        self.strike_counts: collections.Counter[int] = collections.Counter()
        """By the worker's number of unexpired strikes, with the new one."""
        self.last_sample_ids: list[int] = []
        """By microbatch index, the samples that the last committed attempt planned."""
        self._workload = workload

    @property
    def step_count(self) -> int:
        return self.state.committed_step_count

    @property
    def attempt_count(self) -> int:
        return self.state.attempt_count

    @property
    def flag_rate(self) -> float:
        return self.flagged_count / max(self.planned_count, 1)

    def add_record(self, record: Record) -> None:
        if isinstance(record, Commit):
            self._count_samples(record)
            self.losses.append(math.nan if record.loss is None else record.loss)
            self.consecutive_refusal_count = 0
        elif isinstance(record, Refusal):
            self.refusal_causes[f"stage {record.stage_index}: {record.cause}"] += 1
            self.consecutive_refusal_count += 1
            self.max_consecutive_refusal_count = max(
                self.max_consecutive_refusal_count, self.consecutive_refusal_count
            )
        elif isinstance(record, Strikes):
            for data in record.records.values():
                if (evidence := decode_record(data).evidence) is not None:
                    self.strike_counts[round(evidence.score)] += 1
        self.state.apply(record)

    def create_summary(self) -> dict[str, object]:
        return {
            "step_count": self.step_count,
            "attempt_count": self.attempt_count,
            "max_consecutive_refusal_count": self.max_consecutive_refusal_count,
            "refusal_causes": dict(self.refusal_causes.most_common(3)),
            "strike_counts": self.strike_counts,
            "identity_count": len(self.state.workers),
            "planned_count": self.planned_count,
            "flagged_count": self.flagged_count,
            "audited_count": sum(self.state.audited_microbatch_counts.values()),
            "committed_by_kind": self.committed_by_kind,
            "dropped_by_kind": self.dropped_by_kind,
            "last_losses": self.losses[-3:],
        }

    def _count_samples(self, commit: Commit) -> None:
        self.planned_count += commit.planned_count
        self.last_sample_ids = sample_ids = self.state.list_planned_samples(commit)
        for sample_id, kind in zip(sample_ids, self._workload.get_kinds(sample_ids), strict=True):
            if sample_id in commit.requeued:
                retry_count = self.state.retry_counts.get(sample_id, 0)
                self.flagged_count += commit.requeued[sample_id] > retry_count
            elif sample_id in commit.dropped:
                self.flagged_count += 1
                self.dropped_by_kind[SampleKind(kind).name.lower()] += 1
            else:
                self.committed_by_kind[SampleKind(kind).name.lower()] += 1

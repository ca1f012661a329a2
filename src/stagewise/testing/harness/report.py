"""The measurements of a harness run."""

import collections

import msgspec

from stagewise.protocol.records import Evidence


class WorkerRecord(msgspec.Struct):
    """What one identity did, and what the detector did to it."""

    worker_id: int
    stage_index: int
    attack: str | None = None
    first_attack_step: int | None = None
    first_attack_attempt: int | None = None
    evicted_step: int | None = None
    evicted_attempt: int | None = None
    evidence: Evidence | None = None
    committed_count: int = 0
    second_opinion_count: int = 0
    corrupted_microbatch_count: int = 0
    """Committed microbatches in which the worker altered an operand or a hand-off."""
    corrupted_upload_count: int = 0
    """Committed weight gradients that the worker altered."""

    @property
    def attempts_to_evict(self) -> int | None:
        """Counts the attempt of the first attack, the attempt of the eviction and refusals."""
        if self.evicted_attempt is None or self.first_attack_attempt is None:
            return None
        return self.evicted_attempt - self.first_attack_attempt + 1

    @property
    def is_false_eviction(self) -> bool:
        """An attacker that has not yet altered anything counts as honest."""
        return self.evicted_attempt is not None and self.first_attack_attempt is None


class RunTotals(msgspec.Struct):
    """Counters over all attempts so far."""

    step_count: int = 0
    attempt_count: int = 0
    eviction_count: int = 0
    losses: list[float] = []
    clean_route_count: int = 0
    """Planned microbatches that no attacker processed before they were flagged or admitted."""
    false_flags: collections.Counter[str] = msgspec.field(default_factory=collections.Counter)
    """The flags among `clean_route_count`, by `PHASE/STAGE`."""
    committed_by_kind: collections.Counter[str] = msgspec.field(default_factory=collections.Counter)
    dropped_by_kind: collections.Counter[str] = msgspec.field(default_factory=collections.Counter)
    """Samples that used up their retries, by `SampleKind`."""
    peak_evidence: dict[str, float] = {}
    """By check, the highest ratio of an honest worker's score to the eviction threshold."""

    @property
    def false_flag_rate(self) -> float:
        return self.false_flags.total() / max(self.clean_route_count, 1)

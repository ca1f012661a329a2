"""Holds a stage's detector state, and folds the results of its attempts into it. No I/O.

Each attempt evaluates its results with its own immutable `Inspector`, so several can be open.
"""

import statistics
from collections.abc import Container, Sequence

import msgspec
from torch import Tensor

from stagewise.config import RunConfig
from stagewise.detection import eviction_policy
from stagewise.detection.eviction_policy import WorkerRecord
from stagewise.detection.hand_offs.inspector import Inspector
from stagewise.detection.hand_offs.observation import Observation
from stagewise.detection.state import DetectorState, decode_state, encode_state
from stagewise.detection.violators import Violators
from stagewise.model.layout import StageLayout
from stagewise.protocol.records import AttemptId, EvictionDecision, Evidence

_EMPTY_RECORD = WorkerRecord()


class StageDetector:
    """The baselines of one stage, and the record of each of its workers."""

    def __init__(
        self, layout: StageLayout, config: RunConfig, secret: bytes, state: bytes | None
    ) -> None:
        """Start from `state`, a result of `encode_state`, or from nothing if it is None."""
        self._layout = layout
        self._hand_off_codec = config.compression.hand_off
        self._secret = secret
        self.state = DetectorState() if state is None else decode_state(state)
        self.evicted_ids: Container[int] = ()
        """The workers whose eviction is durable."""
        self.violation_attempts: dict[int, int] = {}
        """By worker ID, its last violation, unless a later share is confirmed. Not stored."""
        self.violators = Violators()
        self.attempt_number = 0
        """Of the newest attempt that has opened."""

    def begin_attempt(self, attempt_number: int, version: int, replica: Tensor) -> Inspector:
        """Freeze the baselines for an attempt on the weights of `version`."""
        # A new leader reuses the numbers of open attempts, whose shadow shares can still end.
        self.attempt_number = max(self.attempt_number, attempt_number)
        is_untrained = self._layout.model.checkpoint is None and version == 0
        operands = (self._secret, replica, self.state.baselines, is_untrained)
        return Inspector(self._layout, self._hand_off_codec, *operands)

    def end_attempt(
        self,
        inspector: Inspector,
        forward: list[Observation],
        backward: list[Observation],
        claim_log_norms: Sequence[float],
    ) -> None:
        """Move the baselines toward clean results. `claim_log_norms` has one for each worker."""
        state = self.state
        state.baselines = (
            inspector.update_baseline(state.baselines[0], forward, True),
            inspector.update_baseline(state.baselines[1], backward, False),
        )
        if claim_log_norms:
            median = statistics.median_low(claim_log_norms)
            previous = median if state.claim_log_norm is None else state.claim_log_norm
            state.claim_log_norm = (previous + median) / 2

    def get_record(self, worker_id: int) -> WorkerRecord:
        return self.state.records.get(worker_id, _EMPTY_RECORD)

    def export_record(self, worker_id: int) -> bytes:
        record = self.state.records.get(worker_id)
        return b"" if record is None else msgspec.msgpack.encode(record)

    def import_record(self, worker_id: int, record: WorkerRecord) -> None:
        """Adopt a record of the ledger, unless the one here continues it."""
        current = self.state.records.get(worker_id, record)
        self.state.records[worker_id] = max(
            current,
            record,
            key=lambda item: (
                eviction_policy.is_eviction_decided(item),
                item.last_strike_attempt,
                item.failures.attempt_number,
            ),
        )

    def extend_strike(self, worker_id: int, last_task_attempt: int) -> None:
        """Make the last strike cover the attempts up to `last_task_attempt`."""
        record = self.get_record(worker_id)
        self.state.records[worker_id] = eviction_policy.extend_strike(record, last_task_attempt)

    def is_suspect(self, worker_id: int) -> bool:
        return eviction_policy.is_suspect(self.get_record(worker_id), self.attempt_number)

    def has_open_strike(self, worker_id: int) -> bool:
        """A worker can delay its retest until its score has decayed."""
        return self.is_suspect(worker_id) or self.get_record(worker_id).consecutive_strike_count > 0

    def count_extra_auditors(self, worker_id: int) -> int:
        return eviction_policy.count_extra_auditors(self.get_record(worker_id), self.attempt_number)

    def add_strike(
        self,
        worker_id: int,
        attempt: AttemptId,
        check: str,
        detail: str,
        last_task_attempt: int | None = None,
        is_admitted: bool = False,
    ) -> bool:
        """Return whether the strike is independent of the last one, and so counts.

        By default, `last_task_attempt` assumes that every open attempt has sent the worker a task.
        """
        if last_task_attempt is None:
            last_task_attempt = self.attempt_number
        record = self.get_record(worker_id)
        evidence = Evidence(check, attempt.step, attempt.step, 0.0, 0.0, detail)
        self.state.records[worker_id] = updated = eviction_policy.add_strike(
            record, evidence, attempt.number, last_task_attempt, self.attempt_number, is_admitted
        )
        return updated is not record

    def add_failure(self, worker_id: int) -> None:
        record = self.get_record(worker_id)
        self.state.records[worker_id] = eviction_policy.add_failure(record, self.attempt_number)

    def record_discarded_work(self, worker_id: int, attempt: AttemptId) -> None:
        record = self.get_record(worker_id)
        self.state.records[worker_id] = eviction_policy.record_discarded_work(
            record, attempt.number
        )

    def require_retest(self, worker_id: int) -> None:
        record = self.get_record(worker_id)
        self.state.records[worker_id] = msgspec.structs.replace(record, needs_retest=True)

    def add_violation(self, worker_id: int, is_counted: bool = True) -> None:
        self.violation_attempts[worker_id] = self.attempt_number
        if is_counted:
            self.count_violation(worker_id)

    def count_violation(self, worker_id: int) -> None:
        """Count the worker toward a violating quorum, unless a share has cleared its violation."""
        if (number := self.violation_attempts.get(worker_id)) is not None:
            self.violators.attempt_numbers[worker_id] = number

    def collect_violator_ids(self) -> set[int]:
        return self.violators.collect_worker_ids() & self.violation_attempts.keys()

    def confirm_share(self, worker_id: int, attempt: AttemptId) -> None:
        for numbers in (self.violation_attempts, self.violators.attempt_numbers):
            if numbers.get(worker_id, attempt.number) < attempt.number:
                del numbers[worker_id]
        if (record := self.state.records.get(worker_id)) is not None:
            self.state.records[worker_id] = eviction_policy.confirm_share(record, attempt.number)

    def confirm_admitted_share(self, worker_id: int, attempt: AttemptId) -> None:
        if (record := self.state.records.get(worker_id)) is not None:
            updated = eviction_policy.confirm_admitted_share(record, attempt.number)
            self.state.records[worker_id] = updated

    def suspend_worker(self, worker_id: int) -> None:
        if (record := self.state.records.get(worker_id)) is not None:
            self.state.records[worker_id] = eviction_policy.suspend_worker(record)

    def pass_shadow_share(self, worker_id: int) -> None:
        if (record := self.state.records.get(worker_id)) is not None:
            self.state.records[worker_id] = eviction_policy.pass_shadow_share(record)

    def get_eviction_decisions(self) -> list[EvictionDecision]:
        """Return each decision to evict, until it is durable."""
        decisions = (eviction_policy.decide_eviction(*item) for item in self.state.records.items())
        return [decision for decision in decisions if decision is not None]

    def is_evicted(self, worker_id: int) -> bool:
        """Return whether the eviction is decided, even if it is not durable yet."""
        record = self.get_record(worker_id)
        return eviction_policy.is_eviction_decided(record) or worker_id in self.evicted_ids

    def follow_ledger(self, attempt_count: int, evicted_ids: Container[int]) -> None:
        """Delete the records of the workers whose eviction is durable."""
        self.attempt_number = max(self.attempt_number, attempt_count - 1)
        self.evicted_ids, records = evicted_ids, self.state.records
        self.state.records = {key: item for key, item in records.items() if key not in evicted_ids}

    def reset_baselines(self) -> None:
        """Forget what describes the weights, after they were replaced. The records stay."""
        self.state = DetectorState(
            records=self.state.records,
            members=self.state.members,
            replaced_members=self.state.replaced_members,
        )

    def encode_state(self) -> bytes:
        return encode_state(self.state)

"""Holds a stage's detector state, and folds the results of its attempts into it. No I/O.

Each attempt evaluates its results with its own immutable `Inspector`, so several can be open.
"""

from collections.abc import Collection

from msgspec.structs import replace
from torch import Tensor

from stagewise.config import RunConfig
from stagewise.detection import worker_states
from stagewise.detection.hand_offs.baseline import Baseline
from stagewise.detection.hand_offs.inspector import Inspector
from stagewise.detection.hand_offs.observation import Observation
from stagewise.detection.state import DetectorState, decode_state, encode_state
from stagewise.detection.worker_record import WorkerRecord, encode_record
from stagewise.detection.worker_states import Event, State
from stagewise.model.layout import StageLayout
from stagewise.protocol.records import EvictionDecision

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
        self.evicted_ids: Collection[int] = ()
        """The workers whose eviction is durable."""
        self.attempt_number = 0
        """Of the newest attempt that has opened."""
        self.is_baseline_waived = False
        """For the attempt that begins next. See `protocol.records.BaselineWaiver`."""

    def begin_attempt(self, attempt_number: int, version: int, replica: Tensor) -> Inspector:
        """Freeze the baselines for an attempt on the weights of `version`."""
        # A new leader reuses the numbers of open attempts, whose probes can still end.
        self.attempt_number = max(self.attempt_number, attempt_number)
        is_untrained = self._layout.model.checkpoint is None and version == 0
        operands = (self._secret, replica, self.state.baselines, is_untrained)
        return Inspector(self._layout, self._hand_off_codec, *operands, self.is_baseline_waived)

    def end_attempt(
        self, inspector: Inspector, forward: list[Observation], backward: list[Observation]
    ) -> None:
        """Move the baselines toward clean results."""
        self.state.baselines = (
            inspector.update_baseline(self.state.baselines[0], forward, True),
            inspector.update_baseline(self.state.baselines[1], backward, False),
        )

    def get_record(self, worker_id: int) -> WorkerRecord:
        return self.state.records.get(worker_id, _EMPTY_RECORD)

    def get_state(self, worker_id: int) -> State:
        return worker_states.get_state(self.get_record(worker_id), self.attempt_number)

    def count_strikes(self, worker_id: int) -> int:
        record = self.state.records.get(worker_id, _EMPTY_RECORD)
        if not record.strike_attempts:  # Each vote asks for each of its workers.
            return 0
        return worker_states.count_strikes(record, self.attempt_number)

    def has_recent_strike(self, worker_id: int) -> bool:
        return worker_states.has_recent_strike(self.get_record(worker_id), self.attempt_number)

    def apply_event(self, worker_id: int, event: Event) -> bool:
        """Return whether the worker's record has changed."""
        record = self.get_record(worker_id)
        if (updated := worker_states.apply_event(record, event, self.attempt_number)) is not record:
            self.state.records[worker_id] = updated
        return updated is not record

    def export_record(self, worker_id: int) -> bytes:
        record = self.state.records.get(worker_id)
        return b"" if record is None else encode_record(record)

    def import_record(self, worker_id: int, record: WorkerRecord) -> None:
        """Adopt a record of the ledger, unless the one here continues it."""
        own = self.state.records.get(worker_id, record)
        if len(own.strike_attempts) == len(record.strike_attempts) and record.evidence:
            # The stage's previous verifier can have recorded another attempt's strike first.
            own = replace(own, strike_attempts=record.strike_attempts, evidence=record.evidence)
        self.state.records[worker_id] = max(
            own,
            record,
            key=lambda item: (
                worker_states.is_eviction_decided(item),
                len(item.strike_attempts),
                item.backoff_end,
            ),
        )

    def get_eviction_decisions(self) -> list[EvictionDecision]:
        """Return each decision to evict, until it is durable."""
        decisions = (worker_states.decide_eviction(*item) for item in self.state.records.items())
        return [decision for decision in decisions if decision is not None]

    def is_evicted(self, worker_id: int) -> bool:
        """Return whether the eviction is decided, even if it is not durable yet."""
        record = self.get_record(worker_id)
        return worker_states.is_eviction_decided(record) or worker_id in self.evicted_ids

    def collect_evicted_ids(self) -> set[int]:
        """Return all workers for which `is_evicted` holds."""
        return {*self.evicted_ids, *filter(self.is_evicted, self.state.records)}

    def follow_ledger(self, attempt_count: int, evicted_ids: Collection[int]) -> None:
        """Delete the records of the workers whose eviction is durable."""
        self.attempt_number = max(self.attempt_number, attempt_count - 1)
        self.evicted_ids, records = evicted_ids, self.state.records
        self.state.records = {key: item for key, item in records.items() if key not in evicted_ids}

    def reset_baselines(self) -> None:
        """Forget what describes the weights, after they were replaced. The records stay."""
        self.state.baselines = Baseline(), Baseline()
        self.state.feature_samples = {}

    def encode_state(self) -> bytes:
        return encode_state(self.state)

"""Checks that verifiers evaluate with the recorded detector state, and keep their baselines clean.

The state in a verifier's memory does not show on the network, so this checker also observes the
calls to each detector.
"""

from collections import defaultdict
from collections.abc import Callable
from contextlib import AbstractContextManager
from unittest import mock

from blake3 import blake3
from torch import Tensor

from stagewise.config import RunConfig
from stagewise.detection.detector import StageDetector
from stagewise.detection.hand_offs.inspector import Inspector
from stagewise.detection.hand_offs.observation import Flag, Observation
from stagewise.detection.state import decode_state
from stagewise.detection.worker_record import decode_record
from stagewise.model.layout import StageLayout
from stagewise.protocol.base import Message
from stagewise.protocol.records import (
    AttemptId,
    BlobId,
    Commit,
    Evidence,
    Rebalance,
    Record,
    Refusal,
    Strikes,
)
from stagewise.protocol.trusted import Abort, Plan, Reduce, Seal
from stagewise.testing.history.events import Event, OutlierLearned
from stagewise.testing.history.recorder import describe_detector_load
from stagewise.testing.history.timeline import Timeline
from stagewise.testing.simulator.loop import Process, VirtualTimeLoop, get_current_process
from stagewise.testing.simulator.world import ViolationError
from stagewise.verifier import hosting


class DetectorChecker:
    """Knows the detector state that each attempt must start from, and what each seal passed."""

    def __init__(self, loop: VirtualTimeLoop, timeline: Timeline, events: list[Event]) -> None:
        self._loop = loop
        self._timeline = timeline
        self._events = events
        self._min_attempt_counts: dict[int, int] = {}
        """By attempt number, the attempts that had ended when it first opened."""
        self._seals: defaultdict[AttemptId, list[set[int]]] = defaultdict(list)
        self._detectors: defaultdict[Process | None, dict[int, StageDetector]] = defaultdict(dict)
        self._durable_strikes: set[tuple[int, Evidence | None]] = set()

    def add_record(self, record: Record, read_blob: Callable[[BlobId], bytes]) -> None:
        """Note the strikes in a confirmed record, and in the detector states that it names."""
        encoded: dict[int, bytes] = {}
        blob_ids: list[BlobId | None] = []
        match record:
            case Strikes():
                encoded = record.records
            case Rebalance():
                encoded = {move.worker_id: move.record for move in record.moves if move.record}
            case Commit():
                blob_ids = [stage.detector for stage in record.stages]
            case Refusal():
                blob_ids = list(record.detectors)
        tables = [decode_state(read_blob(blob_id)).records for blob_id in filter(None, blob_ids)]
        tables.append({key: decode_record(data) for key, data in encoded.items()})
        for table in tables:
            self._durable_strikes.update((key, item.evidence) for key, item in table.items())

    def forget_attempts(self) -> None:
        """A restored run uses the attempt numbers of the lost history again."""
        self._min_attempt_counts.clear()

    def check_announced_strike(self, name: str, detail: str) -> None:
        """The current process tells `name` of a strike. Its evidence identifies the attempt."""
        [worker_id] = [item.worker_id for item in self._timeline.identities if item.name == name]
        detectors = self._detectors[get_current_process()].values()
        if not any(
            evidence
            and evidence.detail == detail
            and (worker_id, evidence) in self._durable_strikes
            for evidence in (detector.get_record(worker_id).evidence for detector in detectors)
        ):
            raise ViolationError("P8", f"{name} is told of a strike that is not durable: {detail}")

    def add_message(self, message: Message) -> None:
        """Check that a tainted microbatch stays tainted."""
        match message:
            case Plan():
                records = self._timeline.records[: message.ledger_length]
                count = sum(isinstance(record, Commit | Refusal) for record in records)
                self._min_attempt_counts.setdefault(message.attempt.number, count)
            case (
                Seal(passed=microbatches)
                | Reduce(admitted=microbatches)
                | Abort(clean=microbatches)
            ):
                seals = self._seals[message.attempt]
                if not all(passed.issuperset(microbatches) for passed in seals):
                    guarantee = "P8" if isinstance(message, Abort) else "P1"
                    raise ViolationError(guarantee, f"{message} includes a tainted microbatch")
                if isinstance(message, Seal):
                    seals.append(set(microbatches))

    def observe_detectors(self) -> AbstractContextManager[object]:
        """Return a context in which verifiers create detectors that report to this checker."""
        check_lineage, events = self._check_lineage, self._events
        detectors, loop = self._detectors, self._loop

        class ObservedDetector(StageDetector):
            def __init__(
                self, layout: StageLayout, config: RunConfig, secret: bytes, state: bytes | None
            ) -> None:
                super().__init__(layout, config, secret, state)
                self.stage_index = layout.stage_index
                detectors[get_current_process()][layout.stage_index] = self
                self.flags: dict[int, tuple[Observation, Flag | None, int]] = {}
                """By the `id` of each observation: itself, its flag and its attempt."""
                events.append(describe_detector_load("a verifier", layout.stage_index, state))
                self.state_hashes = {blake3(state).hexdigest()} if state else set()

            def encode_state(self) -> bytes:
                state = super().encode_state()
                self.state_hashes.add(blake3(state).hexdigest())
                return state

            def begin_attempt(
                self, attempt_number: int, version: int, replica: Tensor
            ) -> Inspector:
                check_lineage(attempt_number, self.stage_index, self.state_hashes)
                inspector = super().begin_attempt(attempt_number, version, replica)
                find_flags = inspector.find_flags

                def record_flags(cohort: list[Observation], is_forward: bool) -> dict[int, Flag]:
                    flags = find_flags(cohort, is_forward)
                    for item in cohort:
                        verdict = item, flags.get(item.microbatch), attempt_number
                        self.flags.setdefault(id(item), verdict)
                    return flags

                inspector.find_flags = record_flags  # type: ignore[method-assign]
                return inspector

            def end_attempt(
                self,
                inspector: Inspector,
                forward: list[Observation],
                backward: list[Observation],
            ) -> None:
                for item in (*forward, *backward):
                    _, flag, number = self.flags.get(id(item), (item, None, 0))
                    if flag and flag.is_violation:
                        loop.fail(ViolationError("P8", f"a violation enters a baseline: {flag}"))
                    elif flag:
                        fields = number, item.worker_id, item.microbatch
                        events.append(OutlierLearned(*fields, node="a verifier"))
                super().end_attempt(inspector, forward, backward)

        return mock.patch.object(hosting, "StageDetector", ObservedDetector)

    def _check_lineage(self, attempt_number: int, stage_index: int, state_hashes: set[str]) -> None:
        recorded = self._timeline.detector_hashes[self._min_attempt_counts[attempt_number] :]
        expected = [hashes.get(stage_index) for hashes in recorded]
        if expected[0] is not None and state_hashes.isdisjoint(expected):
            detail = f"stage {stage_index} begins attempt {attempt_number} without state {expected}"
            self._loop.fail(ViolationError("P8", detail))

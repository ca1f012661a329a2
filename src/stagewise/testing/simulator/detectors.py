"""Checks that verifiers evaluate with the recorded detector state, and keep their baselines clean.

The state in a verifier's memory does not show on the network, so this checker also observes the
calls to each detector.
"""

from collections import defaultdict
from contextlib import AbstractContextManager
from unittest import mock

from blake3 import blake3
from torch import Tensor

from stagewise.config import RunConfig
from stagewise.detection.detector import StageDetector
from stagewise.detection.hand_offs.inspector import Inspector
from stagewise.model.layout import StageLayout
from stagewise.protocol.base import Message
from stagewise.protocol.records import AttemptId, Commit, Refusal
from stagewise.protocol.trusted import Abort, Plan, Reduce, Seal
from stagewise.testing.history.events import Event
from stagewise.testing.history.recorder import describe_detector_load
from stagewise.testing.history.timeline import Timeline
from stagewise.testing.simulator.loop import VirtualTimeLoop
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

        class ObservedDetector(StageDetector):
            def __init__(
                self, layout: StageLayout, config: RunConfig, secret: bytes, state: bytes | None
            ) -> None:
                super().__init__(layout, config, secret, state)
                self.stage_index = layout.stage_index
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
                return super().begin_attempt(attempt_number, version, replica)

        return mock.patch.object(hosting, "StageDetector", ObservedDetector)

    def _check_lineage(self, attempt_number: int, stage_index: int, state_hashes: set[str]) -> None:
        recorded = self._timeline.detector_hashes[self._min_attempt_counts[attempt_number] :]
        expected = [hashes.get(stage_index) for hashes in recorded]
        if expected[0] is not None and state_hashes.isdisjoint(expected):
            detail = f"stage {stage_index} begins attempt {attempt_number} without state {expected}"
            self._loop.fail(ViolationError("P8", detail))

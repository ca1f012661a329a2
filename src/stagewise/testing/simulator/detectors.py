"""Checks that verifiers judge with the recorded detector state, and keep their baselines clean.

The state in a verifier's memory does not show on the network, so this checker also observes the
calls to each detector.
"""

from collections import defaultdict
from collections.abc import Sequence
from contextlib import AbstractContextManager
from unittest import mock

from blake3 import blake3

from stagewise.config import RunConfig
from stagewise.model.layout import StageLayout
from stagewise.protocol.base import Message
from stagewise.protocol.records import AttemptId, BlobId, Commit
from stagewise.protocol.trusted import Abort, Reduce, Seal
from stagewise.testing.simulator.loop import VirtualTimeLoop
from stagewise.testing.simulator.reference import ClippedShare
from stagewise.testing.simulator.world import ViolationError
from stagewise.verification.context import AttemptContext
from stagewise.verification.detector import StageDetector
from stagewise.verification.inspector import Inspector
from stagewise.verification.uploads import UploadObservation, UploadVerdict
from stagewise.verifier import hosting


class DetectorChecker:
    """Knows the detector state that each attempt must start from, and what each seal passed."""

    def __init__(self, loop: VirtualTimeLoop) -> None:
        self.recorded_ids: dict[int, list[BlobId | None]] = {}
        """By attempt number, the state of each stage that the preceding records name."""
        self._loop = loop
        self._clipped_shares: dict[str, list[ClippedShare]] = {}
        """By the hash of the detector state that followed the verdicts."""
        self._seals: defaultdict[AttemptId, list[set[int]]] = defaultdict(list)

    def add_message(self, message: Message) -> None:
        """Check that a tainted microbatch stays tainted."""
        match message:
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

    def get_clipped_shares(self, commit: Commit) -> list[list[ClippedShare]]:
        """Return, by stage index, the uploads of `commit` that the detector clipped."""
        return [self._clipped_shares[stage.detector.partition("-")[2]] for stage in commit.stages]

    def observe_detectors(self) -> AbstractContextManager[object]:
        """Return a context in which verifiers create detectors that report to this checker."""
        check_lineage, shares_by_state = self._check_lineage, self._clipped_shares

        class ObservedDetector(StageDetector):
            def __init__(
                self, layout: StageLayout, config: RunConfig, secret: bytes, state: bytes | None
            ) -> None:
                super().__init__(layout, config, secret, state)
                self.stage_index = layout.stage_index
                self.state_hashes = {blake3(state).hexdigest()} if state else set()
                self.sample_ids: Sequence[int] = ()
                self.clipped_shares: list[ClippedShare] = []

            def seal_uploads(self, uploads: list[UploadObservation]) -> list[UploadVerdict]:
                verdicts = super().seal_uploads(uploads)
                self.clipped_shares = [
                    ([self.sample_ids[index] for index in upload.microbatches], verdict.scales)
                    for upload, verdict in zip(uploads, verdicts, strict=True)
                    if verdict.scales
                ]
                return verdicts

            def encode_state(self) -> bytes:
                state = super().encode_state()
                state_hash = blake3(state).hexdigest()
                self.state_hashes.add(state_hash)
                shares_by_state[state_hash] = self.clipped_shares
                return state

            def begin_attempt(self, context: AttemptContext) -> Inspector:
                check_lineage(context.attempt_number, self.stage_index, self.state_hashes)
                self.sample_ids = context.sample_ids
                return super().begin_attempt(context)

        return mock.patch.object(hosting, "StageDetector", ObservedDetector)

    def _check_lineage(self, attempt_number: int, stage_index: int, state_hashes: set[str]) -> None:
        blob_id = self.recorded_ids[attempt_number][stage_index] if attempt_number else None
        if blob_id is not None and blob_id.partition("-")[2] not in state_hashes:
            detail = f"stage {stage_index} begins attempt {attempt_number} without state {blob_id}"
            self._loop.fail(ViolationError("P8", detail))

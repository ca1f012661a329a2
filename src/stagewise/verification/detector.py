"""The verification of one stage: what a verifier calls, in the order of an attempt.

    inspector = detector.begin_attempt(context)   # measures results as they arrive, on any thread
    detector.seal_forward(observations)           # once, on the untainted cohort
    detector.seal_backward(observations)
    detector.open_disputes(passed, capacities)    # then `settle_dispute` for each
    detector.seal_uploads(uploads)                # once for each round of the reduction
    detector.end_attempt(clean_microbatches)
    detector.encode_state()                       # named by the attempt's ledger record

The detector does no I/O, and its randomness derives from `secret`. docs/verification.md describes
the method.
"""

import functools
from collections.abc import Container, Mapping, Sequence
from typing import Any

import msgspec
import numpy as np

from stagewise.codecs.hand_off import HandOffCodec
from stagewise.config import RunConfig
from stagewise.model.layout import StageLayout
from stagewise.protocol.records import Conviction
from stagewise.verification.baseline import fit_predictor, sample_weights
from stagewise.verification.context import AttemptContext
from stagewise.verification.disputes import Dispute, Ruling
from stagewise.verification.evidence import EvidenceLog
from stagewise.verification.hand_offs import (
    ACTIVATION_LIMITS,
    FIRST_STAGE_LIMITS,
    GRADIENT_LIMITS,
    LAST_STAGE_LIMITS,
    HandOffFences,
)
from stagewise.verification.inspector import Inspector
from stagewise.verification.judge import DirectionJudge, JudgeState
from stagewise.verification.losses import LossFences, find_memorized
from stagewise.verification.observation import Observation
from stagewise.verification.reviews import DirectionReview
from stagewise.verification.sketch import MAX_SKETCH_SIZE, Sketcher, create_projection
from stagewise.verification.strikes import Tally
from stagewise.verification.suspicion import find_doubted_gradients, find_doubted_losses
from stagewise.verification.uploads import UploadJudge, UploadObservation, UploadVerdict
from stagewise.verification.uploads_products import ProductCheck

FORMAT_VERSION = 3
"""Earlier versions lack some evidence and baselines, which then start from nothing."""
MIN_ROUNDING_ENERGY = 1e-4
"""The squared relative error of int8 encoding plus bfloat16 arithmetic, rounded up."""
FORWARD_TOKEN_FLOOR = 1e-9
BACKWARD_TOKEN_FLOOR = 0.03
"""A token with almost no gradient of its own receives some through attention, and weighs less."""


class _DetectorState(msgspec.Struct):
    format_version: int
    forward: JudgeState = msgspec.field(default_factory=JudgeState)
    backward: JudgeState = msgspec.field(default_factory=JudgeState)
    uploads: bytes | None = None


class _StateHeader(msgspec.Struct):
    format_version: int


def _encode_array(array: np.ndarray) -> tuple[tuple[int, ...], bytes]:
    return array.shape, array.astype("<f4", casting="equiv", copy=False).tobytes()


def _decode_array(_: type, encoded: Any) -> np.ndarray:
    shape, data = encoded
    return np.frombuffer(data, "<f4").reshape(shape).copy()


def _decode_state(data: bytes) -> _DetectorState:
    try:
        version = msgspec.msgpack.decode(data, type=_StateHeader).format_version
        if not 1 <= version <= FORMAT_VERSION:
            detail = f"version {version}, expected 1 to {FORMAT_VERSION}"
            raise ValueError(f"the detector state has {detail}")
        return msgspec.msgpack.decode(data, type=_DetectorState, dec_hook=_decode_array)
    except msgspec.DecodeError as error:
        raise ValueError(f"the detector state is malformed: {error}") from error


class StageDetector:
    """Flags microbatches and convicts workers. Only its inspectors are thread-safe."""

    def __init__(
        self, layout: StageLayout, config: RunConfig, secret: bytes, state: bytes | None
    ) -> None:
        """Start from `state`, a result of `encode_state`, or from nothing if it is None."""
        self._layout, self._config = layout, config
        self._projection = create_projection(layout, secret)
        self._state = _DetectorState(FORMAT_VERSION) if state is None else _decode_state(state)
        codec = HandOffCodec(config.compression.hand_off, 1, layout.model.hidden_size)
        self._rounding_energy = max(MIN_ROUNDING_ENERGY, 2 * codec.relative_error**2)
        self._forward, self._backward = self._create_judges(secret)
        self._forward_review = DirectionReview(
            self._forward, secret, find_doubted_losses if layout.is_last else None, is_forward=True
        )
        self._backward_review = DirectionReview(
            self._backward,
            secret,
            find_doubted_gradients if layout.is_last else None,
            is_forward=False,
        )
        self._uploads = UploadJudge(layout, config, secret, self._state.uploads)
        self._logs: tuple[EvidenceLog | UploadJudge, ...] = (
            self._forward.strikes,
            self._backward.strikes,
            self._forward.drift,
            self._backward.drift,
            self._forward_review.disputes,
            self._backward_review.disputes,
            self._uploads,
        )
        self._context: AttemptContext | None = None

    def begin_attempt(self, context: AttemptContext) -> Inspector:
        """Freeze the baselines for one attempt. The previous attempt need not have ended."""
        self._context = context
        weight_sample = sample_weights(context.replica)
        self._forward.begin_attempt(weight_sample)
        self._backward.begin_attempt(weight_sample)
        size = min(self._layout.model.hidden_size, MAX_SKETCH_SIZE)
        predictors = (
            fit_predictor(
                self._state.forward.moments, size, FORWARD_TOKEN_FLOOR, self._rounding_energy
            ),
            fit_predictor(
                self._state.backward.moments, size, BACKWARD_TOKEN_FLOOR, self._rounding_energy
            ),
        )
        return Inspector(
            self._layout,
            context.attempt_number,
            Sketcher(self._layout, context.replica, self._projection),
            predictors,
            self._uploads.begin_attempt(context),
        )

    def seal_forward(self, observations: list[Observation]) -> set[int]:
        """Return the flagged microbatches among the attempt's untainted forward results."""
        return self._forward.seal_cohort(observations, self._get_context(), self._is_untrained())

    def seal_backward(self, observations: list[Observation]) -> set[int]:
        """Return the flagged microbatches among the attempt's untainted backward results."""
        return self._backward.seal_cohort(
            observations, self._get_context(), self._is_untrained(), self._find_memorized()
        )

    def open_disputes(
        self, microbatches: Container[int], capacities: Mapping[int, float]
    ) -> list[Dispute]:
        """Return the disputes about the results of `microbatches`, once both seals are done.

        `capacities` holds the relative speed of each worker that can give a second opinion.
        """
        context = self._get_context()
        convicted = {conviction.worker_id for conviction in self.get_convictions()}
        capacities = {key: value for key, value in capacities.items() if key not in convicted}
        memorized = self._find_memorized()

        def is_convicted(item: Observation) -> bool:
            return item.worker_id in convicted

        def is_convicted_or_memorized(item: Observation) -> bool:
            return is_convicted(item) or item.microbatch in memorized

        forward = self._forward_review.open_disputes(
            microbatches, is_convicted, capacities, context
        )
        backward = self._backward_review.open_disputes(
            microbatches, is_convicted_or_memorized, capacities, context
        )
        return forward + backward

    def settle_dispute(self, dispute: Dispute) -> Ruling:
        """Add the evidence of a finished dispute, and decide on the worker's share."""
        review = self._forward_review if dispute.is_forward else self._backward_review
        return review.settle_dispute(dispute, self._get_context().step)

    def get_upload_seed(self, worker_id: int) -> int:
        """Return the codec seed of the worker's next upload of admitted microbatches."""
        return self._uploads.repeats.get_seed(worker_id)

    def get_rejection_count(self, worker_id: int) -> int:
        """Return how many of the worker's uploads were rejected in this step."""
        return self._uploads.repeats.get_rejection_count(worker_id)

    def seal_uploads(self, uploads: list[UploadObservation]) -> list[UploadVerdict]:
        """Judge all current uploads. One that was passed before adds no more evidence."""
        # Filtered shares are dropped only now, so that the checksum still gathers its evidence.
        filtered = (
            self._forward.get_filtered_microbatches() | self._backward.get_filtered_microbatches()
        )
        return [
            verdict
            if filtered.isdisjoint(upload.microbatches)
            else UploadVerdict(is_accepted=False)
            for upload, verdict in zip(uploads, self._uploads.seal_uploads(uploads), strict=True)
        ]

    def judge_shadow(
        self,
        forward: list[Observation],
        backward: list[Observation],
        upload: UploadObservation | None,
    ) -> bool:
        """Return whether one worker's shadow share passes, and add its evidence."""
        context = self._get_context()
        step, age = context.step, context.attempt_number - forward[0].attempt_number
        verdicts = (
            self._forward.judge_shadow(forward, step),
            self._backward.judge_shadow(backward, step),
            upload is None or self._uploads.judge_shadow(upload, age),
        )
        return all(verdicts)

    def create_product_check(self, seed: int) -> ProductCheck:
        """Return a check of gradient products on the current attempt's weights."""
        return ProductCheck(self._layout, self._config, self._get_context().replica, seed)

    def judge_products(self, worker_id: int, violations: Sequence[str | None]) -> bool:
        """Return whether the gradient products of one share pass, and add their evidence."""
        return self._uploads.judge_products(worker_id, violations)

    def add_malformed_strike(self, worker_id: int, detail: str) -> None:
        """Give a strike for a reply that could not be decoded. Three in a row convict."""
        step = 0 if self._context is None else self._context.step
        self._forward.strikes.add_tallies({worker_id: Tally(1, 1, 1, 1, detail)}, step)

    def end_attempt(self, clean_microbatches: set[int]) -> None:
        """Update the baselines from `clean_microbatches`, on a commit or a refusal."""
        attempt_number = self._get_context().attempt_number
        self._forward.end_attempt(clean_microbatches, attempt_number)
        self._backward.end_attempt(clean_microbatches, attempt_number)
        self._uploads.end_attempt(clean_microbatches)

    def get_convictions(self) -> list[Conviction]:
        """Return one conviction for each convicted worker, until `forget_worker` is called."""
        convictions: dict[int, Conviction] = {}
        for source in self._logs:
            for conviction in source.get_convictions():
                convictions.setdefault(conviction.worker_id, conviction)
        return list(convictions.values())

    def get_peak_evidence(self) -> dict[int, tuple[str, float]]:
        """Return each worker's highest check, and its score as a fraction of the threshold."""
        peaks: dict[int, tuple[str, float]] = {}
        for source in self._logs:
            for worker_id, peak in source.get_peak_evidence().items():
                if worker_id not in peaks or peak[1] > peaks[worker_id][1]:
                    peaks[worker_id] = peak
        return peaks

    def forget_worker(self, worker_id: int) -> None:
        """Delete the evidence on a worker whose eviction is durable."""
        for source in self._logs:
            source.forget_worker(worker_id)

    def encode_state(self) -> bytes:
        """Return the baselines, the evidence and the pending convictions."""
        self._state.format_version = FORMAT_VERSION
        self._state.uploads = self._uploads.encode_state()
        return msgspec.msgpack.encode(self._state, enc_hook=_encode_array)

    def _create_judges(self, secret: bytes) -> tuple[DirectionJudge, DirectionJudge]:
        layout, state = self._layout, self._state
        create_judge = functools.partial(DirectionJudge, secret=secret, is_randomized=True)
        if layout.is_last:
            # The last stage's backward task depends only on its forward task, which is randomized.
            loss_fences = LossFences(layout.model)
            gradient_fences = HandOffFences(LAST_STAGE_LIMITS, self._rounding_energy)
            return (
                create_judge("loss", loss_fences, state=state.forward),
                create_judge("input gradient", gradient_fences, state=state.backward),
            )
        limits = FIRST_STAGE_LIMITS if layout.is_first else ACTIVATION_LIMITS
        activation_fences = HandOffFences(limits, self._rounding_energy)
        gradient_fences = HandOffFences(GRADIENT_LIMITS, self._rounding_energy)
        return (
            create_judge("activation", activation_fences, state=state.forward),
            create_judge(
                "input gradient", gradient_fences, state=state.backward, is_randomized=False
            ),
        )

    def _find_memorized(self) -> set[int]:
        return find_memorized(self._forward.sealed.passed) if self._layout.is_last else set()

    def _is_untrained(self) -> bool:
        return self._layout.model.checkpoint is None and self._get_context().step == 0

    def _get_context(self) -> AttemptContext:
        if self._context is None:
            raise RuntimeError("begin_attempt must be called before the first verdict")
        return self._context

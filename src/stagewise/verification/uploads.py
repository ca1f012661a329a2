"""Judges uploaded weight gradients: the checksum, clipping, and the evidence from both.

An `UploadInspector` measures the uploads of one attempt on any thread. The `UploadJudge` turns the
measurements into verdicts and convictions, and owns the durable state.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field

import blake3
import msgspec
import numpy as np
from torch import Tensor

from stagewise.config import RunConfig
from stagewise.model.layout import StageLayout
from stagewise.protocol.records import Conviction
from stagewise.verification import influence
from stagewise.verification.checksum import Checksum, Slope
from stagewise.verification.checksum_hand_offs import BackwardSketch, ForwardSketch, sum_sketches
from stagewise.verification.context import AttemptContext
from stagewise.verification.evidence import EvidenceLog, EvidenceState

CHECKS = (
    "weight gradient checksum",
    "weight gradient unconfirmed",
    "weight gradient too large",
    "weight gradient too small",
    "weight gradient norm",
)
THRESHOLD = 22.0
VIOLATION_PROBABILITY = 1e-5
VIOLATION_STAKE = 0.1
UNCONFIRMED_PROBABILITY = 0.02
UNCONFIRMED_STAKE = 0.5
MIN_STANDARD_ERROR = 0.01
MAX_SLOPE_EVIDENCE = 6.0
OUTLIER_NORM_RATIO = 2.5
OUTLIER_PROBABILITY = 0.2
OUTLIER_STAKE = 0.9


@dataclass(eq=False)
class UploadObservation:
    """The measurements of one upload."""

    worker_id: int
    microbatches: Sequence[int]
    violation: str | None
    slope: Slope
    log_norms: np.ndarray
    norm_ratio: float | None = None
    """The norm as a multiple of the cohort's. The judge sets it if there is a quorum."""
    is_counted: bool = False
    """Whether the judge has added this upload's evidence."""

    @property
    def passed_checksum(self) -> bool:
        return self.violation is None and self.slope.is_confirmed

    @property
    def is_accepted(self) -> bool:
        """An unconfirmed slope is excused if the worker did not inflate the norm, and the noise."""
        has_ordinary_norm = self.norm_ratio is not None and self.norm_ratio <= OUTLIER_NORM_RATIO
        return self.passed_checksum or (self.violation is None and has_ordinary_norm)


@dataclass
class UploadVerdict:
    """Whether an upload enters the step, and the factor of each tensor that is clipped."""

    is_accepted: bool
    scales: dict[str, float] = field(default_factory=dict)


class _UploadState(msgspec.Struct):
    """Stored inside the detector's state, which carries the format version."""

    evidence: EvidenceState = msgspec.field(default_factory=EvidenceState)
    reference_norms: list[float] | None = None


class UploadInspector:
    """Immutable and thread-safe. One instance must see all three passes of a share."""

    def __init__(
        self, layout: StageLayout, config: RunConfig, context: AttemptContext, seed: int
    ) -> None:
        self._checksum = Checksum(layout, config.compression.hand_off, context.replica, seed)
        self._preconditioner = influence.Preconditioner(self._checksum.grid, context.second_moment)
        self._has_hand_offs = layout.model.stage_count > 1

    def sketch_forward(
        self, inputs: Tensor, outputs: Tensor, labels: Tensor | None
    ) -> list[ForwardSketch]:
        """Return one sketch for each microbatch. No identity involves the `labels`."""
        return self._checksum.probes.sketch_forward(inputs, outputs)

    def sketch_backward(
        self,
        forward_sketches: Sequence[ForwardSketch],
        output_gradients: Tensor | None,
        input_gradients: Tensor | None,
    ) -> list[BackwardSketch]:
        probes = self._checksum.probes
        return probes.sketch_backward(forward_sketches, output_gradients, input_gradients)

    def observe_uploads(
        self,
        worker_ids: Sequence[int],
        microbatches: Sequence[Sequence[int]],
        sketches: Sequence[Sequence[BackwardSketch]],
        gradients: Tensor,
        codec_names: Sequence[str],
    ) -> list[UploadObservation]:
        """Measure each row of the decoded `gradients` [shares, parameters]."""
        observations = []
        for index, worker_id in enumerate(worker_ids):
            share = sum_sketches(sketches[index])
            result = self._checksum.check_upload(share, gradients[index], codec_names[index])
            energy = share.get_squared_norm() if self._has_hand_offs else len(sketches[index]) ** 2
            log_norms = self._preconditioner.compute_log_norms(result.squared_norms, energy)
            observations.append(
                UploadObservation(
                    worker_id, microbatches[index], result.find_violation(), result.slope, log_norms
                )
            )
        return observations


class UploadJudge:
    """The verdicts and the evidence on one stage's uploads."""

    def __init__(
        self, layout: StageLayout, config: RunConfig, secret: bytes, state: bytes | None
    ) -> None:
        self._layout, self._config, self._secret = layout, config, secret
        self._state = msgspec.msgpack.decode(state, type=_UploadState) if state else _UploadState()
        self._evidence = EvidenceLog(CHECKS, THRESHOLD, self._state.evidence)
        self._step = 0
        self._cohort: list[UploadObservation] = []

    def begin_attempt(self, context: AttemptContext) -> UploadInspector:
        """Draw the attempt's probes, which no worker can predict without the secret."""
        self._step, self._cohort = context.step, []
        purpose = f"checksum/{self._layout.stage_index}/{context.attempt_number}/".encode()
        seed = int.from_bytes(blake3.blake3(purpose + self._secret).digest())
        return UploadInspector(self._layout, self._config, context, seed)

    def seal_uploads(self, uploads: list[UploadObservation]) -> list[UploadVerdict]:
        """Judge a round's uploads. One that was passed before adds no more evidence."""
        self._cohort = [upload for upload in uploads if upload.passed_checksum]
        reference = self._compute_reference(self._cohort)
        verdicts = [UploadVerdict(upload.passed_checksum) for upload in uploads]
        if reference is not None and uploads:
            log_norms = np.array([upload.log_norms for upload in uploads])
            if _has_quorum(self._cohort):
                ratios = influence.compute_norm_ratios(log_norms, reference).tolist()
                for upload, verdict, ratio in zip(uploads, verdicts, ratios, strict=True):
                    upload.norm_ratio = ratio
                    verdict.is_accepted = upload.is_accepted
            scales = influence.compute_clip_scales(log_norms, reference, self._layout.is_first)
            names = list(self._layout.shapes)
            for row, column in np.argwhere(scales < 1):
                if verdicts[row].is_accepted:
                    verdicts[row].scales[names[column]] = float(scales[row, column])
        self._add_evidence(uploads)
        return verdicts

    def judge_shadow(self, upload: UploadObservation) -> bool:
        """Apply the checksum alone: a shadow share has older weights than the cohort."""
        self._add_evidence([upload])
        return upload.passed_checksum

    def end_attempt(self, clean_microbatches: set[int]) -> None:
        """Update the reference norms from the uploads that contain only `clean_microbatches`."""
        clean = [item for item in self._cohort if clean_microbatches.issuperset(item.microbatches)]
        self._cohort = []
        if not clean:
            return
        norms = _compute_median_norms(clean)
        if self._state.reference_norms is not None and not _has_quorum(clean):
            previous, margin = np.array(self._state.reference_norms), influence.HISTORY_MARGIN
            norms = previous + np.clip((norms - previous) / 2, -margin, margin)
        self._state.reference_norms = norms.tolist()

    def get_convictions(self) -> list[Conviction]:
        return self._evidence.get_convictions()

    def get_peak_evidence(self) -> dict[int, tuple[str, float]]:
        return self._evidence.get_peak_evidence()

    def forget_worker(self, worker_id: int) -> None:
        self._evidence.forget_worker(worker_id)

    def encode_state(self) -> bytes:
        return msgspec.msgpack.encode(self._state)

    def _compute_reference(self, cohort: list[UploadObservation]) -> np.ndarray | None:
        if _has_quorum(cohort):
            return _compute_median_norms(cohort)
        if self._state.reference_norms is None:
            return None
        return np.array(self._state.reference_norms) + influence.HISTORY_MARGIN

    def _add_evidence(self, uploads: list[UploadObservation]) -> None:
        new_uploads = [upload for upload in uploads if not upload.is_counted]
        log_e_values: dict[int, np.ndarray] = {}
        examples: dict[int, UploadObservation] = {}
        for upload in sorted(new_uploads, key=lambda item: not item.is_accepted):
            upload.is_counted = True
            previous = log_e_values.get(upload.worker_id, 0.0)
            log_e_values[upload.worker_id] = previous + np.array(_weigh_upload(upload))
            examples[upload.worker_id] = upload
        worker_ids = list(log_e_values)
        self._evidence.add_evidence(
            worker_ids,
            np.array(list(log_e_values.values())),
            self._step,
            lambda row, column: _describe_upload(examples[worker_ids[row]], CHECKS[column]),
        )


def _has_quorum(uploads: list[UploadObservation]) -> bool:
    return len({upload.worker_id for upload in uploads}) >= influence.QUORUM


def _compute_median_norms(uploads: list[UploadObservation]) -> np.ndarray:
    worker_ids = [upload.worker_id for upload in uploads]
    return influence.compute_median_norms(worker_ids, [upload.log_norms for upload in uploads])


def _weigh_event(has_occurred: bool, probability: float, stake: float) -> float:
    """Return the log e-value of an event that has at most `probability` for an honest worker."""
    return math.log(1 - stake + has_occurred * stake / probability)


def _weigh_slope(deviation: float, standard_error: float) -> float:
    """Return a log e-value against a positive bias. It allows 1.2 times the `standard_error`."""
    log_ratio = 2 * deviation / max(standard_error, MIN_STANDARD_ERROR) - 3
    return min(max(log_ratio, -MAX_SLOPE_EVIDENCE), MAX_SLOPE_EVIDENCE)


def _weigh_upload(upload: UploadObservation) -> list[float]:
    """Return one log e-value for each of `CHECKS`."""
    deviation, standard_error, _ = upload.slope
    norm_evidence = 0.0
    if upload.norm_ratio is not None:
        is_outlier = upload.norm_ratio > OUTLIER_NORM_RATIO
        norm_evidence = _weigh_event(is_outlier, OUTLIER_PROBABILITY, OUTLIER_STAKE)
    return [
        _weigh_event(upload.violation is not None, VIOLATION_PROBABILITY, VIOLATION_STAKE),
        _weigh_event(not upload.is_accepted, UNCONFIRMED_PROBABILITY, UNCONFIRMED_STAKE),
        _weigh_slope(deviation, standard_error),
        _weigh_slope(-deviation, standard_error),
        norm_evidence,
    ]


def _describe_upload(upload: UploadObservation, check: str) -> str:
    if check == CHECKS[-1]:
        return f"the gradient's norm is {upload.norm_ratio:.1f} times the cohort's"
    slope = 1 + upload.slope.deviation
    return upload.violation or f"the gradient is about {slope:.2f} times the hand-offs' value"

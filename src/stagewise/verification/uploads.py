"""Judges uploaded weight gradients: the checksum, clipping, and the evidence from both.

An `UploadInspector` measures the uploads of one attempt on any thread. The `UploadJudge` turns the
measurements into verdicts and convictions, and owns the durable state.
"""

import functools
import statistics
from collections.abc import Sequence
from dataclasses import dataclass, field

import msgspec
import numpy as np

from stagewise.config import RunConfig
from stagewise.model.layout import StageLayout
from stagewise.protocol.records import Conviction
from stagewise.verification import influence
from stagewise.verification.checksum_gradients import MIN_ENERGY
from stagewise.verification.context import AttemptContext
from stagewise.verification.evidence import EvidenceLog, EvidenceState
from stagewise.verification.uploads_drift import (
    COHORT_QUORUM,
    DirectionMemory,
    find_drifting_workers,
)
from stagewise.verification.uploads_evidence import (
    CHECKS,
    DRIFT_OUTLIER,
    MIN_SLOW_SHADOW_ATTEMPTS,
    THRESHOLD,
    describe_upload,
    weigh_products,
    weigh_upload,
)
from stagewise.verification.uploads_inspector import UploadInspector, derive_seed
from stagewise.verification.uploads_observation import UploadObservation
from stagewise.verification.uploads_repeats import RepeatMemory, RepeatState

__all__ = ["UploadInspector", "UploadJudge", "UploadObservation", "UploadVerdict"]

COMMON_SCORE_DECAY = 0.9
"""For each attempt whose cohort is too small to measure its common excess of noise."""
MAX_PEER_SHARE_RATIO = 2
MIN_STALE_DEVIATION = 0.4
"""It is 1 for a stale gradient. Coherent rounding of the hand-offs has caused up to 0.33."""
SUPPRESSION_SCORE = 8.0
MAX_DRIFT_SCORE = 20.0
SUPPRESSION_SCALE = 0.05
"""The weight of a worker's uploads while its drift score is at least `SUPPRESSION_SCORE`."""


@dataclass
class UploadVerdict:
    """Whether an upload enters the step, and the factor of each tensor that is clipped."""

    is_accepted: bool
    scales: dict[str, float] = field(default_factory=dict)


class _UploadState(msgspec.Struct):
    """Stored inside the detector's state, which carries the format version."""

    evidence: EvidenceState = msgspec.field(default_factory=EvidenceState)
    reference_norms: list[float] | None = None
    residual_sums: dict[int, bytes] = {}
    gradient_sums: dict[int, bytes] = {}
    drift_scores: dict[int, float] = {}
    clip_debts: dict[int, float] = {}
    repeats: RepeatState = msgspec.field(default_factory=RepeatState)


class UploadJudge:
    """The verdicts and the evidence on one stage's uploads."""

    def __init__(
        self, layout: StageLayout, config: RunConfig, secret: bytes, state: bytes | None
    ) -> None:
        self._layout, self._config, self._secret = layout, config, secret
        self._state = msgspec.msgpack.decode(state, type=_UploadState) if state else _UploadState()
        for entry in self._state.evidence.workers.values():
            missing = [0] * (len(CHECKS) - len(entry.scores))  # Release 0.1.0 had fewer checks.
            entry.scores += missing
            entry.first_steps += missing
        self._evidence = EvidenceLog(CHECKS, THRESHOLD, self._state.evidence)
        self._residual_memory = DirectionMemory(self._state.residual_sums)
        self._gradient_memory = DirectionMemory(self._state.gradient_sums)
        self.repeats = RepeatMemory(self._state.repeats, functools.partial(derive_seed, secret))
        self._step = 0
        self._cohort: list[UploadObservation] = []
        self._common_energy_score = 0.0
        self._earlier_expected: dict[int, np.ndarray] = {}
        """By worker, the hand-offs' side of the rotation identity for its last sealed upload."""

    def begin_attempt(self, context: AttemptContext) -> UploadInspector:
        """Draw the step's probes, which no worker can predict without the secret."""
        self._step, self._cohort = context.step, []
        self.repeats.begin_attempt(context.step)
        self._common_energy_score *= COMMON_SCORE_DECAY
        self._residual_memory.retain_workers(context.worker_ids)
        self._gradient_memory.retain_workers(context.worker_ids)
        for values in (self._state.drift_scores, self._state.clip_debts, self._earlier_expected):
            for worker_id in values.keys() - context.worker_ids:
                del values[worker_id]
        return UploadInspector(self._layout, self._config, context, self._secret)

    def seal_uploads(self, uploads: list[UploadObservation]) -> list[UploadVerdict]:
        """Judge a round's uploads. One that was passed before adds no more evidence."""
        new_uploads = [upload for upload in uploads if not upload.is_counted]
        self._measure_repeats(new_uploads)
        self._measure_staleness(uploads)
        self._discount_common_residuals(new_uploads)
        self._cohort = [upload for upload in uploads if not upload.is_refuted]
        reference = self._compute_reference(self._cohort)
        scales = np.ones((len(uploads), len(self._layout.shapes)))
        if reference is not None and uploads:
            log_norms = np.array([upload.log_norms for upload in uploads])
            scales = influence.compute_clip_scales(log_norms, reference, self._layout.is_first)
            ratios = influence.compute_norm_ratios(log_norms, reference).tolist()
            has_quorum = _has_quorum(self._cohort)
            for upload, ratio in zip(uploads, ratios, strict=True):
                upload.norm_ratio, upload.history_ratio = (
                    (ratio, None) if has_quorum else (None, ratio)
                )
        for upload, tensor_scales in zip(uploads, scales, strict=True):
            if not upload.is_counted and upload.is_accepted and not upload.has_weak_slope:
                upload.clip_allowance = self._add_clip_debt(upload.worker_id, tensor_scales.min())
        for upload in new_uploads:
            upload.is_norm_outlier = _is_norm_outlier(upload, self._cohort)
        self._record_fingerprints(new_uploads)
        self._add_evidence(new_uploads)
        return list(map(self._create_verdict, uploads, scales.tolist()))

    def judge_shadow(self, upload: UploadObservation, age_attempts: int = 0) -> bool:
        """Apply the checksum alone: a shadow share has older weights than the cohort."""
        upload.is_retry = self.repeats.record_upload(upload.worker_id)
        upload.is_slow = age_attempts >= MIN_SLOW_SHADOW_ATTEMPTS
        if (reference := self._compute_reference([])) is not None:
            upload.history_ratio = float(influence.compute_norm_ratios(upload.log_norms, reference))
        upload.energy_scores = upload.energy_scores - self._common_energy_score
        self._add_evidence([upload])
        return upload.is_accepted

    def judge_products(self, worker_id: int, violations: Sequence[str | None]) -> bool:
        """Add the evidence of one share's gradient products. Return whether all passed."""
        detail = next(filter(None, violations), "")
        log_e_values = np.array([weigh_products(violations)])
        self._evidence.add_evidence([worker_id], log_e_values, self._step, lambda *_: detail)
        return not detail

    def end_attempt(self, clean_microbatches: set[int]) -> None:
        """Update the reference norms from the uploads that contain only `clean_microbatches`."""
        clean = [item for item in self._cohort if clean_microbatches.issuperset(item.microbatches)]
        self._cohort = []
        if not _has_quorum(clean):
            clean = [item for item in clean if not item.has_weak_slope]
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

    def _create_verdict(self, upload: UploadObservation, scales: list[float]) -> UploadVerdict:
        if not upload.is_accepted:
            return UploadVerdict(False)
        scales = [min(scale * upload.clip_allowance, 1.0) for scale in scales]
        if self._state.drift_scores.get(upload.worker_id, 0.0) >= SUPPRESSION_SCORE:
            scales = [SUPPRESSION_SCALE * scale for scale in scales]
        named_scales = zip(self._layout.shapes, scales, strict=True)
        return UploadVerdict(True, {name: scale for name, scale in named_scales if scale < 1})

    def _add_clip_debt(self, worker_id: int, min_scale: float) -> float:
        """Return the factor by which an upload may exceed its limits, and record what it uses."""
        debt = max(self._state.clip_debts.pop(worker_id, 0.0) - influence.CLIP_DEBT_REPAYMENT, 0.0)
        allowance = 1 + influence.MAX_CLIP_DEBT - debt
        if debt := debt + 1 / max(float(min_scale), 1 / allowance) - 1:
            self._state.clip_debts[worker_id] = debt
        return allowance

    def _discount_common_residuals(self, new_uploads: list[UploadObservation]) -> None:
        """An excess of noise that a third of the cohort shares is an error of the noise model."""
        by_worker = {item.worker_id: item.energy_scores for item in new_uploads if item.rotation}
        if len(by_worker) >= influence.QUORUM:
            scores = np.quantile(list(by_worker.values()), 2 / 3, axis=0, method="lower")
            self._common_energy_score = max(float(scores.max()), 0.0)
        for upload in new_uploads:
            upload.energy_scores = upload.energy_scores - self._common_energy_score

    def _measure_repeats(self, new_uploads: list[UploadObservation]) -> None:
        for upload in new_uploads:
            upload.is_retry = self.repeats.record_upload(upload.worker_id)
            if (fingerprint := upload.fingerprint) is not None:
                stored = self.repeats.get_fingerprint(upload.worker_id)
                earlier = filter(None, (stored, upload.preceding_fingerprint))
                upload.repeat_change = max(map(fingerprint.measure_repeat, earlier), default=0.0)
            if upload.is_repeat_violation:
                upload.violation = upload.violation or upload.describe_repeat()

    def _record_fingerprints(self, new_uploads: list[UploadObservation]) -> None:
        for upload in new_uploads:
            if upload.is_accepted:
                self.repeats.record_acceptance(upload.worker_id, upload.fingerprint)
            elif not upload.is_repeat_violation:  # Under the same seed, it would be found again.
                self.repeats.record_rejection(upload.worker_id)

    def _measure_staleness(self, uploads: list[UploadObservation]) -> None:
        """Test each new upload against the other workers' shares, and against its earlier one."""
        measured = [
            (upload, rotation, rotation.expected / (np.linalg.norm(rotation.expected) + MIN_ENERGY))
            for upload in uploads
            if (rotation := upload.rotation) is not None and upload.violation is None
        ]
        total = sum(direction for _, _, direction in measured)
        for upload, rotation, direction in measured:
            if upload.is_counted:
                continue
            slopes = [rotation.fit_own_part(total - direction)]
            if upload.worker_id in self._earlier_expected:
                slopes.append(rotation.fit_change(self._earlier_expected[upload.worker_id]))
            scores = (-item.score for item in slopes if item.deviation < -MIN_STALE_DEVIATION)
            upload.staleness_score = max(scores, default=0.0)
            self._earlier_expected[upload.worker_id] = rotation.expected

    def _measure_drift(self, uploads: list[UploadObservation]) -> None:
        """Score one upload of each worker along the directions of its earlier deviations."""
        by_worker = {upload.worker_id: upload for upload in uploads}
        worker_ids, uploads = list(by_worker), list(by_worker.values())
        if not uploads:
            return
        residuals = np.array([upload.residuals for upload in uploads])
        directions = self._residual_memory.advance_directions(worker_ids, residuals)
        for upload, score in zip(uploads, np.vecdot(directions, residuals).tolist(), strict=True):
            upload.residual_drift = score
        if len(uploads) < COHORT_QUORUM:
            return
        sketches = np.array([upload.count_sketch for upload in uploads])
        counts = np.array([len(upload.microbatches) for upload in uploads])
        outliers = find_drifting_workers(self._gradient_memory, worker_ids, sketches, counts)
        scores = self._state.drift_scores
        for worker_id, is_outlier in zip(worker_ids, outliers.tolist(), strict=True):
            score = scores.get(worker_id, 0.0) + DRIFT_OUTLIER.compute_log_e_value(is_outlier)
            scores[worker_id] = min(max(score, 0.0), MAX_DRIFT_SCORE)

    def _add_evidence(self, new_uploads: list[UploadObservation]) -> None:
        accepted = [upload for upload in new_uploads if upload.is_accepted]
        self._measure_drift([upload for upload in accepted if not upload.is_retry])
        log_e_values: dict[int, np.ndarray] = {}
        examples: dict[int, UploadObservation] = {}
        for upload in sorted(new_uploads, key=lambda item: not item.is_accepted):
            upload.is_counted = True
            previous = log_e_values.get(upload.worker_id, 0.0)
            log_e_values[upload.worker_id] = previous + np.array(weigh_upload(upload))
            examples[upload.worker_id] = upload
        worker_ids = list(log_e_values)
        self._evidence.add_evidence(
            worker_ids,
            np.array(list(log_e_values.values())),
            self._step,
            lambda row, column: describe_upload(examples[worker_ids[row]])[column],
        )


def _has_quorum(uploads: list[UploadObservation]) -> bool:
    return len({upload.worker_id for upload in uploads}) >= influence.QUORUM


def _is_norm_outlier(upload: UploadObservation, cohort: list[UploadObservation]) -> bool:
    """Compare with small shares too: on memorized data, they have larger norms than the cohort."""
    ratio = (upload.norm_ratio or 0.0) / influence.OUTLIER_NORM_RATIO
    if ratio <= 1:
        return False
    peer_ratios = [
        peer.norm_ratio or 0.0
        for peer in cohort
        if peer.worker_id != upload.worker_id
        and len(peer.microbatches) <= MAX_PEER_SHARE_RATIO * len(upload.microbatches)
    ]
    return bool(peer_ratios) and ratio > statistics.median_high(peer_ratios)


def _compute_median_norms(uploads: list[UploadObservation]) -> np.ndarray:
    worker_ids = [upload.worker_id for upload in uploads]
    return influence.compute_median_norms(worker_ids, [upload.log_norms for upload in uploads])

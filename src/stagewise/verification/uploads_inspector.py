"""Measures the uploads of one attempt as they arrive."""

import math
import threading
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import blake3
import numpy as np
from torch import Tensor

from stagewise.codecs.gradient import RELATIVE_ERRORS
from stagewise.codecs.hand_off import HandOffs
from stagewise.config import RunConfig
from stagewise.model.layout import StageLayout
from stagewise.verification.checksum import Checksum
from stagewise.verification.checksum_gradients import ValueReader, create_grid, create_reader
from stagewise.verification.checksum_hand_offs import (
    BackwardSketch,
    ForwardSketch,
    Probes,
    sum_sketches,
)
from stagewise.verification.checksum_rotation import RotationResidual, Slope
from stagewise.verification.context import AttemptContext
from stagewise.verification.influence import OUTLIER_NORM_RATIO, Preconditioner
from stagewise.verification.uploads_drift import CountSketcher, fold_scores

MAX_SLOPE_SCORE = 4.5
MAX_RESIDUAL_SCORE = 5.0
"""Above these standard scores, an upload is rejected even if it is no violation."""
LARGE_NORM_RATIO, LARGE_DEVIATION, LARGE_SLOPE_SCORE = 1.4, 0.4, 2.5
"""An upload is also rejected if the cohort and the checksum both find it too large."""
MIN_CONFIRMATION_SCORE = 3.5
"""A slope that is fewer standard errors above 0 does not show that the upload is a gradient."""
MAX_UNCONFIRMED_MEAN_SQUARE = 1.15
"""Of the scale identities' scores: at most 1 for a gradient, and at least 1.46 for noise."""


@dataclass(eq=False)
class UploadObservation:
    """The measurements of one upload. The judge fills in the fields that have a default."""

    worker_id: int
    microbatches: Sequence[int]
    violation: str | None
    rotation: RotationResidual | None
    slope: Slope
    is_confirmed: bool
    rotation_energy_score: float
    energy_scores: np.ndarray
    """See `ChecksumResult` for these fields."""
    log_norms: np.ndarray
    scale_mean_square: float
    residuals: np.ndarray
    """The standard scores of the scale identities, folded."""
    count_sketch: np.ndarray
    is_subsampled: bool
    """Whether the codec has less than a bit for each value. Its noise is then modelled loosely."""
    norm_ratio: float | None = None
    """The norm as a multiple of the cohort's, if there is a quorum."""
    history_ratio: float | None = None
    """Otherwise, as a multiple of the widened reference from earlier attempts, if there is one."""
    staleness_score: float = 0.0
    """The standard score of the residual toward the gradient of other microbatches."""
    residual_drift: float = 0.0
    clip_allowance: float = 1.0
    """The factor by which this upload may exceed the clipping limits."""
    is_slow: bool = False
    """Whether it is a shadow upload that took several attempts."""
    is_counted: bool = False

    @property
    def is_refuted(self) -> bool:
        """Whether an identity fails by more than its noise."""
        return bool(self.violation or self._find_outlier())

    @property
    def has_only_excess_noise(self) -> bool:
        is_slope_plausible = self.violation is None and abs(self.slope.score) <= MAX_SLOPE_SCORE
        return is_slope_plausible and bool(self.energy_scores.max() > MAX_RESIDUAL_SCORE)

    @property
    def is_accepted(self) -> bool:
        return self.find_rejection() is None

    @property
    def has_weak_slope(self) -> bool:
        return 1 + self.slope.deviation < MIN_CONFIRMATION_SCORE * self.slope.standard_error

    def describe_size(self) -> str:
        return f"the gradient is about {1 + self.slope.deviation:.2f} times the hand-offs' value"

    def find_rejection(self) -> str | None:
        """Return why the upload must not enter the step, if it must not."""
        if reason := self.violation or self._find_outlier():
            return reason
        norm_ratio = self.norm_ratio or self.history_ratio or math.inf
        # With an ordinary norm, the worker did not inflate the noise to widen its tolerance.
        if norm_ratio > OUTLIER_NORM_RATIO:
            if not self.is_confirmed:
                return self.describe_size()
            if self.has_weak_slope and self.scale_mean_square > MAX_UNCONFIRMED_MEAN_SQUARE:
                return "neither identity tells the gradient from noise"
        is_large = self.slope.deviation > LARGE_DEVIATION and self.slope.score > LARGE_SLOPE_SCORE
        if is_large and (self.norm_ratio or math.inf) > LARGE_NORM_RATIO:
            return self.describe_size()
        return None

    def _find_outlier(self) -> str | None:
        if abs(self.slope.score) > MAX_SLOPE_SCORE:
            return self.describe_size()
        for name, score, limit in (
            ("staleness", self.staleness_score, MAX_SLOPE_SCORE),
            ("rotation residual", self.rotation_energy_score, MAX_RESIDUAL_SCORE),
            ("scale residual", self.energy_scores.max(), MAX_RESIDUAL_SCORE),
        ):
            if score > limit:
                return f"the {name} is {score:.1f} standard errors, above the limit of {limit}"
        return None


class _Tables(NamedTuple):
    """What the checks of an upload derive from the weights and the optimizer state."""

    checksum: Checksum
    preconditioner: Preconditioner
    count_sketcher: CountSketcher


def _derive_seed(secret: bytes, purpose: str) -> int:
    return int.from_bytes(blake3.blake3(f"{purpose}/".encode() + secret).digest())


class UploadInspector:
    """Immutable and thread-safe. One instance must see all three passes of a share."""

    def __init__(
        self, layout: StageLayout, config: RunConfig, context: AttemptContext, secret: bytes
    ) -> None:
        seed = _derive_seed(secret, f"checksum/{layout.stage_index}/{context.attempt_number}")
        self._probes = Probes(layout, context.replica, seed)
        self._layout, self._hand_off_codec = layout, config.compression.hand_off
        self._drift_seed = _derive_seed(secret, "drift")
        self._has_hand_offs = layout.model.stage_count > 1
        self._tables: _Tables | AttemptContext = context
        """The tables replace the context, which would retain the optimizer state."""
        self._tables_lock = threading.Lock()

    def prepare_tables(self) -> _Tables:
        """Compute the tables once. That takes several passes over the stage's parameters."""
        with self._tables_lock:
            if isinstance(self._tables, AttemptContext):
                replica, second_moment = self._tables.replica, self._tables.second_moment
                grid = create_grid(self._layout)
                preconditioner = Preconditioner(grid, second_moment)
                count_sketcher = CountSketcher(grid, preconditioner.stage_weights, self._drift_seed)
                factors = count_sketcher.block_factors
                checksum = Checksum(
                    self._layout, self._hand_off_codec, replica, self._probes, factors
                )
                self._tables = _Tables(checksum, preconditioner, count_sketcher)
            return self._tables

    def sketch_forward(self, inputs: HandOffs, outputs: HandOffs) -> list[ForwardSketch]:
        return self._probes.sketch_forward(inputs, outputs)

    def sketch_backward(
        self,
        forward_sketches: Sequence[ForwardSketch],
        output_gradients: HandOffs | None,
        input_gradients: HandOffs | None,
    ) -> list[BackwardSketch]:
        return self._probes.sketch_backward(forward_sketches, output_gradients, input_gradients)

    def observe_uploads(
        self,
        worker_ids: Sequence[int],
        microbatches: Sequence[Sequence[int]],
        sketches: Sequence[Sequence[BackwardSketch]],
        gradients: Tensor | Sequence[ValueReader],
        codec_names: Sequence[str],
    ) -> list[UploadObservation]:
        """Measure the decoded `gradients`: [shares, parameters], or one reader for each share."""
        readers = map(create_reader, gradients) if isinstance(gradients, Tensor) else gradients
        rows = zip(worker_ids, microbatches, sketches, readers, codec_names, strict=True)
        return [self._observe_upload(*row) for row in rows]

    @np.errstate(all="ignore")
    def _observe_upload(
        self,
        worker_id: int,
        microbatches: Sequence[int],
        sketches: Sequence[BackwardSketch],
        read_values: ValueReader,
        codec_name: str,
    ) -> UploadObservation:
        share = sum_sketches(sketches)
        checksum, preconditioner, count_sketcher = self.prepare_tables()
        result = checksum.check_upload(share, len(sketches), read_values, codec_name)
        energy = share.get_squared_norm() if self._has_hand_offs else len(sketches) ** 2
        return UploadObservation(
            worker_id,
            microbatches,
            result.find_violation(),
            result.rotation,
            result.slope,
            result.is_confirmed,
            result.rotation_energy_score,
            result.energy_scores,
            preconditioner.compute_log_norms(result.squared_norms, energy),
            float(np.square(result.scale_scores).mean()),
            fold_scores(result.scale_scores),
            count_sketcher.fold_buckets(result.sketch.buckets),
            is_subsampled=RELATIVE_ERRORS.get(codec_name, 0) > 1,
        )

"""Measures the uploads of one attempt as they arrive."""

from collections.abc import Sequence
from dataclasses import dataclass

import blake3
import numpy as np
from torch import Tensor

from stagewise.config import RunConfig
from stagewise.model.layout import StageLayout
from stagewise.verification.checksum import Checksum, Slope
from stagewise.verification.checksum_hand_offs import BackwardSketch, ForwardSketch, sum_sketches
from stagewise.verification.context import AttemptContext
from stagewise.verification.influence import OUTLIER_NORM_RATIO, Preconditioner
from stagewise.verification.uploads_drift import CountSketcher, fold_scores


@dataclass(eq=False)
class UploadObservation:
    """The measurements of one upload. The judge fills in the fields that have a default."""

    worker_id: int
    microbatches: Sequence[int]
    violation: str | None
    slope: Slope
    log_norms: np.ndarray
    residuals: np.ndarray
    """The standard scores of the scale identities."""
    count_sketch: np.ndarray
    norm_ratio: float | None = None
    """The norm as a multiple of the cohort's, if there is a quorum."""
    residual_drift: float = 0.0
    is_counted: bool = False

    @property
    def passed_checksum(self) -> bool:
        return self.violation is None and self.slope.is_confirmed

    @property
    def is_accepted(self) -> bool:
        """An unconfirmed slope is excused if the worker did not inflate the norm, and the noise."""
        has_ordinary_norm = self.norm_ratio is not None and self.norm_ratio <= OUTLIER_NORM_RATIO
        return self.passed_checksum or (self.violation is None and has_ordinary_norm)


def _derive_seed(secret: bytes, purpose: str) -> int:
    return int.from_bytes(blake3.blake3(f"{purpose}/".encode() + secret).digest())


class UploadInspector:
    """Immutable and thread-safe. One instance must see all three passes of a share."""

    def __init__(
        self, layout: StageLayout, config: RunConfig, context: AttemptContext, secret: bytes
    ) -> None:
        seed = _derive_seed(secret, f"checksum/{layout.stage_index}/{context.attempt_number}")
        self._checksum = Checksum(layout, config.compression.hand_off, context.replica, seed)
        self._preconditioner = Preconditioner(self._checksum.grid, context.second_moment)
        self._has_hand_offs = layout.model.stage_count > 1
        self._count_sketcher = CountSketcher(
            self._checksum.grid, self._preconditioner.stage_weights, _derive_seed(secret, "drift")
        )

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
        rows = zip(worker_ids, microbatches, sketches, gradients.unbind(), codec_names, strict=True)
        return [self._observe_upload(*row) for row in rows]

    @np.errstate(all="ignore")
    def _observe_upload(
        self,
        worker_id: int,
        microbatches: Sequence[int],
        sketches: Sequence[BackwardSketch],
        gradient: Tensor,
        codec_name: str,
    ) -> UploadObservation:
        share = sum_sketches(sketches)
        result = self._checksum.check_upload(share, gradient, codec_name)
        energy = share.get_squared_norm() if self._has_hand_offs else len(sketches) ** 2
        return UploadObservation(
            worker_id,
            microbatches,
            result.find_violation(),
            result.slope,
            self._preconditioner.compute_log_norms(result.squared_norms, energy),
            fold_scores(result.scale_scores),
            self._count_sketcher.sketch_gradient(gradient),
        )

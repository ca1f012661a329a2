"""Measures the uploads of one attempt as they arrive."""

import threading
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import blake3
import numpy as np
from torch import Tensor

from stagewise.codecs.hand_off import HandOffs
from stagewise.config import RunConfig
from stagewise.model.layout import StageLayout
from stagewise.verification.checksum import Checksum, Slope
from stagewise.verification.checksum_hand_offs import (
    BackwardSketch,
    ForwardSketch,
    Probes,
    sum_sketches,
)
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
                checksum = Checksum(self._layout, self._hand_off_codec, replica, self._probes)
                preconditioner = Preconditioner(checksum.grid, second_moment)
                weights = preconditioner.stage_weights
                count_sketcher = CountSketcher(checksum.grid, weights, self._drift_seed)
                self._tables = _Tables(checksum, preconditioner, count_sketcher)
            return self._tables

    def sketch_forward(
        self, inputs: HandOffs, outputs: HandOffs, labels: Tensor | None
    ) -> list[ForwardSketch]:
        """Return one sketch for each microbatch. No identity involves the `labels`."""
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
        checksum, preconditioner, count_sketcher = self.prepare_tables()
        result = checksum.check_upload(share, gradient, codec_name)
        energy = share.get_squared_norm() if self._has_hand_offs else len(sketches) ** 2
        return UploadObservation(
            worker_id,
            microbatches,
            result.find_violation(),
            result.slope,
            preconditioner.compute_log_norms(result.squared_norms, energy),
            fold_scores(result.scale_scores),
            count_sketcher.sketch_gradient(gradient),
        )

"""Measures the uploads of one attempt as they arrive."""

import threading
from collections.abc import Sequence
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
from stagewise.verification.context import AttemptContext
from stagewise.verification.influence import Preconditioner
from stagewise.verification.uploads_drift import CountSketcher, fold_scores
from stagewise.verification.uploads_observation import UploadObservation
from stagewise.verification.uploads_repeats import Fingerprint, create_fingerprint


class _Tables(NamedTuple):
    """What the checks of an upload derive from the weights and the optimizer state."""

    checksum: Checksum
    preconditioner: Preconditioner
    count_sketcher: CountSketcher


def derive_seed(secret: bytes, purpose: str) -> int:
    return int.from_bytes(blake3.blake3(f"{purpose}/".encode() + secret).digest())


class UploadInspector:
    """Thread-safe. One instance must see all three passes of a share."""

    def __init__(
        self, layout: StageLayout, config: RunConfig, context: AttemptContext, secret: bytes
    ) -> None:
        # The attempts of a step have the same probes, so that their shares can be compared.
        seed = derive_seed(secret, f"checksum/{layout.stage_index}/{context.step}")
        self._probes = Probes(layout, context.replica, seed)
        self._layout, self._hand_off_codec = layout, config.compression.hand_off
        self._drift_seed = derive_seed(secret, "drift")
        self._has_hand_offs = layout.model.stage_count > 1
        self._tables: _Tables | AttemptContext = context
        """The tables replace the context, which would retain the optimizer state."""
        self._tables_lock = threading.Lock()
        self._fingerprints: dict[int, Fingerprint] = {}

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
        reader: ValueReader,
        codec_name: str,
    ) -> UploadObservation:
        share = sum_sketches(sketches)
        checksum, preconditioner, count_sketcher = self.prepare_tables()
        result = checksum.check_upload(share, len(sketches), reader, codec_name)
        energy = share.get_squared_norm() if self._has_hand_offs else len(sketches) ** 2
        count_sketch = count_sketcher.fold_buckets(result.sketch.buckets)
        fingerprint, preceding = None, self._fingerprints.get(worker_id)
        if result.rotation is not None:
            fingerprint = create_fingerprint(count_sketch, result.rotation.expected)
            self._fingerprints[worker_id] = fingerprint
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
            count_sketch,
            is_subsampled=RELATIVE_ERRORS.get(codec_name, 0) > 1,
            has_gross_error=result.has_gross_error,
            fingerprint=fingerprint,
            preceding_fingerprint=preceding,
        )

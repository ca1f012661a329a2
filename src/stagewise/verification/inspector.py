"""Measures the results of one attempt as they arrive, and gates them.

The gate rejects only what no honest result can be, because its decision is final and it cannot see
how far the stage has drifted. The statistical verdict follows when the direction is sealed.
"""

from collections.abc import Sequence
from zlib import crc32

import numpy as np
from torch import Tensor

from stagewise.codecs.hand_off import HandOffs, decode_hand_offs, view_hand_offs
from stagewise.model.layout import StageLayout
from stagewise.verification.baseline import Predictor
from stagewise.verification.checksum_gradients import ValueReader
from stagewise.verification.features import (
    Measurements,
    measure_against_inputs,
    measure_hand_offs,
    select_retained_tokens,
)
from stagewise.verification.losses import find_impossible_losses, measure_losses
from stagewise.verification.observation import Observation
from stagewise.verification.sketch import Sketcher
from stagewise.verification.uploads import UploadInspector, UploadObservation

LOSS_RESOLUTION = 1e-6
"""A float32 loss below this value may be rounded to zero while its gradient is not."""
MIN_MAGNITUDE = 1e-6
"""Above this magnitude of the reference, an honest result does not underflow to zero."""


class Inspector:
    """Immutable and thread-safe. It stays usable after later attempts have begun."""

    def __init__(
        self,
        layout: StageLayout,
        attempt_number: int,
        sketcher: Sketcher,
        predictors: tuple[Predictor, Predictor],
        upload_inspector: UploadInspector,
    ) -> None:
        self._layout = layout
        self._attempt_number = attempt_number
        self._sketcher = sketcher
        self._forward_predictor, self._backward_predictor = predictors
        self._upload_inspector = upload_inspector

    @np.errstate(all="ignore")
    def observe_forward(
        self,
        worker_ids: Sequence[int],
        microbatches: Sequence[int],
        inputs: HandOffs,
        outputs: HandOffs,
        labels: Tensor | None,
    ) -> list[Observation]:
        """Measure a batch of activations, or of token losses at the last stage."""
        if self._layout.is_first:
            suffixes = np.asarray(inputs)
            references = view_hand_offs(self._sketcher.get_embeddings(suffixes))
        else:
            references = view_hand_offs(inputs)
            # After the first stage, the last token depends on all the others.
            suffixes = decode_hand_offs(references, references.token_count - 1)
        observations = [
            Observation(
                worker_id, microbatch, self._attempt_number, crc32(suffix.tobytes()), sketch
            )
            for worker_id, microbatch, suffix, sketch in zip(
                worker_ids,
                microbatches,
                suffixes,
                self._upload_inspector.sketch_forward(inputs, outputs),
                strict=True,
            )
        ]
        sketches = self._sketcher.project_rows(references)
        if not self._layout.is_last:
            results = view_hand_offs(outputs)
            pair = sketches, self._sketcher.project_rows(results)
            measurements = measure_hand_offs(*pair, self._forward_predictor, (references, results))
            _attach_hand_offs(observations, measurements, *pair)
        elif labels is None:
            raise ValueError("labels are required at the last stage")
        else:
            losses, full_inputs = np.asarray(outputs), decode_hand_offs(references)
            self._observe_losses(observations, full_inputs, sketches, losses, labels.numpy())
        for observation, rows in zip(observations, select_retained_tokens(sketches), strict=True):
            observation.input_rows = rows
        return observations

    @np.errstate(all="ignore")
    def observe_backward(
        self,
        forward: list[Observation],
        output_gradients: HandOffs | None,
        input_gradients: HandOffs | None,
    ) -> list[Observation]:
        """Measure the input gradients of the tasks that gave the `forward` observations."""
        sketches = self._upload_inspector.sketch_backward(
            [item.checksum_sketch for item in forward], output_gradients, input_gradients
        )
        observations = [
            Observation(
                item.worker_id, item.microbatch, item.attempt_number, item.input_fingerprint, sketch
            )
            for item, sketch in zip(forward, sketches, strict=True)
        ]
        if input_gradients is None:
            return observations
        full_results = view_hand_offs(input_gradients)
        results = self._sketcher.project_rows(full_results)
        if output_gradients is None:
            originals = None
            references = np.array([item.gradient_reference for item in forward])
        else:
            originals = view_hand_offs(output_gradients), full_results
            references = self._sketcher.project_rows(originals[0])
        measurements = measure_hand_offs(references, results, self._backward_predictor, originals)
        for item, features, rows in zip(forward, *measurements, strict=True):
            measure_against_inputs(item.input_rows, rows, features)
        _attach_hand_offs(observations, measurements, references, results)
        return observations

    def prepare_uploads(self) -> None:
        """Do the work that the first `observe_upload` would otherwise begin with."""
        self._upload_inspector.prepare_tables()

    def observe_upload(
        self, backward: list[Observation], reader: ValueReader, codec_name: str
    ) -> UploadObservation:
        """Measure one worker's weight gradient, summed over the `backward` tasks."""
        return self.observe_uploads([backward], [reader], [codec_name])[0]

    def observe_uploads(
        self,
        shares: Sequence[list[Observation]],
        gradients: Tensor | Sequence[ValueReader],
        codec_names: Sequence[str],
    ) -> list[UploadObservation]:
        """Measure `gradients` [shares, parameters], as `observe_upload` does for each row."""
        return self._upload_inspector.observe_uploads(
            [share[0].worker_id for share in shares],
            [[item.microbatch for item in share] for share in shares],
            [[item.checksum_sketch for item in share] for share in shares],
            gradients,
            codec_names,
        )

    def _observe_losses(
        self,
        observations: list[Observation],
        inputs: np.ndarray,
        input_sketches: np.ndarray,
        losses: np.ndarray,
        labels: np.ndarray,
    ) -> None:
        alignments, gradients = self._sketcher.compute_label_references(
            inputs, input_sketches, labels
        )
        gradients *= (LOSS_RESOLUTION - np.expm1(-losses))[..., None]
        features = measure_losses(input_sketches, alignments, losses, labels)
        _attach_features(observations, features)
        is_impossible = find_impossible_losses(
            alignments, losses, features, self._sketcher.max_loss
        )
        for row, observation in enumerate(observations):
            observation.gradient_reference = gradients[row]
            if is_impossible[row]:
                observation.violation = (
                    "the token losses are all equal, or outside the head's range"
                )


def _attach_features(observations: list[Observation], features: np.ndarray) -> None:
    is_finite = np.isfinite(features).all(1)
    for row, observation in enumerate(observations):
        observation.features = features[row]
        if not is_finite[row]:
            observation.violation = "the result is not finite, or too large to measure"


def _attach_hand_offs(
    observations: list[Observation],
    measurements: Measurements,
    references: np.ndarray,
    results: np.ndarray,
) -> None:
    _attach_features(observations, measurements.features)
    for row, observation in enumerate(observations):
        observation.rows = measurements.rows[row]
        is_zero = results[row, 0, 0] == 0 and not results[row].any()
        if is_zero and np.abs(references[row]).max() > MIN_MAGNITUDE:
            observation.violation = "the result is zero, but its input is not"

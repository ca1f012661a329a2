"""Measures the results of one attempt as they arrive, and gates them.

The gate rejects only what no honest result can be, because its decision is final and it cannot see
how far the stage has drifted. The statistical verdict follows when the direction is sealed.
"""

from collections.abc import Sequence

import numpy as np
from torch import Tensor

from stagewise.codecs.hand_off import HandOffCodec, HandOffs, decode_hand_offs, view_hand_offs
from stagewise.detection.hand_offs import rules
from stagewise.detection.hand_offs.baseline import (
    Baseline,
    fit_predictor,
    has_weight_change,
    sample_weights,
    update_moments,
)
from stagewise.detection.hand_offs.cohort import create_cohort
from stagewise.detection.hand_offs.features import (
    Measurements,
    measure_against_inputs,
    measure_hand_offs,
    select_retained_tokens,
)
from stagewise.detection.hand_offs.fences import (
    Fences,
    compute_statistics,
    extend_violations,
    update_average,
)
from stagewise.detection.hand_offs.losses import LossFences, find_impossible_losses, measure_losses
from stagewise.detection.hand_offs.observation import Flag, Observation
from stagewise.detection.hand_offs.sketch import MAX_SKETCH_SIZE, Sketcher, create_projection
from stagewise.model.layout import StageLayout

LOSS_RESOLUTION = 1e-6
"""A float32 loss below this value may be rounded to zero while its gradient is not."""
MIN_MAGNITUDE = 1e-6
"""Above this magnitude of the reference, an honest result does not underflow to zero."""


class Inspector:
    """Immutable and thread-safe. It stays usable after later attempts have begun."""

    def __init__(
        self,
        layout: StageLayout,
        hand_off_codec: str,
        secret: bytes,
        replica: Tensor,
        baselines: tuple[Baseline, Baseline],
        is_untrained: bool,
    ) -> None:
        self._layout, self._baselines, self._is_untrained = layout, baselines, is_untrained
        self._sketcher = Sketcher(layout, replica, create_projection(layout, secret))
        self._weight_sample = sample_weights(replica)
        codec = HandOffCodec(hand_off_codec, 1, layout.model.hidden_size)
        energy = max(1e-4, 2 * codec.relative_error**2)
        size = min(layout.model.hidden_size, MAX_SKETCH_SIZE)
        self._forward_predictor = fit_predictor(baselines[0].moments, size, 1e-9, energy)
        self._backward_predictor = fit_predictor(baselines[1].moments, size, 0.03, energy)
        forward = rules.FIRST_STAGE_LIMITS if layout.is_first else rules.ACTIVATION_LIMITS
        backward = rules.LAST_STAGE_LIMITS if layout.is_last else rules.GRADIENT_LIMITS
        self._rules: tuple[Fences, Fences] = (
            LossFences(layout.model) if layout.is_last else rules.HandOffFences(forward, energy),
            rules.HandOffFences(backward, energy),
        )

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
        observations = [Observation(*pair) for pair in zip(worker_ids, microbatches, strict=True)]
        sketches = self._sketcher.project_rows(references)
        if not self._layout.is_last:
            results = view_hand_offs(outputs)
            pair = sketches, self._sketcher.project_rows(results)
            measurements = measure_hand_offs(*pair, self._forward_predictor)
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
        worker_ids: Sequence[int],
        forward: list[Observation],
        output_gradients: HandOffs | None,
        input_gradients: HandOffs | None,
    ) -> list[Observation]:
        """Measure the input gradients of the tasks that gave the `forward` observations."""
        observations = [
            Observation(worker_id, item.microbatch)
            for worker_id, item in zip(worker_ids, forward, strict=True)
        ]
        if input_gradients is None:
            return observations
        full_results = view_hand_offs(input_gradients)
        results = self._sketcher.project_rows(full_results)
        if output_gradients is None:
            references = np.array([item.gradient_reference for item in forward])
        else:
            references = self._sketcher.project_rows(view_hand_offs(output_gradients))
        measurements = measure_hand_offs(references, results, self._backward_predictor)
        for item, features, rows in zip(forward, *measurements, strict=True):
            measure_against_inputs(item.input_rows, rows, features)
        _attach_hand_offs(observations, measurements, references, results)
        return observations

    @np.errstate(all="ignore")
    def find_flags(self, cohort: list[Observation], is_forward: bool) -> dict[int, Flag]:
        """Return the flags of a cohort by microbatch."""
        flags = {item.microbatch: Flag(True, item.violation) for item in cohort if item.violation}
        measured = [item for item in cohort if item.features is not None and not item.violation]
        if not measured:
            return flags
        baseline, fences = self._baselines[not is_forward], self._rules[not is_forward]
        statistics = baseline.statistics
        if baseline.weight_sample is not None and has_weight_change(
            self._weight_sample, baseline.weight_sample, fences.get_max_weight_change(statistics)
        ):
            statistics = None
        features = np.array([item.features for item in measured])
        groups = create_cohort([item.worker_id for item in measured])
        current = compute_statistics(features, groups, fences.get_tie_breakers(statistics))
        rows = fences.find_flags(features, groups, current, statistics, self._is_untrained)
        rows |= extend_violations(rows, groups)
        return flags | {measured[row].microbatch: flag for row, flag in rows.items()}

    def update_baseline(
        self, baseline: Baseline, clean: list[Observation], is_forward: bool
    ) -> Baseline:
        """Return `baseline` moved toward the `clean` results, with one vote for each worker."""
        clean = [item for item in clean if item.features is not None and not item.violation]
        if not clean:
            return baseline
        groups = create_cohort([item.worker_id for item in clean], 24)
        features = np.array([item.features for item in clean])
        indices = groups.rows.T[groups.is_valid.T][:24].tolist()
        rows = [rows for index in indices if (rows := clean[index].rows) is not None]
        return Baseline(
            update_moments(baseline.moments, np.concatenate(rows)) if rows else None,
            self._rules[not is_forward].update_baseline(baseline.statistics, features, groups),
            update_average(baseline.weight_sample, self._weight_sample),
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

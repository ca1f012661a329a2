"""Measures the hand-offs of one attempt as they arrive, and flags them when a cohort is sealed."""

import dataclasses
from collections.abc import Sequence

import numpy as np
from torch import Tensor

from stagewise.codecs.hand_off import HandOffCodec, HandOffs, view_hand_offs
from stagewise.codecs.hand_off_kernels import EncodedHandOffs
from stagewise.detection.hand_offs.baseline import (
    Baseline,
    Moments,
    Predictor,
    Statistics,
    compute_weight_change,
    fit_predictor,
    sample_weights,
    update_average,
    update_moments,
    update_statistics,
)
from stagewise.detection.hand_offs.cohort import compute_statistics, group_rows
from stagewise.detection.hand_offs.features import (
    MIN_ROUNDING_ENERGY,
    Feature,
    Measurements,
    compute_min_slope_errors,
    compute_widenings,
    find_rescaling,
    measure_hand_offs,
    predict_untrained_centers,
)
from stagewise.detection.hand_offs.losses import (
    LossFeature,
    adapt_to_shape,
    compute_loss_widenings,
    find_impossible_losses,
    measure_losses,
    predict_untrained_loss_centers,
)
from stagewise.detection.hand_offs.observation import Flag, Observation
from stagewise.detection.hand_offs.projection import WIDTH
from stagewise.detection.hand_offs.rules import (
    can_flag_doubled_losses,
    find_baseline_flags,
    find_cohort_outliers,
    select_thresholds,
)
from stagewise.detection.hand_offs.sketch import Sketcher, Tables, create_projection
from stagewise.detection.hand_offs.untrained import compute_min_input_fraction
from stagewise.model.labels import get_token_ids, mark_counted
from stagewise.model.layout import StageLayout

FORWARD_TOKEN_FLOOR, BACKWARD_TOKEN_FLOOR = 1e-9, 0.03
"""A token with almost no gradient of its own receives some through attention, and weighs less."""
MAX_BASELINE_MICROBATCHES = 24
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
        replica: Tensor | Tables,
        baselines: tuple[Baseline, Baseline],
        is_untrained: bool,
        is_waived: bool = False,
    ) -> None:
        """`baselines` are forward and backward. `is_untrained`: the weights are still random.

        With `is_waived`, the baseline rule finds only outliers. With `Tables` in place of the
        replica, it can only observe.
        """
        self._layout, self.baselines, self._is_untrained = layout, baselines, is_untrained
        self.secret, self._is_waived = secret, is_waived
        self._sketcher: Sketcher | Tensor | Tables = replica
        """The replica, until `load_sketcher` has copied what it needs."""
        self._weight_sample = (
            sample_weights(replica) if isinstance(replica, Tensor) else np.empty(0)
        )
        codec = HandOffCodec(hand_off_codec, 1, layout.model.hidden_size)
        self._rounding_energy = max(MIN_ROUNDING_ENERGY, 2 * codec.relative_error**2)
        self._dither_energy = codec.relative_error**2 * codec.has_dither
        self._forward_predictor = self._fit_predictor(baselines[0].moments, is_forward=True)
        self._backward_predictor = self._fit_predictor(baselines[1].moments, is_forward=False)

    def load_sketcher(self) -> Sketcher:
        """The first call copies the embedding or the head, and releases the replica."""
        if not isinstance(sketcher := self._sketcher, Sketcher):
            projection = create_projection(self._layout, self.secret)
            self._sketcher = sketcher = Sketcher(self._layout, sketcher, projection)
        return sketcher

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
            references = view_hand_offs(self.load_sketcher().get_embeddings(suffixes))
        else:
            references = view_hand_offs(inputs)
        observations = [Observation(*pair) for pair in zip(worker_ids, microbatches, strict=True)]
        sketches = self.load_sketcher().project_rows(references)
        if not self._layout.is_last:
            results = view_hand_offs(outputs)
            pair = sketches, self.load_sketcher().project_rows(results)
            measurements = measure_hand_offs(*pair, self._forward_predictor)
            _attach_hand_offs(observations, measurements, *pair)
        elif labels is None:
            raise ValueError("labels are required at the last stage")
        else:
            losses = np.asarray(outputs)
            self._observe_losses(observations, references, sketches, losses, labels.numpy())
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
        results = self.load_sketcher().project_rows(view_hand_offs(input_gradients))
        if output_gradients is None:
            references = np.array([item.gradient_reference for item in forward])
        else:
            references = self.load_sketcher().project_rows(view_hand_offs(output_gradients))
        measurements = measure_hand_offs(references, results, self._backward_predictor)
        column = LossFeature.INPUT_SIZE if self._layout.is_last else Feature.INPUT_SIZE
        measurements.features[:, Feature.INPUT_SIZE] = _stack_features(forward)[:, column]
        slope_errors = measurements.features[:, Feature.SLOPE_ERROR]
        np.maximum(slope_errors, compute_min_slope_errors(references), out=slope_errors)
        _attach_hand_offs(observations, measurements, references, results)
        return observations

    @np.errstate(all="ignore")
    def find_flags(self, cohort: list[Observation], is_forward: bool) -> dict[int, Flag]:
        """Return the flags of a cohort by microbatch."""
        flags = {item.microbatch: Flag(True, item.violation) for item in cohort if item.violation}
        if not (measured := _select_measured(cohort)):
            return flags
        features, worker_ids = _stack_features(measured), [item.worker_id for item in measured]
        thresholds = select_thresholds(self._layout, is_forward)
        row_flags = find_cohort_outliers(features, worker_ids, thresholds)
        statistics, weight_change = self._select_statistics(features, worker_ids, is_forward)
        if statistics is not None and weight_change < 1:
            if self._layout.is_last and is_forward:
                widenings = compute_loss_widenings(features, statistics)
                statistics, shape_widening = adapt_to_shape(self._layout.model, statistics)
                widenings += shape_widening
            else:
                widenings = compute_widenings(features, statistics)
            # New weights and new data each scale a feature, so their factors multiply.
            widenings = (1 + weight_change) * (1 + widenings) - 1
            found = find_baseline_flags(features, worker_ids, statistics, widenings, thresholds)
            for row, flag in found.items():
                is_violation = flag.is_violation and not self._is_waived
                row_flags[row] = Flag(is_violation, flag.detail, is_waivable=is_violation)
        return flags | {measured[row].microbatch: flag for row, flag in row_flags.items()}

    def update_baseline(
        self, baseline: Baseline, clean: list[Observation], is_forward: bool
    ) -> Baseline:
        """Return `baseline` moved toward the `clean` results, with one vote for each worker."""
        if not (clean := _select_measured(clean)):
            return baseline
        worker_ids = [item.worker_id for item in clean]
        lower, upper, spreads = compute_statistics(_stack_features(clean), worker_ids)
        interleaved = group_rows(worker_ids).T
        indices, moments = interleaved[interleaved >= 0].tolist(), baseline.moments
        rows = [rows for index in indices if (rows := clean[index].rows) is not None]
        if rows := rows[:MAX_BASELINE_MICROBATCHES]:
            moments = update_moments(moments, np.concatenate(rows))
        current = Statistics((lower + upper) / 2, spreads)
        if rows and baseline.moments is None and not self._is_untrained:
            # The slope depends on the whitening, which the first results of a checkpoint lack.
            references, results = map(np.ascontiguousarray, np.split(np.array(rows), 2, axis=2))
            predictor = self._fit_predictor(moments, is_forward)
            slopes = measure_hand_offs(references, results, predictor).features[:, Feature.SLOPE]
            movement = np.median(slopes) - current.centers[Feature.SLOPE]
            current.centers[Feature.SLOPE] += movement
            spreads[Feature.SLOPE] = max(spreads[Feature.SLOPE], abs(movement))
        return Baseline(
            moments,
            update_statistics(baseline.statistics, current),
            update_average(baseline.weight_sample, self._weight_sample),
        )

    def can_checksum_confirm(self, violations: list[Observation], is_forward: bool) -> bool:
        """Return whether a confirmed upload would show the baseline of `violations` to be wrong.

        The checksum does not involve the losses. See also `find_rescaling`.
        """
        statistics = self.baselines[0 if is_forward else 1].statistics
        if statistics is None or self._is_untrained or (self._layout.is_last and is_forward):
            return False
        return _select_measured(violations) == violations

    def find_rescaling(self, result: Observation, is_forward: bool) -> float | None:
        """Return the factor by which `result` may be a usual one, or None if it has no large one.

        The checksum still holds if all its terms are scaled. An activation that passed rules that
        out for the input gradient of a middle stage.
        """
        statistics = self.baselines[0 if is_forward else 1].statistics
        if (
            statistics is None
            or result.features is None
            or not (is_forward or self._layout.is_last)
        ):
            return None
        return find_rescaling(result.features, statistics.centers)

    def needs_loss_audits(self) -> bool:
        """Return whether the statistics would miss a doubled loss, as with a large vocabulary."""
        if not self._layout.is_last or self._is_untrained:
            return False
        statistics = self.baselines[0].statistics
        return statistics is None or not can_flag_doubled_losses(
            statistics.centers, statistics.spreads
        )

    def _fit_predictor(self, moments: Moments | None, is_forward: bool) -> Predictor:
        size = min(self._layout.model.hidden_size, WIDTH)
        token_floor = FORWARD_TOKEN_FLOOR if is_forward else BACKWARD_TOKEN_FLOOR
        predictor = fit_predictor(moments, size, token_floor, self._rounding_energy)
        return dataclasses.replace(predictor, dither_energy=self._dither_energy)

    def _select_statistics(
        self, features: np.ndarray, worker_ids: list[int], is_forward: bool
    ) -> tuple[Statistics | None, float]:
        """Return what is expected of the `features`, and the change of the weights since then."""
        if self._is_untrained:
            medians = compute_statistics(features, worker_ids).lower_medians
            if self._layout.is_last and is_forward:
                centers = predict_untrained_loss_centers(medians, self._layout.model)
            else:
                centers = predict_untrained_centers(medians)
                if self._layout.is_last:
                    input_size = medians[Feature.INPUT_SIZE]
                    min_slope = compute_min_input_fraction(self._layout.model, input_size)
                    centers[Feature.SLOPE] *= np.clip(medians[Feature.SLOPE], min_slope, 1)
            return Statistics(centers, np.zeros_like(centers)), 0.0
        baseline = self.baselines[0 if is_forward else 1]
        if baseline.weight_sample is None:
            return baseline.statistics, 0.0
        return baseline.statistics, compute_weight_change(
            self._weight_sample, baseline.weight_sample, self._layout.model.hidden_size
        )

    def _observe_losses(
        self,
        observations: list[Observation],
        inputs: EncodedHandOffs,
        input_sketches: np.ndarray,
        losses: np.ndarray,
        labels: np.ndarray,
    ) -> None:
        labels, is_counted = get_token_ids(labels), mark_counted(labels)
        alignments, gradients = self.load_sketcher().compute_label_references(
            inputs, input_sketches, labels
        )
        gradients *= ((LOSS_RESOLUTION - np.expm1(-losses)) * is_counted)[..., None]
        features = measure_losses(input_sketches, alignments, losses, labels)
        _attach_features(observations, features)
        is_impossible = find_impossible_losses(
            alignments, losses, features, self.load_sketcher().max_loss
        )
        for row, observation in enumerate(observations):
            observation.gradient_reference = gradients[row]
            if is_impossible[row]:
                observation.violation = (
                    "the token losses are all equal, or outside the head's range"
                )


def _select_measured(observations: list[Observation]) -> list[Observation]:
    return [item for item in observations if item.features is not None and not item.violation]


def _stack_features(observations: list[Observation]) -> np.ndarray:
    return np.array([item.features for item in observations])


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

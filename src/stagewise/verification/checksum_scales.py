"""The scale identities, which tie the tensors of a gradient to each other.

Multiplying the weights that produce an inner channel by a constant, and dividing those that consume
it, leaves the stage's output unchanged. So for each such channel, `weights * gradient` has the same
sum on both sides. These sums include every parameter but the embedding, also the norm gains and
the part of a matrix that the rotation identity cannot see.
"""

import functools
import math
from typing import NamedTuple

import numpy as np

from stagewise.model.layout import FINAL_NORM_NAME, HEAD_NAME, StageLayout
from stagewise.verification.checksum_gradients import NEGLIGIBLE_ENERGY, GradientSketch, create_grid

MAX_SCORE = 3.0
"""Limits the effect of one channel, whose noise can have heavy tails."""
MIN_VARIANCE_FRACTION = 1e-8
"""Of the stage's mean. The codec rounds blocks that are far below the largest one to zero."""
MLP_IDENTITIES = slice(3, None, 4)
"""Those between the up and the down matrix, among all identities of a stage."""


class ScaleResiduals(NamedTuple):
    """The residuals of one upload."""

    scores: np.ndarray
    """[channels]: each residual divided by its standard error."""
    mean_squares: np.ndarray
    """[identities]: of the `scores`."""
    channel_counts: np.ndarray


class ScaleIdentities:
    """The identities of one stage, as sums of the lines of a `GradientSketch`."""

    def __init__(self, layout: StageLayout) -> None:
        self._grid = create_grid(layout)
        identities = []
        for layer_index in layout.layer_indices:
            prefix = f"model.layers.{layer_index}."
            names = [name for name in layout.shapes if name.startswith(prefix)]
            attention_norm, query, key, value, output, mlp_norm, gate, up, down = names
            # With grouped-query attention, several query heads consume a value channel.
            heads = self._get_columns(output).reshape(
                layout.key_value_head_count, -1, layout.head_size
            )
            identities += [
                list(map(self._get_columns, (attention_norm, query, key, value))),
                [self._get_rows(value), *(group.ravel() for group in heads.swapaxes(0, 1))],
                list(map(self._get_columns, (mlp_norm, gate, up))),
                [self._get_rows(up), self._get_columns(down)],
            ]
        if layout.is_last:
            identities.append(list(map(self._get_columns, (FINAL_NORM_NAME, HEAD_NAME))))
        self._channel_counts = np.array([len(sides[0]) for sides in identities])
        self._score_starts = self._channel_counts.cumsum() - self._channel_counts
        self._producers = np.concatenate([sides[0] for sides in identities])
        consumers = [
            (lines, start + np.arange(len(lines)))
            for start, sides in zip(self._score_starts, identities, strict=True)
            for lines in sides[1:]
        ]
        self._consumers, self._channels = map(np.concatenate, zip(*consumers, strict=True))

    def compute_residuals(
        self, sketch: GradientSketch, noise_fraction: float, gain_variance: float
    ) -> ScaleResiduals:
        """`noise_fraction` is the expected squared error of a block, divided by its energy.

        `gain_variance` is that of a factor that is common to a whole line. It dominates if the
        gradient is aligned with the weights, so that the terms of a sum do not cancel.
        """
        products, random_energies = sketch.line_sums.T
        aligned_energies = np.maximum(products**2 - 4 * random_energies, 0)
        variances = noise_fraction * random_energies + gain_variance * aligned_energies
        consumed = np.bincount(self._channels, products[self._consumers])
        totals = variances[self._producers] + np.bincount(
            self._channels, variances[self._consumers]
        )
        min_variance = MIN_VARIANCE_FRACTION * totals.mean() + NEGLIGIBLE_ENERGY
        scores = (products[self._producers] - consumed) / np.sqrt(totals + min_variance)
        scores = scores.clip(-MAX_SCORE, MAX_SCORE)
        mean_squares = np.add.reduceat(scores**2, self._score_starts) / self._channel_counts
        return ScaleResiduals(scores, mean_squares, self._channel_counts)

    def compute_head_product(
        self, sketch: GradientSketch, noise_fraction: float
    ) -> tuple[float, float]:
        """Return the inner product of the head with its gradient, and its standard error."""
        product, variance = sketch.line_sums[self._get_columns(HEAD_NAME)].sum(0).tolist()
        return product, math.sqrt(noise_fraction * variance)

    def _get_rows(self, name: str) -> np.ndarray:
        tensor = self._grid.tensors[name]
        return np.arange(tensor.lines.start, tensor.lines.start + tensor.shape[0])

    def _get_columns(self, name: str) -> np.ndarray:
        tensor = self._grid.tensors[name]
        return np.arange(tensor.lines.start + tensor.shape[0], tensor.lines.stop)


create_scale_identities = functools.cache(ScaleIdentities)

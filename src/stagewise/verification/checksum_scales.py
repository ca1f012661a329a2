"""The scale identities, which tie the tensors of a gradient to each other.

Multiplying the weights that produce an inner channel by a constant, and dividing those that consume
it, leaves the stage's output unchanged. So for each such channel, `weights * gradient` has the same
sum on both sides. These sums include every parameter but the embedding, also the norm gains and
the part of a matrix that the rotation identity cannot see.
"""

import itertools
import math
from typing import NamedTuple

import numpy as np
from torch import Tensor

from stagewise.model.layout import FINAL_NORM_NAME, HEAD_NAME, StageLayout
from stagewise.model.parallel import compute_column_products, compute_row_products
from stagewise.verification.checksum_gradients import MIN_ENERGY, BlockGrid

MAX_SCORE = 3.0
"""Limits the effect of one channel, whose noise can have heavy tails."""


class _Side(NamedTuple):
    """Adjacent tensors with equal widths, as one matrix."""

    values: slice
    blocks: slice
    weights: np.ndarray


class _Identity(NamedTuple):
    """The rows of `producer` are the channels, and so are the columns of `consumer`."""

    producer: _Side
    consumer: _Side
    column_groups: tuple[int, ...] | None
    """For grouped-query attention: [key/value heads, query heads in a group, head size]."""
    noise_fractions: np.ndarray
    """[channels]: each channel's part of the consumer's noise."""


class ScaleIdentities:
    """The identities of one stage under the weights of one attempt."""

    def __init__(self, layout: StageLayout, replica: Tensor, grid: BlockGrid) -> None:
        self._layout, self._grid, self._weights = layout, grid, replica.numpy()
        blocks = grid.view_blocks(replica)
        self._weight_mean_squares = compute_row_products(blocks, blocks) / grid.block_size
        offsets = itertools.accumulate(layout.sizes, initial=0)
        self._offsets = dict(zip(layout.shapes, offsets, strict=False))
        self._identities: list[_Identity] = []
        head_groups = (layout.key_value_head_count, -1, layout.head_size)
        for layer_index in layout.layer_indices:
            prefix = f"model.layers.{layer_index}."
            names = [name for name in layout.shapes if name.startswith(prefix)]
            attention_norm, query, key, value, output, mlp_norm, gate, up, down = names
            self._add_identity(attention_norm, [query, key, value])
            self._add_identity(value, [output], head_groups)
            self._add_identity(mlp_norm, [gate, up])
            self._add_identity(up, [down])
        if layout.is_last:
            self._add_identity(FINAL_NORM_NAME, [HEAD_NAME])
        channel_counts = np.array([len(item.noise_fractions) for item in self._identities])
        self._score_starts = channel_counts.cumsum() - channel_counts
        # A sum of n squared standard scores has the mean n and the deviation sqrt(2 * n).
        self._score_limits = 1.25 * channel_counts + 10 * np.sqrt(2 * channel_counts)

    def compute_scores(self, gradient: Tensor, block_noise: np.ndarray) -> np.ndarray:
        """Return the residual of each channel of each identity, divided by its standard error.

        `block_noise` is the expected squared error of each block of `gradient`.
        """
        values, variances = gradient.numpy(), block_noise * self._weight_mean_squares
        scores = []
        for producer, consumer, column_groups, noise_fractions in self._identities:
            rows = values[producer.values].reshape(producer.weights.shape)
            columns = values[consumer.values].reshape(consumer.weights.shape)
            column_sums = _sum_groups(
                compute_column_products(columns, consumer.weights), column_groups
            )
            residuals = compute_row_products(rows, producer.weights) - column_sums
            # A norm's gain has many channels in a block. A matrix has whole blocks in a channel.
            if rows.size == len(rows):
                row_variances = block_noise[producer.blocks].repeat(self._grid.block_size)
                row_variances *= producer.weights[:, 0] ** 2 / self._grid.block_size
            else:
                row_variances = variances[producer.blocks].reshape(len(rows), -1).sum(1)
            row_variances += noise_fractions * variances[consumer.blocks].sum()
            scores.append(residuals / np.sqrt(row_variances + MIN_ENERGY))
        return np.concatenate(scores).clip(-MAX_SCORE, MAX_SCORE)

    def compute_residual(self, scores: np.ndarray) -> float:
        """Return the largest sum of an identity's squared `scores`, as a fraction of its limit."""
        return float((np.add.reduceat(scores**2, self._score_starts) / self._score_limits).max())

    def compute_head_product(
        self, gradient: Tensor, block_noise: np.ndarray
    ) -> tuple[float, float]:
        """Return the inner product of the head with its gradient, and its standard error."""
        head = self._identities[-1].consumer
        rows = gradient.numpy()[head.values].reshape(head.weights.shape)
        variance = block_noise[head.blocks] @ self._weight_mean_squares[head.blocks]
        return float(compute_row_products(rows, head.weights).sum()), math.sqrt(variance)

    def _add_identity(
        self, producer: str, consumers: list[str], column_groups: tuple[int, ...] | None = None
    ) -> None:
        shapes = self._layout.shapes
        consumer = self._create_side(consumers, (-1, shapes[consumers[0]][1]))
        energies = compute_column_products(consumer.weights, consumer.weights)
        # The noise may be concentrated in a row that is unlike the others, hence the floor.
        fractions = np.maximum(energies / (energies.sum() + MIN_ENERGY), 1 / len(energies))
        self._identities.append(
            _Identity(
                self._create_side([producer], (shapes[producer][0], -1)),
                consumer,
                column_groups,
                _sum_groups(fractions, column_groups),
            )
        )

    def _create_side(self, names: list[str], shape: tuple[int, int]) -> _Side:
        start = self._offsets[names[0]]
        stop = self._offsets[names[-1]] + math.prod(self._layout.shapes[names[-1]])
        blocks = slice(start // self._grid.block_size, stop // self._grid.block_size)
        return _Side(slice(start, stop), blocks, self._weights[start:stop].reshape(shape))


def _sum_groups(columns: np.ndarray, groups: tuple[int, ...] | None) -> np.ndarray:
    return columns if groups is None else columns.reshape(groups).sum(1).ravel()

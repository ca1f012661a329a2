"""The hand-off side of the checksum: what a share's inputs, outputs and labels predict.

For inputs `x`, outputs `y` and their gradients, with one row per token, the prediction is the
antisymmetric part of `yᵀ·gy - xᵀ·gx`. It is kept only on secret probes, so a microbatch needs two
[probes, probes] matrices at any model width.
"""

import math
import sys
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.blocks import select_block_size
from stagewise.codecs.hand_off import MAX_BLOCK_SIZE
from stagewise.model.layout import StageLayout
from stagewise.model.matmul import multiply_matrices

MAX_PROBE_COUNT = 64
GAUSSIAN_PEAK_TO_RMS = 2.56
ROUNDING_CORRELATION = 0.03
"""Allowed between the rounding errors of any two tokens. Measured: up to 0.02, if the update is
about one step of the codec."""
MIN_RELATIVE_GAIN = 0.5
"""A channel whose norm gain is below this fraction of the median gets a proportionally lower
weight in the probes. The checksum divides by the gain, which amplifies the codec's noise."""


class LossBounds(NamedTuple):
    """What reported token losses imply for the head's gradient. Fields add over a share."""

    min_inner_product: float
    max_inner_product: float
    """The range of the inner product of the head with its gradient."""
    error_probability: float
    """One minus the probability of the label, which bounds the norm of a logit gradient."""
    microbatch_count: int


class _Projection(NamedTuple):
    """A worker's results on the probes."""

    rows: np.ndarray
    peak_squares: np.ndarray
    """For each token, the mean square of Gaussian values with the same maximum in each block. The
    maximum sets the step of the hand-off codec."""


class ForwardSketch(NamedTuple):
    """One microbatch after its forward pass."""

    inputs: np.ndarray | None
    outputs: _Projection | None
    token_ids: np.ndarray | None
    loss_bounds: LossBounds | None


class BackwardSketch(NamedTuple):
    """One microbatch after its backward pass, or the sum of a share."""

    products: np.ndarray
    """[2, probes, probes]: `yᵀ·gy` and `xᵀ·gx`. A product that the stage lacks is zero."""
    token_energy: float
    """The sum of the squared norms of each token's term in `products`."""
    rounding_energy: float
    """The same with the worker's `y` and `gx` replaced by noise of the size `peak_squares`."""
    common_error_rows: np.ndarray
    """[2, probes]: the sums of `gy` and of `x`, each token weighted by the size of that noise."""
    token_ids: np.ndarray | None
    loss_bounds: LossBounds | None

    def get_squared_norm(self) -> float:
        """Return the squared norm of `products`, a measure of the size of the share's gradient."""
        return float(np.vdot(self.products, self.products))

    def compute_rounding_noise(self) -> float:
        """Return the expected squared error of `products` at a relative hand-off error of 1.

        Equal tokens have equal errors, which add as coherently as the tokens' terms do. The terms
        of different tokens can cancel while their errors do not, hence the common error.
        """
        coherence = self.get_squared_norm() / (self.token_energy + sys.float_info.min)
        common_energy = float(np.vdot(self.common_error_rows, self.common_error_rows))
        return self.rounding_energy * (1 + coherence) + ROUNDING_CORRELATION * common_energy


def sum_sketches(sketches: Sequence[BackwardSketch]) -> BackwardSketch:
    """Return the sketch of a share. `sketches` is not empty."""
    products = sketches[0].products.copy()
    for sketch in sketches[1:]:
        products += sketch.products
    token_ids = [sketch.token_ids for sketch in sketches if sketch.token_ids is not None]
    bounds = [sketch.loss_bounds for sketch in sketches if sketch.loss_bounds is not None]
    return BackwardSketch(
        products,
        sum(sketch.token_energy for sketch in sketches),
        sum(sketch.rounding_energy for sketch in sketches),
        np.sum([sketch.common_error_rows for sketch in sketches], axis=0),
        np.concatenate(token_ids) if token_ids else None,
        LossBounds(*map(sum, zip(*bounds, strict=True))) if bounds else None,
    )


def _stack_projections(projections: list[_Projection | None]) -> _Projection:
    return _Projection(*map(np.array, zip(*filter(None, projections), strict=True)))


class Probes:
    """The secret probe vectors of one attempt: orthonormal columns, scaled by channel weights.

    A model with at most `MAX_PROBE_COUNT` channels is checked in full, on the identity basis.
    """

    def __init__(self, layout: StageLayout, replica: Tensor, seed: int) -> None:
        self._layout = layout
        hidden_size = layout.model.hidden_size
        self.count = min(hidden_size, MAX_PROBE_COUNT)
        self._block_size = select_block_size(hidden_size, MAX_BLOCK_SIZE)
        self._is_identity = self.count == hidden_size
        self.basis = torch.eye(hidden_size, self.count)
        if not self._is_identity:
            gaussian = np.random.default_rng(seed).standard_normal(self.basis.shape, np.float32)
            self.basis.copy_(torch.linalg.qr(torch.from_numpy(gaussian)).Q)
        gains = torch.stack([t for t in layout.split(replica).values() if t.ndim == 1]).abs_()
        limits = MIN_RELATIVE_GAIN * gains.median(1, keepdim=True).values
        self.channel_weights = (gains / limits).nan_to_num_(0.0).amin(0).clamp_(max=1)
        self.vectors = self.basis * self.channel_weights[:, None]
        self._squared_norm = self.vectors.square().sum().item()

    @np.errstate(all="ignore")
    def sketch_forward(self, inputs: Tensor, outputs: Tensor) -> list[ForwardSketch]:
        """Return one sketch for each microbatch of a batch."""
        missing = [None] * len(inputs)
        is_first, is_last = self._layout.is_first, self._layout.is_last
        return list(
            map(
                ForwardSketch,
                missing if is_first else self._project_rows(inputs),
                missing if is_last else map(_Projection, *self._project_results(outputs)),
                inputs.numpy().copy() if is_first else missing,
                self._compute_loss_bounds(outputs) if is_last else missing,
            )
        )

    @np.errstate(all="ignore")
    def sketch_backward(
        self,
        forward_sketches: Sequence[ForwardSketch],
        output_gradients: Tensor | None,
        input_gradients: Tensor | None,
    ) -> list[BackwardSketch]:
        """Return one sketch for each microbatch of a batch."""
        products = np.zeros((len(forward_sketches), 2, self.count, self.count), np.float32)
        energies = np.zeros((2, len(forward_sketches)))
        common_rows = np.zeros((len(forward_sketches), 2, self.count))
        if output_gradients is not None:
            outputs = _stack_projections([sketch.outputs for sketch in forward_sketches])
            gradient_rows = self._project_rows(output_gradients)
            np.matmul(outputs.rows.mT, gradient_rows, out=products[:, 0])
            energies += self._compute_energies(outputs, gradient_rows)
            common_rows[:, 0] = self._sum_weighted_rows(outputs, gradient_rows)
        if input_gradients is not None:
            input_rows = np.array([sketch.inputs for sketch in forward_sketches])
            gradients = self._project_results(input_gradients)
            np.matmul(input_rows.mT, gradients.rows, out=products[:, 1])
            energies += self._compute_energies(gradients, input_rows)
            common_rows[:, 1] = self._sum_weighted_rows(gradients, input_rows)
        token_ids = [sketch.token_ids for sketch in forward_sketches]
        loss_bounds = [sketch.loss_bounds for sketch in forward_sketches]
        columns = (products, *energies.tolist(), common_rows, token_ids, loss_bounds)
        return list(map(BackwardSketch._make, zip(*columns, strict=True)))

    def _project_rows(self, hand_offs: Tensor) -> np.ndarray:
        if self._is_identity:
            return (hand_offs * self.channel_weights).numpy()
        rows = multiply_matrices(hand_offs.flatten(0, 1), self.vectors)
        return rows.numpy().reshape(len(hand_offs), -1, self.count)

    def _project_results(self, hand_offs: Tensor) -> _Projection:
        blocks = hand_offs.unflatten(2, (-1, self._block_size))
        peaks = np.maximum(blocks.amax(3).numpy(), -blocks.amin(3).numpy())
        peak_squares = np.vecdot(peaks, peaks) / (peaks.shape[2] * GAUSSIAN_PEAK_TO_RMS**2)
        return _Projection(self._project_rows(hand_offs), peak_squares)

    def _compute_energies(self, results: _Projection, operand_rows: np.ndarray) -> np.ndarray:
        """Return [2, batch]: the terms of `token_energy` and of `rounding_energy`."""
        energies = np.vecdot(results.rows, results.rows), results.peak_squares * self._squared_norm
        return np.vecdot(energies, np.vecdot(operand_rows, operand_rows))

    def _sum_weighted_rows(self, results: _Projection, operand_rows: np.ndarray) -> np.ndarray:
        return (np.sqrt(results.peak_squares * self._squared_norm)[:, None] @ operand_rows)[:, 0]

    def _compute_loss_bounds(self, token_losses: Tensor) -> list[LossBounds]:
        """Bound `<head, gradient>`, which equals the mean loss minus the mean softmax entropy.

        The probability of the label confines the entropy, by Fano's inequality.
        """
        losses = token_losses.double()
        label_probabilities = losses.neg().exp_().clamp_(max=1)
        errors = 1 - label_probabilities
        upper = losses - torch.special.entr(label_probabilities) - torch.special.entr(errors)
        lower = upper - errors * math.log(self._layout.model.vocabulary_size)
        rows = torch.stack((lower, upper, errors), 1).mean(2).tolist()
        return [LossBounds._make((*row, 1)) for row in rows]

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
from numba import float32, float64, types
from torch import Tensor

from stagewise.codecs.blocks import select_block_size
from stagewise.codecs.hand_off import HandOffs, view_hand_offs
from stagewise.codecs.hand_off_kernels import MAX_BLOCK_SIZE
from stagewise.jit import compile_kernel
from stagewise.model.layout import StageLayout
from stagewise.verification.linear_algebra import (
    VECTOR_MATH,
    Matrix,
    Vector,
    accumulate_product,
    sum_squares,
)
from stagewise.verification.scan import fold_tokens

PROBE_COUNT = 64
MIN_WIDE_HIDDEN_SIZE = 512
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


@compile_kernel(
    types.UniTuple(float64, 2)(
        Matrix, Vector, Matrix, float32, types.intp, float32[:, :, ::1], float64[:, ::1]
    ),
    fastmath=VECTOR_MATH,
)
def _add_product(
    result_rows: np.ndarray,
    peak_squares: np.ndarray,
    operand_rows: np.ndarray,
    squared_probe_norm: np.float32,
    index: int,
    products: np.ndarray,
    common_error_rows: np.ndarray,
) -> tuple[float, float]:
    """Add to row `index` of both arrays. Return its `token_energy` and `rounding_energy`."""
    left, right = (result_rows, operand_rows) if index == 0 else (operand_rows, result_rows)
    accumulate_product(left.T, right, products[index])
    common_error_row = common_error_rows[index]
    token_energy = rounding_energy = np.float32(0)
    for token in range(len(result_rows)):
        operand = operand_rows[token]
        operand_energy = sum_squares(operand)
        noise_energy = peak_squares[token] * squared_probe_norm
        token_energy += sum_squares(result_rows[token]) * operand_energy
        rounding_energy += noise_energy * operand_energy
        noise = np.sqrt(noise_energy)
        for probe in range(len(operand)):
            common_error_row[probe] += noise * operand[probe]
    return float(token_energy), float(rounding_energy)


def get_probe_count(layout: StageLayout) -> int:
    """Double the probes where noise is high: at the last stage, and under massive activations."""
    hidden_size = layout.model.hidden_size
    is_noisy = layout.is_last or hidden_size >= MIN_WIDE_HIDDEN_SIZE
    return min(hidden_size, PROBE_COUNT * (2 if is_noisy else 1))


class Probes:
    """The secret probe vectors of one attempt: orthonormal columns, scaled by channel weights.

    Channel `c` is only in probe `c % count`, so a projection needs one multiplication for each
    value. A model with at most `count` channels is checked in full.
    """

    def __init__(self, layout: StageLayout, replica: Tensor, seed: int) -> None:
        self._layout = layout
        hidden_size = layout.model.hidden_size
        self.count = get_probe_count(layout)
        self._block_size = select_block_size(hidden_size, MAX_BLOCK_SIZE)
        self._is_identity = self.count == hidden_size
        self.basis = torch.eye(hidden_size, self.count)
        if not self._is_identity:
            # Nearly equal sizes: a few channels can hold most of the signal.
            draws = np.random.default_rng(seed).uniform(-0.5, 0.5, hidden_size).astype(np.float32)
            multipliers = torch.from_numpy(draws + np.copysign(1, draws))
            channels = torch.arange(hidden_size)
            self.basis[channels, channels % self.count] = multipliers
            self.basis /= self.basis.norm(dim=0)
        gains = torch.stack([t for t in layout.split(replica).values() if t.ndim == 1]).abs_()
        limits = MIN_RELATIVE_GAIN * gains.median(1, keepdim=True).values
        self.channel_weights = (gains / limits).nan_to_num_(0.0).amin(0).clamp_(max=1)
        self.vectors = self.basis * self.channel_weights[:, None]
        self._squared_norm = self.vectors.square().sum().item()
        self._multipliers = self.vectors.sum(1).numpy()

    @np.errstate(all="ignore")
    def sketch_forward(self, inputs: HandOffs, outputs: HandOffs) -> list[ForwardSketch]:
        """Return one sketch for each microbatch of a batch."""
        is_first, is_last = self._layout.is_first, self._layout.is_last
        missing = [None] * len(inputs if isinstance(inputs, Tensor) else inputs.payloads)
        return list(
            map(
                ForwardSketch,
                missing if is_first else self._project_rows(inputs),
                missing if is_last else self._project_results(outputs),
                np.asarray(inputs).copy() if is_first else missing,
                self._compute_loss_bounds(torch.as_tensor(outputs)) if is_last else missing,
            )
        )

    @np.errstate(all="ignore")
    def sketch_backward(
        self,
        forward_sketches: Sequence[ForwardSketch],
        output_gradients: HandOffs | None,
        input_gradients: HandOffs | None,
    ) -> list[BackwardSketch]:
        """Return one sketch for each microbatch of a batch."""
        missing = [None] * len(forward_sketches)
        return list(
            map(
                self._create_backward_sketch,
                forward_sketches,
                missing if output_gradients is None else self._project_rows(output_gradients),
                missing if input_gradients is None else self._project_results(input_gradients),
            )
        )

    def _create_backward_sketch(
        self,
        forward: ForwardSketch,
        output_gradient: np.ndarray | None,
        input_gradient: _Projection | None,
    ) -> BackwardSketch:
        products = np.zeros((2, self.count, self.count), np.float32)
        common_rows = np.zeros((2, self.count))
        output_terms = input_terms = (0.0, 0.0)
        if output_gradient is not None and forward.outputs is not None:
            output_terms = _add_product(
                *forward.outputs, output_gradient, self._squared_norm, 0, products, common_rows
            )
        if input_gradient is not None and forward.inputs is not None:
            input_terms = _add_product(
                *input_gradient, forward.inputs, self._squared_norm, 1, products, common_rows
            )
        return BackwardSketch(
            products,
            output_terms[0] + input_terms[0],
            output_terms[1] + input_terms[1],
            common_rows,
            forward.token_ids,
            forward.loss_bounds,
        )

    def _project_rows(self, hand_offs: HandOffs) -> np.ndarray:
        return fold_tokens(view_hand_offs(hand_offs), self._multipliers, self.count, 0)[0]

    def _project_results(self, hand_offs: HandOffs) -> list[_Projection]:
        rows, peak_squares = fold_tokens(
            view_hand_offs(hand_offs), self._multipliers, self.count, self._block_size
        )
        return list(map(_Projection, rows, peak_squares / GAUSSIAN_PEAK_TO_RMS**2))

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

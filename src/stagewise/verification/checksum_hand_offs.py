"""The hand-off side of the checksum: what a share's inputs, outputs and labels predict.

For inputs `x`, outputs `y` and their gradients, with one row per token, the prediction is the
antisymmetric part of `yᵀ·gy - xᵀ·gx`. It is kept only on secret probes, so a microbatch needs two
[probes, probes] matrices at any model width.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from stagewise.model.layout import StageLayout
from stagewise.model.matmul import multiply_matrices

MAX_PROBE_COUNT = 64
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
    """One hand-off: its rows on the probes, and each row's mean square over all channels."""

    rows: np.ndarray
    mean_squares: np.ndarray


class ForwardSketch(NamedTuple):
    """One microbatch after its forward pass."""

    inputs: _Projection | None
    outputs: _Projection | None
    token_ids: np.ndarray | None
    loss_bounds: LossBounds | None


class BackwardSketch(NamedTuple):
    """One microbatch after its backward pass, or the sum of a share."""

    products: np.ndarray
    """[2, probes, probes]: `yᵀ·gy` and `xᵀ·gx`. A product that the stage lacks is zero."""
    rounding_energy: float
    """The expected squared error of `products` if the worker's `y` and `gx` had independent errors
    as large as their values."""
    token_ids: np.ndarray | None
    loss_bounds: LossBounds | None

    def get_squared_norm(self) -> float:
        """Return the squared norm of `products`, a measure of the size of the share's gradient."""
        return float(np.vdot(self.products, self.products))


def sum_sketches(sketches: Sequence[BackwardSketch]) -> BackwardSketch:
    """Return the sketch of a share. `sketches` is not empty."""
    products = sketches[0].products.copy()
    for sketch in sketches[1:]:
        products += sketch.products
    token_ids = [sketch.token_ids for sketch in sketches if sketch.token_ids is not None]
    bounds = [sketch.loss_bounds for sketch in sketches if sketch.loss_bounds is not None]
    return BackwardSketch(
        products,
        sum(sketch.rounding_energy for sketch in sketches),
        np.concatenate(token_ids) if token_ids else None,
        LossBounds(*map(sum, zip(*bounds, strict=True))) if bounds else None,
    )


class Probes:
    """The secret probe vectors of one attempt: orthonormal columns, scaled by channel weights."""

    def __init__(self, layout: StageLayout, replica: Tensor, seed: int) -> None:
        self._layout = layout
        hidden_size = layout.model.hidden_size
        self.count = min(hidden_size, MAX_PROBE_COUNT)
        generator = np.random.default_rng(seed)
        gaussian = generator.standard_normal((hidden_size, self.count), dtype=np.float32)
        self.basis: Tensor = torch.linalg.qr(torch.from_numpy(gaussian)).Q.contiguous()
        gains = torch.stack([t for t in layout.split(replica).values() if t.ndim == 1]).abs_()
        limits = MIN_RELATIVE_GAIN * gains.median(1, keepdim=True).values
        self.channel_weights = (gains / limits).nan_to_num_(0.0).amin(0).clamp_(max=1)
        self.vectors = self.basis * self.channel_weights[:, None]
        self._squared_norm = self.vectors.square().sum().item()

    def sketch_forward(self, inputs: Tensor, outputs: Tensor) -> list[ForwardSketch]:
        """Return one sketch for each microbatch of a batch."""
        missing = [None] * len(inputs)
        is_first, is_last = self._layout.is_first, self._layout.is_last
        return list(
            map(
                ForwardSketch,
                missing if is_first else self._project_rows(inputs),
                missing if is_last else self._project_rows(outputs),
                inputs.numpy().copy() if is_first else missing,
                self._compute_loss_bounds(outputs) if is_last else missing,
            )
        )

    def sketch_backward(
        self,
        forward_sketches: Sequence[ForwardSketch],
        output_gradients: Tensor | None,
        input_gradients: Tensor | None,
    ) -> list[BackwardSketch]:
        """Return one sketch for each microbatch of a batch."""
        missing = [None] * len(forward_sketches)
        with np.errstate(all="ignore"):
            return list(
                map(
                    self._combine_projections,
                    forward_sketches,
                    missing if output_gradients is None else self._project_rows(output_gradients),
                    missing if input_gradients is None else self._project_rows(input_gradients),
                )
            )

    def _project_rows(self, hand_offs: Tensor) -> list[_Projection]:
        values = hand_offs.numpy()
        with np.errstate(all="ignore"):
            mean_squares = np.vecdot(values, values) / values.shape[2]
        return [
            _Projection(multiply_matrices(hand_off, self.vectors).numpy(), row_mean_squares)
            for hand_off, row_mean_squares in zip(hand_offs.unbind(), mean_squares, strict=True)
        ]

    def _combine_projections(
        self,
        forward: ForwardSketch,
        output_gradient: _Projection | None,
        input_gradient: _Projection | None,
    ) -> BackwardSketch:
        products = np.zeros((2, self.count, self.count), np.float32)
        rounding_energy = 0.0
        if forward.outputs is not None and output_gradient is not None:
            np.matmul(forward.outputs.rows.T, output_gradient.rows, out=products[0])
            rounding_energy += self._compute_rounding_energy(forward.outputs, output_gradient)
        if forward.inputs is not None and input_gradient is not None:
            np.matmul(forward.inputs.rows.T, input_gradient.rows, out=products[1])
            rounding_energy += self._compute_rounding_energy(input_gradient, forward.inputs)
        return BackwardSketch(products, rounding_energy, forward.token_ids, forward.loss_bounds)

    def _compute_rounding_energy(self, rounded: _Projection, exact: _Projection) -> float:
        return self._squared_norm * float(rounded.mean_squares @ np.vecdot(exact.rows, exact.rows))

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

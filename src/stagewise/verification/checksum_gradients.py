"""The weight-gradient side of the checksum: what an upload amounts to on the secret probes.

The rotation sum is `Σ W_inᵀ·dW_in + Σ W_out·dW_outᵀ`, with each norm's gain folded into the matrix
that reads from it. The codecs add noise that is white within a block and proportional to the
block's energy, so the noise of every sum is a weighted sum of block energies. All factors that
depend only on the weights are computed once per attempt.
"""

import itertools
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.blocks import select_block_size
from stagewise.codecs.gradient import MAX_BLOCK_SIZE
from stagewise.model.layout import StageLayout, StageTensors
from stagewise.model.matmul import multiply_matrices
from stagewise.model.parallel import compute_row_products
from stagewise.verification.checksum_hand_offs import Probes

MIN_ENERGY = 1e-30
MAX_ENERGY = 1e30
"""The range in which sums of squares neither underflow nor overflow in float32."""


class BlockGrid:
    """The partition of a flat vector into the gradient codec's blocks."""

    def __init__(self, layout: StageLayout) -> None:
        self.block_size = select_block_size(layout.model.hidden_size, MAX_BLOCK_SIZE)
        offsets = list(itertools.accumulate(layout.sizes, initial=0))
        self.tensor_starts = np.array(offsets[:-1]) // self.block_size
        self.tensor_block_counts = np.array(layout.sizes) // self.block_size

    def view_blocks(self, flat: Tensor) -> np.ndarray:
        return flat.numpy().reshape(-1, self.block_size)

    def sum_by_tensor(self, block_values: np.ndarray) -> np.ndarray:
        return np.add.reduceat(block_values, self.tensor_starts, dtype=np.float64)


class GradientSketch(NamedTuple):
    """One upload."""

    rotation_sum: np.ndarray
    """[probes, probes]"""
    rotation_energy: float
    """The expected squared norm of `rotation_sum` for noise as large as the upload."""
    block_energies: np.ndarray
    """[blocks]: the squared norm of each block."""


class _Term(NamedTuple):
    """One matrix of the rotation sum. It adds `(factor @ gradient) * channel_scales`."""

    offset: int
    shape: tuple[int, ...]
    is_transposed: bool
    """Whether the rows, not the columns, of the matrix are the residual stream's channels."""
    factor: Tensor
    feature_weights: Tensor
    """The squared norm of each column of `factor`."""
    channel_scales: Tensor


class GradientSketcher:
    """Sketches uploads for one attempt, with 64 multiplications for each parameter."""

    def __init__(self, layout: StageLayout, replica: Tensor, probes: Probes) -> None:
        self.grid = BlockGrid(layout)
        self._probes = probes
        self._rotation_weights = np.zeros(len(replica) // self.grid.block_size, np.float32)
        self._terms: list[_Term] = []
        for matrix, gain, is_transposed in _list_matrices(layout.split_fused(replica)):
            offset = int(matrix.storage_offset() - replica.storage_offset())
            self._add_term(matrix, gain, is_transposed, offset)

    def sketch_gradient(self, gradient: Tensor) -> GradientSketch:
        total = torch.zeros(self._probes.basis.shape[::-1])
        for offset, shape, is_transposed, factor, _, channel_scales in self._terms:
            matrix = gradient[offset : offset + shape[0] * shape[1]].view(shape)
            product = multiply_matrices(factor, matrix.t() if is_transposed else matrix)
            total.addcmul_(product, channel_scales)
        blocks = self.grid.view_blocks(gradient)
        block_energies = compute_row_products(blocks, blocks)
        return GradientSketch(
            torch.mm(total, self._probes.basis).numpy(),
            float(block_energies @ self._rotation_weights),
            block_energies,
        )

    def compute_noise_covariance(self, sketch: GradientSketch) -> Tensor:
        """Return the covariance of a column of `rotation_sum` under noise as large as the upload.

        It is far from white if a few rows dominate the gradient, as in the head and the embedding.
        """
        energies = torch.from_numpy(sketch.block_energies * self._rotation_weights)
        covariance = torch.zeros(self._probes.count, self._probes.count)
        for offset, shape, is_transposed, factor, feature_weights, _ in self._terms:
            start = offset // self.grid.block_size
            term_energies = energies[start : start + shape[0] * shape[1] // self.grid.block_size]
            if is_transposed:
                variances = term_energies.sum() / feature_weights.sum()
            else:
                variances = term_energies.view(shape[0], -1).sum(1) / feature_weights
            covariance += multiply_matrices(factor * variances.nan_to_num_(0.0), factor.t())
        return covariance / self._probes.count

    def _add_term(
        self, matrix: Tensor, gain: Tensor | None, is_transposed: bool, offset: int
    ) -> None:
        vectors, channel_scales = self._probes.vectors.t(), self._probes.channel_weights
        if gain is not None:
            vectors, channel_scales = vectors * gain, (channel_scales / gain).nan_to_num_(0.0)
        factor = multiply_matrices(vectors, matrix if is_transposed else matrix.t())
        feature_weights = factor.square().sum(0)
        self._terms.append(
            _Term(offset, matrix.shape, is_transposed, factor, feature_weights, channel_scales)
        )

        channel_weights = (channel_scales.square() * self._probes.basis.square().sum(1)).numpy()
        block_size = self.grid.block_size
        if is_transposed:
            weights = (
                np.outer(channel_weights, feature_weights.numpy()).reshape(-1, block_size).mean(1)
            )
        else:
            weights = np.outer(
                feature_weights.numpy(), channel_weights.reshape(-1, block_size).mean(1)
            )
        start = offset // block_size
        self._rotation_weights[start : start + weights.size] = weights.ravel()


def _list_matrices(tensors: StageTensors) -> list[tuple[Tensor, Tensor | None, bool]]:
    """Return each matrix, the gain of the norm that it reads, and whether it is transposed."""
    matrices: list[tuple[Tensor | None, Tensor | None, bool]] = [
        (tensors.embedding, None, False),
        (tensors.head, tensors.final_norm, False),
    ]
    for layer in tensors.layers:
        matrices += [
            (layer.query_key_value, layer.attention_norm, False),
            (layer.attention_output, None, True),
            (layer.gate_up, layer.mlp_norm, False),
            (layer.down, None, True),
        ]
    return [(matrix, gain, flag) for matrix, gain, flag in matrices if matrix is not None]

"""The reference back end with the GPU library's int8 product, for GPUs that Triton cannot use.

PyTorch has no Triton on Windows, and Triton has no int8 product before compute capability 8.0.
"""

import torch
from torch import Tensor
from torch.nn import functional

from stagewise.exact.primitives import Quantized, flush_small, quantize_rows
from stagewise.exact.reference import QuantizedMatrix, ReferenceBackend

ALIGNMENT = 32
BAND_VALUE_COUNT = 2**24
"""The size of an operand or a result of one product. It bounds memory and changes no result."""


class CudaLibraryBackend(ReferenceBackend):
    """See `Backend` for the contract of each method."""

    name = "cuda-library"

    def run_linear_forward(
        self, inputs: Tensor, matrix: QuantizedMatrix, residual: Tensor | None = None
    ) -> Tensor:
        return _multiply_rows(quantize_rows(inputs), Quantized(*matrix[:2]), residual)

    def run_linear_backward(
        self, gradient: Tensor, matrix: QuantizedMatrix, residual: Tensor | None = None
    ) -> Tensor:
        left = quantize_rows(gradient * matrix.relative_steps, matrix.gradient_energy_bits)
        columns = Quantized(matrix.levels.T, matrix.max_step.expand(matrix.levels.shape[1], 1))
        return _multiply_rows(left, columns, residual)

    def add_matrix_gradient(
        self, total: Tensor, gradient: Tensor, inputs: Tensor, sequence_count: int
    ) -> None:
        sequences = zip(gradient.chunk(sequence_count), inputs.chunk(sequence_count), strict=True)
        for gradient_rows, input_rows in sequences:
            _add_product(total, quantize_rows(gradient_rows.T), quantize_rows(input_rows.T))


def split_limbs(levels: Tensor) -> Tensor:
    """Return the rows of the high limbs and then those of the low limbs, padded with zeros."""
    row_count, length = levels.shape
    levels = functional.pad(levels.short(), (0, -length % ALIGNMENT, 0, -row_count % ALIGNMENT))
    return torch.cat([((levels + 128) >> 8).char(), levels.char()]).contiguous()


def _add_product(total: Tensor, left: Quantized, right: Quantized) -> None:
    left_limbs = split_limbs(left.levels)
    band_size = max(1, BAND_VALUE_COUNT // max(left.levels.shape) // ALIGNMENT) * ALIGNMENT
    for start in range(0, len(right.levels), band_size):
        band = slice(start, start + band_size)
        steps = right.steps[band].T
        sums = torch._int_mm(left_limbs, split_limbs(right.levels[band]).T)
        sums = sums.view(2, len(sums) // 2, 2, -1)[:, : len(total), :, : steps.shape[1]]
        upper = torch.add(sums[0, :, 1] + sums[1, :, 0], sums[0, :, 0].long(), alpha=256)
        products = torch.add(sums[1, :, 1], upper, alpha=256).float()
        total[:, band] += products.mul_(left.steps).mul_(steps)


def _multiply_rows(left: Quantized, right: Quantized, residual: Tensor | None) -> Tensor:
    shape = len(left.levels), len(right.levels)
    total = left.steps.new_zeros(shape) if residual is None else flush_small(residual)
    _add_product(total, left, right)
    return total

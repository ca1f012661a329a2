"""Matrix products on the fastest kernel that the PyTorch build has.

`torch.mm` uses MKL for float32 on x86, which does not use AVX-512 on AMD processors. oneDNN, which
is in the same build, does, and is about twice as fast there. Its fixed cost is higher, so small
products stay on `torch.mm`. It also caches about 0.25 MB for each distinct shape, so this is for
products whose shapes repeat.
"""

import torch
from torch import Tensor

from stagewise.numerics.float_matmul import MAX_SUM_LENGTH

ONEDNN_MIN_MULTIPLICATIONS = 2_000_000
MIN_SPLITTING_ROW_COUNT = 8
"""For fewer rows, MKL adds all terms of a dot product in one accumulator."""

_has_onednn = (
    torch.backends.mkldnn.is_available()
    and torch.backends.cpu.get_cpu_capability() == "AVX512"
    and hasattr(torch.ops.mkldnn, "_linear_pointwise")
)


def multiply_matrices(left: Tensor, right: Tensor) -> Tensor:
    """Return `left @ right`, without autograd."""
    if (
        left.shape[0] * right.numel() >= ONEDNN_MIN_MULTIPLICATIONS
        and _has_onednn
        and left.is_cpu
        and left.dtype == torch.float32
        # oneDNN falls back to a slow reference kernel for other strides.
        and (right.is_contiguous() or right.t().is_contiguous())
    ):
        return torch.ops.mkldnn._linear_pointwise.default(left, right.t(), None, "none", [], "")
    if len(right) <= MAX_SUM_LENGTH or (left.is_cpu and len(left) >= MIN_SPLITTING_ROW_COUNT):
        return torch.mm(left, right)
    if left.is_cpu:
        parts = map(torch.mm, left.split(MAX_SUM_LENGTH, 1), right.split(MAX_SUM_LENGTH))
        return torch.stack(list(parts)).sum(0)
    return add_matrix_product(left.new_zeros(len(left), right.shape[1]), left, right)


def add_matrix_product(total: Tensor, left: Tensor, right: Tensor) -> Tensor:
    """Add `left @ right` to `total`, and return it. This caches no kernel."""
    # The CPU's libraries split long sums themselves.
    length = len(right) if total.is_cpu else MAX_SUM_LENGTH
    for left_part, right_part in zip(left.split(length, 1), right.split(length), strict=True):
        total.addmm_(left_part, right_part)
    return total

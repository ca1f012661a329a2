"""Matrix products on the fastest kernel that the PyTorch build has.

`torch.mm` uses MKL for float32 on x86, which does not use AVX-512 on AMD processors. oneDNN, which
is in the same build, does, and is about twice as fast there. Its fixed cost is higher, so small
products stay on `torch.mm`. It also caches about 0.25 MB for each distinct shape, so this is for
products whose shapes repeat.
"""

import torch
from torch import Tensor

ONEDNN_MIN_MULTIPLICATIONS = 2_000_000

_has_onednn = (
    torch.backends.mkldnn.is_available()
    and torch.backends.cpu.get_cpu_capability() == "AVX512"
    and hasattr(torch.ops.mkldnn, "_linear_pointwise")
)
_has_bfloat16_kernel = (
    torch.backends.mkldnn.is_available() and torch.ops.mkldnn._is_mkldnn_bf16_supported()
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
    return multiply_any_shape(left, right)


def multiply_any_shape(left: Tensor, right: Tensor) -> Tensor:
    """Like `multiply_matrices`, but caches no float32 kernel."""
    if left.dtype == torch.bfloat16 and left.is_cpu and not _has_bfloat16_kernel:
        # PyTorch's fallback is a scalar loop, many times slower than this conversion.
        return torch.mm(left.float(), right.float()).bfloat16()
    return torch.mm(left, right)

"""Reduces a weight gradient to its side of the rotation identity, on probes that a verifier chose.

A verifier computes the same sum from an upload. A worker whose link is too slow for an upload sends
only this product. See docs/weight-gradient-checks.md.
"""

import torch
from torch import Tensor

from stagewise.model.layout import EMBEDDING_NAME, OUTPUT_SUFFIXES, StageLayout
from stagewise.numerics.torch_matmul import multiply_matrices


def compute_rotation_sum(
    layout: StageLayout, weights: Tensor, gradient: Tensor, multipliers: Tensor, probe_count: int
) -> Tensor:
    """Return the antisymmetric part's entries above the diagonal, then the norm of the terms.

    Channel `c` has the weight `multipliers[c]` in probe `c % probe_count`.
    """
    channels = torch.arange(len(multipliers))
    probes = torch.zeros(len(multipliers), probe_count)
    probes[channels, channels % probe_count] = multipliers
    total, term_norms = torch.zeros(probe_count, probe_count), []
    gradients, norm_gain = layout.split(gradient), torch.ones(1, 1)
    for name, weight in layout.split(weights).items():
        if weight.ndim == 1:
            norm_gain = weight[:, None]
            continue
        is_output = name.endswith(OUTPUT_SUFFIXES)
        gain = torch.ones(1, 1) if is_output or name == EMBEDDING_NAME else norm_gain
        left, right = (
            multiply_matrices(matrix.T if is_output else matrix, vectors)
            for matrix, vectors in (
                (weight, probes * gain),
                (gradients[name], torch.where(gain == 0, 0, probes / gain)),
            )
        )
        total += multiply_matrices(left.T, right)
        term_norms.append(left.double().norm(dim=1) * right.double().norm(dim=1))
    rows, columns = torch.triu_indices(probe_count, probe_count, 1)
    return torch.cat(((total - total.T)[rows, columns], torch.cat(term_norms).norm().float()[None]))

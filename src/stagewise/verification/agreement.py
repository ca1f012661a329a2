"""Compares two workers' results for the same task."""

import torch
from torch import Tensor

RELATIVE_TOLERANCE = 0.12
"""On SmolLM2-135M, input gradients in bfloat16 and float32 differ by up to 0.1."""


def do_results_agree(first: Tensor, second: Tensor) -> Tensor:
    """Return, for each microbatch, whether the results differ by no more than rounding.

    The arguments are hand-offs [batch, tokens, hidden] or losses [batch, tokens]. Each token of a
    hand-off is divided by its own norm, so that a massive activation hides no other token.
    """
    first, second = first.double(), second.double()
    if first.ndim == 2:
        relative_errors = (first - second).square() / (1 + first.square())
    else:
        energies = first.square().sum(2)
        floors = energies.median(1, keepdim=True).values + torch.finfo(torch.float32).tiny
        relative_errors = (first - second).square().sum(2) / torch.maximum(energies, floors)
    return relative_errors.mean(1) <= RELATIVE_TOLERANCE**2

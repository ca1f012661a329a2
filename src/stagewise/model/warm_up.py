"""Compiles and tests the CPU's back ends, so that forked workers do not repeat that."""

import torch

from stagewise.exact.selection import select_backend


def warm_up_cpu_kernels(includes_reference: bool = False) -> None:
    """The conformance test runs every kernel, and their signatures are the same for all models."""
    for uses_reference in {False, includes_reference}:
        select_backend(torch.device("cpu"), uses_reference)

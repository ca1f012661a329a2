"""The fused back end for CPUs, in numba. It returns the bits of `exact.reference`.

The lanes of a vector hold 16 independent rows, so no peak or sum needs a horizontal reduction.
A *strip* is such a float32 matrix [terms, 16], and a *panel* is a quantized strip.
See journal/exact-cpu-kernels.md.
"""

from stagewise.exact.cpu.backend import CpuBackend

__all__ = ["CpuBackend"]

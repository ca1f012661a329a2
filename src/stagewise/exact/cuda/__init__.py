"""Fused Triton kernels for GPUs with int8 matrix units. Importing this package requires Triton.

A kernel repeats the reference's float32 operations one by one. It must be started with
`launch.launch_kernel`, and must not use `/`, unary minus or an elementary function on floats.
An argument that depends on the number of sequences is listed in `do_not_specialize`, so that no
batch size causes a compilation during a step.
"""

from stagewise.exact.cuda.backend import CudaBackend

__all__ = ["CudaBackend"]

"""Compiles numeric loops with numba.

A kernel declares its signature, so it is compiled, or loaded from numba's cache, when its module is
imported: before a node serves, and before the launcher forks. The cache is invalidated only by a
change to the kernel's own file, so the functions that a kernel calls belong in that file.
"""

import functools
from collections.abc import Callable
from typing import Any

import numba
from numba import types
from numba.core.registry import cpu_target

CPU_FEATURES: list[str] = cpu_target.target_context.codegen().magic_tuple()[2].split(",")
"""The instruction sets for which numba compiles, such as `+avx2`. Part of its cache key."""


def create_input_type(element_type: types.Type, dimension_count: int = 1) -> types.Array:
    """Return the type of a contiguous array argument that may be read-only, such as a payload."""
    return types.Array(element_type, dimension_count, "C", readonly=True)


def compile_kernel(*signatures: Any, **options: Any) -> Callable[[Callable[..., Any]], Any]:
    """Like `numba.njit`. The kernel releases the interpreter lock, and divides as IEEE 754 does.

    Without `signatures`, each combination of argument types is compiled at its first call.
    """
    compile_function = functools.partial(
        numba.njit, list(signatures) or None, nogil=True, error_model="numpy", **options
    )

    def decorate(function: Callable[..., Any]) -> Any:
        try:
            return compile_function(cache=True)(function)
        except (RuntimeError, OSError):
            # The cache directory is read-only or full, as for a service without a home directory.
            return compile_function(cache=False)(function)

    return decorate

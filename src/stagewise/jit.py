"""Compiles numeric loops with numba, and caches the machine code.

A kernel that declares its signature is compiled, or loaded from the cache, when its module is
imported: before a node serves, and before the launcher forks. See journal/kernel-cache.md.
"""

import contextlib
import functools
import pickle
import re
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numba
from blake3 import blake3
from numba import types
from numba.core import caching, serialize
from numba.core.registry import cpu_target

from stagewise.files import replace_file

CPU_FEATURES: list[str] = cpu_target.target_context.codegen().magic_tuple()[2].split(",")
"""The instruction sets for which numba compiles, such as `+avx2`. Part of its cache key."""

_KERNEL_IMPORT = re.compile(rb"\n(?:from|import) (?:numba|stagewise\.jit)\b")
_PACKAGE_IMPORT = re.compile(rb"(?:from|import) (stagewise[\w.]*)(?: import (\([^)]*|.*))?")
_CHECKSUM_SIZE = blake3.digest_size
_OPTIONS: Any = {"error_model": "numpy", "no_cfunc_wrapper": True}


def _list_imported_modules(source: bytes) -> Iterator[str]:
    """Yield each dotted name that `source` imports from this package. Not all are modules."""
    for module, names in _PACKAGE_IMPORT.findall(source):
        yield module.decode()
        yield from (f"{module.decode()}.{name.decode()}" for name in re.findall(rb"\w+", names))


@functools.cache
def _hash_kernel_sources() -> bytes:
    """Hash the modules with kernels, and every module that they import, directly or not.

    A kernel's machine code includes the functions and constants of any of them.
    """
    package = Path(__file__).parent
    sources = {}
    for path in package.rglob("*.py"):
        name = ".".join(path.relative_to(package.parent).with_suffix("").parts)
        sources[name.removesuffix(".__init__")] = path.read_bytes()
    pending_names = [name for name, source in sources.items() if _KERNEL_IMPORT.search(source)]
    hashed_names = set()
    while pending_names:
        name = pending_names.pop()
        if name in sources and name not in hashed_names:
            hashed_names.add(name)
            pending_names += _list_imported_modules(sources[name])
    return blake3(b"".join(sources[name] for name in sorted(hashed_names))).digest()


class _KernelFiles:
    """One checksummed file for each signature and CPU. An invalid file is a cache miss.

    numba's own store checks only the kernel's source file, raises on a truncated file, and has an
    index in which concurrent processes can map one signature to the code of another.
    """

    def __init__(self, directory: str, name: str) -> None:
        self._directory, self._name = directory, name

    def load(self, key: object) -> Any:
        with contextlib.suppress(OSError):
            content = self._get_path(key).read_bytes()
            if content[:_CHECKSUM_SIZE] == self._compute_checksum(content[_CHECKSUM_SIZE:]):
                return pickle.loads(content[_CHECKSUM_SIZE:])
        return None

    def save(self, key: object, data: Any) -> None:
        content = serialize.dumps(data)
        replace_file(self._get_path(key), self._compute_checksum(content) + content, False)

    def _get_path(self, key: object) -> Path:
        return Path(self._directory, f"{self._name}.{blake3(repr(key).encode()).hexdigest(8)}.nbc")

    def _compute_checksum(self, content: bytes) -> bytes:
        return blake3(numba.__version__.encode() + content, key=_hash_kernel_sources()).digest()


class _KernelCache(caching.FunctionCache):
    def __init__(self, function: Callable[..., Any]) -> None:
        super().__init__(function)
        self._cache_file = _KernelFiles(self.cache_path, self._impl.filename_base)

    def save_overload(self, signature: Any, result: Any) -> None:
        with contextlib.suppress(OSError):  # The disk is full.
            super().save_overload(signature, result)


def create_input_type(element_type: types.Type, dimension_count: int = 1) -> types.Array:
    """Return the type of a contiguous array argument that may be read-only, such as a payload."""
    return types.Array(element_type, dimension_count, "C", readonly=True)


def compile_kernel(*signatures: Any, **options: Any) -> Callable[[Callable[..., Any]], Any]:
    """Like `numba.njit`. The kernel releases the interpreter lock, and divides as IEEE 754 does.

    Without `signatures`, each combination of argument types is compiled at its first call.
    """

    def decorate(function: Callable[..., Any]) -> Any:
        kernel: Any = numba.njit(**{"nogil": True, **_OPTIONS, **options})(function)
        # Raised if no cache directory is writable, as for a service without a home directory.
        with contextlib.suppress(RuntimeError):
            kernel._cache = _KernelCache(function)
        for signature in signatures:
            kernel.compile(signature)
        if signatures:
            kernel.disable_compile()
        return kernel

    return decorate


def compile_helper(function: Callable[..., Any], is_inlined: bool = False, **options: Any) -> Any:
    """Like `compile_kernel`, for a function that only kernels call.

    It gets neither a wrapper for Python nor a cache file, which saves most of its compilation time.
    """
    options |= {"no_cpython_wrapper": True, "forceinline": is_inlined}
    helper: Any = numba.njit(**_OPTIONS, **options)(function)
    # numba would compile another copy for each constant argument.
    get_call_template = helper.get_call_template
    helper.get_call_template = lambda arguments, keywords: get_call_template(
        tuple(map(types.unliteral, arguments)), keywords
    )
    return helper


def inline_helper(function: Callable[..., Any]) -> Any:
    """Like `compile_helper`. LLVM copies the function into each caller."""
    return compile_helper(function, is_inlined=True)


def compile_borrowing_helper(function: Callable[..., Any]) -> Any:
    """Like `compile_helper`, for a function that neither allocates nor returns an array.

    It counts no references, which takes an atomic instruction for each array and slice.
    """
    return compile_helper(function, _nrt=False)

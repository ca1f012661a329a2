"""Tunes glibc's allocator for hundreds of forked nodes. See journal/local-launcher.md."""

import contextlib
import ctypes
import platform
import threading
import time
from pathlib import Path

import psutil

from stagewise.config import RunConfig
from stagewise.model.layout import create_layout

MEBIBYTE = 2**20
CGROUP_LIMIT_FILES = ("/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes")
# The size of a worker that never returns freed memory, fitted to the `tiny` and `home` presets.
WORKER_BASE_BYTES = 26 * MEBIBYTE
WORKER_BYTES_PER_PARAMETER = 42
MAX_WORKER_MEMORY_FRACTION = 0.6
TRIM_INTERVAL_SECONDS = 2.0

_libc = ctypes.CDLL(None) if platform.libc_ver()[0] == "glibc" else None


def is_memory_constrained(config: RunConfig) -> bool:
    """Return whether nodes must give back freed memory, at the cost of a page fault on reuse."""
    parameter_count = create_layout(config.model, 0).parameter_count
    worker_bytes = WORKER_BASE_BYTES + WORKER_BYTES_PER_PARAMETER * parameter_count
    total_bytes = config.model.stage_count * config.local.workers_per_stage * worker_bytes
    limit_bytes = (config.local.memory_limit_gib or 0) * 2**30 or get_memory_limit()
    return total_bytes > MAX_WORKER_MEMORY_FRACTION * limit_bytes


def create_allocator_environment(config: RunConfig) -> dict[str, str]:
    is_constrained = is_memory_constrained(config)
    return {
        # Transparent huge pages for the heap save page faults and TLB misses, and cost memory.
        "GLIBC_TUNABLES": f"glibc.malloc.hugetlb={0 if is_constrained else 1}",
        "MALLOC_MMAP_THRESHOLD_": str(MEBIBYTE // 8 if is_constrained else 32 * MEBIBYTE),
        # A worker frees its whole share after each step, and needs as much for the next.
        "MALLOC_TRIM_THRESHOLD_": str(MEBIBYTE // 8 if is_constrained else 1024 * MEBIBYTE),
        "MALLOC_ARENA_MAX": "1",
    }


def start_trimming() -> None:
    """Periodically give back the free pages inside the heap, which `free` never does."""

    def trim_heap(libc: ctypes.CDLL) -> None:
        while True:
            time.sleep(TRIM_INTERVAL_SECONDS)
            libc.malloc_trim(0)

    if _libc is not None:
        threading.Thread(target=trim_heap, args=(_libc,), daemon=True).start()


def get_memory_limit() -> int:
    """Return the memory of the machine, or of the container if that is smaller."""
    limits = [psutil.virtual_memory().total]
    for path in CGROUP_LIMIT_FILES:
        with contextlib.suppress(OSError, ValueError):
            limits.append(int(Path(path).read_text()))
    return min(limits)


def retire_free_chunks() -> None:
    """Return the pages of the heap's free chunks to the kernel, and allocate the chunks for good.

    Otherwise each child scatters its allocations over those chunks. That copies the shared pages
    around them, and the memory can never be returned, because it is not at the top of the heap.
    """
    if _libc is None:
        return
    _libc.malloc.restype = _libc.sbrk.restype = ctypes.c_void_p
    _libc.malloc_trim(0)
    heap_end = _libc.sbrk(0)
    for size in (2**exponent for exponent in range(20, 5, -1)):
        # An allocation beyond the old end of the heap shows that no free chunk has this size.
        while (_libc.malloc(size) or heap_end) < heap_end:
            pass

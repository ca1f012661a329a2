"""The memory that this process can use before the operating system ends it."""

import contextlib
import itertools
import sys
from collections.abc import Iterator
from pathlib import Path

import psutil

_CGROUP_MEMBERSHIP_FILE = Path("/proc/self/cgroup")
_CGROUP_ROOT = Path("/sys/fs/cgroup")
_CGROUP_LIMIT_FILE_NAMES = {"": ("memory.max", "memory.high"), "memory": ("memory.limit_in_bytes",)}
"""By controller name, which is empty in version 2 of cgroups."""


def measure_machine_memory() -> tuple[int, int]:
    """Return the bytes that this process holds, and those that its machine has available."""
    return psutil.Process().memory_info().rss, psutil.virtual_memory().available


def measure_usable_memory(reserved_fraction: float = 0.0) -> int:
    """Return the bytes that this process holds plus those that it can still obtain.

    `reserved_fraction` of the machine's memory, and of each limit, must stay available.
    """
    resident_bytes, available_bytes = measure_machine_memory()
    if reserved_fraction:
        available_bytes -= int(reserved_fraction * psutil.virtual_memory().total)
    limits = [resident_bytes + available_bytes]
    if sys.platform == "linux":
        for limit, used_bytes in (*_read_cgroup_limits(), *_read_resource_limits()):
            other_bytes = max(0, used_bytes - resident_bytes)
            limits.append(limit - other_bytes - int(reserved_fraction * limit))
    return max(0, min(limits))


def _read_resource_limits() -> Iterator[tuple[int, int]]:
    """Yield the limits of `ulimit -v` and `-d`, with the mapped bytes that count against each."""
    process = psutil.Process()
    for kind, field_name in ((psutil.RLIMIT_AS, "vms"), (psutil.RLIMIT_DATA, "data")):
        if (limit := process.rlimit(kind)[0]) >= 0:  # `RLIM_INFINITY` is -1.
            yield limit, getattr(process.memory_info(), field_name)


def _read_cgroup_limits() -> Iterator[tuple[int, int]]:
    """Yield each limit of the cgroup and of its ancestors, with the bytes that count against it."""
    for line in _CGROUP_MEMBERSHIP_FILE.read_text().splitlines():
        _, controller, path = line.split(":", 2)
        group, file_names = Path(path.lstrip("/")), _CGROUP_LIMIT_FILE_NAMES.get(controller, ())
        for ancestor, file_name in itertools.product((group, *group.parents), file_names):
            directory = _CGROUP_ROOT / controller / ancestor
            # An unlimited cgroup has no such file, or one with the content `max`.
            with contextlib.suppress(OSError, ValueError):
                yield int((directory / file_name).read_text()), _read_anonymous_bytes(directory)


def _read_anonymous_bytes(cgroup_directory: Path) -> int:
    with contextlib.suppress(FileNotFoundError):
        for line in (cgroup_directory / "memory.stat").read_text().splitlines():
            if line.startswith(("anon ", "total_rss ")):
                return int(line.split()[1])
    return 0

"""The memory that this process can use before the operating system ends it."""

import contextlib
import sys
from collections.abc import Iterator
from pathlib import Path

import psutil

_CGROUP_MEMBERSHIP_FILE = Path("/proc/self/cgroup")
_CGROUP_ROOT = Path("/sys/fs/cgroup")
_CGROUP_LIMIT_FILE_NAMES = {"": "memory.max", "memory": "memory.limit_in_bytes"}
"""By controller name, which is empty in version 2 of cgroups."""


def measure_machine_memory() -> tuple[int, int]:
    """Return the bytes that this process holds, and those that its machine has available."""
    return psutil.Process().memory_info().rss, psutil.virtual_memory().available


def measure_usable_memory() -> int:
    """Return the bytes that this process holds plus those that it can still obtain."""
    process = psutil.Process()
    limits = [sum(measure_machine_memory())]
    if sys.platform == "linux":
        limits += _read_cgroup_limits()
        limits += (process.rlimit(kind)[0] for kind in (psutil.RLIMIT_AS, psutil.RLIMIT_DATA))
    return min(limit for limit in limits if limit >= 0)  # `RLIM_INFINITY` is -1.


def _read_cgroup_limits() -> Iterator[int]:
    """A container or a service has the limits of its cgroup and of every ancestor."""
    for line in _CGROUP_MEMBERSHIP_FILE.read_text().splitlines():
        _, controller, path = line.split(":", 2)
        if (file_name := _CGROUP_LIMIT_FILE_NAMES.get(controller)) is not None:
            group = Path(path.lstrip("/"))
            for directory in (group, *group.parents):
                # An unlimited cgroup has no such file, or one with the content `max`.
                with contextlib.suppress(OSError, ValueError):
                    yield int((_CGROUP_ROOT / controller / directory / file_name).read_text())

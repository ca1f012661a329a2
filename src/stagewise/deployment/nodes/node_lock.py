"""The lock that a running trusted node holds on its data directory."""

import contextlib
import fcntl
import os
import time
from collections.abc import Iterator
from pathlib import Path

from stagewise.deployment.errors import DeploymentError
from stagewise.files import create_directory

LOCK_TIMEOUT_SECONDS = 3.0
LOCK_RETRY_SECONDS = 0.05


@contextlib.contextmanager
def lock_node_directory(directory: Path) -> Iterator[None]:
    """Exclude a second process. A lock file could not be created on a full or read-only disk."""
    create_directory(directory)
    deadline = time.monotonic() + LOCK_TIMEOUT_SECONDS
    with _open_directory(directory) as descriptor:
        # `is_node_running` holds the lock for a moment.
        while not _try_lock(descriptor, fcntl.LOCK_EX):
            if time.monotonic() > deadline:
                raise DeploymentError(
                    f"another process already runs {directory.name} from {directory}. Stop it."
                )
            time.sleep(LOCK_RETRY_SECONDS)
        yield


def is_node_running(directory: Path) -> bool:
    with contextlib.suppress(FileNotFoundError), _open_directory(directory) as descriptor:
        return not _try_lock(descriptor, fcntl.LOCK_SH)
    return False


@contextlib.contextmanager
def _open_directory(directory: Path) -> Iterator[int]:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def _try_lock(descriptor: int, operation: int) -> bool:
    try:
        fcntl.flock(descriptor, operation | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True

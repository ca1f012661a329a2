"""Atomic, durable files: write a temporary file, sync it, rename it, and sync its directory."""

import contextlib
import errno
import functools
import os
import re
import secrets
import shutil
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec

BUFFER_BYTES = 1 << 16
"""The default is `st_blksize`, which can exceed a block of direct I/O. Python would then copy that
block into its unaligned buffer."""
DEFAULT_MODE = 0o666
PRIVATE_MODE = 0o600
PRIVATE_DIRECTORY_MODE = 0o700
STAGING_PREFIX = ".staging-"
URL_PREFIX_PATTERN = re.compile(r"[^/\\]{2,}:[/\\]")
"""Matches `s3://bucket` and `user@host:/path`, but not the drive letter of `C:/data`."""


def check_local_path(text: str) -> str:
    """Return `text`, or raise `ValueError` for a URL, which `Path` reads as a relative path."""
    if URL_PREFIX_PATTERN.match(text):
        raise ValueError(
            f"{text!r} is a URL, and only local paths are supported. Use a local or mounted path, "
            "and transfer the files separately. If it is a local path, prefix it with './'."
        )
    return text


def replace_file(
    path: Path, content: bytes, is_durable: bool = True, mode: int = DEFAULT_MODE
) -> None:
    """Replace or create `path` and its parents. The umask applies to `mode`."""
    create_directory(path.parent)
    write_and_rename(path, content, path.parent, is_durable, mode)
    if is_durable:
        sync_directory(path.parent)


def write_json(path: Path, value: object, is_durable: bool = True) -> None:
    replace_file(path, msgspec.json.format(msgspec.json.encode(value)) + b"\n", is_durable)


def write_private_file(path: Path, content: bytes) -> None:
    """Replace `path` with a file that only its owner can read."""
    replace_file(path, content, mode=PRIVATE_MODE)


def write_and_rename(
    path: Path | str,
    content: bytes | bytearray | memoryview,
    temporary_directory: Path,
    is_durable: bool = True,
    mode: int = PRIVATE_MODE,
) -> None:
    """Replace `path` atomically. The rename is durable after `sync_directory(path.parent)`."""
    with open_temporary_file(temporary_directory, mode) as file:
        file.write(content)
        rename_file(file, path, is_durable)


@contextlib.contextmanager
def open_temporary_file(directory: Path, mode: int = PRIVATE_MODE) -> Iterator[BinaryIO]:
    """Yield a new file, and delete it afterwards unless `rename_file` has moved it."""
    path = os.path.join(directory, f".{secrets.token_hex(8)}.tmp")
    try:
        with open(path, "xb", BUFFER_BYTES, opener=functools.partial(os.open, mode=mode)) as file:
            yield file
    finally:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(path)


def rename_file(file: BinaryIO, path: Path | str, is_durable: bool = True) -> None:
    """Close `file`, and replace `path` with it."""
    if is_durable:
        sync_file(file)
    file.close()
    os.replace(file.name, path)


def sync_file(file: BinaryIO) -> None:
    file.flush()
    sync_descriptor(file.fileno())


def create_directory(directory: Path) -> None:
    """Create `directory` and its missing parents durably."""
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(exist_ok=True)
        sync_directory(directory.parent)


def sync_tree(path: Path) -> None:
    """Make a file, or a directory with all its contents, durable."""
    if path.is_dir():
        for child in path.iterdir():
            sync_tree(child)
        sync_directory(path)
    else:
        with path.open("rb") as file:
            sync_descriptor(file.fileno())


def rename_tree(source: Path, destination: Path) -> None:
    """Move a staged file or directory durably. A power loss leaves all of it or nothing."""
    sync_tree(source)
    source.replace(destination)
    sync_directory(destination.parent)


@contextlib.contextmanager
def create_temporary_directory(parent: Path, prefix: str = STAGING_PREFIX) -> Iterator[Path]:
    """Unlike `tempfile.TemporaryDirectory`, this also cleans up after a signal during `mkdir`."""
    directory = parent.absolute() / f"{prefix}{secrets.token_hex(8)}"
    try:
        directory.mkdir(PRIVATE_DIRECTORY_MODE)
        yield directory
    finally:
        if directory.exists():
            shutil.rmtree(directory)


@contextlib.contextmanager
def stage_directory(destination: Path, last_name: str, is_private: bool = False) -> Iterator[Path]:
    """Yield a directory, and then move its contents durably to the absent or empty `destination`.

    An existing `destination` may be a mount point, which no rename can replace. Its entries move
    singly, and `last_name` appears only once the others are durable.
    """
    destination = destination.resolve()
    parent = destination if destination.exists() else destination.parent
    create_directory(parent)
    # Only files that the lock protects may look abandoned to a command that writes to `parent`.
    prefix = STAGING_PREFIX if parent == destination else ".partial-"
    with (
        _reserve_directory(destination, is_private)
        if parent == destination
        else contextlib.nullcontext(),
        create_temporary_directory(parent, prefix) as temporary_directory,
    ):
        directory = temporary_directory / "contents"
        directory.mkdir(PRIVATE_DIRECTORY_MODE if is_private else 0o777)
        yield directory
        if parent != destination:
            rename_tree(directory, destination)
            return
        for path in sorted(directory.iterdir(), key=lambda path: path.name == last_name):
            rename_tree(path, destination / path.name)


@contextlib.contextmanager
def lock_directory(directory: Path, is_blocking: bool = False) -> Iterator[None]:
    """Exclude other commands that write to `directory`. `is_blocking` waits for them."""
    import fcntl  # Windows, which runs only workers, has no such module.

    descriptor = os.open(directory, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | (0 if is_blocking else fcntl.LOCK_NB))
        except BlockingIOError as error:
            raise OSError(f"another command is writing to {directory}") from error
        yield
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def _reserve_directory(directory: Path, is_private: bool) -> Iterator[None]:
    """Lock an empty output directory, and delete what a killed command has staged in it."""
    with lock_directory(directory):
        if has_contents(directory):
            raise OSError(f"{directory} is not empty")
        if is_private:
            directory.chmod(PRIVATE_DIRECTORY_MODE)
        for abandoned_directory in directory.glob(f"{STAGING_PREFIX}*"):
            shutil.rmtree(abandoned_directory)
        yield


def has_contents(directory: Path) -> bool:
    """Ignore what a killed `stage_directory` has left."""
    return any(not path.name.startswith(STAGING_PREFIX) for path in directory.iterdir())


def sync_descriptor(descriptor: int) -> None:
    """Make an open file durable. On macOS, `fsync` leaves the data in the drive's cache."""
    if sys.platform == "darwin":
        import fcntl

        try:
            fcntl.fcntl(descriptor, fcntl.F_FULLFSYNC)
            return
        except OSError as error:  # SMB and some other file systems lack the operation.
            if error.errno not in (errno.ENOTSUP, errno.ENOTTY, errno.EINVAL):
                raise
    os.fsync(descriptor)


def sync_directory(directory: Path) -> None:
    """Make the entries of `directory` durable. Windows has no such call."""
    if sys.platform != "win32":
        descriptor = os.open(directory, os.O_RDONLY)
        try:
            sync_descriptor(descriptor)
        except OSError as error:  # Some network shares have no such call either.
            if error.errno not in (errno.EINVAL, errno.ENOTSUP):
                raise OSError(error.errno, error.strerror, str(directory)) from error
        finally:
            os.close(descriptor)

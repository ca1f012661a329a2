"""Distinguishes the directory of a local run from its copies, which must not share its etcd keys.

A copy that replaces its original has the same path, and often the same inode number. So each
launch also stores the creation time of a new symbolic link, which no copy can set.
"""

import ctypes
import os
import secrets
import struct
from pathlib import Path

from stagewise.files import create_directory, replace_file

IDENTITY_FILE_NAME = "launch-path"
MARKER_PREFIX = "launch-marker"

_AT_FDCWD, _AT_SYMLINK_NOFOLLOW, _STATX_BTIME = -100, 0x100, 0x800
_STATX_FORMAT = struct.Struct("=I76xqI164x")
"""`stx_mask` and `stx_btime` of Linux's `struct statx`."""


def has_launch_identity(directory: Path) -> bool:
    return (directory / IDENTITY_FILE_NAME).exists()


def store_launch_identity(directory: Path) -> None:
    """Atomic: the marker of the stored identity exists at every moment."""
    create_directory(directory)
    previous_markers = _list_markers(directory)
    marker = directory / f"{MARKER_PREFIX}-{secrets.token_hex(4)}"
    marker.symlink_to(IDENTITY_FILE_NAME)
    status = directory.stat()
    values = status.st_ino, _read_creation_time(marker), os.fsencode(directory.resolve())
    replace_file(directory / IDENTITY_FILE_NAME, b"%d %d %b\0%d" % (*values, status.st_dev))
    for path in previous_markers:
        path.unlink()


def remove_launch_identity(directory: Path) -> None:
    for path in (directory / IDENTITY_FILE_NAME, *_list_markers(directory)):
        path.unlink()


def is_launch_copy(directory: Path) -> bool:
    """A rename within one file system, and a change of owner or permissions, make no copy."""
    if not has_launch_identity(directory):
        return False
    identity, _, device = (directory / IDENTITY_FILE_NAME).read_bytes().partition(b"\0")
    status, markers = directory.stat(), filter(Path.is_symlink, _list_markers(directory))
    # Releases up to 0.6.0 stored `st_ctime_ns`, and no device.
    prefixes = tuple(
        b"%d %d " % (status.st_ino, time)
        for marker in markers
        for time in (_read_creation_time(marker), marker.lstat().st_ctime_ns)
    )
    # A reboot can change `st_dev`. A snapshot keeps inodes and times, but has another `st_dev`.
    return not identity.startswith(prefixes) or (
        identity.split(b" ", 2)[2] != os.fsencode(directory.resolve())
        and device != b"%d" % status.st_dev
    )


def read_file_identity(path: Path) -> str:
    """Return a value that a rename preserves, and that no copy of the files has."""
    return f"{path.lstat().st_ino} {_read_creation_time(path)}"


def _list_markers(directory: Path) -> list[Path]:
    return [path for path in directory.iterdir() if path.name.startswith(MARKER_PREFIX)]


def _read_creation_time(path: Path) -> int:
    """Return nanoseconds. Without a birth time, return `st_ctime_ns`, which `chown` changes."""
    buffer = ctypes.create_string_buffer(_STATX_FORMAT.size)
    if statx := getattr(ctypes.CDLL(None), "statx", None):
        statx(_AT_FDCWD, os.fsencode(path), _AT_SYMLINK_NOFOLLOW, _STATX_BTIME, buffer)
    mask, seconds, nanoseconds = _STATX_FORMAT.unpack(buffer.raw)
    return seconds * 10**9 + nanoseconds if mask & _STATX_BTIME else path.lstat().st_ctime_ns

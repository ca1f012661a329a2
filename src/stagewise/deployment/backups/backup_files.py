"""Gives `restore` local files of a backup and of its neighbours, wherever they are stored."""

import contextlib
import os
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from stagewise.deployment.backups.layout import Manifest
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.run_directory import MANIFEST_FILE_NAME
from stagewise.deployment.transfers.object_store import Location, ObjectDirectory
from stagewise.deployment.transfers.staging import has_lock
from stagewise.storage.blob_id import BLOB_DIRECTORY


@contextlib.contextmanager
def open_backup_files(backup: Location) -> Iterator[Path]:
    """Yield a directory with the files of `backup`. It may lack the blobs."""
    if isinstance(backup, Path):
        yield backup
        return
    if MANIFEST_FILE_NAME not in (names := backup.list_files()):
        cause = "its upload is running or was interrupted" if has_lock(names) else ""
        cause = cause or f"it has no {MANIFEST_FILE_NAME if names else 'objects'}"
        raise DeploymentError(f"{backup} is not a complete backup: {cause}.")
    with tempfile.TemporaryDirectory() as directory:
        for name in names:
            is_needed = not name.startswith(f"{BLOB_DIRECTORY}/")
            if is_needed and not backup.download_file(name, Path(directory, name)):
                raise DeploymentError(f"{backup}/{name} was deleted during the download.")
        yield Path(directory)


def list_neighbours(backup: Location) -> Sequence[Location]:
    """Return the other directories in the parent of `backup`."""
    if isinstance(backup, ObjectDirectory):
        return backup.list_siblings()
    backup = backup.resolve()
    return sorted(
        path for path in backup.parent.iterdir() if path != backup and os.path.isdir(path)
    )


def read_later_manifest(directory: Location, unix_time: float) -> Manifest | None:
    """Return the manifest in `directory`, if it is of a backup from after `unix_time`.

    One that cannot be read is an error, unless it was written before `unix_time`.
    """
    try:
        manifest = _read_manifest(directory)
    except (DeploymentError, OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
        if _get_manifest_time(directory) < unix_time:
            return None
        raise DeploymentError(f"its {MANIFEST_FILE_NAME} is unreadable: {error}") from error
    return manifest if manifest and manifest.unix_time > unix_time else None


def _read_manifest(directory: Location) -> Manifest | None:
    with tempfile.TemporaryDirectory() as name, contextlib.suppress(FileNotFoundError):
        path = (directory if isinstance(directory, Path) else Path(name)) / MANIFEST_FILE_NAME
        if isinstance(directory, Path) or directory.download_file(MANIFEST_FILE_NAME, path):
            return msgspec.json.decode(path.read_bytes(), type=Manifest)
    return None


def _get_manifest_time(directory: Location) -> float:
    """The creation of the manifest has also set the modification time of a local `directory`."""
    if isinstance(directory, Path):
        return directory.stat().st_mtime
    return directory.get_modification_time(MANIFEST_FILE_NAME)

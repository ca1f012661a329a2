"""Gives `restore` local files of a backup and of its neighbours, wherever they are stored."""

import contextlib
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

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


def list_neighbours(backup: Location, accepts_manifest: Callable[[Path], bool]) -> list[Location]:
    """Return the backups in the parent of `backup` whose manifest file is accepted."""
    if not isinstance(backup, ObjectDirectory):
        paths = backup.resolve().parent.glob(f"*/{MANIFEST_FILE_NAME}")
        return [path.parent for path in paths if accepts_manifest(path)]
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, MANIFEST_FILE_NAME)
        return [
            sibling
            for sibling in backup.list_siblings()
            if sibling.download_file(MANIFEST_FILE_NAME, path) and accepts_manifest(path)
        ]

"""Writes an output directory, on a disk or in an object store, that never looks complete too early.

A store cannot rename a directory. There, the file that marks the output as complete is uploaded
last, after a listing has shown all the others. See journal/object-stores.md.
"""

import contextlib
import logging
import os
import secrets
import tempfile
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.transfers.object_store import Location, ObjectDirectory
from stagewise.files import create_temporary_directory, stage_directory

LOCK_PREFIX = "upload-incomplete-"
UPLOAD_CONCURRENCY = 4

logger = logging.getLogger(__name__)


class Staging:
    """The files of an unfinished output. Create them below `path`."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.released_sizes: dict[str, int] = {}

    def list_files(self) -> set[str]:
        paths = filter(Path.is_file, self.path.rglob("*"))
        return {path.relative_to(self.path).as_posix() for path in paths}.union(self.released_sizes)

    def release_file(self, name: str) -> None:
        """Declare the file final, so that it may leave `path`."""
        self.released_sizes[name] = (self.path / name).stat().st_size

    def delete_file(self, name: str) -> None:
        (self.path / name).unlink(missing_ok=True)
        self.released_sizes.pop(name, None)


class _Upload(Staging):
    """Uploads each released file at once, so that `path` holds only a few."""

    def __init__(self, path: Path, output: ObjectDirectory, executor: ThreadPoolExecutor) -> None:
        super().__init__(path)
        self._output, self._executor = output, executor
        self._uploads: deque[Future[None]] = deque()

    def release_file(self, name: str) -> None:
        self._wait_for_uploads(UPLOAD_CONCURRENCY - 1)
        super().release_file(name)
        self._uploads.append(self._executor.submit(self._move_file, name))

    def delete_file(self, name: str) -> None:
        self._wait_for_uploads(0)
        self._output.delete_file(name)
        super().delete_file(name)

    def upload_others(self, last_name: str) -> None:
        """Return once the store has every file except `last_name`."""
        for name in sorted(self.list_files() - {last_name, *self.released_sizes}):
            self.release_file(name)
        self._wait_for_uploads(0)
        stored = self._output.list_files()
        for name, size in self.released_sizes.items():
            if stored.get(name) != size:
                raise DeploymentError(f"{self._output} lacks the {size:,} bytes of {name}")

    def _move_file(self, name: str) -> None:
        self._output.upload_file(self.path / name, name)
        (self.path / name).unlink()

    def _wait_for_uploads(self, max_count: int) -> None:
        while len(self._uploads) > max_count:
            self._uploads.popleft().result()


def create_scratch_directory(parent: Path) -> contextlib.AbstractContextManager[Path]:
    """Prefer `parent`, because /tmp may be too small."""
    is_writable = os.access(parent, os.W_OK)
    return create_temporary_directory(parent if is_writable else Path(tempfile.gettempdir()))


@contextlib.contextmanager
def stage_output(output: Location, last_name: str, scratch_parent: Path) -> Iterator[Staging]:
    """Fill the empty `output`, which has `last_name` only once it is complete."""
    if isinstance(output, Path):
        with stage_directory(output, last_name, is_private=True) as path:
            yield Staging(path)
        return
    try:
        _check_empty(output, last_name, lock_name := LOCK_PREFIX + secrets.token_hex(8))
    except DeploymentError as error:
        # `s3fs` follows an empty listing with a read. The check after the lock needs none.
        if not isinstance(error.__cause__, PermissionError):
            raise
    with create_scratch_directory(scratch_parent) as directory:
        executor = ThreadPoolExecutor(UPLOAD_CONCURRENCY)
        upload = _Upload(directory, output, executor)
        try:
            # Of two commands that each write a lock and then list, one or both see the other's.
            output.create_empty_file(lock_name)
            _check_empty(output, last_name, lock_name)
            with executor:
                yield upload
                upload.upload_others(last_name)
        except BaseException:
            _delete_files(output, [*upload.released_sizes, lock_name])
            raise
        # If its reply is lost, this upload may still take effect, so nothing is deleted after it.
        output.upload_file(upload.path / last_name, last_name)
    _delete_files(output, [lock_name])


def has_lock(names: Iterable[str]) -> bool:
    """Return whether an upload to the directory of `names` is running or was interrupted."""
    return any(name.startswith(LOCK_PREFIX) for name in names)


def _check_empty(output: ObjectDirectory, last_name: str, lock_name: str) -> None:
    names = output.list_files().keys() - {lock_name}
    if has_lock(names) and last_name not in names:
        raise DeploymentError(
            f"{output} has an incomplete upload, of a command that is running or was interrupted. "
            "Use a new URL, or delete the objects of an interrupted one."
        )
    if names:
        raise DeploymentError(f"{output} is not empty. Use a new URL.")


def _delete_files(output: ObjectDirectory, names: list[str]) -> None:
    try:
        for name in names:
            output.delete_file(name)
    except DeploymentError as error:
        logger.warning("Warning: %s.", error)

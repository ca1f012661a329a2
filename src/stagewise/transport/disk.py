"""The files of a real node."""

import asyncio
import os
import shutil
from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from stagewise.files import create_directory, sync_directory, write_and_rename
from stagewise.protocol.parts import Buffer

_TEMPORARY_DIRECTORY_NAME = ".incomplete"
_THREAD_COUNT = 4


class SystemDisk:
    """The `Disk` of a real node. It has its own threads, so computation does not delay it."""

    def __init__(self, directory: Path) -> None:
        self._directory = Path(directory)
        self._temporary_directory = self._directory / _TEMPORARY_DIRECTORY_NAME
        self._executor = ThreadPoolExecutor(_THREAD_COUNT, "disk")
        self._has_written = False

    async def write_files(self, files: Mapping[str, Buffer]) -> None:
        if not self._has_written:
            self._has_written = True
            shutil.rmtree(self._temporary_directory, ignore_errors=True)
        paths = {self._get_path(name): data for name, data in files.items()}
        await asyncio.wrap_future(self._executor.submit(self._write_files, paths))

    async def read_file(self, name: str, offset: int = 0, size: int | None = None) -> bytes | None:
        path = self._get_path(name)
        return await asyncio.wrap_future(self._executor.submit(_read_file, path, offset, size))

    async def list_files(self, directory: str) -> list[str]:
        path = self._get_path(directory)
        return await asyncio.wrap_future(self._executor.submit(_list_files, path))

    async def delete_files(self, names: Iterable[str]) -> None:
        paths = [self._get_path(name) for name in names]
        await asyncio.wrap_future(self._executor.submit(_delete_files, paths))

    def _get_path(self, name: str) -> Path:
        relative_path = Path(name)
        if relative_path.anchor or ".." in relative_path.parts:
            raise ValueError(f"file name {name!r} is outside the node's directory")
        return self._directory / relative_path

    def _write_files(self, files: dict[Path, Buffer]) -> None:
        directories = {path.parent for path in files}
        for directory in (self._temporary_directory, *directories):
            create_directory(directory)
        for path, data in files.items():
            write_and_rename(path, data, self._temporary_directory)
        for directory in directories:
            sync_directory(directory)


def _read_file(path: Path, offset: int, size: int | None) -> bytes | None:
    try:
        with path.open("rb") as file:
            file.seek(offset)
            return file.read(size)
    except FileNotFoundError:
        return None


def _list_files(directory: Path) -> list[str]:
    try:
        with os.scandir(directory) as entries:
            return sorted(entry.name for entry in entries if entry.is_file())
    except FileNotFoundError:
        return []


def _delete_files(paths: list[Path]) -> None:
    for path in paths:
        path.unlink(missing_ok=True)

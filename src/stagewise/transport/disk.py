"""The files of a real node.

File paths are strings. `pathlib` interns each name, which CPython 3.12 never frees and 3.11 pays
for with a table of megabytes that it reallocates, and every step has new names.
"""

import asyncio
import contextlib
import os
import shutil
import sys
from collections import deque
from collections.abc import AsyncIterable, Callable, Iterable, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from stagewise.files import (
    create_directory,
    open_temporary_file,
    rename_file,
    sync_directory,
    sync_file,
)
from stagewise.protocol.parts import Buffer
from stagewise.transport.direct_io import BlockWriter, open_block_writer, read_range, write_content

_TEMPORARY_DIRECTORY_NAME = ".incomplete"
_THREAD_COUNT = 4
_MAX_QUEUED_CHUNK_COUNT = 8
_SYNC_INTERVAL_BYTES = 128 << 20
"""Bounds the unwritten data of a stream, behind which the sync of a ledger record can wait."""


class SystemDisk:
    """The `Disk` of a real node. It has its own threads, so computation does not delay it."""

    def __init__(self, directory: Path) -> None:
        self._directory = Path(os.path.abspath(directory))
        self._temporary_directory = self._directory / _TEMPORARY_DIRECTORY_NAME
        self._executor = ThreadPoolExecutor(_THREAD_COUNT, "disk")
        self._has_written = False

    async def write_files(self, files: Mapping[str, Buffer]) -> None:
        self._delete_incomplete_files()
        paths = {self._get_path(name): data for name, data in files.items()}
        await asyncio.wrap_future(self._executor.submit(self._write_files, paths))

    async def write_stream(
        self, chunks: AsyncIterable[Buffer], get_name: Callable[[], str]
    ) -> None:
        self._delete_incomplete_files()
        stack, writes = contextlib.ExitStack(), deque[Future[None]]()
        # With one thread, the clean-up after a cancellation follows the write that still runs.
        executor = ThreadPoolExecutor(1, "stream")
        try:
            writer = await asyncio.wrap_future(executor.submit(self._open_stream, stack))
            async for chunk in chunks:
                writes.append(executor.submit(_append_chunk, writer, chunk))
                if len(writes) > _MAX_QUEUED_CHUNK_COUNT:
                    await _wait_for_write(writes.popleft())
            for write in writes:
                await _wait_for_write(write)
            path = self._get_path(get_name())
            await asyncio.wrap_future(executor.submit(_publish_file, writer, path))
        finally:
            executor.submit(stack.close)
            executor.shutdown(wait=False)

    async def read_file(self, name: str, offset: int = 0, size: int | None = None) -> bytes | None:
        path = self._get_path(name)
        return await asyncio.wrap_future(self._executor.submit(_read_file, path, offset, size))

    async def drop_cache(self, name: str) -> None:
        await asyncio.wrap_future(self._executor.submit(drop_page_cache, self._get_path(name)))

    async def list_files(self, directory: str) -> list[str]:
        return sorted(await self.measure_files(directory))

    async def measure_files(self, directory: str) -> dict[str, int]:
        path = self._get_path(directory)
        return await asyncio.wrap_future(self._executor.submit(_measure_files, path))

    async def measure_free_space(self) -> int:
        self._delete_incomplete_files()
        return await asyncio.wrap_future(self._executor.submit(self._measure_free_space))

    async def delete_files(self, names: Iterable[str]) -> None:
        paths = [self._get_path(name) for name in names]
        await asyncio.wrap_future(self._executor.submit(_delete_files, paths))

    def _delete_incomplete_files(self) -> None:
        """Delete, before the first write, what a killed process has left."""
        if not self._has_written:
            self._has_written = True
            shutil.rmtree(self._temporary_directory, ignore_errors=True)

    def _get_path(self, name: str) -> str:
        path = os.path.normpath(os.path.join(self._directory, name))
        if not path.startswith(os.path.join(self._directory, "")):
            raise ValueError(f"file name {name!r} is outside the node's directory")
        return path

    def _open_stream(self, stack: contextlib.ExitStack) -> BlockWriter:
        create_directory(self._temporary_directory)
        file = stack.enter_context(open_temporary_file(self._temporary_directory))
        return stack.enter_context(open_block_writer(file))

    def _measure_free_space(self) -> int:
        create_directory(self._directory)
        return shutil.disk_usage(self._directory).free

    def _write_files(self, files: dict[str, Buffer]) -> None:
        directories = {Path(os.path.dirname(path)) for path in files}
        for directory in (self._temporary_directory, *directories):
            create_directory(directory)
        for path, data in files.items():
            with open_temporary_file(self._temporary_directory) as file:
                write_content(file, data)
                rename_file(file, path)
        for directory in directories:
            sync_directory(directory)


def drop_page_cache(path: Path | str) -> None:
    """On Linux, make the next read come from the device. That read reports any error."""
    if sys.platform == "linux":
        with contextlib.suppress(OSError), open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


async def _wait_for_write(write: Future[None]) -> None:
    """An iteration of a busy event loop takes longer than a write, so skip it if possible."""
    if not write.done():
        await asyncio.wrap_future(write)
    write.result()


def _append_chunk(writer: BlockWriter, chunk: Buffer) -> None:
    writer.append_bytes(chunk)
    if writer.size % _SYNC_INTERVAL_BYTES < len(chunk):
        sync_file(writer.file)


def _publish_file(writer: BlockWriter, path: str) -> None:
    writer.flush_rest()
    create_directory(directory := Path(os.path.dirname(path)))
    rename_file(writer.file, path)
    sync_directory(directory)


def _read_file(path: str, offset: int, size: int | None) -> bytes | None:
    try:
        with open(path, "rb") as file:
            # `read` allocates all of `size` first, and such large blocks fragment the heap.
            remaining_size = max(0, os.fstat(file.fileno()).st_size - offset)
            size = remaining_size if size is None else min(size, remaining_size)
            return read_range(file, offset, size)
    except FileNotFoundError:
        return None


def _measure_files(directory: str) -> dict[str, int]:
    sizes = {}
    with contextlib.suppress(FileNotFoundError), os.scandir(directory) as entries:
        for entry in filter(os.DirEntry.is_file, entries):
            with contextlib.suppress(FileNotFoundError):
                sizes[entry.name] = entry.stat().st_size
    return sizes


def _delete_files(paths: list[str]) -> None:
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(path)

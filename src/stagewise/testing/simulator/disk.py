"""A fake disk that separates what a process can read from what survives a power loss.

It follows `SystemDisk` and `SqliteLog`. A file appears with its complete content, and becomes
durable when its directory is synced. The log has a write-ahead log: a synced write makes all
earlier writes durable, and a power loss keeps a prefix of the rest.
"""

import asyncio
import errno
import functools
import posixpath
from collections.abc import AsyncIterable, Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, TypeVar

from stagewise.protocol.parts import Buffer
from stagewise.storage.errors import LogDamagedError
from stagewise.testing.simulator.loop import Process
from stagewise.testing.simulator.world import World

Result = TypeVar("Result")

UNLIMITED_BYTES = 2**50


@dataclass(frozen=True)
class LogImage:
    """The content of a log at one time."""

    entries: tuple[bytes, ...] = ()
    metadata: Mapping[str, bytes] = field(default_factory=dict)
    is_unreadable: bool = False

    def append_entries(self, index: int, entries: Sequence[bytes]) -> "LogImage":
        if index != len(self.entries):
            return self
        return replace(self, entries=(*self.entries, *entries))

    def truncate_entries(self, index: int, entry: bytes) -> "LogImage":
        if not self.has_entries(index, [entry]):
            return self
        return replace(self, entries=self.entries[:index])

    def has_entries(self, index: int, entries: Sequence[bytes]) -> bool:
        return self.entries[index : index + len(entries)] == tuple(entries)


@dataclass(frozen=True)
class DiskImage:
    """The durable content of a disk at one time."""

    files: Mapping[str, bytes] = field(default_factory=dict)
    log: LogImage = LogImage()


class FakeDisk:
    """The disk of one machine. It outlives the machine's processes."""

    def __init__(self, world: World) -> None:
        self.world = world
        self.latency_seconds = 0.003
        self.size_bytes = UNLIMITED_BYTES
        self.is_full = False
        self.is_log_writable = True
        self.suspended_log_operations: list[Callable[[], None]] | None = None
        """While the log hangs, the functions that start its waiting operations."""
        self.suspended_file_operations: list[Callable[[], object]] | None = None
        self.restore_image(DiskImage())

    def get_durable_image(self) -> DiskImage:
        return DiskImage(dict(self.durable_files), self.log_versions[0])

    def restore_image(self, image: DiskImage) -> None:
        self.files = dict(image.files)
        self.durable_files = dict(image.files)
        self.log_versions = [image.log]
        """The durable version, then the result of each unsynced write."""

    def sync_directory(self, directory: str) -> None:
        for name in [*self.files, *self.durable_files]:
            if posixpath.dirname(name) == directory:
                self._sync_entry(name)

    def suspend_log(self) -> None:
        self.suspended_log_operations = []

    def resume_log(self) -> None:
        operations, self.suspended_log_operations = self.suspended_log_operations or [], None
        for start_operation in operations:
            start_operation()

    def suspend_files(self) -> None:
        self.suspended_file_operations = []

    def resume_files(self) -> None:
        operations, self.suspended_file_operations = self.suspended_file_operations or [], None
        for start_operation in operations:
            start_operation()

    def sync_log(self) -> None:
        del self.log_versions[:-1]

    def lose_power(self) -> None:
        """Keep a random part of the unsynced writes, usually none."""
        generator = self.world.random
        survival_probability = generator.choice([0, 0, 0.5])
        for name in [*self.files, *self.durable_files]:
            if generator.random() < survival_probability:
                self._sync_entry(name)
        log = generator.choice(self.log_versions if survival_probability else self.log_versions[:1])
        self.restore_image(DiskImage(self.durable_files, log))

    def damage_content(self) -> None:
        """Corrupt or delete some of the files, and perhaps a part of the log."""
        generator, log = self.world.random, self.log_versions[-1]
        files = {
            name: self._damage_bytes(data) if generator.random() < 0.4 else data
            for name, data in self.files.items()
            if generator.random() < 0.9
        }
        entries = list(log.entries)
        if entries:
            index = generator.randrange(len(entries))
            entries[index] = self._damage_bytes(entries[index])
        damaged_logs = [
            log,
            replace(log, entries=tuple(entries)),
            replace(
                log, metadata={key: self._damage_bytes(log.metadata[key]) for key in log.metadata}
            ),
            replace(log, is_unreadable=True),
        ]
        self.restore_image(DiskImage(files, generator.choice(damaged_logs)))

    def get_free_bytes(self) -> int:
        return 0 if self.is_full else max(0, self.size_bytes - sum(map(len, self.files.values())))

    def check_free_space(self, size: int = 0) -> None:
        if self.is_full or size > self.get_free_bytes():
            raise OSError(errno.ENOSPC, "No space left on device")

    def _sync_entry(self, name: str) -> None:
        if name in self.files:
            self.durable_files[name] = self.files[name]
        else:
            self.durable_files.pop(name, None)

    def _damage_bytes(self, data: bytes) -> bytes:
        index = self.world.random.randrange(len(data) or 1)
        if not data or self.world.random.random() < 0.3:
            return data[:index]
        return data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :]


class _DiskClient:
    """Runs operations for one process. They land after a delay, unless the process has died."""

    def __init__(self, disk: FakeDisk, process: Process) -> None:
        self._disk = disk
        self._process = process
        self._world = disk.world

    def _draw_end_time(self, start_time: float) -> float:
        return start_time + self._world.draw_delay(self._disk.latency_seconds)

    def _submit_operation(
        self,
        end_time: float,
        operation: Callable[[], Result],
        future: asyncio.Future[Result] | None = None,
    ) -> asyncio.Future[Result]:
        def complete_operation() -> None:
            if self._process.is_alive:
                self._world.complete_operation(result, operation)

        result = future or self._world.loop.create_future()
        self._world.schedule(end_time, complete_operation)
        return result


class FakeFiles(_DiskClient):
    """The `Disk` of one process. Concurrent operations land in any order."""

    async def write_files(self, files: Mapping[str, Buffer]) -> None:
        await self._run_operation(functools.partial(self._write_files, dict(files)))

    async def write_stream(
        self, chunks: AsyncIterable[Buffer], get_name: Callable[[], str]
    ) -> None:
        content = b"".join([chunk async for chunk in chunks])
        await self.write_files({get_name(): content})

    async def read_file(self, name: str, offset: int = 0, size: int | None = None) -> bytes | None:
        data = await self._run_operation(lambda: self._disk.files.get(name))
        return None if data is None else data[offset:][:size]

    async def drop_cache(self, name: str) -> None:
        """Simulated damage is visible at once."""

    async def list_files(self, directory: str) -> list[str]:
        return sorted(await self.measure_files(directory))

    async def measure_files(self, directory: str) -> dict[str, int]:
        files = await self._run_operation(lambda: dict(self._disk.files))
        return {
            posixpath.basename(name): len(data)
            for name, data in files.items()
            if posixpath.dirname(name) == directory
        }

    async def measure_free_space(self) -> int:
        return await self._run_operation(self._disk.get_free_bytes)

    async def delete_files(self, names: Iterable[str]) -> None:
        await self._run_operation(functools.partial(self._delete_files, list(names)))

    def _run_operation(self, operation: Callable[[], Result]) -> asyncio.Future[Result]:
        def start_operation() -> None:
            self._submit_operation(self._draw_end_time(self._world.loop.now), operation, future)

        future: asyncio.Future[Result] = self._world.loop.create_future()
        if self._disk.suspended_file_operations is None:
            start_operation()
        else:
            self._disk.suspended_file_operations.append(start_operation)
        return future

    def _write_files(self, files: dict[str, Buffer]) -> None:
        for name, data in files.items():
            self._disk.check_free_space(len(data))
            if self._world.allow_effect(self._process, f"write {posixpath.dirname(name)}"):
                self._disk.files[name] = bytes(data)
        for directory in sorted(set(map(posixpath.dirname, files))):
            if self._world.allow_effect(self._process, f"sync {directory}"):
                self._disk.sync_directory(directory)

    def _delete_files(self, names: list[str]) -> None:
        for name in names:
            if self._world.allow_effect(self._process, "delete"):
                self._disk.files.pop(name, None)


class FakeLocalLog(_DiskClient):
    """The `LocalLog` of one process. Operations land in order."""

    def __init__(self, disk: FakeDisk, process: Process) -> None:
        super().__init__(disk, process)
        self.on_write: Callable[[str, LogImage], None] = lambda label, image: None
        """Called when a write lands, with its metadata key or the name of its method."""
        self._end_time = 0.0

    async def get_length(self) -> int:
        return len((await self._run_operation(self._get_image)).entries)

    async def read(self, start: int, count: int) -> list[bytes]:
        return list((await self._run_operation(self._get_image)).entries[start : start + count])

    async def read_metadata(self, key: str) -> bytes | None:
        return (await self._run_operation(self._get_image)).metadata.get(key)

    async def append(self, index: int, entries: Sequence[bytes]) -> bool:
        image = await self._write_image(
            "append", lambda log: log.append_entries(index, entries), True
        )
        return image.has_entries(index, entries)

    async def truncate(self, index: int, entry: bytes) -> None:
        await self._write_image("truncate", lambda log: log.truncate_entries(index, entry), True)

    async def write_metadata(self, key: str, value: bytes, is_durable: bool) -> None:
        await self._write_image(
            key, lambda log: replace(log, metadata={**log.metadata, key: value}), is_durable
        )

    async def reload_from_disk(self) -> dict[str, bytes]:
        return dict((await self._run_operation(self._get_image)).metadata)

    async def quarantine_file(self) -> None:
        await self._run_operation(lambda: setattr(self._disk, "log_versions", [LogImage()]))

    async def close(self) -> None:
        """The fake holds no resources."""

    def _run_operation(self, operation: Callable[[], Any]) -> asyncio.Future[Any]:
        def start_operation() -> None:
            self._end_time = self._draw_end_time(max(self._end_time, self._world.loop.now))
            self._submit_operation(self._end_time, operation, future)

        future: asyncio.Future[Any] = self._world.loop.create_future()
        if self._disk.suspended_log_operations is None:
            start_operation()
        else:
            self._disk.suspended_log_operations.append(start_operation)
        return future

    def _get_image(self) -> LogImage:
        if self._disk.log_versions[-1].is_unreadable:
            raise LogDamagedError("the log file is not a database")
        return self._disk.log_versions[-1]

    def _write_image(
        self, label: str, update_image: Callable[[LogImage], LogImage], is_durable: bool
    ) -> asyncio.Future[LogImage]:
        def write_image() -> LogImage:
            if not self._disk.is_log_writable:
                raise OSError("attempt to write a readonly database")
            # A write that reports a full disk may still have landed.
            if self._world.random.random() < 0.9:
                self._disk.check_free_space()
            if self._world.allow_effect(self._process, f"log {label}"):
                self._disk.log_versions.append(update_image(self._get_image()))
                if is_durable:
                    self._disk.sync_log()
                self.on_write(label, self._disk.log_versions[-1])
            self._disk.check_free_space()
            return self._disk.log_versions[-1]

        return self._run_operation(write_image)

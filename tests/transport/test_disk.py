"""The real disk."""

import asyncio
import errno
import os
import random
import sys
import tracemalloc
from unittest import mock

import pytest

from stagewise.transport.direct_io import BLOCK_BYTES, WRITE_BYTES
from stagewise.transport.disk import SystemDisk


def test_files_are_written_listed_read_and_deleted(tmp_path):
    async def run_test():
        disk = SystemDisk(tmp_path / "node")
        assert await disk.list_files("blobs") == []
        await disk.write_files({"blobs/b": b"0123456789", "blobs/a": b""})
        assert await disk.list_files("blobs") == ["a", "b"]
        assert await disk.read_file("blobs/b", 2, 3) == b"234"
        await disk.delete_files(["blobs/b", "blobs/missing"])
        assert await disk.read_file("blobs/b") is None

    asyncio.run(run_test())


@pytest.mark.parametrize("has_direct_io", [True, False])
@pytest.mark.parametrize(
    "size", [BLOCK_BYTES - 1, BLOCK_BYTES, WRITE_BYTES - 1, WRITE_BYTES, 2 * WRITE_BYTES + 4097]
)
def test_large_files_keep_their_content(tmp_path, monkeypatch, size, has_direct_io):
    async def generate_chunks():
        for offset in range(0, size, 3_000_001):
            yield memoryview(content)[offset : offset + 3_000_001]

    async def run_test():
        await disk.write_files({"whole": content})
        await disk.write_stream(generate_chunks(), lambda: "streamed")
        for name in ("whole", "streamed"):
            assert (tmp_path / name).read_bytes() == content
            for offset in (0, 1, BLOCK_BYTES, 2 * BLOCK_BYTES):
                actual = await disk.read_file(name, offset, BLOCK_BYTES)
                assert actual == content[offset : offset + BLOCK_BYTES]

    if not has_direct_io:
        monkeypatch.setattr("fcntl.fcntl", mock.Mock(side_effect=OSError(errno.EINVAL, "")))
    disk, content = SystemDisk(tmp_path), random.Random(0).randbytes(size)
    asyncio.run(run_test())


def test_large_file_is_written_where_the_file_system_prefers_larger_blocks(tmp_path, monkeypatch):
    def open_file(path, mode="r", buffering=-1, **options):
        return open(path, mode, WRITE_BYTES if buffering < 0 else buffering, **options)

    monkeypatch.setattr("stagewise.files.open", open_file, raising=False)
    content = random.Random(0).randbytes(2 * WRITE_BYTES + 1)
    asyncio.run(SystemDisk(tmp_path).write_files({"blob": content}))
    assert (tmp_path / "blob").read_bytes() == content


def test_read_allocates_only_the_size_of_the_file(tmp_path):
    disk = SystemDisk(tmp_path)
    asyncio.run(disk.write_files({"small": b"content"}))
    tracemalloc.start()
    try:
        assert asyncio.run(disk.read_file("small", 0, 2**26)) == b"content"
        assert tracemalloc.get_traced_memory()[1] < 2**25
    finally:
        tracemalloc.stop()
    assert asyncio.run(disk.read_file("small", 100, 10)) == b""


def test_file_names_are_not_interned(tmp_path, monkeypatch):
    async def run_test():
        await disk.write_files({"blobs/unique": b""})
        await disk.read_file("blobs/unique")
        await disk.delete_files(["blobs/unique"])

    disk, interned_names = SystemDisk(tmp_path), []
    monkeypatch.setattr(sys, "intern", lambda name: interned_names.append(name) or name)
    asyncio.run(run_test())
    assert not [name for name in interned_names if name.endswith(("unique", ".tmp"))]


def test_failed_write_keeps_the_old_content_and_leaves_no_file(tmp_path, monkeypatch):
    def fail_sync(descriptor):
        raise OSError(errno.ENOSPC, "No space left on device")

    disk = SystemDisk(tmp_path)
    asyncio.run(disk.write_files({"state": b"old"}))
    monkeypatch.setattr(os, "fsync", fail_sync)
    with pytest.raises(OSError, match="No space"):
        asyncio.run(disk.write_files({"state": b"new"}))
    assert [path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()] == [b"old"]


@pytest.mark.parametrize("name", ["../outside", "blobs/../../outside", "/outside"])
def test_name_outside_the_directory_is_refused(tmp_path, name):
    with pytest.raises(ValueError, match="outside the node's directory"):
        asyncio.run(SystemDisk(tmp_path / "node").read_file(name))


def test_macos_flushes_the_drive_for_the_file_and_for_its_directory(tmp_path, monkeypatch):
    fcntl = mock.Mock()
    monkeypatch.setitem(sys.modules, "fcntl", fcntl)
    monkeypatch.setattr("stagewise.files.sys", mock.Mock(platform="darwin"))
    (tmp_path / "blobs").mkdir()
    asyncio.run((disk := SystemDisk(tmp_path)).write_files({}))
    fcntl.reset_mock()
    asyncio.run(disk.write_files({"blobs/first": b"content"}))
    assert [call.args[1] for call in fcntl.fcntl.call_args_list] == [fcntl.F_FULLFSYNC] * 2

"""The real disk."""

import asyncio
import errno
import os

import pytest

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


def test_failed_write_keeps_the_old_content_and_leaves_no_file(tmp_path, monkeypatch):
    def fail_sync(descriptor):
        raise OSError(errno.ENOSPC, "No space left on device")

    disk = SystemDisk(tmp_path)
    asyncio.run(disk.write_files({"state": b"old"}))
    monkeypatch.setattr(os, "fsync", fail_sync)
    with pytest.raises(OSError, match="No space"):
        asyncio.run(disk.write_files({"state": b"new"}))
    assert [path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()] == [b"old"]


@pytest.mark.parametrize("name", ["../outside", "blobs/../../outside"])
def test_name_outside_the_directory_is_refused(tmp_path, name):
    with pytest.raises(ValueError, match="outside the node's directory"):
        asyncio.run(SystemDisk(tmp_path / "node").read_file(name))

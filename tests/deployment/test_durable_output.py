"""A command syncs each file and directory of its output before it reports success."""

import contextlib
import errno
import os
import stat

import pytest

from stagewise.files import stage_directory
from tests.cluster import invoke_command, start_cluster


@pytest.fixture(scope="module")
def sources(tmp_path_factory):
    root = tmp_path_factory.mktemp("sources")
    with start_cluster(root / "run", steps=2, stage_count=1) as cluster:
        cluster.wait_until_finished()
    invoke_command("invite", root / "run")
    invoke_command("backup", root / "run", "-o", root / "backup")
    (root / "corpus.txt").write_text("some text " * 100)
    return root


@pytest.mark.parametrize("command", ["export", "backup", "restore", "prepare-data"])
def test_output_is_synced(sources, tmp_path, monkeypatch, command):
    synced_entries, fsync = {}, os.fsync

    def record_sync(descriptor):
        names = os.listdir(descriptor) if os.path.isdir(descriptor) else []
        synced_entries[os.fstat(descriptor).st_ino] = names
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", record_sync)
    output = tmp_path / "parent" / "output"
    arguments = {
        "export": (sources / "run", "--output", output),
        "backup": (sources / "run", "--output", output),
        "restore": (sources / "backup", output),
        "prepare-data": (sources / "corpus.txt", "--tokenizer=bytes", "--output", output / "a.bin"),
    }
    invoke_command(command, *arguments[command])
    # SQLite syncs its own files.
    paths = [path for path in tmp_path.rglob("*") if not path.name.startswith("ledger.sqlite")]
    assert len(paths) > 3
    for path in paths:
        assert path.stat().st_ino in synced_entries, path
        assert path.name in synced_entries[path.parent.stat().st_ino], path


@pytest.mark.parametrize("code", [errno.EINVAL, errno.EIO])
def test_output_needs_no_directory_sync_but_reports_a_failed_one(tmp_path, monkeypatch, code):
    def sync_only_files(descriptor, fsync=os.fsync):
        if stat.S_ISDIR(os.fstat(descriptor).st_mode):
            raise OSError(code, os.strerror(code))
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", sync_only_files)
    failure = pytest.raises(OSError, match=tmp_path.name)
    outcome = failure if code == errno.EIO else contextlib.nullcontext()
    with outcome, stage_directory(tmp_path / "output", "last") as staging:
        (staging / "last").touch()
    assert (tmp_path / "output/last").exists() == (code == errno.EINVAL)

import errno
import os
import sys
from unittest import mock

import pytest

from stagewise.files import stage_directory, sync_descriptor


def test_two_commands_cannot_fill_one_output_directory(tmp_path):
    with stage_directory(tmp_path, "first") as directory:
        (directory / "first").touch()
        with pytest.raises(OSError, match="another command"), stage_directory(tmp_path, "second"):
            pass
    with pytest.raises(OSError, match="not empty"), stage_directory(tmp_path, "second"):
        pass
    assert [path.name for path in tmp_path.iterdir()] == ["first"]


def test_signal_during_the_creation_of_a_staging_directory_leaves_nothing(tmp_path, monkeypatch):
    def create_and_exit(path, *arguments, create=os.mkdir):
        create(path, *arguments)
        raise SystemExit  # As the handler of SIGTERM does.

    monkeypatch.setattr(os, "mkdir", create_and_exit)
    with pytest.raises(SystemExit), stage_directory(tmp_path / "output", "last"):
        pass
    assert not list(tmp_path.iterdir())


def test_macos_uses_fsync_only_if_the_file_system_lacks_a_full_sync(monkeypatch):
    fcntl, fsync = mock.Mock(), mock.Mock()
    fcntl.fcntl.side_effect = [OSError(errno.ENOTSUP, "unsupported"), OSError(errno.EIO, "failed")]
    monkeypatch.setitem(sys.modules, "fcntl", fcntl)
    monkeypatch.setattr(sys, "platform", "darwin")
    monkeypatch.setattr("os.fsync", fsync)
    sync_descriptor(7)
    with pytest.raises(OSError, match="failed"):
        sync_descriptor(8)
    fsync.assert_called_once_with(7)

"""Commands under a restrictive locale, open-file limit and file permissions."""

import os
import resource
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import pytest

from stagewise.config import ModelConfig
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.records import Genesis
from stagewise.storage.files import create_ledger
from stagewise.storage.sqlite_log import LEDGER_FILE_NAME
from tests.cluster import create_overrides, run_command

ASCII_LOCALE = {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}
# Root ignores permissions, so the reader becomes `nobody` after its imports.
UNPRIVILEGED_READER = """
import os, pathlib, sys
from stagewise.storage.files import read_state
pathlib.Path("/").as_uri()  # Imports lazily since Python 3.13.
if os.getuid() == 0:
    os.setuid(65534)
print(read_state(sys.argv[1]).run_id)
"""


def test_local_run_with_non_ascii_paths_under_an_ascii_locale(tmp_path, monkeypatch):
    for name, value in ASCII_LOCALE.items():
        monkeypatch.setenv(name, value)
    (tmp_path / "données.txt").write_text("Some training text. " * 500)
    (tmp_path / "run.toml").write_text('data.sources = ["données.txt"]', encoding="utf-8")
    overrides = [f"--set={override}" for override in create_overrides(1, stage_count=1)]
    run_command("local", tmp_path / "run.toml", "--run-dir", tmp_path / "東京", *overrides)
    assert "1 of 1 committed" in run_command("status", tmp_path / "東京").stdout


def test_path_that_is_not_utf8_is_refused_with_the_cause(tmp_path):
    corpus = tmp_path / os.fsdecode(b"donn\xe9es.txt")
    corpus.write_text("Some training text. " * 500)
    result = run_command(
        "init", tmp_path / "run", f"--set=data.sources={corpus}", expected_status=1
    )
    assert "not UTF-8" in result.stderr and "Traceback" not in result.stderr


def test_more_token_files_than_the_soft_open_file_limit(tmp_path):
    (tmp_path / "tokens").mkdir()
    for index in range(300):
        np.arange(10, 210, dtype="<u2").tofile(tmp_path / "tokens" / f"train_{index}.bin")
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (256, limits[1]))
    try:
        run_command("init", tmp_path / "run", f"--set=data.sources={tmp_path / 'tokens'}")
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert RunDirectory(tmp_path / "run").run_file.exists()


def test_ledger_in_a_read_only_directory_is_readable():
    # The parents of `tmp_path` are accessible only to their owner.
    with tempfile.TemporaryDirectory() as directory:
        create_ledger(Path(directory), Genesis("archived", ModelConfig()))
        Path(directory, LEDGER_FILE_NAME).chmod(0o444)
        Path(directory).chmod(0o555)
        command = [sys.executable, "-c", UNPRIVILEGED_READER, directory]
        assert subprocess.check_output(command, text=True) == "archived\n"


def test_command_that_has_imported_triton_exits_without_a_report_of_leaks():
    """`transformers` imports it if it is installed."""
    pytest.importorskip("triton")
    script = "import triton; from stagewise.cli.main import main; main()"
    result = subprocess.run([sys.executable, "-c", script, "--version"], capture_output=True)
    assert (result.returncode, result.stderr) == (0, b"")

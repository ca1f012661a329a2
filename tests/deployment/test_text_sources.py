"""`init` and `local` tokenize text once, and no node reads it again."""

import json
import random
import shutil

import pytest

from stagewise.deployment.ledger.stored_status import read_longest_ledger
from stagewise.deployment.run_data import open_sampler
from stagewise.deployment.run_directory import RunDirectory
from tests.cluster import create_overrides, invoke_command, run_command


def write_text(path, seed):
    path.write_text(random.Random(seed).randbytes(5000).hex())
    return path


def test_standby_on_another_machine_needs_only_its_bundle(tmp_path):
    text_file = write_text(tmp_path / "a.txt", 0)
    options = "--coordinator=127.0.0.1,127.0.0.1", f"--set=data.sources={text_file}"
    assert "Each coordinator must have" not in invoke_command("init", tmp_path / "run", *options)
    run = RunDirectory(tmp_path / "run")
    expected = open_sampler(run, run.read_config()).version
    standby = RunDirectory(shutil.copytree(run.get_bundle("coordinator-1").path, tmp_path / "copy"))
    text_file.unlink()
    shutil.rmtree(run.path)
    assert open_sampler(standby, standby.read_config()).version == expected


@pytest.mark.parametrize("suffix", [".bin", ".idx"])
def test_init_reuses_an_intact_token_file_and_replaces_a_damaged_one(tmp_path, suffix):
    command = "init", tmp_path / "run", f"--set=data.sources={write_text(tmp_path / 'a.txt', 0)}"
    invoke_command(*command)
    (path,) = tmp_path.glob(f"run/text-tokens/*{suffix}")
    status, content = path.stat(), path.read_bytes()
    invoke_command(*command)
    assert path.stat().st_ctime_ns == status.st_ctime_ns
    path.write_bytes(content[::-1])
    invoke_command(*command)
    assert [file.read_bytes() for file in tmp_path.rglob(path.name)] == [content] * 2


def test_edited_text_applies_only_with_the_next_revision(tmp_path):
    text_file, run = write_text(tmp_path / "a.txt", 0), RunDirectory(tmp_path / "run")
    overrides = [*create_overrides(1, stage_count=1), f"data.sources={text_file}"]
    command = "local", "--run-dir", run.path
    run_command(*command, *(f"--set={item}" for item in overrides))
    first_version = read_longest_ledger(run)[1].data
    write_text(text_file, 1)
    assert "Set data.revision = 1" in run_command(*command, "--steps=2").stderr
    assert read_longest_ledger(run)[1].data == first_version
    run_command(*command, "--steps=3", "--set=data.revision=1")
    assert not read_longest_ledger(run)[1].data.has_fingerprint_of(first_version)
    text_file.unlink()
    loss = json.loads(invoke_command("evaluate", run.path, "--json"))["validation_loss"]
    assert loss == pytest.approx(json.loads(run.summary_file.read_bytes())["validation_loss"])
    invoke_command("export", run.path, "-o", tmp_path / "model")
    assert (tmp_path / "model/tokenizer.json").exists()


def test_empty_source_is_named(tmp_path):
    (path := tmp_path / "empty.txt").touch()
    command = "init", tmp_path / "run", f"--set=data.sources={path}"
    assert "empty.txt" in invoke_command(*command, expected_status=1)

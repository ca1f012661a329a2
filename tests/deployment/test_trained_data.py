"""`export` and `evaluate` describe the data that the run trained on, or refuse."""

import contextlib
import json
import lzma
import os
import random
import re
import shutil
import subprocess

import numpy as np
import pytest
import tomlkit
import transformers
from msgspec.structs import replace
from tokenizers import Tokenizer, models, normalizers, pre_tokenizers, processors

from stagewise.data.errors import DataError
from stagewise.data.sampler import Sampler
from stagewise.deployment.earlier_data import check_data_revision
from stagewise.deployment.expected_data import check_trained_data, read_trained_data
from stagewise.deployment.provisioning import provision_bundles, provision_run
from stagewise.deployment.quorum_read import open_ledger
from stagewise.deployment.run_directory import RunDirectory
from stagewise.deployment.run_file import load_config
from stagewise.launcher.resources import reserve_addresses
from stagewise.protocol.records import DataVersion
from stagewise.transport.peers import get_node_addresses
from tests.cluster import (
    STAGEWISE_COMMAND,
    create_overrides,
    invoke_command,
    run_command,
    start_cluster,
)
from tests.compatibility.create_run import RELEASES_DIRECTORY
from tests.data.corpora import create_config, write_tokenizer
from tests.deployment.machines import wait_until

TEXT = "The first document has two paragraphs. " * 50
TEMPLATES = {"default": "chat", "tool_use": "tools"}


def prepare_tokens(root, text):
    (root / "a.txt").write_text(text)
    options = "--tokenizer", root / "tokenizer", "--end-token", "<s>", "--overwrite"
    invoke_command("prepare-data", root / "a.txt", "-o", root / "a.bin", *options)


@pytest.fixture(scope="module")
def trained(tmp_path_factory):
    root = tmp_path_factory.mktemp("trained") / "root"
    root.mkdir()
    tokenizer = write_tokenizer(directory := root / "tokenizer")
    # `GPT2Tokenizer` replaces this pre-tokenizer with its own.
    steps = [pre_tokenizers.Split("a", "isolated"), tokenizer.pre_tokenizer]
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence(steps)
    tokenizer.save(str(directory / "tokenizer.json"))
    settings = {"eos_token": "</s>", "tokenizer_class": "GPT2Tokenizer"}
    (directory / "tokenizer_config.json").write_text(json.dumps(settings))
    (directory / "generation_config.json").write_text('{"eos_token_id": 1}')
    (directory / "chat_template.jinja").write_text("chat")
    (directory / "additional_chat_templates").mkdir()
    (directory / "additional_chat_templates/tool_use.jinja").write_text("tools")
    prepare_tokens(root, TEXT)
    overrides = [f"data.sources={root / 'a.bin'}", "model.vocabulary_size=320"]
    with start_cluster(root / "run", overrides=overrides, steps=1, stage_count=1) as cluster:
        cluster.wait_until_finished()
    return root, shutil.copytree(root, root.with_name("original"))


@pytest.fixture
def root(trained):
    shutil.rmtree(trained[0])
    return shutil.copytree(trained[1], trained[0])


@pytest.fixture
def released_run(tmp_path):
    """Has its own ports, because concurrent copies accept each other's credentials."""
    run = RunDirectory(shutil.copytree(RELEASES_DIRECTORY / "0.4.0", tmp_path / "run"))
    stored = get_node_addresses(run.read_config().cluster).values()
    with contextlib.ExitStack() as stack:
        addresses = iter(reserve_addresses((), len(stored), stack))
        pattern = "|".join(map(re.escape, stored))
        run.run_file.write_text(
            re.sub(pattern, lambda _: next(addresses), run.run_file.read_text())
        )
        yield run


def test_export_has_the_token_ids_end_token_and_templates_of_the_run(root):
    invoke_command("export", root / "run", "-o", root / "model")
    tokenizer = transformers.AutoTokenizer.from_pretrained(root / "model")
    expected = np.fromfile(root / "a.bin", "<u2").tolist()
    assert [*tokenizer(TEXT).input_ids, tokenizer.eos_token_id] == expected
    assert (
        expected[-1] in transformers.GenerationConfig.from_pretrained(root / "model").eos_token_id
    )
    assert tokenizer.chat_template == TEMPLATES


def test_export_refuses_a_retrained_tokenizer(root):
    write_tokenizer(root / "tokenizer", extra_words=["zebra"] * 99)
    output = invoke_command("export", root / "run", "-o", root / "model", expected_status=1)
    assert "another vocabulary" in output


def test_evaluate_refuses_other_data(root):
    invoke_command("evaluate", root / "run")
    prepare_tokens(root, TEXT[::-1])
    assert "differs from that of the run" in invoke_command(
        "evaluate", root / "run", expected_status=1
    )


def test_data_revision_cannot_change_the_tokenizer(root):
    overrides = [f"data.sources={root / 'a.txt'}", "model.vocabulary_size=320", "data.revision=1"]
    cluster = start_cluster(root / "run", overrides=overrides, steps=2, stage_count=1)
    with pytest.raises(DataError, match="another tokenizer"), cluster:
        pass


def test_backup_keeps_the_meaning_of_a_relative_path(root):
    run = RunDirectory(root / "run")
    run.run_file.write_text(run.run_file.read_text().replace(str(root), ".."))
    invoke_command("backup", run.path, "-o", root / "backups/monday")
    assert RunDirectory(root / "backups/monday").read_config().data == run.read_config().data


def test_evaluate_counts_no_sample_twice(root):
    assert json.loads(invoke_command("evaluate", root / "run", "--json"))["sample_count"] == 1


@pytest.mark.parametrize(
    ("attribute", "value"),
    [
        ("normalizer", normalizers.Lowercase()),
        ("normalizer", normalizers.NFKC()),
        ("post_processor", processors.TemplateProcessing("<s> $A", special_tokens=[("<s>", 0)])),
    ],
)
def test_export_refuses_the_same_vocabulary_with_other_token_ids(root, attribute, value):
    tokenizer = Tokenizer.from_file(path := str(root / "tokenizer/tokenizer.json"))
    setattr(tokenizer, attribute, value)
    tokenizer.save(path)
    output = invoke_command("export", root / "run", "-o", root / "model", expected_status=1)
    assert "other token IDs" in output


def test_export_without_a_tokenizer_has_the_end_token(root):
    shutil.rmtree(root / "tokenizer")
    invoke_command("export", root / "run", "-o", root / "model")
    assert json.loads((root / "model/config.json").read_text())["eos_token_id"] == 0


@pytest.mark.parametrize(("command", "name"), [("export", "config.json"), ("backup", "run.toml")])
def test_existing_output_directory_is_not_replaced(root, command, name):
    """A mount point cannot be replaced, and a shell inside the directory would see no file."""
    (root / "output").mkdir()
    descriptor = os.open(root / "output", os.O_RDONLY)
    invoke_command(command, root / "run", "-o", root / "output")
    names = os.listdir(descriptor)
    os.close(descriptor)
    assert name in names
    assert not [name for name in names if name.startswith(".")]


def test_export_omits_the_end_token_of_deleted_steps(root):
    invoke_command("rollback", root / "run", "--step=0", "--yes")
    options = "--tokenizer", root / "tokenizer", "--overwrite"
    invoke_command("prepare-data", root / "a.txt", "-o", root / "a.bin", *options)
    run_command("local", "--run-dir", root / "run", "--set=data.revision=1")
    invoke_command("export", root / "run", "-o", root / "model")
    assert json.loads((root / "model/config.json").read_text())["eos_token_id"] == 1


@pytest.mark.parametrize("command", ["export", "backup"])
def test_staged_files_of_a_killed_command_do_not_block_its_repetition(root, command):
    (staged := root / "output/.staging-killed/contents").mkdir(parents=True)
    invoke_command(command, root / "run", "-o", root / "output")
    assert not staged.parent.exists()


@pytest.mark.parametrize(("source", "expected"), [("copy.txt", 1), ("b.txt", 2)])
def test_new_run_keeps_the_stored_reader_only_for_the_same_data(tmp_path, source, expected):
    for name in ("a.txt", "copy.txt", "b.txt"):
        (tmp_path / name).write_text(TEXT[::-1] if name == "b.txt" else TEXT)
    overrides = [f"data.sources={tmp_path / 'a.txt'}", "data.reader_version=1"]
    with start_cluster(tmp_path / "run", overrides=overrides, steps=1, stage_count=1) as cluster:
        cluster.wait_until_finished()
    options = "--from-run", tmp_path / "run", f"--set=data.sources={tmp_path / source}"
    invoke_command("init", tmp_path / "new", *options)
    assert RunDirectory(tmp_path / "new").read_config().data.reader_version == expected


def test_local_checks_data_that_was_edited_in_the_run_file(root):
    settings = tomlkit.parse((run_file := root / "run/run.toml").read_text())
    sources = [{"path": str(root / name)} for name in ("a.bin", "a.txt")]
    settings["data"].update(sources=sources, revision=1)
    run_file.write_text(tomlkit.dumps(settings))
    result = run_command("local", "--run-dir", root / "run", expected_status=1)
    assert "tokenizer" in result.stderr


@pytest.fixture(scope="module")
def text_run(tmp_path_factory):
    root = tmp_path_factory.mktemp("text")
    (root / "a.txt").write_text(random.Random(0).randbytes(10_000).hex())
    overrides = [f"data.sources={root / 'a.txt'}", "model.sequence_length=32"]
    with start_cluster(root / "run", overrides=overrides, steps=1, stage_count=1) as cluster:
        cluster.wait_until_finished()
    return RunDirectory(root / "run")


@pytest.mark.parametrize("length", [16, 64])
def test_run_with_another_sequence_length_holds_out_no_trained_text(text_run, tmp_path, length):
    options = "--from-run", text_run.path, f"--set=model.sequence_length={length}"
    invoke_command("init", tmp_path, *options)
    trained = Sampler(text_run.read_config()).get_samples(range(700)).astype(np.uint8).tobytes()
    held_out = Sampler(RunDirectory(tmp_path).read_config()).get_validation_samples(20)
    assert not [row for row in held_out.astype(np.uint8) if row[:8].tobytes() in trained]


def test_run_from_trained_weights_cannot_hold_out_more(text_run, tmp_path):
    options = "--from-run", text_run.path, "--set=data.validation_fraction=0.5"
    assert "cannot rise" in invoke_command("init", tmp_path, *options, expected_status=1)


def test_init_refuses_tokenizers_that_share_only_their_vocabulary(root):
    settings = json.loads((path := root / "tokenizer/tokenizer.json").read_text())
    settings["model"]["merges"] = []
    path.write_text(json.dumps(settings))
    invoke_command("prepare-data", root / "a.txt", "-o", root / "b.bin", "--tokenizer", path.parent)
    options = f"--set=data.sources={root}/*.bin", "--set=model.vocabulary_size=320"
    assert "other token IDs" in invoke_command("init", root / "new", *options, expected_status=1)


@pytest.mark.parametrize("was_interrupted", [False, True])
def test_local_uses_a_prepared_run_file(tmp_path, was_interrupted):
    if was_interrupted:
        provision_run(RunDirectory(tmp_path), load_config(preset="tiny"))
    (tmp_path / "run.toml").write_text("optimizer.learning_rate = 0.001")
    overrides = (f"--set={item}" for item in create_overrides(1, stage_count=1))
    run_command("local", "--run-dir", tmp_path, *overrides)
    assert RunDirectory(tmp_path).read_config().optimizer.learning_rate == 0.001


def test_second_init_of_a_derived_run_keeps_the_held_out_part(text_run, tmp_path):
    invoke_command("init", tmp_path, "--from-run", text_run.path)
    invoke_command("init", tmp_path, "--set=model.sequence_length=16")
    assert RunDirectory(tmp_path).read_config().data.split_length == 33
    option = "--set=data.validation_fraction=0.5"
    assert "cannot rise" in invoke_command("init", tmp_path, option, expected_status=1)


def test_checkpoint_that_is_added_to_a_run_file_lowers_the_default_rate(text_run, tmp_path):
    invoke_command("export", text_run.path, "-o", tmp_path / "model")
    config = load_config(
        overrides=[f"model.checkpoint={tmp_path / 'model'}"], base=text_run.read_config()
    )
    assert config.optimizer.learning_rate == 2e-4


def test_derived_run_with_longer_samples_recognizes_trained_text(text_run, tmp_path):
    tokens = np.fromfile(text_run.path.with_name("a.txt"), np.uint8)
    np.save(path := tmp_path / "a.npy", tokens[100:])
    options = f"--set=data.sources={path}", "--set=model.sequence_length=128"
    command = "init", tmp_path / "run", "--from-run", text_run.path, *options
    assert "was training data" in invoke_command(*command, expected_status=1)


def test_run_from_a_released_run_cannot_hold_out_more(tmp_path):
    source = shutil.copytree(RELEASES_DIRECTORY / "0.4.0", tmp_path / "source")
    command = "init", tmp_path / "run", "--from-run", source, "--set=data.validation_fraction=0.7"
    assert "cannot rise" in invoke_command(*command, expected_status=1)


def test_derived_run_keeps_the_default_learning_rate(text_run, tmp_path):
    invoke_command("init", tmp_path, "--from-run", text_run.path)
    assert RunDirectory(tmp_path).read_config().optimizer == text_run.read_config().optimizer


def test_moved_data_of_a_released_run_cannot_hold_out_more(tmp_path):
    source = RunDirectory(shutil.copytree(RELEASES_DIRECTORY / "0.4.0", tmp_path / "source"))
    for path in source.path.glob("data.*"):
        shutil.move(path, tmp_path)
    moved = tmp_path / "data.bin"
    options = f"--set=data.sources={moved}", "--set=data.validation_fraction=0.7"
    command = "init", tmp_path / "run", "--from-run", source.path, *options
    assert "cannot rise" in invoke_command(*command, expected_status=1)


def test_derived_run_knows_the_data_of_all_earlier_runs(text_run, tmp_path):
    invoke_command("init", tmp_path / "derived", "--from-run", text_run.path)
    second = shutil.copytree(RELEASES_DIRECTORY / "0.4.0", tmp_path / "second")
    shutil.copy(tmp_path / "derived/trained-data.json", second)
    path = text_run.path.with_name("a.txt")
    options = f"--set=data.sources={path}", "--set=data.validation_fraction=0.7"
    command = "init", tmp_path / "third", "--from-run", second, *options
    assert "cannot rise" in invoke_command(*command, expected_status=1)


def test_repeated_init_selects_the_split_length_for_the_current_text(text_run, tmp_path):
    (new_text := tmp_path / "b.txt").write_text(random.Random(1).randbytes(10_000).hex())
    run = RunDirectory(tmp_path / "run")
    invoke_command("init", run.path, "--from-run", text_run.path, "--set=model.sequence_length=64")
    old_text = shutil.copy(text_run.path.with_name("a.txt"), tmp_path)
    for path, expected in [(new_text, 0), (old_text, 33)]:
        invoke_command("init", run.path, f"--set=data.sources={path}")
        assert run.read_config().data.split_length == expected


def test_derived_run_keeps_an_explicit_split_length(text_run, tmp_path):
    (path := tmp_path / "b.txt").write_text(random.Random(1).randbytes(10_000).hex())
    options = f"--set=data.sources={path}", "--set=data.split_length=100"
    invoke_command("init", tmp_path / "run", "--from-run", text_run.path, *options)
    assert RunDirectory(tmp_path / "run").read_config().data.split_length == 100


def test_derived_run_cannot_change_the_tokenizer_of_deleted_data(root):
    write_tokenizer(root / "tokenizer", extra_words=["zebra"] * 99)
    (root / "b.txt").write_text(TEXT[::-1])
    options = "--tokenizer", root / "tokenizer", "--end-token", "<s>"
    invoke_command("prepare-data", root / "b.txt", "-o", root / "b.bin", *options)
    (root / "a.bin").unlink()
    command = "init", root / "new", "--from-run", root / "run", f"--set=data.sources={root}/b.bin"
    assert "another tokenizer" in invoke_command(*command, expected_status=1)


def test_changed_data_of_a_released_run_is_not_held_out(tmp_path):
    source = shutil.copytree(RELEASES_DIRECTORY / "0.4.0", tmp_path / "source")
    tokens = np.array(Sampler(RunDirectory(source).read_config()).sources[0].shards[0].tokens)
    for path in source.glob("data.*"):
        path.unlink()
    np.roll(tokens, len(tokens) // 2).astype("<u2").tofile(source / "data.bin")
    command = "init", tmp_path / "run", "--from-run", source
    assert "has changed since that run" in invoke_command(*command, expected_status=1)
    invoke_command(*command, "--set=data.validation_fraction=0")


def test_coordinator_bundle_has_the_data_of_earlier_runs(text_run, tmp_path):
    invoke_command("init", tmp_path, "--from-run", text_run.path)
    (trained_data,) = read_trained_data(RunDirectory(tmp_path).get_bundle("coordinator-0"))
    assert trained_data.version == Sampler(text_run.read_config()).version


def test_backup_and_restore_keep_the_data_of_earlier_runs(root):
    invoke_command("init", root / "derived", "--from-run", root / "run")
    shutil.copy(root / "derived/trained-data.json", root / "run")
    invoke_command("backup", root / "run", "-o", root / "backup")
    invoke_command("restore", root / "backup", root / "restored")
    (expected,) = read_trained_data(RunDirectory(root / "run"))
    assert read_trained_data(RunDirectory(root / "restored")) == [expected]


def test_data_revision_cannot_change_the_encoding_of_all_sources(root):
    settings = json.loads((path := root / "tokenizer/tokenizer.json").read_text())
    settings["model"]["merges"] = []
    path.write_text(json.dumps(settings))
    prepare_tokens(root, TEXT[::-1])
    command = "local", "--run-dir", root / "run", "--set=data.revision=1"
    assert "another tokenizer" in run_command(*command, expected_status=1).stderr


def test_remaining_source_of_a_released_run_cannot_hold_out_more(tmp_path):
    source = RunDirectory(shutil.copytree(RELEASES_DIRECTORY / "0.4.0", tmp_path / "source"))
    text = source.run_file.read_text()
    source.run_file.write_text(text.replace("sources = [", 'sources = [{path = "deleted.bin"},'))
    # With another weight, no files have the ledger's fingerprint, as with a second source.
    sources = f'[{{path = "{source.path}/data.bin", weight = 2.0}}]'
    options = f"--set=data.sources={sources}", "--set=data.validation_fraction=0.7"
    command = "init", tmp_path / "run", "--from-run", source.path, *options
    assert "cannot rise" in invoke_command(*command, expected_status=1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="release 0.4.0 stored only one hash")
def test_moved_and_changed_data_of_a_released_run_is_not_held_out(tmp_path):
    source = shutil.copytree(RELEASES_DIRECTORY / "0.4.0", tmp_path / "source")
    tokens = np.array(Sampler(RunDirectory(source).read_config()).sources[0].shards[0].tokens)
    for path in source.glob("data.*"):
        path.unlink()
    np.roll(tokens, len(tokens) // 2).astype("<u2").tofile(moved := tmp_path / "moved.bin")
    command = "init", tmp_path / "run", "--from-run", source, f"--set=data.sources={moved}"
    invoke_command(*command, expected_status=1)


@pytest.mark.parametrize("is_edit", [False, True])
def test_first_start_after_an_upgrade_cannot_hold_out_more(released_run, tmp_path, is_edit):
    run = released_run
    options = ["--set=data.revision=1", "--set=data.validation_fraction=0.5"]
    if is_edit:
        settings, options = tomlkit.parse(run.run_file.read_text()), []
        settings["data"].update(revision=1, validation_fraction=0.5)
        run.run_file.write_text(tomlkit.dumps(settings))
    result = run_command("local", "--run-dir", run.path, *options, expected_status=1)
    assert "cannot rise" in result.stderr


def test_init_after_an_upgrade_cannot_hold_out_more(released_run, tmp_path):
    run = released_run
    provision_bundles(run, run.read_config())
    shutil.copytree(run.path / "nodes", run.get_bundle("coordinator-0").path / "nodes")
    options = "--set=data.revision=1", "--set=data.validation_fraction=0.5"
    assert "cannot rise" in invoke_command("init", run.path, *options, expected_status=1)


def test_verifier_bundle_has_the_data_of_earlier_runs(text_run, tmp_path):
    invoke_command("init", tmp_path, "--from-run", text_run.path)
    assert read_trained_data(RunDirectory(tmp_path).get_bundle("verifier-1"))


def test_local_revision_is_checked_against_the_data_of_earlier_runs(text_run, tmp_path):
    invoke_command("init", tmp_path / "derived", "--from-run", text_run.path)
    second = shutil.copytree(RELEASES_DIRECTORY / "0.4.0", tmp_path / "second")
    shutil.copy(tmp_path / "derived/trained-data.json", second)
    path = text_run.path.with_name("a.txt")
    settings = f"data.sources={path}", "data.validation_fraction=0.7", "data.revision=1"
    command = "local", "--run-dir", second, *(f"--set={item}" for item in settings)
    assert "cannot rise" in run_command(*command, expected_status=1).stderr


@pytest.mark.parametrize("is_derived", [False, True])
def test_moved_data_of_a_released_run_is_found_beside_a_new_source(tmp_path, is_derived):
    source = shutil.copytree(RELEASES_DIRECTORY / "0.4.0", tmp_path / "source")
    for path in source.glob("data.*"):
        shutil.move(path, tmp_path)
    (tmp_path / "new.txt").write_text(TEXT)
    sources = f'[{{path = "{tmp_path}/new.txt"}}, {{path = "{tmp_path}/data.bin", weight = 3.0}}]'
    options = f"--set=data.sources={sources}", "--set=data.validation_fraction=0.7"
    command = "local", "--run-dir", source, "--set=data.revision=1"
    if is_derived:
        command = "init", tmp_path / "run", "--from-run", source
    assert "cannot rise" in run_command(*command, *options, expected_status=1).stderr


def test_second_revision_after_an_upgrade_is_checked_against_the_released_data(
    released_run, tmp_path
):
    run = released_run
    tokens = np.array(Sampler(run.read_config()).sources[0].shards[0].tokens)
    np.roll(tokens, len(tokens) // 2).astype("<u2").tofile(rolled := tmp_path / "rolled.bin")
    (new_text := tmp_path / "new.txt").write_text(random.Random(1).randbytes(10_000).hex())
    command = "local", "--run-dir", run.path, "--set=data.validation_fraction=0.2"
    run_command(*command, "--steps=10", f"--set=data.sources={new_text}", "--set=data.revision=1")
    options = f"--set=data.sources={rolled}", "--set=data.revision=2"
    assert "was training data" in run_command(*command, *options, expected_status=1).stderr


def test_revision_of_a_released_deployment_needs_its_ledger(released_run, tmp_path):
    run = released_run
    provision_bundles(run, run.read_config())
    for path in run.path.glob("data.*"):
        shutil.move(path, tmp_path)
    settings = (
        f"data.sources={tmp_path}/data.bin",
        "data.revision=1",
        "data.validation_fraction=0.5",
    )
    command = "init", run.path, *(f"--set={item}" for item in settings)
    assert "Start the verifiers" in invoke_command(*command, expected_status=1)


def test_first_revision_after_an_upgrade_does_not_hold_out_a_rewritten_file(released_run, tmp_path):
    run = released_run
    tokens = np.array(Sampler(run.read_config()).sources[0].shards[0].tokens)
    for path in run.path.glob("data.*"):
        path.unlink()
    np.roll(tokens, len(tokens) // 2).astype("<u2").tofile(run.path / "data.bin")
    command = "local", "--run-dir", run.path, "--set=data.revision=1"
    assert "has changed since" in run_command(*command, expected_status=1).stderr


def test_edited_revision_of_a_released_run_is_not_compared_with_another_revision(
    released_run, tmp_path
):
    run = released_run
    origin = json.loads((path := run.path / "nodes/coordinator-0/origin.json").read_text())
    origin["config"]["data"].update(revision=7, sources=[{"path": "deleted.bin"}])
    path.write_text(json.dumps(origin))
    settings = tomlkit.parse(run.run_file.read_text())
    settings["data"].update(revision=1, validation_fraction=0.5)
    run.run_file.write_text(tomlkit.dumps(settings))
    assert "--set" in run_command("local", "--run-dir", run.path, expected_status=1).stderr


def test_rewritten_text_of_a_released_run_is_not_held_out(tmp_path):
    (path := tmp_path / "a.txt").write_text(text := random.Random(0).randbytes(50_000).hex())
    settings = [f"data.sources={path}", "data.reader_version=1"]
    previous = load_config(preset="tiny", overrides=settings)
    version = Sampler(previous).version
    recorded = DataVersion(0, version.fingerprint, version.token_count)
    path.write_text(text[50_000:] + text[:50_000])
    config = load_config(overrides=["data.revision=1"], base=previous)
    with pytest.raises(DataError):
        check_data_revision(RunDirectory(tmp_path), recorded, previous, config)


def create_released_sources(tmp_path, other_name):
    """Return the configuration and the 0.4.0 ledger version of `kept.bin` and `other_name`."""
    generator = np.random.default_rng(0)
    for name in ("kept.bin", "other.bin"):
        generator.integers(256, size=50_000).astype("<u2").tofile(tmp_path / name)
    (tmp_path / "other.txt").write_text(text := generator.bytes(25_000).hex())
    (tmp_path / "other.txt.xz").write_bytes(lzma.compress(text.encode()))
    sources = f'[{{path="{tmp_path}/kept.bin"}},{{path="{tmp_path / other_name}"}}]'
    settings = [f"data.sources={sources}", "data.reader_version=1"]
    version = Sampler(previous := load_config(preset="tiny", overrides=settings)).version
    return previous, DataVersion(0, version.fingerprint, version.token_count)


def rotate_token_file(path):
    np.roll(np.fromfile(path, "<u2"), 25_000).tofile(path)


def test_released_run_with_a_padded_archive_keeps_its_token_file(tmp_path):
    previous, recorded = create_released_sources(tmp_path, "other.txt.xz")
    with (tmp_path / "other.txt.xz").open("ab") as file:  # 0.4.0 ignored a stream after padding.
        file.write(bytes(4) + lzma.compress(random.Random(1).randbytes(25_000).hex().encode()))
    config = load_config(overrides=["data.revision=1"], base=previous)
    check_data_revision(RunDirectory(tmp_path), recorded, previous, config)


def test_released_run_can_drop_a_deleted_source(tmp_path):
    previous, recorded = create_released_sources(tmp_path, "other.bin")
    (tmp_path / "other.bin").unlink()
    settings = ["data.revision=1", f"data.sources={tmp_path}/kept.bin"]
    config = load_config(overrides=settings, base=previous)
    check_data_revision(RunDirectory(tmp_path), recorded, previous, config)


def test_remaining_source_of_a_released_run_is_remembered(tmp_path):
    previous, recorded = create_released_sources(tmp_path, "other.bin")
    (tmp_path / "other.bin").unlink()
    settings = ["data.revision=1", f"data.sources={tmp_path}/other.txt"]
    config = load_config(overrides=settings, base=previous)
    check_data_revision(run := RunDirectory(tmp_path), recorded, previous, config)
    settings = ["data.revision=2", f"data.sources={tmp_path}/kept.bin"]
    config = load_config(overrides=[*settings, "data.validation_fraction=0.3"], base=previous)
    with pytest.raises(DataError, match="may have trained"):
        check_trained_data(read_trained_data(run), Sampler(config))


def test_pending_revision_of_a_released_run_can_be_corrected(tmp_path):
    previous, recorded = create_released_sources(tmp_path, "other.bin")
    pending = load_config(overrides=["data.revision=1"], base=previous)
    check_data_revision(run := RunDirectory(tmp_path), recorded, previous, pending)
    settings = ["data.revision=2", f"data.sources={tmp_path}/kept.bin"]
    check_data_revision(
        run, recorded, pending, config := load_config(None, None, settings, pending)
    )
    rotate_token_file(tmp_path / "kept.bin")
    with pytest.raises(DataError, match="was training data"):
        check_data_revision(run, recorded, pending, config)


UNIDENTIFIED_CHANGE = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the deleted source can explain the mismatch"
)


@pytest.mark.parametrize(
    "other_name",
    [
        "other.txt",
        "other.txt.xz",
        pytest.param("other.bin", marks=UNIDENTIFIED_CHANGE),
    ],
)
def test_rewritten_tokens_beside_another_source_are_not_held_out(tmp_path, other_name):
    previous, recorded = create_released_sources(tmp_path, other_name)
    (tmp_path / "other.bin").unlink()
    rotate_token_file(tmp_path / "kept.bin")
    settings = ["data.revision=1", f"data.sources={tmp_path}/kept.bin"]
    config = load_config(overrides=settings, base=previous)
    with pytest.raises(DataError):
        check_data_revision(RunDirectory(tmp_path), recorded, previous, config)


def test_plain_init_does_not_replace_the_ledger_for_a_first_revision(released_run, tmp_path):
    run = released_run
    provision_bundles(run, run.read_config())
    np.random.default_rng(0).integers(256, size=50_000).astype("<u2").tofile(tmp_path / "new.bin")
    invoke_command("init", run.path)
    command = "init", run.path, f"--set=data.sources={tmp_path}/new.bin", "--set=data.revision=1"
    assert "Start the verifiers" in invoke_command(*command, expected_status=1)


def test_tokens_rewritten_before_a_plain_init_are_not_held_out(released_run):
    run = released_run
    provision_bundles(run, run.read_config())
    tokens = np.array(Sampler(run.read_config()).sources[0].shards[0].tokens)
    for path in run.path.glob("data.*"):
        path.unlink()
    np.roll(tokens, len(tokens) // 2).astype("<u2").tofile(run.path / "data.bin")
    invoke_command("init", run.path)
    command = "init", run.path, "--set=data.revision=1"
    assert "Start the verifiers" in invoke_command(*command, expected_status=1)
    shutil.copytree(run.path / "nodes", run.get_bundle("coordinator-0").path / "nodes")
    assert "has changed since" in invoke_command(*command, expected_status=1)


@pytest.mark.parametrize("is_edit", [False, True])
def test_second_revision_after_an_upgrade_needs_no_verifiers(released_run, is_edit):
    run = released_run
    provision_bundles(run, run.read_config())
    nodes = shutil.copytree(run.path / "nodes", run.get_bundle("coordinator-0").path / "nodes")
    options = ["--set=data.revision=1"]
    if is_edit:
        settings, options = tomlkit.parse(run.run_file.read_text()), []
        settings["data"].update(revision=1)
        run.run_file.write_text(tomlkit.dumps(settings))
    invoke_command("init", run.path, *options)
    shutil.rmtree(nodes)
    command = "init", run.path, "--set=data.revision=2"
    option = "--set=data.validation_fraction=0.5"
    assert "cannot rise" in invoke_command(*command, option, expected_status=1)
    invoke_command(*command)


def test_released_run_accepts_an_edited_weight_with_the_revision_as_an_option(released_run):
    run = released_run
    run.run_file.write_text(run.run_file.read_text().replace("weight = 1.0", "weight = 2.0"))
    run_command("local", "--run-dir", run.path, "--steps=10", "--set=data.revision=1")
    (trained_data,) = read_trained_data(run)
    assert [weight for _, weight in trained_data.version.sources] == [1.0]


def write_padded_archive(directory):
    streams = (random.Random(seed).randbytes(25_000).hex().encode() for seed in (0, 1))
    (directory / "a.txt.xz").write_bytes(bytes(4).join(map(lzma.compress, streams)))
    return create_config(directory / "a.txt.xz")


def write_text_with_special_pieces(directory):
    pieces = [("<unk>", 0.0), ("</s>", 0.0), *((letter, -5.0) for letter in "0123456789abcdef</s>")]
    tokenizer = Tokenizer(models.Unigram(pieces, 0))
    tokenizer.add_special_tokens(["<unk>", "</s>"])
    tokenizer.save(str(directory / "tokenizer.json"))
    (directory / "tokenizer_config.json").write_text('{"eos_token": "</s>"}')
    (directory / "a.txt").write_text("</s>" + random.Random(0).randbytes(25_000).hex())
    return create_config(directory / "a.txt", checkpoint=str(directory))


def write_link_without_index(directory):
    (directory / "a.txt").write_text(
        random.Random(0).randbytes(25_000).hex().replace("a", "\1") + "0"
    )
    invoke_command("prepare-data", directory / "a.txt", "-o", directory / "a.bin")
    (directory / "link.bin").symlink_to("a.bin")
    return create_config(directory / "link.bin", vocabulary_size=1 << 16)


@pytest.mark.parametrize(
    ("write_source", "fingerprint", "token_count"),
    [
        (
            write_padded_archive,
            "95a0b15635216c2e06d16be0fbfb4c65b26c3aeba611284d04f939cabf291993",
            50_001,
        ),
        (
            write_text_with_special_pieces,
            "e947b5449c04024c50311199e4f123c89e730769583be11e7de799b91ae3e33f",
            50_002,
        ),
        (
            write_link_without_index,
            "1257a92773c263c070b424e6469493aafa1a434ff650372d3c90991dc0486bb9",
            25_001,
        ),
    ],
    ids=["archive", "unigram", "link"],
)
def test_unchanged_source_that_a_release_misread_is_identified(
    tmp_path, write_source, fingerprint, token_count
):
    """Release 0.4.0 computed each `fingerprint` and `token_count`."""
    previous = write_source(tmp_path)
    previous = replace(previous, data=replace(previous.data, reader_version=1))
    recorded = DataVersion(0, fingerprint, token_count)
    assert not Sampler(previous).version.is_same_data(recorded)
    config = replace(previous, data=replace(previous.data, revision=1))
    check_data_revision(run := RunDirectory(tmp_path), recorded, previous, config)
    current, emulated = read_trained_data(run)
    assert emulated.version.is_same_data(recorded)
    assert current.version == Sampler(previous).version
    check_trained_data([current, emulated], Sampler(config))


def replace_data_settings(config, **settings):
    return replace(config, data=replace(config.data, **settings))


def compute_released_version(config):
    version = Sampler(config, "0.4.0").version
    return DataVersion(0, version.fingerprint, version.token_count)


def test_source_that_a_release_misread_cannot_hold_out_more(tmp_path):
    previous = replace_data_settings(write_text_with_special_pieces(tmp_path), reader_version=1)
    text = random.Random(0).randbytes(25_000).hex(" ", 4).replace(" ", "</s>")
    (tmp_path / "a.txt").write_text(text)  # No passage has the same tokens under both readers.
    recorded, run = compute_released_version(previous), RunDirectory(tmp_path)
    config = replace_data_settings(previous, revision=1, validation_fraction=0.3)
    with pytest.raises(DataError, match="cannot rise"):
        check_data_revision(run, recorded, previous, config)
    check_data_revision(run, recorded, previous, replace_data_settings(previous, revision=1))
    with pytest.raises(DataError, match="cannot rise"):
        check_trained_data(read_trained_data(run), Sampler(config))


@pytest.mark.parametrize("edit", [{"reader_version": 2}, {"split_length": 100}])
def test_released_data_is_identified_despite_an_edit_of_a_later_setting(tmp_path, edit):
    previous, recorded = create_released_sources(tmp_path, "other.txt")
    edited = replace_data_settings(previous, **edit)
    settings = ["data.revision=1", f"data.sources={tmp_path}/other.bin"]
    config = load_config(overrides=settings, base=edited)
    check_data_revision(run := RunDirectory(tmp_path), recorded, edited, config)
    (trained_data,) = read_trained_data(run)
    assert trained_data.version.is_same_data(recorded)


def test_rewritten_source_is_not_held_out_by_a_second_revision(tmp_path):
    previous, recorded = create_released_sources(tmp_path, "other.bin")
    rotate_token_file(tmp_path / "kept.bin")
    settings = ["data.revision=1", f"data.sources={tmp_path}/other.txt"]
    config = load_config(overrides=settings, base=previous)
    check_data_revision(run := RunDirectory(tmp_path), recorded, previous, config)
    check_trained_data(trained_data := read_trained_data(run), Sampler(config))
    with pytest.raises(DataError, match="may have trained"):
        check_trained_data(trained_data, Sampler(replace_data_settings(previous, revision=2)))


def test_rewritten_source_is_not_held_out_by_a_second_init_of_a_derived_run(released_run, tmp_path):
    run = released_run
    tokens = np.array(Sampler(run.read_config()).sources[0].shards[0].tokens)
    for path in run.path.glob("data.*"):
        path.unlink()
    np.roll(tokens, len(tokens) // 2).astype("<u2").tofile(run.path / "data.bin")
    command = "init", tmp_path / "derived"
    invoke_command(*command, "--from-run", run.path, "--set=data.validation_fraction=0")
    option = f"--set=data.validation_fraction={run.read_config().data.validation_fraction}"
    assert "may have trained" in invoke_command(*command, option, expected_status=1)


def test_default_corpus_of_another_python_release_cannot_hold_out_more(tmp_path):
    previous = load_config(preset="tiny", overrides=["data.reader_version=1"])
    recorded, run = DataVersion(0, "0" * 64, 1_000_000), RunDirectory(tmp_path)
    config = replace_data_settings(previous, revision=1, validation_fraction=0.3)
    with pytest.raises(DataError, match="cannot rise"):
        check_data_revision(run, recorded, previous, config)
    config = replace_data_settings(previous, revision=1)
    check_data_revision(run, recorded, previous, config)
    check_trained_data(read_trained_data(run), Sampler(config))


def test_padded_archive_before_another_file_needs_a_proportionally_lower_fraction(tmp_path):
    (corpus := tmp_path / "corpus").mkdir()
    write_padded_archive(corpus)
    (corpus / "b.txt").write_text(random.Random(2).randbytes(25_000).hex())
    previous = replace_data_settings(create_config(corpus), reader_version=1)
    recorded, run = compute_released_version(previous), RunDirectory(tmp_path)
    config = replace_data_settings(previous, revision=1)
    with pytest.raises(DataError, match="was training data"):
        check_data_revision(run, recorded, previous, config)
    ratio = recorded.token_count / Sampler(config).version.token_count
    fraction = previous.data.validation_fraction * ratio
    config = replace_data_settings(config, validation_fraction=fraction)
    check_data_revision(run, recorded, previous, config)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the ledger's [data] settings are unknown"
)
def test_rewrite_under_a_pending_revision_of_a_released_run_is_not_held_out(tmp_path):
    previous, recorded = create_released_sources(tmp_path, "other.bin")
    rotate_token_file(tmp_path / "kept.bin")
    pending = load_config(overrides=["data.revision=1"], base=previous)
    config = load_config(overrides=["data.revision=2"], base=pending)
    with pytest.raises(DataError):
        check_data_revision(RunDirectory(tmp_path), recorded, pending, config)


@pytest.fixture
def rebuilt(released_run, tmp_path):
    """An operator's directory of `released_run` without bundles, while its verifiers run."""
    ignore = shutil.ignore_patterns("nodes", "launcher")
    rebuilt = RunDirectory(shutil.copytree(released_run.path, tmp_path / "rebuilt", ignore=ignore))

    def count_running_verifiers():
        with open_ledger(rebuilt) as ledger:
            return len(ledger.running_names)

    with contextlib.ExitStack() as stack:
        for index in range(2):
            arguments = [*STAGEWISE_COMMAND, "verifier", released_run.path, f"--index={index}"]
            stack.callback(stack.enter_context(subprocess.Popen(arguments)).kill)
        wait_until(lambda: count_running_verifiers() == 2)
        yield rebuilt


def test_edited_revision_in_a_rebuilt_directory_of_a_released_run_is_checked(rebuilt):
    settings = tomlkit.parse(original := rebuilt.run_file.read_text())
    settings["data"].update(revision=1, validation_fraction=0.5)
    rebuilt.run_file.write_text(tomlkit.dumps(settings))
    assert "with --set" in invoke_command("init", rebuilt.path, expected_status=1)
    rebuilt.run_file.write_text(original)
    command = "init", rebuilt.path, "--set=data.revision=1"
    option = "--set=data.validation_fraction=0.5"
    assert "cannot rise" in invoke_command(*command, option, expected_status=1)
    invoke_command(*command)
    shutil.rmtree(rebuilt.bundles_directory)
    invoke_command("init", rebuilt.path)  # `trained-data.json` describes revision 0.


def test_rebuilt_directory_accepts_the_data_of_the_ledger_with_set(rebuilt):
    settings = tomlkit.parse(rebuilt.run_file.read_text())
    settings["data"].update(revision=1)
    rebuilt.run_file.write_text(tomlkit.dumps(settings))
    command = "init", rebuilt.path, "--set=data.revision=0"
    invoke_command(*command, "--set=data.validation_fraction=0.5", expected_status=1)
    invoke_command(*command)
    assert rebuilt.read_config().data.revision == 0


PENDING_REVISION = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the pending revision is taken for an edit"
)


@PENDING_REVISION
def test_pending_first_revision_of_deleted_data_needs_no_bundles(rebuilt, tmp_path):
    for path in rebuilt.path.glob("data.*"):
        path.unlink()
    np.random.default_rng(0).integers(16, size=50_000).astype("<u2").tofile(tmp_path / "new.bin")
    source = f"--set=data.sources={tmp_path}/new.bin"
    invoke_command("init", rebuilt.path, "--set=data.revision=1", source)
    shutil.rmtree(rebuilt.bundles_directory)
    invoke_command("init", rebuilt.path)


@PENDING_REVISION
def test_pending_first_revision_in_a_backup_continues_locally(rebuilt, tmp_path):
    invoke_command("init", rebuilt.path, "--set=data.revision=1")
    invoke_command("backup", rebuilt.path, "-o", tmp_path / "backup", "--allow-outdated")
    invoke_command("restore", tmp_path / "backup", tmp_path / "restored")
    run_command("local", "--run-dir", tmp_path / "restored", "--steps=1")


@pytest.mark.xfail(strict=True, raises=DataError, reason="the source counts as entirely trained")
def test_source_restored_after_the_first_revision_keeps_its_held_out_part(tmp_path):
    previous, recorded = create_released_sources(tmp_path, "other.bin")
    content = (tmp_path / "kept.bin").read_bytes()
    rotate_token_file(tmp_path / "kept.bin")
    settings = ["data.revision=1", f"data.sources={tmp_path}/other.txt"]
    config = load_config(overrides=settings, base=previous)
    check_data_revision(run := RunDirectory(tmp_path), recorded, previous, config)
    (tmp_path / "kept.bin").write_bytes(content)
    check_data_revision(run, recorded, config, previous)
    check_trained_data(read_trained_data(run), Sampler(previous))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no ledger or bundle shows the edit")
def test_edited_revision_without_bundles_or_verifiers_cannot_hold_out_more(released_run):
    for name in ("nodes", "launcher"):
        shutil.rmtree(released_run.path / name)
    settings = tomlkit.parse(released_run.run_file.read_text())
    settings["data"].update(revision=1, validation_fraction=0.5)
    released_run.run_file.write_text(tomlkit.dumps(settings))
    invoke_command("init", released_run.path, expected_status=1)

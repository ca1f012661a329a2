"""`export` and `evaluate` describe the data that the run trained on, or refuse."""

import json
import os
import random
import shutil

import numpy as np
import pytest
import tomlkit
import torch
import transformers
from msgspec.structs import replace
from tokenizers import Tokenizer, normalizers, pre_tokenizers, processors

from stagewise.data.errors import DataError
from stagewise.data.sampler import Sampler
from stagewise.deployment.access.provisioning import provision_run
from stagewise.deployment.configuration.run_file import load_config
from stagewise.deployment.phases.lineage import read_lineage
from stagewise.deployment.run_directory import RunDirectory
from tests.cluster import (
    create_overrides,
    invoke_command,
    run_command,
    start_cluster,
)
from tests.data.corpora import DOCUMENTS, write_tokenizer
from tests.data.revisions import open_run_sampler, read_held_out_part, read_training_pass

TEXT = " ".join(random.Random(0).choices("".join(DOCUMENTS).split(), k=300))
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


def test_next_phase_does_not_inherit_a_default_that_no_longer_fits(root):
    text = (path := root / "run/run.toml").read_text()
    path.write_text(text.replace('mask_documents = "auto"', "mask_documents = false"))
    assert RunDirectory(root / "run").read_config().data.mask_documents is False
    invoke_command("init", root / "next", "--from-run", root / "run")
    config = RunDirectory(root / "next").read_config()
    assert (config.data.mask_documents, config.optimizer.decay_steps) == ("auto", "auto")


def test_evaluate_refuses_other_data(root):
    invoke_command("evaluate", root / "run")
    prepare_tokens(root, TEXT[::-1])
    assert "differs from that of the run" in invoke_command(
        "evaluate", root / "run", expected_status=1
    )


def test_evaluate_takes_another_corpus_with_the_tokenizer_of_the_run(root):
    (text_file := root / "test.txt").write_text(text := "It has two documents. " * 20)
    command = "evaluate", root / "run", "--json", "--data"
    result = json.loads(invoke_command(*command, text_file))
    invoke_command("export", root / "run", "-o", root / "model")
    tokenizer = transformers.AutoTokenizer.from_pretrained(root / "model")
    length = RunDirectory(root / "run").read_config().model.sequence_length
    tokens = torch.tensor([*tokenizer(text).input_ids, tokenizer.eos_token_id])
    samples = tokens.unfold(0, length + 1, length)
    model = transformers.AutoModelForCausalLM.from_pretrained(root / "model")
    expected = model(samples, labels=samples).loss.item()
    assert result["sample_count"] == len(samples)
    assert result["validation_loss"] == pytest.approx(expected, rel=1e-5)
    invoke_command("prepare-data", text_file, "-o", root / "bytes.bin")
    assert "another tokenizer" in invoke_command(*command, root / "bytes.bin", expected_status=1)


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
    samples = open_run_sampler(RunDirectory(root / "run")).get_validation_samples(256)
    result = json.loads(invoke_command("evaluate", root / "run", "--json"))
    count = result["sample_count"]
    assert 1 < count == len(np.unique(samples, axis=0)) < 256
    for option in (f"--samples={count}", f"--samples={count + 1}"):
        other = json.loads(invoke_command("evaluate", root / "run", "--json", option))
        assert other == pytest.approx(result, rel=1e-6)


def test_evaluate_parses_special_tokens_like_the_data_of_the_run(root):
    (root / "b.txt").write_text(TEXT.replace("e ", "e</s>"))
    options = "--tokenizer", root / "tokenizer", "--parse-special-tokens"
    invoke_command("prepare-data", root / "b.txt", "-o", root / "b.bin", *options)
    overrides = [f"data.sources={root / 'b.bin'}", "model.vocabulary_size=320"]
    with start_cluster(root / "parsed", overrides=overrides, steps=1, stage_count=1) as cluster:
        cluster.wait_until_finished()
    command = "evaluate", root / "parsed", "--json", "--data"
    assert invoke_command(*command, root / "b.txt") == invoke_command(*command, root / "b.bin")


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


def test_last_step_does_not_get_the_data_of_a_discarded_pin_with_its_number(root):
    def describe_weights(name, *options):
        invoke_command("init", root / name, "--from-run", root / "run", *options)
        derived = RunDirectory(root / name)
        [[source]] = read_lineage(derived, derived.read_config()).mixtures
        config = json.loads((root / name / "initial-weights/config.json").read_text())
        return source.content_hash, config["eos_token_id"]

    invoke_command("checkpoint", "pin", 1, root / "run")
    pinned = describe_weights("first")
    invoke_command("rollback", root / "run", "--step=0", "--yes")
    options = "--tokenizer", root / "tokenizer", "--overwrite"
    invoke_command("prepare-data", root / "a.txt", "-o", root / "a.bin", *options)
    run_command("local", "--run-dir", root / "run", "--set=data.revision=1")
    assert describe_weights("pinned", "--from-step=1") == pinned
    content_hash, end_token_id = describe_weights("last")
    assert content_hash != pinned[0]
    assert end_token_id == 1 != pinned[1]


@pytest.mark.parametrize("command", ["export", "backup"])
def test_staged_files_of_a_killed_command_do_not_block_its_repetition(root, command):
    (staged := root / "output/.staging-killed/contents").mkdir(parents=True)
    invoke_command(command, root / "run", "-o", root / "output")
    assert not staged.parent.exists()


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


def assert_no_trained_text_is_held_out(text_run, path):
    trained = read_training_pass(open_run_sampler(text_run)).astype(np.uint8).tobytes()
    for row in read_held_out_part(open_run_sampler(RunDirectory(path))).astype(np.uint8):
        assert not any(row[start:][:10].tobytes() in trained for start in range(len(row) - 9))


@pytest.mark.parametrize("length", [16, 64])
def test_run_with_another_sequence_length_holds_out_no_trained_text(text_run, tmp_path, length):
    options = "--from-run", text_run.path, f"--set=model.sequence_length={length}"
    invoke_command("init", tmp_path, *options)
    assert_no_trained_text_is_held_out(text_run, tmp_path)


def test_run_from_trained_weights_cannot_hold_out_more(text_run, tmp_path):
    options = "--from-run", text_run.path, "--set=data.validation_fraction=0.5"
    invoke_command("init", tmp_path, *options)
    assert_no_trained_text_is_held_out(text_run, tmp_path)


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
    invoke_command("init", tmp_path, option)
    assert_no_trained_text_is_held_out(text_run, tmp_path)


def test_checkpoint_that_is_added_to_a_run_file_lowers_the_default_rate(text_run, tmp_path):
    invoke_command("export", text_run.path, "-o", tmp_path / "model")
    config = load_config(
        overrides=[f"model.checkpoint={tmp_path / 'model'}"], base=text_run.read_config()
    )
    assert config.optimizer.learning_rate == 2e-4


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ({"max_position_embeddings": 8192}, 1024),
        ({"max_position_embeddings": 512}, 512),
        ({"max_position_embeddings": 8192, "model_type": "mistral", "sliding_window": 256}, 256),
    ],
)
def test_new_run_takes_its_sequence_length_from_the_checkpoint(
    text_run, tmp_path, settings, expected
):
    invoke_command("export", text_run.path, "-o", tmp_path / "model")
    path = tmp_path / "model/config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | settings))
    overrides = [f"model.checkpoint={path.parent}", "model.stage_count=1"]

    def get_length(*others, **options):
        return load_config(overrides=[*overrides, *others], **options).model.sequence_length

    assert get_length() == get_length(preset="tiny") == get_length(base=load_config()) == expected
    explicit = load_config(overrides=[*overrides, "model.sequence_length=64"])
    assert explicit.model.sequence_length == get_length(base=explicit) == 64
    assert get_length(base=text_run.read_config()) == 32


def test_derived_run_with_longer_samples_recognizes_trained_text(text_run, tmp_path):
    tokens = np.fromfile(text_run.path.with_name("a.txt"), np.uint8)
    np.save(path := tmp_path / "a.npy", tokens[100:])
    options = f"--set=data.sources={path}", "--set=model.sequence_length=128"
    command = "init", tmp_path / "run", "--from-run", text_run.path, *options
    invoke_command(*command)
    assert_no_trained_text_is_held_out(text_run, tmp_path / "run")


def test_derived_run_keeps_the_default_learning_rate(text_run, tmp_path):
    output = invoke_command("init", tmp_path, "--from-run", text_run.path)
    assert 'Changed optimizer.decay_steps: 1000 -> "auto"' in output
    expected = replace(text_run.read_config().optimizer, warmup_steps="auto", decay_steps="auto")
    assert RunDirectory(tmp_path).read_config().optimizer == expected


def test_derived_run_knows_the_data_of_all_earlier_runs(text_run, tmp_path):
    invoke_command("init", tmp_path / "derived", "--from-run", text_run.path)
    (new_text := tmp_path / "b.txt").write_text(random.Random(1).randbytes(10_000).hex())
    options = "--run-dir", tmp_path / "second", f"--set=data.sources={new_text}"
    assert "validation loss" in run_command("local", tmp_path / "derived/run.toml", *options).stdout
    path = text_run.path.with_name("a.txt")
    options = f"--set=data.sources={path}", "--set=data.validation_fraction=0.7"
    invoke_command("init", tmp_path / "third", "--from-run", tmp_path / "second", *options)
    assert_no_trained_text_is_held_out(text_run, tmp_path / "third")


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


@pytest.mark.parametrize("name", ["coordinator-0", "verifier-1"])
def test_bundle_has_the_data_of_earlier_runs(text_run, tmp_path, name):
    invoke_command("init", tmp_path, "--from-run", text_run.path)
    lineage = read_lineage(RunDirectory(tmp_path).get_bundle(name), text_run.read_config())
    assert lineage.mixtures == (Sampler(text_run.read_config()).version.summaries,)


def test_backup_and_restore_keep_the_data_of_earlier_runs(root):
    invoke_command("init", root / "derived", "--from-run", root / "run")
    shutil.copy(root / "derived/trained-data.json", root / "run")
    invoke_command("backup", root / "run", "-o", root / "backup")
    invoke_command("restore", root / "backup", root / "restored")
    expected = (root / "run/trained-data.json").read_bytes()
    assert (root / "restored/trained-data.json").read_bytes() == expected


def test_data_revision_cannot_change_the_encoding_of_all_sources(root):
    settings = json.loads((path := root / "tokenizer/tokenizer.json").read_text())
    settings["model"]["merges"] = []
    path.write_text(json.dumps(settings))
    prepare_tokens(root, TEXT[::-1])
    command = "local", "--run-dir", root / "run", "--set=data.revision=1"
    assert "another tokenizer" in run_command(*command, expected_status=1).stderr


def test_derived_run_without_a_record_of_its_lineage_has_no_held_out_loss(text_run, tmp_path):
    invoke_command("init", tmp_path, "--from-run", text_run.path)
    (path := tmp_path / "trained-data.json").write_text("[]")  # The format of release 0.5.0.
    assert not open_run_sampler(RunDirectory(tmp_path)).has_held_out_samples
    path.unlink()
    assert not open_run_sampler(RunDirectory(tmp_path)).has_held_out_samples


def test_hidden_size_without_a_checkable_codec_is_refused(tmp_path):
    options = (
        "--set=model.hidden_size=1",
        "--set=model.head_size=2",
        "--set=compression.weight_gradient=auto",
    )
    output = invoke_command("local", "--run-dir", tmp_path, *options, expected_status=1)
    assert "which the checksum needs" in output

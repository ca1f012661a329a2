"""`export` and `evaluate` on a real cluster, while it trains and after it has stopped."""

import json
import shutil

import msgspec
import pytest
import torch
import transformers

from stagewise.codecs.replica import hash_weights
from stagewise.config import DataConfig, DataSource
from stagewise.data.sampler import Sampler
from stagewise.deployment.committed_model import open_committed_model
from stagewise.deployment.configuration.rendering import render_run_file
from stagewise.deployment.ledger.quorum_read import open_ledger
from stagewise.deployment.ledger.stored_status import read_longest_ledger
from stagewise.deployment.run_directory import RunDirectory
from stagewise.model.layout import create_layout
from stagewise.protocol.records import Commit
from stagewise.storage.blob_id import get_blob_path
from tests.cluster import invoke_command, start_cluster

CHECKPOINT_STEP = 5
OVERRIDES = [
    f"storage.checkpoint_interval_steps={CHECKPOINT_STEP}",
    "storage.checkpoint_count=1000",
    "storage.snapshot_interval_steps=4",
]


def copy_operator_files(source, destination):
    """Creates the run directory of an operator's machine, which has no node."""
    shutil.copytree(source / "credentials" / "operator", destination / "credentials" / "operator")
    shutil.copy(source / "run.toml", destination)
    return destination


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """Holds the stopped run in `run`, and the exports that were made while it was running."""
    directory = tmp_path_factory.mktemp("committed")
    with start_cluster(directory / "run", overrides=OVERRIDES, steps=5000) as cluster:
        cluster.wait_for_steps(CHECKPOINT_STEP + 2)
        remote = copy_operator_files(directory / "run", directory / "operator")
        invoke_command("export", directory / "run", "-o", directory / "local")
        invoke_command("export", remote, "-o", directory / "remote")
        invoke_command("export", remote, "-o", directory / "retained", "--step", CHECKPOINT_STEP)
        # Without both nodes, a record that has reached only one other verifier is undecidable.
        invoke_command("pause", directory / "run")
        cluster.wait_until(lambda status: status.state == "paused")
        cluster.stop_node("coordinator-0")
        cluster.stop_node("verifier-1")
        invoke_command("export", remote, "-o", directory / "degraded")
    invoke_command("export", directory / "run", "-o", directory / "stopped")
    return directory


@pytest.mark.parametrize("name", ["local", "remote", "retained", "degraded", "stopped"])
def test_exported_weights_have_the_hashes_of_one_commit(directory, name):
    step = json.loads((directory / name / "stagewise.json").read_text())["step"]
    assert step == CHECKPOINT_STEP if name == "retained" else step > CHECKPOINT_STEP
    with open_ledger(RunDirectory(directory / "run")) as ledger:
        state = ledger.get_current_state()
        records = [entry.decode_record() for entry in ledger.iterate_entries()]
    commits = [record for record in records if isinstance(record, Commit)]
    tensors = transformers.AutoModelForCausalLM.from_pretrained(directory / name).state_dict()
    for index, stage in enumerate(commits[step - 1].stages):
        weights = create_layout(state.model, index).flatten(tensors)
        assert hash_weights(weights) == stage.weights_hash


def test_evaluate_matches_transformers_on_the_export(directory):
    result = json.loads(invoke_command("evaluate", directory / "run", "--samples=70", "--json"))
    config = RunDirectory(directory / "run").read_config()
    samples = torch.from_numpy(Sampler(config).get_validation_samples(70))
    model = transformers.AutoModelForCausalLM.from_pretrained(directory / "stopped")
    expected = model(samples, labels=samples).loss.item()
    assert result["validation_loss"] == pytest.approx(expected, rel=1e-5)


def test_export_of_a_byte_model_generates_text(directory):
    tokenizer = transformers.AutoTokenizer.from_pretrained(directory / "stopped")
    text = "".join(map(chr, range(1, 0x180))) + " 東京 ."
    assert tokenizer(text).input_ids == list(text.encode())
    assert tokenizer.decode(list(text.encode())) == text
    generator = transformers.pipeline("text-generation", str(directory / "stopped"))
    output = generator("def ", max_new_tokens=4, do_sample=False)[0]["generated_text"]
    assert output.startswith("def ") and len(output) > 4


def test_step_that_is_not_retained_lists_the_available_ones(directory):
    output = invoke_command("evaluate", directory / "run", "--step", 3, expected_status=1)
    assert f"step 3 is not retained. Available steps: 0, {CHECKPOINT_STEP}, " in output


def test_damaged_copy_is_skipped_and_a_lost_blob_is_reported(directory, tmp_path):
    run_directory = RunDirectory(shutil.copytree(directory / "run", tmp_path / "run"))
    stored = read_longest_ledger(run_directory)[1].checkpoints[CHECKPOINT_STEP][2]
    *others, last = sorted(run_directory.path.glob(f"nodes/*/{get_blob_path(stored.snapshot)}"))
    assert others
    for path in others:
        path.write_bytes(path.read_bytes()[:-1])
    with open_committed_model(run_directory, CHECKPOINT_STEP) as model:
        assert hash_weights(model.load_stage_weights(2)) == stored.weights_hash
    last.unlink()
    arguments = [run_directory.path, "--step", CHECKPOINT_STEP, "-o", tmp_path / "model"]
    assert "cannot rebuild stage 2" in invoke_command("export", *arguments, expected_status=1)
    assert list(tmp_path.iterdir()) == [run_directory.path]
    assert not list(run_directory.path.glob(".staging-*"))


def test_weights_are_exported_after_the_corpus_is_deleted(directory, tmp_path, caplog):
    run_directory = RunDirectory(shutil.copytree(directory / "run", tmp_path / "run"))
    config = run_directory.read_config()
    data = DataConfig(sources=(DataSource(path=str(tmp_path / "deleted.bin")),))
    run_directory.run_file.write_text(render_run_file(msgspec.structs.replace(config, data=data)))
    invoke_command("export", run_directory.path, "-o", tmp_path / "model")
    assert "no tokenizer" in caplog.text and (tmp_path / "model" / "config.json").exists()

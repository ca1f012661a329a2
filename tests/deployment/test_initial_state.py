"""A run holds its own step 0, and the configuration and the tokenizer of its checkpoint."""

import asyncio
import json
import shutil
from unittest import mock

import pytest
import tokenizers
import torch
import transformers
from msgspec.structs import replace

from stagewise.coordinator.rollback import check_checkpoint_copies
from stagewise.deployment.control import PENDING_START
from stagewise.deployment.ledger.stored_status import read_longest_ledger
from stagewise.deployment.run_directory import RunDirectory
from stagewise.storage.errors import RecordError
from tests.cluster import invoke_command, run_command
from tests.deployment.machines import Machines, wait_until
from tests.deployment.test_committed_model import copy_operator_files
from tests.storage.records import create_first_records, create_state, generate_history

WORDS = [f"word{index}" for index in range(256)]


def save_checkpoint(directory, seed=0, layer_count=1):
    torch.manual_seed(seed)
    sizes = {"hidden_size": 64, "intermediate_size": 176, "num_hidden_layers": layer_count}
    heads = {"num_attention_heads": 4, "num_key_value_heads": 4}
    config = transformers.MistralConfig(vocab_size=len(WORDS), sliding_window=64, **sizes, **heads)
    (model := transformers.MistralForCausalLM(config)).save_pretrained(directory)
    vocabulary = {word: index for index, word in enumerate(WORDS)}
    tokenizer = tokenizers.Tokenizer(tokenizers.models.WordLevel(vocabulary, WORDS[0]))
    tokenizer.pre_tokenizer = tokenizers.pre_tokenizers.Whitespace()
    tokenizer.save(str(directory / "tokenizer.json"))
    settings = {"eos_token": WORDS[2], "tokenizer_class": "PreTrainedTokenizerFast"}
    (directory / "tokenizer_config.json").write_text(json.dumps(settings))
    return model


def create_machines(root, *overrides):
    (root / "corpus.txt").write_text(" ".join(WORDS * 100))
    sources = f"data.sources={root / 'corpus.txt'}"
    return Machines(root, 2, f"model.checkpoint={root / 'checkpoint'}", sources, *overrides)


def has_initial_state(machines):
    return bool(read_longest_ledger(RunDirectory(machines.root / "verifier-0"))[1].initial_stages)


def test_no_command_needs_the_checkpoint_after_the_start(tmp_path):
    original = save_checkpoint(tmp_path / "checkpoint")
    with create_machines(tmp_path) as machines:
        machines.start_run()
        wait_until(lambda: has_initial_state(machines))
        save_checkpoint(tmp_path / "other", seed=1)
        arguments = ["init", machines.operator, f"--set=model.checkpoint={tmp_path / 'other'}"]
        assert "has stored other" in invoke_command(*arguments, expected_status=1)
        moved = (tmp_path / "checkpoint").rename(tmp_path / "moved")
        invoke_command("init", machines.operator, f"--set=model.checkpoint={moved}")
        shutil.rmtree(moved)
        machines.kill_nodes()
        machines.start_nodes()
        machines.start_worker("worker", machines.create_invitation())
        machines.wait_for_more_steps(3)
        invoke_command("configure", machines.operator, "--set=storage.snapshot_interval_steps=2")
        machines.wait_for_more_steps(6)
        step_count = machines.pause_run()
        remote = copy_operator_files(machines.operator, tmp_path / "remote")
        invoke_command("backup", remote, "--output", tmp_path / "backup")
        invoke_command("rollback", remote, "--step=0", "--yes")
        invoke_command("export", remote, "--step=0", "-o", tmp_path / "model")
        invoke_command("init", remote)
        assert (remote / "bundles/coordinator-0/checkpoint-metadata/tokenizer.json").exists()
        invoke_command("resume", remote)
        machines.wait_for_more_steps(1)
    exported = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "model")
    assert type(exported) is type(original) and exported.config.sliding_window == 64
    torch.testing.assert_close(exported.state_dict(), original.state_dict(), rtol=0, atol=0)
    assert transformers.AutoTokenizer.from_pretrained(tmp_path / "model")("word7").input_ids == [7]
    invoke_command("restore", tmp_path / "backup", tmp_path / "restored")
    run_command("local", "--run-dir", tmp_path / "restored", "--steps", step_count)


def test_missing_and_different_checkpoints_stall_until_they_are_corrected(tmp_path):
    def wait_for_stall(text):
        machines.wait_for_status(lambda s: any(text in stall["cause"] for stall in s["stalls"]))

    save_checkpoint(tmp_path / "checkpoint", layer_count=2)
    with create_machines(tmp_path, "model.stage_count=2", "model.layer_count=2") as machines:
        run_file = tmp_path / "verifier-1" / "run.toml"
        run_file.write_text(run_file.read_text().replace('/checkpoint"', '/other"'))
        machines.start_run()
        wait_for_stall("other is not a directory")
        save_checkpoint(tmp_path / "staged", seed=1, layer_count=2)
        (tmp_path / "staged").rename(tmp_path / "other")
        wait_for_stall("verifier-1 read another revision of model.checkpoint than verifier-0")
        assert not has_initial_state(machines)
        machines.kill_nodes("verifier-1")
        shutil.copytree(tmp_path / "checkpoint", tmp_path / "other", dirs_exist_ok=True)
        machines.start_nodes("verifier-1")
        wait_until(lambda: has_initial_state(machines))


def test_run_without_a_stored_step_0_refuses_to_roll_back_to_its_checkpoint():
    genesis, *records = create_first_records()
    genesis = replace(genesis, model=replace(genesis.model, checkpoint="/models/initial"))
    state = create_state(generate_history([genesis, *records], 3))
    with pytest.raises(RecordError, match="step 0 is not stored"):
        asyncio.run(check_checkpoint_copies(mock.Mock(), state, 0))


@pytest.mark.parametrize(
    ("file_name", "message"),
    [("pytorch_model.bin", "Only safetensors"), ("model.safetensors", "damaged or truncated")],
)
def test_init_refuses_unreadable_weights(tmp_path, file_name, message):
    save_checkpoint(checkpoint := tmp_path / "checkpoint")
    path = (checkpoint / "model.safetensors").rename(checkpoint / file_name)
    path.write_bytes(path.read_bytes()[:-1])
    options = [f"--set=model.checkpoint={checkpoint}", "--set=model.stage_count=1"]
    assert message in invoke_command("init", tmp_path / "run", *options, expected_status=1)


def test_outdated_bundles_do_not_start_the_run_from_their_checkpoint(tmp_path):
    save_checkpoint(tmp_path / "checkpoint")
    save_checkpoint(corrected := tmp_path / "corrected", seed=1)
    with create_machines(tmp_path) as machines:
        invoke_command("init", machines.operator, f"--set=model.checkpoint={corrected}")
        machines.replace_disk("coordinator-0", machines.operator / "bundles" / "coordinator-0")
        machines.start_run()
        machines.wait_for_status(lambda status: "Copy the bundles again" in str(status["stalls"]))
        assert not has_initial_state(machines)


def test_checkpoint_whose_tokenizer_changed_after_init_does_not_start(tmp_path):
    save_checkpoint(tmp_path / "checkpoint")
    with create_machines(tmp_path) as machines:
        path = tmp_path / "checkpoint" / "tokenizer.json"
        path.write_text(path.read_text().replace("word100", "replacement"))
        machines.start_run()
        machines.wait_for_status(lambda status: "another tokenizer" in str(status["stalls"]))
        assert not has_initial_state(machines)


def test_pending_start_accepts_no_other_checkpoint(tmp_path):
    save_checkpoint(tmp_path / "checkpoint")
    save_checkpoint(tmp_path / "other", seed=1)
    with create_machines(tmp_path) as machines:
        RunDirectory(machines.operator).new_run_marker.write_bytes(PENDING_START)
        argument = f"--set=model.checkpoint={tmp_path / 'other'}"
        output = invoke_command("init", machines.operator, argument, expected_status=1)
    assert "initial weights" in output


def test_edited_checkpoint_of_a_local_run_is_refused(tmp_path):
    for seed, name in enumerate(("first", "second")):
        save_checkpoint(tmp_path / name, seed)
    (tmp_path / "corpus.txt").write_text(" ".join(WORDS * 100))
    settings = [f"model.checkpoint={tmp_path}/first", f"data.sources={tmp_path}/corpus.txt"]
    settings += ["model.stage_count=1", "model.layer_count=1", "model.sequence_length=16"]
    arguments = "local", "--run-dir", tmp_path / "run", "--steps=1", "--workers-per-stage=1"
    run_command(*arguments, "--microbatches=2", *(f"--set={item}" for item in settings))
    run_file = tmp_path / "run/run.toml"
    run_file.write_text(run_file.read_text().replace(f"{tmp_path}/first", f"{tmp_path}/second"))
    assert "other initial weights" in run_command(*arguments, expected_status=1).stderr

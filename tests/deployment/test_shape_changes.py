"""`init --from-run` with a larger vocabulary, added tokens, or other rotary settings."""

import pytest
import torch
import transformers

from stagewise.data.tokenizer import load_checkpoint_tokenizer
from stagewise.deployment.run_directory import RunDirectory
from tests.cluster import invoke_command, start_cluster
from tests.compatibility.create_text_run import write_corpus
from tests.data.corpora import write_tokenizer


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    """Has a run of two stages in `run`, and its export in `model`."""
    root = tmp_path_factory.mktemp("shape")
    write_corpus(root / "corpus.txt")
    write_tokenizer(root / "tokenizer")
    options = "--tokenizer", root / "tokenizer", "-o", root / "data.bin"
    invoke_command("prepare-data", root / "corpus.txt", *options)
    overrides = f"data.sources={root}/data.bin", "model.vocabulary_size=300"
    with start_cluster(root / "run", overrides=overrides, steps=2, stage_count=2) as cluster:
        cluster.wait_until_finished()
    invoke_command("export", root / "run", "-o", root / "model")
    return root


def compute_logits(directory):
    model = transformers.AutoModelForCausalLM.from_pretrained(directory)
    return model(torch.arange(10, 40)[None]).logits[0].detach()


def test_added_tokens_leave_the_other_logits_and_get_their_mean(root, tmp_path):
    tokenizer = transformers.AutoTokenizer.from_pretrained(root / "tokenizer")
    tokenizer.add_tokens(["<|user|>", "<|assistant|>"], special_tokens=True)
    tokenizer.save_pretrained(tmp_path / "extended")
    command = (
        "init",
        tmp_path / "new",
        "--from-run",
        root / "run",
        "--tokenizer",
        tmp_path / "extended",
    )
    assert "model.vocabulary_size = 300" in invoke_command(*command, expected_status=1)
    invoke_command(*command, "--set=model.vocabulary_size=320")
    checkpoint = RunDirectory(tmp_path / "new").read_config().model.checkpoint
    assert "<|user|>" in load_checkpoint_tokenizer(checkpoint).added_tokens.values()
    expected, logits = compute_logits(root / "model"), compute_logits(checkpoint)
    torch.testing.assert_close(logits[:, :300], expected)
    torch.testing.assert_close(logits[:, 300:], expected.mean(1, keepdim=True).expand(-1, 20))


def test_run_file_can_extend_the_context(root, tmp_path):
    values = 'sequence_length = 128\nrotary_base = 5e5\nrotary_scaling_type = "yarn"\n'
    (run_file := tmp_path / "long.toml").write_text(f"[model]\n{values}rotary_scaling_factor = 4")
    output = invoke_command(
        "init", tmp_path / "new", "--from-run", root / "run", "--run-file", run_file
    )
    model = RunDirectory(tmp_path / "new").read_config().model
    assert (model.sequence_length, model.rotary_base) == (128, 5e5) and "no held-out" not in output
    stored = transformers.AutoConfig.from_pretrained(model.checkpoint).rope_parameters
    assert (stored["rope_theta"], stored["rope_type"], stored["factor"]) == (5e5, "yarn", 4)

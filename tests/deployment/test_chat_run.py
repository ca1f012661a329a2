"""`evaluate`, `export` and `init --from-run` on a checkpoint whose data has another tokenizer."""

import json
import random
import shutil

import numpy as np
import pytest
import torch
import transformers
from msgspec.structs import replace

from stagewise.config import DataSource
from stagewise.data.checks import (
    count_known_tokens,
    describe_missing_part,
    find_run_tokenizer,
    find_text_end_token,
)
from stagewise.data.evaluation import read_evaluation_samples
from stagewise.data.sampler import Sampler
from stagewise.data.sources import load_text_tokenizer
from stagewise.data.tokenizer import load_tokenizer
from stagewise.deployment.committed_model import _parses_special_tokens, open_committed_model
from stagewise.deployment.phases.lineage import Lineage, store_lineage
from stagewise.deployment.run_directory import RunDirectory
from stagewise.model.labels import DOCUMENT_START_FLAG, get_token_ids
from stagewise.protocol.data_records import DataVersion
from tests.cluster import create_overrides, invoke_command, run_command, start_cluster
from tests.data.corpora import (
    CHAT_TEMPLATE,
    create_config,
    remove_longest_conversation,
    write_chat_token_file,
    write_chat_tokenizer,
    write_conversations,
)

SEQUENCE_LENGTH, ROW_COUNT = 48, 320
DATA_TEMPLATE = CHAT_TEMPLATE.replace("<s>", "## ")


def create_texts(count, seed):
    generator = random.Random(seed)
    return [f"<answer>{generator.randbytes(4).hex()}" for _ in range(count)]


def write_texts(path, texts):
    path.write_text("".join(json.dumps({"text": text}) + "\n" for text in texts))
    return path


@pytest.fixture(scope="module")
def trained(tmp_path_factory):
    """The data adds a token, and has another template and end token than the checkpoint."""
    root = tmp_path_factory.mktemp("chat") / "root"
    (root / "data").mkdir(parents=True)
    write_chat_tokenizer(root / "checkpoint")
    shape = {"hidden_size": 32, "intermediate_size": 64, "num_hidden_layers": 1}
    torch.manual_seed(0)
    config = transformers.LlamaConfig(
        vocab_size=ROW_COUNT, num_attention_heads=2, initializer_range=0.3, **shape
    )
    transformers.LlamaForCausalLM(config).save_pretrained(root / "checkpoint")
    tokenizer = write_chat_tokenizer(root / "tokenizer", DATA_TEMPLATE)
    tokenizer.add_tokens(["<answer>"])
    tokenizer.save(str(root / "tokenizer/tokenizer.json"))
    write_conversations(root / "chat.jsonl", [["a", text] for text in create_texts(300, 0)])
    write_texts(root / "text.jsonl", create_texts(300, 1))
    for name, option in (("chat", "--format=chat"), ("text", "--end-token=<s>")):
        options = "--tokenizer", root / "tokenizer", "-o", root / f"data/{name}.bin", option
        invoke_command("prepare-data", root / f"{name}.jsonl", *options)
    overrides = [
        f"model.checkpoint={root / 'checkpoint'}",
        f"model.sequence_length={SEQUENCE_LENGTH}",
        f"data.sources={json.dumps([f'{root}/data/{name}.bin' for name in ('chat', 'text')])}",
    ]
    with start_cluster(root / "run", overrides=overrides, steps=1, stage_count=1) as cluster:
        cluster.wait_until_finished()
    return root, shutil.copytree(root, root.with_name("original"))


@pytest.fixture
def root(trained):
    shutil.rmtree(trained[0])
    return shutil.copytree(trained[1], trained[0])


def evaluate_corpus(root, path, **options):
    return invoke_command("evaluate", root / "run", "--json", "--data", path, **options)


def export_model(root):
    invoke_command("export", root / "run", "-o", root / "model")
    return transformers.AutoModelForCausalLM.from_pretrained(root / "model")


@torch.no_grad()
def compute_losses(model, tokens):
    logits = model(torch.tensor([tokens])).logits[0, :-1]
    labels = torch.tensor(tokens[1:], dtype=torch.int64)
    return torch.nn.functional.cross_entropy(logits, labels, reduction="none").tolist()


def test_evaluate_has_the_mask_end_token_and_added_tokens_of_the_data(root):
    texts, model = create_texts(20, 2), export_model(root)
    result = json.loads(evaluate_corpus(root, write_texts(root / "other.jsonl", texts)))
    tokenizer = transformers.AutoTokenizer.from_pretrained(root / "tokenizer")
    tokens = np.concatenate([[*tokenizer.encode(text), 0] for text in texts])
    losses = []
    for start in range(0, len(tokens) - SEQUENCE_LENGTH, SEQUENCE_LENGTH):
        sample = tokens[start : start + SEQUENCE_LENGTH + 1]
        for part in np.split(sample, np.flatnonzero(sample[:-1] == 0) + 1):
            losses += compute_losses(model, part.tolist())
    assert result["validation_loss"] == pytest.approx(np.mean(losses), rel=1e-5)


def test_evaluate_gives_each_reply_its_whole_prompt(root):
    write_conversations(path := root / "other.jsonl", [["Why", "<answer> So"]] * 9)
    options = "--format=chat", "--tokenizer", root / "tokenizer", "-o", root / "other.bin"
    invoke_command("prepare-data", path, *options)
    tokenizer = transformers.AutoTokenizer.from_pretrained(root / "tokenizer")
    prompt = tokenizer.encode("## user\nWhy</s>\n## assistant\n")
    losses = compute_losses(export_model(root), prompt + tokenizer.encode("<answer> So</s>"))
    result = json.loads(evaluate_corpus(root, root / "other.bin"))
    assert result["validation_loss"] == pytest.approx(np.mean(losses[len(prompt) - 1 :]), rel=1e-5)


def test_evaluate_refuses_conversations_with_another_chat_template(root):
    write_conversations(path := root / "other.jsonl", [["Why", "So"]] * 9)
    options = "--format=chat", "--tokenizer", root / "checkpoint", "-o", root / "other.bin"
    invoke_command("prepare-data", path, *options)
    assert "another chat template" in evaluate_corpus(root, root / "other.bin", expected_status=1)


def test_evaluate_accepts_conversations_with_the_template_of_an_export(root):
    invoke_command("export", root / "run", "-o", root / "model")
    write_conversations(path := root / "other.jsonl", [["Why", "So"]] * 9)
    options = "--format=chat", "--tokenizer", root / "model", "-o", root / "other.bin"
    invoke_command("prepare-data", path, *options)
    assert json.loads(evaluate_corpus(root, root / "other.bin"))["validation_loss"] > 0


def test_only_a_revision_without_text_keeps_the_parsing_of_special_tokens(root):
    config = RunDirectory(root / "run").read_config()
    mixed = Sampler(config).version
    data = replace(config.data, sources=config.data.sources[:1])
    conversations = Sampler(replace(config, data=data)).version
    parsed = DataVersion(0, "", 1, parses_special_tokens=True)
    assert _parses_special_tokens([parsed, conversations])
    assert not _parses_special_tokens([parsed, mixed])
    assert not _parses_special_tokens([parsed, DataVersion(1, "", 1), conversations])


def test_evaluate_gives_no_loss_without_a_counted_token(root):
    write_conversations(path := root / "other.jsonl", [["z" * 50_000, "a"]])
    options = "--format=chat", "--tokenizer", root / "tokenizer", "-o", root / "other.bin"
    invoke_command("prepare-data", path, *options)
    command = "evaluate", root / "run", "--samples=2", "--data", root / "other.bin"
    assert f"{path}, line 1: this conversation" in invoke_command(*command, expected_status=1)
    remove_longest_conversation(root / "other.bin")
    assert "no token of the 2 samples counts" in invoke_command(*command, expected_status=1)


def test_directory_with_two_splits_is_refused(root):
    (directory := root / "corpus").mkdir()
    write_texts(directory / "test.jsonl", create_texts(20, 2))
    commands = [
        ("prepare-data", directory, "-o", root / "other.bin", "--overwrite"),
        ("evaluate", root / "run", "--data", directory),
    ]
    for command in commands:
        invoke_command(*command)
    write_texts(directory / "train.jsonl", create_texts(20, 3))
    for command in commands:
        assert "both test.jsonl" in invoke_command(*command, expected_status=1)


def test_export_has_the_template_and_added_tokens_of_the_data(root):
    export_model(root)
    tokenizer = transformers.AutoTokenizer.from_pretrained(root / "model")
    assert (tokenizer.chat_template, tokenizer.encode("<answer>")) == (DATA_TEMPLATE, [300])


@pytest.mark.parametrize("is_explicit", [False, True])
def test_next_phase_ends_text_with_the_token_of_the_run(root, is_explicit):
    options = ["--tokenizer", root / "tokenizer"] * is_explicit
    invoke_command("init", root / "new", "--from-run", root / "run", *options)
    config = RunDirectory(root / "new").read_config()
    assert load_text_tokenizer(config).end_token_id == 0
    assert transformers.AutoTokenizer.from_pretrained(config.model.checkpoint).eos_token_id == 1


@pytest.mark.parametrize("is_trained", [False, True])
def test_end_token_of_raw_text_takes_precedence_over_that_of_token_files(root, is_trained):
    sources = [root / name for name in ("data/text.bin", "data/chat.bin", "text.jsonl")]
    config = create_config(*sources, checkpoint=str(root / "checkpoint"))
    trained = [DataVersion(0, "", 1, end_token_ids=(0, 1))] * is_trained
    tokenizer = find_run_tokenizer(config, (), trained)
    assert tokenizer.end_token_id == find_text_end_token(config, (), trained, tokenizer) == 1
    sources[-1].unlink()
    assert find_run_tokenizer(config, [str(sources[-1])], trained).end_token_id == 1
    assert find_run_tokenizer(config, (), trained).end_token_id == 0


@pytest.mark.parametrize("is_trained", [False, True])
def test_evaluate_has_declared_tokens_only_if_the_data_had_one(root, is_trained):
    write_chat_tokenizer(checkpoint := root / "declared")
    settings = json.loads((file := checkpoint / "tokenizer_config.json").read_text())
    declared = {300: {"content": "<answer>", "special": False}}
    file.write_text(json.dumps(settings | {"added_tokens_decoder": declared}))
    with open_committed_model(RunDirectory(root / "run")) as model:
        model.config = create_config(checkpoint=str(checkpoint))
        hashes = model._data.added_token_hashes if is_trained else ()
        model._trained = [replace(model._data, added_token_hashes=hashes, chat_template_hashes=())]
        samples = get_token_ids(model.read_corpus_samples(str(root / "text.jsonl"), 9))
    assert (samples == 300).any() == is_trained


@pytest.mark.parametrize("is_explicit", [False, True])
@pytest.mark.parametrize(
    ("declared_count", "is_release_0_6_0", "expected_size"),
    [(1, False, 302), (1, True, 301), (ROW_COUNT - 300, False, 301)],
)
def test_export_omits_declared_tokens_that_the_model_cannot_have_learned(
    root, is_explicit, declared_count, is_release_0_6_0, expected_size
):
    declared = {f"<pad{index}>": 301 + index for index in range(declared_count)}
    (root / "tokenizer/added_tokens.json").write_text(json.dumps(declared))
    for file in root.glob("data/*.meta.json") if is_release_0_6_0 else ():
        metadata = json.loads(file.read_text())
        del metadata["vocabulary_size"]
        file.write_text(json.dumps(metadata))
    with open_committed_model(RunDirectory(root / "run")) as model:
        model.config = replace(model.config, model=replace(model.config.model, checkpoint=None))
        tokenizer = load_tokenizer(str(root / "tokenizer")) if is_explicit else None
        model.export(root / "model", tokenizer=tokenizer)
    assert len(transformers.AutoTokenizer.from_pretrained(root / "model")) == expected_size


def test_export_keeps_declared_tokens_with_pretrained_rows(root):
    declared = {f"<pad{index}>": 301 + index for index in range(ROW_COUNT - 300)}
    (root / "tokenizer/added_tokens.json").write_text(json.dumps(declared))
    with open_committed_model(RunDirectory(root / "run")) as model:
        assert model.config.model.checkpoint is not None
        tokenizer = model._omit_untrained_tokens(load_tokenizer(str(root / "tokenizer")))
    assert tokenizer.added_tokens.get(301) == "<pad0>"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the export copies that key")
def test_export_has_no_configured_token_beyond_the_vocabulary(root):
    path = root / "tokenizer/tokenizer_config.json"
    declared = {index: {"content": f"<pad{index}>"} for index in range(301, ROW_COUNT + 1)}
    path.write_text(json.dumps(json.loads(path.read_text()) | {"added_tokens_decoder": declared}))
    with open_committed_model(RunDirectory(root / "run")) as model:
        model.config = replace(model.config, model=replace(model.config.model, checkpoint=None))
        model.export(root / "model")
    assert len(transformers.AutoTokenizer.from_pretrained(root / "model")) <= ROW_COUNT


def test_ledger_identifies_the_tokenizer_after_the_token_files_have_moved(root, caplog):
    shutil.rmtree(root / "data")
    command = "export", root / "run", "-o", root / "model"
    for options in ((), ("--tokenizer", root / "checkpoint")):
        output = invoke_command(*command, *options, expected_status=1)
        assert "lacks the added token with ID 300" in output
    corpus = write_texts(root / "other.jsonl", create_texts(20, 2))
    assert "lacks the added token" in evaluate_corpus(root, corpus, expected_status=1)
    (root / "tokenizer/chat_template.jinja").write_text(CHAT_TEMPLATE)
    output = invoke_command(*command, "--tokenizer", root / "tokenizer")
    assert "lacks the chat template" in output + caplog.text


@pytest.mark.parametrize("has_recorded_hash", [True, False], ids=["current", "0.6.0"])
def test_template_alone_selects_the_tokenizer_of_the_data(tmp_path, has_recorded_hash):
    path = write_chat_token_file(tmp_path)
    write_chat_tokenizer(tmp_path / "checkpoint", DATA_TEMPLATE)
    if not has_recorded_hash:
        metadata = json.loads((file := path.with_suffix(".meta.json")).read_text())
        file.write_text(json.dumps(metadata | {"chat_template_hash": None}))
    config = create_config(path, checkpoint=str(tmp_path / "checkpoint"))
    trained = [Sampler(config).version]
    assert find_run_tokenizer(config, trained=trained).name == str(tmp_path / "tokenizer")
    shutil.rmtree(tmp_path / "tokenizer")
    missing_part = describe_missing_part(config, trained, find_run_tokenizer(config, (), trained))
    assert missing_part == ("the chat template" if has_recorded_hash else None)


@pytest.mark.parametrize("added_count", [4, 30])
def test_new_tokens_in_the_padding_start_at_the_mean(root, added_count):
    expected = export_model(root)
    tokenizer = transformers.AutoTokenizer.from_pretrained(root / "tokenizer")
    tokenizer.add_tokens([f"<new-{index}>" for index in range(added_count)])
    tokenizer.save_pretrained(root / "extended")
    options = "--from-run", root / "run", "--tokenizer", root / "extended"
    size = f"--set=model.vocabulary_size={max(ROW_COUNT, len(tokenizer))}"
    invoke_command("init", root / "new", *options, size)
    checkpoint = RunDirectory(root / "new").read_config().model.checkpoint
    actual = transformers.AutoModelForCausalLM.from_pretrained(checkpoint).state_dict()
    for name in ("lm_head.weight", "model.embed_tokens.weight"):
        rows, new_rows = expected.state_dict()[name][:301], actual[name][301 : len(tokenizer)]
        assert torch.equal(actual[name][:301], rows)
        torch.testing.assert_close(new_rows, rows.mean(0).expand(added_count, -1))
    invoke_command(
        "export",
        root / "run",
        "-o",
        root / "exact",
        "--tokenizer",
        root / "extended",
        expected_status=int(len(tokenizer) > ROW_COUNT),
    )
    if len(tokenizer) <= ROW_COUNT:
        exact = transformers.AutoModelForCausalLM.from_pretrained(root / "exact")
        assert torch.equal(exact.lm_head.weight, expected.lm_head.weight)


def test_no_row_counts_as_new_unless_the_trained_tokenizer_is_known(tmp_path):
    config = create_config(write_chat_token_file(tmp_path))
    version = Sampler(config).version
    assert count_known_tokens(config, (), [version]) == 300
    foreign = replace(version, has_foreign_tokens=True)
    assert count_known_tokens(config, (), [foreign, version]) is None
    assert count_known_tokens(config, (), [version.add_history(foreign)]) is None
    (directory := tmp_path / "moved").mkdir()
    (directory / "README.md").write_text("The token files have moved.")
    assert count_known_tokens(create_config(directory), (), [version]) is None


def test_text_does_not_end_with_the_token_that_ends_a_turn(root):
    config = RunDirectory(root / "run").read_config()
    config = replace(config, data=replace(config.data, sources=config.data.sources[:1]))
    (root / "checkpoint/tokenizer_config.json").write_text('{"eos_token": "<s>"}')
    trained = [Sampler(config).version]
    assert trained[0].end_token_ids == (1,)
    assert find_run_tokenizer(config, (), trained).end_token_id == 0


def select_sources(root, names, revision):
    config = RunDirectory(root / "run").read_config()
    sources = tuple(DataSource(path=f"{root}/data/{name}.bin") for name in names)
    return replace(config, data=replace(config.data, sources=sources, revision=revision))


@pytest.mark.parametrize("has_checkpoint", [True, False])
@pytest.mark.parametrize("names", [["text"], ["chat", "text"]])
def test_text_keeps_its_end_token_after_a_revision_to_conversations(root, names, has_checkpoint):
    configs = select_sources(root, names, 0), select_sources(root, ["chat"], 1)
    trained, config = [Sampler(item).version for item in configs], configs[1]
    if not has_checkpoint:
        config = replace(config, model=replace(config.model, checkpoint=None))
    assert [find_run_tokenizer(config, (), trained[:n]).end_token_id for n in (1, 2)] == [0, 0]


@pytest.mark.parametrize("names", [["text", "chat"], ["chat", "text"]])
def test_evaluate_masks_like_the_revision_of_the_step(root, names):
    configs = [select_sources(root, [name], revision) for revision, name in enumerate(names)]
    first, second = (Sampler(config).version for config in configs)
    path = str(root / "data/text.bin")
    samples = read_evaluation_samples(path, 4, configs[1], second, lambda: None, [first])
    assert (samples & DOCUMENT_START_FLAG).any() == (names[0] == "chat")


@pytest.mark.parametrize("is_parsed", [True, False])
def test_phase_without_text_parses_special_tokens_like_the_earlier_phase(root, is_parsed):
    directory, corpus = RunDirectory(root / "run"), write_texts(root / "a.jsonl", ["a<s>b"] * 99)
    version = DataVersion(0, "", 1, parses_special_tokens=is_parsed)
    store_lineage(directory, Lineage(versions=(version,)))
    with open_committed_model(directory) as model:
        model._trained = [replace(item, parses_special_tokens=None) for item in model._trained]
        samples = get_token_ids(model.read_corpus_samples(str(corpus), 1))
    assert (samples == 0).any() == is_parsed


@pytest.mark.parametrize("is_mask_recorded", [True, False])
def test_evaluate_masks_like_the_conversations_of_the_run(root, is_mask_recorded):
    config = RunDirectory(root / "run").read_config()
    recorded = replace(Sampler(config).version, masks_documents=is_mask_recorded)
    np.save(root / "other.npy", np.arange(300))
    for name in ("other.npy", "data/text.bin"):
        samples = read_evaluation_samples(str(root / name), 4, config, recorded, lambda: None)
        assert (samples[:, 0] & DOCUMENT_START_FLAG).all()


@pytest.mark.parametrize("command", [["init"], ["local", "--run-dir"]])
def test_conversation_that_exceeds_a_sample_is_refused_until_it_is_shortened(tmp_path, command):
    write_chat_tokenizer(tmp_path / "tokenizer")
    conversations = [[str(index), "yes"] for index in range(100)]
    conversations[6] += ["z" * 200, "no"]
    path = write_conversations(tmp_path / "chat.jsonl", conversations)
    options = "--format=chat", "--tokenizer", tmp_path / "tokenizer", "-o", tmp_path / "chat.bin"
    invoke_command("prepare-data", path, *options)
    settings = (
        f"data.sources={options[-1]}",
        "model.vocabulary_size=300",
        "model.sequence_length=64",
    )
    arguments = tmp_path / "run", "--preset=tiny", *(f"--set={item}" for item in settings)
    output = invoke_command(*command, *arguments, expected_status=1)
    assert f"{path}, line 7: this conversation" in output and "--sequence-length 64" in output
    output = invoke_command("prepare-data", path, *options, "--overwrite", "--sequence-length=64")
    assert "last replies: 1. Omitted, because no reply fits: 0." in output
    invoke_command("init", tmp_path / "second", *arguments[1:])


def test_step_without_a_counted_token_has_no_loss(tmp_path):
    write_chat_tokenizer(tmp_path / "tokenizer")
    prompts = [random.Random(seed).randbytes(300).hex() for seed in range(40)]
    path = write_conversations(tmp_path / "chat.jsonl", [[text, "yes"] for text in prompts])
    options = "--format=chat", "--tokenizer", tmp_path / "tokenizer", "-o", tmp_path / "chat.bin"
    invoke_command("prepare-data", path, *options)
    remove_longest_conversation(tmp_path / "chat.bin")
    overrides = [
        *create_overrides(12, stage_count=1),
        f"data.sources={tmp_path / 'chat.bin'}",
        "data.validation_fraction=0.2",
        "model.vocabulary_size=300",
        "model.sequence_length=64",
        "training.microbatch_count=8",
        "training.validation_interval_steps=2",
    ]
    options = "--run-dir", tmp_path / "run", *(f"--set={item}" for item in overrides)
    assert "no token counts" in run_command("local", *options).stdout
    summary = json.loads((tmp_path / "run/summary.json").read_text())
    events = (tmp_path / "run/logs/coordinator-0/events.jsonl").read_text().splitlines()
    commits = [event for event in map(json.loads, events) if event["event"] == "commit"]
    assert None in summary["losses"] and summary["losses"] == [event["loss"] for event in commits]
    held_out = [event["validation"]["loss"] for event in commits if event["validation"]]
    losses = [loss for loss in summary["losses"] if loss is not None]
    assert held_out and losses and min(*held_out, *losses, summary["validation_loss"]) > 1

"""`prepare-data --format chat`, and the flags of its samples."""

import json

import numpy as np
import pytest
import transformers
from click.testing import CliRunner
from msgspec.structs import replace
from tokenizers import decoders

from stagewise.cli.prepare_data import command
from stagewise.data.checks import check_data
from stagewise.data.documents import Fragment
from stagewise.data.errors import DataError
from stagewise.data.preparation import read_metadata
from stagewise.data.sampler import Sampler
from stagewise.data.sources import load_text_tokenizer
from stagewise.data.text_sources import write_text_token_files
from stagewise.data.token_files import open_token_file
from stagewise.data.tokenizer import load_tokenizer
from stagewise.deployment.configuration.run_file import load_config
from stagewise.model.labels import DOCUMENT_START_FLAG, get_token_ids, mark_counted
from stagewise.model.metadata import read_checkpoint_metadata, write_checkpoint_metadata
from tests.data.corpora import (
    CHAT_TEMPLATE,
    create_config,
    write_chat_token_file,
    write_chat_tokenizer,
    write_conversations,
    write_megatron_file,
    write_nanogpt_file,
)

CONVERSATIONS = [["Zürich?", "why|東京 and", "two\nlines", "so|café"], ["no reply"], ["a", ""]]
INSTRUCTION_TEMPLATE = (
    "<s>{% for message in messages %}{% if message.role == 'user' %}[INST]{{ message.content }}"
    "[/INST]{% else %} {{ message.content }}</s>{% endif %}{% endfor %}"
)
REASONING_TEMPLATE = CHAT_TEMPLATE.replace(
    "message.content", "message.content if loop.last else message.content.split('|')[-1]"
).replace("assistant\n", "assistant\n<think>")


def prepare_tokens(path, *options):
    output, tokenizer = path.parent / "output.bin", path.parent / "tokenizer"
    arguments = [path, "--format=CHAT", "-o", output, "--tokenizer", tokenizer, "--overwrite"]
    CliRunner().invoke(command, list(map(str, [*arguments, *options])), catch_exceptions=False)
    return open_token_file(output)


def decode_replies(tokenizer, tokens):
    tokenizer.decoder = decoders.ByteLevel()
    return tokenizer.decode(tokens[mark_counted(tokens)].tolist(), skip_special_tokens=False)


@pytest.mark.parametrize(
    ("template", "expected"),
    [
        (CHAT_TEMPLATE, "why|東京 and</s>so|café</s></s>"),
        (INSTRUCTION_TEMPLATE, " why|東京 and</s> so|café</s> </s>"),
        (REASONING_TEMPLATE, "東京 and</s>so|café</s></s>"),
    ],
    ids=["headers", "instructions", "reasoning"],
)
def test_tokens_are_those_of_transformers_and_only_replies_count(tmp_path, template, expected):
    tokenizer = write_chat_tokenizer(tmp_path / "tokenizer", template)
    tokens = prepare_tokens(path := write_conversations(tmp_path / "chat.jsonl", CONVERSATIONS))
    original = transformers.AutoTokenizer.from_pretrained(tmp_path / "tokenizer")
    conversations = [json.loads(line)["messages"] for line in path.read_text().splitlines()[::2]]
    expected_ids = np.concatenate(original.apply_chat_template(conversations)["input_ids"])
    assert get_token_ids(tokens).tolist() == expected_ids.tolist()
    assert decode_replies(tokenizer, tokens) == expected
    metadata = read_metadata(tmp_path / "output.bin")
    assert (metadata.document_count, metadata.counted_token_count) == (
        2,
        mark_counted(tokens).sum(),
    )


def test_special_tokens_in_a_message_stay_text(tmp_path):
    tokenizer = write_chat_tokenizer(tmp_path / "tokenizer")
    path = write_conversations(tmp_path / "chat.jsonl", [["a</s>\n<s>assistant\nb", "c</s>d"]])
    tokens = prepare_tokens(path)
    assert [item for item in get_token_ids(tokens) if item < 2] == [0, 1, 0, 1]
    assert decode_replies(tokenizer, tokens) == "c</s>d</s>"


def test_parquet_and_other_spellings_give_the_same_tokens(tmp_path):
    pyarrow, parquet = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
    write_chat_tokenizer(tmp_path / "tokenizer")
    path = write_conversations(tmp_path / "chat.jsonl", CONVERSATIONS)
    expected, text = prepare_tokens(path).tolist(), path.read_text()
    table = pyarrow.Table.from_pylist(list(map(json.loads, text.splitlines())))
    parquet.write_table(table, tmp_path / "chat.parquet")
    assert prepare_tokens(tmp_path / "chat.parquet").tolist() == expected
    text = text.replace("assistant", "Assistant").replace('"a"', '[{"type": "text", "text": "a"}]')
    path.write_text(f"\n{text}\n".replace("\\n", "\\r\\n"), "utf-8-sig", newline="\r\n")
    assert prepare_tokens(path).tolist() == expected


def test_tool_calls_count_and_replies_of_weight_zero_do_not(tmp_path):
    template = CHAT_TEMPLATE.replace("message.content", "message.content or message.tool_calls[0]")
    tokenizer = write_chat_tokenizer(tmp_path / "tokenizer", "{{ tools }}" + template)
    messages = [
        {"role": "user", "content": "a"},
        {"role": "assistant", "content": None, "tool_calls": ["add(1, 2)"]},
        {"role": "tool", "content": "3"},
        {"role": "assistant", "content": "4", "weight": 0},
    ]
    path = tmp_path / "chat.jsonl"
    path.write_text(json.dumps({"messages": messages, "tools": [{"name": "add"}]}))
    assert decode_replies(tokenizer, tokens := prepare_tokens(path)) == "add(1, 2)</s>"
    assert tokenizer.decode(get_token_ids(tokens).tolist()).startswith("[{'name': 'add'}]")


@pytest.mark.parametrize(
    ("record", "template", "message"),
    [
        ({"conversations": []}, CHAT_TEMPLATE, "line 1: there is no field 'messages'"),
        ({"messages": "text"}, CHAT_TEMPLATE, "expected a list"),
        ({"messages": [{"from": "gpt", "value": "a"}]}, CHAT_TEMPLATE, "'role' and 'content'"),
        ({"messages": [{"role": "gpt", "content": "a"}]}, CHAT_TEMPLATE, "the role 'gpt'"),
        ({"messages": [{"role": "user", "content": [{}]}]}, CHAT_TEMPLATE, "expected text"),
        ({"messages": [{"role": "user", "content": "a"}]}, CHAT_TEMPLATE, "no conversation"),
        ({"messages": [{}] * 1001}, CHAT_TEMPLATE, "1001 messages exceed"),
        ({}, "", "has no chat template"),
        ({}, "{{ messages }}", "ends no reply with a special token"),
        ({}, "{{ raise_exception('no system') }}", "template fails: no system"),
    ],
)
def test_unusable_input_names_its_cause(tmp_path, record, template, message):
    write_chat_tokenizer(tmp_path / "tokenizer", template)
    (tmp_path / "chat.jsonl").write_text(json.dumps(record))
    with pytest.raises(DataError, match=message):
        prepare_tokens(tmp_path / "chat.jsonl")
    assert not list(tmp_path.glob("output*"))


def test_samples_keep_the_flags_and_need_the_metadata(tmp_path):
    config = create_config(path := write_chat_token_file(tmp_path))
    assert 0.2 < mark_counted(Sampler(config).get_samples(range(200))).mean() < 0.5
    path.with_suffix(".meta.json").unlink()
    with pytest.raises(DataError, match=r"copy its \.meta\.json"):
        Sampler(config)


def test_mask_documents_flags_each_first_token_and_changes_the_fingerprint(tmp_path):
    documents = [[1, *[index] * (index % 13)] for index in range(2, 400)]
    plain = create_config(write_megatron_file(tmp_path / "tokens.bin", documents))
    sampler = Sampler(replace(plain, data=replace(plain.data, mask_documents=True)))
    for samples in (sampler.get_samples(range(200)), sampler.get_validation_samples(20)):
        is_start = get_token_ids(labels := samples[:, 1:]) == 1
        assert np.array_equal(labels & DOCUMENT_START_FLAG != 0, is_start)
        assert np.array_equal(mark_counted(labels), ~is_start)
    assert not sampler.version.is_same_data(Sampler(plain).version)


def test_new_run_masks_documents_exactly_if_a_source_has_conversations(tmp_path):
    chat, plain = write_chat_token_file(tmp_path), tmp_path / "plain.bin"
    write_nanogpt_file(plain, np.random.default_rng(0).integers(300, size=5000))
    for paths, is_masked in (([chat], True), ([plain], False), ([plain, chat], True)):
        overrides = [f"data.sources={json.dumps([*map(str, paths)])}", "model.vocabulary_size=300"]
        samples = Sampler(load_config(overrides=overrides)).get_samples(range(20))
        assert (samples & DOCUMENT_START_FLAG).any() == is_masked


def test_mask_documents_needs_boundaries(tmp_path):
    config = create_config(write_nanogpt_file(tmp_path / "tokens.bin", range(1000)))
    with pytest.raises(DataError, match="has no document boundaries"):
        Sampler(replace(config, data=replace(config.data, mask_documents=True)))


def test_tokens_that_only_the_settings_declare_are_those_of_transformers(tmp_path):
    size = write_chat_tokenizer(tmp_path / "tokenizer").get_vocab_size()
    settings = json.loads((file := tmp_path / "tokenizer/tokenizer_config.json").read_text())
    declared = {
        size + 1: {"content": "</think>", "rstrip": True, "special": False},
        size: {"content": "<think>", "special": False},
        1: {"content": "</s>", "special": True},
    }
    file.write_text(json.dumps(settings | {"added_tokens_decoder": declared}))
    path = write_conversations(tmp_path / "chat.jsonl", [["a", "<think>b</think> c"]])
    original = transformers.AutoTokenizer.from_pretrained(tmp_path / "tokenizer")
    expected = original.apply_chat_template(json.loads(path.read_text())["messages"])["input_ids"]
    assert get_token_ids(prepare_tokens(path)).tolist() == expected and size in expected
    file.write_text(json.dumps(settings | {"added_tokens_decoder": {size: "<think>"}}))
    with pytest.raises(DataError, match="invalid added_tokens_decoder"):
        prepare_tokens(path)


def update_json(path, changes):
    path.write_text(json.dumps((json.loads(path.read_text()) if path.exists() else {}) | changes))


@pytest.mark.parametrize(
    ("file_name", "changes"),
    [
        ("tokenizer_config.json", {"additional_special_tokens": ["<turn>"]}),
        ("tokenizer_config.json", {"extra_special_tokens": ["<turn>"]}),
        ("special_tokens_map.json", {"additional_special_tokens": ["<turn>"]}),
        ("added_tokens.json", {"<turn>": 300}),
    ],
)
def test_each_declaration_gives_the_tokens_of_transformers(tmp_path, file_name, changes):
    write_chat_tokenizer(original := tmp_path / "tokenizer", CHAT_TEMPLATE.replace("<s>", "<turn>"))
    update_json(original / file_name, changes)
    path = write_conversations(tmp_path / "chat.jsonl", [["a", "b"]])
    tokens = get_token_ids(prepare_tokens(path)).tolist()
    (export := tmp_path / "export").mkdir()
    for name, content in load_tokenizer(str(original)).get_files().items():
        (export / name).write_bytes(content)
    for tokenizer in map(transformers.AutoTokenizer.from_pretrained, (original, export)):
        expected = tokenizer.apply_chat_template(json.loads(path.read_text())["messages"])
        assert tokens == expected["input_ids"] and 300 in tokens


def test_copy_of_a_checkpoint_has_the_tokens_of_its_added_tokens_file(tmp_path):
    write_chat_tokenizer(checkpoint := tmp_path / "checkpoint")
    update_json(checkpoint / "config.json", {"model_type": "llama"})
    update_json(checkpoint / "added_tokens.json", {"<think>": 300})
    write_checkpoint_metadata(tmp_path / "copy", read_checkpoint_metadata(str(checkpoint)))
    assert load_tokenizer(str(tmp_path / "copy")).added_tokens.get(300) == "<think>"


@pytest.mark.parametrize(
    "omitted_name",
    [
        None,
        pytest.param(
            "added_tokens.json",
            id="copy_of_an_earlier_release",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="IDs were not stored"
            ),
        ),
    ],
)
def test_export_keeps_the_ids_of_listed_special_tokens(tmp_path, omitted_name):
    write_chat_tokenizer(checkpoint := tmp_path / "checkpoint")
    update_json(checkpoint / "config.json", {"model_type": "llama"})
    update_json(checkpoint / "added_tokens.json", {"<think>": 300, "<tool>": 301})
    update_json(checkpoint / "tokenizer_config.json", {"additional_special_tokens": ["<tool>"]})
    files = read_checkpoint_metadata(str(checkpoint))
    files.pop(omitted_name, None)
    write_checkpoint_metadata(copy := tmp_path / "copy", files)
    write_checkpoint_metadata(tmp_path / "export", load_tokenizer(str(copy)).get_files())
    tokenizer = transformers.AutoTokenizer.from_pretrained(tmp_path / "export")
    assert tokenizer.convert_tokens_to_ids("<tool>") == 301


THINK_DECLARATION = {"added_tokens_decoder": {300: {"content": "<think>", "special": False}}}


def test_raw_text_keeps_the_token_file_of_release_0_6_0(tmp_path):
    write_chat_tokenizer(checkpoint := tmp_path / "checkpoint")
    (text := tmp_path / "a.txt").write_text("<think>a" * 999)
    config = create_config(text, checkpoint=str(checkpoint))
    expected = write_text_token_files(tmp_path, config, is_started=False)
    update_json(checkpoint / "tokenizer_config.json", THINK_DECLARATION)
    assert write_text_token_files(tmp_path, config, is_started=False) == expected
    declared = {300: {"content": "FOX", "special": False}}  # Occurs in `PROBE_TEXT`.
    update_json(checkpoint / "tokenizer_config.json", {"added_tokens_decoder": declared})
    check_data(config)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stored runs need their tokens")
def test_raw_text_of_a_new_run_has_declared_tokens(tmp_path):
    write_chat_tokenizer(tmp_path)
    update_json(tmp_path / "tokenizer_config.json", THINK_DECLARATION)
    tokenizer = load_text_tokenizer(create_config(checkpoint=str(tmp_path)))
    assert 300 in tokenizer.encode_fragments([Fragment("<think>", True, True)]).tokens

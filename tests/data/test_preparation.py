"""`stagewise prepare-data`, through its command line."""

import bz2
import gzip
import json
import lzma

import pyarrow
import pyarrow.parquet
import pytest
import transformers
from click.testing import CliRunner

from stagewise.cli.main import main
from stagewise.data import documents, preparation
from stagewise.data.checks import check_data, find_run_tokenizer
from stagewise.data.errors import DataError
from stagewise.data.sampler import Sampler
from stagewise.data.token_files import open_token_file
from stagewise.data.tokenizer import load_tokenizer
from stagewise.files import rename_tree
from tests.data.corpora import DOCUMENTS, create_config, write_tokenizer

JSON_LINES = "".join(json.dumps({"id": 1, "text": text}) + "\n" for text in DOCUMENTS).encode()
EXPECTED_BYTES = "".join(f"{text}\0" for text in DOCUMENTS).encode()


def run_prepare_data(tmp_path, *arguments):
    command = ["prepare-data", *map(str, arguments), "-o", str(tmp_path / "output" / "corpus")]
    return CliRunner().invoke(main, command, catch_exceptions=False)


def prepare_tokens(tmp_path, *arguments):
    result = run_prepare_data(tmp_path, *arguments)
    assert result.exit_code == 0, result.output
    return open_token_file(tmp_path / "output" / "corpus.bin")


def write_file(path, content):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content)
    return path


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("a.jsonl", JSON_LINES),
        ("A.JSONL", JSON_LINES.rstrip()),
        ("a.ndjson", b"\xef\xbb\xbf" + JSON_LINES.replace(b"\n", b"\r\n")),
        ("joined.jsonl", JSON_LINES.replace(b"\n{", b"\n\xef\xbb\xbf{")),
        ("blank-lines.jsonl", b"\n" + JSON_LINES.replace(b"\n", b"\n \n")),
        ("empty-documents.jsonl", b'{"text": null}\n{"text": "", "score": NaN}\n' + JSON_LINES),
        ("a.json.gz", gzip.compress(JSON_LINES, mtime=0)),
        ("a.jsonl.bz2", bz2.compress(JSON_LINES)),
        ("a.jsonl.xz", lzma.compress(JSON_LINES)),
        ("a.jsonl.zst", pyarrow.compress(JSON_LINES, "zstd", asbytes=True)),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_forms_of_json_lines_give_the_same_tokens(tmp_path, name, content):
    assert bytes(prepare_tokens(tmp_path, write_file(tmp_path / name, content))) == EXPECTED_BYTES


def test_damaged_parquet_page_is_refused_by_its_checksum(tmp_path):
    table, path = pyarrow.table({"text": ["a document"]}), tmp_path / "a.parquet"
    pyarrow.parquet.write_table(table, path, compression="none", write_page_checksum=True)
    path.write_bytes(path.read_bytes().replace(b"a document", b"b document", 1))
    assert "checksum" in run_prepare_data(tmp_path, path).output
    assert not list(tmp_path.glob("*.bin"))


def test_parquet_column_is_read_across_row_groups(tmp_path):
    table = pyarrow.table({"content": [DOCUMENTS[0], None, *DOCUMENTS[1:]], "id": range(4)})
    pyarrow.parquet.write_table(table, tmp_path / "a.parquet", row_group_size=2)
    output = run_prepare_data(tmp_path, tmp_path / "a.parquet").output
    assert "['content', 'id'] with --field" in output
    assert "type int64" in run_prepare_data(tmp_path, tmp_path / "a.parquet", "--field=id").output
    tokens = prepare_tokens(tmp_path, tmp_path / "a.parquet", "--field", "content")
    assert bytes(tokens) == EXPECTED_BYTES


def test_directory_is_read_in_order_and_each_file_once(tmp_path):
    for name, text in zip(["a.txt", "b/c.txt", "d.txt"], DOCUMENTS, strict=True):
        write_file(tmp_path / "input" / name, text.encode())
    for name in ("README.md", ".git/config.txt"):
        write_file(tmp_path / "input" / name, b"not training data")
    result = run_prepare_data(tmp_path, tmp_path / "input", tmp_path / "input" / "*.txt")
    assert "Skipped 1 files" in result.output and "from 3 documents" in result.output
    assert (tmp_path / "output" / "corpus.bin").read_bytes() == EXPECTED_BYTES


def test_encoding_and_format_options(tmp_path):
    path = write_file(tmp_path / "a.dat", JSON_LINES.decode().encode("utf-16"))
    tokens = prepare_tokens(tmp_path, path, "--encoding", "UTF-16", "--format", "JSONL")
    assert bytes(tokens) == EXPECTED_BYTES


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("a.jsonl", JSON_LINES + b'{"text": "cut', "a.jsonl, line 4: invalid JSON"),
        ("a.jsonl", b'{"Text": "x"}', "no field 'text'. Select one of ['Text']"),
        ("a.jsonl", b'{"text": ["x"]}', "has type list"),
        ("a.jsonl", b'{"text": "\\ud83d"}', "line 1"),
        ("a.jsonl", b"[" * 100_000, "line 1"),
        ("a.jsonl", b'{"a":' * 100_000, "line 1"),
        ("a.json", b'[\n  {"text": "x"}\n]', "got an array"),
        ("a.json", b'[{"text": "x"}]', "one JSON object on each line"),
        ("a.txt", "café".encode("cp1252"), "--encoding"),
        ("a.txt", "text".encode("utf-16-le"), "--encoding"),
        ("a.txt", b"", "no text"),
        ("a.csv", b"text\nx\n", "not a supported corpus format"),
        ("a.jsonl.gz", gzip.compress(JSON_LINES, mtime=0)[:-20], "cannot be read"),
        ("a.parquet", b"PAR1 and nothing else", "not a readable Parquet file"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_bad_input_names_its_cause_and_leaves_no_output(tmp_path, name, content, message):
    result = run_prepare_data(tmp_path, write_file(tmp_path / name, content))
    assert result.exit_code == 1 and message in result.output
    assert list((tmp_path / "output").iterdir()) == []


def test_existing_output_is_replaced_only_on_request_and_on_success(tmp_path):
    prepare_tokens(tmp_path, write_file(tmp_path / "a.jsonl", JSON_LINES))
    other = write_file(tmp_path / "b.txt", b"other")
    assert "--overwrite" in run_prepare_data(tmp_path, other).output
    invalid = write_file(tmp_path / "c.jsonl", b"{")
    assert run_prepare_data(tmp_path, other, invalid, "--overwrite").exit_code == 1
    assert bytes(open_token_file(tmp_path / "output" / "corpus.bin")) == EXPECTED_BYTES
    assert bytes(prepare_tokens(tmp_path, other, "--overwrite")) == b"other\0"


@pytest.mark.parametrize("style", ["byte_level", "sentencepiece"])
def test_fragments_give_the_tokens_of_whole_documents(tmp_path, monkeypatch, style):
    monkeypatch.setattr(documents, "FRAGMENT_LENGTH", 40)
    monkeypatch.setattr(preparation, "BATCH_CHARACTER_COUNT", 100)
    tokenizer = write_tokenizer(tmp_path / "model", style)
    text = " ".join(DOCUMENTS * 20)
    paths = [
        write_file(tmp_path / "a.txt", text.encode()),
        write_file(tmp_path / "b.jsonl", json.dumps({"text": text}).encode()),
    ]
    tokens = prepare_tokens(tmp_path, *paths, "--tokenizer", tmp_path / "model")
    assert tokens.tolist() == [*tokenizer.encode(text).ids, 1] * 2


LONG_TEXTS = {
    "table": "".join(f"    'key_{index}':{' ' * 23}'value',\n" for index in range(200)),
    "japanese": "東京は大きい、京都は古い。\n" * 300,
    "digits": "1234567" * 300 + " end" * 100,
    "repeated phrase": "of the " * 1000 + "and of the, " * 100,
}


@pytest.mark.parametrize("style", ["byte_level", "sentencepiece"])
@pytest.mark.parametrize("text", LONG_TEXTS.values(), ids=LONG_TEXTS)
def test_long_document_is_never_cut_inside_a_token(tmp_path, monkeypatch, style, text):
    monkeypatch.setattr(documents, "FRAGMENT_LENGTH", 101)
    pieces = [text[start : start + 8] for start in range(0, len(text), 5)]
    tokenizer = write_tokenizer(tmp_path / "model", style, 330, pieces)
    path = write_file(tmp_path / "a.txt", text.encode())
    tokens = prepare_tokens(tmp_path, path, "--tokenizer", tmp_path / "model")
    assert tokens.tolist() == [*tokenizer.encode(text).ids, 1]


def test_text_without_a_token_boundary_is_refused_past_the_limit(tmp_path):
    write_tokenizer(tmp_path / "model")
    path = write_file(tmp_path / "a.txt", b"ACGT" * (documents.MAX_FRAGMENT_LENGTH // 3))
    result = run_prepare_data(tmp_path, path, "--tokenizer", tmp_path / "model")
    assert result.exit_code == 1 and "no word ends a token" in result.output
    assert bytes(prepare_tokens(tmp_path, path)) == path.read_bytes() + b"\0"


def test_text_without_whitespace_loses_nothing(tmp_path):
    text = "東京" * 100_000
    tokens = prepare_tokens(tmp_path, write_file(tmp_path / "a.txt", text.encode()))
    assert bytes(tokens) == f"{text}\0".encode()


def test_stored_truncation_and_padding_are_ignored(tmp_path):
    tokenizer = write_tokenizer(tmp_path / "model")
    expected = [token for text in DOCUMENTS for token in (*tokenizer.encode(text).ids, 1)]
    tokenizer.enable_truncation(4)
    tokenizer.enable_padding()
    tokenizer.save(str(definition := tmp_path / "model" / "tokenizer.json"))
    path = write_file(tmp_path / "a.jsonl", JSON_LINES)
    assert prepare_tokens(tmp_path, path, "--tokenizer", definition).tolist() == expected


@pytest.mark.parametrize(("options", "end_count"), [([], 1), (["--parse-special-tokens"], 2)])
def test_special_token_in_the_input_is_text_by_default(tmp_path, options, end_count):
    write_tokenizer(tmp_path / "model")
    path = write_file(tmp_path / "a.txt", b"first</s>second")
    tokens = prepare_tokens(tmp_path, path, "--tokenizer", tmp_path / "model", *options)
    assert tokens.tolist().count(1) == end_count


def test_end_token_must_be_known(tmp_path):
    write_tokenizer(tmp_path / "model")
    (tmp_path / "model" / "tokenizer_config.json").unlink()
    arguments = [write_file(tmp_path / "a.jsonl", JSON_LINES), "--tokenizer", tmp_path / "model"]
    assert "--end-token" in run_prepare_data(tmp_path, *arguments).output
    assert "not in the vocab" in run_prepare_data(tmp_path, *arguments, "--end-token=<e>").output
    assert prepare_tokens(tmp_path, *arguments, "--end-token=<s>")[-1] == 0
    assert find_run_tokenizer(create_config(tmp_path / "output")).end_token_id == 0


def test_data_with_another_tokenizer_than_the_checkpoint_is_refused(tmp_path):
    write_tokenizer(tmp_path / "first")
    write_tokenizer(tmp_path / "second", vocabulary_size=290)
    path = write_file(tmp_path / "a.jsonl", JSON_LINES)
    prepare_tokens(tmp_path, path, "--tokenizer", tmp_path / "first")
    check_data(create_config(tmp_path / "output", checkpoint=str(tmp_path / "first")))
    with pytest.raises(DataError, match=r"tokenizer .*second, but .*tokenizer .*first"):
        check_data(create_config(tmp_path / "output", checkpoint=str(tmp_path / "second")))


def test_tokenizer_file_may_have_a_byte_order_mark(tmp_path):
    tokenizer = write_tokenizer(tmp_path / "model")
    path = tmp_path / "model" / "tokenizer.json"
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes())
    corpus = write_file(tmp_path / "a.txt", b"some text")
    tokens = prepare_tokens(tmp_path, corpus, "--tokenizer", path.parent)
    assert list(tokens) == [*tokenizer.encode("some text").ids, 1]


def test_new_uint16_file_without_its_index_is_refused(tmp_path):
    write_tokenizer(tmp_path / "model")
    corpus = write_file(tmp_path / "a.jsonl", JSON_LINES * 9)
    prepare_tokens(tmp_path, corpus, "--tokenizer", tmp_path / "model")
    (tmp_path / "output" / "corpus.idx").unlink()
    Sampler(config := create_config(tmp_path / "output"))  # A stored run continues.
    with pytest.raises(DataError, match=r"no \.idx"):
        check_data(config)


def test_token_file_without_its_index_is_refused(tmp_path):
    prepare_tokens(tmp_path, write_file(tmp_path / "a.txt", b"x" * 999))
    (tmp_path / "output" / "corpus.idx").unlink()
    with pytest.raises(DataError, match=r"\.idx"):
        Sampler(create_config(tmp_path / "output"))


@pytest.mark.parametrize("model_type", ["gpt2", None])
def test_exported_tokenizer_has_its_end_token_beside_any_model(tmp_path, model_type):
    original = write_tokenizer(tmp_path / "original")
    original.add_special_tokens(["<|endoftext|>"])
    original.save(str(tmp_path / "original" / "tokenizer.json"))
    (tmp_path / "original" / "tokenizer_config.json").unlink()
    if model_type:
        transformers.AutoConfig.for_model(model_type).save_pretrained(tmp_path / "original")
    tokenizer = load_tokenizer(str(tmp_path / "original"), "<|endoftext|>")
    transformers.LlamaConfig().save_pretrained(tmp_path)
    for name, content in tokenizer.get_files().items():
        (tmp_path / name).write_bytes(content)
    exported = transformers.AutoTokenizer.from_pretrained(tmp_path)
    assert exported.eos_token_id == tokenizer.end_token_id
    assert exported.bos_token == ("<|endoftext|>" if model_type else None)
    assert exported(DOCUMENTS[1]).input_ids == original.encode(DOCUMENTS[1]).ids


@pytest.mark.parametrize("interrupted_suffix", preparation.TOKEN_FILE_SUFFIXES)
@pytest.mark.parametrize("is_renamed", [False, True])
def test_signal_during_an_overwrite_leaves_a_complete_token_file(
    tmp_path, monkeypatch, interrupted_suffix, is_renamed
):
    (path := tmp_path / "corpus.jsonl").write_text('{"text": "old"}')
    run_prepare_data(tmp_path, path)
    path.write_bytes(JSON_LINES)

    def rename_with_signal(source, destination):
        is_interrupted = source.name.endswith(interrupted_suffix)
        if is_renamed or not is_interrupted:
            rename_tree(source, destination)
        if is_interrupted:
            monkeypatch.undo()
            raise SystemExit(143)

    monkeypatch.setattr(preparation, "rename_tree", rename_with_signal)
    assert run_prepare_data(tmp_path, path, "--overwrite").exit_code == 143
    output = tmp_path / "output" / "corpus.bin"
    assert open_token_file(output).tobytes() == EXPECTED_BYTES
    assert preparation.read_metadata(output).token_count == len(EXPECTED_BYTES)
    assert len(list(output.parent.iterdir())) == 3

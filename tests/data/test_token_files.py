import functools
import gzip
import struct

import numpy as np
import pytest

from stagewise.data.errors import DataError
from stagewise.data.token_files import open_token_file, write_megatron_index
from tests.data.corpora import write_llm_c_file, write_megatron_file, write_nanogpt_file

TOKENS = list(range(100, 200))
DOCUMENTS = [TOKENS[:30], TOKENS[30:31], TOKENS[31:]]
WRITERS = {
    "nanogpt": functools.partial(write_nanogpt_file, tokens=TOKENS),
    "llm.c gpt-2": functools.partial(write_llm_c_file, tokens=TOKENS),
    "llm.c llama-3": functools.partial(
        write_llm_c_file, tokens=TOKENS, magic=20240801, version=7, dtype="<u4"
    ),
    "megatron int32": functools.partial(write_megatron_file, documents=DOCUMENTS),
    "megatron uint16": functools.partial(
        write_megatron_file, documents=DOCUMENTS, dtype_code=8, dtype="<u2"
    ),
}


@pytest.mark.parametrize("format_name", WRITERS)
def test_format_is_detected_and_memory_mapped(tmp_path, format_name):
    tokens = open_token_file(WRITERS[format_name](tmp_path / "a.bin"))
    assert tokens.tolist() == TOKENS
    assert isinstance(tokens.base, np.memmap)


@pytest.mark.parametrize("format_name", WRITERS)
def test_truncated_file_is_refused(tmp_path, format_name):
    path = WRITERS[format_name](tmp_path / "a.bin")
    path.write_bytes(path.read_bytes()[: -1 if format_name == "nanogpt" else -4])
    with pytest.raises(DataError, match="truncated"):
        open_token_file(path)


def test_concatenated_llm_c_files_are_refused(tmp_path):
    path = write_llm_c_file(tmp_path / "a.bin", TOKENS)
    path.write_bytes(path.read_bytes() * 2)
    with pytest.raises(DataError, match="trailing data"):
        open_token_file(path)


def test_unknown_llm_c_version_is_refused(tmp_path):
    with pytest.raises(DataError, match="version 2"):
        open_token_file(write_llm_c_file(tmp_path / "a.bin", TOKENS, version=2))


@pytest.mark.parametrize(("size", "message"), [(10, "no complete MMIDIDX"), (50, "truncated")])
def test_truncated_megatron_index_is_refused(tmp_path, size, message):
    index = write_megatron_file(tmp_path / "a.bin", DOCUMENTS).with_suffix(".idx")
    index.write_bytes(index.read_bytes()[:size])
    with pytest.raises(DataError, match=message):
        open_token_file(tmp_path / "a.bin")


def test_floating_point_megatron_file_is_refused(tmp_path):
    with pytest.raises(DataError, match="dtype code 7"):
        open_token_file(write_megatron_file(tmp_path / "a.bin", DOCUMENTS, 7, "<f4"))


def test_32_bit_tokens_without_their_index_are_not_read_as_16_bit(tmp_path):
    write_megatron_file(tmp_path / "a.bin", DOCUMENTS).with_suffix(".idx").unlink()
    with pytest.raises(DataError, match=r"32-bit.*a\.idx"):
        open_token_file(tmp_path / "a.bin")


@pytest.mark.parametrize("dtype", ["<i4", "<i8", ">i4", "<f4", "<f8"])
@pytest.mark.parametrize("vocabulary_size", [2000, 50_257, 262_144])
def test_wide_headerless_values_are_refused_even_after_leading_padding(
    tmp_path, dtype, vocabulary_size
):
    tokens = np.random.default_rng(0).zipf(1.2, 50_000) % vocabulary_size
    tokens[:5000] = 0
    tokens.astype(dtype).tofile(tmp_path / "a.bin")
    with pytest.raises(DataError, match="32-bit or 64-bit"):
        open_token_file(tmp_path / "a.bin")


@pytest.mark.parametrize("vocabulary_size", [1, 4, 65, 257, 50_257, 65_536])
@pytest.mark.parametrize("period", [2, 64, 50_000])
def test_uint16_tokens_of_any_distribution_are_accepted(tmp_path, vocabulary_size, period):
    tokens = np.resize(np.random.default_rng(0).zipf(1.2, period) % vocabulary_size, 50_000)
    assert (open_token_file(write_nanogpt_file(tmp_path / "a.bin", tokens)) == tokens).all()


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"<!DOCTYPE html>\n<html><body>Sign in to download this file.</body></html>\n", "is text"),
        ("東京 and Zürich. ".encode() * 20, "is text"),
        (gzip.compress(bytes(range(200)), mtime=0), "gzip"),
    ],
    ids=["html", "utf-8", "gzip"],
)
def test_other_content_with_the_suffix_bin_is_refused(tmp_path, content, message):
    (tmp_path / "a.bin").write_bytes(content)
    with pytest.raises(DataError, match=message):
        open_token_file(tmp_path / "a.bin")


@pytest.mark.parametrize("dtype", ["u1", "<u2", ">i4", "<i8", "<u8"])
@pytest.mark.parametrize(("shape", "name"), [((100,), "a.npy"), ((4, 25), "renamed.bin")])
def test_numpy_file_is_memory_mapped(tmp_path, dtype, shape, name):
    np.save(tmp_path / "a.npy", np.array(TOKENS, dtype).reshape(shape))
    tokens = open_token_file((tmp_path / "a.npy").rename(tmp_path / name))
    assert tokens.tolist() == TOKENS
    assert isinstance(tokens.base, np.memmap)


@pytest.mark.parametrize(
    ("array", "edit_content", "message"),
    [
        (np.ones(9), bytes, "float64"),
        (np.ones((3, 3), int, order="F"), bytes, "C order"),
        (np.array(DOCUMENTS, object), bytes, "not an array of integers"),
        (np.array(TOKENS), lambda content: content[:-8], "truncated"),
        (np.array(TOKENS), lambda content: content * 2, "trailing data"),
        (np.array(TOKENS), lambda content: content[128:], "no NumPy header"),
    ],
)
def test_unusable_numpy_file_is_refused(tmp_path, array, edit_content, message):
    path = tmp_path / "a.npy"
    np.save(path, array)
    path.write_bytes(edit_content(path.read_bytes()))
    with pytest.raises(DataError, match=message):
        open_token_file(path)


def test_written_index_has_the_megatron_layout(tmp_path):
    expected = write_megatron_file(tmp_path / "a.bin", DOCUMENTS).with_suffix(".idx")
    write_megatron_index(tmp_path / "b.idx", np.dtype("<i4"), np.array([30, 1, 69], np.int32))
    assert (tmp_path / "b.idx").read_bytes() == expected.read_bytes()


@pytest.mark.parametrize(("dtype_code", "dtype"), [(8, "<u2"), (4, "<i4")])
@pytest.mark.parametrize("padding_length", [0, 10_000])
def test_litgpt_file_loses_its_header_and_padding(tmp_path, dtype_code, dtype, padding_length):
    expected = [*range(10, 500), 1]
    tokens = np.array(expected + [1] * padding_length, dtype)
    content = struct.pack("<7sQBQ", b"LITPKDS", 1, dtype_code, len(tokens)) + tokens.tobytes()
    (path := tmp_path / "train_0000000000.bin").write_bytes(content)
    assert open_token_file(path).tolist() == expected
    path.write_bytes(content[:-4])
    with pytest.raises(DataError, match="is truncated"):
        open_token_file(path)


def test_litdata_chunk_is_refused(tmp_path):
    header = np.array([2, 16, 1016, 2016], "<u4")
    (path := tmp_path / "chunk-0-0.bin").write_bytes(
        header.tobytes() + np.arange(1000, dtype="<u2").tobytes()
    )
    with pytest.raises(DataError, match="LitData"):
        open_token_file(path)

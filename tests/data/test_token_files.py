import functools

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


def test_written_index_has_the_megatron_layout(tmp_path):
    expected = write_megatron_file(tmp_path / "a.bin", DOCUMENTS).with_suffix(".idx")
    write_megatron_index(tmp_path / "b.idx", np.dtype("<i4"), np.array([30, 1, 69], np.int32))
    assert (tmp_path / "b.idx").read_bytes() == expected.read_bytes()

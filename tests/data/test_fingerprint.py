"""The fingerprint changes exactly when sample IDs would select other tokens."""

import os
import shutil

import numpy as np
import pytest
from blake3 import blake3

from stagewise.data import fingerprint
from stagewise.data.documents import ReadOptions
from stagewise.data.errors import DataError
from stagewise.data.preparation import prepare_token_file
from stagewise.data.sampler import Sampler
from stagewise.data.tokenizer import ByteTokenizer
from tests.data.corpora import create_config, write_nanogpt_file

TOKENS = np.arange(10, 30_010)


def compute_fingerprint(*sources, **settings):
    return Sampler(create_config(*sources, **settings)).version.fingerprint


def test_fingerprint_ignores_the_path_and_covers_the_sampling_settings(tmp_path):
    first = write_nanogpt_file(tmp_path / "first.bin", TOKENS)
    second = write_nanogpt_file(tmp_path / "second.bin", TOKENS[::-1])
    copy = shutil.copy(first, tmp_path / "copy.bin")
    assert compute_fingerprint(copy, second) == compute_fingerprint(first, second)
    fingerprints = [
        compute_fingerprint(first, second),
        compute_fingerprint(second, first),
        compute_fingerprint((first, 2.0), second),
        compute_fingerprint(first, second, seed=1),
        compute_fingerprint(first, second, validation_fraction=0.2),
    ]
    assert len(set(fingerprints)) == len(fingerprints)


@pytest.mark.parametrize("index", [0, 4096, 17_001, -1])
def test_fingerprint_covers_every_token_of_a_small_file(tmp_path, index):
    tokens = TOKENS.copy()
    tokens[index] += 1
    original = write_nanogpt_file(tmp_path / "original.bin", TOKENS)
    edited = write_nanogpt_file(tmp_path / "edited.bin", tokens)
    assert compute_fingerprint(original) != compute_fingerprint(edited)


def test_fingerprint_covers_tokenized_text_between_the_blocks(tmp_path, monkeypatch):
    monkeypatch.setattr(fingerprint, "SOURCE_BLOCK_COUNT", 1)
    text_file, token_file = tmp_path / "corpus.txt", tmp_path / "corpus.bin"
    fingerprints = set()
    for character in "ab":
        text_file.write_text("x" * 50_000 + character + "x" * 50_000)
        metadata = prepare_token_file([text_file], ReadOptions(), ByteTokenizer(), token_file)
        assert metadata.content_hash == blake3(token_file.read_bytes()).hexdigest()
        text, tokens = (Sampler(create_config(file)).version for file in (text_file, token_file))
        assert text.is_same_data(tokens)
        fingerprints |= {text.fingerprint, tokens.fingerprint}
    assert len(fingerprints) == 2


@pytest.mark.parametrize("new_tokens", [TOKENS[::-1], TOKENS[:100]], ids=["same_size", "truncated"])
def test_overwriting_an_open_token_file_is_refused(tmp_path, new_tokens):
    path = write_nanogpt_file(tmp_path / "corpus.bin", TOKENS)
    os.utime(path, (0, 0))
    sampler = Sampler(create_config(path))
    write_nanogpt_file(path, new_tokens)
    with pytest.raises(DataError, match="was modified"):
        sampler.get_samples(range(4))


def test_renaming_over_an_open_token_file_does_not_change_the_samples(tmp_path):
    path = write_nanogpt_file(tmp_path / "corpus.bin", TOKENS)
    sampler = Sampler(create_config(path))
    expected = sampler.get_samples(range(4))
    write_nanogpt_file(tmp_path / "new.bin", TOKENS[::-1]).replace(path)
    assert np.array_equal(sampler.get_samples(range(4)), expected)
    path.unlink()
    assert np.array_equal(sampler.get_samples(range(4)), expected)

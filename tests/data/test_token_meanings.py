"""No series of data revisions changes the meaning of a token ID."""

import json

import numpy as np
import pytest
import transformers
from msgspec.structs import replace

from stagewise.data.checks import match_data_tokenizer
from stagewise.data.errors import DataError
from stagewise.data.sampler import Sampler
from stagewise.data.tokenizer import load_tokenizer
from stagewise.data.version import check_data_version
from stagewise.protocol.records import Epoch
from tests.cluster import invoke_command
from tests.data.corpora import create_config, write_tokenizer
from tests.storage.records import create_first_records, create_state


def compute_version(path, revision):
    config = create_config(path)
    data = replace(config.data, revision=revision, validation_fraction=0.0)
    model = replace(config.model, vocabulary_size=512)
    return Sampler(replace(config, data=data, model=model)).version


def prepare_tokens(directory, extra_words=(), added_tokens=("<a>", "<b>")):
    directory.mkdir()
    tokenizer = write_tokenizer(directory / "tokenizer", extra_words=extra_words)
    tokenizer.add_tokens(list(added_tokens))
    tokenizer.save(str(directory / "tokenizer/tokenizer.json"))
    (directory / "a.jsonl").write_text(500 * (json.dumps({"text": "<a> the first <b>"}) + "\n"))
    options = "-o", directory / "a.bin", "--tokenizer", directory / "tokenizer"
    invoke_command("prepare-data", directory / "a.jsonl", *options)
    return directory / "a.bin"


@pytest.mark.parametrize(
    "change", [{"extra_words": ["zebra"] * 99}, {"added_tokens": ("<b>", "<a>")}]
)
def test_revision_without_metadata_does_not_hide_the_tokenizer(tmp_path, change):
    first, other = prepare_tokens(tmp_path / "x"), prepare_tokens(tmp_path / "y", **change)
    np.save(foreign := tmp_path / "a.npy", np.fromfile(first, "<u2"))
    state = create_state(create_first_records())
    for revision, path in enumerate([first, foreign, first, foreign]):
        check_data_version(state.data, version := compute_version(path, revision))
        state.apply(Epoch(state.epoch + 1, "coordinator-0", data=version))
        assert version.is_same_data(state.data)
        with pytest.raises(DataError, match="another tokenizer"):
            check_data_version(state.data, compute_version(other, revision + 1))


@pytest.mark.parametrize(
    "change", [{"extra_words": ["zebra"] * 99}, {"added_tokens": ("<b>", "<a>")}]
)
def test_export_checks_the_tokenizer_of_an_earlier_revision(tmp_path, change):
    first, other = prepare_tokens(tmp_path / "x"), prepare_tokens(tmp_path / "y", **change)
    np.save(foreign := tmp_path / "a.npy", np.fromfile(first, "<u2"))
    recorded = compute_version(foreign, 1).add_history(compute_version(first, 0))
    config = create_config(foreign)
    match_data_tokenizer(config, recorded, load_tokenizer(str(first.parent / "tokenizer")))
    with pytest.raises(DataError, match="another vocabulary"):
        match_data_tokenizer(config, recorded, load_tokenizer(str(other.parent / "tokenizer")))


def test_export_accepts_the_current_tokenizer_after_a_revision_with_more_tokens(tmp_path):
    extended = prepare_tokens(tmp_path / "x")
    current = prepare_tokens(tmp_path / "y", added_tokens=("<a>",))
    recorded = compute_version(current, 1).add_history(compute_version(extended, 0))
    tokenizer = load_tokenizer(str(current.parent / "tokenizer"))
    assert match_data_tokenizer(create_config(current), recorded, tokenizer)


@pytest.mark.parametrize("is_bytes", [True, False])
def test_exported_tokenizer_gains_no_default_token_of_its_model_type(tmp_path, is_bytes):
    write_tokenizer(tmp_path / "tokenizer")
    tokenizer = load_tokenizer("bytes" if is_bytes else str(tmp_path / "tokenizer"))
    expected = tokenizer.vocabulary_size, tokenizer.end_token_id
    for phase in range(3):
        (directory := tmp_path / str(phase)).mkdir()
        for name, content in tokenizer.get_files().items():
            (directory / name).write_bytes(content)
        (directory / "config.json").write_text('{"model_type": "qwen2"}')
        tokenizer = load_tokenizer(str(directory))
        assert (tokenizer.vocabulary_size, tokenizer.end_token_id) == expected
        assert len(transformers.PreTrainedTokenizerFast.from_pretrained(directory)) == expected[0]

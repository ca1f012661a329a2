"""A data revision cannot move trained text into the held-out part, in any file format."""

import numpy as np
import pytest
from msgspec.structs import replace

from stagewise.data import content_hash
from stagewise.data.errors import DataError
from stagewise.data.sampler import Sampler
from stagewise.data.version import check_data_version
from stagewise.protocol.records import Epoch
from tests.data.corpora import create_config, write_nanogpt_file
from tests.storage.records import create_first_records, create_state

OLD, NEW, OTHER = np.random.default_rng(0).integers(256, size=(3, 500, 200))


def apply_revisions(directory, *corpora, **settings):
    state = create_state(create_first_records())
    for revision, parts in enumerate(corpora):
        path = write_nanogpt_file(directory / f"{revision}.bin", np.concatenate(parts).ravel())
        version = replace(Sampler(create_config(path, **settings)).version, revision=revision)
        for _ in range(2):  # The second is a restart.
            check_data_version(state.data, version)
            state.apply(Epoch(state.epoch + 1, "coordinator-0", data=version))


@pytest.mark.parametrize(
    "corpora",
    [[[NEW, OLD]], [[OLD[::-1]]], [[OLD[:400]]], [[NEW], [OTHER], [OLD[::-1]]]],
    ids=["prepended", "reordered", "truncated", "restored"],
)
def test_rewritten_token_file_cannot_hold_out_trained_text(tmp_path, corpora):
    with pytest.raises(DataError, match="of a held-out part was training data"):
        apply_revisions(tmp_path, [OLD], *corpora)


@pytest.mark.parametrize(
    "corpora",
    [[[OLD, NEW]], [[OLD[::2]]], [[NEW], [OLD]], [[NEW, np.c_[OLD[:1, :40], OTHER[:1, 40:]]]]],
    ids=["appended", "filtered", "restored", "few_duplicates"],
)
def test_rewritten_token_file_with_an_untrained_end_is_accepted(tmp_path, corpora):
    apply_revisions(tmp_path, [OLD], *corpora)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="It has no sampled passage.")
def test_small_held_out_part_of_a_rewritten_file_has_no_trained_text(tmp_path):
    documents = np.random.default_rng(0).integers(256, size=(10_000, 200))
    with pytest.raises(DataError):
        apply_revisions(tmp_path, [documents], [documents[::-1]], validation_fraction=1e-4)


def test_cached_passages_equal_the_computed_ones(tmp_path, monkeypatch):
    path = write_nanogpt_file(tmp_path / "a.bin", OLD.ravel())
    config = create_config(path, validation_fraction=0.5)
    expected = Sampler(config).version
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr(content_hash, "MIN_CACHED_AGE_SECONDS", -1)
    monkeypatch.setattr(content_hash, "MIN_CACHED_BYTES", 0)
    assert expected == Sampler(config).version == Sampler(config).version


@pytest.mark.parametrize("seed", range(5))
def test_edit_of_a_text_file_cannot_move_short_held_out_windows(tmp_path, seed):
    text, versions = np.random.default_rng(seed).bytes(50_000).hex(), []
    for title in ("", "A title"):
        (path := tmp_path / "a.txt").write_text(title + text)
        versions.append(
            Sampler(create_config(path, sequence_length=64, validation_fraction=0.02)).version
        )
    with pytest.raises(DataError, match="was training data"):
        check_data_version(versions[0], replace(versions[1], revision=1))


def test_small_source_cannot_hold_out_trained_text(tmp_path):
    web, versions = write_nanogpt_file(tmp_path / "web.bin", OLD.ravel()), []
    for documents in (NEW[:20], NEW[:20][::-1]):
        path = write_nanogpt_file(tmp_path / f"{len(versions)}.bin", documents.ravel())
        versions.append(Sampler(create_config(web, path)).version)
    with pytest.raises(DataError, match="was training data"):
        check_data_version(versions[0], replace(versions[1], revision=1))

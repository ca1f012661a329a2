"""A run of an earlier release keeps its samples, and its held-out loss if that is clean."""

import json

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from stagewise.config import DataSource
from stagewise.data.errors import DataError
from stagewise.data.tokenizer import ByteTokenizer
from stagewise.protocol.data_records import DataVersion
from tests.compatibility.create_sample_digests import DIGESTS_FILE, hash_samples, write_mixture
from tests.data.corpora import write_nanogpt_file
from tests.data.revisions import Run, list_ngrams, read_training_pass

RECORDED = json.loads(DIGESTS_FILE.read_bytes())
HISTORIES = [["0.4.0"], ["0.5.0"], ["0.4.0", "0.5.0"]]


def create_released_run(releases):
    """Return a run of which each of `releases` has committed a step."""
    run, version = Run(), msgspec.convert(RECORDED[releases[0]]["version"], DataVersion)
    for release in releases:
        is_complete = release == "0.5.0"
        run.record_version(
            version if is_complete else DataVersion(0, version.fingerprint, version.token_count)
        )
        run.commit_step()
    return run


def replace_data(config, **settings):
    return replace(config, data=replace(config.data, **settings))


def rotate_token_files(directory):
    for path in directory.glob("*.bin"):
        tokens = np.fromfile(path, "<u2")
        np.roll(tokens, len(tokens) // 2).tofile(path)


@pytest.fixture
def config(tmp_path):
    return write_mixture(tmp_path)


@pytest.fixture
def new_source(tmp_path_factory):
    tokens = np.random.default_rng(0).integers(256, size=20_000)
    path = write_nanogpt_file(tmp_path_factory.mktemp("new") / "new.bin", tokens)
    return DataSource(path=str(path))


@pytest.mark.parametrize("releases", HISTORIES, ids="-".join)
def test_training_and_held_out_samples_are_unchanged(config, releases):
    sampler = create_released_run(releases).start_coordinator(config, 0)
    assert hash_samples(sampler) == RECORDED[releases[0]]["digests"]
    assert not sampler.list_warnings()


@pytest.mark.parametrize("releases", HISTORIES, ids="-".join)
def test_changed_data_needs_a_revision(config, tmp_path, releases):
    rotate_token_files(tmp_path)
    with pytest.raises(DataError, match=r"set data\.revision = 1"):
        create_released_run(releases).start_coordinator(config, 0)


@pytest.mark.parametrize("releases", HISTORIES, ids="-".join)
def test_added_source_and_higher_fraction_keep_a_clean_held_out_loss(config, new_source, releases):
    run = create_released_run(releases)
    run.trained_ngrams = list_ngrams(read_training_pass(run.start_coordinator(config, 0)))
    sources = (*config.data.sources, new_source)
    sampler = run.train_revision(replace_data(config, sources=sources, validation_fraction=0.5))
    assert not sampler.list_warnings()
    assert run.count_trained_held_out_ngrams(sampler) == 0


@pytest.mark.parametrize("releases", HISTORIES, ids="-".join)
def test_rewritten_source_is_omitted_and_the_others_stay(config, tmp_path, releases):
    (run := create_released_run(releases)).start_coordinator(config, 0)
    rotate_token_files(tmp_path)
    (warning,) = run.train_revision(config).list_warnings()
    assert warning.startswith(f"the held-out loss omits {tmp_path}/*.bin")


@pytest.mark.parametrize("releases", HISTORIES, ids="-".join)
@pytest.mark.parametrize("revision", [1, 2], ids=["first_revision", "after_a_pending_revision"])
def test_rewritten_tokens_beside_a_deleted_source_give_no_held_out_loss(
    config, tmp_path, releases, revision
):
    rotate_token_files(tmp_path)
    config = replace_data(config, sources=config.data.sources[1:])
    sampler = create_released_run(releases).start_coordinator(config, revision)
    assert not sampler.has_held_out_samples
    assert "an earlier release kept no record" in sampler.list_warnings()[0]


@pytest.mark.parametrize("releases", HISTORIES, ids="-".join)
def test_source_restored_after_the_first_revision_keeps_its_held_out_part(
    config, new_source, releases
):
    run = create_released_run(releases)
    assert not run.train_revision(replace_data(config, sources=(new_source,))).has_held_out_samples
    sampler = run.train_revision(config)
    assert hash_samples(sampler)[1] == RECORDED[releases[0]]["digests"][1]


def test_copy_that_trains_on_a_positional_held_out_part_removes_it(config, tmp_path):
    (run := create_released_run(["0.5.0"])).start_coordinator(config, 0)
    tokens = np.concatenate([np.fromfile(path, "<u2") for path in sorted(tmp_path.glob("*.bin"))])
    np.save(path := tmp_path / "copy.npy", tokens)
    sources = config.data.sources[1], DataSource(path=str(path))
    assert not run.train_revision(replace_data(config, sources=sources)).has_held_out_samples


def test_same_tokens_of_another_dtype_keep_their_held_out_part(config, tmp_path_factory):
    """The exported byte tokenizer, which a derived run uses, writes 16-bit tokens."""
    (run := create_released_run(["0.5.0"])).start_coordinator(config, 0)
    directory = tmp_path_factory.mktemp("checkpoint")
    for name, content in ByteTokenizer().get_files().items():
        (directory / name).write_bytes(content)
    config = replace(config, model=replace(config.model, checkpoint=str(directory)))
    assert hash_samples(run.train_revision(config))[1] == RECORDED["0.5.0"]["digests"][1]

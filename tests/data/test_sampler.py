"""In most tests a token's value is its position, so a sample shows where it came from."""

import numpy as np
import pytest

from stagewise.config import RunConfig
from stagewise.data.checks import check_data, find_run_tokenizer
from stagewise.data.errors import DataError
from stagewise.data.mixture import Mixture
from stagewise.data.permutation import permute_indices
from stagewise.data.sampler import Sampler
from tests.data.corpora import (
    DOCUMENTS,
    create_config,
    write_megatron_file,
    write_nanogpt_file,
    write_tokenizer,
)


@pytest.fixture
def token_file(tmp_path):
    return write_nanogpt_file(tmp_path / "train.bin", range(1001))


@pytest.mark.parametrize("size", [1, 2, 3, 4, 5, 63, 64, 65, 1000, 4097])
def test_permutation_is_a_bijection(size):
    assert sorted(permute_indices(np.arange(size), [size] * size, ["key"] * size)) == list(
        range(size)
    )


def test_permutation_scatters_consecutive_positions_of_a_large_corpus():
    size = 10**12
    fractions = permute_indices(np.arange(20_000), [size] * 20_000, ["key"] * 20_000) / size
    assert abs(np.corrcoef(fractions[:-1], fractions[1:])[0, 1]) < 0.03
    assert np.histogram(fractions, bins=10, range=(0, 1))[0].min() > 1850


def test_permutation_does_not_change_between_releases():
    # A resumed run would otherwise repeat some samples and skip others.
    indices = permute_indices(np.arange(4), [10**6] * 4, ["training/0/0/0"] * 4)
    assert indices.tolist() == [210891, 291480, 606091, 983308]


def test_sample_depends_only_on_seed_and_id(token_file):
    samples = Sampler(create_config(token_file)).get_samples(range(300))
    assert samples.dtype == np.int64 and samples.shape == (300, 9)
    assert (np.diff(samples) == 1).all()
    sample_ids = [299, 3, 3, 150]
    assert (Sampler(create_config(token_file)).get_samples(sample_ids) == samples[sample_ids]).all()
    assert (Sampler(create_config(token_file, seed=1)).get_samples(range(300)) != samples).any()


def test_each_pass_uses_every_label_once_in_a_new_order(token_file):
    sampler = Sampler(create_config(token_file, validation_fraction=0))
    first, second = np.split(sampler.get_samples(range(250)), 2)
    for samples in (first, second):
        assert sorted(samples[:, 1:].flat) == list(range(1, 1001))
    assert (first != second).any()


@pytest.mark.parametrize("validation_fraction", [0.001, 0.1, 0.5, 0.9])
def test_held_out_tokens_are_never_trained_on(tmp_path, validation_fraction):
    for index, length in enumerate([1001, 500, 77]):
        write_nanogpt_file(tmp_path / f"part-{index}.bin", np.arange(length) + 2000 * index)
    first, second = (
        Sampler(create_config(tmp_path, validation_fraction=validation_fraction, seed=seed))
        for seed in (0, 1)
    )
    held_out = first.get_validation_samples(500)
    assert (np.diff(first.get_samples(range(1000))) == 1).all()
    # A held-out sample can join the remainders of several segments.
    assert (np.diff(held_out) == 1).mean() > 0.9
    assert set(held_out.flat).isdisjoint(first.get_samples(range(1000)).flat)
    assert (held_out == second.get_validation_samples(500)).all()


def test_mixture_follows_weights_and_each_source_has_its_own_passes(tmp_path):
    weights = [0.7, 0.2, 0.1]
    paths = [
        write_nanogpt_file(tmp_path / f"{i}.bin", np.arange(1001) + 2000 * i) for i in range(3)
    ]
    sampler = Sampler(create_config(*zip(paths, weights, strict=True)))
    starts = sampler.get_samples(range(1200))[:, 0]
    for index, count in enumerate(sampler.count_training_samples()):
        own_starts = starts[starts // 2000 == index]
        assert len(set(own_starts[:count])) == count
    for first_id in (0, 12345, 10**15):
        counts = np.bincount(sampler.get_samples(range(first_id, first_id + 100))[:, 0] // 2000)
        assert np.abs(counts - 100 * np.array(weights)).max() <= 2


def test_large_mixture_is_proportional_and_skips_no_position():
    weights = np.random.default_rng(0).lognormal(size=2419)
    mixture, counts = Mixture(weights.tolist()), np.zeros(len(weights), int)
    for source_index, position in map(mixture.locate_sample, range(30_000)):
        assert position == counts[source_index]
        counts[source_index] += 1
    assert np.abs(counts - 30_000 * weights / weights.sum()).max() <= 8


def test_mixture_does_not_change_between_releases():
    mixture = Mixture([0.7, 0.2, 0.1, 3.0])
    assert [mixture.locate_sample(10**9 + 19 * index) for index in range(4)] == [
        (0, 174999999),
        (1, 50000000),
        (1, 50000001),
        (0, 175000009),
    ]


def test_array_files_are_a_source_unless_another_format_is_beside_them(tmp_path):
    np.save(tmp_path / "train.npy", np.arange(100))
    np.save(tmp_path / "train_shuffle_idx.npy", np.arange(50))
    (shard,) = Sampler(create_config(tmp_path)).sources[0].shards
    assert shard.tokens.tolist() == list(range(100))
    (tmp_path / "corpus.txt").write_text("text " * 100)
    with pytest.raises(DataError, match=r"both train\.npy and corpus\.txt"):
        Sampler(create_config(tmp_path))


def test_default_corpus_is_python_source():
    samples = Sampler(RunConfig()).get_samples(range(256))
    assert b"def " in samples.astype(np.uint8).tobytes()


def test_text_file_gives_same_samples_with_byte_order_mark_and_crlf(tmp_path):
    text = "\n".join(DOCUMENTS * 10)
    (tmp_path / "clean.txt").write_text(text, encoding="utf-8", newline="\n")
    (tmp_path / "windows.txt").write_text(text, encoding="utf-8-sig", newline="\r\n")
    clean, windows = (
        Sampler(create_config(tmp_path / name)).get_samples(range(200))
        for name in ("clean.txt", "windows.txt")
    )
    assert (clean == windows).all()
    assert clean[0].astype(np.uint8).tobytes() in text.encode()


def test_text_uses_the_tokenizer_of_the_checkpoint(tmp_path):
    tokenizer = write_tokenizer(tmp_path / "model")
    text = " ".join(DOCUMENTS * 10)
    (tmp_path / "corpus.txt").write_text(text, encoding="utf-8")
    config = create_config(tmp_path / "corpus.txt", checkpoint=str(tmp_path / "model"))
    check_data(config)
    assert Sampler(config).sources[0].shards[0].tokens.tolist() == [*tokenizer.encode(text).ids, 1]


@pytest.mark.parametrize("name", ["corpus", "corpus.bin", "corpus.idx", "corp*", "."])
def test_megatron_pair_is_found_by_any_of_its_names(tmp_path, name):
    write_megatron_file(tmp_path / "corpus.bin", [range(100)])
    (shard,) = Sampler(create_config(tmp_path / name)).sources[0].shards
    assert shard.tokens.tolist() == list(range(100))


def test_directory_with_evaluation_data_is_refused(tmp_path, token_file):
    write_nanogpt_file(tmp_path / "fineweb_val_000000.bin", range(100))
    with pytest.raises(DataError, match=r"fineweb_val_000000\.bin.*\*train\*"):
        check_data(create_config(tmp_path))


def test_token_beyond_the_vocabulary_is_refused(token_file):
    with pytest.raises(DataError, match=r"train\.bin contains token ID 1000.*size = 1000"):
        Sampler(create_config(token_file, vocabulary_size=1000))


def test_late_token_beyond_the_vocabulary_is_found_by_the_scan_and_never_returned(tmp_path):
    tokens = np.full(100_000, 7)
    tokens[80_000] = 256
    config = create_config(
        write_nanogpt_file(tmp_path / "a.bin", tokens), vocabulary_size=256, validation_fraction=0
    )
    with pytest.raises(DataError, match="token ID 256"):
        check_data(config)
    sampler = Sampler(config)
    with pytest.raises(DataError, match="token ID 256"):
        sampler.get_samples(range(12_500))


@pytest.mark.parametrize("token_count", [0, 8, 17])
def test_short_corpus_is_refused(tmp_path, token_count):
    with pytest.raises(DataError, match=f"too short: its {token_count} tokens"):
        Sampler(create_config(write_nanogpt_file(tmp_path / "a.bin", range(token_count))))


def test_missing_source_is_refused(tmp_path):
    with pytest.raises(DataError, match=r"absent\.bin does not exist"):
        Sampler(create_config(tmp_path / "absent.bin"))


def test_validation_without_held_out_data_is_refused(token_file):
    with pytest.raises(DataError, match="validation_fraction = 0"):
        Sampler(create_config(token_file, validation_fraction=0)).get_validation_samples(1)


def test_bytes_are_not_mixed_with_tokens_of_a_larger_vocabulary(tmp_path, token_file):
    (tmp_path / "a.txt").write_text("text " * 100)
    with pytest.raises(DataError, match=r"tokenizer bytes, but .*train\.bin"):
        check_data(create_config(token_file, tmp_path / "a.txt"))


def test_run_tokenizer_is_unknown_only_for_foreign_token_files(token_file):
    assert find_run_tokenizer(RunConfig()).name == "bytes"
    assert find_run_tokenizer(create_config(token_file)) is None

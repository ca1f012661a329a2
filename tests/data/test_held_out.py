"""No change of the data puts trained text into the held-out loss, in any file format."""

import itertools
import json

import numpy as np
import pytest
from msgspec.structs import replace

from stagewise.data import content_hash, fingerprint, near_duplicates, segments, source_splitter
from stagewise.data.documents import ReadOptions
from stagewise.data.errors import NoHeldOutDataError
from stagewise.data.history import list_trained_mixtures
from stagewise.data.preparation import prepare_token_file
from stagewise.data.sampler import Sampler
from stagewise.data.tokenizer import load_tokenizer
from stagewise.deployment.configuration.config_warnings import find_config_warnings
from stagewise.protocol.records import CheckpointPin, Rollback
from tests.data.corpora import (
    create_config,
    write_megatron_file,
    write_nanogpt_file,
    write_tokenizer,
)
from tests.data.revisions import Run, list_ngrams, read_held_out_part, read_training_pass


def create_documents(seed, count=200, max_length=200):
    generator = np.random.default_rng(seed)
    return [generator.integers(1, 1000, size) for size in generator.integers(10, max_length, count)]


OLD, NEW, OTHER = map(create_documents, range(3))
REWRITES = {
    "appended": lambda documents: [*documents, *NEW],
    "prepended": lambda documents: [*NEW, *documents],
    "reversed": lambda documents: documents[::-1],
    "truncated": lambda documents: documents[: len(documents) * 2 // 3],
    "filtered": lambda documents: documents[::2],
    "extended": lambda documents: [np.append(item, item[:3] + 1) for item in documents],
    "titled": lambda documents: [np.append(item[-3:] + 1, item) for item in documents],
    "joined": lambda documents: [np.concatenate(documents)],
}


def write_corpus(directory, documents, has_boundaries=True):
    path = directory / f"{len(list(directory.iterdir()))}.bin"
    if has_boundaries:
        return write_megatron_file(path, documents)
    return write_nanogpt_file(path, np.concatenate(documents))


@pytest.mark.parametrize("has_boundaries", [True, False])
@pytest.mark.parametrize("name", sorted(REWRITES.keys() - {"joined"}))
def test_rewritten_corpus_keeps_a_clean_held_out_part(tmp_path, name, has_boundaries):
    run = Run()
    for documents in (OLD, REWRITES[name](OLD)):
        sampler = run.train_revision(
            create_config(write_corpus(tmp_path, documents, has_boundaries))
        )
        assert not sampler.list_warnings()
        assert run.count_trained_held_out_ngrams(sampler) == 0


@pytest.mark.parametrize("seed", range(12))
def test_random_revisions_hold_out_no_trained_text(tmp_path, seed):
    generator, run = np.random.default_rng(seed), Run()
    names = sorted(REWRITES)
    for name in generator.choice(names, 4):
        paths = [write_corpus(tmp_path, REWRITES[name](OLD), generator.random() < 0.7)]
        paths += [write_corpus(tmp_path, OTHER)] * generator.integers(2)
        fraction = float(generator.choice([0, 0.001, 0.1, 0.3, 0.3, 0.5, 0.5]))
        config = create_config(*paths, validation_fraction=fraction)
        data = replace(config.data, split_length=int(generator.choice([0, 0, 0, 20])))
        sampler = run.train_revision(replace(config, data=data))
        if sampler.has_held_out_samples:
            assert run.count_trained_held_out_ngrams(sampler) == 0
        else:
            assert not fraction or "no held-out loss" in sampler.list_warnings()[0]


def test_small_held_out_part_of_a_rewritten_file_has_no_trained_text(tmp_path):
    documents, run = np.random.default_rng(0).integers(256, size=(10_000, 200)), Run()
    first, second = (
        create_config(write_corpus(tmp_path, item, False), validation_fraction=1e-4)
        for item in (documents, documents[::-1])
    )
    never_trained = list_ngrams(read_held_out_part(run.start_coordinator(first, 0)))
    run.commit_step()
    held_out = read_held_out_part(run.start_coordinator(second, 1))
    assert list_ngrams(held_out) & list_ngrams(documents) <= never_trained


def test_removed_source_is_remembered(tmp_path):
    run = Run()
    for documents in (OLD, NEW, OTHER, OLD[::-1]):
        sampler = run.train_revision(create_config(write_corpus(tmp_path, documents, False)))
        assert run.count_trained_held_out_ngrams(sampler) == 0


def test_many_small_sources_that_are_merged_and_edited_are_recognized(tmp_path):
    run = Run()
    paths = [write_corpus(tmp_path, OLD[index::20]) for index in range(20)]
    run.train_revision(create_config(*paths))
    sampler = run.train_revision(create_config(write_corpus(tmp_path, REWRITES["titled"](OLD))))
    assert run.count_trained_held_out_ngrams(sampler) == 0


def test_higher_fraction_applies_only_to_new_text(tmp_path):
    run, (old, new) = Run(), (write_corpus(tmp_path, item) for item in (OLD, NEW))
    first = run.train_revision(create_config(old))
    second = run.train_revision(create_config(old, new, validation_fraction=0.5))
    old_count, new_count = second.count_training_samples()
    assert [old_count] == first.count_training_samples() and new_count < 0.7 * old_count
    assert second.count_validation_samples(10**6) > 4 * first.count_validation_samples(10**6)
    assert run.count_trained_held_out_ngrams(second) == 0


def test_subset_that_is_too_small_to_recognize_gets_the_earlier_fraction(tmp_path):
    documents, run = create_documents(0, count=20_000), Run()
    first = run.start_coordinator(create_config(write_corpus(tmp_path, documents)), 0)
    run.commit_step()
    subset = write_corpus(tmp_path, documents[:20])
    sampler = run.start_coordinator(create_config(subset, validation_fraction=0.5), 1)
    max_hash = first.version.summaries[0].passage_hashes[-1]
    assert sampler.version.summaries[0].passage_hashes[15] > max_hash
    trained = list_ngrams(read_training_pass(Sampler(create_config(subset))))
    assert trained.isdisjoint(list_ngrams(read_held_out_part(sampler)))


def test_rollback_restores_the_held_out_part_that_a_revision_trained_on(tmp_path):
    run, path = Run(), write_corpus(tmp_path, OLD)
    expected = read_held_out_part(run.train_revision(create_config(path)))
    run.train_revision(create_config(path, validation_fraction=0))
    sampler = run.train_revision(create_config(path))
    with pytest.raises(NoHeldOutDataError, match=r"trained on with data\.validation_fraction = 0"):
        sampler.get_validation_samples(1)
    run.state.apply(Rollback(2, 0.0))
    assert not run.train_revision(create_config(path)).has_held_out_samples
    run.state.apply(Rollback(1, 0.0))
    assert np.array_equal(read_held_out_part(run.train_revision(create_config(path))), expected)


def test_pinned_step_keeps_the_data_that_a_rollback_discards(tmp_path):
    run, paths = Run(), [write_corpus(tmp_path, documents) for documents in (OTHER, OLD)]
    for path in paths:
        run.train_revision(create_config(path))
    for record in (CheckpointPin(2, True), Rollback(1, 0.0)):
        run.state.apply(record)
    sampler = run.start_coordinator(create_config(paths[1], validation_fraction=0.5), 2)
    assert run.count_trained_held_out_ngrams(sampler) > 0  # The weights of step 1 have not seen it.
    sampler.follow_periods(run.state.plan_data_periods(sampler.version, 2))
    assert run.count_trained_held_out_ngrams(sampler) == 0
    assert len(list_trained_mixtures(run.state.get_data_periods(2), 2)) == 2
    run.state.apply(CheckpointPin(2, False))
    assert run.state.get_data_periods(2) == run.state.data_periods


def test_copies_of_a_document_in_any_source_are_on_one_side(tmp_path):
    paths = write_corpus(tmp_path, [*OLD, *OLD[::-1]]), write_corpus(tmp_path, [*NEW, *OLD[::3]])
    sampler = (run := Run()).train_revision(create_config(*paths))
    assert run.count_trained_held_out_ngrams(sampler) == 0


def test_near_duplicates_are_not_held_out(tmp_path):
    config = create_config(write_corpus(tmp_path, [*OLD, *REWRITES["titled"](OLD)]))
    assert (run := Run()).count_trained_held_out_ngrams(run.train_revision(config)) == 0


def replace_every_nth_token(documents, interval):
    return [np.where(np.arange(len(item)) % interval == 7, 1001, item) for item in documents]


@pytest.mark.parametrize("is_sampled", [False, True])
@pytest.mark.parametrize("is_separate_source", [False, True])
def test_only_the_edited_copies_leave_the_held_out_part(
    tmp_path, monkeypatch, is_separate_source, is_sampled
):
    if is_sampled:
        monkeypatch.setattr(near_duplicates, "MAX_COMPLETE_TOKEN_COUNT", 0)
    copied, unique = np.split(np.random.default_rng(0).integers(1, 1000, (600, 500)), 2)
    edited = replace_every_nth_token(copied, 30)
    corpora = [[*copied, *unique], edited] if is_separate_source else [[*copied, *unique, *edited]]
    paths = [write_corpus(tmp_path, documents) for documents in corpora]
    sampler = Sampler(create_config(*paths, sequence_length=128))
    assert list_ngrams(read_held_out_part(sampler)).isdisjoint(list_ngrams([*copied, *edited]))
    expected = Sampler(create_config(write_corpus(tmp_path, unique), sequence_length=128))
    assert sampler.count_validation_samples(10**6) == expected.count_validation_samples(10**6)


@pytest.mark.parametrize("max_summary_count", [4096, 4])
def test_near_duplicates_in_a_removed_source_are_remembered(
    tmp_path, monkeypatch, max_summary_count
):
    for name in ("PASSAGE_SAMPLE_SIZE", "MIN_SUMMARY_HASH_COUNT"):
        monkeypatch.setattr(fingerprint, name, max_summary_count)
    kept, removed = np.split(np.random.default_rng(0).integers(1, 1000, (4000, 20)), [3500])
    removed[:, 1:] = kept[:500, :-1]
    run, paths = Run(), [write_corpus(tmp_path, documents) for documents in (kept, removed)]
    run.train_revision(create_config(*paths))
    held_out = read_held_out_part(run.train_revision(create_config(paths[0])))
    assert list_ngrams(held_out).isdisjoint(list_ngrams(removed))


def test_deduplicated_source_holds_out_no_segment_that_was_never_checked(tmp_path, monkeypatch):
    for name in ("MIXTURE_TOKEN_COUNT", "MIXTURE_SAMPLE_COUNT"):
        monkeypatch.setattr(source_splitter, name, 100)
    originals = np.random.default_rng(0).integers(1, 1000, (2000, 36))
    copies = np.concatenate([originals[:, :-1], originals[:, -1:] + 1], axis=1)
    (run := Run()).train_revision(create_config(write_corpus(tmp_path, [*originals, *copies])))
    sampler = run.train_revision(create_config(write_corpus(tmp_path, originals)))
    assert not sampler.has_held_out_samples


def test_start_after_an_upgrade_records_the_near_duplicates(tmp_path):
    kept, removed = np.split(np.random.default_rng(0).integers(1, 1000, (4000, 20)), [3500])
    removed[:, 1:] = kept[:500, :-1]
    run, paths = Run(), [write_corpus(tmp_path, documents) for documents in (kept, removed)]
    version = Sampler(config := create_config(*paths)).version
    released = [replace(x, duplicate_keys=(), max_checked_key=None) for x in version.summaries]
    run.record_version(replace(version, summaries=tuple(released)))
    run.commit_step()
    run.start_coordinator(config, 0)
    held_out = read_held_out_part(run.train_revision(create_config(paths[0])))
    assert list_ngrams(held_out).isdisjoint(list_ngrams(removed))


@pytest.mark.parametrize("document_length", [3, 30])
def test_small_source_holds_out_no_document_on_which_another_trains(tmp_path, document_length):
    documents = np.random.default_rng(0).integers(1, 1000, (5000, document_length))
    paths = write_corpus(tmp_path, documents), write_corpus(tmp_path, documents[:12])
    sampler = Sampler(create_config(*paths, validation_fraction=0.01))
    (warning,) = sampler.list_warnings()
    assert f"omits {paths[1]}, because the training data has copies" in warning


def test_new_source_holds_out_no_document_on_which_a_lower_fraction_trains(tmp_path):
    run, old = Run(), write_corpus(tmp_path, OLD)
    run.train_revision(create_config(old))
    new = write_corpus(tmp_path, [*create_documents(5, count=2000), *OLD[:40]])
    sampler = run.train_revision(create_config(old, new, validation_fraction=0.5))
    assert not sampler.list_warnings()
    assert list_ngrams(read_held_out_part(sampler)).isdisjoint(run.trained_ngrams)


@pytest.mark.parametrize("first_fraction", [0, 0.05])
def test_shuffled_short_documents_keep_the_earlier_fraction(tmp_path, first_fraction):
    generator, run = np.random.default_rng(0), Run()
    documents = generator.integers(1, 1000, (3000, 12))
    path = write_corpus(tmp_path, documents)
    run.train_revision(create_config(path, validation_fraction=first_fraction))
    path = write_corpus(tmp_path, generator.permutation(documents))
    earlier_ngrams = run.trained_ngrams & list_ngrams(documents)
    sampler = run.train_revision(create_config(path, validation_fraction=0.3))
    assert sampler.has_held_out_samples == bool(first_fraction)
    assert not first_fraction or earlier_ngrams.isdisjoint(list_ngrams(read_held_out_part(sampler)))


def write_text_corpus(directory, seed, added_words=()):
    """Every document begins with `<a>`. Equal seeds give the same text."""
    directory.mkdir()
    tokenizer = write_tokenizer(directory)
    tokenizer.add_tokens(list(added_words))
    tokenizer.save(str(directory / "tokenizer.json"))
    words = ["".join(item) for item in itertools.product("qwxz", repeat=4)]
    documents = np.random.default_rng(seed).choice(words, (400, 40))
    rows = (json.dumps({"text": "<a> " + " ".join(item)}) for item in documents)
    (text_file := directory / "text.jsonl").write_text("\n".join(rows))
    path = directory / "text.bin"
    prepare_token_file([text_file], ReadOptions(), load_tokenizer(str(directory)), path)
    return create_config(path, sequence_length=64)


@pytest.mark.parametrize("is_reversed", [False, True])
def test_text_with_other_added_words_has_no_held_out_loss(tmp_path, is_reversed):
    word_lists = [(), (" qq", " ww", " xx", " zz", " qw", " wq", " xz", " zx")]
    run = Run(64)
    for index, words in enumerate(word_lists[::-1] if is_reversed else word_lists):
        sampler = run.train_revision(write_text_corpus(tmp_path / str(index), 0, words))
    assert not sampler.has_held_out_samples
    assert "earlier" in sampler.list_warnings()[0]


@pytest.mark.parametrize("seed", [0, 1], ids=["same_text", "other_text"])
def test_text_with_a_rare_added_word_is_still_compared(tmp_path, seed):
    (run := Run(64)).train_revision(write_text_corpus(tmp_path / "first", 0))
    sampler = run.train_revision(write_text_corpus(tmp_path / "second", seed, ["<a>"]))
    assert sampler.has_held_out_samples == bool(seed)


@pytest.mark.parametrize("has_duplicates", [False, True])
def test_init_warns_of_near_duplicates(tmp_path, has_duplicates):
    documents = [*OLD, *REWRITES["titled"](OLD if has_duplicates else NEW)]
    config = create_config(write_corpus(tmp_path, documents), sequence_length=64)
    warnings = " ".join(find_config_warnings(config, Sampler(config)))
    assert ("has near-duplicates" in warnings) == has_duplicates


@pytest.mark.parametrize("sample_count", [32, 50])
@pytest.mark.parametrize("is_reversed", [False, True])
def test_few_held_out_samples_follow_the_weights_in_any_order(tmp_path, is_reversed, sample_count):
    small = [(write_corpus(tmp_path, create_documents(seed, 20)), 2) for seed in range(15)]
    large = write_corpus(tmp_path, [document + 1000 for document in OLD]), 70
    sampler = Sampler(create_config(*[*small, large][:: -1 if is_reversed else 1]))
    large_count = (sampler.get_validation_samples(sample_count)[:, 0] > 1000).sum()
    assert large_count == pytest.approx(0.7 * sample_count, abs=1)


def test_documents_with_a_common_prefix_are_split_independently(tmp_path):
    rows = (json.dumps({"text": "You are helpful. " * 80 + str(index)}) for index in range(1000))
    (path := tmp_path / "a.jsonl").write_text("\n".join(rows))
    sampler = Sampler(create_config(path, sequence_length=512))
    held_out_fraction = sampler.count_validation_samples(10**6) * 512 / sampler.version.token_count
    assert held_out_fraction == pytest.approx(0.1, abs=0.03)


def test_corpus_of_one_repeated_document_trains_without_a_held_out_loss(tmp_path):
    sampler = Sampler(create_config(write_corpus(tmp_path, [np.arange(20)] * 50)))
    assert sampler.count_training_samples() == [999 // 8]
    assert "too little distinct text" in sampler.list_warnings()[0]


@pytest.mark.parametrize("max_length", [30, 3000], ids=["whole_documents", "segments"])
@pytest.mark.parametrize("fraction", [0.02, 0.5])
def test_both_parts_have_their_share_of_the_tokens(tmp_path, fraction, max_length):
    documents = create_documents(0, 600_000 // max_length, max_length)
    config = create_config(write_corpus(tmp_path, documents), validation_fraction=fraction)
    sampler = Sampler(config)
    window_count = sampler.version.token_count / 8
    held_out_fraction = sampler.count_validation_samples(10**6) / window_count
    assert 0.6 * fraction < held_out_fraction < 1.2 * fraction
    assert 1 - sampler.count_training_samples()[0] / window_count < 1.5 * fraction


@pytest.mark.parametrize("has_boundaries", [True, False])
def test_segments_cover_a_file_at_any_chunk_size(tmp_path, monkeypatch, has_boundaries):
    documents = [*OLD, np.tile([5, 6, 7], 300), np.arange(0), np.arange(1), *NEW]
    path = write_corpus(tmp_path, documents, has_boundaries)
    shards = Sampler(create_config(path)).sources[0].shards
    expected = segments.scan_shards(shards, 9, segments.compute_key_limit(1))
    starts, stops = expected.segments["start"], expected.segments["stop"]
    assert [*starts, len(shards[0].tokens)] == [0, *stops]
    assert 0 < min(stops - starts) <= max(stops - starts) <= 36
    for token_count in (1, 151, 1000):
        monkeypatch.setattr(segments, "CHUNK_TOKEN_COUNT", token_count)
        actual = segments.scan_shards(shards, 9, segments.compute_key_limit(1))
        assert np.array_equal(actual.segments, expected.segments)
        assert np.array_equal(actual.passage_hashes, expected.passage_hashes)


def test_cached_scan_equals_the_computed_one(tmp_path, monkeypatch):
    config = create_config(write_corpus(tmp_path, OLD), validation_fraction=0.5)
    expected = Sampler(config).version
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr(content_hash, "MIN_CACHED_AGE_SECONDS", -1)
    monkeypatch.setattr(content_hash, "MIN_CACHED_BYTES", 0)
    assert expected == Sampler(config).version
    monkeypatch.setattr(segments, "_select_cuts", None)
    assert expected == Sampler(config).version


def test_fingerprint_covers_the_document_boundaries(tmp_path):
    paths = write_corpus(tmp_path, OLD), write_corpus(tmp_path, REWRITES["joined"](OLD))
    first, second = (Sampler(create_config(path)).version for path in paths)
    assert not first.is_same_data(second)


def test_split_does_not_change_between_releases(tmp_path):
    documents = np.split(np.arange(5000), [20, 50, 2000])
    sampler = Sampler(create_config(write_corpus(tmp_path, documents)))
    (summary,) = sampler.version.summaries
    assert (summary.passage_hashes[0], summary.held_out_keys[0]) == (
        138765354488133,
        154578471775518709,
    )
    assert sampler.get_samples(range(3))[:, 0].tolist() == [4359, 4629, 3232]
    assert sampler.version.fingerprint.startswith("19620543f61cd3c1")

"""Files as users store them are read whole and rightly, or refused with the cause."""

import bz2
import contextlib
import itertools
import json
import lzma
import os
import random
import shutil

import numpy as np
import pytest
import tokenizers
from msgspec.structs import replace

from stagewise.data import content_hash
from stagewise.data.checks import check_data
from stagewise.data.documents import Fragment
from stagewise.data.errors import DataError
from stagewise.data.sampler import Sampler
from stagewise.data.tokenizer import load_tokenizer
from stagewise.data.version import check_data_version
from stagewise.deployment.run_file import load_config
from stagewise.protocol.records import DataVersion
from tests.cluster import invoke_command
from tests.data.corpora import create_config, write_nanogpt_file, write_tokenizer

LINE = b'{"text": "a document"}\n'
DOCUMENT = b"a document\0"


def prepare_tokens(path, *options, expected_status=0):
    output = path.parent / "output" / f"{path.name}.bin"
    text = invoke_command(
        "prepare-data", path, "-o", output, *options, expected_status=expected_status
    )
    return text if expected_status else output


def read_source(path):
    config = load_config(overrides=[f"data.sources={json.dumps(str(path))}"])
    return Sampler(config).sources[0].shards[0]


def test_streams_after_xz_padding_are_read(tmp_path):
    (path := tmp_path / "a.jsonl.xz").write_bytes((lzma.compress(LINE * 9000) + bytes(20000)) * 3)
    assert prepare_tokens(path).read_bytes() == DOCUMENT * 27000


@pytest.mark.parametrize(("suffix", "module"), [("bz2", bz2), ("xz", lzma)])
def test_damage_anywhere_in_a_later_stream_loses_no_document_silently(tmp_path, suffix, module):
    stream = module.compress(LINE * 50)
    for index in range(len(stream) - 1):
        damaged = stream[:index] + bytes([stream[index] ^ 0xFF]) + stream[index + 1 :]
        (path := tmp_path / f"a.jsonl.{suffix}").write_bytes(stream + damaged + stream)
        try:
            assert read_source(path).tokens.tobytes() == DOCUMENT * 150
        except DataError as error:
            assert str(path) in str(error)


@pytest.mark.parametrize("name", ["a.jsonlines", "a.jsonl.00", "a.jsonl-00000-of-00002"])
def test_other_names_of_json_lines(tmp_path, name):
    (tmp_path / name).write_bytes(LINE)
    assert prepare_tokens(tmp_path / name).read_bytes() == DOCUMENT


@pytest.mark.parametrize(
    ("name", "content", "cause"), [("xaa", LINE, "JSON object"), ("a.txt.gz", b"", "0 bytes")]
)
def test_ambiguous_or_empty_file_is_refused(tmp_path, name, content, cause):
    (tmp_path / name).write_bytes(content)
    assert cause in prepare_tokens(tmp_path / name, expected_status=1)


def test_rows_lose_carriage_returns_and_byte_order_marks(tmp_path):
    (path := tmp_path / "a.jsonl").write_text(json.dumps({"text": "\ufeffa\r\nb\rc"}))
    assert prepare_tokens(path).read_bytes() == b"a\nb\nc\0"


@pytest.mark.parametrize(("link", "target"), [("a.jsonl", "0123abcd"), ("latest", "a.jsonl")])
def test_symbolic_link_keeps_the_format(tmp_path, link, target):
    (tmp_path / target).write_bytes(LINE * 50)
    (tmp_path / link).symlink_to(target)
    assert read_source(tmp_path / link).tokens.tobytes() == DOCUMENT * 50


@pytest.mark.parametrize("are_companions_beside_link", [True, False])
def test_linked_token_file_keeps_its_companions(tmp_path, are_companions_beside_link):
    (tmp_path / "a.jsonl").write_bytes(LINE * 50)
    link = token_file = prepare_tokens(tmp_path / "a.jsonl")
    if are_companions_beside_link:
        link.symlink_to(token_file.rename(tmp_path / "0123abcd"))
    else:
        (link := tmp_path / "train.bin").symlink_to(token_file)
    assert read_source(link).metadata.document_count == 50


def test_broken_link_in_a_directory_is_refused(tmp_path):
    (tmp_path / "a.jsonl").write_bytes(LINE * 50)
    (tmp_path / "b.jsonl").symlink_to("missing")
    with pytest.raises(DataError, match="broken symbolic link"):
        read_source(tmp_path)


def test_pattern_below_a_directory_with_brackets(tmp_path):
    (directory := tmp_path / "project [v2]").mkdir()
    (directory / "a.jsonl").write_bytes(LINE * 50)
    assert read_source(directory / "*.jsonl").metadata.document_count == 50


@pytest.mark.parametrize(
    ("names", "cause"),
    [
        (("train/0.npy", "validation/0.npy"), "evaluation"),
        (("train.npy", "eval.npy"), "evaluation"),
        (("train.jsonl", "test.jsonl"), "evaluation"),
        (("wiki.train.txt", "wiki.valid.txt"), "evaluation"),
        (("books.bin", "web.jsonl"), "both"),
        (("books.bin", "books.jsonl", "README.txt"), None),
        (("emma.txt", "the turing test.txt"), None),
    ],
)
def test_directory_with_other_data(tmp_path, names, cause):
    for path in (tmp_path / name for name in names):
        path.parent.mkdir(exist_ok=True)
        if path.suffix == ".npy":
            np.save(path, np.arange(100))
        elif path.suffix == ".bin":
            write_nanogpt_file(path, range(100))
        else:
            path.write_bytes(LINE * 50)
    if cause is None:
        assert check_data(create_config(tmp_path)).version.token_count
    else:
        with pytest.raises(DataError, match=cause):
            check_data(create_config(tmp_path))


def split_text_directory(tmp_path, fraction):
    """Return the corpus, and the positions that training samples and held-out samples cover."""
    for index in range(300):
        (tmp_path / f"{index:03}.txt").write_text(random.Random(index).randbytes(40).hex())
    sampler = check_data(create_config(tmp_path, validation_fraction=fraction, sequence_length=16))
    corpus, positions = sampler.sources[0].shards[0].tokens.tobytes(), []
    for samples in (sampler.get_samples(range(1600)), sampler.get_validation_samples(1600)):
        starts = {corpus.index(sample.astype(np.uint8).tobytes()) for sample in samples}
        positions.append({start + offset for start in starts for offset in range(17)})
    return corpus, *positions


@pytest.mark.parametrize("fraction", [0.01, 0.1, 0.5])
def test_text_directory_is_split_into_disjoint_windows_of_consecutive_tokens(tmp_path, fraction):
    corpus, training, held_out = split_text_directory(tmp_path, fraction)
    assert training.isdisjoint(held_out)
    assert len(training) > len(corpus) - 2 * len(held_out) - 16
    expected_count = fraction * 300 * (81 // 17)
    assert len(held_out) / 17 == pytest.approx(expected_count, abs=2 * expected_count**0.5)
    end_token_count = sum(corpus[position] == 0 for position in training)
    assert end_token_count / 300 > 0.9 * len(training) / len(corpus)
    assert end_token_count == pytest.approx(300 * (1 - fraction), rel=0.1)


@pytest.mark.parametrize("fraction", [0.01, 0.1, 0.5])
def test_split_of_text_omits_only_a_partial_window_after_each_held_out_one(tmp_path, fraction):
    corpus, training, held_out = split_text_directory(tmp_path, fraction)
    for previous, position in itertools.pairwise([-1, *sorted(training | held_out), len(corpus)]):
        max_unused_count = 16 if previous == -1 or previous in held_out else 0
        assert position - previous - 1 <= max_unused_count


def test_split_of_text_holds_out_end_tokens(tmp_path):
    corpus, _, held_out = split_text_directory(tmp_path, 0.1)
    assert any(corpus[position] == 0 for position in held_out)


def test_text_directory_holds_out_a_part_of_each_file(tmp_path):
    (tmp_path / "a.txt").write_text("a" * 900 + "A" * 99)
    (tmp_path / "z.txt").write_text("z" * 900 + "Z" * 99)
    config = create_config(tmp_path)
    sampler = Sampler(config)
    held_out = sampler.get_validation_samples(220).astype(np.uint8).tobytes().lower()
    assert held_out.count(b"a") == pytest.approx(held_out.count(b"z"), rel=0.2)
    stored = Sampler(replace(config, data=replace(config.data, reader_version=1)))
    assert set(stored.get_validation_samples(50).flat) == set(b"zZ")
    assert stored.version.fingerprint != sampler.version.fingerprint


def test_added_token_cannot_have_two_meanings(tmp_path):
    files = []
    for name in ("user", "system"):
        tokenizer = write_tokenizer(tmp_path / name)
        tokenizer.add_tokens([f"<{name}>"])
        tokenizer.save(str(tmp_path / name / "tokenizer.json"))
        (path := tmp_path / f"{name}.txt").write_text(f"<{name}> text" * 50)
        files.append(prepare_tokens(path, "--tokenizer", tmp_path / name))
    with pytest.raises(DataError, match=r"'<user>' in .* but '<system>'"):
        check_data(create_config(*files))


def test_unigram_tokenizer_encodes_a_special_string_as_text(tmp_path):
    pieces = [("<unk>", 0.0), ("</s>", 0.0), *((letter, -5.0) for letter in "a</s>")]
    tokenizer = tokenizers.Tokenizer(tokenizers.models.Unigram(pieces, 0))
    tokenizer.add_special_tokens(["<unk>", "</s>"])
    tokenizer.add_tokens(["<extra>"])
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    fragments = [Fragment("a</s><extra>", True, True)]
    for is_parsed, expected in [(False, [2, 3, 4, 5, 6, 7, 1]), (True, [2, 1, 7, 1])]:
        loaded = load_tokenizer(str(tmp_path), "</s>", is_parsed)
        assert loaded.encode_fragments(fragments).tokens.tolist() == expected


def test_touched_token_file_is_still_read(tmp_path):
    sampler = Sampler(create_config(path := write_nanogpt_file(tmp_path / "a.bin", range(100))))
    expected = sampler.get_samples([0])
    os.utime(path, (1, 1))
    assert np.array_equal(sampler.get_samples([0]), expected)


def test_edit_of_one_token_of_a_large_file_is_refused(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr(content_hash, "MIN_CACHED_AGE_SECONDS", -1)
    path = write_nanogpt_file(tmp_path / "a.bin", np.arange(1 << 22) % 1000)
    recorded, status = Sampler(create_config(path)).version, path.stat()
    with path.open("rb+") as file:
        file.seek(2 * 5001)
        file.write(b"\7\0")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    edited = Sampler(create_config(path)).version
    with pytest.raises(DataError, match="differs from the run's"):
        check_data_version(recorded, edited)
    check_data_version(DataVersion(0, recorded.fingerprint, recorded.token_count), edited)


def test_token_file_does_not_hide_the_directory_of_its_name(tmp_path):
    (tmp_path / "corpus").mkdir()
    (tmp_path / "corpus/a.jsonl").write_bytes(LINE * 50)
    write_nanogpt_file(tmp_path / "corpus.bin", range(200))
    assert read_source(tmp_path / "corpus").tokens.tobytes() == DOCUMENT * 50


def test_companion_file_is_not_replaced_without_overwrite(tmp_path):
    (tmp_path / "a.jsonl").write_bytes(LINE)
    prepare_tokens(tmp_path / "a.jsonl").unlink()
    assert "--overwrite" in prepare_tokens(tmp_path / "a.jsonl", expected_status=1)


def test_explicit_byte_order_keeps_no_mark(tmp_path):
    (path := tmp_path / "a.txt").write_text("\ufefftext", "utf-16-le")
    assert prepare_tokens(path, "--encoding=utf-16-le").read_bytes() == b"text\0"


def test_stored_run_selects_and_refuses_the_same_files_as_before(tmp_path):
    def open_source(path):
        config = create_config(path)
        return Sampler(replace(config, data=replace(config.data, reader_version=1)))

    (directory := tmp_path / "web").mkdir()
    for name in ("a.jsonl", "a.jsonl.1"):
        (directory / name).write_bytes(LINE * 50)
    assert open_source(directory).version.token_count == len(DOCUMENT * 50)
    write_nanogpt_file(directory / "val.bin", range(100))
    with pytest.raises(DataError, match="evaluation data"):
        open_source(directory)
    write_nanogpt_file(tmp_path / "web.bin", range(200))
    assert open_source(directory).version.token_count == 200


def test_revision_neither_holds_out_trained_tokens_nor_changes_to_bytes(tmp_path):
    tokens = write_nanogpt_file(tmp_path / "a.bin", range(1000))
    (text := tmp_path / "b.txt").write_bytes(LINE * 50)
    recorded = Sampler(create_config(tokens)).version
    for config, cause in [
        (create_config(tokens, validation_fraction=0.5), "cannot rise"),
        (create_config(text), "another tokenizer"),
    ]:
        with pytest.raises(DataError, match=cause):
            check_data_version(recorded, replace(Sampler(config).version, revision=1))


@pytest.mark.parametrize("pattern", ["*", "*.jsonl"])
def test_pattern_omits_no_matched_directory_silently(tmp_path, pattern):
    (tmp_path / "b.jsonl").mkdir()
    for name in ("a.jsonl", "b.jsonl/part-0.jsonl"):
        (tmp_path / name).write_bytes(LINE * 50)
    assert "part-0.jsonl" in prepare_tokens(tmp_path / pattern, expected_status=1)
    with pytest.raises(DataError, match="part-0"):
        check_data(create_config(tmp_path / pattern))
    sampler = check_data(create_config(tmp_path / "**" / pattern))
    assert sampler.version.token_count == 100 * len(DOCUMENT)


def test_pattern_omits_no_unreadable_directory_silently(tmp_path, monkeypatch):
    for name in ("a", "b"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "c.jsonl").write_bytes(LINE * 50)
    (tmp_path / "b/c.jsonl").unlink()  # With the next line, `chmod 0` for the superuser too.
    monkeypatch.setattr(os, "access", lambda path, mode: path != tmp_path / "b")
    with pytest.raises(DataError, match="cannot read"):
        check_data(create_config(tmp_path / "*/*.jsonl"))
    check_data(create_config(tmp_path / "a*/*.jsonl"))


def test_link_to_a_sibling_directory_duplicates_no_file(tmp_path):
    (tmp_path / "v2").mkdir()
    (tmp_path / "v2/a.jsonl").write_bytes(LINE * 50)
    (tmp_path / "latest").symlink_to("v2")
    with pytest.raises(DataError, match="twice"):
        check_data(create_config(tmp_path))


def test_short_token_files_are_not_half_held_out_silently(tmp_path):
    np.save(tmp_path / "long.npy", np.arange(1000))
    for index in range(100):
        np.save(tmp_path / f"{index}.npy", np.arange(18))
    config = create_config(tmp_path)
    sampler = check_data(config)
    held_out_count = sampler.count_validation_samples(1000) * config.model.sequence_length
    assert 0 < held_out_count < 2 * config.data.validation_fraction * sampler.version.token_count


def test_short_token_files_are_not_omitted_silently(tmp_path):
    np.save(tmp_path / "long.npy", np.arange(1000))
    check_data(create_config(tmp_path))
    for index in range(100):
        np.save(tmp_path / f"{index}.npy", np.arange(7))
    with pytest.raises(DataError, match="Concatenate"):
        check_data(create_config(tmp_path))


def write_documents(directory, indices, length):
    for index in indices:
        (directory / f"{index:03}.txt").write_text(random.Random(index).randbytes(length).hex())


@pytest.mark.parametrize("length", [10, 40, 2000])
def test_added_text_files_move_no_trained_token_into_the_held_out_part(tmp_path, length):
    write_documents(tmp_path, range(1, 200, 2), length)
    config = create_config(tmp_path, sequence_length=16)
    trained = Sampler(config).get_samples(range(15 * length)).astype(np.uint8).tobytes()
    write_documents(tmp_path, range(0, 50, 2), length)
    held_out = Sampler(config).get_validation_samples(100).astype(np.uint8)
    parts = [max(sample.tobytes().split(b"\0"), key=len)[:8] for sample in held_out]
    assert not [part for part in parts if part in trained]


@pytest.mark.parametrize("is_text", [False, True])
def test_added_file_does_not_allow_a_larger_validation_fraction(tmp_path, is_text):
    def write_file(index):
        if is_text:
            write_documents(tmp_path, [index], 500)
        else:
            write_nanogpt_file(tmp_path / f"{index:03}.bin", range(index, 2000, 2))

    def revise_data():
        version = Sampler(create_config(tmp_path, validation_fraction=0.5)).version
        check_data_version(recorded, replace(version, revision=1))

    write_file(1)
    recorded = Sampler(create_config(tmp_path)).version
    write_file(0)
    with pytest.raises(DataError, match="cannot rise"):
        revise_data()
    next(tmp_path.glob("001.*")).unlink()
    revise_data()


def read_stored_source(path):
    config = create_config(path)
    return Sampler(replace(config, data=replace(config.data, reader_version=1))).sources[0].shards


@pytest.mark.parametrize("name", ["web.jsonl.00", "wiki_00", "web.jsonlines"])
def test_stored_run_keeps_reading_an_unknown_suffix_as_text(tmp_path, name):
    (tmp_path / name).write_bytes(LINE * 50)
    (tmp_path / "broken").symlink_to("absent")
    [shard] = read_stored_source(tmp_path / "*")
    assert shard.tokens.tobytes() == LINE * 50 + b"\0"


def test_stored_run_keeps_the_fingerprint_of_linked_token_files(tmp_path):
    write_tokenizer(tmp_path / "tokenizer")
    (tmp_path / "a.jsonl").write_bytes(LINE * 50)
    file = prepare_tokens(tmp_path / "a.jsonl", "--tokenizer", tmp_path / "tokenizer")
    (tmp_path / "link.bin").symlink_to(file)
    [shard] = read_stored_source(tmp_path / "link.bin")
    assert (shard.tokens.tobytes(), shard.metadata) == (file.read_bytes(), None)


def test_second_name_of_a_token_file_does_not_repeat_it(tmp_path):
    write_nanogpt_file(tmp_path / "web.bin", range(1000))
    (tmp_path / "latest").symlink_to("web.bin")
    assert len(read_stored_source(tmp_path)) == 1
    assert check_data(create_config(tmp_path)).version.token_count == 1000


def test_cached_tokenizer_is_exported_without_the_hub(tmp_path, monkeypatch):
    repository, commit = tmp_path / "models--example--model", "a" * 40
    for name in ("refs", "snapshots"):
        (repository / name).mkdir(parents=True)
    (repository / "refs/main").write_text(commit)
    write_tokenizer(repository / "snapshots" / commit)
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_CACHE", str(tmp_path))
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_OFFLINE", True)
    files = load_tokenizer("example/model").get_files()
    assert files.keys() == {"tokenizer.json", "tokenizer_config.json"}


@pytest.mark.parametrize("length", [40, 2000])
def test_second_text_file_moves_no_trained_token_into_the_held_out_part(tmp_path, length):
    write_documents(tmp_path, [1], length)
    config = create_config(tmp_path, sequence_length=16)
    trained = Sampler(config).get_samples(range(length)).astype(np.uint8).tobytes()
    write_documents(tmp_path, [0], 2000)
    held_out = Sampler(config).get_validation_samples(100).astype(np.uint8)
    assert not [sample for sample in held_out if sample[:8].tobytes() in trained]


def test_many_short_documents_do_not_allow_a_larger_validation_fraction(tmp_path):
    write_documents(tmp_path, range(2), 50_000)
    recorded = Sampler(create_config(tmp_path)).version
    (tmp_path / "a.jsonl").write_text("".join(f'{{"text": "{row}"}}\n' for row in range(5000)))
    version = Sampler(create_config(tmp_path, validation_fraction=0.5)).version
    with pytest.raises(DataError, match="cannot rise"):
        check_data_version(recorded, replace(version, revision=1))


def test_tokenizer_without_an_unknown_token_prepares_the_text_that_it_covers(tmp_path):
    model = tokenizers.models.Unigram([("</s>", 0.0), ("a", -1.0), ("b", -1.0)])
    tokenizers.Tokenizer(model).save(str(tmp_path / "tokenizer.json"))
    (tmp_path / "a.txt").write_text("abba")
    file = prepare_tokens(tmp_path / "a.txt", "--tokenizer", tmp_path, "--end-token", "</s>")
    assert np.fromfile(file, "<u2").tolist() == [1, 2, 2, 1, 0]


def test_revision_cannot_split_the_same_tokens_differently(tmp_path):
    write_documents(tmp_path, [0], 2000)
    config = create_config(text := tmp_path / "000.txt")
    stored_config = replace(config, data=replace(config.data, reader_version=1))
    for old, new in [(config, create_config(prepare_tokens(text))), (stored_config, config)]:
        with pytest.raises(DataError, match="another held-out part"):
            check_data_version(Sampler(old).version, replace(Sampler(new).version, revision=1))


def count_trained_held_out_samples(old_config, new_config):
    trained = Sampler(old_config).get_samples(range(1000)).astype(np.uint8).tobytes()
    held_out = Sampler(new_config).get_validation_samples(60).astype(np.uint8)
    return sum(
        sample[:8].tobytes() in trained or sample[8:].tobytes() in trained for sample in held_out
    )


def test_lower_validation_fraction_holds_out_no_trained_text(tmp_path):
    write_documents(tmp_path, range(2), 1000)
    configs = [
        create_config(tmp_path, validation_fraction=fraction, sequence_length=16)
        for fraction in (0.1, 0.0001)
    ]
    assert not count_trained_held_out_samples(*configs)


def test_prepared_copy_of_grown_text_holds_out_no_trained_text(tmp_path):
    (directory := tmp_path / "text").mkdir()
    write_documents(directory, [1], 1000)
    shutil.copytree(directory, grown := tmp_path / "grown")
    write_documents(grown, [0], 1000)
    old, new = (
        create_config(path, sequence_length=16) for path in (directory, prepare_tokens(grown))
    )
    with contextlib.suppress(DataError):
        check_data_version(Sampler(old).version, replace(Sampler(new).version, revision=1))
        assert not count_trained_held_out_samples(old, new)


AT_THE_OLD_END = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="The last window moves."
)


@pytest.mark.parametrize(
    "old_length", [4000, *(pytest.param(length, marks=AT_THE_OLD_END) for length in (4126, 4141))]
)
def test_appended_text_moves_no_trained_token_into_the_held_out_part(tmp_path, old_length):
    text = random.Random(0).randbytes(4000).hex()
    for name, length in [("a.txt", old_length), ("b.txt", 6000)]:
        (tmp_path / name).write_text(text[:length])
    configs = (create_config(tmp_path / name, sequence_length=16) for name in ("a.txt", "b.txt"))
    assert not count_trained_held_out_samples(*configs)


def test_stored_run_keeps_an_empty_gzip_file_and_a_second_byte_order_mark(tmp_path):
    (tmp_path / "a.txt.gz").touch()
    (tmp_path / "b.txt").write_bytes(2 * "\ufeff".encode() + LINE * 50)
    [shard] = read_stored_source(tmp_path)
    assert shard.tokens.tobytes() == "\ufeff".encode() + LINE * 50 + b"\0"


def test_stored_run_keeps_brackets_as_a_pattern(tmp_path):
    for name, content in (("part1", LINE), ("part[1]", DOCUMENT[:-1])):
        (tmp_path / name).mkdir()
        (tmp_path / name / "a.txt").write_bytes(content * 50)
    [shard] = read_stored_source(tmp_path / "part[1]/*.txt")
    assert shard.tokens.tobytes() == LINE * 50 + b"\0"

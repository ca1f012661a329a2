"""Files as users store them are read whole and rightly, or refused with the cause."""

import bz2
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
from stagewise.deployment.configuration.run_file import load_config
from stagewise.protocol.data_records import DataVersion
from tests.cluster import invoke_command
from tests.data.corpora import create_config, write_nanogpt_file, write_tokenizer
from tests.data.revisions import Run, read_held_out_part, read_training_pass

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
    ("name", "content", "cause"),
    [
        ("xaa", LINE, "JSON object"),
        ("xab", b"\r\n" + LINE, "JSON object"),
        ("a.jsonl.txt", LINE, "JSON object"),
        ("a.txt.gz", b"", "0 bytes"),
    ],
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


@pytest.mark.parametrize("fraction", [0.01, 0.1, 0.5])
def test_both_parts_of_a_text_directory_have_their_end_tokens(tmp_path, fraction):
    write_documents(tmp_path, range(1000), 25)
    sampler = check_data(create_config(tmp_path, validation_fraction=fraction, sequence_length=16))
    parts = read_training_pass(sampler), read_held_out_part(sampler)
    assert sum(map(len, parts)) >= 51_000 // 16 - 1
    assert len(parts[1]) * 16 / 51 == pytest.approx(
        1000 * fraction, abs=2 * (1000 * fraction) ** 0.5
    )
    for samples in parts:
        assert (samples[:, 1:] == 0).sum() == pytest.approx(len(samples) * 16 / 51, abs=1)


def test_text_directory_holds_out_a_part_of_each_file(tmp_path):
    for name, letters in (("a.txt", "abcd"), ("z.txt", "wxyz")):
        (tmp_path / name).write_text("".join(random.Random(0).choices(letters, k=50_000)))
    held_out = read_held_out_part(Sampler(create_config(tmp_path))).astype(np.uint8).tobytes()
    assert held_out.count(b"a") == pytest.approx(held_out.count(b"z"), rel=0.2)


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
    check_data_version(
        DataVersion(0, recorded.released_fingerprints[0], recorded.token_count), edited
    )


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


def test_revision_cannot_change_to_bytes(tmp_path):
    tokens = write_nanogpt_file(tmp_path / "a.bin", range(1000))
    (text := tmp_path / "b.txt").write_bytes(LINE * 50)
    recorded = Sampler(create_config(tokens)).version
    with pytest.raises(DataError, match="another tokenizer"):
        check_data_version(recorded, replace(Sampler(create_config(text)).version, revision=1))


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


def test_second_name_of_a_token_file_does_not_repeat_it(tmp_path):
    write_nanogpt_file(tmp_path / "web.bin", range(1000))
    (tmp_path / "latest").symlink_to("web.bin")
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


def test_tokenizer_without_an_unknown_token_prepares_the_text_that_it_covers(tmp_path):
    model = tokenizers.models.Unigram([("</s>", 0.0), ("a", -1.0), ("b", -1.0)])
    tokenizers.Tokenizer(model).save(str(tmp_path / "tokenizer.json"))
    (tmp_path / "a.txt").write_text("abba")
    file = prepare_tokens(tmp_path / "a.txt", "--tokenizer", tmp_path, "--end-token", "</s>")
    assert np.fromfile(file, "<u2").tolist() == [1, 2, 2, 1, 0]


def count_trained_held_out_samples(old_config, new_config):
    run = Run()
    trained = run.train_revision(old_config).get_samples(range(1000)).astype(np.uint8).tobytes()
    held_out = run.train_revision(new_config).get_validation_samples(60).astype(np.uint8)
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
    assert not count_trained_held_out_samples(old, new)


@pytest.mark.parametrize("old_length", [4000, 4126, 4141])
def test_appended_text_moves_no_trained_token_into_the_held_out_part(tmp_path, old_length):
    text = random.Random(0).randbytes(4000).hex()
    for name, length in [("a.txt", old_length), ("b.txt", 6000)]:
        (tmp_path / name).write_text(text[:length])
    configs = (create_config(tmp_path / name, sequence_length=16) for name in ("a.txt", "b.txt"))
    assert not count_trained_held_out_samples(*configs)

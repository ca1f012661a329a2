"""The samples of conversations, and the index that masked samples read."""

import collections
import json
import os
import random
import shutil
import tracemalloc

import numpy as np
import pytest
from msgspec.structs import replace

from stagewise.data import content_hash, reply_labels
from stagewise.data.checks import check_data
from stagewise.data.conversation_lengths import LengthLimit
from stagewise.data.documents import ReadOptions
from stagewise.data.errors import DataError, NoHeldOutDataError
from stagewise.data.positional_split import split_by_position
from stagewise.data.preparation import prepare_token_file
from stagewise.data.sampler import Sampler
from stagewise.data.token_files import (
    MEGATRON_HEADER,
    open_index,
    open_token_file,
    write_megatron_index,
)
from stagewise.data.tokenizer import load_tokenizer
from stagewise.model.labels import UNCOUNTED_FLAG, get_token_ids, mark_counted
from stagewise.protocol.data_records import Split
from tests.data.corpora import (
    create_config,
    write_chat_tokenizer,
    write_conversations,
    write_megatron_file,
)


def prepare_conversations(directory, prompt_lengths, reply_length=6, count=400):
    generator = random.Random(0)
    conversations = [
        [
            generator.randbytes(size).hex()
            for size in (generator.choice(prompt_lengths), reply_length)
        ]
        for _ in range(count)
    ]
    write_chat_tokenizer(directory / "tokenizer")
    files = [write_conversations(directory / "chat.jsonl", conversations)]
    tokenizer, path = load_tokenizer(str(directory / "tokenizer")), directory / "chat.bin"
    prepare_token_file(files, ReadOptions("chat", "messages"), tokenizer, path)
    return path


def create_masked_sampler(path, **options):
    config = create_config(path, **options)
    return Sampler(replace(config, data=replace(config.data, mask_documents=True)))


def read_pass(sampler):
    return sampler.get_samples(range(sampler.count_training_samples()[0]))


def test_each_reply_counts_once_and_follows_its_whole_prompt(tmp_path):
    path = prepare_conversations(tmp_path, [1, 10, 30])
    tokens, sampler = open_token_file(path), create_masked_sampler(path, sequence_length=128)
    boundaries = open_index(path).find_document_boundaries(0, len(tokens))
    documents = {tuple(part) for part in np.split(tokens, boundaries[1:-1])}
    held_out = sampler.get_validation_samples(sampler.count_validation_samples(1000))
    counts = collections.Counter()
    for sample in np.concatenate([read_pass(sampler), held_out]):
        flagged = get_token_ids(sample) | sample & UNCOUNTED_FLAG
        parts = np.split(flagged, np.flatnonzero(flagged != sample))
        counts.update(tuple(part) for part in parts if mark_counted(part).any())
    assert counts == dict.fromkeys(documents, 1)


def test_conversation_that_exceeds_a_sample_keeps_all_its_counted_tokens(tmp_path):
    path = prepare_conversations(tmp_path, [1, 40], reply_length=20)
    samples = read_pass(create_masked_sampler(path, sequence_length=64, validation_fraction=0))
    assert mark_counted(samples[:, 1:]).sum() == mark_counted(open_token_file(path)).sum()


def test_reply_of_a_conversation_that_exceeds_a_sample_has_its_prompt(tmp_path):
    generator = random.Random(0)
    conversations = [
        [generator.randbytes(generator.randrange(25)).hex() for _ in range(6)] for _ in range(300)
    ]
    write_chat_tokenizer(tmp_path / "tokenizer")
    files = [write_conversations(tmp_path / "chat.jsonl", conversations)]
    arguments = files, ReadOptions("chat", "messages"), load_tokenizer(str(tmp_path / "tokenizer"))
    prepare_token_file(*arguments, complete := tmp_path / "complete.bin")
    with pytest.raises(DataError, match=r"chat\.jsonl, line \d+: .* needs a sequence length"):
        check_data(create_config(complete, sequence_length=96))
    prepare_token_file(*arguments, path := tmp_path / "chat.bin", length_limit=LengthLimit(96))
    check_data(create_config(path, sequence_length=96))
    expected, tokens = collections.Counter(), open_token_file(complete)
    for part in np.split(tokens, open_index(complete).find_document_boundaries(0, len(tokens))):
        is_counted = mark_counted(part)
        ends = np.flatnonzero(is_counted & ~np.append(is_counted[1:], False))
        end = max(ends[ends <= 96], default=0)
        expected.update(tuple(part[: i + 1]) for i in np.flatnonzero(is_counted[: end + 1]))
    sampler = create_masked_sampler(path, sequence_length=96, validation_fraction=0)
    assert count_contexts(read_pass(sampler)) == expected


def count_contexts(samples):
    """Count each counted token with the tokens that it attends to."""
    counts = collections.Counter()
    for sample in samples:
        flagged = get_token_ids(sample) | sample & UNCOUNTED_FLAG
        for part in np.split(flagged, np.flatnonzero(flagged != sample)):
            counts.update(tuple(part[: i + 1]) for i in np.flatnonzero(mark_counted(part)))
    return counts


def test_split_length_of_an_earlier_phase_cuts_no_conversation(tmp_path):
    path = prepare_conversations(tmp_path, [30], reply_length=20)
    config = create_config(path, sequence_length=256)
    data = replace(config.data, mask_documents=True, split_length=9)
    complete = create_masked_sampler(path, sequence_length=256, validation_fraction=0)
    contexts = count_contexts(read_pass(Sampler(replace(config, data=data))))
    assert contexts and not contexts - count_contexts(read_pass(complete))


def test_file_of_release_0_6_0_keeps_its_samples_and_has_another_fingerprint(tmp_path):
    path = prepare_conversations(tmp_path, [1, 10, 30])
    config = create_config(path, sequence_length=128, validation_fraction=0)
    packed_version = Sampler(config).version
    metadata = json.loads((file := path.with_suffix(".meta.json")).read_text())
    del metadata["chat_template_hash"]
    file.write_text(json.dumps(metadata))
    expected = np.lib.stride_tricks.sliding_window_view(open_token_file(path), 129)[::128]
    assert sorted(read_pass(sampler := Sampler(config)).tolist()) == sorted(expected.tolist())
    assert not sampler.version.is_same_data(packed_version)


def test_every_held_out_sample_has_a_counted_token(tmp_path):
    path = prepare_conversations(tmp_path, [300], count=100)
    samples = create_masked_sampler(path, sequence_length=64).get_validation_samples(64)
    assert mark_counted(samples[:, 1:]).any(1).all()


def test_held_out_part_without_a_reply_gives_no_loss(tmp_path):
    path = prepare_conversations(tmp_path, [20_000], count=1)
    sampler = create_masked_sampler(path, sequence_length=64, validation_fraction=0.01)
    assert not sampler.has_held_out_samples and "no reply" in sampler.list_warnings()[0]
    with pytest.raises(NoHeldOutDataError, match="no reply"):
        sampler.get_validation_samples(1)


@pytest.mark.parametrize("rule", ["tail", "every_tail", "text_windows"])
def test_positional_split_keeps_the_document_boundaries(tmp_path, rule):
    generator = random.Random(0)
    texts = ["#" + generator.randbytes(generator.choice([1, 3, 40])).hex() for _ in range(200)]
    (file := tmp_path / "a.jsonl").write_text("\n".join(json.dumps({"text": a}) for a in texts))
    prepare_token_file([file], ReadOptions(), load_tokenizer("bytes"), path := tmp_path / "a.bin")
    shards = create_masked_sampler(path).sources[0].shards
    for windows in split_by_position(shards, 8, Split(rule, 0.2, 9)):
        assert len(windows) > 100
        for parts in map(windows.locate_window, range(len(windows))):
            tokens = np.concatenate([shard.tokens[part] for shard, part in parts])
            is_start = np.concatenate([shard.mark_document_starts(part) for shard, part in parts])
            assert np.array_equal(is_start[1:], tokens[1:] == ord("#"))


def replace_by_copy(path):
    os.replace(shutil.copy(path, path.with_name("copy")), path)


@pytest.mark.parametrize(
    "change",
    [
        lambda path: path.chmod(0o640),
        lambda path: os.utime(path, (0, 0)),
        lambda path: os.link(path, path.with_name("link")),
        replace_by_copy,
        lambda path: path.rename(path.with_name("moved")),
        os.unlink,
    ],
)
def test_index_with_the_same_content_stays_readable(tmp_path, change):
    path = write_megatron_file(tmp_path / "a.bin", [[key] * (key % 7 + 1) for key in range(300)])
    expected = read_pass(sampler := create_masked_sampler(path))
    change(path.with_suffix(".idx"))
    assert np.array_equal(read_pass(sampler), expected)


def test_index_holds_no_file_descriptor(tmp_path):
    path = write_megatron_file(tmp_path / "a.bin", [[1, 2], [3]])
    descriptor_count = len(os.listdir("/dev/fd"))
    indices = [open_index(path) for _ in range(200)]
    path.with_suffix(".idx").unlink()
    assert len(os.listdir("/dev/fd")) < descriptor_count + 100
    assert all(index.find_document_boundaries(0, 3).tolist() == [0, 2, 3] for index in indices)


@pytest.mark.parametrize("is_truncated", [False, True])
def test_overwritten_index_is_refused(tmp_path, is_truncated):
    documents = [[key] * (key % 7 + 1) for key in range(300)]
    index = write_megatron_file(tmp_path / "a.bin", documents).with_suffix(".idx")
    os.utime(index, (0, 0))
    sampler = create_masked_sampler(tmp_path / "a.bin")
    other = write_megatron_file(tmp_path / "b.bin", documents[::-1]).with_suffix(".idx")
    index.write_bytes(other.read_bytes()[: 50 if is_truncated else None])
    with pytest.raises(DataError, match=r"a\.idx was modified"):
        sampler.get_samples([0])


def estimate_duplicated_fraction(directory, conversations):
    write_chat_tokenizer(directory / "tokenizer")
    files = [write_conversations(directory / "chat.jsonl", conversations)]
    tokenizer, path = load_tokenizer(str(directory / "tokenizer")), directory / "chat.bin"
    prepare_token_file(files, ReadOptions("chat", "messages"), tokenizer, path)
    sampler = create_masked_sampler(path, sequence_length=256)
    (fraction,) = sampler.estimate_duplicated_fractions().values()
    return fraction


@pytest.mark.parametrize(
    ("repeated_roles", "prompt_size", "is_duplicate"),
    [([0], 40, False), ([1], 40, False), ([0, 1], 40, True), ([1], 8, True)],
    ids=["prompt", "reply", "both", "reply_after_short_prompt"],
)
def test_conversation_is_a_near_duplicate_only_with_its_prompt_and_its_reply(
    tmp_path, repeated_roles, prompt_size, is_duplicate
):
    generator = random.Random(0)
    pairs = [[generator.randbytes(40).hex() for _ in range(2)] for _ in range(40)]
    conversations = [
        [
            (
                pair[role]
                if role in repeated_roles
                else generator.randbytes((prompt_size, 40)[role]).hex()
            )
            + str(index)
            for role in range(2)
        ]
        for index, pair in enumerate(pairs * 20)
    ]
    assert estimate_duplicated_fraction(tmp_path, conversations) == is_duplicate


@pytest.mark.parametrize(("prompt_size", "is_duplicate"), [(8, True), (40, False)])
def test_copied_reply_is_a_near_duplicate_behind_a_shared_system_prompt(
    tmp_path, prompt_size, is_duplicate
):
    generator = random.Random(0)
    instruction, *replies = (generator.randbytes(40).hex() for _ in range(41))
    conversations = [
        [instruction + generator.randbytes(prompt_size).hex() + str(index), reply + str(index)]
        for index, reply in enumerate(replies * 20)
    ]
    assert estimate_duplicated_fraction(tmp_path, conversations) == is_duplicate


def test_copied_reply_with_a_shared_opening_is_a_near_duplicate(tmp_path):
    generator = random.Random(0)
    opening, *replies = (generator.randbytes(40).hex() for _ in range(101))
    conversations = [[generator.randbytes(25).hex(), opening + reply[:50]] for reply in replies * 8]
    assert estimate_duplicated_fraction(tmp_path, conversations) == 1


def create_label_conversations(frequencies, label_sizes, count=3000):
    generator = random.Random(0)
    instruction = generator.randbytes(40).hex()
    labels = [generator.randbytes(size).hex() for size in label_sizes]
    return [
        [instruction + generator.randbytes(8).hex(), label]
        for label in generator.choices(labels, frequencies, k=count)
    ]


@pytest.mark.parametrize("frequent_label_size", [1, 30])
@pytest.mark.parametrize("frequency", [5, 28])
def test_rare_label_behind_a_shared_system_prompt_is_no_near_duplicate(
    tmp_path, frequency, frequent_label_size
):
    frequencies, sizes = [frequency] * 3 + [1] * 15, [frequent_label_size] * 3 + [30] * 15
    conversations = create_label_conversations(frequencies, sizes)
    assert estimate_duplicated_fraction(tmp_path, conversations) == 0


def test_long_label_without_a_frequent_one_is_no_near_duplicate(tmp_path):
    conversations = create_label_conversations([1] * 40, [30] * 40)
    assert estimate_duplicated_fraction(tmp_path, conversations) == 0


def test_copied_reply_beside_a_frequent_label_is_a_near_duplicate(tmp_path):
    conversations = create_label_conversations([100] + [1] * 400, [30] * 401)
    assert estimate_duplicated_fraction(tmp_path, conversations) > 0.5


def test_copied_replies_leave_no_loss_on_the_most_frequent_one_alone(tmp_path):
    conversations = create_label_conversations([100] + [1] * 200, [30] * 201, 1500)
    assert estimate_duplicated_fraction(tmp_path, conversations) > 0.99


def test_repeated_conversations_make_no_reply_a_label(tmp_path):
    conversations = create_label_conversations([1] * 50, [30] * 50, 400)
    assert estimate_duplicated_fraction(tmp_path, conversations * 8) == 1


def test_labels_are_counted_once_across_chunks(tmp_path, monkeypatch):
    monkeypatch.setattr(reply_labels, "CHUNK_TOKEN_COUNT", 100)
    conversations = create_label_conversations([1] * 19, [30] * 19, 361)
    assert estimate_duplicated_fraction(tmp_path, conversations) == 0


def test_label_beside_a_distinct_short_reply_is_no_copy(tmp_path):
    generator = random.Random(0)
    instruction, *contexts = (generator.randbytes(40).hex() for _ in range(41))
    labels = [generator.randbytes(3).hex() for _ in range(20)]
    conversations = [
        [context + instruction, generator.choice(labels), instruction, generator.randbytes(3).hex()]
        for context in contexts * 20
    ]
    assert estimate_duplicated_fraction(tmp_path, conversations) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they resemble copied replies")
def test_more_labels_than_examples_of_each_are_no_near_duplicates(tmp_path):
    conversations = create_label_conversations([1] * 100, [30] * 100, 800)
    assert estimate_duplicated_fraction(tmp_path, conversations) == 0


@pytest.mark.parametrize(("reply_count", "expected"), [(800, 0), (40, 1)])
def test_short_reply_after_a_template_is_a_copy_only_if_it_recurs(tmp_path, reply_count, expected):
    generator = random.Random(0)
    instruction, *contexts = (generator.randbytes(40).hex() for _ in range(41))
    replies = [generator.randbytes(3).hex() for _ in range(reply_count)]
    conversations = [
        [contexts[index % 40] + generator.randbytes(4).hex() + instruction, reply]
        for index, reply in enumerate(replies * (800 // reply_count))
    ]
    assert estimate_duplicated_fraction(tmp_path, conversations) == expected


def test_token_file_that_differs_from_its_recorded_hash_is_refused(tmp_path):
    path = prepare_conversations(tmp_path, [10])
    content = path.read_bytes()
    path.write_bytes(content[:-400] + bytes(400))
    with pytest.raises(DataError, match=r"chat\.bin is damaged"):
        check_data(create_config(path, sequence_length=128))


@pytest.mark.parametrize("is_copy", [False, True])
def test_every_short_reply_counts_unless_it_is_a_template(tmp_path, is_copy):
    """A copy differs only in its last reply. Distinct conversations share only that one."""
    generator = random.Random(0)
    instruction, *contexts = (generator.randbytes(20).hex() for _ in range(41))
    replies = [[generator.randbytes(3).hex() for _ in range(3)] for _ in range(800)]
    conversations = []
    for index, (first, second, last) in enumerate(replies):
        own = [*replies[index % 40][:2], last] if is_copy else [first, second, "ok"]
        prompt = contexts[index % 40] + instruction
        conversations.append([prompt, own[0], instruction, own[1], instruction, own[2]])
    assert estimate_duplicated_fraction(tmp_path, conversations) == is_copy


@pytest.mark.parametrize("zeros", [slice(-400, None), slice(3000, 3400)], ids=["end", "offsets"])
def test_index_with_a_block_of_zeros_is_refused(tmp_path, zeros):
    index = prepare_conversations(tmp_path, [10]).with_suffix(".idx")
    content = bytearray(index.read_bytes())
    content[zeros] = bytes(400)
    index.write_bytes(content)
    with pytest.raises(DataError, match=r"chat\.idx is damaged"):
        check_data(create_config(index.with_suffix(".bin"), sequence_length=128))


def test_index_with_a_flipped_bit_in_an_offset_is_refused(tmp_path):
    index = prepare_conversations(tmp_path, [10]).with_suffix(".idx")
    content = bytearray(index.read_bytes())
    content[MEGATRON_HEADER.size + 4 * 400 + 8 * 200] ^= 8
    index.write_bytes(content)
    with pytest.raises(DataError, match=r"chat\.idx is damaged"):
        check_data(create_config(index.with_suffix(".bin"), sequence_length=128))


def test_index_is_checked_in_little_memory_and_across_chunks(tmp_path):
    index, count = tmp_path / "a.idx", 1 << 20
    write_megatron_index(index, np.dtype("<u2"), np.ones(count, np.int32))
    tracemalloc.start()
    try:
        open_index(index).compute_hash()
        assert tracemalloc.get_traced_memory()[1] < 4 * count
    finally:
        tracemalloc.stop()
    offsets = np.memmap(index, "<i8", "r+", MEGATRON_HEADER.size + 4 * count, count)
    offsets[count // 2 :] += 2
    offsets.flush()
    with pytest.raises(DataError, match="is damaged"):
        open_index(index).compute_hash()


def test_index_whose_hash_release_0_6_0_has_cached_is_checked(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr(content_hash, "MIN_CACHED_BYTES", 0)
    monkeypatch.setattr(content_hash, "MIN_CACHED_AGE_SECONDS", -60)
    index = write_megatron_file(tmp_path / "a.bin", [[1, 2]] * 99).with_suffix(".idx")
    index.write_bytes(index.read_bytes()[:-400] + bytes(400))
    content_hash.compute_cached_by_status(lambda: bytes(32), index.stat(), "boundaries")
    with pytest.raises(DataError, match="is damaged"):
        open_index(index).compute_hash()

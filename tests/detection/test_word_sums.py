"""The sums restore one changed word, and nothing else."""

import random

import pytest

from stagewise.detection.gross.word_sums import WORD_SUMS_SIZE, compute_word_sums, restore_payload


@pytest.mark.parametrize("size", [1, 4, 7, 64])
def test_each_flipped_bit_is_restored(size):
    payload = random.Random(size).randbytes(size)
    for bit_index in range(8 * size):
        changed = (int.from_bytes(payload) ^ 1 << bit_index).to_bytes(size)
        assert restore_payload(changed, compute_word_sums(payload)) == payload


@pytest.mark.parametrize("index", [0, 2**20, 2**22 - 4])
def test_word_is_restored_although_the_second_sum_overflows(index):
    payload = b"\xff" * 2**22
    changed = payload[:index] + bytes(4) + payload[index + 4 :]
    assert restore_payload(changed, compute_word_sums(payload)) == payload


def test_two_changed_words_and_false_sums_are_not_restored():
    generator = random.Random(0)
    payload = generator.randbytes(64)
    assert restore_payload(bytes(8) + payload[8:], compute_word_sums(payload)) is None
    sizes = [0, 1, 2 * WORD_SUMS_SIZE, *[WORD_SUMS_SIZE] * 100]
    for word_sums in [compute_word_sums(payload), *map(generator.randbytes, sizes)]:
        assert restore_payload(payload, word_sums) is restore_payload(b"", word_sums) is None

"""Seeded cases, and the comparison of a back end with the reference on the CPU."""

import random

import numpy as np
import torch

from stagewise.exact.cases import DISTRIBUTIONS, Case, run_operation
from stagewise.exact.reference import ReferenceBackend

REFERENCE = ReferenceBackend(torch.device("cpu"))
MIXTURES = [
    *((name,) for name in DISTRIBUTIONS),
    *(("ordinary", name) for name in DISTRIBUTIONS),
    *[tuple(DISTRIBUTIONS)] * 10,
]


def draw_case(seed):
    generator = random.Random(seed)
    key_value_head_count = generator.choice([1, 2, 3])
    sizes = [1, 7, 16, 50, 64, 176, 256, 513, 688, 1100]
    return Case(
        seed=seed,
        distributions=MIXTURES[seed % len(MIXTURES)],
        sequence_count=generator.choice([1, 2, 3]),
        token_count=530 if seed % 16 == 15 else generator.choice([1, 5, 16, 32, 35, 64, 65, 200]),
        input_size=generator.choice(sizes),
        output_size=generator.choice(sizes),
        head_count=key_value_head_count * generator.choice([1, 1, 3]),
        key_value_head_count=key_value_head_count,
        head_size=generator.choice([2, 8, 16, 34, 64, 128]),
    )


def assert_equal_results(actual, expected, context=""):
    for (name, parts), (_, expected_parts) in zip(actual, expected, strict=True):
        for index, (bits, expected_bits) in enumerate(zip(parts, expected_parts, strict=True)):
            location = f"{name}, sequence {index}, {context}"
            assert (bits is None) == (expected_bits is None), f"finiteness differs: {location}"
            if bits is None:
                continue
            assert bits.shape == expected_bits.shape, location
            differences = np.argwhere(bits != expected_bits)
            assert len(differences) == 0, (
                f"{len(differences)} of {bits.size} values differ, first at {differences[0]}: "
                f"{bits.view('f4')[*differences[0]]!r}, expected "
                f"{expected_bits.view('f4')[*differences[0]]!r}: {location}"
            )


def assert_matches_reference(backend, operation, case):
    actual, expected = (run_operation(each, operation, case) for each in (backend, REFERENCE))
    assert_equal_results(actual, expected, f"{operation}, {case}")

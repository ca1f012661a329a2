"""Compares a back end's results on extreme operands with the hashes of the definition."""

import hashlib
from collections.abc import Iterable

from stagewise.exact.backend import Backend
from stagewise.exact.cases import DISTRIBUTIONS, OPERATIONS, Case, run_operation

CASES = (
    *(Case(seed=seed, distributions=(name,)) for seed, name in enumerate(DISTRIBUTIONS)),
    # Several segments and attention blocks, with the largest sums that each can hold.
    Case(distributions=("saturated",), sequence_count=1, input_size=1100, output_size=19),
    Case(distributions=("saturated",), sequence_count=1, input_size=19, output_size=1100),
    Case(sequence_count=1, token_count=530, input_size=7, output_size=5, head_count=1),
    Case(distributions=("ordinary", "outliers"), token_count=70, head_count=3, head_size=34),
)
DIGESTS = {
    "embedding": "fa7837ba83adf0e9bc49cf0a3a063ed6",
    "linear": "f678d00f84b19d80680a7bd024b65642",
    "matrix_gradient": "af188b7bd0110dbe6c5b691465d96a50",
    "norm": "084974e75570a44ed73c09c900e9177b",
    "attention": "8f1f98adc14f3b14b6d2a06ef870535e",
    "swiglu": "d1a3329ff9d2ff447661a6e3923be518",
    "loss": "cc6320d8770de3da9e9edfc057c702e3",
    "columns": "280be200bdae941c635c926c0cb07471",
    "masked_attention": "b65cc3336df347e950305984f5c0a26d",
    "masked_loss": "c7080e7d6e4fcda8c226231876cc1898",
}
"""Of `KERNEL_VERSION`."""


def compute_digest(backend: Backend, operation: str, cases: Iterable[Case] = CASES) -> str:
    digest = hashlib.blake2b(digest_size=16)
    for case in cases:
        for _, parts in run_operation(backend, operation, case):
            for bits in parts:
                digest.update(b"not finite" if bits is None else bits.astype("<u4").tobytes())
    return digest.hexdigest()


def find_wrong_operation(backend: Backend) -> str | None:
    """Return the name of the first operation whose results differ from the definition."""
    return next(
        (name for name in OPERATIONS if compute_digest(backend, name) != DIGESTS[name]), None
    )

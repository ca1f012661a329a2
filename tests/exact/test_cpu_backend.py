import os
import subprocess
import sys

import numpy as np
import pytest
import torch

from stagewise.exact.cases import OPERATIONS, Case
from stagewise.exact.cpu import CpuBackend
from stagewise.jit import CPU_FEATURES
from stagewise.numerics import parallel
from tests.exact.comparison import assert_matches_reference, draw_case

BACKEND = CpuBackend(torch.device("cpu"))
AVX2_FEATURES = ("+sse2", "+avx", "+avx2", "+fma")
AVX512_FEATURES = (*AVX2_FEATURES, "+avx512f", "+avx512bw", "+avx512dq", "+avx512vl")
CONFORMANCE_SOURCE = """
import sys, torch
from stagewise.exact.conformance import DIGESTS, compute_digest
from stagewise.exact.cpu import CpuBackend

backend = CpuBackend(torch.device("cpu"))
for operation in sys.argv[1:]:
    assert compute_digest(backend, operation) == DIGESTS[operation], operation
"""


@pytest.mark.parametrize("operation", OPERATIONS)
def test_operation_matches_the_reference(operation):
    for seed in range(30):
        assert_matches_reference(BACKEND, operation, draw_case(seed))


@pytest.mark.parametrize("operation", OPERATIONS)
def test_thread_count_changes_no_result(operation, monkeypatch):
    monkeypatch.setattr(parallel, "PARALLEL_MIN_ELEMENTS", 1)
    monkeypatch.setattr("stagewise.exact.cpu.backend._MAX_SINGLE_CALL_PRODUCTS", 0)
    for seed, thread_count in enumerate([2, 3, 5, 16] * 2, 30):
        monkeypatch.setattr(parallel, "_task_thread_count", thread_count)
        assert_matches_reference(BACKEND, operation, draw_case(seed))


def test_attention_with_heads_of_several_segments_matches_the_reference():
    assert_matches_reference(BACKEND, "attention", Case(token_count=70, head_size=530))


@pytest.mark.parametrize(
    ("cpu_name", "features", "operations"),
    [
        pytest.param("generic", (), OPERATIONS, id="portable"),
        pytest.param("x86-64", ("+sse2",), ["linear"], id="sse2"),
        pytest.param("haswell", AVX2_FEATURES, OPERATIONS, id="avx2"),
        pytest.param("haswell", (*AVX2_FEATURES, "+avxvnni"), ["linear"], id="avx-vnni"),
        pytest.param("skylake-avx512", AVX512_FEATURES, ["linear"], id="avx-512"),
    ],
)
def test_other_instruction_set_passes_the_conformance_test(cpu_name, features, operations):
    if not set(features) <= set(CPU_FEATURES):
        pytest.skip(f"this processor lacks one of {features}")
    environment = os.environ | {
        "NUMBA_CPU_NAME": cpu_name,
        "NUMBA_CPU_FEATURES": ",".join(features),
    }
    subprocess.run(
        [sys.executable, "-c", CONFORMANCE_SOURCE, *operations], env=environment, check=True
    )


def test_operands_that_would_be_accessed_out_of_bounds_are_rejected():
    square, narrow = np.zeros((4, 4), np.float32), np.zeros((4, 3), np.float32)
    matrix = BACKEND.prepare_matrix(square)
    with pytest.raises(ValueError, match=r"inputs must have shape \(4, 4\), got \(4, 3\)"):
        BACKEND.run_linear_forward(narrow, matrix)
    with pytest.raises(ValueError, match="residual must have shape"):
        BACKEND.run_linear_backward(square, matrix, narrow)
    with pytest.raises(ValueError, match="gradient must have shape"):
        BACKEND.add_matrix_gradient(square, narrow, square, 1)
    for token_id in (-1, 4):
        with pytest.raises(ValueError, match="token_ids"):
            BACKEND.add_embedding_gradient(square, square, np.array([0, 1, 2, token_id]), 1)

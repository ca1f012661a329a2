"""The GPU back ends equal the reference: on a GPU, in Triton's interpreter, and by their PTX."""

import dataclasses
import importlib.util
import multiprocessing
import re
import sys
import types
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import pytest
import torch

from stagewise.codecs import gradient, replica
from stagewise.codecs.codebooks import create_code_format
from stagewise.codecs.conformance import create_extreme_rows
from stagewise.codecs.replica import ReplicaCodec
from stagewise.codecs.rotation import create_rotation, expand_block_signs
from stagewise.config import ModelConfig
from stagewise.exact import cuda_library, selection
from stagewise.exact.cases import DISTRIBUTIONS, OPERATIONS, Case, run_operation
from stagewise.model.layout import create_layout
from tests.exact.comparison import MIXTURES, assert_matches_reference, draw_case

CPU = torch.device("cpu")
DEVICE = torch.device("cuda") if torch.cuda.is_available() else CPU
SMALL_CASE = Case(token_count=3, input_size=18, output_size=5, head_size=6)
SATURATED_CASE = dataclasses.replace(SMALL_CASE, distributions=("saturated",))
INTERPRETED_CASES = [
    dataclasses.replace(SMALL_CASE, seed=seed, distributions=(name,))
    for seed, name in enumerate(DISTRIBUTIONS)
]
CASES_OF_SEVERAL_TILES = {
    "linear": [
        dataclasses.replace(SATURATED_CASE, input_size=4200),
        dataclasses.replace(SATURATED_CASE, output_size=530),
    ],
    "matrix_gradient": [
        dataclasses.replace(SATURATED_CASE, token_count=530),
        dataclasses.replace(SMALL_CASE, input_size=70, output_size=1100),
    ],
    "norm": [dataclasses.replace(SMALL_CASE, sequence_count=1, token_count=260)],
    "attention": [Case(token_count=70, head_count=4, key_value_head_count=2, head_size=34)],
    "masked_attention": [Case(token_count=140, head_count=1)],
    "swiglu": [dataclasses.replace(SMALL_CASE, output_size=1100)],
}
SHARED_MEMORY_BYTES = {86: 99 * 1024, 90: 227 * 1024}
# The assembler may fuse an addition or multiplication that names no rounding mode.
INEXACT_INSTRUCTION = re.compile(
    r"\b(?:(?:fma|mad|div\.full|atom|red)\.\S*f\d\d|(?:add|sub|mul)(?:\.ftz)?\.f\d\d|\S+\.approx)"
)

requires_triton = pytest.mark.skipif(
    importlib.util.find_spec("triton") is None, reason="Triton is not installed"
)


def create_backend(device):
    from stagewise.exact.cuda import CudaBackend

    return CudaBackend(device)


def compare_in_interpreter(operation):
    with np.errstate(all="ignore"):
        for case in INTERPRETED_CASES + CASES_OF_SEVERAL_TILES.get(operation, []):
            assert_matches_reference(create_backend(CPU), operation, case)


def iterate_quantized_uploads(device):
    """Yield the codes and scales of the fused kernel, and those of the definition."""
    formats = [("int8", 128), ("int0.5", 72), ("int1", 16), ("int1.25", 8), ("int3", 8)]
    for seed, (name, size) in enumerate(formats):
        constants = create_code_format(name, size), create_rotation(size, seed)
        blocks = create_extreme_rows(np.arange(48, 256), size)
        signs = expand_block_signs(constants[1], len(blocks), device)
        yield (
            gradient.create_block_quantizer(*constants, device, True)(blocks.to(device), signs),
            gradient.create_block_quantizer(*constants, CPU, False)(blocks, signs.cpu()),
        )


def compare_quantized_uploads(device):
    with np.errstate(all="ignore"):
        for (codes, scales), (expected_codes, expected_scales) in iterate_quantized_uploads(device):
            is_finite = expected_scales.isfinite()
            assert torch.equal(scales.cpu().view(torch.int32), expected_scales.view(torch.int32))
            assert torch.equal(codes.cpu()[:, is_finite], expected_codes[:, is_finite])


def iterate_applied_deltas(device):
    """Yield the replica from the fused kernel, and the one from the definition."""
    from stagewise.codecs.replica_cuda import apply_fused_delta

    for name, size in (("int1", 32), ("int2", 24)):
        layout = create_layout(ModelConfig(hidden_size=size, intermediate_size=3, head_count=2), 1)
        codec, generator = ReplicaCodec(layout, name), np.random.default_rng(size)
        rows = create_extreme_rows(np.arange(layout.parameter_count // size) % 7 * 21, size)
        # Any two of these bytes are a finite scale, from zero and subnormal to large.
        data = generator.choice(np.uint8([0, 0x0D, 0x25, 0x3A, 0x80, 0xC7]), codec.delta_size)
        operands = rows.flatten(), torch.from_numpy(data), torch.empty(rows.numel())
        yield (
            apply_fused_delta(codec.packing, *(item.to(device, copy=True) for item in operands)),
            codec.apply_with_torch(*operands),
        )


def compare_applied_deltas(device):
    for actual, expected in iterate_applied_deltas(device):
        assert torch.equal(actual.cpu().view(torch.int32), expected.view(torch.int32))


@pytest.fixture(scope="module")
def interpreter_process():
    """Triton reads `TRITON_INTERPRET` when it is imported."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        pool.submit(enable_interpreter).result()
        yield pool


@pytest.fixture
def exact_int8_product(monkeypatch):
    if DEVICE == CPU:  # Without VNNI, its int8 product can saturate.
        monkeypatch.setattr(torch, "_int_mm", lambda a, b: (a.double() @ b.double()).int())


def is_delta_kernel_selected(is_broken):
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(replica, "supports_triton", lambda device: True)
        if is_broken:
            monkeypatch.setattr("stagewise.codecs.replica_cuda.launch_kernel", lambda *_: None)
        return replica._select_delta_kernel.__wrapped__("int0.5", CPU) is not None


def enable_interpreter():
    pytest.MonkeyPatch().setenv("TRITON_INTERPRET", "1")


@requires_triton
@pytest.mark.skipif(DEVICE == CPU, reason="no CUDA device")
@pytest.mark.parametrize("operation", OPERATIONS)
def test_kernels_match_the_reference_on_a_gpu(operation):
    for seed in range(len(MIXTURES)):
        assert_matches_reference(create_backend(DEVICE), operation, draw_case(seed))


@requires_triton
@pytest.mark.parametrize("operation", OPERATIONS)
def test_kernels_match_the_reference_in_the_interpreter(operation, interpreter_process):
    interpreter_process.submit(compare_in_interpreter, operation).result()


@requires_triton
@pytest.mark.parametrize("compare_results", [compare_quantized_uploads, compare_applied_deltas])
def test_codec_kernels_match_their_definitions(compare_results, interpreter_process):
    interpreter_process.submit(compare_results, CPU).result()
    if DEVICE != CPU:
        compare_results(DEVICE)


@requires_triton
@pytest.mark.parametrize("capability", SHARED_MEMORY_BYTES)
def test_compiled_kernels_are_exact_fit_the_gpu_and_serve_any_batch(capability, monkeypatch):
    import triton

    from stagewise.codecs.hash_cuda import hash_on_device

    target, kernels = triton.backends.compiler.GPUTarget("cuda", capability, 32), {}
    driver = types.SimpleNamespace(
        get_current_device=lambda: capability,
        get_current_stream=lambda device: 0,
        get_current_target=lambda: target,
    )

    def create_compiler(function, grid):
        def compile_kernel(*arguments, **options):
            kernel = function.run(*arguments, grid=grid, warmup=True, **options)
            kernels[kernel.hash] = kernel

        return compile_kernel

    def compile_operations(sequence_count):
        sizes = {"token_count": 64, "input_size": 1024, "output_size": 1024, "head_size": 128}
        for name in OPERATIONS:
            run_operation(create_backend(CPU), name, Case(sequence_count=sequence_count, **sizes))
        return sorted(kernel.name for kernel in kernels.values())

    monkeypatch.setattr(triton.runtime.driver, "_active", driver)
    monkeypatch.setattr(triton.JITFunction, "__getitem__", create_compiler)
    monkeypatch.setattr("stagewise.exact.cuda.products._is_hopper", lambda _: capability == 90)

    list(iterate_quantized_uploads(CPU))
    list(iterate_applied_deltas(CPU))
    hash_on_device([torch.zeros(1000)], 1000, CPU)
    assert compile_operations(1) == compile_operations(3) == compile_operations(16)
    assert any(".s32.s8.s8" in kernel.asm["ptx"] for kernel in kernels.values())
    for kernel in kernels.values():
        assert not INEXACT_INSTRUCTION.findall(kernel.asm["ptx"]), kernel.name
        assert kernel.metadata.shared <= SHARED_MEMORY_BYTES[capability], kernel.name


@pytest.mark.parametrize("operation", ["linear", "matrix_gradient"])
def test_library_products_match_the_reference(operation, exact_int8_product, monkeypatch):
    monkeypatch.setattr(cuda_library, "BAND_VALUE_COUNT", 2**16)
    backend = cuda_library.CudaLibraryBackend(DEVICE)
    for seed in range(len(MIXTURES)):
        assert_matches_reference(backend, operation, draw_case(seed))


def test_a_gpu_without_triton_uses_the_library_products(exact_int8_product, monkeypatch):
    monkeypatch.setitem(sys.modules, "stagewise.exact.cuda", None)
    monkeypatch.setitem(selection.FUSED_BACKENDS, DEVICE.type, selection.FUSED_BACKENDS["cuda"])
    create_uncached = selection._create_tested_backend.__wrapped__
    monkeypatch.setattr(selection, "_create_tested_backend", create_uncached)

    assert selection.select_backend.__wrapped__(DEVICE).name == "cuda-library"


@requires_triton
@pytest.mark.parametrize("is_broken", [False, True])
def test_only_a_correct_delta_kernel_is_selected(is_broken, interpreter_process):
    assert interpreter_process.submit(is_delta_kernel_selected, is_broken).result() != is_broken

"""The CPU kernels return the bytes of the definitions, and known hashes pin both."""

import contextlib
from types import SimpleNamespace
from typing import get_args, get_type_hints

import numpy as np
import pytest
import torch

from stagewise.codecs import conformance
from stagewise.codecs.codebooks import CODEBOOKS
from stagewise.codecs.conformance import create_extreme_rows, find_codec_mismatch
from stagewise.codecs.floats import CPU_DEVICE, FLOAT_TYPES, view_bytes
from stagewise.codecs.gradient import INTEGER_CODECS, GradientCodec
from stagewise.codecs.hand_off import HandOffCodec
from stagewise.codecs.replica import BIT_COUNTS, ReplicaCodec
from stagewise.codecs.residual import ResidualCodec
from stagewise.config import CompressionConfig, ModelConfig
from stagewise.model.parameters import Parameter, Role
from stagewise.numerics import parallel

HAND_OFF_CODECS = get_args(get_type_hints(CompressionConfig)["hand_off"])
GRADIENT_CODECS = (*FLOAT_TYPES, *INTEGER_CODECS)
CASE_COUNT = 25


@contextlib.contextmanager
def flush_subnormals(is_enabled=True):
    """The mode belongs to the thread, so it applies to the kernels too."""
    torch.set_flush_denormal(is_enabled)
    try:
        yield
    finally:
        torch.set_flush_denormal(False)


def create_flat_layout(hidden_size, *sizes):
    model = ModelConfig(hidden_size=hidden_size)
    parameters = {
        index: Parameter("", Role.INPUT_PROJECTION, (size // hidden_size, hidden_size))
        for index, size in enumerate(sizes)
    }
    return SimpleNamespace(
        model=model, sizes=sizes, parameters=parameters, parameter_count=sum(sizes)
    )


def draw_rows(generator, row_count, row_size):
    largest = generator.choice([0, 1, 9, 12, 66, 68, 127, 127, 127, 190, 191, 253, 254])
    exponents = largest - generator.integers(generator.choice([1, 5, 50]), size=row_count)
    return create_extreme_rows(exponents, row_size, str(generator.integers(1 << 30)))


def assert_equal_in_both_modes(*functions):
    results = [function() for function in functions]
    with flush_subnormals():
        results += [function() for function in functions]
    assert [result == results[0] for result in results] == [True] * len(results)


def canonicalize_zeros(values):
    return values.masked_fill(values.abs() < 2.0**-126, 0)


@pytest.mark.parametrize("flushes_subnormals", [False, True])
@pytest.mark.parametrize("uses_definitions", [False, True])
def test_known_hashes(monkeypatch, uses_definitions, flushes_subnormals):
    def apply_deltas(codec, replica, deltas):
        return codec.apply_with_torch(replica, *deltas, torch.empty_like(replica))

    if uses_definitions:
        monkeypatch.setattr(HandOffCodec, "encode", HandOffCodec.encode_with_torch)
        monkeypatch.setattr(HandOffCodec, "decode", HandOffCodec.decode_with_torch)
        monkeypatch.setattr(GradientCodec, "encode", GradientCodec.encode_with_torch)
        monkeypatch.setattr(ReplicaCodec, "apply_deltas", apply_deltas)
    with flush_subnormals(flushes_subnormals):
        assert find_codec_mismatch(CPU_DEVICE) is None


def test_each_codec_that_computes_has_a_known_hash():
    hints = get_type_hints(CompressionConfig)
    configurable = {(kind, name) for kind, hint in hints.items() for name in get_args(hint)}
    exceptions = {("weight_gradient", "auto"), ("weights", "float32")}
    assert set(conformance.EXPECTED_HASHES) == configurable - exceptions


def test_mismatch_names_its_codec(monkeypatch):
    monkeypatch.setitem(CODEBOOKS, "int4", CODEBOOKS["int4"].clip(max=92))
    assert "weight_gradient = 'int4' on cpu" in find_codec_mismatch(CPU_DEVICE)


@pytest.mark.parametrize("name", HAND_OFF_CODECS)
@pytest.mark.parametrize("seed", range(CASE_COUNT))
def test_hand_off_has_one_payload_and_one_value(name, seed):
    generator = np.random.default_rng(seed)
    shape = int(generator.integers(1, 40)), int(generator.choice([1, 7, 38, 64, 72, 134, 576]))
    codec, tensors = HandOffCodec(name, *shape), [draw_rows(generator, *shape) for _ in range(3)]
    batch = torch.stack(tensors)
    assert_equal_in_both_modes(
        lambda: codec.encode(batch),
        lambda: codec.encode_with_torch(batch),
        lambda: codec.encode(canonicalize_zeros(batch).mT.contiguous().mT),
        lambda: [codec.encode_with_torch(tensor[None])[0] for tensor in tensors],
    )
    few_bytes = generator.choice(np.uint8([0, 1, 0x7F, 0x80, 0xFF]), codec.payload_size).tobytes()
    payloads = [*filter(None, codec.encode(batch)), generator.bytes(codec.payload_size), few_bytes]
    if name == "int6":
        operands = torch.stack((0.7 * batch[0], batch[0], codec.decode([few_bytes])[0]))
        assert_equal_in_both_modes(
            lambda: codec.encode(batch, operands, 6),
            lambda: codec.encode_with_torch(batch, operands, 6),
        )
    if name not in FLOAT_TYPES:
        residual, references = ResidualCodec(codec), payloads[1:] + payloads[:1]
        assert_equal_in_both_modes(lambda: residual.compress(payloads, references))
    assert_equal_in_both_modes(
        lambda: view_bytes(codec.decode(payloads)),
        lambda: view_bytes(codec.decode_with_torch(payloads, CPU_DEVICE)),
        lambda: b"".join(
            view_bytes(codec.decode_with_torch([payload], CPU_DEVICE)) for payload in payloads
        ),
    )


@pytest.mark.parametrize("name", GRADIENT_CODECS)
@pytest.mark.parametrize("seed", range(CASE_COUNT))
def test_gradient_has_one_payload(monkeypatch, name, seed):
    generator = np.random.default_rng(seed)
    row_size = int(generator.choice([2, 8, 24, 34, 64, 72, 120, 128]))
    flat = draw_rows(generator, int(2 ** generator.uniform(0, 12.5)), row_size).flatten()
    codec = GradientCodec(create_flat_layout(row_size, len(flat)), name)
    expected = codec.encode(flat, seed)
    monkeypatch.setattr(parallel, "PARALLEL_MIN_ELEMENTS", 0)
    monkeypatch.setattr(parallel, "get_thread_count", lambda: 1 + seed % 3)
    assert_equal_in_both_modes(
        lambda: expected,
        lambda: codec.encode(flat, seed),
        lambda: codec.encode_with_torch(flat, seed),
        lambda: codec.encode(canonicalize_zeros(flat), seed),
    )
    assert not expected or codec.decode(expected, seed).isfinite().all()


@pytest.mark.parametrize("name", BIT_COUNTS)
@pytest.mark.parametrize("seed", range(CASE_COUNT))
def test_delta_gives_one_replica(name, seed):
    generator = np.random.default_rng(seed)
    shape = int(generator.integers(1, 200)), int(generator.choice([2, 34, 64, 256]))
    replica, weights = draw_rows(generator, *shape), draw_rows(generator, *shape)
    weights[::2] = replica[::2]
    replica, weights = (rows.clamp(-1e15, 1e15).flatten() for rows in (replica, weights))
    codec = ReplicaCodec(create_flat_layout(shape[1], len(replica)), name)
    delta = codec.encode_delta(weights, replica)
    (imported,) = codec.import_delta(delta, CPU_DEVICE)
    assert_equal_in_both_modes(
        lambda: view_bytes(codec.apply_delta(replica, delta)),
        lambda: view_bytes(codec.apply_with_torch(replica, imported, torch.empty_like(replica))),
    )


@pytest.mark.parametrize("vector_size", [16, 24, 32, 96])
def test_short_vector_shares_no_block_with_its_neighbours(vector_size):
    layout = create_flat_layout(256, 2560, vector_size, 2560)
    flat = torch.randn(layout.parameter_count, generator=torch.Generator().manual_seed(0))
    vector = slice(2560, 2560 + vector_size)
    flat[vector] *= 1e-5
    codec, replica_codec = GradientCodec(layout, "int8"), ReplicaCodec(layout, "int2")
    assert (codec.decode(codec.encode(flat, 0), 0) - flat)[vector].abs().max() < 1e-6
    zeros = torch.zeros_like(flat)
    replica = replica_codec.apply_delta(zeros, replica_codec.encode_delta(flat, zeros))
    assert replica[vector].abs().max() < 1e-4

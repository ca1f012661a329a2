"""Known hashes of everything that a worker encodes and decodes, on extreme values."""

from collections.abc import Callable, Iterator

import numpy as np
import torch
from blake3 import blake3
from torch import Tensor

from stagewise.codecs.floats import MANTISSA_BITS, view_bytes
from stagewise.codecs.gradient import GradientCodec
from stagewise.codecs.hand_off import HandOffCodec
from stagewise.codecs.replica import ReplicaCodec
from stagewise.codecs.rotation import draw_bytes
from stagewise.config import ModelConfig
from stagewise.model.layout import create_layout
from stagewise.protocol.parts import Buffer

ROW_SIZE = 128
MODEL = ModelConfig(hidden_size=ROW_SIZE, intermediate_size=3, head_count=8, key_value_head_count=1)
TOKEN_COUNT = 12
HAND_OFF_EXPONENTS = (4, 10, 16, 40, 70, 127, 190, 238, 239, 253, 254, 255)
"""The largest biased exponent in each microbatch."""
SEED = 2**63 + 1
EXPECTED_HASHES = {
    ("hand_off", "float32"): "fd6fa3f8e17a9be5",
    ("hand_off", "bfloat16"): "2d033a55c48d5713",
    ("hand_off", "int8"): "d0a341cbf8cdb9e2",
    ("hand_off", "int6"): "851a1721b68a0910",
    ("weight_gradient", "float32"): "f38501efb0dde0c2",
    ("weight_gradient", "bfloat16"): "2dd294462264fc9f",
    ("weight_gradient", "int8"): "76d423b0efad0f1f",
    ("weight_gradient", "int4"): "abcc35be89b224ff",
    ("weight_gradient", "int3"): "3cf83afd293b1d0d",
    ("weight_gradient", "int2.5"): "871d54a1f950ed55",
    ("weight_gradient", "int2"): "6b36e14e7c00c7aa",
    ("weight_gradient", "int1.5"): "2e4d74626efe6617",
    ("weight_gradient", "int1.25"): "e477e50321f52f43",
    ("weight_gradient", "int1"): "d04ead878e0181a3",
    ("weight_gradient", "int0.75"): "642809b42e26bde3",
    ("weight_gradient", "int0.5"): "6c27e2465433ff09",
    ("weights", "int2"): "e7072abdc9b9062a",
    ("weights", "int1"): "cb8f0a374ea34326",
    ("weights", "int0.5"): "7778b106ac308981",
}


def create_extreme_rows(max_exponents: np.ndarray, row_size: int, label: str = "") -> Tensor:
    """Return one row of float32 for each of the biased `max_exponents`.

    Rows are dense, spiky, sparse or full of ties, in turn. Zeros have both signs.
    """
    shape = (len(max_exponents), row_size)
    data = draw_bytes(f"rows {label}", 5 * shape[0] * row_size)
    draws = np.frombuffer(data, np.uint8, len(data) // 5).reshape(shape).astype(np.int64)
    words = np.frombuffer(data, "<u4", offset=draws.size).reshape(shape).astype(np.int64)
    ranges = np.resize([3, 40, 6, 2, 1], shape[0])[:, None]
    exponents = np.maximum(max_exponents[:, None] - draws % ranges, 0)
    patterns = words & 0x807FFFFF | exponents << MANTISSA_BITS
    patterns[2::5] &= np.where(draws[2::5] < 8, -1, 1 << 31)
    patterns[3::5] &= -1 << 15
    patterns[4::5] |= (1 << MANTISSA_BITS) - 1
    return torch.from_numpy(patterns.astype(np.uint32).view(np.float32))


def _generate_hand_off_results(name: str, device: torch.device) -> Iterator[Buffer]:
    codec = HandOffCodec(name, TOKEN_COUNT, ROW_SIZE)
    rows = create_extreme_rows(np.repeat(HAND_OFF_EXPONENTS, TOKEN_COUNT), ROW_SIZE)
    tensors = rows.view(-1, TOKEN_COUNT, ROW_SIZE).to(device)
    yield from (payloads := codec.encode(tensors))
    operands = (tensors.view(torch.int32) & -1 << MANTISSA_BITS).view(torch.float32)
    yield from codec.encode(tensors, operands, update_factor=6)
    size = codec.payload_size
    hostile = [draw_bytes(name, size), *(bytes([byte, 0] * size)[:size] for byte in (0x7F, 0x80))]
    yield view_bytes(codec.decode([*filter(None, payloads), *hostile, b"\xff" * size], device))


def _generate_gradient_results(name: str, device: torch.device) -> Iterator[Buffer]:
    layout = create_layout(MODEL, 1)
    codec, row_count = GradientCodec(layout, name), layout.parameter_count // ROW_SIZE
    for exponents in (range(80), range(150, 191), (127, 191), (127, 255)):
        rows = create_extreme_rows(np.array(exponents), ROW_SIZE).to(device)
        yield codec.encode(rows.repeat(-(-row_count // len(rows)), 1)[:row_count].flatten(), SEED)


def _generate_replica_results(name: str, device: torch.device) -> Iterator[Buffer]:
    layout = create_layout(MODEL, 1)
    codec, row_count = ReplicaCodec(layout, name), layout.parameter_count // ROW_SIZE
    replica = create_extreme_rows(np.arange(row_count) % 7 * 21, ROW_SIZE).flatten().to(device)
    # Any two of these bytes are a scale of 0, a subnormal one, or one in [2**-53, 1].
    draws = np.frombuffer(draw_bytes(name, codec.delta_size), np.uint8)
    delta = np.array([0, 0x25, 0x3A, 0x33], np.uint8)[draws % 4]
    yield view_bytes(codec.apply_deltas(replica, codec.import_delta(delta.data, device)))


_GENERATORS: dict[str, Callable[[str, torch.device], Iterator[Buffer]]] = {
    "hand_off": _generate_hand_off_results,
    "weight_gradient": _generate_gradient_results,
    "weights": _generate_replica_results,
}


def compute_codec_hash(kind: str, name: str, device: torch.device) -> str:
    """Hash the results of the codec `name` for the field `kind` of `CompressionConfig`."""
    digests = (blake3(result).digest() for result in _GENERATORS[kind](name, device))
    return blake3(b"".join(digests)).hexdigest(8)


def find_codec_mismatch(device: torch.device) -> str | None:
    """Return which codec differs from its definition on `device`, or None."""
    for (kind, name), expected_hash in EXPECTED_HASHES.items():
        if (actual_hash := compute_codec_hash(kind, name, device)) != expected_hash:
            return (
                f"the results of compression.{kind} = {name!r} on {device} have the hash "
                f"{actual_hash}, expected {expected_hash}"
            )
    return None

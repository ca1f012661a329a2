"""Time the codecs on one middle stage, and compare a device's bytes with the CPU's.

export MALLOC_MMAP_THRESHOLD_=33554432 MALLOC_TRIM_THRESHOLD_=-1  # as in a verifier
python benchmarks/kernels/codec_speed.py --shape home --threads 1
python benchmarks/kernels/codec_speed.py --shape 7b --device cuda
"""

import argparse
import functools
import itertools
import statistics
import time
from collections.abc import Callable

import torch

from stagewise.codecs.conformance import find_codec_mismatch
from stagewise.codecs.gradient import INTEGER_CODECS, GradientCodec
from stagewise.codecs.hand_off import ELEMENTS_PER_OUTLIER, HandOffCodec
from stagewise.codecs.replica import ReplicaCodec, hash_weights
from stagewise.codecs.residual import ResidualCodec
from stagewise.codecs.stage import BACKWARD_UPDATE_FACTOR
from stagewise.config import CompressionConfig, ModelConfig
from stagewise.model.layout import StageLayout, create_layout
from stagewise.numerics.buffers import allocate_floats
from stagewise.numerics.devices import copy_to_host

SHAPES = {
    "tiny": ModelConfig(),
    "home": ModelConfig(layer_count=32, hidden_size=256, intermediate_size=688, sequence_length=32),
    "7b": ModelConfig(
        layer_count=32,
        hidden_size=4096,
        intermediate_size=11008,
        head_count=32,
        vocabulary_size=32000,
        sequence_length=512,
    ),
}
MICROBATCH_COUNT, UPLOAD_COUNT = 43, 3
"""Of one worker in a step, audits included."""
SHARE_SIZE = 256 / 30


def measure_duration(description: str, function: Callable[[], object]) -> float:
    """Print the wall time of at least 3 calls over at least 0.5 s, and return the mean CPU time."""

    def run_to_completion() -> None:
        if isinstance(result := function(), torch.Tensor) and not result.is_cpu:
            copy_to_host(result.view(-1)[:1])

    run_to_completion()
    durations: list[float] = []
    cpu_start, deadline = time.process_time(), time.perf_counter() + 0.5
    while (start := time.perf_counter()) < deadline or len(durations) < 3:
        run_to_completion()
        durations.append(time.perf_counter() - start)
    cpu_time = 1e3 * (time.process_time() - cpu_start) / len(durations)
    median, maximum = 1e3 * statistics.median(durations), 1e3 * max(durations)
    print(f"{description:<24} median {median:9.3f}, max {maximum:9.3f}, CPU {cpu_time:9.3f} ms")
    return cpu_time / 1e3


def measure_hand_off(model: ModelConfig, name: str, device: torch.device) -> float:
    codec = HandOffCodec(name, model.sequence_length, model.hidden_size)
    tensors = torch.randn(1, model.sequence_length, model.hidden_size, device=device)
    operands = tensors + 0.2 * torch.randn_like(tensors)
    encode_result = functools.partial(codec.encode, update_factor=BACKWARD_UPDATE_FACTOR)
    payloads = encode_result(tensors, operands)
    assert payloads == encode_result(tensors.cpu(), operands.cpu())
    assert torch.equal(codec.decode(payloads, device).cpu(), codec.decode(payloads))
    print(f"{name} hand-off: {8 * codec.payload_size / tensors.numel():.3f} bits per value")
    seconds = measure_duration("  encode", lambda: encode_result(tensors, operands))
    return seconds + measure_duration("  decode", lambda: codec.decode(payloads, device))


def measure_residual(model: ModelConfig, name: str) -> float:
    hand_off = HandOffCodec(name, model.sequence_length, model.hidden_size)
    inputs, updates = torch.randn(2, 1, model.sequence_length, model.hidden_size)
    codec, references = ResidualCodec(hand_off), hand_off.encode(inputs)
    results = codec.compress(outputs := hand_off.encode(inputs + 0.2 * updates), references)
    print(
        f"result with an update of 20%: {8 * len(results[0]) / inputs.numel():.3f} bits per value"
    )
    measure_duration("  decompress", lambda: codec.decompress(results, references))
    return measure_duration("  compress", lambda: codec.compress(outputs, references))


def measure_gradient(layout: StageLayout, name: str, gradient: torch.Tensor) -> float:
    codec, expected = GradientCodec(layout, name), gradient.cpu()
    payload = codec.encode(gradient, 1)
    assert payload == codec.encode(expected, 1)
    error = codec.decode(payload, 1).sub_(expected).std() / expected.std()
    bit_count = 8 * codec.payload_size / len(gradient)
    print(f"{name} gradient: {bit_count:.3f} bits per value, relative error {error:.4f}")
    measure_duration("  decode, on the CPU", functools.partial(codec.decode, payload, 1))
    seeds = itertools.count()
    return measure_duration("  encode", lambda: codec.encode(gradient, next(seeds)))


def measure_delta(layout: StageLayout, replica: torch.Tensor) -> float:
    codec, device = ReplicaCodec(layout, CompressionConfig().weights), replica.device
    delta = codec.encode_delta(replica.cpu() * 1.01, replica.cpu())

    def apply_delta() -> torch.Tensor:
        return codec.apply_deltas(replica, codec.import_delta(delta, device))

    assert torch.equal(apply_delta().cpu(), codec.apply_delta(replica.cpu(), delta))
    print(f"replica delta: {len(delta) / 1e6:.3f} MB")
    seconds = measure_duration("  apply", apply_delta)
    return seconds + measure_duration("  hash", lambda: hash_weights(copy_to_host(replica)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shape", choices=SHAPES, default="home")
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--device", type=torch.device, default="cpu")
    parser.add_argument(
        "--hand-off", choices=ELEMENTS_PER_OUTLIER, default=CompressionConfig().hand_off
    )
    parser.add_argument("--uploads", nargs="+", choices=INTEGER_CODECS, default=INTEGER_CODECS)
    arguments = parser.parse_args()
    torch.set_num_threads(arguments.threads)
    torch.manual_seed(0)
    layout, device = create_layout(SHAPES[arguments.shape], 1), arguments.device
    print(f"{arguments.shape}: {layout.parameter_count:,} parameters, {arguments.threads} threads")
    print(f"conformance: {find_codec_mismatch(device) or 'passed'}")
    gradient = allocate_floats(layout.parameter_count).normal_(std=1e-4).to(device)
    patterns = gradient.view(torch.int32)
    measure_duration("read the gradient", patterns.numpy().max if gradient.is_cpu else patterns.max)
    seconds = 2 * MICROBATCH_COUNT * measure_hand_off(layout.model, arguments.hand_off, device)
    seconds += 2 * SHARE_SIZE * measure_residual(layout.model, arguments.hand_off)
    seconds += measure_delta(layout, gradient)
    upload_seconds = [measure_gradient(layout, name, gradient) for name in arguments.uploads]
    seconds += UPLOAD_COUNT * statistics.median(upload_seconds)
    print(f"CPU time of a worker's codecs in one step, with the median upload: {seconds:.3f} s")


if __name__ == "__main__":
    main()

"""Time the codecs and the optimizer step on one middle stage.

export MALLOC_MMAP_THRESHOLD_=33554432 MALLOC_TRIM_THRESHOLD_=-1  # as in a verifier
python benchmarks/kernels/codec_speed.py --shape home --threads 1
"""

import argparse
import functools
import resource
import statistics
import time
from collections.abc import Callable

import torch

from stagewise.codecs.gradient import INTEGER_CODECS, GradientCodec
from stagewise.codecs.hand_off import HandOffCodec
from stagewise.codecs.replica import ReplicaCodec, hash_weights
from stagewise.config import ModelConfig, RunConfig
from stagewise.model.layout import StageLayout, create_layout
from stagewise.training.state import apply_gradient, create_initial_state

SHAPES = {
    "tiny": ModelConfig(),
    "home": ModelConfig(layer_count=32, hidden_size=256, intermediate_size=688, sequence_length=32),
    "real": ModelConfig(
        layer_count=32,
        hidden_size=4096,
        intermediate_size=11008,
        head_count=32,
        vocabulary_size=32000,
        sequence_length=512,
    ),
}


def print_duration(description: str, function: Callable[[], object]) -> None:
    """Print the wall time and the mean CPU time of at least 3 calls, over at least 0.3 s."""
    function()
    durations: list[float] = []
    cpu_start = time.process_time()
    while len(durations) < 3 or sum(durations) < 0.3:
        start = time.perf_counter()
        function()
        durations.append(time.perf_counter() - start)
    median, maximum = 1e3 * statistics.median(durations), 1e3 * max(durations)
    cpu_time = 1e3 * (time.process_time() - cpu_start) / len(durations)
    print(f"{description:<44} median {median:9.3f}, max {maximum:9.3f}, CPU {cpu_time:9.3f} ms")


def measure_hand_off(model: ModelConfig, name: str) -> None:
    codec = HandOffCodec(name, model.sequence_length, model.hidden_size)
    tensors = torch.randn(1, model.sequence_length, model.hidden_size)
    payloads = codec.encode(tensors)
    print(f"{name} hand-off: {8 * codec.payload_size / tensors.numel():.3f} bits per value")
    print_duration("  encode", lambda: codec.encode(tensors))
    print_duration("  decode", lambda: codec.decode(payloads))


def measure_gradients(layout: StageLayout, gradient: torch.Tensor) -> None:
    for name in INTEGER_CODECS:
        codec = GradientCodec(layout, name)
        payload = codec.encode(gradient, 1)
        error = codec.decode(payload, 1).sub_(gradient).std() / gradient.std()
        bit_count = 8 * codec.payload_size / len(gradient)
        print(f"{name} gradient: {bit_count:.3f} bits per value, relative error {error:.4f}")
        print_duration("  encode", functools.partial(codec.encode, gradient, 1))
        print_duration("  decode", functools.partial(codec.decode, payload, 1))


def measure_update(layout: StageLayout, gradient: torch.Tensor) -> None:
    config = RunConfig(model=layout.model)
    state = create_initial_state(layout, config)
    update = apply_gradient(state, layout, config, gradient.clone(), 1.0)
    log, delta = update.log, update.replica_delta
    del update
    replica_codec = ReplicaCodec(layout, config.compression.weights)
    print(f"update log: {len(log) / 1e6:.2f} MB, replica delta: {len(delta) / 1e6:.3f} MB")
    print_duration(
        "  apply and hash a replica delta",
        lambda: hash_weights(replica_codec.apply_delta(state.replica, delta)),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shape", choices=SHAPES, default="home")
    parser.add_argument("--threads", type=int, default=1)
    arguments = parser.parse_args()
    torch.set_num_threads(arguments.threads)
    torch.manual_seed(0)
    layout = create_layout(SHAPES[arguments.shape], 1)
    print(f"{arguments.shape}: {layout.parameter_count:,} parameters, {arguments.threads} threads")
    gradient = torch.randn(layout.parameter_count).mul_(1e-4)
    measure_hand_off(layout.model, "int8")
    measure_update(layout, gradient)
    print(f"peak memory: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 2**20:.1f} GiB")
    measure_gradients(layout, gradient)


if __name__ == "__main__":
    main()

"""`stagewise worker --check`: what this machine could contribute."""

import time
from collections.abc import Iterator

import torch

from stagewise import __version__
from stagewise.cli.formatting import format_duration, format_ranges
from stagewise.config import ModelConfig
from stagewise.deployment.configuration.run_file import load_config
from stagewise.exact.selection import describe_backend
from stagewise.model.executor import StageExecutor
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import create_layout
from stagewise.model.passes import StagePasses
from stagewise.volunteer.node import select_usable_device
from stagewise.worker.costs import count_pass_flops
from stagewise.worker.device import (
    create_tested_executor,
    find_memory_shortage,
    list_oversized_stages,
)

PASS_COUNT = 3
MEASUREMENT_SECONDS = 1.0
CPU_HIDDEN_SIZE, GPU_HIDDEN_SIZE = 1024, 3072
"""Of the timed layer, which must fill the device's units, and fit a small machine."""


def iterate_check_rows(requested_device_name: str, preset: str) -> Iterator[tuple[str, str]]:
    """Yield a label and a value as soon as each is known. Raises `WorkerError`."""
    model = load_config(preset=preset).model
    yield "version", f"stagewise {__version__}, PyTorch {torch.__version__}"
    device_name = select_usable_device(requested_device_name)
    oversized = list_oversized_stages(model, device_name)
    executor = create_tested_executor(create_layout(ModelConfig(), 1), device_name)
    shortage = oversized and find_memory_shortage(
        create_layout(model, oversized[len(oversized) // 2]), executor.device
    )
    yield "device", f"{device_name}: {describe_backend(executor.backend)}"
    yield "back end", f"{executor.backend.name}, which passed the conformance test"
    rate = _measure_flops_per_second(executor)
    seconds = PASS_COUNT * count_pass_flops(create_layout(model, model.stage_count // 2)) / rate
    duration = f"about {format_duration(seconds)} for a microbatch of a {preset} stage"
    yield "speed", f"{rate / 1e9:,.0f} GFLOP/s, {duration}"
    fitting = format_ranges([index for index in range(model.stage_count) if index not in oversized])
    yield "stages that fit", f"{fitting or 'none'}, of the {model.stage_count} in {preset}"
    if shortage:
        yield "memory", shortage


def _measure_flops_per_second(tested: StageExecutor) -> float:
    size = CPU_HIDDEN_SIZE if tested.device.type == "cpu" else GPU_HIDDEN_SIZE
    model = ModelConfig(
        stage_count=3,
        layer_count=3,
        hidden_size=size,
        intermediate_size=3 * size,
        head_count=size // 128,
        sequence_length=512,
    )
    executor = tested.create_variant(create_layout(model, 1), tested.uses_reference_backend)
    flat = create_initial_weights(executor.layout, seed=0).to(executor.device)
    weights, total = executor.prepare_weights(flat), torch.zeros_like(flat)
    inputs, gradients = torch.randn(2, 1, model.sequence_length, size).to(executor.device)
    durations: list[float] = []
    while sum(durations[1:]) < MEASUREMENT_SECONDS:  # The first call compiles.
        start_time, passes = time.perf_counter(), StagePasses(executor.layout, executor.backend)
        passes.run_forward(weights, [0], inputs, None)
        passes.run_backward(weights, [0], gradients, flat_total=total)
        total[0].item()  # Waits for the device.
        durations.append(time.perf_counter() - start_time)
    return PASS_COUNT * count_pass_flops(executor.layout) / min(durations)

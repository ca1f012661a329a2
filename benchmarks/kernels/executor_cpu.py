"""Time a stage's passes on the CPU, optionally alternating with another version of the sources.

    python benchmarks/kernels/executor_cpu.py --preset home --baseline ../release/src

Each round runs each version in a new process. A line has the milliseconds to prepare one version of
the weights, and those of each pass for one microbatch. Preparation is what the first passes after
`load_weights` take longer than the next ones. To measure AVX2 on a newer processor, set
`NUMBA_CPU_NAME=haswell NUMBA_CPU_FEATURES=+avx,+avx2,+fma ATEN_CPU_CAPABILITY=avx2`.
"""

import argparse
import itertools
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import torch

import stagewise
from stagewise.deployment.run_file import load_config
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout, create_layout

STAGE_INDICES = {"first": 0, "middle": 1, "last": 15}
PHASES = ("prepare", "forward", "backward", "weight gradient")


def time_passes(executor: StageExecutor, batch_size: int) -> np.ndarray:
    """Return the seconds of the forward pass, the backward pass and the weight gradient."""
    layout, keys = executor.layout, list(range(batch_size))
    tokens = torch.randint(layout.model.vocabulary_size, (batch_size, layout.model.sequence_length))
    hidden, gradient = torch.randn(2, *tokens.shape, layout.model.hidden_size)
    gradient *= 1e-4
    executor.clear()
    times = [time.perf_counter()]
    executor.run_forward(
        keys, tokens if layout.is_first else hidden, tokens if layout.is_last else None
    )
    times.append(time.perf_counter())
    executor.run_backward(keys, None if layout.is_last else gradient)
    times.append(time.perf_counter())
    executor.compute_weight_gradient(keys)
    return np.diff([*times, time.perf_counter()])


def measure_stage(layout: StageLayout, batch_size: int, seconds: float) -> list[float]:
    """Return the median milliseconds of `PHASES`."""
    executor = StageExecutor(layout)
    weights = torch.empty(layout.parameter_count).uniform_(-0.035, 0.035)
    executor.load_weights(weights)
    time_passes(executor, batch_size)
    samples, deadline = [], time.monotonic() + seconds
    while not samples or time.monotonic() < deadline:
        executor.unload_weights()
        version = weights.neg_().detach()
        start = time.perf_counter()
        executor.load_weights(version)
        first_seconds = time.perf_counter() - start + time_passes(executor, batch_size)[:2].sum()
        durations = time_passes(executor, batch_size)
        samples.append([first_seconds - durations[:2].sum(), *durations / batch_size])
    return (1000 * np.median(samples, 0)).tolist()


def run_measurement(source_directory: Path) -> np.ndarray:
    command = [sys.executable, *sys.argv, "--measure"]
    environment = os.environ | {"PYTHONPATH": str(source_directory)}
    return np.array(json.loads(subprocess.check_output(command, env=environment)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--preset", choices=["tiny", "home", "7b"], default="home")
    parser.add_argument("--stages", nargs="+", choices=STAGE_INDICES, default=list(STAGE_INDICES))
    parser.add_argument("--batch-sizes", nargs="+", type=int, default=[1, 8])
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=1.0, help="For each case in each round.")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--baseline", type=Path, help="The `src` directory of another version.")
    parser.add_argument("--measure", action="store_true", help="Run once, and print JSON.")
    options = parser.parse_args()
    cases = list(itertools.product(options.stages, options.batch_sizes))
    if options.measure:
        torch.set_num_threads(options.threads)
        model = load_config(None, options.preset).model
        layouts = {name: create_layout(model, index) for name, index in STAGE_INDICES.items()}
        print(
            json.dumps(
                [measure_stage(layouts[name], size, options.seconds) for name, size in cases]
            )
        )
        return
    sources = {"current": Path(stagewise.__file__).parents[1]}
    if options.baseline:
        sources["baseline"] = options.baseline
    # [rounds, versions, cases, phases]
    results = np.array([[*map(run_measurement, sources.values())] for _ in range(options.rounds)])
    for index, (stage, batch_size) in enumerate(cases):
        label = f"{options.preset} {stage:6} batch {batch_size}"
        for version, medians in zip(sources, np.median(results[:, :, index], 0), strict=True):
            fields = (f"{phase} {value:8.3f}" for phase, value in zip(PHASES, medians, strict=True))
            print(f"{label} {version:8}", *fields, sep="  ")
        if options.baseline:
            ratios = np.divide(*results[:, :, index, 1:].sum(-1).T)
            print(f"{label} ratio of the passes in each round: {ratios.round(2)}")


if __name__ == "__main__":
    main()

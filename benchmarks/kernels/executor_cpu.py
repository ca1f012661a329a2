"""Time a stage's passes on the CPU, optionally alternating with another version of the sources.

    python benchmarks/kernels/executor_cpu.py --preset home --baseline ../release/src

Each version runs in its own process, and short rounds alternate, so that both see the same load. A
line has the median milliseconds to prepare one version of the weights, and those of each pass for
one microbatch. To measure AVX2 on a newer processor, set `NUMBA_CPU_NAME=haswell
NUMBA_CPU_FEATURES=+avx,+avx2,+fma ATEN_CPU_CAPABILITY=avx2 MKL_ENABLE_INSTRUCTIONS=AVX2`.
"""

import argparse
import contextlib
import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import torch

import stagewise
from stagewise.deployment.configuration.run_file import load_config
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import create_layout

STAGE_INDICES = {"first": 0, "middle": 1, "last": 15}
PHASES = ("prepare", "forward", "backward", "weight gradient")
ROUND_SECONDS = 0.05
ALLOCATOR_ENVIRONMENT = {"MALLOC_MMAP_THRESHOLD_": str(2**25), "MALLOC_TRIM_THRESHOLD_": str(2**30)}
"""As in the workers of `stagewise local`."""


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


def serve_rounds(options: argparse.Namespace) -> None:
    """For each batch size on standard input, print the median milliseconds of `PHASES`."""
    torch.set_num_threads(options.threads)
    layout = create_layout(load_config(None, options.preset).model, STAGE_INDICES[options.serve])
    executor = StageExecutor(layout)
    weights = torch.empty(layout.parameter_count).uniform_(-0.035, 0.035)
    for batch_size in map(int, sys.stdin):
        samples, deadline = [], time.monotonic() + ROUND_SECONDS
        while not samples or time.monotonic() < deadline:
            start = time.perf_counter()
            executor.load_weights(weights)
            load_seconds = time.perf_counter() - start
            samples.append([load_seconds, *time_passes(executor, batch_size) / batch_size])
        print(*1000 * np.median(samples, 0), flush=True)


def start_version(source_directory: Path, stage: str) -> subprocess.Popen:
    return subprocess.Popen(
        [sys.executable, *sys.argv, "--serve", stage],
        env=os.environ | {"PYTHONPATH": str(source_directory)} | ALLOCATOR_ENVIRONMENT,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )


def run_round(process: subprocess.Popen, batch_size: int) -> np.ndarray:
    assert process.stdout is not None
    print(batch_size, file=process.stdin, flush=True)
    return np.array(process.stdout.readline().split(), float)


def print_results(name: str, batch_size: int, results: np.ndarray) -> None:
    """`results` are [rounds, versions, phases]."""
    label = f"{name} batch {batch_size}"
    for version, medians in zip(("current", "baseline"), np.median(results, 0), strict=False):
        fields = (f"{phase} {value:8.3f}" for phase, value in zip(PHASES, medians, strict=True))
        print(f"{label} {version:8}", *fields, sep="  ")
    if results.shape[1] > 1:
        passes = results[..., 1:].sum(-1)
        ratios = np.divide(*passes.T)
        total_ratios = np.divide(*(results[..., 0] + batch_size * passes).T)
        print(
            f"{label} ratio     passes {np.median(ratios):.2f} ({ratios.min():.2f} to "
            f"{ratios.max():.2f}), with one preparation a batch {np.median(total_ratios):.2f}",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--preset", choices=["tiny", "home", "7b"], default="home")
    parser.add_argument("--stages", nargs="+", choices=STAGE_INDICES, default=list(STAGE_INDICES))
    parser.add_argument("--batch-sizes", nargs="+", type=int, default=[1, 8])
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=21)
    parser.add_argument("--baseline", type=Path, help="The `src` directory of another version.")
    parser.add_argument("--serve", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.serve:
        serve_rounds(options)
        return
    sources = [Path(stagewise.__file__).parents[1], options.baseline]
    for stage in options.stages:
        with contextlib.ExitStack() as stack:
            processes = [
                stack.enter_context(start_version(path, stage)) for path in sources if path
            ]
            for size in options.batch_sizes:
                rounds = range(1 + options.rounds)  # The first is a warm-up.
                results = [[run_round(process, size) for process in processes] for _ in rounds]
                print_results(f"{options.preset} {stage:6}", size, np.array(results[1:]))


if __name__ == "__main__":
    main()

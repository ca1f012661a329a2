"""CPU time of a worker's share: the split backward pass against optimistic autograd.

Usage: python benchmarks/kernels/executor.py

The optimistic variant accumulates into `.grad` during each backward pass, and repeats the forward
and backward passes of the remaining microbatches if one is dropped. Each repetition uses another
copy of the weights, so they are not in the cache, as on a machine with many workers.
"""

import statistics
import time
from collections import defaultdict
from collections.abc import Callable

import torch
from torch import Tensor

from stagewise.config import ModelConfig
from stagewise.model.executor import StageExecutor
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import StageLayout, create_layout
from stagewise.model.reference import run_stage

HOME = ModelConfig(layer_count=32, hidden_size=256, intermediate_size=688, sequence_length=32)
CASES = [  # name, model, batch size, share size
    ("tiny", ModelConfig(), 1, 8),
    ("tiny", ModelConfig(), 8, 8),
    ("tiny", ModelConfig(), 16, 16),
    ("home", HOME, 1, 8),
]
WEIGHT_COPY_COUNT = 8
REPETITION_COUNT = 40


def measure_milliseconds(function: Callable[[], object]) -> float:
    start = time.thread_time()
    function()
    return (time.thread_time() - start) * 1e3


def measure_split(executor: StageExecutor, inputs: Tensor, batch_size: int) -> dict[str, float]:
    keys = list(range(len(inputs)))
    batches = [(keys[i : i + batch_size], inputs[i : i + batch_size]) for i in keys[::batch_size]]
    passes = {
        "forward": lambda: [executor.run_forward(*batch, None) for batch in batches],
        "backward": lambda: [executor.run_backward(*batch) for batch in batches],
        "weight gradient": lambda: executor.compute_weight_gradient(keys),
        "after a drop": lambda: executor.compute_weight_gradient(keys[1:]),
    }
    return {name: measure_milliseconds(function) for name, function in passes.items()}


def measure_optimistic(
    layout: StageLayout, weights: Tensor, inputs: Tensor, batch_size: int
) -> dict[str, float]:
    parameters = {name: view.requires_grad_() for name, view in layout.split(weights).items()}
    batches = [batch.requires_grad_() for batch in inputs.split(batch_size)]
    outputs: list[Tensor] = []

    def flatten_gradients() -> None:
        torch.cat([parameter.grad.flatten() for parameter in parameters.values()])

    def redo_share() -> None:
        for parameter in parameters.values():
            parameter.grad = None
        run_stage(layout, parameters, inputs[1:], None).backward(inputs[1:])
        flatten_gradients()

    passes = {
        "forward": lambda: outputs.extend(run_stage(layout, parameters, x, None) for x in batches),
        "backward": lambda: [y.backward(x) for x, y in zip(batches, outputs, strict=True)],
        "weight gradient": flatten_gradients,
        "after a drop": redo_share,
    }
    return {name: measure_milliseconds(function) for name, function in passes.items()}


def main() -> None:
    torch.set_num_threads(1)
    for name, model, batch_size, share_size in CASES:
        layout = create_layout(model, 1)
        weights = [create_initial_weights(layout, seed) for seed in range(WEIGHT_COPY_COUNT)]
        inputs = torch.randn(share_size, model.sequence_length, model.hidden_size)
        executor = StageExecutor(layout)
        samples = defaultdict(list)
        for repetition in range(REPETITION_COUNT):
            executor.load_weights(weights[repetition % WEIGHT_COPY_COUNT])
            samples["split"].append(measure_split(executor, inputs, batch_size))
            other_weights = weights[(repetition + WEIGHT_COPY_COUNT // 2) % WEIGHT_COPY_COUNT]
            samples["optimistic"].append(
                measure_optimistic(layout, other_weights, inputs, batch_size)
            )
        for variant, rows in samples.items():
            medians = [
                f"{key} {statistics.median(row[key] for row in rows):.2f}" for key in rows[0]
            ]
            print(f"{name}, batch {batch_size}, share {share_size}, {variant} (ms):", *medians)


if __name__ == "__main__":
    main()

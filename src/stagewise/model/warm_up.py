"""Compiles the executor's kernels, which numba would otherwise do within a task's deadline."""

import numpy as np
import torch

from stagewise.config import ModelConfig
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import create_layout
from stagewise.model.operations import BlockSelection


def warm_up_cpu_kernels() -> None:
    """Run every kernel of `CpuOperations`. Their signatures are the same for all models."""
    layout = create_layout(ModelConfig(stage_count=1, layer_count=1), 0)
    tokens = torch.zeros(1, layout.model.sequence_length, dtype=torch.int64)
    executor = StageExecutor(layout)
    executor.load_weights(torch.zeros(layout.parameter_count))
    executor.run_forward([0], tokens, tokens)
    executor.run_backward([0], None)
    executor.compute_weight_gradient([0])
    with executor.select_blocks(BlockSelection(np.arange(1), 1)):
        executor.compute_weight_gradient([0])

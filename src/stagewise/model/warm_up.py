"""Compiles the executor's kernels, which numba would otherwise do within a task's deadline."""

import torch
from msgspec.structs import replace

from stagewise.config import ModelConfig
from stagewise.model.cpu_operations import is_model_small
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import create_layout


def warm_up_executor(model: ModelConfig) -> None:
    """Run every CPU kernel that `model` needs."""
    if not is_model_small(model):
        return
    layout = create_layout(replace(model, stage_count=1, layer_count=1), 0)
    tokens = torch.zeros(1, model.sequence_length, dtype=torch.int64)
    for dtype in (torch.float32,):
        executor = StageExecutor(layout, dtype=dtype)
        executor.load_weights(torch.zeros(layout.parameter_count))
        executor.run_forward([0], tokens, tokens)
        executor.run_backward([0], None)
        executor.compute_weight_gradient([0])

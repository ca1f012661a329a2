"""Initialization that the fork server does once, so that all nodes share its memory.

That includes the executor's kernels, which numba compiles or loads at their first call.
"""

import importlib

import torch
from msgspec.structs import replace

from stagewise.codecs.gradient import GradientCodec
from stagewise.config import RunConfig
from stagewise.model.cpu_operations import is_model_small
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import create_layout
from stagewise.transport.identity import Credentials
from stagewise.transport.tls import TlsNetwork

LAZY_MODULES = ("encodings.idna", "numpy.random", "uvloop")


def warm_up(config: RunConfig) -> None:
    torch.set_num_threads(1)
    for name in LAZY_MODULES:
        importlib.import_module(name)
    TlsNetwork(Credentials.generate(), None)
    if not is_model_small(config.model):
        return
    # One stage of one layer runs every operation of the model.
    layout = create_layout(replace(config.model, stage_count=1, layer_count=1), 0)
    weights = torch.ones(layout.parameter_count)
    GradientCodec(layout, "int1").encode(weights, seed=0)
    # A bfloat16 worker gives its second opinions in float32.
    _run_passes(StageExecutor(layout, dtype=torch.float32), weights)
    if config.local.bfloat16_worker_fraction > 0:
        _run_passes(StageExecutor(layout, dtype=torch.bfloat16), weights)


def _run_passes(executor: StageExecutor, weights: torch.Tensor) -> None:
    executor.load_weights(weights)
    tokens = torch.zeros(1, executor.layout.model.sequence_length, dtype=torch.int64)
    executor.run_forward([0], tokens, tokens)
    executor.run_backward([0], None)
    executor.compute_weight_gradient([0])

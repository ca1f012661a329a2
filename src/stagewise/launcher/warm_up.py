"""Initialization that the fork server does once, so that all nodes share its memory.

The largest part is the matrix kernels, which oneDNN compiles and caches for each shape.
"""

import importlib

import torch
from msgspec.structs import replace

from stagewise.codecs.gradient import INTEGER_CODECS
from stagewise.codecs.stage import StageCodecs
from stagewise.config import RunConfig
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout, create_layout
from stagewise.transport.identity import Credentials
from stagewise.transport.tls import TlsNetwork
from stagewise.worker.engine import MAX_BATCH_SIZE

LAZY_MODULES = ("encodings.idna", "numpy.random", "uvloop")
MAX_MULTIPLICATION_COUNT = 10**8
"""For one microbatch. A larger layer takes too long, and its tensors outweigh its kernels."""
MAX_SHARE_SIZE = 40


def warm_up(config: RunConfig) -> None:
    torch.set_num_threads(1)
    for name in LAZY_MODULES:
        importlib.import_module(name)
    TlsNetwork(Credentials.generate(), None)
    # One stage of one layer has every matrix shape of the model.
    layout = create_layout(replace(config.model, stage_count=1, layer_count=1), 0)
    if layout.parameter_count * layout.model.sequence_length > MAX_MULTIPLICATION_COUNT:
        return
    weights = torch.ones(layout.parameter_count)
    for name in INTEGER_CODECS:
        StageCodecs(layout, config.compression).get_gradient_codec(name).encode(weights, seed=0)
    max_share_size = min(config.training.microbatch_count, MAX_SHARE_SIZE)
    if config.local.bfloat16_worker_fraction < 1:
        _run_batches(layout, torch.float32, max_share_size)
    if config.local.bfloat16_worker_fraction > 0:
        executor, keys = _run_batches(layout, torch.bfloat16, max_share_size)
        for share_size in range(1, min(len(keys), max_share_size) + 1):
            executor.compute_weight_gradient(keys[:share_size])


def _run_batches(
    layout: StageLayout, dtype: torch.dtype, max_share_size: int
) -> tuple[StageExecutor, range]:
    """Run both passes at every batch size. Return the executor and the keys that it holds."""
    executor = StageExecutor(layout, dtype=dtype)
    executor.load_weights(torch.zeros(layout.parameter_count))
    key_count = 0
    for batch_size in range(1, min(max_share_size, MAX_BATCH_SIZE) + 1):
        keys = range(key_count, key_count + batch_size)
        tokens = torch.zeros(batch_size, layout.model.sequence_length, dtype=torch.int64)
        executor.run_forward(keys, tokens, tokens)
        executor.run_backward(keys, None)
        key_count = min(keys.stop, max_share_size)
    return executor, range(key_count)

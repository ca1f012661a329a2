"""Initial weights of a stage: random, or imported from a checkpoint.

Each tensor has its own random stream, derived from the seed and its name, so the whole model does
not depend on `stage_count`.
"""

import math

import numpy as np
import torch
from torch import Tensor

from stagewise.model.layout import StageLayout
from stagewise.model.parameters import Role

STANDARD_DEVIATION = 0.02


def create_initial_weights(layout: StageLayout, seed: int) -> Tensor:
    """Return the stage's flat float32 weights at step 0."""
    if layout.model.checkpoint is not None:
        from stagewise.model.huggingface import load_checkpoint_weights

        return load_checkpoint_weights(layout)
    weights = torch.from_numpy(np.ones(layout.parameter_count, np.float32))
    for name, tensor in layout.split(weights).items():
        role = layout.parameters[name].role
        if tensor.ndim == 1:
            tensor.fill_(role is not Role.BIAS)
            continue
        generator = np.random.default_rng([seed, *name.encode()])
        generator.standard_normal(dtype=np.float32, out=tensor.numpy())
        # Scaling the matrices that write to the residual stream keeps its variance independent
        # of the depth, as in GPT-2.
        writes_residual = role is Role.OUTPUT_PROJECTION
        depth_scale = math.sqrt(2 * layout.model.layer_count) if writes_residual else 1.0
        tensor.mul_(STANDARD_DEVIATION / depth_scale)
    return weights

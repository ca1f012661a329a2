"""AdamW whose result is bit-identical on every CPU.

The kernel uses only float32 additions, multiplications, divisions and square roots, which IEEE 754
defines exactly. It is compiled without `fastmath`, so they are neither reordered nor fused. Torch's
optimizers do not have this property. Powers and cosines depend on the C library, so they are
computed once, into `AdamScalars`, and stored in the update log.
"""

import functools
import math

import msgspec
import numpy as np
import torch
from numba import types
from torch import Tensor

from stagewise.config import OptimizerConfig
from stagewise.jit import compile_kernel, create_input_type
from stagewise.numerics.buffers import allocate_floats
from stagewise.numerics.parallel import map_row_ranges
from stagewise.training.schedule import compute_learning_rate

TILE_SIZE = 1024
CLIPPING_EPSILON = 1e-6
"""The value that `torch.nn.utils.clip_grad_norm_` adds to the norm."""


class AdamScalars(msgspec.Struct, frozen=True):
    """The coefficients of one step, with clipping and bias correction folded in."""

    gradient_scale: float
    beta1: float
    beta2: float
    step_size: float
    epsilon: float
    weight_scale: float


def compute_scalars(config: OptimizerConfig, step: int, global_norm: float) -> AdamScalars:
    """Return the coefficients of the zero-based `step`, given the gradient norm of all stages."""
    learning_rate = compute_learning_rate(config, step)
    second_correction = (1 - config.beta2 ** (step + 1)) ** 0.5
    return AdamScalars(
        gradient_scale=min(config.max_gradient_norm / (global_norm + CLIPPING_EPSILON), 1.0),
        beta1=config.beta1,
        beta2=config.beta2,
        step_size=learning_rate * second_correction / (1 - config.beta1 ** (step + 1)),
        epsilon=config.epsilon * second_correction,
        weight_scale=1 - learning_rate * config.weight_decay,
    )


@compile_kernel("void(f4, f4[::1], u2[::1])")
def _divide_to_bfloat16(divisor: float, values: np.ndarray, output: np.ndarray) -> None:
    for index in range(len(values)):
        pattern = np.float32(values[index] / divisor).view(np.uint32)
        rounded = np.uint32(pattern + 0x7FFF + (pattern >> 16 & 1)) >> 16
        output[index] = 0x7FC0 if math.isnan(values[index]) else rounded


def compute_mean(gradient_sum: Tensor, count: int, dtype: torch.dtype) -> Tensor:
    """Return `gradient_sum / count`, rounded to the nearest float32 or bfloat16."""
    mean, values = allocate_floats(len(gradient_sum), dtype), gradient_sum.numpy()
    if dtype == torch.float32:
        map_row_ranges(lambda part, output: np.divide(part, count, output), values, mean.numpy())
    else:
        patterns = mean.view(torch.uint16).numpy()
        map_row_ranges(functools.partial(_divide_to_bfloat16, count), values, patterns)
    return mean


@compile_kernel(
    *(
        types.void(
            types.UniTuple(types.float32, 8),
            create_input_type(pattern_type),
            *[types.float32[::1]] * 6,
        )
        for pattern_type in (types.uint16, types.uint32)
    )
)
def _update_range(
    scalars: tuple[float, ...],
    patterns: np.ndarray,
    weights: np.ndarray,
    first_moment: np.ndarray,
    second_moment: np.ndarray,
    new_weights: np.ndarray,
    new_first_moment: np.ndarray,
    new_second_moment: np.ndarray,
) -> None:
    gradient_scale, beta1, beta2, step_size, epsilon, weight_scale, rate1, rate2 = scalars
    shift = 32 - 8 * patterns.itemsize
    # With all arrays in one loop, LLVM cannot rule out their overlap, and does not vectorize.
    for start in range(0, len(patterns), TILE_SIZE):
        indices = range(np.uint64(start), np.uint64(min(start + TILE_SIZE, len(patterns))))
        for index in indices:
            gradient = np.uint32(patterns[index] << shift).view(np.float32) * gradient_scale
            new_first_moment[index] = first_moment[index] * beta1 + gradient * rate1
        for index in indices:
            gradient = np.uint32(patterns[index] << shift).view(np.float32) * gradient_scale
            new_second_moment[index] = second_moment[index] * beta2 + gradient * gradient * rate2
        for index in indices:
            update = new_first_moment[index] / (math.sqrt(new_second_moment[index]) + epsilon)
            new_weights[index] = weights[index] * weight_scale - update * step_size


def run_adam_step(
    scalars: AdamScalars, gradient: np.ndarray, tensors: tuple[Tensor, Tensor, Tensor]
) -> list[Tensor]:
    """Return the successors of `tensors`: the weights, the first moment and the second moment.

    `gradient` holds the bit patterns of float32 or bfloat16 values. No input is modified.
    """
    results = [allocate_floats(len(gradient)) for _ in tensors]
    values = (*msgspec.structs.astuple(scalars), 1 - scalars.beta1, 1 - scalars.beta2)
    update_range = functools.partial(_update_range, tuple(map(np.float32, values)))
    map_row_ranges(update_range, gradient, *(tensor.numpy() for tensor in (*tensors, *results)))
    return results

"""AdamW whose result is bit-identical on every CPU.

Each NumPy call below is one float32 addition, multiplication, division or square root, which
IEEE 754 defines exactly. Torch's fused operators and its vector square root do not have this
property. Powers and cosines depend on the C library, so they are computed once, into
`AdamScalars`, and stored in the update log.
"""

from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.floats import allocate_floats
from stagewise.config import OptimizerConfig
from stagewise.training.schedule import compute_learning_rate

CHUNK_SIZE = 1 << 16
PARALLEL_MIN_ELEMENTS = 1 << 24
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


def _update_chunk(
    scalars: AdamScalars, gradient: np.ndarray, old: list[np.ndarray], new: list[np.ndarray]
) -> None:
    weights, first_moment, second_moment = new
    gradient *= scalars.gradient_scale
    np.multiply(old[1], scalars.beta1, out=first_moment)
    first_moment += np.multiply(gradient, 1 - scalars.beta1, out=weights)
    gradient *= gradient
    gradient *= 1 - scalars.beta2
    np.multiply(old[2], scalars.beta2, out=second_moment)
    second_moment += gradient
    update = np.sqrt(second_moment, out=gradient)
    update += scalars.epsilon
    np.divide(first_moment, update, out=update)
    update *= scalars.step_size
    np.multiply(old[0], scalars.weight_scale, out=weights)
    weights -= update


def _copy_to_float32(gradient: np.ndarray) -> np.ndarray:
    if gradient.dtype == np.float32:
        return gradient.copy()
    patterns = gradient.astype(np.uint32)
    patterns <<= 16
    return patterns.view(np.float32)


def run_adam_step(
    scalars: AdamScalars, gradient: np.ndarray, tensors: tuple[Tensor, Tensor, Tensor]
) -> list[Tensor]:
    """Return the successors of `tensors`: the weights, the first moment and the second moment.

    `gradient` holds float32 values, or bfloat16 bit patterns as uint16. No input is modified.
    """
    results = [allocate_floats(len(gradient)) for _ in tensors]
    old, new = ([tensor.numpy() for tensor in group] for group in (tensors, results))

    def update_chunks(starts: range) -> None:
        for start in starts:
            chunk = slice(start, start + starts.step)
            old_chunks, new_chunks = ([array[chunk] for array in group] for group in (old, new))
            _update_chunk(scalars, _copy_to_float32(gradient[chunk]), old_chunks, new_chunks)

    if len(gradient) < PARALLEL_MIN_ELEMENTS:
        update_chunks(range(0, len(gradient), CHUNK_SIZE))
        return results
    # Larger chunks reduce the contention for the interpreter lock.
    starts = range(0, len(gradient), 4 * CHUNK_SIZE)
    with ThreadPoolExecutor(torch.get_num_threads()) as pool:
        list(pool.map(update_chunks, [starts[i : i + 8] for i in range(0, len(starts), 8)]))
    return results

"""AdamW whose result is bit-identical on every CPU.

Each NumPy call below is one float32 addition, multiplication, division or square root, which
IEEE 754 defines exactly. Torch's fused operators and its vector square root do not have this
property. Powers and cosines depend on the C library, so they are computed once, into
`AdamScalars`, and stored in the update log.
"""

import msgspec
import numpy as np
from torch import Tensor

from stagewise.codecs.floats import allocate_floats
from stagewise.config import OptimizerConfig
from stagewise.model.parallel import map_row_ranges
from stagewise.training.schedule import compute_learning_rate

CHUNK_SIZE = 1 << 16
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

    def update_range(*arrays: np.ndarray) -> None:
        # With several threads, larger chunks reduce the contention for the interpreter lock.
        size = CHUNK_SIZE if len(arrays[0]) == len(gradient) else 4 * CHUNK_SIZE
        for start in range(0, len(arrays[0]), size):
            values, *chunks = (array[start : start + size] for array in arrays)
            _update_chunk(scalars, _copy_to_float32(values), chunks[:3], chunks[3:])

    map_row_ranges(update_range, gradient, *(tensor.numpy() for tensor in (*tensors, *results)))
    return results

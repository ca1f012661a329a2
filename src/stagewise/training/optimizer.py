"""The element-wise part of AdamW and Muon, whose result is bit-identical on every CPU.

The kernels use only float32 additions, multiplications, divisions and square roots, which IEEE 754
defines exactly. They are compiled without `fastmath`, so these are neither reordered nor fused.
Torch's optimizers do not have this property. Powers and cosines depend on the C library, so they
are computed once, into `StepScalars`, and stored in the update log.

A step transforms one buffer in place: from the gradient, to the direction, to the new weights.
"""

import math

import msgspec
import numpy as np

from stagewise.config import RunConfig
from stagewise.jit import compile_kernel
from stagewise.training.schedule import compute_depth, compute_step_rate

CLIPPING_EPSILON = 1e-6
"""The value that `torch.nn.utils.clip_grad_norm_` adds to the norm."""


class StepScalars(msgspec.Struct, frozen=True):
    """The coefficients of one step, with averaging, clipping and bias correction folded in."""

    gradient_scale: float
    beta1: float
    beta2: float
    step_size: float
    epsilon: float
    weight_scale: float
    gradient_fraction: float = 0.0
    uses_muon: bool = False
    muon_momentum: float = 0.0
    muon_step_size: float = 0.0
    prediction_step_count: float = 0.0


def compute_scalars(
    config: RunConfig, step: int, global_norm: float, microbatch_count: float
) -> StepScalars:
    """Return the coefficients of the zero-based `step`, for the sum of the microbatches."""
    optimizer = config.optimizer
    learning_rate = compute_step_rate(config, step)
    clipping_scale = min(optimizer.max_gradient_norm / (global_norm + CLIPPING_EPSILON), 1.0)
    second_correction = (1 - optimizer.beta2 ** (step + 1)) ** 0.5
    return StepScalars(
        gradient_scale=clipping_scale / microbatch_count,
        # With its bias correction in the decay, the first moment is a weighted mean of the
        # gradients, even after `optimizer.beta1` has changed.
        beta1=1 - (1 - optimizer.beta1) / (1 - optimizer.beta1 ** (step + 1)),
        beta2=optimizer.beta2,
        step_size=learning_rate * second_correction,
        epsilon=optimizer.epsilon * second_correction,
        weight_scale=1 - learning_rate * optimizer.weight_decay,
        gradient_fraction=optimizer.gradient_fraction,
        uses_muon=optimizer.name == "muon",
        muon_momentum=optimizer.muon_momentum,
        muon_step_size=learning_rate,
        prediction_step_count=compute_depth(config.training, step + 1) - 1,
    )


@compile_kernel(f"void(UniTuple(f4, 10), b1[::1], {', '.join(['f4[:, ::1]'] * 5)})")
def update_moment_range(
    scalars: tuple[float, ...],
    muon_mask: np.ndarray,
    values: np.ndarray,
    first: np.ndarray,
    second: np.ndarray,
    new_first: np.ndarray,
    new_second: np.ndarray,
) -> None:
    """Replace the gradient in `values` by AdamW's direction, or by Muon's input matrix.

    Muon's blocks keep a second moment too, so that a run can change to AdamW.
    """
    gradient_scale, epsilon, beta1, beta2, momentum, fraction = scalars[:6]
    rate1, rate2, momentum_rate, rest = scalars[6:]
    indices = range(values.shape[1])
    # With all arrays in one loop, LLVM cannot rule out their overlap, and does not vectorize.
    for block in range(len(values)):
        decay, rate = (momentum, momentum_rate) if muon_mask[block] else (beta1, rate1)
        for index in indices:
            values[block, index] *= gradient_scale
        for index in indices:
            new_first[block, index] = first[block, index] * decay + values[block, index] * rate
        for index in indices:
            gradient = values[block, index]
            new_second[block, index] = second[block, index] * beta2 + gradient * gradient * rate2
        for index in indices:
            moment = new_first[block, index]
            mixture = moment * rest + values[block, index] * fraction
            values[block, index] = mixture if fraction else moment
        if not muon_mask[block]:
            for index in indices:
                values[block, index] /= math.sqrt(new_second[block, index]) + epsilon


def list_moment_coefficients(scalars: StepScalars) -> tuple[np.float32, ...]:
    """Return the first argument of `update_moment_range`."""
    fractions = (scalars.beta1, scalars.beta2, scalars.muon_momentum, scalars.gradient_fraction)
    rests = (1 - item for item in fractions)
    return tuple(map(np.float32, (scalars.gradient_scale, scalars.epsilon, *fractions, *rests)))


def list_weight_coefficients(scalars: StepScalars) -> tuple[np.float32, ...]:
    """Return the scalar arguments of `update_weight_range`, and that of `predict_range`."""
    factors = scalars.weight_scale, scalars.step_size, scalars.muon_step_size
    return tuple(map(np.float32, (*factors, scalars.prediction_step_count)))


@compile_kernel("void(f4, f4, f4, b1[::1], f4[:, ::1], f4[:, ::1])")
def update_weight_range(
    weight_scale: float,
    adam_step_size: float,
    muon_step_size: float,
    muon_mask: np.ndarray,
    values: np.ndarray,
    weights: np.ndarray,
) -> None:
    for block in range(len(values)):
        step_size = muon_step_size if muon_mask[block] else adam_step_size
        for index in range(values.shape[1]):
            update = values[block, index] * step_size
            values[block, index] = weights[block, index] * weight_scale - update


@compile_kernel("void(f4, f4[::1], f4[::1], f4[::1])")
def predict_range(
    step_count: float, previous: np.ndarray, weights: np.ndarray, output: np.ndarray
) -> None:
    """Extrapolate the last update to the step that will apply the gradient of `output`."""
    for index in range(len(weights)):
        output[index] = weights[index] + (weights[index] - previous[index]) * step_count

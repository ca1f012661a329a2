"""The element-wise passes of an optimizer step, and of its replay.

Memory bandwidth bounds them. Each runs the kernels of `optimizer` and `update_codec` on one tile at
a time, so it reads and writes a tensor at most once. The arguments from `muon_mask` to `direction`
are a `LoggedFields`.
"""

import numpy as np
from numba import boolean, float32, types, uint8, uint16

from stagewise.jit import compile_helper, compile_kernel, create_input_type
from stagewise.training.optimizer import predict_range, update_moment_range, update_weight_range
from stagewise.training.update_codec import (
    DIRECTION_FIELD,
    GRADIENT_FIELD,
    decode_range,
    encode_range,
)

TILE_BLOCK_COUNT = 16
_BLOCKS = float32[:, ::1]
_MOMENT_COEFFICIENTS, _WEIGHT_COEFFICIENTS = (types.UniTuple(float32, size) for size in (10, 4))
_FIELDS = boolean[::1], uint16[:, ::1], uint8[:, ::1], _BLOCKS, _BLOCKS
_INPUT_FIELDS = *_FIELDS[:2], create_input_type(uint8, 2), *_FIELDS[3:]


@compile_helper
def _copy_values(target: np.ndarray, source: np.ndarray) -> None:
    """A slice assignment is not vectorized."""
    flat_target, flat_source = target.ravel(), source.ravel()
    for index in range(len(flat_target)):
        flat_target[index] = flat_source[index]


@compile_helper
def _load_field(
    field: int,
    muon_mask: np.ndarray,
    values: np.ndarray,
    bounds: np.ndarray,
    codes: np.ndarray,
    floats: np.ndarray,
) -> None:
    if codes.shape[1]:
        decode_range(field, muon_mask, values, bounds, codes)
    elif floats.shape[1]:
        _copy_values(values, floats)


@compile_helper
def _store_field(
    field: int,
    muon_mask: np.ndarray,
    values: np.ndarray,
    bounds: np.ndarray,
    codes: np.ndarray,
    floats: np.ndarray,
) -> None:
    """Round `values` to what `_load_field` will return."""
    if codes.shape[1]:
        encode_range(field, muon_mask, values, bounds, codes)
        decode_range(field, muon_mask, values, bounds, codes)
    elif floats.shape[1]:
        _copy_values(floats, values)


@compile_helper
def _update_weights(
    coefficients: tuple[float, ...],
    muon_mask: np.ndarray,
    values: np.ndarray,
    weights: np.ndarray,
    predicted: np.ndarray,
) -> None:
    """Replace the direction in `values` by the new weights. `predicted` may have no columns."""
    weight_scale, step_size, muon_step_size, prediction_step_count = coefficients
    update_weight_range(weight_scale, step_size, muon_step_size, muon_mask, values, weights)
    if predicted.shape[1] and prediction_step_count:
        predict_range(prediction_step_count, weights.ravel(), values.ravel(), predicted.ravel())
    elif predicted.shape[1]:
        _copy_values(predicted, values)


@compile_kernel(types.void(_MOMENT_COEFFICIENTS, *_FIELDS, *[_BLOCKS] * 3))
def log_gradient(
    coefficients: tuple[float, ...],
    muon_mask: np.ndarray,
    bounds: np.ndarray,
    codes: np.ndarray,
    gradient: np.ndarray,
    direction: np.ndarray,
    values: np.ndarray,
    first: np.ndarray,
    second: np.ndarray,
) -> None:
    """Log the gradient in `values`, and replace it by AdamW's direction or Muon's input."""
    scratch = np.empty((2, TILE_BLOCK_COUNT, values.shape[1]), np.float32)
    for start in range(0, len(muon_mask), TILE_BLOCK_COUNT):
        tile = slice(start, start + TILE_BLOCK_COUNT)
        mask, part = muon_mask[tile], values[tile]
        _store_field(GRADIENT_FIELD, mask, part, bounds[tile], codes[tile], gradient[tile])
        # Muon's input does not depend on the second moment, so that is not read.
        squares = first[tile] if mask.all() else second[tile]
        update_moment_range(coefficients, mask, part, first[tile], squares, scratch[0], scratch[1])


@compile_kernel(types.void(_WEIGHT_COEFFICIENTS, *_FIELDS, *[_BLOCKS] * 3))
def apply_direction(
    coefficients: tuple[float, ...],
    muon_mask: np.ndarray,
    bounds: np.ndarray,
    codes: np.ndarray,
    gradient: np.ndarray,
    direction: np.ndarray,
    values: np.ndarray,
    weights: np.ndarray,
    predicted: np.ndarray,
) -> None:
    """Log Muon's direction in `values`, and replace every direction by the new weights."""
    for start in range(0, len(muon_mask), TILE_BLOCK_COUNT):
        tile = slice(start, start + TILE_BLOCK_COUNT)
        mask, part = muon_mask[tile], values[tile]
        _store_field(DIRECTION_FIELD, mask, part, bounds[tile], codes[tile], direction[tile])
        _update_weights(coefficients, mask, part, weights[tile], predicted[tile])


@compile_kernel(types.void(_MOMENT_COEFFICIENTS, *_FIELDS, *[_BLOCKS] * 4))
def advance_moments(
    coefficients: tuple[float, ...],
    muon_mask: np.ndarray,
    bounds: np.ndarray,
    codes: np.ndarray,
    gradient: np.ndarray,
    direction: np.ndarray,
    first: np.ndarray,
    second: np.ndarray,
    new_first: np.ndarray,
    new_second: np.ndarray,
) -> None:
    scratch = np.empty((TILE_BLOCK_COUNT, first.shape[1]), np.float32)
    for start in range(0, len(muon_mask), TILE_BLOCK_COUNT):
        tile = slice(start, start + TILE_BLOCK_COUNT)
        mask = muon_mask[tile]
        values = scratch[: len(mask)]
        _load_field(GRADIENT_FIELD, mask, values, bounds[tile], codes[tile], gradient[tile])
        update_moment_range(
            coefficients, mask, values, first[tile], second[tile], new_first[tile], new_second[tile]
        )


@compile_kernel(
    types.void(_MOMENT_COEFFICIENTS, _WEIGHT_COEFFICIENTS, *_INPUT_FIELDS, *[_BLOCKS] * 4)
)
def replay_step(
    moment_coefficients: tuple[float, ...],
    weight_coefficients: tuple[float, ...],
    muon_mask: np.ndarray,
    bounds: np.ndarray,
    codes: np.ndarray,
    gradient: np.ndarray,
    direction: np.ndarray,
    weights: np.ndarray,
    first: np.ndarray,
    second: np.ndarray,
    predicted: np.ndarray,
) -> None:
    """Update the tensors in place."""
    scratch = np.empty((3, TILE_BLOCK_COUNT, weights.shape[1]), np.float32)
    for start in range(0, len(muon_mask), TILE_BLOCK_COUNT):
        tile = slice(start, start + TILE_BLOCK_COUNT)
        mask = muon_mask[tile]
        values, new_first = scratch[0, : len(mask)], scratch[1, : len(mask)]
        new_second = scratch[2, : len(mask)]
        _load_field(GRADIENT_FIELD, mask, values, bounds[tile], codes[tile], gradient[tile])
        update_moment_range(
            moment_coefficients, mask, values, first[tile], second[tile], new_first, new_second
        )
        _copy_values(first[tile], new_first)
        _copy_values(second[tile], new_second)
        _load_field(DIRECTION_FIELD, mask, values, bounds[tile], codes[tile], direction[tile])
        _update_weights(weight_coefficients, mask, values, weights[tile], predicted[tile])
        _copy_values(weights[tile], values)

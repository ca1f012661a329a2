"""Applies update logs to a stage's tensors, in place.

A takeover replays dozens of logs, and memory bandwidth bounds each one. The kernels of a step
therefore run on one tile at a time, so each tensor is read and written once.
"""

import functools
from typing import NamedTuple

import msgspec
import numpy as np
from numba import boolean, float32, types, uint8, uint16
from torch import Tensor

from stagewise.codecs.replica import MAX_BLOCK_SIZE, ReplicaCodec
from stagewise.jit import compile_helper, compile_kernel, create_input_type
from stagewise.model.layout import StageLayout
from stagewise.numerics.parallel import map_row_ranges
from stagewise.protocol.parts import Buffer
from stagewise.training.muon import create_muon_mask
from stagewise.training.optimizer import (
    list_moment_coefficients,
    predict_range,
    update_moment_range,
    update_weight_range,
)
from stagewise.training.state import StateError, UpdateLog
from stagewise.training.update_codec import (
    DIRECTION_FIELD,
    GRADIENT_FIELD,
    UpdateCodec,
    decode_range,
)

TILE_BLOCK_COUNT = 16


class StateTensors(NamedTuple):
    """The tensors of a `StageState`, which share no memory."""

    weights: Tensor
    first_moment: Tensor
    second_moment: Tensor
    replica: Tensor


@compile_helper
def _copy_values(target: np.ndarray, source: np.ndarray) -> None:
    """A slice assignment is not vectorized."""
    flat_target, flat_source = target.ravel(), source.ravel()
    for index in range(len(flat_target)):
        flat_target[index] = flat_source[index]


@compile_kernel(
    types.void(
        *(types.UniTuple(float32, 10), types.UniTuple(float32, 4), boolean, boolean[::1]),
        *(uint16[:, ::1], create_input_type(uint8, 2), *[float32[:, ::1]] * 6),
    )
)
def _replay_range(
    moment_coefficients: tuple[float, ...],
    weight_coefficients: tuple[float, ...],
    predicts_replica: bool,
    muon_mask: np.ndarray,
    bounds: np.ndarray,
    codes: np.ndarray,
    gradient: np.ndarray,
    direction: np.ndarray,
    weights: np.ndarray,
    first: np.ndarray,
    second: np.ndarray,
    replica: np.ndarray,
) -> None:
    """Either `bounds` and `codes`, or `gradient` and `direction`, have no columns."""
    scratch = np.empty((3, TILE_BLOCK_COUNT, weights.shape[1]), np.float32)
    weight_scale, step_size, muon_step_size, prediction_step_count = weight_coefficients
    for start in range(0, len(muon_mask), TILE_BLOCK_COUNT):
        tile = slice(start, start + TILE_BLOCK_COUNT)
        mask = muon_mask[tile]
        values, new_first = scratch[0, : len(mask)], scratch[1, : len(mask)]
        new_second = scratch[2, : len(mask)]
        if codes.shape[1]:
            decode_range(GRADIENT_FIELD, mask, values, bounds[tile], codes[tile])
        else:
            _copy_values(values, gradient[tile])
        update_moment_range(
            moment_coefficients, mask, values, first[tile], second[tile], new_first, new_second
        )
        _copy_values(first[tile], new_first)
        _copy_values(second[tile], new_second)
        if codes.shape[1]:
            decode_range(DIRECTION_FIELD, mask, values, bounds[tile], codes[tile])
        elif direction.shape[1]:
            _copy_values(values, direction[tile])
        update_weight_range(weight_scale, step_size, muon_step_size, mask, values, weights[tile])
        if predicts_replica and prediction_step_count:
            previous, predicted = np.ravel(weights[tile]), np.ravel(replica[tile])
            predict_range(prediction_step_count, previous, np.ravel(values), predicted)
        elif predicts_replica:
            _copy_values(replica[tile], values)
        _copy_values(weights[tile], values)


def decode_update_log(log: Buffer, expected_version: int) -> UpdateLog:
    try:
        update = msgspec.msgpack.decode(log, type=UpdateLog)
    except msgspec.DecodeError as error:
        raise StateError(f"the update log is malformed: {error}") from error
    if update.version != expected_version:
        raise StateError(f"the log has version {update.version}, expected {expected_version}")
    return update


def replay_update(tensors: StateTensors, layout: StageLayout, update: UpdateLog, stop: int) -> None:
    """Apply `update` to the parameters before index `stop`."""
    scalars, has_delta = update.scalars, update.replica_codec != "float32"
    mask = create_muon_mask(layout, scalars.uses_muon)
    codec = UpdateCodec(update.gradient_type, mask, layout.parameter_count)
    if (size := len(update.gradient)) != codec.payload_size:
        raise StateError(f"the gradient has {size} bytes, expected {codec.payload_size}")
    # The kernels update whole blocks.
    remainders = [tensor[stop : stop + MAX_BLOCK_SIZE].clone() for tensor in tensors]
    factors = (scalars.weight_scale, scalars.step_size, scalars.muon_step_size)
    replay_range = functools.partial(
        _replay_range,
        list_moment_coefficients(scalars),
        tuple(map(np.float32, (*factors, scalars.prediction_step_count))),
        not has_delta,
    )
    blocks = [tensor.numpy().reshape(len(mask), -1) for tensor in tensors]
    block_count = -(-stop // blocks[0].shape[1])
    arrays = (mask, *codec.view_fields(update.gradient), *blocks)
    map_row_ranges(replay_range, *(array[:block_count] for array in arrays))
    if has_delta:
        replica_codec = ReplicaCodec(layout, update.replica_codec)
        replica_codec.apply_delta_in_place(tensors.replica, update.replica_delta, stop)
    for tensor, remainder in zip(tensors, remainders, strict=True):
        tensor[stop : stop + MAX_BLOCK_SIZE] = remainder

"""Applies update logs to a stage's tensors, in place."""

import functools
from typing import NamedTuple

import msgspec
import numpy as np
from torch import Tensor

from stagewise.codecs.replica import MAX_BLOCK_SIZE, ReplicaCodec
from stagewise.model.layout import StageLayout
from stagewise.numerics.parallel import map_row_ranges
from stagewise.protocol.parts import Buffer
from stagewise.training.muon import create_muon_mask
from stagewise.training.optimizer import list_moment_coefficients, list_weight_coefficients
from stagewise.training.state import StateError, UpdateLog
from stagewise.training.step_kernels import replay_step
from stagewise.training.update_codec import UpdateCodec


class StateTensors(NamedTuple):
    """The tensors of a `StageState`, which share no memory."""

    weights: Tensor
    first_moment: Tensor
    second_moment: Tensor
    replica: Tensor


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
    replay_range = functools.partial(
        replay_step, list_moment_coefficients(scalars), list_weight_coefficients(scalars)
    )
    blocks = [tensor.numpy().reshape(len(mask), -1) for tensor in tensors]
    if has_delta:
        blocks[-1] = np.empty((len(mask), 0), np.float32)
    block_count = -(-stop // blocks[0].shape[1])
    arrays = (*codec.read_fields(update.gradient), *blocks)
    map_row_ranges(replay_range, *(array[:block_count] for array in arrays))
    if has_delta:
        replica_codec = ReplicaCodec(layout, update.replica_codec)
        replica_codec.apply_delta_in_place(tensors.replica, update.replica_delta, stop)
    for tensor, remainder in zip(tensors, remainders, strict=True):
        tensor[stop : stop + MAX_BLOCK_SIZE] = remainder

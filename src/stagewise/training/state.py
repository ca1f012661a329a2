"""The training state of one stage, its transition, and the log of a transition.

An update log holds one step's gradient, Muon's direction, the optimizer's coefficients and the
replica delta. `apply_gradient` and `replay_update` run the same exact arithmetic on those values,
so a snapshot and the logs after it reproduce a state bit for bit, on any CPU and under any later
configuration.
"""

import functools
import math
from dataclasses import dataclass
from typing import Literal

import msgspec
import numpy as np
from torch import Tensor

from stagewise.codecs.replica import ReplicaCodec, hash_weights
from stagewise.config import RunConfig
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import StageLayout
from stagewise.numerics.buffers import (
    allocate_bytes,
    allocate_floats,
    concatenate_buffers,
    fill_with_zeros,
)
from stagewise.numerics.parallel import map_row_ranges
from stagewise.protocol.parts import MIN_SHARED_BYTES, encode_parts
from stagewise.training.moments import Moments, PendingGradient
from stagewise.training.muon import create_muon_mask, orthogonalize_matrices
from stagewise.training.optimizer import (
    StepScalars,
    compute_scalars,
    list_moment_coefficients,
    list_weight_coefficients,
)
from stagewise.training.schedule import compute_delta_pass_count
from stagewise.training.step_kernels import apply_direction, log_gradient
from stagewise.training.update_codec import LoggedFields, UpdateCodec, ValueType

LOG_MARGIN_BYTES = 4096
"""Room for the short fields on each side of a log's gradient."""


class StateError(ValueError):
    """A gradient, snapshot or update log is invalid, or does not belong to the given state."""


@dataclass(frozen=True, eq=False)
class StageState:
    """A stage after `version` steps. Its flat float32 tensors must not be modified."""

    version: int
    weights: Tensor
    moments: Moments
    replica: Tensor
    """What the workers compute on: an approximation of `predict_range`."""
    weights_hash: str
    replica_hash: str


@dataclass(frozen=True, eq=False)
class StateUpdate:
    """The result of one optimizer step."""

    state: StageState
    log: memoryview
    replica_delta: memoryview


class UpdateLog(msgspec.Struct):
    format_version: Literal[1, 2]
    version: int
    """The version of the resulting state, whose hashes follow."""
    weights_hash: str
    replica_hash: str
    scalars: StepScalars
    gradient_type: ValueType
    gradient: memoryview
    """A payload of `UpdateCodec`."""
    replica_codec: str
    replica_delta: memoryview
    """Empty for the `float32` codec, whose replica is the predicted weights."""


def create_state(version: int, weights: Tensor, moments: Moments, replica: Tensor) -> StageState:
    weights_hash = hash_weights(weights)
    replica_hash = weights_hash if replica is weights else hash_weights(replica)
    return StageState(version, weights, moments, replica, weights_hash, replica_hash)


def create_initial_state(layout: StageLayout, config: RunConfig) -> StageState:
    """Return the state of version 0."""
    weights = create_initial_weights(layout, config.training.seed)
    replica = ReplicaCodec(layout, config.compression.weights).create_replica(weights)
    first_moment, second_moment = (fill_with_zeros(allocate_floats(len(weights))) for _ in range(2))
    return create_state(0, weights, Moments(first_moment, second_moment), replica)


def apply_gradient(
    state: StageState,
    layout: StageLayout,
    config: RunConfig,
    gradient_sum: Tensor,
    global_norm: float,
    microbatch_count: float = 1,
) -> StateUpdate:
    """Run one optimizer step. `global_norm` is the norm of the mean gradients of all stages.

    `gradient_sum` is overwritten: its memory holds the new weights.
    """
    if not math.isfinite(global_norm):
        raise StateError(f"global_norm is {global_norm}, expected a finite value")
    scalars = compute_scalars(config, state.version, float(global_norm), microbatch_count)
    value_type: ValueType = "float32" if config.compression.weight_gradient == "float32" else "int8"
    weights, codec = gradient_sum, ReplicaCodec(layout, config.compression.weights)
    mask = create_muon_mask(layout, scalars.uses_muon)
    update_codec = UpdateCodec(value_type, mask, len(weights))
    moments = state.moments.compute_tensors()  # It releases the previous log.
    pass_count = compute_delta_pass_count(config.training, state.version)
    delta_size = 0 if codec.name == "float32" else codec.get_delta_size(pass_count)
    buffer = allocate_bytes(update_codec.payload_size + delta_size + 2 * LOG_MARGIN_BYTES)
    payload = buffer[LOG_MARGIN_BYTES:][: update_codec.payload_size]
    fields = update_codec.view_fields(payload)
    replica = _run_optimizer(state, layout, scalars, fields, weights)
    delta = codec.encode_delta(replica, state.replica, pass_count)
    if codec.name != "float32":
        del replica  # The next allocation reuses its memory.
        replica = codec.apply_delta(state.replica, delta)
    new_moments = Moments(*moments, PendingGradient(scalars, fields))
    result = create_state(state.version + 1, weights, new_moments, replica)
    log = UpdateLog(
        format_version=2,
        version=result.version,
        weights_hash=result.weights_hash,
        replica_hash=result.replica_hash,
        scalars=scalars,
        gradient_type=value_type,
        gradient=payload.data,
        replica_codec=codec.name,
        replica_delta=memoryview(b"") if codec.name == "float32" else delta,
    )
    return StateUpdate(result, _encode_log(log, buffer), delta)


def _encode_log(log: UpdateLog, buffer: np.ndarray) -> memoryview:
    """`log.gradient` follows the margin in `buffer`, where it stays unless it is short."""
    parts = encode_parts(log)
    if len(log.gradient) < MIN_SHARED_BYTES:
        return concatenate_buffers(parts)
    start = stop = LOG_MARGIN_BYTES - len(parts[0])
    for index, part in enumerate(parts):
        if index != 1:
            np.copyto(buffer[stop : stop + len(part)], np.frombuffer(part, np.uint8))
        stop += len(part)
    return buffer[start:stop].data


def _run_optimizer(
    state: StageState,
    layout: StageLayout,
    scalars: StepScalars,
    fields: LoggedFields,
    buffer: Tensor,
) -> Tensor:
    """Replace the gradient in `buffer` by the new weights, and log it. Return their prediction."""

    def view_blocks(*tensors: Tensor) -> list[np.ndarray]:
        return [flat.numpy().reshape(len(fields.muon_mask), -1) for flat in tensors]

    log_range = functools.partial(log_gradient, list_moment_coefficients(scalars))
    map_row_ranges(log_range, *fields, *view_blocks(buffer, *state.moments.compute_tensors()))
    if scalars.uses_muon:
        orthogonalize_matrices(layout, buffer.numpy(), allows_integers=fields.codes.size > 0)
    predicted = allocate_floats(len(buffer)) if scalars.prediction_step_count else buffer[:0]
    apply_range = functools.partial(apply_direction, list_weight_coefficients(scalars))
    map_row_ranges(apply_range, *fields, *view_blocks(buffer, state.weights, predicted))
    return predicted if scalars.prediction_step_count else buffer

"""The training state of one stage, its transition, and the log of a transition.

An update log holds one step's gradient, optimizer coefficients and replica delta. `apply_gradient`
and `replay_update` run the same exact arithmetic on those values, so a snapshot and the logs after
it reproduce a state bit for bit, on any CPU and under any later configuration.
"""

import math
from dataclasses import dataclass
from typing import Literal, TypeVar

import msgspec
import numpy as np
from torch import Tensor

from stagewise.codecs.floats import FLOAT_TYPES, view_bytes
from stagewise.codecs.replica import ReplicaCodec, hash_weights
from stagewise.config import RunConfig
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import StageLayout
from stagewise.numerics.buffers import allocate_floats, concatenate_buffers
from stagewise.protocol.parts import Buffer, encode_parts
from stagewise.training.optimizer import AdamScalars, compute_mean, compute_scalars, run_adam_step

Record = TypeVar("Record")


class StateError(ValueError):
    """A gradient, snapshot or update log is invalid, or does not belong to the given state."""


@dataclass(frozen=True, eq=False)
class StageState:
    """A stage after `version` steps. Its flat float32 tensors must not be modified."""

    version: int
    weights: Tensor
    first_moment: Tensor
    second_moment: Tensor
    replica: Tensor
    """The approximation of `weights` on which the workers compute."""
    weights_hash: str
    replica_hash: str


@dataclass(frozen=True, eq=False)
class StateUpdate:
    """The result of one optimizer step."""

    state: StageState
    log: memoryview
    replica_delta: memoryview


class _UpdateLog(msgspec.Struct):
    format_version: Literal[1]
    version: int
    """The version of the resulting state, whose hashes follow."""
    weights_hash: str
    replica_hash: str
    scalars: AdamScalars
    gradient_type: Literal["float32", "bfloat16"]
    gradient: memoryview
    replica_codec: str
    replica_delta: memoryview
    """Empty for the `float32` codec, whose replica is the weights."""


def create_state(
    version: int, weights: Tensor, first_moment: Tensor, second_moment: Tensor, replica: Tensor
) -> StageState:
    weights_hash = hash_weights(weights)
    replica_hash = weights_hash if replica is weights else hash_weights(replica)
    return StageState(
        version, weights, first_moment, second_moment, replica, weights_hash, replica_hash
    )


def _decode_record(data: Buffer, record_type: type[Record], description: str) -> Record:
    try:
        return msgspec.msgpack.decode(data, type=record_type)
    except msgspec.DecodeError as error:
        raise StateError(f"the {description} is malformed: {error}") from error


def _run_optimizer(
    state: StageState, scalars: AdamScalars, gradient: memoryview, gradient_type: str
) -> list[Tensor]:
    expected_size = len(state.weights) * FLOAT_TYPES[gradient_type].itemsize
    if len(gradient) != expected_size:
        raise StateError(f"the gradient has {len(gradient)} bytes, expected {expected_size}")
    values = np.frombuffer(gradient, np.uint32 if gradient_type == "float32" else np.uint16)
    return run_adam_step(scalars, values, (state.weights, state.first_moment, state.second_moment))


def create_initial_state(layout: StageLayout, config: RunConfig) -> StageState:
    """Return the state of version 0."""
    weights = create_initial_weights(layout, config.training.seed)
    replica = ReplicaCodec(layout, config.compression.weights).create_replica(weights)
    first_moment, second_moment = (allocate_floats(len(weights)).zero_() for _ in range(2))
    return create_state(0, weights, first_moment, second_moment, replica)


def apply_gradient(
    state: StageState,
    layout: StageLayout,
    config: RunConfig,
    gradient_sum: Tensor,
    global_norm: float,
    microbatch_count: int = 1,
) -> StateUpdate:
    """Run one optimizer step. `global_norm` is the norm of the mean gradients of all stages.

    Unless `compression.weight_gradient` is `float32`, the gradient is rounded to bfloat16 before
    use, which halves the log.
    """
    if not math.isfinite(global_norm):
        raise StateError(f"global_norm is {global_norm}, expected a finite value")
    gradient_type: Literal["float32", "bfloat16"] = (
        "float32" if config.compression.weight_gradient == "float32" else "bfloat16"
    )
    gradient = view_bytes(compute_mean(gradient_sum, microbatch_count, FLOAT_TYPES[gradient_type]))
    scalars = compute_scalars(config.optimizer, state.version, float(global_norm))
    weights, first_moment, second_moment = _run_optimizer(state, scalars, gradient, gradient_type)
    codec = ReplicaCodec(layout, config.compression.weights)
    delta = codec.encode_delta(weights, state.replica)
    replica = weights if codec.name == "float32" else codec.apply_delta(state.replica, delta)
    result = create_state(state.version + 1, weights, first_moment, second_moment, replica)
    log = _UpdateLog(
        format_version=1,
        version=result.version,
        weights_hash=result.weights_hash,
        replica_hash=result.replica_hash,
        scalars=scalars,
        gradient_type=gradient_type,
        gradient=gradient,
        replica_codec=codec.name,
        replica_delta=memoryview(b"") if replica is weights else delta,
    )
    return StateUpdate(result, concatenate_buffers(encode_parts(log)), delta)


def replay_update(state: StageState, layout: StageLayout, log: Buffer) -> StageState:
    """Return the state that `log` produced from `state`, checked against the logged hashes."""
    update = _decode_record(log, _UpdateLog, "update log")
    if update.version != state.version + 1:
        raise StateError(f"the log has version {update.version}, expected {state.version + 1}")
    weights, first_moment, second_moment = _run_optimizer(
        state, update.scalars, update.gradient, update.gradient_type
    )
    replica = weights
    if update.replica_codec != "float32":
        codec = ReplicaCodec(layout, update.replica_codec)
        replica = codec.apply_delta(state.replica, update.replica_delta)
    result = create_state(update.version, weights, first_moment, second_moment, replica)
    if (result.weights_hash, result.replica_hash) != (update.weights_hash, update.replica_hash):
        raise StateError(f"the replay of version {update.version} does not match the logged hashes")
    return result

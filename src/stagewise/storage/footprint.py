"""The memory and the disk space that stages need on a verifier, and whether it has them. Pure.

`stagewise init`, a starting verifier and the placement of stages all use these estimates. The
codecs are not imported, because their first import compiles kernels for over 10 s.
"""

import functools
import math
import string
from collections.abc import Collection, Sequence
from typing import NamedTuple

from rich.filesize import decimal as format_bytes

from stagewise.config import RunConfig
from stagewise.model.checked_channels import count_checksum_channels, count_hand_off_channels
from stagewise.model.layout import StageLayout, create_layout
from stagewise.protocol.trusted import Capacity
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.peers import get_verifier_addresses

PROCESS_BYTES = 400_000_000
"""An interpreter with PyTorch loaded."""
COMPONENT_BYTES_PER_ROW = 1.35
SCALE_OVERHEAD = 1 / 16
"""The size of an integer code's scales, relative to its values."""
MAX_AUTO_UPLOAD_BYTES = 128 << 20
"""`auto` selects no larger upload, because a verifier holds all those of its open attempts."""
MIN_LARGE_REPLICA_BYTES = 256 << 20
"""From this size, a stage has two replicas in memory: the newest, and the previous or the next. The
steps of a smaller stage are so short that a `Plan` can overtake one of an older version."""
MIN_DELTA_COUNT = 8
UPLOAD_BUDGET_BYTES = 4_500_000_000
"""Beyond this total, only the oldest open attempt of a stage requests uploads."""
BACKGROUND_BYTES_PER_SECOND = 200e6
"""What a verifier sends beside its steps. A sixth of 10 Gbit/s slows them by at most a fifth."""
BACKGROUND_WRITE_COST = 0.4
"""Of a byte that is written to the disk, relative to one that is sent."""
LARGE_STEP_SECONDS = 5
"""Of a stage whose snapshot takes several steps. Their updates are retained meanwhile."""
RESERVED_UPDATE_COUNT = 16
"""Covers the open attempts, and the commits between two measurements of a disk."""
REPLAY_READ_COUNT = 3
"""The update logs that are read while one is replayed."""
FLOAT32_BYTES = 4
STATE_TENSOR_COUNT = 4
INITIAL_SNAPSHOT_FRACTION = 0.5
"""The moments of step 0 are zeros, which a snapshot omits."""
HEAP_OVERHEAD, HAND_OFF_HEAP_OVERHEAD = 0.03, 0.3
"""Freed memory that stays allocated: relative to all objects, and also to the hand-offs, which
fragment the heap. Fitted to the peaks of 7B verifiers in journal/interpreter-lock.md."""
HOP_BYTES = 150
"""An upper bound for one microbatch at one stage, in the routes of a step."""


class StageSizes(NamedTuple):
    """The bytes of each object that one stage stores or transfers."""

    tensor: float
    """One float32 value for each parameter."""
    snapshot: float
    update: float
    upload: float
    delta: float
    hand_offs: float
    """The activations and input gradients that the stage produces in one step."""


class Footprint(NamedTuple):
    """What one stage needs: memory on its owner, and disk space on its owner and its backup."""

    memory_bytes: int
    disk_bytes: int


def estimate_payload_bytes(codec_name: str, value_count: int) -> float:
    """A codec's name ends in its bits for each value."""
    overhead = SCALE_OVERHEAD if codec_name.startswith("int") else 0
    return (1 + overhead) * value_count * float(codec_name.lstrip(string.ascii_letters)) / 8


def estimate_upload_bytes(codec_name: str, layout: StageLayout) -> float:
    """An integer upload also has leading components, with over one byte for each row."""
    row_count = layout.parameter_count / layout.model.hidden_size
    component_bytes = COMPONENT_BYTES_PER_ROW * row_count * codec_name.startswith("int")
    return estimate_payload_bytes(codec_name, layout.parameter_count) + component_bytes


def estimate_stage_sizes(
    config: RunConfig, stage_index: int, delta_pass_count: int = 0
) -> StageSizes:
    """With `compression.weight_gradient = "auto"`, an upload counts at its largest size.

    `delta_pass_count` is that of `compute_delta_pass_count`, which is positive during the ramp.
    """
    model, compression = config.model, config.compression
    layout, codec_name = create_layout(model, stage_index), compression.weight_gradient
    parameter_count = layout.parameter_count
    upload = estimate_upload_bytes("int8" if codec_name == "auto" else codec_name, layout)
    if codec_name == "auto":
        upload = min(upload, max(MAX_AUTO_UPLOAD_BYTES, estimate_upload_bytes("int1", layout)))
    tensor = FLOAT32_BYTES * parameter_count
    delta = estimate_payload_bytes(compression.weights, parameter_count)
    if delta_pass_count and compression.weights == "int0.5":
        delta = delta_pass_count * estimate_payload_bytes("int1", parameter_count)
    gradient = estimate_payload_bytes("int8", parameter_count)
    if codec_name == "float32":
        gradient = 2 * tensor if config.optimizer.name == "muon" else tensor
    value_count = 2 * config.training.microbatch_count * model.sequence_length * model.hidden_size
    return StageSizes(
        tensor=tensor,
        snapshot=STATE_TENSOR_COUNT * tensor,
        update=gradient + (0 if compression.weights == "float32" else delta),
        upload=upload,
        delta=delta,
        hand_offs=estimate_payload_bytes(compression.hand_off, value_count),
    )


@functools.lru_cache(maxsize=1024)  # The leader evaluates the placements after every poll.
def estimate_footprint(
    config: RunConfig, stage_index: int, worker_count: int, checkpoint_count: int
) -> Footprint:
    """Return the peak of a stage that has `worker_count` workers and retains `checkpoint_count`."""
    sizes = estimate_stage_sizes(config, stage_index)
    memory = (1 + HEAP_OVERHEAD) * _estimate_memory(config, stage_index, worker_count)
    snapshot_seconds = (1 + BACKGROUND_WRITE_COST) * sizes.snapshot / BACKGROUND_BYTES_PER_SECOND
    snapshot_step_count = snapshot_seconds // LARGE_STEP_SECONDS
    interval, step_count = config.storage.snapshot_interval_steps, config.training.step_count
    # The last step and each checkpoint have a snapshot and its updates. One more snapshot is of
    # step 0, and the next is complete before the previous one is deleted. A short run writes fewer.
    later_count = math.ceil(step_count / interval) if step_count >= interval else 0
    snapshot_count = INITIAL_SNAPSHOT_FRACTION + min(checkpoint_count + 2, later_count)
    update_count = min((checkpoint_count + 1) * (interval + snapshot_step_count), step_count)
    disk = snapshot_count * sizes.snapshot + (update_count + 1) * sizes.update
    # The weights of an export, and the replicas that a large stage stores for workers' downloads.
    disk += sizes.tensor * (1 if sizes.tensor < MIN_LARGE_REPLICA_BYTES else 3)
    if stage_index == config.model.stage_count - 1:
        route_count = min(config.storage.route_step_count, config.training.step_count)
        disk += (
            route_count * config.training.microbatch_count * config.model.stage_count * HOP_BYTES
        )
    return Footprint(round(memory), round(disk))


def estimate_channel_bytes(layout: StageLayout) -> float:
    """Return what an attempt copies of the weights, for two checksums and the test of hand-offs."""
    model, end_count = layout.model, layout.is_first + layout.is_last
    checksum = count_checksum_channels(layout) * layout.parameter_count / model.hidden_size
    table = count_hand_off_channels(layout) * model.vocabulary_size
    return FLOAT32_BYTES * (2 * checksum + end_count * table)


def _estimate_memory(config: RunConfig, stage_index: int, worker_count: int) -> float:
    layout, training = create_layout(config.model, stage_index), config.training
    sizes, depth = estimate_stage_sizes(config, stage_index), training.max_steps_in_flight
    end_count = layout.is_first + layout.is_last
    # An end stage copies its embedding or its head, and has hand-offs on one side only.
    table = FLOAT32_BYTES * config.model.vocabulary_size * config.model.hidden_size
    table //= 1 if table < MIN_LARGE_REPLICA_BYTES else 2
    attempt = end_count * table + (1 + HAND_OFF_HEAP_OVERHEAD) * (2 - end_count) * sizes.hand_offs
    attempt += estimate_channel_bytes(layout)
    if sizes.tensor < MIN_LARGE_REPLICA_BYTES:
        attempt += sizes.tensor
    uploads = worker_count * sizes.upload
    delta_count = min(max(MIN_DELTA_COUNT, sizes.tensor // sizes.delta), training.step_count)
    return (
        sizes.snapshot
        + 3 * sizes.tensor  # The prepared weights and replica, and the sum of the next step.
        + 2 * sizes.update
        + (sizes.tensor / 2 if config.optimizer.name == "muon" else 0)
        + depth * attempt
        + min(depth * uploads, max(uploads, UPLOAD_BUDGET_BYTES))
        + delta_count * sizes.delta
    )


def estimate_current_footprints(
    config: RunConfig, ledger: LedgerState, checkpoint_count: int | None = None
) -> list[Footprint]:
    """Return the footprints by stage index, for the workers of the last commit.

    `checkpoint_count` defaults to the checkpoints that `ledger` has or is about to have.
    """
    if checkpoint_count is None:
        step_count = ledger.committed_step_count + RESERVED_UPDATE_COUNT
        checkpoint_count = _count_checkpoints(
            config, ledger, min(step_count, config.training.step_count)
        )
    min_count = config.scheduling.min_worker_count
    return [
        estimate_footprint(config, stage_index, max(min_count, count), checkpoint_count)
        for stage_index, count in enumerate(ledger.contributor_counts or [0] * len(ledger.stages))
    ]


def estimate_min_footprints(config: RunConfig, checkpoint_count: int = 0) -> list[Footprint]:
    """Return the footprints by stage index, for `scheduling.min_workers_per_stage`."""
    return [
        estimate_footprint(config, index, config.scheduling.min_worker_count, checkpoint_count)
        for index in range(config.model.stage_count)
    ]


@functools.lru_cache(maxsize=1024)
def estimate_reserve_bytes(config: RunConfig, stage_index: int) -> int:
    """Return the free disk space with which a stage can still store its next snapshot."""
    sizes = estimate_stage_sizes(config, stage_index)
    return round(sizes.snapshot + RESERVED_UPDATE_COUNT * sizes.update)


def estimate_rebuild_bytes(config: RunConfig, stage_index: int) -> int:
    """Return the memory in which a stored step is replayed."""
    sizes = estimate_stage_sizes(config, stage_index)
    return round(sizes.snapshot + (REPLAY_READ_COUNT + 2) * sizes.update)


def list_default_holders(config: RunConfig) -> list[set[int]]:
    """Return by stage the members that store it while all are healthy, as indices among them."""
    hosts = [
        address.rpartition(":")[0] for address in get_verifier_addresses(config.cluster).values()
    ]
    holders = []
    for stage_index in range(config.model.stage_count):
        owner, *others = ((stage_index + offset) % len(hosts) for offset in range(len(hosts)))
        backups = [index for index in others if hosts[index] != hosts[owner]] or others
        holders.append({owner, *backups[:1]})
    return holders


def count_final_checkpoints(config: RunConfig, ledger: LedgerState) -> int:
    """Return the number of checkpoints after the last step."""
    return _count_checkpoints(config, ledger, config.training.step_count)


def _count_checkpoints(config: RunConfig, ledger: LedgerState, step_count: int) -> int:
    interval = config.storage.checkpoint_interval_steps
    added_count = max(0, step_count // interval - ledger.committed_step_count // interval)
    unpinned_count = len(ledger.checkpoints.keys() - ledger.pinned_steps) + added_count
    pinned = {step for step in ledger.pinned_steps if 0 < step <= step_count}
    pinned.update(ledger.discarded_checkpoints)
    return min(config.storage.checkpoint_count, unpinned_count) + len(pinned)


def find_memory_shortage(
    capacity: Capacity, footprints: Sequence[Footprint], stage_indices: Collection[int]
) -> str | None:
    """Return why a verifier with `capacity` cannot own all of `stage_indices`, or None."""
    required = PROCESS_BYTES + sum(footprints[index].memory_bytes for index in stage_indices)
    return _describe_shortage("memory", required, capacity.memory_bytes, stage_indices)


def find_disk_shortage(
    capacity: Capacity, footprints: Sequence[Footprint], stage_indices: Collection[int]
) -> str | None:
    """Return why a verifier with `capacity` cannot store all of `stage_indices`, or None."""
    required = sum(
        max(0, footprints[index].disk_bytes - capacity.stored_bytes.get(index, 0))
        for index in stage_indices
    )
    return _describe_shortage("free disk space", required, capacity.free_disk_bytes, stage_indices)


def _describe_shortage(
    resource: str, required_bytes: int, available_bytes: int, stage_indices: Collection[int]
) -> str | None:
    if required_bytes <= available_bytes:
        return None
    noun = "stage" if len(stage_indices) == 1 else "stages"
    return (
        f"needs {format_bytes(required_bytes)} of {resource} for {noun} "
        f"{', '.join(map(str, sorted(stage_indices)))} and has {format_bytes(available_bytes)}"
    )

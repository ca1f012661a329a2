"""The memory that a worker needs for a stage. It does not import PyTorch."""

import math

from msgspec.structs import replace

from stagewise.model.blocks import HEAD_CHUNK_SIZE
from stagewise.model.layout import StageLayout
from stagewise.model.memory import (
    MAX_SAVED_BYTES,
    PLANNED_ATTEMPT_COUNT,
    estimate_forward_bytes,
    estimate_pass_bytes,
    estimate_saved_bytes,
    estimate_share_bytes,
)

SELF_TEST_BYTES_PER_PARAMETER = 14
"""The reference back end's weights, prepared weights, gradient and temporaries."""
MAX_RETAINED_HEAP_BYTES = 400_000_000
"""Freed buffers that stay resident. See journal/worker-memory.md."""


def count_min_device_sums(has_device_memory: bool) -> int:
    """A worker holds an audit's sum and its own. A GPU offloads one to system memory."""
    return 1 if has_device_memory else 2


def count_offloaded_sums(layout: StageLayout, max_share_size: int) -> int:
    """Further sums use the part of the memory that `estimate_max_share_size` leaves."""
    return 1 + estimate_share_bytes(layout, max_share_size) * 3 // 4 // (4 * layout.parameter_count)


def create_self_test_layout(layout: StageLayout) -> StageLayout:
    """Keep one layer, and one chunk of the vocabulary with its remainder."""
    size = layout.model.vocabulary_size
    size = min(size, HEAD_CHUNK_SIZE + (size % HEAD_CHUNK_SIZE or HEAD_CHUNK_SIZE))
    model = replace(layout.model, vocabulary_size=size)
    return StageLayout(model, layout.stage_index, layout.layer_indices[:1])


def estimate_prepared_bytes(layout: StageLayout, has_device_memory: bool = True) -> int:
    """A matrix has 2 bytes a value, on a CPU in two layouts. The embedding is copied."""
    if not has_device_memory:
        return 4 * layout.parameter_count
    return 2 * (layout.parameter_count + layout.embedding_size)


def estimate_device_bytes(layout: StageLayout) -> int:
    """Return the memory for the replica, one prepared version, one partial sum and any pass."""
    flat_bytes, microbatch_bytes = 4 * layout.parameter_count, estimate_saved_bytes(layout)
    saved_bytes = MAX_SAVED_BYTES // microbatch_bytes * microbatch_bytes
    deltas_bytes = PLANNED_ATTEMPT_COUNT * layout.parameter_count // 4
    # Between passes, a weight is rebuilt or an upload is encoded. One forward pass may be saved.
    weight_bytes = 4 * max(math.prod(item.shape) for item in layout.block.iterate_weights())
    temporary_bytes = max(weight_bytes, layout.parameter_count) * 9 // 8
    working_bytes = max(
        estimate_pass_bytes(layout), estimate_forward_bytes(layout) + temporary_bytes
    )
    state_bytes = 2 * flat_bytes + deltas_bytes + estimate_prepared_bytes(layout)
    return state_bytes + saved_bytes + working_bytes


def estimate_host_bytes(layout: StageLayout, has_device_memory: bool) -> int:
    """Return the system memory that is independent of the share."""
    upload_bytes = 2 * layout.parameter_count  # Its own, and the audited ones.
    heap_bytes = min(layout.parameter_count, MAX_RETAINED_HEAP_BYTES)
    host_bytes = 4 * layout.parameter_count + upload_bytes + heap_bytes
    if has_device_memory:
        test_size = create_self_test_layout(layout).parameter_count
        return max(host_bytes, SELF_TEST_BYTES_PER_PARAMETER * test_size + heap_bytes)
    second_layout_bytes = estimate_prepared_bytes(layout, False) - estimate_prepared_bytes(layout)
    return host_bytes + estimate_device_bytes(layout) + second_layout_bytes


def estimate_cpu_spare_bytes(layout: StageLayout, usable_bytes: int) -> int:
    """Return what a worker without a GPU has for further partial sums and prepared versions."""
    return max(0, usable_bytes - estimate_host_bytes(layout, has_device_memory=False))


def estimate_max_share_size(layout: StageLayout, has_device_memory: bool, usable_bytes: int) -> int:
    """Return the microbatches of one attempt whose arguments fit in half the remaining memory.

    The other half holds their payloads, and any cached weights.
    """
    free_bytes = (usable_bytes - estimate_host_bytes(layout, has_device_memory)) // 2
    return max(1, free_bytes // estimate_share_bytes(layout, 1))

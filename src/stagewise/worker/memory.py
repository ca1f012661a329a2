"""The memory that a worker needs for a stage. It does not import PyTorch."""

import math

from stagewise.model.layout import StageLayout
from stagewise.model.memory import (
    MAX_SAVED_BYTES,
    PLANNED_ATTEMPT_COUNT,
    estimate_forward_bytes,
    estimate_pass_bytes,
    estimate_saved_bytes,
    estimate_share_bytes,
)

MAX_OFFLOADED_COUNT = 2
"""The partial sums that wait in system memory. An audit has two if the worker has a strike."""
MAX_RETAINED_HEAP_BYTES = 400_000_000
"""Freed buffers that stay resident. See journal/worker-memory.md."""


def count_min_device_sums(has_device_memory: bool) -> int:
    """A GPU needs room for one partial sum. Any other device holds the offloaded ones itself."""
    return 1 if has_device_memory else 1 + MAX_OFFLOADED_COUNT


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
    """Return the system memory that is independent of the share.

    Loading the saved replica takes as much as the offloaded sums, which do not exist then.
    """
    upload_bytes = layout.parameter_count
    heap_bytes = min(layout.parameter_count, MAX_RETAINED_HEAP_BYTES)
    host_bytes = MAX_OFFLOADED_COUNT * 4 * layout.parameter_count + upload_bytes + heap_bytes
    if has_device_memory:
        return host_bytes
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

"""The memory that a worker needs for a stage. It does not import PyTorch."""

from stagewise.model.layout import StageLayout
from stagewise.model.memory import (
    MAX_SAVED_BYTES,
    PLANNED_ATTEMPT_COUNT,
    estimate_pass_bytes,
    estimate_saved_bytes,
    estimate_share_bytes,
)

MAX_GRADIENT_COUNT = 2
"""The number of partial sums that the device holds. The others wait on the CPU."""
MIN_PREPARED_COUNT = 1
"""The versions of a large stage's weights that the device holds prepared beside those sums.
With spare memory it holds more, and prepares each only once."""
HOST_BYTES_PER_PARAMETER = 16
"""In float32: the replica that is hashed, and three more partial sums."""


def estimate_prepared_bytes(layout: StageLayout, has_device_memory: bool = True) -> int:
    """A matrix has 2 bytes a value, on a CPU in two layouts. The embedding is copied."""
    if not has_device_memory:
        return 4 * layout.parameter_count
    return 2 * (layout.parameter_count + layout.is_first * layout.sizes[0])


def estimate_cache_bytes(layout: StageLayout, gradient_count: int) -> int:
    """Return what `gradient_count` partial sums leave for weights that can be rebuilt."""
    unused_bytes = 4 * layout.parameter_count * (MAX_GRADIENT_COUNT - gradient_count)
    return MIN_PREPARED_COUNT * estimate_prepared_bytes(layout) + unused_bytes


def estimate_device_bytes(layout: StageLayout) -> int:
    """Return the memory for the weights, the partial sums and the passes of any share."""
    flat_bytes, microbatch_bytes = 4 * layout.parameter_count, estimate_saved_bytes(layout)
    saved_bytes = MAX_SAVED_BYTES // microbatch_bytes * microbatch_bytes
    deltas_bytes = PLANNED_ATTEMPT_COUNT * layout.parameter_count // 4
    pass_bytes = estimate_pass_bytes(layout)
    # A version is rebuilt between passes, when at most one forward pass is still saved.
    working_bytes = max(pass_bytes, flat_bytes + min(pass_bytes, microbatch_bytes // 2))
    return flat_bytes + deltas_bytes + estimate_cache_bytes(layout, 0) + saved_bytes + working_bytes


def estimate_host_bytes(layout: StageLayout, has_device_memory: bool) -> int:
    """Return the system memory that is independent of the share."""
    upload_bytes = layout.parameter_count
    if not has_device_memory:
        flat_bytes = HOST_BYTES_PER_PARAMETER * layout.parameter_count
        device_bytes = estimate_device_bytes(layout) + _estimate_second_layout_bytes(layout)
        return flat_bytes + device_bytes + upload_bytes
    # The replica, and each attempt's offloaded sum. PyTorch rounds a pinned buffer up.
    buffer_bytes = 1 << (4 * layout.parameter_count - 1).bit_length()
    return (1 + PLANNED_ATTEMPT_COUNT) * buffer_bytes + upload_bytes


def estimate_cpu_spare_bytes(layout: StageLayout, usable_bytes: int) -> int:
    """Return what a worker without a GPU may add to `estimate_cache_bytes`."""
    remaining_bytes = max(0, usable_bytes - estimate_host_bytes(layout, has_device_memory=False))
    return _estimate_second_layout_bytes(layout) + remaining_bytes


def _estimate_second_layout_bytes(layout: StageLayout) -> int:
    cpu_bytes = estimate_prepared_bytes(layout, has_device_memory=False)
    return MIN_PREPARED_COUNT * (cpu_bytes - estimate_prepared_bytes(layout))


def estimate_max_share_size(layout: StageLayout, has_device_memory: bool, usable_bytes: int) -> int:
    """Return the microbatches of one attempt whose arguments fit in half the remaining memory.

    The other half holds their payloads, and any cached weights.
    """
    free_bytes = (usable_bytes - estimate_host_bytes(layout, has_device_memory)) // 2
    return max(1, free_bytes // estimate_share_bytes(layout, 1))

"""The memory that a worker needs for a stage. It does not import PyTorch."""

from stagewise.model.layout import StageLayout
from stagewise.model.memory import (
    MAX_SAVED_BYTES,
    PLANNED_ATTEMPT_COUNT,
    estimate_saved_bytes,
    estimate_share_bytes,
)

MAX_MATERIALIZED_COUNT = 3
"""The number of versions of a large stage's weights that the device holds as whole tensors."""
MAX_GRADIENT_COUNT = 2
"""The number of attempts whose partial sums the device holds. The others wait on the CPU."""
HOST_BYTES_PER_PARAMETER = 16
"""In float32: the replica that is hashed, and up to three uploads that await their challenges."""
AUDIT_BYTES_PER_HAND_OFF_VALUE = 2 * 6 * 4
"""Two copies of the smallest slice of an audit, in int8. Its upload adds a byte a parameter."""


def estimate_device_bytes(layout: StageLayout) -> int:
    """Return the memory for the replicas, one weight gradient and the passes of any share."""
    microbatch_bytes = estimate_saved_bytes(layout)
    saved_bytes = MAX_SAVED_BYTES // microbatch_bytes * microbatch_bytes
    deltas_bytes = PLANNED_ATTEMPT_COUNT * layout.parameter_count // 4
    flat_bytes = 4 * (MAX_MATERIALIZED_COUNT + 1) * layout.parameter_count
    sample_bytes = layout.parameter_count // 2
    return flat_bytes + deltas_bytes + sample_bytes + saved_bytes + 2 * microbatch_bytes


def estimate_audit_bytes(layout: StageLayout) -> int:
    value_count = layout.model.sequence_length * layout.model.hidden_size
    return layout.parameter_count + AUDIT_BYTES_PER_HAND_OFF_VALUE * value_count


def estimate_host_bytes(layout: StageLayout, has_device_memory: bool) -> int:
    """Return the system memory that is independent of the share."""
    audit_bytes = estimate_audit_bytes(layout)
    if not has_device_memory:
        replica_bytes = HOST_BYTES_PER_PARAMETER * layout.parameter_count
        return replica_bytes + estimate_device_bytes(layout) + audit_bytes
    # The replica, and each attempt's upload or offloaded sum. PyTorch rounds a pinned buffer up.
    buffer_bytes = 1 << (4 * layout.parameter_count - 1).bit_length()
    return (1 + PLANNED_ATTEMPT_COUNT) * buffer_bytes + audit_bytes


def estimate_max_share_size(layout: StageLayout, has_device_memory: bool, usable_bytes: int) -> int:
    """Return the microbatches of one attempt whose arguments fit in half the remaining memory."""
    free_bytes = (usable_bytes - estimate_host_bytes(layout, has_device_memory)) // 2
    return max(1, free_bytes // estimate_share_bytes(layout, 1))

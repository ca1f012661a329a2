"""The memory that a worker needs for a stage. It does not import PyTorch."""

from stagewise.model.layout import StageLayout

# The share of a step for which saved activations must fit.
PLANNED_MICROBATCH_COUNT = 16
# In float32: two replicas during an update, and a weight gradient.
HOST_BYTES_PER_PARAMETER = 12


def estimate_memory_bytes(layout: StageLayout, bytes_per_value: int) -> int:
    """Return the device memory for weights, one weight gradient and a share's saved tensors."""
    model = layout.model
    values_per_token = len(layout.layer_indices) * (
        14 * model.hidden_size + 5 * model.intermediate_size
    )
    if layout.is_last:
        values_per_token += 2 * model.vocabulary_size
    saved_count = PLANNED_MICROBATCH_COUNT * model.sequence_length * values_per_token
    return (layout.parameter_count + saved_count) * bytes_per_value + 4 * layout.parameter_count

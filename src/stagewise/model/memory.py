"""The memory of the executor's saved tensors. It does not import PyTorch."""

from stagewise.model.layout import StageLayout

MAX_SAVED_BYTES = 1 << 28
"""For each executor. One microbatch of the `7b` preset exceeds it."""


def estimate_saved_bytes(layout: StageLayout) -> int:
    """Return what both passes of one microbatch save for the weight gradient."""
    model = layout.model
    value_count = len(layout.layer_indices) * (14 * model.hidden_size + 5 * model.intermediate_size)
    return 4 * model.sequence_length * (value_count + layout.is_last * model.vocabulary_size)

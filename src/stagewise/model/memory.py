"""The memory of the executor's saved tensors. It does not import PyTorch."""

from stagewise.model.blocks import HEAD_CHUNK_SIZE, MAX_SAVED_LOGIT_COUNT
from stagewise.model.layout import StageLayout

MAX_SAVED_BYTES = 1 << 28
"""For each executor. One microbatch of the `7b` preset exceeds it."""
PLANNED_ATTEMPT_COUNT = 4
"""The number of open attempts that the estimates assume."""


def estimate_share_bytes(layout: StageLayout, share_size: int) -> int:
    """Return the arguments of `share_size` microbatches in each open attempt."""
    argument_bytes = 2 * 4 * layout.model.sequence_length * layout.model.hidden_size
    return PLANNED_ATTEMPT_COUNT * share_size * argument_bytes


def estimate_saved_bytes(layout: StageLayout) -> int:
    """Return what both passes of one microbatch save for the weight gradient."""
    model = layout.model
    value_count = len(layout.layer_indices) * (14 * model.hidden_size + 5 * model.intermediate_size)
    return 4 * model.sequence_length * (value_count + 2 * layout.is_last * model.vocabulary_size)


def estimate_pass_bytes(layout: StageLayout) -> int:
    """Return an unsaved microbatch's activations, and the temporaries of a fused back end."""
    model, token_count = layout.model, layout.model.sequence_length
    layer_width = 8 * model.hidden_size + 3 * model.intermediate_size
    value_count = (len(layout.layer_indices) + 2) * layer_width * token_count
    if layout.is_last:
        value_count += min(model.vocabulary_size * token_count, MAX_SAVED_LOGIT_COUNT)
        value_count += 6 * min(model.vocabulary_size, HEAD_CHUNK_SIZE) * token_count
    return 4 * value_count

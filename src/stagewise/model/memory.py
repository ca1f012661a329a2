"""The memory of the executor's saved tensors. It does not import PyTorch."""

from stagewise.model.blocks import HEAD_CHUNK_SIZE, MAX_SAVED_LOGIT_COUNT
from stagewise.model.layout import StageLayout

MAX_SAVED_BYTES = 1 << 28
"""For all executors of a worker together. One microbatch of the `7b` preset exceeds it."""
PLANNED_ATTEMPT_COUNT = 4
"""The number of open attempts that the estimates assume."""


def estimate_share_bytes(layout: StageLayout, share_size: int) -> int:
    """Return the arguments of `share_size` microbatches in each open attempt."""
    argument_bytes = 2 * 4 * layout.model.sequence_length * layout.model.hidden_size
    return PLANNED_ATTEMPT_COUNT * share_size * argument_bytes


def estimate_saved_bytes(layout: StageLayout) -> int:
    """Return what both passes of one microbatch save for the weight gradient."""
    model = layout.model
    width = max(model.hidden_size, model.head_count * layout.head_size)
    value_count = len(layout.layer_indices) * (14 * width + 5 * model.intermediate_size)
    value_count = max(value_count, 2 * model.hidden_size)
    return 4 * model.sequence_length * (value_count + 2 * layout.is_last * model.vocabulary_size)


def estimate_forward_bytes(layout: StageLayout) -> int:
    """Return what the forward pass of one microbatch saves for its backward pass."""
    model, token_count = layout.model, layout.model.sequence_length
    value_count = len(layout.layer_indices) * _count_layer_values(layout)
    if layout.is_last:
        value_count += min(model.vocabulary_size * token_count, MAX_SAVED_LOGIT_COUNT)
        value_count += 2 * model.hidden_size * token_count
    return 4 * value_count


def estimate_pass_bytes(layout: StageLayout) -> int:
    """Return `estimate_forward_bytes`, plus the temporaries of a fused back end."""
    model = layout.model
    head_width = 6 * model.hidden_size + 6 * min(model.vocabulary_size, HEAD_CHUNK_SIZE)
    value_count = max(_count_layer_values(layout), head_width * model.sequence_length)
    return estimate_forward_bytes(layout) + 4 * value_count


def _count_layer_values(layout: StageLayout) -> int:
    """Return the number of values that one layer's forward pass saves."""
    model = layout.model
    copy_count = 2 + (model.architecture == "qwen3")
    attention_width = (
        copy_count * (model.head_count + layout.key_value_head_count) * layout.head_size
    )
    width = 4 * model.hidden_size + attention_width + 3 * model.intermediate_size
    return width * model.sequence_length

"""The arithmetic of each request, for a local run that emulates the speed of a volunteer's device.

The counts are those of a stage that is too large to save its intermediate tensors, so that a scale
model pays for the repeated passes of the real one.
"""

from stagewise.model.layout import StageLayout
from stagewise.protocol.base import Message
from stagewise.protocol.worker import (
    PERTURBATION_SIGNS,
    AddGradient,
    Audit,
    Backward,
    ChallengeUpload,
    Forward,
    TakeOver,
    Upload,
    WeightsDelta,
)

BACKWARD_PASS_COUNT, WEIGHT_GRADIENT_PASS_COUNT = 3, 3
"""The weight gradient is part of the backward pass. It is repeated for claims and after a drop."""
ENCODING_PASS_COUNT = 5
"""To encode an upload, or to apply a delta. Together they stand for 0.3 s at the `7b` preset."""


def count_flops(layout: StageLayout, request: Message) -> int:
    return count_pass_flops(layout) * _count_passes(request)


def count_pass_flops(layout: StageLayout) -> int:
    matrix_size = layout.parameter_count - layout.is_first * layout.sizes[0]
    return 2 * matrix_size * layout.model.sequence_length


def _count_passes(request: Message) -> int:
    """Return the work in units of one microbatch's forward pass."""
    match request:
        case Forward():
            return len(request.microbatches)
        case Backward():
            return BACKWARD_PASS_COUNT * len(request.microbatches)
        case AddGradient():
            return WEIGHT_GRADIENT_PASS_COUNT * len(request.microbatches)
        case Upload():
            count = len(request.microbatches) - request.added_count
            return WEIGHT_GRADIENT_PASS_COUNT * count + ENCODING_PASS_COUNT
        case ChallengeUpload():
            return WEIGHT_GRADIENT_PASS_COUNT * sum(map(len, request.groups))
        case TakeOver(operands=operands):
            count = 1 + BACKWARD_PASS_COUNT * (operands.output_gradients is not None)
            return count * len(operands.inputs)
        case Audit(operands=operands, gradient_sample=sample):
            count = 1 + (operands.output_gradients is not None) + (sample is not None)
            count *= len(operands.inputs)
            count += ENCODING_PASS_COUNT * (request.upload is not None)
            return count * (1 + len(PERTURBATION_SIGNS) * (request.perturbation_seed is not None))
    return ENCODING_PASS_COUNT * isinstance(request, WeightsDelta)

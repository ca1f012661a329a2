"""Repeats another worker's task in both precisions, for a second opinion."""

import torch
from torch import Tensor

from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout

PRECISIONS = (torch.float32, torch.bfloat16)


def repeat_task(
    executor: StageExecutor,
    weights: Tensor,
    inputs: Tensor,
    labels: Tensor | None,
    output_gradients: Tensor | None,
    is_forward: bool,
    sequence_layout: StageLayout | None = None,
) -> Tensor:
    """Return the output or the input gradient of one microbatch, one row for each precision.

    The saved tensors of `executor` are not touched.
    """
    results, keys = [], range(len(inputs))
    for dtype in PRECISIONS:
        temporary = executor.create_temporary(dtype)
        temporary.enable_chunks(sequence_layout or executor.layout)
        temporary.load_weights(weights)
        outputs = temporary.run_forward(keys, inputs, labels)
        result = outputs if is_forward else temporary.run_backward(keys, output_gradients)
        if result is None:
            raise ValueError("the first stage has no input gradient")
        results.append(result)
    return torch.cat(results)

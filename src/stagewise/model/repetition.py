"""Repeats another worker's task in both precisions, for a second opinion."""

import torch
from torch import Tensor

from stagewise.model.executor import StageExecutor

PRECISIONS = (torch.float32, torch.bfloat16)


def repeat_task(
    executor: StageExecutor,
    weights: Tensor,
    inputs: Tensor,
    labels: Tensor | None,
    output_gradients: Tensor | None,
    is_forward: bool,
) -> Tensor:
    """Return the output or the input gradient of one microbatch, one row for each precision.

    The saved tensors of `executor` are not touched.
    """
    results = []
    for dtype in PRECISIONS:
        temporary = executor.create_temporary(dtype)
        temporary.load_weights(weights)
        outputs = temporary.run_forward([0], inputs, labels)
        result = outputs if is_forward else temporary.run_backward([0], output_gradients)
        if result is None:
            raise ValueError("the first stage has no input gradient")
        results.append(result)
    return torch.cat(results)

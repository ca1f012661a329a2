"""Compares a device with PyTorch's CPU kernels, on one random microbatch.

A faulty device would look like an attacker to the verifier. The worker therefore tests it before it
accepts any work, after an error and after a strike, and exits if the test fails.
"""

import torch

from stagewise.config import ModelConfig
from stagewise.model.cpu_operations import is_model_small
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout, create_layout
from stagewise.worker.errors import DEVICE_REMEDY, WorkerError

MAX_SELF_TEST_ERROR = 2e-5
"""A tenth of the audits' tolerance. See journal/float32-agreement.md."""
MAX_SHORT_TEST_SIZE = 256


def run_short_self_test(executor: StageExecutor) -> None:
    """Test the device and the kernels of `executor` on a model that needs no noticeable memory."""
    model = executor.layout.model
    head_count = max(1, min(model.hidden_size, MAX_SHORT_TEST_SIZE) // executor.layout.head_size)
    short_model = ModelConfig(
        stage_count=1,
        layer_count=1,
        hidden_size=head_count * executor.layout.head_size,
        head_count=head_count,
        sequence_length=min(model.sequence_length, MAX_SHORT_TEST_SIZE),
    )
    layout = create_layout(short_model, 0)
    run_self_test(_create_executor(layout, executor.device, executor.uses_torch))


def run_self_test(executor: StageExecutor) -> float:
    """Return the largest relative error of a result, or raise `WorkerError` with the remedy."""
    layout, model = executor.layout, executor.layout.model
    generator = torch.Generator().manual_seed(0)
    weights = torch.randn(layout.parameter_count, generator=generator)
    weights *= model.hidden_size**-0.5
    for tensor in layout.split(weights).values():
        if tensor.dim() == 1:
            tensor.fill_(1.0)
    shape = (1, model.sequence_length)
    tokens = torch.randint(model.vocabulary_size, shape, generator=generator)
    hidden, gradient = torch.randn(2, *shape, model.hidden_size, generator=generator)

    def compute_results(candidate: StageExecutor) -> list[torch.Tensor]:
        candidate.load_weights(weights)
        results = (
            candidate.run_forward([0], tokens if layout.is_first else hidden, tokens),
            candidate.run_backward([0], gradient),
            candidate.compute_weight_gradient([0]).cpu(),
        )
        return [result for result in results if result is not None]

    expected = compute_results(_create_executor(layout, torch.device("cpu"), uses_torch=True))
    pairs = zip(compute_results(executor.create_sibling()), expected, strict=True)
    error = float(
        torch.stack([left.sub_(right).norm() / right.norm() for left, right in pairs]).max()
    )
    if not error <= MAX_SELF_TEST_ERROR:
        raise WorkerError(
            f"The self-test of {executor.device} failed: its results differ from the reference by "
            f"{error:.1e} of their norm (limit {MAX_SELF_TEST_ERROR:.0e}). {DEVICE_REMEDY}"
        )
    return error


def _create_executor(layout: StageLayout, device: torch.device, uses_torch: bool) -> StageExecutor:
    return StageExecutor(layout, device, is_model_small(layout.model) == uses_torch)

"""Selects the device, and proves that it fits a stage and computes it correctly.

A faulty device would look like an attacker to the verifier, so the worker tests it before it
accepts any work.
"""

import psutil
import torch

from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout
from stagewise.worker.errors import WorkerError
from stagewise.worker.memory import HOST_BYTES_PER_PARAMETER, estimate_memory_bytes

# bfloat16 differs from float32 by about 1% over a stage.
MAX_SELF_TEST_ERROR = 0.05
GIBIBYTE = 2**30


def select_device(name: str = "auto") -> torch.device:
    """Return the named device, or for `auto` the accelerator if there is one."""
    if name != "auto":
        return torch.device(name)
    return torch.accelerator.current_accelerator(check_available=True) or torch.device("cpu")


def create_tested_executor(layout: StageLayout, device_name: str = "auto") -> StageExecutor:
    """Return an executor on the device, or raise `WorkerError` with the remedy."""
    device = select_device(device_name)
    _check_memory(layout, device)
    executor = StageExecutor(layout, device)
    compare_with_reference(executor)
    return executor


def _check_memory(layout: StageLayout, device: torch.device) -> None:
    device_bytes = estimate_memory_bytes(layout, 4)
    host_bytes = HOST_BYTES_PER_PARAMETER * layout.parameter_count
    checks = []
    if device.type == "cuda":
        checks.append((f"on {device}", device_bytes, torch.cuda.mem_get_info(device)[0]))
    elif device.type == "cpu":
        # The executor computes on the replica itself, and returns its gradient without a copy.
        host_bytes += device_bytes - 8 * layout.parameter_count
    else:
        host_bytes += device_bytes
    checks.append(("of system memory", host_bytes, psutil.virtual_memory().available))
    for location, required, available in checks:
        if required > available:
            raise WorkerError(
                f"Stage {layout.stage_index} needs {required / GIBIBYTE:.1f} GiB {location}, and "
                f"{available / GIBIBYTE:.1f} GiB is free. Close other programs, or select another "
                "device with --device. The invitation stays valid for this state directory."
            )


def compare_with_reference(executor: StageExecutor) -> None:
    """Run one random microbatch on `executor` and in float32 on the CPU."""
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
        inputs = tokens if layout.is_first else hidden
        outputs = candidate.run_forward([0], inputs, tokens if layout.is_last else None)
        candidate.run_backward([0], None if layout.is_last else gradient)
        weight_gradient = candidate.compute_weight_gradient([0])
        candidate.clear()
        return [outputs, weight_gradient]

    expected_results = compute_results(StageExecutor(layout))
    for actual, expected in zip(compute_results(executor), expected_results, strict=True):
        error = float(actual.sub_(expected).norm() / expected.norm())
        if not error <= MAX_SELF_TEST_ERROR:
            raise WorkerError(
                f"The self-test of {executor.device} failed: its results differ from the CPU's by "
                f"{error:.1%} (limit {MAX_SELF_TEST_ERROR:.0%}). Update the driver, remove any "
                "overclocking, or use --device cpu."
            )

"""Selects the device, and checks that it fits a stage and computes it correctly."""

import functools
import os
import shutil

import torch

from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout, create_layout
from stagewise.model.warm_up import warm_up_cpu_kernels
from stagewise.numerics.devices import set_current_device
from stagewise.transport.memory import measure_machine_memory, measure_usable_memory
from stagewise.worker.errors import MEMORY_REMEDY, WorkerError
from stagewise.worker.health import is_out_of_memory
from stagewise.worker.memory import estimate_device_bytes, estimate_host_bytes
from stagewise.worker.self_test import run_self_test

GIBIBYTE = 2**30
INSTALLATION_URL = "https://pytorch.org/get-started/locally/"


def select_device(name: str = "auto") -> torch.device:
    """Return the named device, or for `auto` the accelerator if there is one."""
    if name != "auto":
        return torch.device(name)
    return torch.accelerator.current_accelerator(check_available=True) or torch.device("cpu")


def explain_unusable_gpu() -> str | None:
    """Return the cause and the remedy, if the machine has an NVIDIA driver that PyTorch ignores."""
    if shutil.which("nvidia-smi") is None or torch.cuda.is_available():
        return None
    prefix = f"This machine has an NVIDIA driver, but PyTorch {torch.__version__}"
    if torch.version.cuda is None:
        return f"{prefix} is built without CUDA. Install a CUDA build from {INSTALLATION_URL}"
    if (visible := os.environ.get("CUDA_VISIBLE_DEVICES")) is not None:
        return f"{prefix} finds no GPU with CUDA_VISIBLE_DEVICES={visible!r}. Unset that variable."
    return (
        f"{prefix} cannot initialize CUDA {torch.version.cuda}. If nvidia-smi fails or shows an "
        f"older CUDA version, update the driver or install an older build from {INSTALLATION_URL}"
    )


def create_tested_executor(layout: StageLayout, device_name: str = "auto") -> StageExecutor:
    """Return an executor on the device, or raise `WorkerError` with the remedy."""
    device = select_device(device_name)
    set_current_device(device)
    torch.set_float32_matmul_precision("highest")  # An environment variable can enable TF32.
    _check_memory(layout, device)
    try:
        executor = StageExecutor(layout, device)
        run_self_test(executor)
        if not executor.uses_torch:
            warm_up_cpu_kernels()
    except (RuntimeError, MemoryError, OSError) as error:
        if not is_out_of_memory(error):
            raise
        raise WorkerError(
            f"Stage {layout.stage_index} needs more memory than is free. {MEMORY_REMEDY}"
        ) from error
    return executor


def has_spare_memory(executor: StageExecutor) -> bool:
    """Return whether the device has room for one more gradient than the stage requires."""
    if executor.device.type != "cuda":
        return True
    layout = executor.layout
    required = estimate_device_bytes(layout) + 4 * layout.parameter_count
    return _measure_free_bytes(executor.device) >= required


def _measure_free_bytes(device: torch.device) -> int:
    set_current_device(device)
    torch.cuda.empty_cache()
    return torch.cuda.mem_get_info(device)[0]


@functools.cache
def _measure_program_bytes() -> int:
    """Return the resident bytes before the first stage. A later stage can reuse all others."""
    return measure_machine_memory()[0]


def _describe_smaller_stage(layout: StageLayout) -> str:
    """The run does not move a worker on request, because attackers could then select a stage."""
    layouts = [create_layout(layout.model, index) for index in range(layout.model.stage_count)]
    smallest = min(layouts, key=estimate_device_bytes)
    if estimate_device_bytes(smallest) >= estimate_device_bytes(layout):
        return ""
    return (
        f" Stage {smallest.stage_index} needs less: ask the operator for an invitation with "
        f"`--stage {smallest.stage_index}`, and use it with a new state directory."
    )


def _check_memory(layout: StageLayout, device: torch.device) -> None:
    checks = []
    if is_cuda := device.type == "cuda":
        checks.append((f"on {device}", estimate_device_bytes(layout), _measure_free_bytes(device)))
    host_bytes = estimate_host_bytes(layout, is_cuda)
    free_bytes = max(0, measure_usable_memory() - _measure_program_bytes())
    checks.append(("of system memory", host_bytes, free_bytes))
    for location, required, available in checks:
        if required > available:
            raise WorkerError(
                f"Stage {layout.stage_index} needs {required / GIBIBYTE:.1f} GiB {location}, and "
                f"{available / GIBIBYTE:.1f} GiB is free. {MEMORY_REMEDY} The invitation stays "
                f"valid for this state directory.{_describe_smaller_stage(layout)}"
            )

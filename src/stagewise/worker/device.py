"""Selects the device, and checks that it fits a stage and computes it correctly."""

import functools
import logging
import os
import shutil
from collections.abc import Callable

import torch

from stagewise.codecs.conformance import find_codec_mismatch
from stagewise.config import CompressionConfig, ModelConfig
from stagewise.exact.selection import ConformanceError
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import StageLayout, create_layout
from stagewise.numerics.buffers import release_all_spare_buffers
from stagewise.numerics.devices import limit_device_memory, set_current_device
from stagewise.transport.memory import measure_machine_memory, measure_usable_memory
from stagewise.worker.errors import DEVICE_REMEDY, MEMORY_REMEDY, WorkerError
from stagewise.worker.health import is_out_of_memory
from stagewise.worker.memory import (
    estimate_cpu_spare_bytes,
    estimate_device_bytes,
    estimate_host_bytes,
)
from stagewise.worker.self_test import SeededTask

logger = logging.getLogger(__name__)

GIBIBYTE = 2**30
RESERVED_MEMORY_FRACTION = 0.25
"""Caches leave this much of the system memory available. It covers the version that each worker of
the machine may add at the same time, which is less than this fraction of its required memory."""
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
    if shortage := find_memory_shortage(layout, device):
        raise WorkerError(
            f"{shortage} {MEMORY_REMEDY} The invitation stays valid for this state directory."
            f"{_describe_smaller_stage(layout)}"
        )
    try:
        return _select_correct_executor(layout, device)
    except ConformanceError as error:
        raise WorkerError(f"The self-test of {device} failed: {error}. {DEVICE_REMEDY}") from error
    except (RuntimeError, MemoryError, OSError) as error:
        if not is_out_of_memory(error):
            raise
        raise WorkerError(
            f"Stage {layout.stage_index} needs more memory than is free. {MEMORY_REMEDY}"
        ) from error
    finally:
        release_all_spare_buffers()  # They would stay resident during the download.


def list_oversized_stages(model: ModelConfig, device_name: str = "auto") -> tuple[int, ...]:
    """Return the indices of the stages that need more memory than is free."""
    device = select_device(device_name)
    layouts = [create_layout(model, index) for index in range(model.stage_count)]
    return tuple(item.stage_index for item in layouts if find_memory_shortage(item, device))


def _select_correct_executor(layout: StageLayout, device: torch.device) -> StageExecutor:
    """The conformance tests use small shapes, so compare one microbatch of the stage with the CPU.

    That also compiles the kernels for its shapes, which would otherwise delay the first task.
    """
    if mismatch := find_codec_mismatch(torch.device("cpu")):
        raise ConformanceError(mismatch)
    task = SeededTask(layout, CompressionConfig(hand_off="float32"))
    expected = task.compute_digests(StageExecutor(layout, "cpu", uses_reference_backend=True))
    executor = StageExecutor(layout, device)
    if not find_codec_mismatch(device) and task.compute_digests(executor) == expected:
        return executor
    executor = StageExecutor(layout, device, uses_reference_backend=True)
    if task.compute_digests(executor) != expected:
        raise ConformanceError(f"its results for stage {layout.stage_index} differ from the CPU's")
    logger.warning("The fast kernels are wrong on %s, so this worker uses slower ones.", device)
    return executor


def create_spare_memory_meter(executor: StageExecutor) -> Callable[[], int]:
    """Return a function for the bytes beyond `estimate_device_bytes` that may cache weights.

    Other workers and programs share the system memory, so each call measures it again.
    """
    layout, device = executor.layout, executor.device
    if device.type == "cuda":
        free_bytes = _measure_free_bytes(device)
        limit_device_memory(device, torch.cuda.memory_reserved(device) + free_bytes)
        spare_bytes = max(0, free_bytes - estimate_device_bytes(layout))
        return lambda: spare_bytes

    def measure_spare_bytes() -> int:
        usable_bytes = _exclude_program(measure_usable_memory(RESERVED_MEMORY_FRACTION))
        if device.type == "mps":
            limit = torch.mps.recommended_max_memory()
            usable_bytes = min(usable_bytes + measure_unified_bytes(device), limit)
        return estimate_cpu_spare_bytes(layout, usable_bytes)

    return measure_spare_bytes


def measure_unified_bytes(device: torch.device) -> int:
    """Return the system memory that this process holds for `device`, outside its resident set."""
    return torch.mps.driver_allocated_memory() if device.type == "mps" else 0


def _measure_free_bytes(device: torch.device) -> int:
    if device.type == "mps":
        torch.mps.empty_cache()
        return torch.mps.recommended_max_memory() - measure_unified_bytes(device)
    set_current_device(device)
    torch.cuda.empty_cache()
    return torch.cuda.mem_get_info(device)[0]


@functools.cache
def _measure_program_bytes() -> int:
    """Return the resident bytes before the first stage. A later stage can reuse all others."""
    return measure_machine_memory()[0]


def _exclude_program(usable_bytes: int) -> int:
    """Return the system memory to compare with `estimate_host_bytes`, which omits the program."""
    return max(0, usable_bytes - _measure_program_bytes())


def _describe_smaller_stage(layout: StageLayout) -> str:
    """The run does not move a worker whose invitation names a stage."""
    layouts = [create_layout(layout.model, index) for index in range(layout.model.stage_count)]
    smallest = min(layouts, key=estimate_device_bytes)
    if estimate_device_bytes(smallest) >= estimate_device_bytes(layout):
        return ""
    return (
        f" Stage {smallest.stage_index} needs less: ask the operator for an invitation with "
        f"`--stage {smallest.stage_index}`, and use it with a new state directory."
    )


def find_memory_shortage(layout: StageLayout, device: torch.device) -> str | None:
    checks = []
    if device.type in ("cuda", "mps"):
        checks.append((f"on {device}", estimate_device_bytes(layout), _measure_free_bytes(device)))
    host_bytes = estimate_host_bytes(layout, has_device_memory=device.type == "cuda")
    checks.append(("of system memory", host_bytes, _exclude_program(measure_usable_memory())))
    for location, required, available in checks:
        if required > available:
            return (
                f"Stage {layout.stage_index} needs {required / GIBIBYTE:.1f} GiB {location}, and "
                f"{available / GIBIBYTE:.1f} GiB is free."
            )
    return None

"""Selects the fastest back end that computes the definition on a device."""

import functools
import logging
import pkgutil

import torch

from stagewise.exact.backend import Backend
from stagewise.exact.conformance import find_wrong_operation

REFERENCE_BACKEND = "stagewise.exact.reference:ReferenceBackend"
FUSED_BACKENDS = {
    "cpu": ("stagewise.exact.cpu:CpuBackend",),
    "cuda": ("stagewise.exact.cuda:CudaBackend", "stagewise.exact.cuda_library:CudaLibraryBackend"),
}
"""By device type, fastest first. A module is imported only for its device."""

logger = logging.getLogger(__name__)


class ConformanceError(RuntimeError):
    """A back end's results on a device differ from the definition."""


@functools.cache
def select_backend(device: torch.device, uses_reference: bool = False) -> Backend:
    """Raises `ConformanceError` if even the reference back end is wrong on `device`."""
    for path in () if uses_reference else FUSED_BACKENDS.get(device.type, ()):
        try:
            return _create_tested_backend(path, device)
        except (MemoryError, torch.OutOfMemoryError):
            raise
        except Exception as error:  # A compiler or a driver can fail with any type.
            logger.warning("Using a slower back end, because %s failed: %r", path, error)
    return _create_tested_backend(REFERENCE_BACKEND, device)


def describe_backend(backend: Backend) -> str:
    """Return the model of its device and its name, as in `NVIDIA GeForce RTX 4060 (cuda)`."""
    device = backend.device
    model = torch.cuda.get_device_name(device) if device.type == "cuda" else device.type.upper()
    return model if backend.name == "cpu" else f"{model} ({backend.name})"


def supports_triton(device: torch.device) -> bool:
    """Return whether the back end of Triton kernels has passed its test on `device`."""
    return device.type == "cuda" and select_backend(device, False).name == "cuda"


@functools.cache
def _create_tested_backend(path: str, device: torch.device) -> Backend:
    backend: Backend = pkgutil.resolve_name(path)(device)
    if operation := find_wrong_operation(backend):
        raise ConformanceError(
            f"the {backend.name} back end computes a wrong result of `{operation}` on {device}"
        )
    return backend

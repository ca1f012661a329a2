"""Detects that another program, such as a game, uses the worker's NVIDIA GPU."""

import logging
import math
from collections import defaultdict
from statistics import fmean

import psutil
import pynvml

from stagewise.volunteer.process import CHILD_MODULE_NAME

MIN_BUSY_PERCENT = 30
"""Above what a desktop or a video needs, and below one of two busy programs' time slices."""
YIELD_DELAY_SECONDS = 5.0
RETURN_DELAY_SECONDS = 120.0
"""Outlasts a loading screen, because each return costs a self-test and perhaps a download."""

logger = logging.getLogger(__name__)


def has_nvidia_driver() -> bool:
    try:
        pynvml.nvmlInit()
    except pynvml.NVMLError:
        return False
    return True


class GpuMonitor:
    """Call `has_nvidia_driver` first."""

    def __init__(self) -> None:
        self._last_timestamp = 0
        self._busy_start_time = math.inf
        self._return_time = -math.inf
        self._has_warned = False

    def is_contended(self, gpu_uuid: str, monotonic_time: float) -> bool:
        """Take a sample, about once a second, and return whether the worker must yield."""
        if self._measure_foreign_percent(gpu_uuid) < MIN_BUSY_PERCENT:
            self._busy_start_time = math.inf
        else:
            self._busy_start_time = min(self._busy_start_time, monotonic_time)
        if monotonic_time >= self._busy_start_time + YIELD_DELAY_SECONDS:
            self._return_time = monotonic_time + RETURN_DELAY_SECONDS
        return monotonic_time < self._return_time

    def _measure_foreign_percent(self, gpu_uuid: str) -> float:
        try:
            handle = pynvml.nvmlDeviceGetHandleByUUID(gpu_uuid)
            samples = pynvml.nvmlDeviceGetProcessUtilization(handle, self._last_timestamp)
        except pynvml.NVMLError as error:
            is_idle = error.value in (pynvml.NVML_ERROR_NOT_FOUND, pynvml.NVML_SUCCESS)
            if not (is_idle or self._has_warned):
                self._has_warned = True
                logger.warning("Cannot detect other programs on the GPU: %s", error)
            return 0.0
        percentages = defaultdict(list)
        for sample in samples:
            self._last_timestamp = max(self._last_timestamp, sample.timeStamp)
            percentages[sample.pid].append(sample.smUtil)
        return sum(fmean(values) for pid, values in percentages.items() if _is_foreign(pid))


def _is_foreign(process_id: int) -> bool:
    """Workers on one GPU do not yield to each other."""
    try:
        return CHILD_MODULE_NAME not in psutil.Process(process_id).cmdline()
    except psutil.AccessDenied:
        return True
    except psutil.NoSuchProcess:  # In a container, it may be this worker's ID on the host.
        return False

from types import SimpleNamespace

import psutil
import pytest
import torch

from stagewise.config import ModelConfig
from stagewise.model.layout import create_layout
from stagewise.worker.device import create_tested_executor
from stagewise.worker.errors import WorkerError

LAYOUT = create_layout(ModelConfig(), 1)
AMPLE_BYTES = 2**40


@pytest.mark.parametrize(
    ("device_bytes", "host_bytes", "expected_location"),
    [
        (1000, AMPLE_BYTES, "on cuda"),
        (AMPLE_BYTES, 1000, "of system memory"),
    ],
)
def test_gpu_worker_needs_both_kinds_of_memory(
    monkeypatch, device_bytes, host_bytes, expected_location
):
    monkeypatch.setattr(torch.cuda, "mem_get_info", lambda device: (device_bytes, AMPLE_BYTES))
    monkeypatch.setattr(psutil, "virtual_memory", lambda: SimpleNamespace(available=host_bytes))
    with pytest.raises(WorkerError, match=f"Stage 1 needs .* {expected_location}.*Close other"):
        create_tested_executor(LAYOUT, "cuda")

import shutil
from types import SimpleNamespace
from unittest import mock

import psutil
import pytest
import torch

from stagewise.codecs.gradient import GradientCodec
from stagewise.config import ModelConfig
from stagewise.deployment.configuration.run_file import load_config
from stagewise.exact.selection import ConformanceError
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import create_layout
from stagewise.worker.device import (
    _measure_program_bytes,
    create_tested_executor,
    explain_unusable_gpu,
)
from stagewise.worker.errors import WorkerError
from stagewise.worker.memory import estimate_device_bytes, estimate_host_bytes

LAYOUT = create_layout(ModelConfig(), 1)
AMPLE_BYTES = 2**40


@pytest.fixture(autouse=True)
def reset_program_bytes():
    """Emulate a new process, so that the memory of earlier tests does not count as reusable."""
    _measure_program_bytes.cache_clear()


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


def test_memory_check_respects_the_limit_of_a_container(monkeypatch):
    monkeypatch.setattr("stagewise.transport.memory._read_cgroup_limits", lambda: [(1000, 0)])
    with pytest.raises(WorkerError, match=r"Stage 1 needs .* of system memory"):
        create_tested_executor(LAYOUT, "cpu")


@pytest.mark.parametrize("vocabulary_size", [32000, 32256])
def test_every_stage_of_the_7b_preset_leaves_room_in_8_gibibytes(vocabulary_size):
    model = load_config(preset="7b", overrides=[f"model.vocabulary_size={vocabulary_size}"]).model
    for layout in (create_layout(model, index) for index in range(model.stage_count)):
        assert estimate_device_bytes(layout) < 6.75 * 2**30
        assert estimate_host_bytes(layout, has_device_memory=True) < 4 * 2**30


@pytest.mark.parametrize(
    ("cuda_version", "visible_devices", "expected_remedy"),
    [
        (None, None, "Install a CUDA build"),
        ("13.0", "", "Unset"),
        ("13.0", None, "update the driver"),
    ],
)
def test_unusable_gpu_is_explained(monkeypatch, cuda_version, visible_devices, expected_remedy):
    monkeypatch.setattr(torch.cuda, "is_available", lambda: False)
    monkeypatch.setattr(torch.version, "cuda", cuda_version)
    monkeypatch.delenv("CUDA_VISIBLE_DEVICES", raising=False)
    if visible_devices is not None:
        monkeypatch.setenv("CUDA_VISIBLE_DEVICES", visible_devices)
    monkeypatch.setattr(shutil, "which", lambda name: None)
    assert explain_unusable_gpu() is None
    monkeypatch.setattr(shutil, "which", lambda name: name)
    assert expected_remedy in explain_unusable_gpu()


def test_memory_error_at_an_end_stage_names_a_smaller_stage(monkeypatch):
    monkeypatch.setattr("stagewise.transport.memory._read_cgroup_limits", lambda: [(1000, 0)])
    with pytest.raises(WorkerError, match="invitation with `--stage 1`"):
        create_tested_executor(create_layout(ModelConfig(), 0), "cpu")


def test_kernels_that_are_wrong_for_the_stage_are_replaced_by_the_reference(monkeypatch):
    run_forward = StageExecutor.run_forward

    def run_wrong_forward(executor, *arguments):
        return run_forward(executor, *arguments) * (executor.uses_reference_backend or 1.000001)

    assert not create_tested_executor(LAYOUT, "cpu").uses_reference_backend
    monkeypatch.setattr(StageExecutor, "run_forward", run_wrong_forward)
    assert create_tested_executor(LAYOUT, "cpu").uses_reference_backend


def test_device_without_a_conforming_back_end_is_refused_with_the_remedy(monkeypatch):
    select_backend = mock.Mock(side_effect=ConformanceError("a wrong result of `norm`"))
    monkeypatch.setattr("stagewise.model.executor.select_backend", select_backend)
    with pytest.raises(WorkerError, match=r"self-test of cpu failed.*`norm`.*update the driver"):
        create_tested_executor(LAYOUT, "cpu")


def test_device_with_a_wrong_codec_is_refused(monkeypatch):
    encode = GradientCodec.encode
    monkeypatch.setattr(GradientCodec, "encode", lambda *arguments: bytes(encode(*arguments))[::-1])
    with pytest.raises(WorkerError, match=r"self-test of cpu failed.*weight_gradient"):
        create_tested_executor(LAYOUT, "cpu")

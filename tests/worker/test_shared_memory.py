"""Workers that share the memory of a machine, of a container, or with an Apple GPU."""

import sys
import weakref
from types import SimpleNamespace
from unittest import mock

import psutil
import pytest
import torch

from stagewise.config import CompressionConfig
from stagewise.model.executor import StageExecutor
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import Forward
from stagewise.transport import memory
from stagewise.worker.device import (
    RESERVED_MEMORY_FRACTION,
    create_spare_memory_meter,
    create_tested_executor,
)
from stagewise.worker.engine import Engine
from stagewise.worker.errors import WorkerError
from stagewise.worker.health import is_out_of_memory
from stagewise.worker.memory import estimate_host_bytes
from tests.worker.test_replicas import LAYOUT, create_versions

AMPLE_BYTES = 2**40


@pytest.fixture
def machine(monkeypatch, tmp_path):
    state = SimpleNamespace(total=AMPLE_BYTES, available=AMPLE_BYTES, rss=0)
    monkeypatch.setattr(psutil, "virtual_memory", lambda: state)
    monkeypatch.setattr(psutil.Process, "memory_info", lambda _: state)
    monkeypatch.setattr("stagewise.worker.device._measure_program_bytes", lambda: 0)
    monkeypatch.setattr(memory, "_CGROUP_ROOT", tmp_path)
    monkeypatch.setattr(memory, "_CGROUP_MEMBERSHIP_FILE", tmp_path / "membership")
    (tmp_path / "membership").write_text("0::/service\n")
    return state


@pytest.fixture
def mps(monkeypatch):
    module = mock.Mock()
    module.recommended_max_memory.return_value = AMPLE_BYTES
    module.driver_allocated_memory.return_value = 0
    monkeypatch.setattr(torch, "mps", module)
    return module


@pytest.mark.parametrize("worker_count", [1, 4, 16])
def test_caches_of_workers_that_start_together_fit_the_machine(machine, worker_count):
    required_bytes = estimate_host_bytes(LAYOUT, has_device_memory=False)
    machine.total = machine.available = 2 * worker_count * required_bytes
    meters = [create_spare_memory_meter(StageExecutor(LAYOUT)) for _ in range(worker_count)]
    sizes = [0] * worker_count
    for index in 2 * list(range(worker_count)):
        machine.rss, machine.available = sizes[index], machine.total - sum(sizes)
        sizes[index] = required_bytes + meters[index]()
    assert worker_count * required_bytes < sum(sizes) < machine.total


@pytest.mark.parametrize("has_error", [False, True])
def test_worker_releases_cached_weights_when_another_program_takes_memory(
    machine, monkeypatch, has_error
):
    monkeypatch.setattr("stagewise.worker.replicas.MIN_LARGE_REPLICA_BYTES", 0)
    executor, prepared = StageExecutor(LAYOUT), weakref.WeakSet()
    load_weights = StageExecutor.load_weights
    meter = create_spare_memory_meter(executor)
    engine = Engine(LAYOUT, CompressionConfig(), executor, measure_spare_bytes=meter)
    monkeypatch.setattr(
        StageExecutor,
        "load_weights",
        lambda executor, weights: prepared.add(weights) or load_weights(executor, weights),
    )
    payloads = engine.codecs.encode_outputs(torch.ones(1, 8, 64))
    *versions, last_delta = create_versions(6)
    for number, version in enumerate(versions):
        engine.execute_batch([version])
        attempt = AttemptId(1, number, number)
        request = Forward(attempt, version.replica_hash, [0], payloads, [b""], 0, number)
        engine.execute_batch([request])
    assert len(prepared) == 5
    if has_error:
        monkeypatch.setattr(engine, "_dispatch_batch", mock.Mock(side_effect=MemoryError))
        with pytest.raises(MemoryError):
            engine.execute_batch([last_delta])
    else:
        machine.available = 0
        engine.execute_batch([last_delta])
    assert len(prepared) <= 3


@pytest.mark.parametrize("file_name", ["memory.max", "memory.high"])
def test_limit_of_a_cgroup_is_shared_with_its_other_processes(machine, tmp_path, file_name):
    (tmp_path / "memory.max").write_text("max\n")
    (tmp_path / file_name).write_text("1000\n")
    (tmp_path / "memory.stat").write_text("anon_thp 5\nanon 400\nfile 500\n")
    machine.rss = 100
    assert memory.measure_usable_memory() == 700
    assert memory.measure_usable_memory(reserved_fraction=0.25) == 450


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux reports resource limits")
def test_caches_leave_a_reserve_below_a_resource_limit(machine, monkeypatch):
    monkeypatch.setattr(psutil.Process, "rlimit", lambda process, kind: (1000, 1000))
    machine.rss, machine.data, machine.vms = 100, 200, 300
    assert memory.measure_usable_memory() == 800
    assert memory.measure_usable_memory(RESERVED_MEMORY_FRACTION) == 550


def test_caches_leave_the_memory_of_the_program(machine, monkeypatch):
    meter = create_spare_memory_meter(StageExecutor(LAYOUT))
    expected = meter() - 2**28
    monkeypatch.setattr("stagewise.worker.device._measure_program_bytes", lambda: 2**28)
    assert meter() == expected


def test_stage_must_fit_the_limit_of_an_apple_gpu(machine, mps):
    mps.recommended_max_memory.return_value = 1000
    with pytest.raises(WorkerError, match=r"Stage 1 needs .* on mps"):
        create_tested_executor(LAYOUT, "mps")


def test_own_allocation_on_an_apple_gpu_does_not_lower_the_spare_memory(machine, mps):
    meter = create_spare_memory_meter(mock.Mock(layout=LAYOUT, device=torch.device("mps")))
    expected = meter()
    mps.driver_allocated_memory.return_value = 2**30
    machine.available -= 2**30
    assert meter() == expected


@pytest.mark.parametrize(
    "text", ["Invalid buffer size: 9.00 GiB", "CUDA driver error: device not ready"]
)
def test_allocation_failures_of_mps_and_wsl_are_no_device_faults(text):
    assert is_out_of_memory(RuntimeError(text))

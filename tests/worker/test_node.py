"""A running worker follows changes of its machine and of the run's settings."""

import asyncio
import itertools

import pytest

from stagewise.config import CompressionConfig, ModelConfig
from stagewise.exact import KERNEL_VERSION
from stagewise.protocol.worker import Admission
from stagewise.testing.simulator.machine import FakeHost
from stagewise.verifier.durability import StageStorage
from stagewise.worker.errors import WorkerError
from stagewise.worker.node import MEMORY_CHECK_SECONDS, get_engine_settings
from tests.testing.harness_runs import create_harness


def test_only_the_upload_codec_can_change_without_a_new_download():
    def get_settings(**fields):
        compression = CompressionConfig(**fields)
        return get_engine_settings(Admission(0, 0, "", {}, ModelConfig(), compression, None, 1))

    assert get_settings(weight_gradient="int8") == get_settings()
    assert get_settings() not in (get_settings(weights="float32"), get_settings(hand_off="float32"))


def test_share_limit_follows_the_free_memory_of_the_machine(monkeypatch):
    overrides = ("model.stage_count=1", "model.layer_count=1", "local.workers_per_stage=3")
    monkeypatch.setattr("stagewise.worker.node.MEMORY_CHECK_SECONDS", 0.5)
    with create_harness(*overrides) as harness:
        harness.run_steps(1)
        machines = [worker.machine for worker in harness.cluster.workers]
        measure_memory = FakeHost.measure_usable_memory
        monkeypatch.setattr(
            FakeHost,
            "measure_usable_memory",
            lambda host: 0 if host._machine in machines else measure_memory(host),
        )
        harness.run_steps(100, max_refusal_count=1)
        assert "no memory" in str(harness.totals.refusal_causes)
        machines.clear()
        step_count = harness.totals.step_count + 2
        harness.run_steps(step_count)
        assert harness.totals.step_count == step_count


def test_worker_with_another_kernel_version_stops_before_any_task(monkeypatch):
    monkeypatch.setattr("stagewise.worker.node.KERNEL_VERSION", KERNEL_VERSION - 1)
    expected = f"run uses kernel version {KERNEL_VERSION}.*Install the newer release"
    with create_harness() as harness, pytest.raises(WorkerError, match=expected):
        harness.run_steps(1)


def test_memory_change_during_the_load_of_the_stage_does_not_disconnect(monkeypatch, caplog):
    load_state, sizes = StageStorage.load_state, itertools.count(1000)

    async def load_slowly(storage, stored):
        await asyncio.sleep(3 * MEMORY_CHECK_SECONDS)
        return await load_state(storage, stored)

    monkeypatch.setattr(StageStorage, "load_state", load_slowly)
    monkeypatch.setattr("stagewise.worker.node.estimate_max_share_size", lambda *_: next(sizes))
    caplog.set_level("INFO", "stagewise.worker.session")
    overrides = ("model.stage_count=1", "model.layer_count=1", "local.workers_per_stage=3")
    with create_harness(*overrides) as harness:
        harness.run_steps(1)
        assert harness.totals.step_count == 1
        assert "did not accept the worker" not in caplog.text

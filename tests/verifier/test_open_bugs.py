"""Open bugs of the scheduler and of large stages. All times are virtual."""

import asyncio

import pytest
from msgspec.structs import replace

from stagewise.protocol.base import RequestError
from stagewise.protocol.worker import Forward, WeightsChunk, WeightsDelta
from stagewise.transport.link import LinkProfile
from stagewise.worker.engine import Engine
from stagewise.worker.session import Session
from tests.verifier.test_scheduling import create_harness


def test_repeated_old_weights_error_gets_few_full_downloads(monkeypatch):
    execute_batch, requests = Session._execute_batch, []

    async def deny_weights(session, batch):
        if session._engine._attacker is worker.attacker and isinstance(batch[0], Forward):
            raise RequestError("old_weights", "the worker has no such replica")
        return await execute_batch(session, batch)

    with create_harness(4) as harness:
        harness.run_steps(3)
        worker = harness.cluster.list_workers(1)[0]
        worker.link.on_request = requests.append
        monkeypatch.setattr(Session, "_execute_batch", deny_weights)
        harness.run_steps(20)
    assert sum(isinstance(item, WeightsChunk) and not item.offset for item in requests) <= 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the backoff ends with a connection")
def test_worker_that_reconnects_without_weights_gets_few_full_downloads(monkeypatch):
    declare_weights, requests = Engine.declare_weights, []
    monkeypatch.setattr(
        Engine, "declare_weights", lambda item: replace(declare_weights(item), replica_hashes=[])
    )
    with create_harness(4, "training.microbatch_count=4") as harness:
        for worker in harness.cluster.workers:  # A step is longer than a reconnection.
            worker.link.profile = LinkProfile(1e9, 1e9, 0.2)
        harness.run_steps(1)
        worker.link.on_request = requests.append
        for step_count in range(5, 25, 4):
            worker.machine.kill_process()
            worker.machine.schedule_start(0.1)
            harness.run_steps(step_count)
    assert sum(isinstance(item, WeightsChunk) and not item.offset for item in requests) <= 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it stays a required auditor")
def test_p9_worker_that_delays_its_deltas_in_a_stage_of_four_takes_at_most_a_fifth(monkeypatch):
    """The delay grows slowly enough to meet each deadline."""
    execute_batch, delay_seconds = Session._execute_batch, 0.0

    async def delay_delta(session, batch):
        nonlocal delay_seconds
        if session._engine._attacker is worker.attacker and isinstance(batch[0], WeightsDelta):
            delay_seconds = min(1.08 * delay_seconds + 0.03, 0.35)
            await asyncio.sleep(delay_seconds)
        return await execute_batch(session, batch)

    def measure_step_seconds(step_count):
        start_time, start_count = harness.virtual_seconds, harness.totals.step_count
        harness.run_steps(start_count + step_count)  # Several steps can commit at once.
        return (harness.virtual_seconds - start_time) / (harness.totals.step_count - start_count)

    overrides = "training.microbatch_count=4", "training.overlap_ramp_steps=0"
    with create_harness(4, *overrides) as harness:
        for worker in harness.cluster.workers:
            worker.link.profile = LinkProfile(1e9, 1e9, 0.2)
        harness.run_steps(8)
        usual_seconds = measure_step_seconds(12)
        worker = harness.cluster.list_workers(0)[0]
        monkeypatch.setattr(Session, "_execute_batch", delay_delta)
        harness.run_steps(harness.totals.step_count + 12)
        assert usual_seconds / measure_step_seconds(24) >= 0.8

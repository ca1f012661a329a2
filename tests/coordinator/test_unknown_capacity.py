"""A new leader checks `configure` only after the stages' holders have reported their capacity."""

import asyncio

import pytest

from stagewise.coordinator import leader
from stagewise.protocol.settings import REVISION_KEY
from stagewise.storage.errors import RecordError
from tests.testing.harness_runs import create_harness
from tests.verifier.test_worker_sessions import run_for_seconds


def test_larger_settings_wait_for_the_reports_of_capacity(monkeypatch):
    leaders, errors = [], []
    run_term = leader.Leader.run

    async def record_leader(self):
        leaders.append((self, asyncio.get_running_loop()))
        await run_term(self)

    async def check_settings(node):
        values = node._ledger.state.settings
        changes = {"training.step_count": 10**12, "storage.checkpoint_count": 10**12}
        node._health.last_capacities.clear()
        with pytest.raises(RecordError) as caught:
            await node.check_settings(values | changes | {REVISION_KEY: values[REVISION_KEY] + 1})
        errors.append(str(caught.value))

    monkeypatch.setattr(leader.Leader, "run", record_leader)
    with create_harness("local.workers_per_stage=3", "training.microbatch_count=8") as harness:
        harness.run_steps(2)
        node, loop = leaders[-1]
        task = loop.create_task(check_settings(node))
        run_for_seconds(harness, 2)
        task.result()
    assert "free disk space" in errors[0]

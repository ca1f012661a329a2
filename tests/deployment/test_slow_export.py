"""An export outlasts the step that it reads, and leaves nothing on the verifiers."""

import asyncio
import json

import pytest

from stagewise.deployment.transfers import weight_sources
from stagewise.protocol.base import RequestError
from tests.cluster import invoke_command
from tests.deployment.machines import Machines, wait_until


@pytest.fixture(scope="module")
def machines(tmp_path_factory):
    with Machines(tmp_path_factory.mktemp("run"), 2, "storage.snapshot_interval_steps=2") as run:
        run.start_run()
        run.start_worker("worker", run.create_invitation())
        run.wait_for_more_steps(4)
        yield run


@pytest.mark.parametrize("is_refused", [False, True])
def test_export_succeeds_after_its_step_was_replaced(machines, tmp_path, monkeypatch, is_refused):
    call_verifier = weight_sources.call_with_progress

    async def call_after_later_steps(*arguments):
        await asyncio.to_thread(machines.wait_for_more_steps, 8)
        await asyncio.sleep(2)  # Garbage is collected every second.
        if is_refused:
            raise RequestError("unavailable", "it lacks the memory to rebuild an earlier step")
        return await call_verifier(*arguments)

    monkeypatch.setattr(weight_sources, "call_with_progress", call_after_later_steps)
    invoke_command("export", machines.operator, "-o", tmp_path)
    (weights_hash,) = json.loads((tmp_path / "stagewise.json").read_text())["stage_hashes"]
    machines.pause_run()
    wait_until(lambda: not any(machines.root.glob(f"*/nodes/*/blobs/*-{weights_hash}")))
    invoke_command("resume", machines.operator)

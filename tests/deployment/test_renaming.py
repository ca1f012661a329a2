"""A volunteer changes `--name`."""

import asyncio

from stagewise.config import ModelConfig
from stagewise.coordinator.renaming import MAX_RENAME_BURST_COUNT, RenameLimiter
from stagewise.protocol.records import Enrolment, Genesis, WorkerIdentity
from stagewise.protocol.trusted import Application
from stagewise.storage.ledger_state import LedgerState
from tests.cluster import invoke_command
from tests.deployment.machines import Machines


def test_changed_name_takes_effect_and_an_omitted_one_keeps_it(tmp_path):
    with Machines(tmp_path, 1) as machines:
        machines.start_run()
        invitation = machines.create_invitation()
        for options, expected_name in ((["--name=A"], "A"), (["--name=B\x1b"], "B"), ([], "B")):
            machines.start_worker("worker", invitation, *options)
            machines.wait_for_more_steps(10)
            assert [item["name"] for item in machines.get_status()["workers"]] == [expected_name]
            machines.kill_nodes("worker")
        assert "Its name is 'B'" in invoke_command("evict", 0, machines.operator)


def test_one_worker_cannot_fill_the_ledger_with_names():
    ledger, limiter = LedgerState(), RenameLimiter()
    ledger.apply(Genesis("run", ModelConfig()))
    ledger.apply(Enrolment(tuple(WorkerIdentity(i, 0, bytes([i]), str(i), "") for i in (0, 1))))

    async def count_renames(worker_id, request_count):
        requests = (Application(bytes([worker_id]), "", 0, str(i)) for i in range(request_count))
        return sum(len(limiter.take_names([request], ledger)) for request in requests)

    assert asyncio.run(count_renames(0, 100)) == MAX_RENAME_BURST_COUNT
    assert asyncio.run(count_renames(1, 1)) == 1

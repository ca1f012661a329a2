"""Open bugs of the scheduler and of large stages. All times are virtual."""

from stagewise.protocol.base import RequestError
from stagewise.protocol.worker import Forward, WeightsChunk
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

"""A request on a connection that was reset can arrive after those on the next connection."""

import pytest

from stagewise.protocol.base import RequestError
from stagewise.protocol.trusted import FinishAudits, Reduce
from stagewise.testing.simulator.simulation import Simulation
from stagewise.verifier.hosting import HostedStage

pytestmark = pytest.mark.usefixtures("single_thread")


class FaultlessSimulation(Simulation):
    async def run_episodes(self):
        self.start_machines()
        await self.require_commits(3)


def test_reduce_after_the_audits_of_a_refusal_is_refused(monkeypatch):
    handle_request, error_codes = HostedStage.handle_request, []

    async def reorder_first_reduce(hosted, request, send):
        if not isinstance(request, Reduce) or request.stage_index or error_codes:
            return await handle_request(hosted, request, send)
        await handle_request(hosted, FinishAudits(request.attempt, 0, [], True), send)
        error_codes.append(None)
        try:
            return await handle_request(hosted, request, send)
        except RequestError as error:
            error_codes[0] = error.code
            raise

    monkeypatch.setattr(HostedStage, "handle_request", reorder_first_reduce)
    FaultlessSimulation(0).run()
    assert error_codes == ["stalled"]

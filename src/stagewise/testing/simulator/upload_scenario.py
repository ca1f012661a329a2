"""Runs in which auditors send parts of the uploads, under the faults of `Simulation`."""

import dataclasses

from stagewise.protocol.base import Message
from stagewise.protocol.worker import FetchUpload
from stagewise.testing.simulator.relay_scenarios import RelaySimulation
from stagewise.testing.simulator.scenario import Scenario
from stagewise.testing.simulator.simulation import Simulation

# The fake network has no bandwidth limit, so the verifier must be told that uplinks are slow.
_SLOW_UPLINK_CONSTANTS = {
    "stagewise.verifier.scheduling.timing.MAX_BYTES_PER_SECOND": 30_000,
    "stagewise.verifier.scheduling.timing.MIN_TIMED_FRAME_BYTES": 512,
}


class SharedUploadSimulation(RelaySimulation):
    """Half of the seeds have relays. `auditor_parts` counts the parts requested from auditors."""

    def draw_scenario(self) -> Scenario:
        base = RelaySimulation if self.world.random.random() < 0.5 else Simulation
        scenario = base.draw_scenario(self)
        return dataclasses.replace(scenario, constants=scenario.constants | _SLOW_UPLINK_CONSTANTS)

    def _check_message(self, source: str, destination: str, message: Message) -> None:
        if isinstance(message, FetchUpload) and message.is_audited:
            self._counts["auditor_parts"] += 1
        super()._check_message(source, destination, message)

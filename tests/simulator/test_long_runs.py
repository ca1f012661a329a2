"""Enough steps for the model to learn which tokens never occur."""

import dataclasses

from stagewise.testing.simulator.simulation import Simulation


class LongSimulation(Simulation):
    def draw_scenario(self):
        return dataclasses.replace(super().draw_scenario(), attacks={})

    async def run_episodes(self):
        self.start_machines()
        for _ in range(50):
            await self.require_commits(1)


def test_gradients_match_autograd_beside_many_equal_small_probabilities():
    assert LongSimulation(13).run().counts["Commit"] >= 50

"""Enough steps for the model to learn which tokens never occur."""

import dataclasses

import pytest

from stagewise.model import blocks
from stagewise.testing.simulator.simulation import Simulation
from stagewise.testing.simulator.world import ViolationError


class LongSimulation(Simulation):
    def draw_scenario(self):
        return dataclasses.replace(super().draw_scenario(), attacks={})

    async def run_episodes(self):
        self.start_machines()
        for _ in range(50):
            await self.require_commits(1)


def test_gradients_match_autograd_beside_many_equal_small_probabilities():
    assert LongSimulation(13).run().counts["Commit"] >= 50


def test_coarse_rounding_of_those_probabilities_is_caught(monkeypatch):
    monkeypatch.setattr(blocks, "SMALL_PROBABILITY", 2**-10)
    with pytest.raises(ViolationError, match="differs from autograd's"):
        LongSimulation(13).run()

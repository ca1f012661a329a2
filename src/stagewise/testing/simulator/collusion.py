"""The faults of `Simulation`, while a third of one stage colludes."""

import dataclasses

from msgspec.structs import replace

from stagewise.adversaries.specification import place_attacks
from stagewise.testing.simulator.scenario import Scenario, draw_attacks
from stagewise.testing.simulator.simulation import Simulation

WORKERS_PER_STAGE = 6


class CollusionSimulation(Simulation):
    """The attackers use one attack, and confirm each other's forgeries."""

    def draw_scenario(self) -> Scenario:
        scenario, generator = super().draw_scenario(), self.world.random
        config, stage_count = scenario.config, scenario.config.model.stage_count
        stage_index = generator.randrange(stage_count)
        [attack] = draw_attacks(generator, stage_index, stage_count, 1)
        options = {**attack.options, "reviewer": "confirm"}
        attack = dataclasses.replace(attack, count=WORKERS_PER_STAGE // 3, options=options)
        scheduling = replace(config.scheduling, min_workers_per_stage=WORKERS_PER_STAGE)
        return dataclasses.replace(
            scenario,
            config=replace(config, scheduling=scheduling),
            workers_per_stage=WORKERS_PER_STAGE,
            attacks=place_attacks([attack], stage_count, WORKERS_PER_STAGE, 0),
            operator_eviction_slot=((stage_index + 1) % stage_count, 0),
        )

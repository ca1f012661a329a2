"""The parameters of a harness run beyond the run configuration."""

from contextlib import AbstractContextManager
from typing import Literal
from unittest import mock

import msgspec

from stagewise.config import Fraction, NonNegativeInt, RunConfig, Section
from stagewise.training import optimizer, schedule

SPIKE_FACTOR = 30


class Scenario(Section, frozen=True, kw_only=True):
    """The attackers' links, and the disturbances of an honest run. An interval of 0 is off.

    Probabilities are for each honest worker and committed step.
    """

    attacker_links: Literal["ordinary", "fastest", "slowest", "both_ends", "random"] = "ordinary"
    """Which workers of a stage attack. `ordinary` is the median of the faster half of uplinks.
    `both_ends` alternates between the fastest and the slowest, who do most audits."""
    absent_count: NonNegativeInt = 0
    """This many workers of each stage never start: those that `attacker_links` selects."""
    late_probability: Fraction = 0.0
    """The worker's process is paused for longer than the task timeout."""
    disconnect_probability: Fraction = 0.0
    """The worker is killed, and restarts up to 50 steps later."""
    replacement_probability: Fraction = 0.0
    """The worker is killed, and a new identity takes its machine."""
    device_fault_probability: Fraction = 0.0
    """The worker's device computes wrong values for one step."""
    restart_interval: NonNegativeInt = 0
    """Every verifier is killed and restarted once in this many steps."""
    spike_interval: NonNegativeInt = 0
    """Once in this many steps, one update uses `SPIKE_FACTOR` times the peak learning rate."""
    data_change_interval: NonNegativeInt = 0
    """The main data source changes abruptly once in this many steps."""
    padded_fraction: Fraction = 0.0
    duplicated_fraction: Fraction = 0.0
    rare_fraction: Fraction = 0.0
    """The fraction of samples from a source that shares no token with the main one."""


def add_disturbances(scenario: Scenario) -> Scenario:
    """Return `scenario` with every disturbance at the rate that the clean runs use."""
    return msgspec.structs.replace(
        scenario,
        late_probability=0.002,
        disconnect_probability=0.0005,
        replacement_probability=0.00005,
        restart_interval=97,
        spike_interval=430,
        data_change_interval=310,
        padded_fraction=0.03,
        duplicated_fraction=0.02,
        rare_fraction=0.01,
    )


def patch_learning_rate(spike_interval: int) -> AbstractContextManager[object]:
    """Return a context in which the optimizer applies the spikes of `Scenario.spike_interval`."""

    def compute_step_rate(config: RunConfig, step: int) -> float:
        if spike_interval and (step + 1) % spike_interval == 0:
            return SPIKE_FACTOR * config.optimizer.learning_rate
        return schedule.compute_step_rate(config, step)

    return mock.patch.object(optimizer, "compute_step_rate", compute_step_rate)

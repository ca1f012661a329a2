"""The parameters of a harness run beyond the run configuration."""

from typing import Literal

import msgspec

from stagewise.config import Fraction, NonNegativeFloat, NonNegativeInt, PositiveInt, Section


class Scenario(Section, frozen=True, kw_only=True):
    """The population of workers, and the disturbances of an honest run. An interval of 0 is off."""

    workers_per_stage: PositiveInt = 30
    bfloat16_fraction: Fraction = 0.2
    capacity_sigma: NonNegativeFloat = 0.9
    """The deviation of the logarithm of an uplink. With 0, all workers get equal shares."""
    attacker_share: Literal["ordinary", "largest", "shadow", "random"] = "ordinary"
    """An attacker's uplink: the median of the active workers, 20 times that, too slow for admitted
    work, or drawn like any other."""
    late_probability: Fraction = 0.0
    """The probability that a worker misses a deadline in an attempt, in a random phase."""
    disconnect_probability: Fraction = 0.0
    """The probability that a worker goes offline in an attempt, for up to 50 attempts."""
    replacement_probability: Fraction = 0.0
    """The probability that a worker leaves in an attempt and a new identity takes its slot."""
    restart_interval: NonNegativeInt = 0
    """Each detector is rebuilt from its encoded state once in this many attempts."""
    spike_interval: NonNegativeInt = 0
    """Once in this many steps, one update uses 30 times the peak learning rate."""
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

"""The schedules of the learning rate and of the number of steps in flight."""

import math

from stagewise.config import OptimizerConfig, TrainingConfig


def compute_learning_rate(config: OptimizerConfig, step: int, depth: int = 1) -> float:
    """Return the learning rate of the zero-based `step`: linear warm-up, then cosine decay.

    Stale gradients make the weights oscillate, so the rate falls with `depth`: the steps in flight.
    """
    peak_rate = config.learning_rate / math.sqrt(depth)
    if config.restart_steps is not None:
        step %= config.restart_steps
    if step < config.warmup_steps:
        return peak_rate * (step + 1) / config.warmup_steps
    decay_length = max(config.decay_steps - config.warmup_steps, 1)
    progress = min((step - config.warmup_steps) / decay_length, 1.0)
    final = config.final_learning_rate_fraction
    return peak_rate * (final + (1 - final) * (1 + math.cos(math.pi * progress)) / 2)


def compute_depth(config: TrainingConfig, step: int) -> int:
    """Return how many steps may be in flight once the zero-based `step` has started."""
    if step >= config.overlap_ramp_steps:
        return config.max_steps_in_flight
    return 1 + (config.max_steps_in_flight - 1) * step // config.overlap_ramp_steps

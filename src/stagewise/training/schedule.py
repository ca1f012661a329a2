"""The schedules of the learning rate and of the number of steps in flight."""

import math
from collections.abc import Callable

from stagewise.config import OptimizerConfig, TrainingConfig

DECAY_SHAPES: dict[str, Callable[[float], float]] = {
    "cosine": lambda progress: (1 + math.cos(math.pi * progress)) / 2,
    "linear": lambda progress: 1 - progress,
    "sqrt": lambda progress: 1 - math.sqrt(progress),
}


def compute_learning_rate(config: OptimizerConfig, step: int, depth: int = 1) -> float:
    """Return the learning rate of the zero-based `step`: linear warm-up, a plateau, and a decay.

    Stale gradients make the weights oscillate, so the rate falls with `depth`: the steps in flight.
    """
    peak_rate = config.learning_rate / math.sqrt(depth)
    if config.restart_steps is not None:
        step %= config.restart_steps
    if step < config.warmup_steps:
        return peak_rate * (step + 1) / config.warmup_steps
    decay_start = max(config.warmup_steps, config.decay_start_step)
    progress = min(max(step - decay_start, 0) / max(config.decay_steps - decay_start, 1), 1.0)
    final = config.final_learning_rate_fraction
    return peak_rate * (final + (1 - final) * DECAY_SHAPES[config.decay_shape](progress))


def compute_depth(config: TrainingConfig, step: int) -> int:
    """Return how many steps may be in flight once the zero-based `step` has started."""
    if step >= config.overlap_ramp_steps:
        return config.max_steps_in_flight
    return 1 + (config.max_steps_in_flight - 1) * step // config.overlap_ramp_steps


def compute_delta_pass_count(config: TrainingConfig, step: int) -> int:
    """Return the `pass_count` of the replica delta of the zero-based `step`.

    A coarse replica in the first steps raises the final loss, and the links are mostly idle until
    the depth is full. See journal/replica-delta.md.
    """
    depth = compute_depth(config, step)
    if depth == config.max_steps_in_flight:
        return 0
    return 2 if depth == 1 else 1

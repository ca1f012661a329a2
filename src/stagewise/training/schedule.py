"""The schedules of the learning rate and of the number of steps in flight."""

import math
from collections.abc import Callable

from stagewise.config import OptimizerConfig, RunConfig, TrainingConfig

DECAY_SHAPES: dict[str, Callable[[float], float]] = {
    "cosine": lambda progress: (1 + math.cos(math.pi * progress)) / 2,
    "linear": lambda progress: 1 - progress,
    "sqrt": lambda progress: 1 - math.sqrt(progress),
}
MAX_WARMUP_STEPS, MAX_WARMUP_FRACTION = 20, 0.2


def resolve_schedule(config: OptimizerConfig, step_count: int) -> tuple[int, int]:
    """Return `warmup_steps` and `decay_steps` as numbers, for a run of `step_count` steps."""
    warmup_steps, decay_steps = config.warmup_steps, config.decay_steps
    if decay_steps == "auto":
        decay_steps = config.restart_steps or step_count
    if warmup_steps == "auto":
        warmup_steps = min(MAX_WARMUP_STEPS, math.ceil(MAX_WARMUP_FRACTION * decay_steps))
    return warmup_steps, decay_steps


def compute_step_rate(config: RunConfig, step: int) -> float:
    """Return the learning rate that the run applies in the zero-based `step`."""
    depth, step_count = compute_depth(config.training, step), config.training.step_count
    return compute_learning_rate(config.optimizer, step, depth, step_count)


def compute_learning_rate(
    config: OptimizerConfig,
    step: int,
    depth: int = 1,
    step_count: int = TrainingConfig().step_count,
) -> float:
    """Return the learning rate of the zero-based `step`: linear warm-up, a plateau, and a decay.

    Stale gradients make the weights oscillate, so the rate falls with `depth`: the steps in flight.
    """
    warmup_steps, decay_steps = resolve_schedule(config, step_count)
    peak_rate = config.learning_rate / math.sqrt(depth)
    if config.restart_steps is not None:
        step %= config.restart_steps
    if step < warmup_steps:
        return peak_rate * (step + 1) / warmup_steps
    decay_start = max(warmup_steps, config.decay_start_step)
    progress = min(max(step - decay_start, 0) / max(decay_steps - decay_start, 1), 1.0)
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

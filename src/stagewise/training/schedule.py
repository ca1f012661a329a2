"""The learning-rate schedule."""

import math

from stagewise.config import OptimizerConfig


def compute_learning_rate(config: OptimizerConfig, step: int) -> float:
    """Return the learning rate of the zero-based `step`: linear warm-up, then cosine decay."""
    if config.restart_steps is not None:
        step %= config.restart_steps
    if step < config.warmup_steps:
        return config.learning_rate * (step + 1) / config.warmup_steps
    decay_length = max(config.decay_steps - config.warmup_steps, 1)
    progress = min((step - config.warmup_steps) / decay_length, 1.0)
    final = config.final_learning_rate_fraction
    return config.learning_rate * (final + (1 - final) * (1 + math.cos(math.pi * progress)) / 2)

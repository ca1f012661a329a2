"""Decides which attempts carry held-out samples, and averages their losses. Pure."""

import statistics
from collections.abc import Sequence

from stagewise.config import RunConfig
from stagewise.protocol.records import Validation
from stagewise.protocol.trusted import ReduceReport


def count_held_out_samples(config: RunConfig, step: int) -> int:
    is_due = step > 0 and step % config.training.validation_interval_steps == 0
    has_data = config.data.validation_fraction > 0
    return config.training.validation_sample_count if is_due and has_data else 0


def create_validation(weight_version: int, reports: Sequence[ReduceReport]) -> Validation | None:
    """Average the samples that every stage confirmed, if there are any."""
    losses = [
        loss
        for index, loss in reports[-1].held_out_losses.items()
        if all(index in report.held_out_losses for report in reports)
    ]
    return Validation(weight_version, statistics.fmean(losses), len(losses)) if losses else None

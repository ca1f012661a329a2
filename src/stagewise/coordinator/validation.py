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
    """Average the scheduled samples, or return None unless every stage confirmed all of them.

    A worker can cause any sample of its share to fail, and so could bias the mean of the others.
    """
    scheduled = min((report.scheduled_held_out for report in reports), key=len)
    if not scheduled or any(scheduled - report.held_out_losses.keys() for report in reports):
        return None
    loss = statistics.fmean(reports[-1].held_out_losses[index] for index in scheduled)
    return Validation(weight_version, loss, len(scheduled))

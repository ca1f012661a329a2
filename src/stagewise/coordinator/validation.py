"""Decides which attempts carry held-out samples, and averages their losses. Pure."""

import math
from collections.abc import Container, Sequence

import numpy as np

from stagewise.config import RunConfig
from stagewise.model.labels import compute_mean_loss
from stagewise.protocol.records import Validation
from stagewise.protocol.trusted import ReduceReport


def count_held_out_samples(config: RunConfig, step: int, measured_step: int = 0) -> int:
    """`measured_step` is the last step with a measurement, so a failed one is repeated at once."""
    interval = config.training.validation_interval_steps
    is_due = step // interval > measured_step // interval
    has_data = config.data.validation_fraction > 0
    return config.training.validation_sample_count if is_due and has_data else 0


def create_validation(
    weight_version: int,
    reports: Sequence[ReduceReport],
    evicted_ids: Container[int] = (),
    labels: np.ndarray | None = None,
) -> Validation | None:
    """Average the scheduled samples, or return None unless every stage confirmed all of them.

    A worker can cause any sample of its share to fail, and so could bias the mean of the others.
    With the `labels` of all microbatches, the mean is over the counted tokens, if there are any.
    """
    if any(key in evicted_ids for report in reports for key in report.held_out_worker_ids):
        return None
    scheduled = min((report.scheduled_held_out for report in reports), key=len)
    if not scheduled or any(scheduled - report.held_out_losses.keys() for report in reports):
        return None
    total = math.fsum(reports[-1].held_out_losses[index] for index in scheduled)
    loss = total / len(scheduled) if labels is None else compute_mean_loss(total, labels[scheduled])
    return None if loss is None else Validation(weight_version, loss, len(scheduled))

"""Finds stages that still commit, but have lost many of their workers. Pure."""

import statistics
from collections.abc import Container, Iterator, Sequence

from stagewise.protocol.status import StageStatus


def find_worker_shortages(
    stages: Sequence[StageStatus],
    eligible_counts: Sequence[int],
    required_counts: Sequence[int],
    trusted_stage_indices: Container[int],
) -> Iterator[str]:
    """Compare with the other stages, because volunteers who have left stay enrolled for ever.

    `trusted_stage_indices` are the stages with a live trusted worker that has no strike.
    """
    median_count = statistics.median_high([stage.live_worker_count for stage in stages] or [0])
    # A stopped run has no `required_counts`.
    for stage, eligible_count, min_count in zip(
        stages, eligible_counts, required_counts, strict=False
    ):
        live_count = stage.live_worker_count
        # A stage that is not loaded has no `min_count`.
        if not min_count or stage.stall_cause is not None or live_count == eligible_count:
            continue
        shortage = f"stage {stage.stage_index} has {live_count} of {eligible_count} workers online"
        if live_count < min_count and stage.stage_index in trusted_stage_indices:
            yield f"{shortage}, and relies on a trusted worker until it has {min_count}"
        elif live_count <= min_count:
            yield f"{shortage}, and needs {min_count} to commit"
        elif 2 * live_count <= median_count:
            yield f"{shortage}, and the median stage has {median_count}"

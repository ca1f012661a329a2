"""Limits the number of a large stage's partial sums, each of which is as large as the weights."""

from collections.abc import Sequence

from stagewise.model.executor import StageExecutor


def evict_sum(
    incoming: StageExecutor | None,
    own: Sequence[StageExecutor],
    audited: Sequence[StageExecutor],
    max_offloaded_count: int,
) -> None:
    """Remove one sum from the device, other than that of `incoming`.

    The sums of `own` can be computed again, so they are discarded if system memory is full. That of
    an audit cannot. At most one of `audited` has a sum.
    """
    executors = [*own, *audited]
    evicted = next(item for item in executors if item.has_sum_on_device() and item is not incoming)
    offloaded = [item for item in executors if item.has_offloaded_sum()]
    if len(offloaded) >= max_offloaded_count:
        (evicted if evicted in own else offloaded[0]).discard_partial_sum()
    evicted.offload_partial_sum()

"""Runs Python's cycle collector by time, not by the number of allocations.

A verifier keeps tens of thousands of objects for a few steps, and the default thresholds traverse
each of them several times. Large thresholds alone would let a cycle retain its tensors for hours.
See journal/control-process-cost.md.
"""

import asyncio
import gc
import time

MIN_INTERVAL_SECONDS = 2.0
MAX_TIME_FRACTION = 0.01
MAX_NEW_OBJECT_COUNT = 500_000


def schedule_cycle_collection() -> None:
    """Call it once the node's modules are imported. It lasts until the event loop ends."""
    gc.freeze()
    gc.set_threshold(MAX_NEW_OBJECT_COUNT)
    _collect_cycles()


def _collect_cycles() -> None:
    start_seconds = time.thread_time()
    gc.collect()
    interval = max(MIN_INTERVAL_SECONDS, (time.thread_time() - start_seconds) / MAX_TIME_FRACTION)
    asyncio.get_running_loop().call_later(interval, _collect_cycles)

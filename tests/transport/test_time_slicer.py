"""The division of simultaneous work among iterations of the event loop."""

import asyncio
from collections import Counter

from stagewise.transport.time_slicer import SLICE_SECONDS, TimeSlicer


def test_tasks_that_wake_together_run_in_order_and_let_the_loop_iterate():
    slicer, iteration_indices = TimeSlicer(), {}
    now = iteration_index = 0

    async def run_task(index):
        nonlocal now
        await slicer.wait_for_turn(lambda: now)
        now += 0.4 * SLICE_SECONDS
        iteration_indices[index] = iteration_index

    async def run_tasks():
        nonlocal iteration_index
        tasks = asyncio.gather(*map(run_task, range(30)))
        while not tasks.done():
            iteration_index += 1
            await asyncio.sleep(0)

    asyncio.run(run_tasks())
    assert list(iteration_indices) == list(range(30))
    assert set(Counter(iteration_indices.values()).values()) == {3}

"""The cycle collector of verifiers and relays."""

import asyncio
import gc
import weakref

from stagewise.deployment.nodes import cycle_collector


def test_cycles_are_freed_without_further_allocations(monkeypatch):
    class Node:
        def __init__(self):
            self.parent = self

    async def run_test():
        cycle_collector.schedule_cycle_collection()
        for _ in range(2):
            reference = weakref.ref(Node())
            async with asyncio.timeout(60):
                while reference() is not None:
                    await asyncio.sleep(0.01)

    monkeypatch.setattr(cycle_collector, "MIN_INTERVAL_SECONDS", 0.01)
    thresholds = gc.get_threshold()
    try:
        asyncio.run(run_test())
    finally:
        gc.set_threshold(*thresholds)
        gc.unfreeze()

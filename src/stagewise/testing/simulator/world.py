"""What all fakes of one simulation share: the loop, the random generator and the effect hook."""

import asyncio
import math
import random
from collections.abc import Callable
from typing import Any

from stagewise.testing.simulator.loop import Process, VirtualTimeLoop


class ViolationError(Exception):
    """The simulated system broke one or more guarantees. The message has one line for each."""

    def __init__(self, guarantee: str, detail: str, *others: tuple[str, str]) -> None:
        self.violations = [(guarantee, detail), *others]
        super().__init__("\n".join(": ".join(item) for item in self.violations))


class World:
    """The environment of the simulated processes."""

    def __init__(self, seed: int) -> None:
        self.loop = VirtualTimeLoop()
        self.random = random.Random(seed)
        self.on_effect: Callable[[Process, str], None] = lambda process, label: None
        """Called before each message and each disk write. It may inject a fault."""
        self.outlier_factor = 20
        """Multiplies one delay in 100."""
        self.delay_end_time = 0.0
        """When the last of the delays that were drawn so far expires."""

    def allow_effect(self, process: Process, label: str) -> bool:
        """Return whether `process` lives to perform the effect."""
        if process.is_alive:
            self.on_effect(process, label)
        return process.is_alive

    def draw_delay(self, median_seconds: float) -> float:
        """Return a log-normal delay, with occasional outliers that reorder events."""
        outlier_factor = self.outlier_factor if self.random.random() < 0.01 else 1
        seconds = outlier_factor * self.random.lognormvariate(math.log(median_seconds), 0.7)
        self.record_delay(seconds)
        return seconds

    def record_delay(self, seconds: float) -> None:
        self.delay_end_time = max(self.delay_end_time, self.loop.now + seconds)

    def schedule(self, due_time: float, callback: Callable[..., object], *args: Any) -> None:
        """Run `callback` in the environment, where no pause or crash affects it."""
        self.loop.schedule(self.loop.environment, due_time, callback, *args)

    def complete_operation(self, future: asyncio.Future[Any], operation: Callable[[], Any]) -> None:
        """Run `operation` as a thread would: even if the caller has cancelled `future`."""
        try:
            result = operation()
        except Exception as error:
            if not future.done():
                future.set_exception(error)
        else:
            if not future.done():
                future.set_result(result)

"""An asyncio event loop with virtual time, on which many processes run, pause and crash.

Every callback belongs to the process whose context scheduled it. The loop reads no real clock and
breaks ties by scheduling order, so a run is a pure function of its inputs.
"""

import asyncio
import contextvars
import heapq
import itertools
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

Result = TypeVar("Result")

# Keeps a timer from firing early through rounding when its clock has an offset.
_TIMER_LATENCY_SECONDS = 1e-7
_MAX_CALLBACKS_PER_INSTANT = 1_000_000
_MAX_CANCELLATION_ROUNDS = 20


class SimulationError(Exception):
    """The simulated system deadlocked or spins, or one of its callbacks raised an exception."""


class Process:
    """One life of a node, from its start to its crash."""

    def __init__(self, name: str, clock_offset_seconds: float = 0, clock_rate: float = 1) -> None:
        self.name = name
        self.clock_offset_seconds = clock_offset_seconds
        self.clock_rate = clock_rate
        self.is_alive = True
        self.is_paused = False
        self.cpu_seconds = 0.0
        self.tasks: dict[asyncio.Task[Any], None] = {}
        self.deferred_handles: list[asyncio.Handle] = []
        self.context = contextvars.Context()
        self.context.run(_current_process.set, self)


_current_process: contextvars.ContextVar[Process] = contextvars.ContextVar("process")


def get_current_process() -> Process | None:
    """Return the process whose callback is running."""
    return _current_process.get(None)


class VirtualTimeLoop(asyncio.BaseEventLoop):
    """Runs ready callbacks, then jumps to the next timer. `now` is the true time."""

    def __init__(self) -> None:
        super().__init__()
        self.now = 0.0
        self.environment = Process("environment")
        """Runs the network, the disks, the faults and the checkers. It never fails."""
        self._ready_handles: deque[tuple[Process, asyncio.Handle]] = deque()
        self._timers: list[tuple[float, int, Process, asyncio.Handle]] = []
        self._sequence = itertools.count()
        self._error: BaseException | None = None

    def time(self) -> float:
        process = _current_process.get(self.environment)
        return process.clock_offset_seconds + self.now * process.clock_rate

    def call_soon(  # type: ignore[override]
        self,
        callback: Callable[..., object],
        *args: Any,
        context: contextvars.Context | None = None,
    ) -> asyncio.Handle:
        handle = asyncio.Handle(callback, args, self, context)
        self._ready_handles.append((self._get_process(context), handle))
        return handle

    def call_at(  # type: ignore[override]
        self,
        when: float,
        callback: Callable[..., object],
        *args: Any,
        context: contextvars.Context | None = None,
    ) -> asyncio.TimerHandle:
        handle = asyncio.TimerHandle(when, callback, args, self, context)
        process = self._get_process(context)
        due_time = (when - process.clock_offset_seconds) / process.clock_rate
        entry = (due_time + _TIMER_LATENCY_SECONDS, next(self._sequence), process, handle)
        heapq.heappush(self._timers, entry)
        return handle

    def create_task(  # type: ignore[override]
        self, coroutine: Coroutine[Any, Any, Result], **options: Any
    ) -> asyncio.Task[Result]:
        task = asyncio.Task(coroutine, loop=self, **options)
        tasks = self._get_process(options.get("context")).tasks
        tasks[task] = None
        task.add_done_callback(tasks.pop)
        return task

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        if "exception" in context and _current_process.get(self.environment).is_alive:
            self.fail(context["exception"])

    def fail(self, error: BaseException) -> None:
        """End the simulation with `error`, unless an earlier error has ended it."""
        self._error = self._error or error

    def schedule(
        self, process: Process, due_time: float, callback: Callable[..., object], *args: Any
    ) -> None:
        """Run `callback` in `process` at the true time `due_time`."""
        handle = asyncio.Handle(callback, args, self, process.context)
        heapq.heappush(self._timers, (due_time, next(self._sequence), process, handle))

    def spawn(
        self, process: Process, coroutine: Coroutine[Any, Any, Result]
    ) -> asyncio.Task[Result]:
        """Start a task in `process`."""
        return process.context.copy().run(self.create_task, coroutine)

    def resume_process(self, process: Process) -> None:
        """Run what became due while `process.is_paused` was set."""
        process.is_paused = False
        self._ready_handles.extend((process, handle) for handle in process.deferred_handles)
        process.deferred_handles.clear()

    def kill_process(self, process: Process) -> None:
        """Stop `process` at once. It may be the running one.

        Its tasks are then unwound, or the garbage collector would run their `finally` blocks at
        arbitrary times. The fakes ignore a dead process, so unwinding has no effect on the world.
        """
        process.is_alive = False
        self.schedule(self.environment, self.now, self._unwind_process, process, 0)

    def run_simulation(self, coroutine: Coroutine[Any, Any, Result]) -> Result:
        """Run `coroutine` in the environment, and raise the first error of any live process."""
        asyncio._set_running_loop(self)
        try:
            task = self.spawn(self.environment, coroutine)
            while not task.done() and self._error is None:
                self._run_ready_handles()
                if not task.done() and self._error is None:
                    self._advance_time()
            if self._error is not None:
                raise self._error
            return task.result()
        finally:
            asyncio._set_running_loop(None)

    def shut_down(self, processes: list[Process]) -> None:
        """Unwind `processes` and the environment, and close the loop."""
        asyncio._set_running_loop(self)
        try:
            processes = [*processes, self.environment]
            for process in processes:
                process.is_alive = False
            for _ in range(_MAX_CANCELLATION_ROUNDS):
                for process in processes:
                    self._cancel_tasks(process)
                self._run_ready_handles()
            self._timers.clear()
        finally:
            asyncio._set_running_loop(None)
            self.close()

    def _get_process(self, context: contextvars.Context | None) -> Process:
        if context is None:
            return _current_process.get(self.environment)
        return context.get(_current_process, self.environment)

    def _cancel_tasks(self, process: Process) -> None:
        self.resume_process(process)
        for task in list(process.tasks):
            task.cancel()

    def _unwind_process(self, process: Process, round_index: int) -> None:
        self._cancel_tasks(process)
        if process.tasks and round_index < _MAX_CANCELLATION_ROUNDS:
            self.schedule(
                self.environment, self.now, self._unwind_process, process, round_index + 1
            )

    def _run_ready_handles(self) -> None:
        for _ in range(_MAX_CALLBACKS_PER_INSTANT):
            if not self._ready_handles:
                return
            process, handle = self._ready_handles.popleft()
            if process.is_paused:
                process.deferred_handles.append(handle)
            elif not handle.cancelled():
                handle._run()
        raise SimulationError(f"{process.name} spins without letting time pass: {handle!r}")

    def _advance_time(self) -> None:
        while self._timers:
            due_time, _, process, handle = heapq.heappop(self._timers)
            if process.is_alive and not handle.cancelled():
                self.now = max(self.now, due_time)
                self._ready_handles.append((process, handle))
                return
        raise SimulationError("deadlock: no callback is ready and no timer is pending")


def run_in_virtual_time(coroutine: Coroutine[Any, Any, Result]) -> Result:
    """Like `asyncio.run`, on a new `VirtualTimeLoop`."""
    loop = VirtualTimeLoop()
    try:
        return loop.run_simulation(coroutine)
    finally:
        loop.shut_down([])

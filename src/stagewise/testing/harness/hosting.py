"""Runs the stages in this process, or spread over child processes to shorten a long run.

The results are identical either way, because each stage has its own random generator.
"""

import multiprocessing
import traceback
from collections.abc import Callable
from multiprocessing.connection import Connection
from typing import Any

from stagewise.testing.harness.stage import SimulatedStage

StageCall = tuple[int, Callable[..., Any], tuple[Any, ...]]
"""A stage index, a method of `SimulatedStage` and its arguments."""


class StageHost:
    """Executes batches of calls. Stage `s` lives in child process `s % process_count`."""

    def __init__(self, stages: list[SimulatedStage], process_count: int) -> None:
        self._stages = stages
        self._connections: list[Connection] = []
        for _ in range(process_count if process_count > 1 else 0):
            context = multiprocessing.get_context("fork")
            connection, child_connection = context.Pipe()
            self._connections.append(connection)
            context.Process(target=self._serve_calls, args=(child_connection,), daemon=True).start()
            child_connection.close()

    def run_calls(self, calls: list[StageCall]) -> list[Any]:
        """Return the results in the order of `calls`. Different processes run concurrently."""
        if not self._connections:
            return self._run_locally(calls)
        owners = [self._connections[call[0] % len(self._connections)] for call in calls]
        for connection in dict.fromkeys(owners):
            connection.send(
                [c for c, owner in zip(calls, owners, strict=True) if owner is connection]
            )
        replies = {connection: connection.recv() for connection in dict.fromkeys(owners)}
        for reply in replies.values():
            if isinstance(reply, str):
                raise RuntimeError(f"a stage failed in a child process:\n{reply}")
        return [replies[owner].pop(0) for owner in owners]

    def close(self) -> None:
        for connection in self._connections:
            connection.close()

    def _run_locally(self, calls: list[StageCall]) -> list[Any]:
        return [method(self._stages[index], *arguments) for index, method, arguments in calls]

    def _serve_calls(self, connection: Connection) -> None:
        self.close()  # The inherited parent ends would hide the parent's exit.
        while True:
            try:
                calls = connection.recv()
            except EOFError:
                return
            try:
                connection.send(self._run_locally(calls))
            except Exception:
                connection.send(traceback.format_exc())

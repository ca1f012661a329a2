"""Runs the worker node in a child process, whose exit releases all of its memory.

The child reads its arguments from standard input. One more byte drains it, and the end of the input
ends it at once, so it never outlives its parent. It writes its progress, and any error, to standard
output. Both directions use `pickle`, because both ends are this program.
"""

import asyncio
import logging
import os
import pickle
import signal
import struct
import sys
import threading
from asyncio.subprocess import PIPE
from typing import BinaryIO

from stagewise.transport.system import run_event_loop
from stagewise.volunteer.node import REPORT_INTERVAL_SECONDS, NodeOptions, run_node
from stagewise.worker.errors import WorkerError
from stagewise.worker.status import WorkerProgress

CHILD_MODULE_NAME = "stagewise.volunteer.process"
STOP_SIGNALS = [
    item for item in signal.Signals if item.name in ("SIGINT", "SIGTERM", "SIGHUP", "SIGBREAK")
]
_SIZE_HEADER = struct.Struct("I")


async def run_node_in_child(
    options: NodeOptions, progress: WorkerProgress, drain: asyncio.Event
) -> None:
    """Like `run_node`. Cancellation ends the child without a drain."""
    command = sys.executable, "-P", "-X", "utf8", "-m", CHILD_MODULE_NAME
    child = await asyncio.create_subprocess_exec(*command, stdin=PIPE, stdout=PIPE, stderr=PIPE)
    assert child.stdin and child.stdout and child.stderr
    child.stdin.write(pickle.dumps((options, progress, drain.is_set())))
    drain_sender = asyncio.create_task(_forward_drain(drain, child.stdin))
    readers = asyncio.gather(_read_reports(child.stdout, progress), _forward_log(child.stderr))
    try:
        error, _ = await asyncio.shield(readers)
    finally:
        drain_sender.cancel()
        child.stdin.close()
        await readers
        exit_status = await child.wait()
    if error is not None:
        raise error
    # A stop signal for the process group can arrive before the child ignores it.
    if exit_status and not drain.is_set():
        raise WorkerError(f"The worker's computing process ended with status {exit_status}.")


async def _forward_drain(drain: asyncio.Event, pipe: asyncio.StreamWriter) -> None:
    await drain.wait()
    if not pipe.is_closing():
        pipe.write(b"\n")


async def _forward_log(pipe: asyncio.StreamReader) -> None:
    while data := await pipe.read(65536):
        sys.stderr.write(data.decode(errors="replace").replace("\r\n", "\n"))


async def _read_reports(pipe: asyncio.StreamReader, progress: WorkerProgress) -> Exception | None:
    error = None
    try:
        while True:
            [size] = _SIZE_HEADER.unpack(await pipe.readexactly(_SIZE_HEADER.size))
            reported, error = pickle.loads(await pipe.readexactly(size))
            vars(progress).update(vars(reported))
    except asyncio.IncompleteReadError:
        return error


async def _serve_parent(commands: BinaryIO, reports: BinaryIO) -> None:
    options, progress, is_drained = pickle.load(commands)
    loop, drain = asyncio.get_running_loop(), asyncio.Event()
    if is_drained:
        drain.set()

    def follow_commands() -> None:
        while commands.read(1):
            loop.call_soon_threadsafe(drain.set)
        os._exit(0)

    threading.Thread(target=follow_commands, daemon=True).start()
    node = asyncio.create_task(run_node(options, progress, drain))
    while not node.done():
        await asyncio.wait([node], timeout=REPORT_INTERVAL_SECONDS)
        error = node.exception() if node.done() else None
        if error is not None and not isinstance(error, WorkerError | OSError):
            raise error
        report = pickle.dumps((progress, error))
        reports.write(_SIZE_HEADER.pack(len(report)) + report)
        reports.flush()


def _run_child() -> None:
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, signal.SIG_IGN)
    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s")
    # Libraries must not reach the pipes. On Windows, a read of descriptor 0 also blocks DLL loads.
    commands, reports = os.fdopen(os.dup(0), "rb"), os.fdopen(os.dup(1), "wb")
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    os.dup2(2, 1)
    run_event_loop(_serve_parent(commands, reports))


if __name__ == "__main__":
    _run_child()

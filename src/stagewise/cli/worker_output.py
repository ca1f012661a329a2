"""Standard streams that never block and never fail.

Ctrl-S, a text selection in a Windows console and a full pipe block a write. A closed terminal, a
closed pipe and a full disk fail it.
"""

import contextlib
import io
import queue
import sys
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any, BinaryIO, TextIO

MAX_QUEUED_WRITE_COUNT = 256
EXIT_TIMEOUT_SECONDS = 1.0

_WriteQueue = queue.Queue[tuple[BinaryIO, bytes] | None]


class _QueuedStream(io.RawIOBase):
    def __init__(self, target: BinaryIO, writes: _WriteQueue) -> None:
        self._target, self._writes, self._is_terminal = target, writes, target.isatty()

    def writable(self) -> bool:
        return True

    def isatty(self) -> bool:
        return self._is_terminal

    def write(self, data: Any) -> int:
        if self._writes.qsize() >= MAX_QUEUED_WRITE_COUNT:
            with contextlib.suppress(queue.Empty):
                self._writes.get_nowait()
        self._writes.put((self._target, bytes(data)))
        return len(data)


@contextlib.contextmanager
def queue_standard_streams(fallback_file: Path) -> Iterator[None]:
    """Write in a thread, and drop the oldest output. `pythonw` has only `fallback_file`."""
    writes = _WriteQueue()
    thread = threading.Thread(target=_write_queued, args=(writes,), daemon=True)
    thread.start()

    def wrap_stream(stream: TextIO) -> Any:
        stream.flush()
        # At exit, Python would wait for the lock of a buffered stream.
        queued: Any = _QueuedStream(getattr(stream.buffer, "raw", stream.buffer), writes)
        return io.TextIOWrapper(queued, stream.encoding, "backslashreplace", write_through=True)

    with contextlib.ExitStack() as stack:
        streams = [sys.stdout, sys.stderr]
        if None in streams:
            file = stack.enter_context(fallback_file.open("w", encoding="utf-8"))
            streams = [stream or file for stream in streams]
        stack.callback(thread.join, EXIT_TIMEOUT_SECONDS)
        stack.callback(writes.put, None)
        stack.enter_context(contextlib.redirect_stdout(wrap_stream(streams[0])))
        stack.enter_context(contextlib.redirect_stderr(wrap_stream(streams[1])))
        yield


def _write_queued(writes: _WriteQueue) -> None:
    for target, data in iter(writes.get, None):
        with contextlib.suppress(OSError):
            while data and (written_count := target.write(data)):
                data = data[written_count:]

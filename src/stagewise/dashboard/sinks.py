"""The outputs for events: a JSON Lines log, TensorBoard, and Weights & Biases.

Each sink is opened, written and closed on its own daemon thread, behind a bounded queue. A sink
that hangs or fails loses its own events, and delays neither a commit nor another sink.
"""

import contextlib
import logging
import logging.handlers
import mmap
import queue
import re
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec

from stagewise.dashboard.events import Event, WriteEvent, get_scalars
from stagewise.dashboard.replay import START_POSITION, Position, fill_gaps

QUEUE_LENGTH = 8192
"""Holds the enrolment of the largest supported run, 2,048 workers, with slack."""
EVENT_LOG_FILE_COUNT = 4
REOPEN_DELAY_SECONDS = 30.0

# Quotation marks are escaped within JSON strings, so a volunteer's name cannot match.
_POSITION_KEY = b'"record_index":'
_POSITION_PATTERN = re.compile(_POSITION_KEY + rb'(\d+),"event_index":(\d+)')

OpenSink = Callable[[], contextlib.AbstractContextManager[WriteEvent]]

logger = logging.getLogger(__name__)


class SinkThread:
    """Feeds one sink. After an error, the sink is opened again following a delay."""

    def __init__(self, name: str, open_sink: OpenSink) -> None:
        self.name = name
        self._open_sink = open_sink
        self._queue: queue.Queue[Event | None] = queue.Queue(QUEUE_LENGTH)
        self._is_stopping = threading.Event()
        self._overflow_count = 0
        self._failure_count = 0
        self._thread = threading.Thread(target=self._run_sink, name=f"sink-{name}", daemon=True)
        self._thread.start()

    @property
    def dropped_event_count(self) -> int:
        return self._overflow_count + self._failure_count

    def submit_event(self, event: Event) -> None:
        """Never blocks. Drops the event if the queue is full."""
        try:
            self._queue.put_nowait(event)
        except queue.Full:
            self._overflow_count += 1

    def request_stop(self) -> None:
        """The thread writes the queued events, closes the sink and exits."""
        self._is_stopping.set()
        with contextlib.suppress(queue.Full):
            self._queue.put_nowait(None)

    def wait_until_stopped(self, timeout_seconds: float) -> None:
        self._thread.join(timeout_seconds)

    def _run_sink(self) -> None:
        while True:
            try:
                with self._open_sink() as write_event:
                    self._write_events(write_event)
                return
            except ImportError as error:
                logger.error(
                    "the %s output is disabled: %s. Install it with pip.", self.name, error
                )
                return
            except Exception as error:
                logger.warning("the %s output failed: %r", self.name, error)
            if self._is_stopping.wait(REOPEN_DELAY_SECONDS):
                return

    def _write_events(self, write_event: WriteEvent) -> None:
        while not (self._is_stopping.is_set() and self._queue.empty()):
            if (event := self._queue.get()) is None:
                return
            try:
                write_event(event)
            except Exception:
                self._failure_count += 1
                raise


class _EventLogHandler(logging.handlers.RotatingFileHandler):
    def handleError(self, record: logging.LogRecord) -> None:
        """Propagates the active exception. The base class prints a traceback for every event."""
        raise


@contextlib.contextmanager
def open_event_log(
    path: Path, max_total_bytes: int, ledger_directory: Path
) -> Iterator[WriteEvent]:
    """Appends to `path`, and rotates it to `path.1`, `path.2` and so on."""
    path.parent.mkdir(parents=True, exist_ok=True)
    last_position = recover_event_log(path)
    handler = _EventLogHandler(
        path,
        maxBytes=max_total_bytes // EVENT_LOG_FILE_COUNT,
        backupCount=EVENT_LOG_FILE_COUNT - 1,
        encoding="utf-8",
    )

    def write_event(event: Event) -> None:
        handler.emit(logging.makeLogRecord({"msg": msgspec.json.encode(event).decode()}))

    with contextlib.closing(handler):
        yield fill_gaps(write_event, last_position, ledger_directory)


def recover_event_log(path: Path) -> Position:
    """Removes an incomplete last line, and returns the position of the last event that has one."""
    for file_path in (path, *(Path(f"{path}.{index}") for index in range(1, EVENT_LOG_FILE_COUNT))):
        if not file_path.exists() or file_path.stat().st_size == 0:
            continue
        with file_path.open("r+b") as file:
            with mmap.mmap(file.fileno(), 0) as content:
                size = content.rfind(b"\n") + 1
                offset = content.rfind(_POSITION_KEY, 0, size)
                match = _POSITION_PATTERN.match(content, offset) if offset >= 0 else None
                position = (int(match[1]), int(match[2])) if match else None
            file.truncate(size)
        if position is not None:
            return position
    return START_POSITION


@contextlib.contextmanager
def open_tensorboard(directory: Path) -> Iterator[WriteEvent]:
    """Writes the scalars of each commit to an event file in `directory`."""
    from tensorboard.compat.proto import event_pb2
    from tensorboard.plugins.scalar.summary_v2 import scalar_pb
    from tensorboard.summary.writer.event_file_writer import EventFileWriter

    next_step = None

    def discard_steps(first_step: int, unix_time: float) -> None:
        """TensorBoard hides the earlier points from the step of a session's start."""
        start = event_pb2.SessionLog(status=event_pb2.SessionLog.START)
        writer.add_event(event_pb2.Event(wall_time=unix_time, step=first_step, session_log=start))

    def write_event(event: Event) -> None:
        nonlocal next_step
        if event["event"] == "rollback":
            discard_steps(event["step_count"], event["unix_time"])
        elif event["event"] == "commit":
            step, unix_time = event["step"], event["unix_time"]
            if step != next_step:  # A refilled ledger repeats its commits.
                discard_steps(step, unix_time)
            for tag, value in get_scalars(event).items():
                summary = scalar_pb(tag, value)
                writer.add_event(event_pb2.Event(wall_time=unix_time, step=step, summary=summary))
            next_step = step + 1
        writer.flush()

    with contextlib.closing(EventFileWriter(str(directory))) as writer:
        yield write_event


@contextlib.contextmanager
def open_wandb(project: str, run_id: str, directory: Path) -> Iterator[WriteEvent]:
    """Logs the scalars of each commit.

    The W&B run has the ID of the training run and opens at the first commit, so a standby
    coordinator stays out of it until it leads, and then continues it.
    """
    import wandb

    run = None

    def write_event(event: Event) -> None:
        nonlocal run
        if event["event"] != "commit":
            return
        if run is None:
            directory.mkdir(parents=True, exist_ok=True)
            settings = wandb.Settings(console="off", silent=True)
            run = wandb.init(
                project=project, id=run_id, resume="allow", dir=directory, settings=settings
            )
            run.define_metric("*", step_metric="step")
        # W&B drops a row whose own step decreases, as the run's does after a rollback.
        scalars = {"step": event["step"], **get_scalars(event)}
        run.log(scalars, step=max(event["step"], run.step), commit=True)

    try:
        yield write_event
    finally:
        if run is not None:
            run.finish()

"""Runs all monitoring beside one coordinator. No monitoring failure stops or delays training."""

import asyncio
import contextlib
import functools
import logging
import re
import time
from collections.abc import AsyncIterator, Callable
from pathlib import Path

import msgspec

from stagewise.config import MonitoringConfig
from stagewise.dashboard.events import Event, create_event, describe_record
from stagewise.dashboard.history import LossHistory
from stagewise.dashboard.server import GetStatus, serve_dashboard
from stagewise.dashboard.sinks import (
    OpenSink,
    SinkThread,
    open_event_log,
    open_tensorboard,
    open_wandb,
    recover_event_log,
)
from stagewise.files import sync_directory
from stagewise.protocol.records import Epoch, Record
from stagewise.protocol.status import Stall
from stagewise.storage.errors import StorageError
from stagewise.storage.sqlite_log import LedgerFile

EVENT_LOG_FILE_NAME = "events.jsonl"
LOSS_CURVE_FILE_NAME = "loss-curve.json"
TENSORBOARD_DIRECTORY_NAME = "tensorboard"
URL_FILE_NAME = "dashboard.url"
FALLBACK_PORT_FILE_NAME = "dashboard.port"
WANDB_SINK_NAME = "wandb"
STALL_POLL_SECONDS = 2.0
STOP_TIMEOUT_SECONDS = 5.0

logger = logging.getLogger(__name__)


class Monitor:
    """Passes a coordinator's records and stalls to the configured outputs."""

    def __init__(
        self,
        config: MonitoringConfig,
        run_id: str,
        name: str,
        directory: Path,
        ledger_directory: Path,
    ) -> None:
        self.url: str | None = None
        """The dashboard's URL, or None if it is disabled or failed to start."""
        self.history = LossHistory(directory / LOSS_CURVE_FILE_NAME, ledger_directory)
        self._name = name
        self._is_leader = False
        self._has_new_record = False
        sinks: dict[str, OpenSink] = {
            "event_log": functools.partial(
                open_event_log,
                directory / EVENT_LOG_FILE_NAME,
                config.event_log_megabytes * 10**6,
                ledger_directory,
            ),
            "loss_curve": self.history.open_sink,
        }
        if config.tensorboard:
            sinks["tensorboard"] = functools.partial(
                open_tensorboard, directory / TENSORBOARD_DIRECTORY_NAME
            )
        if config.wandb_project is not None:
            sinks[WANDB_SINK_NAME] = functools.partial(
                open_wandb, config.wandb_project, run_id, directory
            )
        self._sinks = [SinkThread(*item) for item in sinks.items()]

    def publish_record(self, record_index: int, record: Record) -> None:
        """Queues a confirmed ledger record for every output. Does no I/O and never blocks."""
        self._has_new_record = True
        if isinstance(record, Epoch):
            self._is_leader = record.coordinator == self._name
        for event in describe_record(record_index, record, time.time()):
            self._publish_event(event)

    def get_dropped_event_counts(self) -> dict[str, int]:
        return {sink.name: sink.dropped_event_count for sink in self._sinks}

    async def publish_stalls(self, get_status: GetStatus) -> None:
        """Publishes each change of the stalls, which the ledger does not record. Runs forever."""
        previous_causes: list[tuple[int | None, str]] = []
        step, was_current = 0, True
        while True:
            status = get_status()  # Without one, only a record shows that another node leads.
            is_known, self._has_new_record = status is not None or self._has_new_record, False
            is_current = status is None or status.is_current
            # A leader that resumes after a pause reports a stall until it learns of its successor.
            is_known, was_current = is_known and (is_current or not was_current), is_current
            step, stalls = (status.committed_step_count, status.stalls) if status else (step, ())
            if is_known and (causes := _list_causes(stalls)) != previous_causes:
                previous_causes = causes
                name, items = "stall" if stalls else "stall_end", msgspec.to_builtins(stalls)
                self._publish_event(create_event(name, time.time(), step=step, stalls=items))
            await asyncio.sleep(STALL_POLL_SECONDS)

    def stop_sinks(self) -> None:
        """Blocks until the queued events are written, for at most `STOP_TIMEOUT_SECONDS`."""
        deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
        for sink in self._sinks:
            sink.request_stop()
        for sink in self._sinks:
            sink.wait_until_stopped(max(0.0, deadline - time.monotonic()))

    def _publish_event(self, event: Event) -> None:
        for sink in self._sinks:
            # A standby sees the same records, and a W&B run must have a single writer.
            if self._is_leader or sink.name != WANDB_SINK_NAME:
                sink.submit_event(event)


def _list_causes(stalls: tuple[Stall, ...]) -> list[tuple[int | None, str]]:
    """Omits the elapsed seconds, which differ at every poll."""
    return [(stall.stage_index, re.sub(r"\d+ s\b", "", stall.cause)) for stall in stalls]


def _archive_unmatched_outputs(directory: Path, ledger_directory: Path) -> None:
    """Move outputs that are ahead of the ledger, which may be refilled with another history."""
    record_index, _ = recover_event_log(directory / EVENT_LOG_FILE_NAME)
    with contextlib.closing(LedgerFile(ledger_directory, is_read_only=True)) as file:
        if record_index == 0 or (file.path.exists() and record_index < file.get_length()):
            return
    archive = directory / f"before-refill-{time.time():.0f}"
    archive.mkdir()
    # The event log moves last, so that the next start completes an interrupted move.
    for pattern in (LOSS_CURVE_FILE_NAME, TENSORBOARD_DIRECTORY_NAME, f"{EVENT_LOG_FILE_NAME}*"):
        for path in sorted(directory.glob(pattern), reverse=True):
            path.rename(archive / path.name)
    sync_directory(archive)
    sync_directory(directory)
    logger.warning("the ledger lacks record %d, so the outputs moved to %s", record_index, archive)


@contextlib.asynccontextmanager
async def run_monitor(
    config: MonitoringConfig,
    run_id: str,
    name: str,
    output_directory: Path,
    ledger_directory: Path,
    get_status: GetStatus,
    get_other_leader: Callable[[], str | None] = lambda: None,
) -> AsyncIterator[Monitor]:
    """Starts the outputs and the dashboard of the coordinator `name`, and stops them on exit."""
    try:
        _archive_unmatched_outputs(output_directory, ledger_directory)
    except (OSError, StorageError) as error:
        logger.error("cannot compare %s with the ledger: %s", output_directory, error)
    monitor = Monitor(config, run_id, name, output_directory, ledger_directory)
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(asyncio.to_thread, monitor.stop_sinks)
        stack.callback(asyncio.create_task(monitor.publish_stalls(get_status)).cancel)
        if config.dashboard:
            server = serve_dashboard(
                get_status,
                config.dashboard_address,
                lambda: monitor.history.curve,
                monitor.get_dropped_event_counts,
                output_directory / FALLBACK_PORT_FILE_NAME,
                get_other_leader,
            )
            try:
                monitor.url = await stack.enter_async_context(server)
                logger.info("the dashboard is at %s", monitor.url)
                output_directory.mkdir(parents=True, exist_ok=True)
                (output_directory / URL_FILE_NAME).write_text(f"{monitor.url}\n")
                stack.callback((output_directory / URL_FILE_NAME).unlink, missing_ok=True)
            except (OSError, OverflowError) as error:
                logger.error("dashboard at %s: %s", config.dashboard_address, error)
        yield monitor

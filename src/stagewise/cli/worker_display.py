"""What a volunteer sees: a live panel on a terminal, and a line for each change elsewhere."""

import asyncio
import math
import time
from collections import deque

from rich.console import Console
from rich.filesize import decimal as format_bytes
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.table import Table

from stagewise.cli.formatting import create_console, escape_text, format_duration
from stagewise.protocol.worker import FINISHED_ACTIVITY, TRAINING_ACTIVITY
from stagewise.volunteer.supervisor import Pause, Supervisor
from stagewise.worker.status import WorkerProgress

REFRESH_SECONDS = 0.25
MIN_LINE_INTERVAL_SECONDS = 2.0
REPEAT_INTERVAL_SECONDS = 60.0
RECENT_LINE_COUNT = 64
MAX_TASK_GAP_SECONDS = 20.0
"""While the run trains, a shorter time without a task is part of a step."""
CONTINUOUS_LABELS = ("data", "idle")
"""A change of these rows alone is worth no new line."""


class StatusRows:
    """Describes the worker's state, and measures how long it has had no task."""

    def __init__(self, supervisor: Supervisor) -> None:
        self._supervisor = supervisor
        self._task_count, self._task_time = 0, time.monotonic()

    def create_rows(self) -> dict[str, str]:
        supervisor, progress = self._supervisor, self._supervisor.progress
        if progress.task_count != self._task_count:
            self._task_count, self._task_time = progress.task_count, time.monotonic()
        idle_seconds, cap = int(time.monotonic() - self._task_time), supervisor.limits.monthly_bytes
        limit = f" of {format_bytes(int(cap))}" if cap < math.inf else ""
        rows = _describe_progress(progress)
        rows["data"] = f"{format_bytes(supervisor.get_used_bytes())}{limit} this month"
        if supervisor.pause is not None:
            activity = _describe_pause(supervisor.pause, supervisor.is_node_running, progress)
        else:
            activity = _describe_activity(progress, idle_seconds)
        if idle_seconds and activity != TRAINING_ACTIVITY:
            rows["idle"] = f"for {format_duration(idle_seconds)}"
        return rows | {"now": activity}


def create_worker_console() -> Console:
    """An old Windows console needs system calls for its cursor, which can block."""
    console = create_console()
    if console.legacy_windows:
        return Console(force_terminal=False, markup=False, emoji=False, highlight=False)
    return console


async def display_progress(console: Console, supervisor: Supervisor) -> None:
    """Show the worker's state until cancelled."""
    status = StatusRows(supervisor)
    if console.is_terminal:
        with Live(console=console, auto_refresh=False) as live:
            while True:
                live.update(_render_panel(status.create_rows(), supervisor.progress), refresh=True)
                await asyncio.sleep(REFRESH_SECONDS)
    recent_states: deque[list[str]] = deque(maxlen=RECENT_LINE_COUNT)
    print_time = -math.inf
    while True:
        rows = status.create_rows()
        state = [value for label, value in rows.items() if label not in CONTINUOUS_LABELS]
        # A worker that cannot connect alternates between the errors of the verifiers.
        interval = REPEAT_INTERVAL_SECONDS if state in recent_states else MIN_LINE_INTERVAL_SECONDS
        if time.monotonic() >= print_time + interval:
            console.print(", ".join(map(" ".join, rows.items())), soft_wrap=True)
            recent_states.append(state)
            print_time = time.monotonic()
        await asyncio.sleep(REFRESH_SECONDS)


def _describe_progress(progress: WorkerProgress) -> dict[str, str]:
    rows = {}
    if progress.worker_id is not None:
        verifier = f" on {escape_text(progress.verifier)}" if progress.verifier else ""
        rows["worker"] = str(progress.worker_id)
        rows["stage"] = f"{progress.stage_index}{verifier}"
    if progress.step is not None:
        rows["accepted"] = f"{progress.accepted_count:,} microbatches"
        rows["audited"] = f"{progress.audited_count:,} microbatches"
        rows["credit"] = f"{progress.accepted_count + progress.audited_count:,}"
        rows["step"] = str(progress.step)
    if progress.reservation_error:
        rows["invitation"] = f"not reserved yet ({escape_text(progress.reservation_error)})"
    if progress.device_name:
        rows["device"] = progress.device_name
    if progress.downloaded_bytes < progress.download_total_bytes:
        total = format_bytes(progress.download_total_bytes)
        rows["weights"] = f"{format_bytes(progress.downloaded_bytes)} of {total}"
    return rows


def _describe_activity(progress: WorkerProgress, idle_seconds: float) -> str:
    if progress.is_run_finished and progress.verifier is None:
        return f"{FINISHED_ACTIVITY}; the worker rejoins if it continues, and Ctrl-C leaves"
    if progress.activity != TRAINING_ACTIVITY or idle_seconds < MAX_TASK_GAP_SECONDS:
        return escape_text(progress.activity)
    if count := progress.backoff_attempt_count:
        return f"waiting for up to {count} more steps, because a task failed or was late"
    return "waiting for a task: workers with faster links and devices come first"


def _describe_pause(pause: Pause, is_node_running: bool, progress: WorkerProgress) -> str:
    if is_node_running and progress.worker_id is None:
        return f"testing the device before a pause: {pause.reason}"
    if is_node_running:
        return f"finishing the current work: {pause.reason}"
    if pause.end_time is None:
        return f"paused while {pause.reason}"
    return f"paused until {pause.end_time:%Y-%m-%d %H:%M}: {pause.reason}"


def _render_panel(rows: dict[str, str], progress: WorkerProgress) -> Table:
    grid = Table.grid(padding=(0, 2))
    grid.add_column(style="bold")
    for label, value in rows.items():
        grid.add_row(label, value)
        if label == "weights":
            bar = ProgressBar(progress.download_total_bytes, progress.downloaded_bytes, width=40)
            grid.add_row("", bar)
    return grid

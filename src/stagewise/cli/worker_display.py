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

from stagewise.cli.formatting import escape_text
from stagewise.worker.status import WorkerProgress

REFRESH_SECONDS = 0.25
MIN_LINE_INTERVAL_SECONDS = 2.0
REPEAT_INTERVAL_SECONDS = 60.0
RECENT_LINE_COUNT = 64


async def display_progress(console: Console, progress: WorkerProgress) -> None:
    """Show `progress` until cancelled."""
    if console.is_terminal:
        with Live(console=console, auto_refresh=False) as live:
            while True:
                live.update(_render_panel(progress), refresh=True)
                await asyncio.sleep(REFRESH_SECONDS)
    recent_lines: deque[str] = deque(maxlen=RECENT_LINE_COUNT)
    print_time = -math.inf
    while True:
        line = ", ".join(f"{label} {value}" for label, value in describe_progress(progress).items())
        # A worker that cannot connect alternates between the errors of the verifiers.
        interval = REPEAT_INTERVAL_SECONDS if line in recent_lines else MIN_LINE_INTERVAL_SECONDS
        is_changed = not recent_lines or line != recent_lines[-1]
        if is_changed and time.monotonic() >= print_time + interval:
            console.print(line, soft_wrap=True)
            recent_lines.append(line)
            print_time = time.monotonic()
        await asyncio.sleep(REFRESH_SECONDS)


def describe_progress(progress: WorkerProgress) -> dict[str, str]:
    rows = {}
    if progress.worker_id is not None:
        verifier = f" on {escape_text(progress.verifier)}" if progress.verifier else ""
        rows["worker"] = str(progress.worker_id)
        rows["stage"] = f"{progress.stage_index}{verifier}"
        rows["accepted"] = f"{progress.accepted_count:,} microbatches"
        rows["audited"] = f"{progress.audited_count:,} microbatches"
    if progress.step is not None:
        rows["step"] = str(progress.step)
    if _is_downloading(progress):
        total = format_bytes(progress.download_total_bytes)
        rows["weights"] = f"{format_bytes(progress.downloaded_bytes)} of {total}"
    return rows | {"now": escape_text(progress.activity)}


def _is_downloading(progress: WorkerProgress) -> bool:
    return progress.downloaded_bytes < progress.download_total_bytes


def _render_panel(progress: WorkerProgress) -> Table:
    grid = Table.grid(padding=(0, 2))
    grid.add_column(style="bold")
    for label, value in describe_progress(progress).items():
        grid.add_row(label, value)
        if label == "weights":
            bar = ProgressBar(progress.download_total_bytes, progress.downloaded_bytes, width=40)
            grid.add_row("", bar)
    return grid

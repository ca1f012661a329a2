"""The progress of `stagewise local`: a live panel on a terminal, and plain lines elsewhere."""

import time
from collections.abc import Iterable
from types import TracebackType
from typing import Self

from rich.console import Console, Group, RenderableType
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.table import Table
from rich.text import Text

from stagewise.cli.formatting import (
    WAITING_STATES,
    escape_text,
    format_eviction,
    format_goodput,
    format_loss,
    format_stall,
)
from stagewise.protocol.status import RunStatus, StepSummary

SPARKLINE_BLOCKS = "▁▂▃▄▅▆▇█"
SPARKLINE_WIDTH = 40
STALL_REPEAT_SECONDS = 5.0


class ProgressDisplay:
    """Shows each step and eviction once. Its only source is the leader's confirmed status."""

    def __init__(self, console: Console, initial_status: RunStatus) -> None:
        self._console = console
        self._live = Live(Text("Starting the nodes..."), console=console, auto_refresh=False)
        self._next_step = initial_status.committed_step_count
        self._refused_count = initial_status.refused_attempt_count
        self._discarded_count = initial_status.discarded_step_count
        self._evicted_ids = {
            worker.worker_id for worker in initial_status.workers if worker.state == "evicted"
        }
        self._losses = _list_losses(initial_status.recent_steps)
        self._stall_text = ""
        self._stall_time = 0.0

    def __enter__(self) -> Self:
        if self._console.is_terminal:
            self._live.start(refresh=True)
        return self

    def __exit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        self._live.stop()

    def print_line(self, text: str, style: str | None = None) -> None:
        self._console.print(escape_text(text), style=style, soft_wrap=True)

    def show_status(self, status: RunStatus) -> None:
        for worker in status.workers:
            if worker.state == "evicted" and worker.worker_id not in self._evicted_ids:
                self._evicted_ids.add(worker.worker_id)
                for line in format_eviction(worker).splitlines():
                    self.print_line(line, style="yellow")
        if status.discarded_step_count > self._discarded_count:
            self._discarded_count = status.discarded_step_count
            self._next_step = status.committed_step_count
            self._losses = _list_losses(status.recent_steps)
            self.print_line(f"rolled back; the next step is {self._next_step}", style="yellow")
        new_steps = [step for step in status.recent_steps if step.step >= self._next_step]
        self._next_step = max(self._next_step, status.committed_step_count)
        self._losses += _list_losses(new_steps)
        if self._console.is_terminal:
            self._live.update(self._render_panel(status), refresh=True)
            return
        if status.refused_attempt_count > self._refused_count:
            self._refused_count = status.refused_attempt_count
            self.print_line(f"attempt refused ({self._refused_count} so far)")
        for step in new_steps:
            self.print_line(_format_step(step, status))
        self._print_stalls(status)

    def _print_stalls(self, status: RunStatus) -> None:
        """Print a changed cause, at a bounded rate because causes contain running counts."""
        text = "; ".join(_describe_stalls(status))
        if text == self._stall_text or time.monotonic() < self._stall_time + STALL_REPEAT_SECONDS:
            return
        self._stall_text = text
        if text:
            self._stall_time = time.monotonic()
            self.print_line(text)

    def _render_panel(self, status: RunStatus) -> RenderableType:
        committed_count, target_count = status.committed_step_count, status.target_step_count
        progress = Table.grid(padding=(0, 1))
        progress.add_row(
            ProgressBar(target_count, committed_count, width=SPARKLINE_WIDTH),
            f"{committed_count}/{target_count}",
        )
        grid = Table.grid(padding=(0, 2))
        grid.add_column(style="bold")
        grid.add_row("steps", progress)
        if self._losses:
            grid.add_row("loss", f"{_draw_sparkline(self._losses)} {self._losses[-1]:.4f}")
        grid.add_row("goodput", format_goodput(status.goodput))
        grid.add_row("stage", " ".join(f"{stage.stage_index:>3}" for stage in status.stages))
        grid.add_row(
            "workers", " ".join(f"{stage.live_worker_count:>3}" for stage in status.stages)
        )
        grid.add_row(
            "checks",
            f"{len(self._evicted_ids)} workers evicted, "
            f"{status.refused_attempt_count} attempts refused",
        )
        style = "" if status.state in WAITING_STATES else "red"
        return Group(grid, *(Text(line, style=style) for line in _describe_stalls(status)))


def _list_losses(steps: Iterable[StepSummary]) -> list[float]:
    return [step.loss for step in steps if step.loss is not None]


def _format_step(step: StepSummary, status: RunStatus) -> str:
    worker_counts = " ".join(str(stage.live_worker_count) for stage in status.stages)
    return (
        f"step {step.step} committed ({step.step + 1}/{status.target_step_count})  "
        f"loss {format_loss(step.loss)}  admitted {step.admitted_count}  "
        f"goodput {format_goodput(status.goodput)}  workers {worker_counts}"
    )


def _describe_stalls(status: RunStatus) -> list[str]:
    if status.state == "paused":
        return ["paused: continue with `stagewise resume`"]
    lines = [f"{status.state}: {format_stall(stall)}" for stall in status.stalls]
    return lines if len(lines) <= 3 else [*lines[:2], f"and {len(lines) - 2} more stages"]


def _draw_sparkline(values: list[float]) -> str:
    count = min(len(values), SPARKLINE_WIDTH)
    samples = [values[index * len(values) // count] for index in range(count)]
    minimum, span = min(samples), (max(samples) - min(samples)) or 1.0
    top_level = len(SPARKLINE_BLOCKS) - 1
    return "".join(SPARKLINE_BLOCKS[round((v - minimum) / span * top_level)] for v in samples)

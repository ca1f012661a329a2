"""Text that several commands print. Volunteers' text never acts as markup or as an escape code."""

from collections.abc import Sequence
from itertools import groupby

import click
from rich.console import Console

from stagewise.protocol.eviction_text import describe_eviction
from stagewise.protocol.status import RunStatus, Stall, WorkerStatus

WAITING_STATES = ("starting", "reloading")
"""The run states whose stalls are no faults."""
KERNEL_NOTICE = "Loading the kernels. The first start compiles them, which can take a minute."


def create_console(stderr: bool = False) -> Console:
    return Console(stderr=stderr, markup=False, emoji=False, highlight=False)


def escape_text(text: str) -> str:
    """Replace each control character with its escape sequence."""
    return "".join(char if char.isprintable() else ascii(char)[1:-1] for char in text)


def format_stall(stall: Stall) -> str:
    location = "" if stall.stage_index is None else f"stage {stall.stage_index}: "
    return escape_text(location + stall.cause)


def print_pending_changes(status: RunStatus) -> None:
    for change in status.pending_changes:
        click.secho(f"pending: {change} may still take effect", fg="yellow", bold=True)


def format_eviction(worker: WorkerStatus) -> str:
    name = f"{worker.name}, " if worker.name else ""
    text = f"evicted worker {worker.worker_id} ({name}stage {worker.stage_index})"
    text += f" at step {worker.evicted_step}"
    if worker.is_evicted_step_discarded:
        text += " (a rolled-back step)"
    lines = describe_eviction(text, worker.evidence) if worker.evidence else (text,)
    return "\n  ".join(map(escape_text, lines))


def format_goodput(goodput: float | None) -> str:
    return "-" if goodput is None else f"{goodput:.1f} microbatches/s"


def format_loss(loss: float | None) -> str:
    return "- (no token counts)" if loss is None else f"{loss:.4f}"


def format_duration(seconds: float) -> str:
    for unit, unit_seconds in (("d", 86_400), ("h", 3600), ("min", 60)):
        if seconds >= 2 * unit_seconds:
            return f"{seconds / unit_seconds:.1f} {unit}"
    return f"{seconds:.3g} s"


def format_ranges(numbers: Sequence[int]) -> str:
    """Format ascending numbers as in `0-3, 7, 9-10`."""
    groups = groupby(enumerate(numbers), key=lambda item: item[1] - item[0])
    ranges = [[number for _, number in group] for _, group in groups]
    return ", ".join(f"{item[0]}-{item[-1]}" if item[1:] else str(item[0]) for item in ranges)

"""The loss curve of a whole run, at a resolution that halves whenever it exceeds a fixed size.

The status holds only recent steps, and reading the ledger would make a restart slower as the run
grows. The curve is derived data: it is saved without fsync, and what the file lacks is replayed.
"""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

import msgspec

from stagewise.dashboard.events import Event, WriteEvent
from stagewise.dashboard.replay import fill_gaps
from stagewise.files import replace_file

MAX_POINT_COUNT = 512


class LossPoint(msgspec.Struct, frozen=True, array_like=True):
    """The mean loss of `step_count` steps that end at `last_step`."""

    last_step: int
    step_count: int
    loss: float


class LossCurve(msgspec.Struct, frozen=True):
    """Immutable, so that the server reads it while the sink's thread builds the next one."""

    format_version: Literal[1] = 1
    steps_per_point: int = 1
    points: tuple[LossPoint, ...] = ()
    record_index: int = 0
    """The ledger index of the last commit or rollback in the curve."""

    def append_step(self, step: int, loss: float) -> "LossCurve":
        """Returns the extended curve. A step that is not after the last one changes nothing."""
        if self.points and step <= self.points[-1].last_step:
            return self
        points, steps_per_point = (*self.points, LossPoint(step, 1, loss)), self.steps_per_point
        if self.points and self.points[-1].step_count < steps_per_point:
            points = (*points[:-2], _merge_points(points[-2:]))
        if len(points) > MAX_POINT_COUNT:
            points = tuple(_merge_points(points[i : i + 2]) for i in range(0, len(points), 2))
            steps_per_point *= 2
        return LossCurve(steps_per_point=steps_per_point, points=points)

    def remove_steps(self, first_step: int) -> "LossCurve":
        """Returns the curve without the points that include `first_step` or a later step."""
        points = tuple(point for point in self.points if point.last_step < first_step)
        return LossCurve(steps_per_point=self.steps_per_point if points else 1, points=points)


class LossHistory:
    """Keeps a `LossCurve` current and saved."""

    def __init__(self, path: Path, ledger_directory: Path) -> None:
        self._path = path
        self._ledger_directory = ledger_directory
        self.curve = LossCurve()

    @contextlib.contextmanager
    def open_sink(self) -> Iterator[WriteEvent]:
        self._path.parent.mkdir(parents=True, exist_ok=True)
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
            self.curve = msgspec.json.decode(self._path.read_bytes(), type=LossCurve)
        yield fill_gaps(self._write_event, (self.curve.record_index, 0), self._ledger_directory)

    def _write_event(self, event: Event) -> None:
        curve = self.curve
        if event["event"] == "commit" and event["loss"] is not None:
            curve = curve.append_step(event["step"], event["loss"])
        elif event["event"] == "rollback":
            curve = curve.remove_steps(event["step_count"])
        if curve is not self.curve:
            self.curve = msgspec.structs.replace(curve, record_index=event["record_index"])
            replace_file(self._path, msgspec.json.encode(self.curve), is_durable=False)


def _merge_points(points: tuple[LossPoint, ...]) -> LossPoint:
    step_count = sum(point.step_count for point in points)
    loss = sum(point.loss * point.step_count for point in points) / step_count
    return LossPoint(points[-1].last_step, step_count, loss)

"""The sum of a stage's uploads. No upload is ever decoded whole: it is as large as the weights."""

import itertools
import threading
from collections.abc import Sequence

import numpy as np

from stagewise.codecs.gradient import GradientDecoder
from stagewise.model.layout import StageLayout
from stagewise.numerics.buffers import allocate_floats
from stagewise.numerics.parallel import get_task_thread_count, map_row_ranges, map_tasks
from stagewise.verification.checksum_gradients import TILE_SIZE, ValueReader


class GradientSum:
    """A flat float32 gradient. It is undefined until one upload has been added in full."""

    def __init__(self, layout: StageLayout) -> None:
        self._layout = layout
        self.tensor = allocate_floats(layout.parameter_count)
        self._values = self.tensor.numpy()
        self._locks: dict[int, threading.Lock] = {}
        self._initialized_starts: set[int] = set()

    def add_range(self, decoder: GradientDecoder, start: int, output: np.ndarray) -> None:
        """Decode a range into `output` and add it. Concurrent ranges must be equal or disjoint."""
        with self._locks.setdefault(start, threading.Lock()):
            if start not in self._initialized_starts:
                self._initialized_starts.add(start)
                self._values[start : start + len(output)] = 0
            decoder.decode_range(start, output, self._values)

    def assign_uploads(self, uploads: Sequence[tuple[GradientDecoder, dict[str, float]]]) -> None:
        """Become the sum of `uploads`. Each has the factors of its clipped tensors, by name."""

        @np.errstate(all="ignore")
        def add_tile(name: str, start: int, stop: int) -> None:
            tile = np.empty(stop - start, np.float32)
            self._values[start:stop] = 0
            for decoder, scales in uploads:
                decoder.decode_range(start, tile, None if name in scales else self._values)
                if name in scales:
                    self._values[start:stop] += tile * np.float32(scales[name])

        layout = self._layout
        stride = TILE_SIZE + -TILE_SIZE % layout.model.hidden_size
        bounds = itertools.pairwise(itertools.accumulate(layout.sizes, initial=0))
        tiles = [
            (name, start, min(start + stride, stop))
            for name, (first, stop) in zip(layout.shapes, bounds, strict=True)
            for start in range(first, stop, stride)
        ]
        map_tasks(add_tile, tiles, get_task_thread_count(layout.parameter_count))

    def compute_squared_norm(self) -> float:
        rows = self._values.reshape(-1, self._layout.model.hidden_size)
        with np.errstate(all="ignore"):
            parts = map_row_ranges(lambda part: np.vecdot(part, part).sum(dtype=np.float64), rows)
        return float(sum(parts))


def create_upload_reader(decoder: GradientDecoder, total: GradientSum | None) -> ValueReader:
    """Return the values of an upload for its check. Reading them also adds them to `total`."""
    local = threading.local()

    def read_values(start: int, stop: int) -> np.ndarray:
        # One buffer for each thread stays in that core's cache.
        if len(getattr(local, "buffer", ())) < stop - start:
            local.buffer = np.empty(stop - start, np.float32)
        output = local.buffer[: stop - start]
        if total is None:
            decoder.decode_range(start, output)
        else:
            total.add_range(decoder, start, output)
        return output

    return read_values

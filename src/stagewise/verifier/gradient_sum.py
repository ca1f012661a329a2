"""The sum of a stage's uploads. No upload is ever decoded whole: it is as large as the weights."""

import contextlib
import itertools
import threading
from collections.abc import Iterator, Sequence

import numpy as np

from stagewise.codecs.gradient_decoder import GradientDecoder
from stagewise.model.layout import StageLayout
from stagewise.numerics.buffers import allocate_floats
from stagewise.numerics.parallel import get_task_thread_count, map_row_ranges, map_tasks
from stagewise.verification.checksum_gradients import ValueReader

TILE_SIZE = 1 << 18
"""The values to which all uploads are added before the next ones."""


class GradientSum:
    """A flat float32 gradient. It is undefined until one upload has been added in full."""

    def __init__(self, layout: StageLayout) -> None:
        self._layout = layout
        self.tensor = allocate_floats(layout.parameter_count)
        self._values = self.tensor.numpy()
        self._locks: dict[int, threading.Lock] = {}
        self._initialized_parts: set[int] = set()

    @contextlib.contextmanager
    def lock_part(self, part_index: int) -> Iterator[tuple[np.ndarray, bool]]:
        """Yield the flat sum, and whether the caller must first set the part's values to 0.

        All callers must use the same partition of the sum.
        """
        with self._locks.setdefault(part_index, threading.Lock()):
            yield self._values, part_index not in self._initialized_parts
            self._initialized_parts.add(part_index)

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
    return ValueReader(decoder) if total is None else ValueReader(decoder, total.lock_part)

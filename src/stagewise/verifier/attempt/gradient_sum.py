"""The sum of a stage's uploads. No upload is ever decoded whole: it is as large as the weights."""

from collections.abc import Sequence

import numpy as np
from torch import Tensor

from stagewise.codecs.gradient_decoder import GradientDecoder
from stagewise.model.layout import StageLayout
from stagewise.numerics.buffers import allocate_floats
from stagewise.numerics.parallel import get_task_thread_count, map_row_ranges, map_tasks

TILE_SIZE = 1 << 18
"""The values to which all uploads are added before the next ones."""


def sum_uploads(layout: StageLayout, decoders: Sequence[GradientDecoder]) -> Tensor:
    total = allocate_floats(layout.parameter_count)
    values, stride = total.numpy(), TILE_SIZE + -TILE_SIZE % layout.model.hidden_size

    @np.errstate(all="ignore")
    def add_tile(start: int) -> None:
        values[start : start + stride] = 0
        tile = np.empty_like(values[start : start + stride])
        for decoder in decoders:
            decoder.decode_range(start, tile, values)

    tiles = [(start,) for start in range(0, len(values), stride)]
    map_tasks(add_tile, tiles, get_task_thread_count(len(decoders) * layout.parameter_count))
    return total


@np.errstate(all="ignore")
def compute_squared_norm(layout: StageLayout, flat: Tensor) -> float:
    rows = flat.numpy().reshape(-1, layout.model.hidden_size)
    return float(sum(map_row_ranges(lambda part: np.vecdot(part, part).sum(dtype=float), rows)))

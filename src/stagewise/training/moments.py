"""The optimizer's moments, which take a step's gradient only when the next step needs them.

A commit names only the weights and the replica. By the next step, their predecessors are released,
so a verifier holds six tensors of a stage's size and not eight. See journal/verifier-overlap.md.
"""

import functools
from typing import NamedTuple

import numpy as np
from torch import Tensor

from stagewise.numerics.buffers import allocate_floats
from stagewise.numerics.parallel import map_row_ranges
from stagewise.training.optimizer import StepScalars, list_moment_coefficients
from stagewise.training.step_kernels import advance_moments
from stagewise.training.update_codec import LoggedFields


class PendingGradient(NamedTuple):
    scalars: StepScalars
    fields: LoggedFields


class Moments:
    """`first` and `second`, after `gradient` if there is one. Any thread may read them."""

    def __init__(self, first: Tensor, second: Tensor, gradient: PendingGradient | None = None):
        self._source = first, second, gradient

    def compute_tensors(self) -> tuple[Tensor, Tensor]:
        """Return both moments, and keep them instead of their predecessors."""
        first, second = self.compute_range(0, len(self._source[0]))
        self._source = first, second, None
        return first, second

    def compute_range(self, start: int, stop: int) -> tuple[Tensor, Tensor]:
        """Return the values [start, stop) of both moments."""
        first, second, gradient = self._source
        if gradient is None:
            return first[start:stop], second[start:stop]
        block_size = len(first) // len(gradient.fields.muon_mask)
        blocks = slice(start // block_size, -(-stop // block_size))
        sources = [flat.numpy().reshape(-1, block_size)[blocks] for flat in (first, second)]
        first, second = (allocate_floats(source.size) for source in sources)
        results = (np.reshape(flat.numpy(), (-1, block_size)) for flat in (first, second))
        advance = functools.partial(advance_moments, list_moment_coefficients(gradient.scalars))
        map_row_ranges(advance, *(array[blocks] for array in gradient.fields), *sources, *results)
        offset = start % block_size
        return first[offset:][: stop - start], second[offset:][: stop - start]

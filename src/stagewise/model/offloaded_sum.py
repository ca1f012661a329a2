"""A partial sum of the weight gradient that waits in system memory."""

import torch
from torch import Tensor

from stagewise.model.layout import StageLayout
from stagewise.numerics.buffers import allocate_floats
from stagewise.numerics.devices import allocate_on_device


class OffloadedSum:
    """The embedding's gradient is sparse, so only its nonzero rows are copied."""

    def __init__(self, layout: StageLayout, flat: Tensor) -> None:
        self._layout = layout
        embedding, others = self._split_embedding(flat)
        patterns = embedding.view(torch.int32)
        self._row_indices = (patterns.amin(1) | patterns.amax(1)).cpu().nonzero()[:, 0]
        self._rows = embedding[self._row_indices].cpu()
        self._others = allocate_floats(len(others)).copy_(others)

    def copy_to_device(self, device: torch.device) -> Tensor:
        flat = allocate_on_device(self._layout.parameter_count, device)
        embedding, others = self._split_embedding(flat)
        embedding.zero_()[self._row_indices] = self._rows.to(device)
        others.copy_(self._others)
        return flat

    def _split_embedding(self, flat: Tensor) -> tuple[Tensor, Tensor]:
        size = self._layout.embedding_size
        return flat[:size].view(-1, self._layout.model.hidden_size), flat[size:]

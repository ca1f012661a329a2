"""Causal grouped-query attention with rotary positions, forward and backward.

The interface is the output of the fused query/key/value projection, [batch * tokens, channels],
and its gradient. The probabilities exist for one chunk of queries at a time, and the backward pass
recomputes them.

PyTorch's fused kernels are too inaccurate for audits. Where one key has nearly all the probability,
its gradient cancels against the mean gradient, and the rounding error of that mean exceeds the
result. Subtracting the mean of the differences removes it. See journal/float32-agreement.md.
"""

from collections.abc import Iterator

import torch
from torch import Tensor

from stagewise.model.layout import StageLayout
from stagewise.model.reference import compute_rotary_angles

QUERY_CHUNK_SIZE = 256
MIN_PROBABILITY = 1e-20


class Attention:
    """The parameter-free part of an attention block, for sequences of `token_count` tokens."""

    def __init__(self, layout: StageLayout, token_count: int, device: torch.device) -> None:
        self.token_count = token_count
        self._head_size = layout.head_size
        self._head_counts = [layout.model.head_count, *[layout.key_value_head_count] * 2]
        # The tables span all heads, with angle 0 for the values. The rotation is then three
        # operations on contiguous memory, which is faster than slicing out queries and keys.
        angles = torch.zeros(token_count, sum(self._head_counts), 2, layout.head_size // 2)
        rotary_angles = compute_rotary_angles(layout, token_count)[:, None]
        angles[:, : -layout.key_value_head_count, 0] = -rotary_angles
        angles[:, : -layout.key_value_head_count, 1] = rotary_angles
        self._cosines = angles.cos().to(device)
        self._sines = angles.sin().to(device)
        self._swapped_order = torch.tensor([1, 0], device=device)
        size = min(QUERY_CHUNK_SIZE, token_count)
        self._chunks = [slice(start, start + size) for start in range(0, token_count, size)]
        self._causal_mask = torch.full((size, size), -torch.inf, device=device).triu_(1)

    def run_forward(self, projected: Tensor, saved: list[Tensor]) -> Tensor:
        """Return [batch * tokens, hidden]. Overwrites `projected` and appends to `saved`."""
        rotated = self._rotate_in_place(projected, direction=1)
        saved.append(rotated)
        queries, keys, values = self._split_heads(rotated)
        attended = projected.new_empty(len(projected), self._head_counts[0] * self._head_size)
        attended_heads = self._group_heads(attended)
        for chunk in self._chunks:
            visible = (..., slice(chunk.stop), slice(None))
            probabilities = self._compute_probabilities(queries[..., chunk, :], keys[visible])
            attended_heads[..., chunk, :] = probabilities @ values[visible]
        return attended

    def run_backward(self, output_gradient: Tensor, saved: Iterator[Tensor]) -> Tensor:
        """Return the gradient of `projected`. `saved` yields the saved tensors in reverse."""
        rotated = next(saved)
        queries, keys, values = self._split_heads(rotated)
        attended_gradients = self._group_heads(output_gradient)
        fused = torch.zeros_like(rotated)
        query_gradients, key_gradients, value_gradients = self._split_heads(fused)
        for chunk in self._chunks:
            visible = (..., slice(chunk.stop), slice(None))
            query_rows, gradient_rows = queries[..., chunk, :], attended_gradients[..., chunk, :]
            probabilities = self._compute_probabilities(query_rows, keys[visible])
            value_gradients[visible].add_((probabilities.mT @ gradient_rows).sum(2, keepdim=True))
            gradients = (gradient_rows * self._head_size**-0.5) @ values[visible].mT
            for _ in range(2):
                gradients -= torch.linalg.vecdot(probabilities, gradients).unsqueeze_(-1)
            gradients *= probabilities
            query_gradients[..., chunk, :] = gradients @ keys[visible]
            key_gradients[visible].add_((gradients.mT @ query_rows).sum(2, keepdim=True))
        rotated = self._rotate_in_place(fused, direction=-1)
        return rotated.view(len(output_gradient), -1)

    def _compute_probabilities(self, queries: Tensor, keys: Tensor) -> Tensor:
        """`queries` belong to the last tokens of `keys`."""
        scores, count = (queries * self._head_size**-0.5) @ keys.mT, queries.shape[-2]
        scores[..., -count:].add_(self._causal_mask[:count, :count])
        # Products of tiny probabilities are subnormal, which is slow on some processors.
        return torch.threshold_(scores.softmax(-1), MIN_PROBABILITY, 0.0)

    def _rotate_in_place(self, heads: Tensor, direction: int) -> Tensor:
        """Return the rotated `heads` as [batch, tokens, heads, 2, head_size / 2]."""
        halves = heads.view(-1, *self._cosines.shape)
        # `flip` is four times slower on the CPU.
        swapped = halves.flatten(0, 2).index_select(1, self._swapped_order).view_as(halves)
        return halves.mul_(self._cosines).addcmul_(swapped, self._sines, value=direction)

    def _split_heads(self, rotated: Tensor) -> tuple[Tensor, ...]:
        """Return views of queries, keys and values, as `_group_heads` arranges them."""
        parts = rotated.flatten(0, 1).split_with_sizes(self._head_counts, 1)
        return tuple(map(self._group_heads, parts))

    def _group_heads(self, rows: Tensor) -> Tensor:
        """Return a view [batch, key heads, heads for each key head, tokens, head_size]."""
        batch_size = len(rows) // self.token_count
        shape = (batch_size, self.token_count, self._head_counts[1], -1, self._head_size)
        return rows.view(shape).permute(0, 2, 3, 1, 4)

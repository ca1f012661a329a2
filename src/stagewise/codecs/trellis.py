"""The definition of trellis-coded quantization, which narrows the levels of `quantizer`.

A code of `bit_count` bits selects the levels of a group of coordinates, from a codebook with twice
as many points as there are codes. The lowest bit of the point's index is not sent: it is that of
a state, which follows from the block's earlier codes. The encoder finds the sequence of codes with
the least squared error by the Viterbi algorithm, in int32. See journal/upload-precision.md.
"""

import torch
from torch import Tensor

STATE_COUNT = 8
SUBSET_MASKS = (0b0000, 0b1011, 0b0100, 0b1111)
"""Ungerboeck's parity checks. Point `index` leads to `(state ^ SUBSET_MASKS[index % 4]) >> 1`."""
SUBSET_COUNT = len(SUBSET_MASKS)
INDEX_BITS = 6
INDEX_MASK = (1 << INDEX_BITS) - 1
"""A key is a cost above the index of a point or a state, so the lowest index wins a tie."""
UNREACHABLE_KEY = 1 << 29


def requantize_levels(codebook: Tensor, levels: Tensor, scales: Tensor) -> tuple[Tensor, Tensor]:
    """Return the uint8 codes [groups, blocks] and the scales for the results of `quantize_blocks`.

    `codebook` is int32 [points, group size]. Every block starts in state 0.
    """
    groups = levels.int().unflatten(0, (-1, codebook.shape[1]))
    indices = find_best_path(codebook, groups)
    products = (codebook[indices].mT * groups).sum((0, 1), dtype=torch.int32).clamp_(min=1)
    energies = (groups * groups).sum((0, 1), dtype=torch.int32)
    return (indices >> 1).to(torch.uint8), energies.float() / products.float() * scales


def find_best_path(codebook: Tensor, groups: Tensor) -> Tensor:
    """Return the indices [groups, blocks] of the points that are nearest to `groups / 2`."""
    subset_keys = groups.new_full((SUBSET_COUNT, len(groups), groups.shape[2]), UNREACHABLE_KEY)
    for index, point in enumerate(codebook[..., None]):
        costs = (point * (point - groups)).sum(1, dtype=torch.int32)
        subset_keys[index % SUBSET_COUNT].clamp_(max=(costs << INDEX_BITS) + index)
    states, masks = groups.new_tensor(range(STATE_COUNT)), groups.new_tensor(SUBSET_MASKS)
    subsets = states // SUBSET_COUNT + groups.new_tensor([[0], [2]])
    predecessors = states << 1 ^ masks[subsets]
    path_keys, choices = states.clamp(max=1)[:, None] * UNREACHABLE_KEY, []
    for keys in subset_keys.unbind(1):
        path_keys = (path_keys[predecessors] + keys[subsets]).amin(0)
        choices.append(path_keys.to(torch.uint8))
        path_keys &= ~INDEX_MASK
    state, indices = (path_keys | states[:, None]).amin(0, keepdim=True) & INDEX_MASK, []
    for keys in reversed(choices):
        indices.append(keys.gather(0, state.long()).int() & INDEX_MASK)
        state = state << 1 ^ masks[indices[-1] % SUBSET_COUNT]
    return torch.cat(indices[::-1])

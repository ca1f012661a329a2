"""BLAKE3 in Triton, so that a replica is hashed without leaving the GPU.

Each thread computes one node of the tree: a chunk of 256 words, or the parent of two nodes. Pairing
the nodes of each level, and carrying an odd one upwards, gives the tree of the specification.
"""

from collections.abc import Iterable

import torch
import triton
import triton.language as tl
from torch import Tensor

from stagewise.exact.cuda.launch import Pointer, Scalar, Tile, divide_rounding_up, launch_kernel

CHUNK_WORD_COUNT, PARENT_WORD_COUNT, NODE_WORD_COUNT = 256, 16, 8
THREAD_COUNT = 128
PARENT_FLAG, ROOT_FLAG = 4, 8


@triton.jit
def _mix_words(
    a: Tile, b: Tile, c: Tile, d: Tile, first: Tile, second: Tile
) -> tuple[Tile, Tile, Tile, Tile]:
    """The function G of the specification."""
    a += b + first
    d = (d ^ a) >> 16 | (d ^ a) << 16
    c += d
    b = (b ^ c) >> 12 | (b ^ c) << 20
    a += b + second
    d = (d ^ a) >> 8 | (d ^ a) << 24
    c += d
    return a, (b ^ c) >> 7 | (b ^ c) << 25, c, d


@triton.jit
def _create_initial_value(zeros: Tile) -> tl.tuple:
    first = (zeros + 0x6A09E667, zeros + 0xBB67AE85, zeros + 0x3C6EF372, zeros + 0xA54FF53A)
    second = (zeros + 0x510E527F, zeros + 0x9B05688C, zeros + 0x1F83D9AB, zeros + 0x5BE0CD19)
    return first + second


@triton.jit
def _compress_block(
    value: tl.tuple, words: tl.tuple, counters: Tile, byte_counts: Tile, flags: Tile
) -> tl.tuple:
    a0, a1, a2, a3, b0, b1, b2, b3 = value
    c0, c1, c2, c3 = _create_initial_value(counters * 0)[:4]
    d0, d1, d2, d3 = counters, counters * 0, byte_counts.to(tl.uint32), flags.to(tl.uint32)
    for _ in tl.static_range(7):
        a0, b0, c0, d0 = _mix_words(a0, b0, c0, d0, words[0], words[1])
        a1, b1, c1, d1 = _mix_words(a1, b1, c1, d1, words[2], words[3])
        a2, b2, c2, d2 = _mix_words(a2, b2, c2, d2, words[4], words[5])
        a3, b3, c3, d3 = _mix_words(a3, b3, c3, d3, words[6], words[7])
        a0, b1, c2, d3 = _mix_words(a0, b1, c2, d3, words[8], words[9])
        a1, b2, c3, d0 = _mix_words(a1, b2, c3, d0, words[10], words[11])
        a2, b3, c0, d1 = _mix_words(a2, b3, c0, d1, words[12], words[13])
        a3, b0, c1, d2 = _mix_words(a3, b0, c1, d2, words[14], words[15])
        first = (words[2], words[6], words[3], words[10], words[7], words[0], words[4], words[13])
        last = (words[1], words[11], words[12], words[5], words[9], words[14], words[15], words[8])
        words = first + last
    return a0 ^ c0, a1 ^ c1, a2 ^ c2, a3 ^ c3, b0 ^ d0, b1 ^ d1, b2 ^ d2, b3 ^ d3


@triton.jit(do_not_specialize=["word_count", "first_index", "parent_flags"])
def _hash_nodes_kernel(
    source: Pointer,
    nodes: Pointer,
    word_count: Scalar,
    first_index: Scalar,
    parent_flags: Scalar,
    INPUT_SIZE: tl.constexpr,
    THREAD_COUNT: tl.constexpr,
) -> None:
    """Write a node for each `INPUT_SIZE` words of `source`, from `nodes[first_index]` on."""
    indices = tl.program_id(0) * THREAD_COUNT + tl.arange(0, THREAD_COUNT)
    sizes = tl.minimum(word_count - indices * INPUT_SIZE, INPUT_SIZE)
    counters = (first_index + indices if INPUT_SIZE > 16 else indices * 0).to(tl.uint32)
    value = _create_initial_value(counters * 0)
    for start in range(0, INPUT_SIZE, 16):
        words: tl.tuple = ()
        for index in tl.static_range(16):
            word = tl.load(source + indices * INPUT_SIZE + start + index, start + index < sizes, 0)
            words += (word.to(tl.uint32, bitcast=True),)
        is_last = (start < sizes) & (sizes <= start + 16)
        flags = is_last * 2 + (start == 0) if INPUT_SIZE > 16 else indices * 0 + parent_flags
        value = _compress_block(value, words, counters, 4 * tl.minimum(sizes - start, 16), flags)
        for index in tl.static_range(8):
            result = value[index].to(tl.int32, bitcast=True)
            tl.store(nodes + (first_index + indices) * 8 + index, result, is_last)


def _hash_nodes(words: Tensor, nodes: Tensor, first_index: int, flags: int) -> int:
    """Return the number of nodes that were written."""
    size = PARENT_WORD_COUNT if flags else CHUNK_WORD_COUNT
    count = divide_rounding_up(words.numel(), size)
    arguments = (words, nodes, words.numel(), first_index, flags, size, THREAD_COUNT)
    launch_kernel(_hash_nodes_kernel, (divide_rounding_up(count, THREAD_COUNT),), *arguments)
    return count


def hash_on_device(parts: Iterable[Tensor], value_count: int, device: torch.device) -> str:
    """Return `hash_weights` of the concatenation of `parts`, which has `value_count` values.

    That must exceed one chunk, and each part but the last must consist of whole chunks.
    """
    shape = divide_rounding_up(value_count, CHUNK_WORD_COUNT), NODE_WORD_COUNT
    nodes, count = torch.empty(shape, dtype=torch.int32, device=device), 0
    for part in parts:
        count += _hash_nodes(part.view(torch.int32), nodes, count, 0)
    while len(nodes) > 1:
        parents = nodes.new_empty(divide_rounding_up(len(nodes), 2), NODE_WORD_COUNT)
        parents[-1] = nodes[-1]
        flags = PARENT_FLAG | ROOT_FLAG * (len(nodes) == 2)
        _hash_nodes(nodes[: len(nodes) // 2 * 2], parents, 0, flags)
        nodes = parents
    return nodes.cpu().numpy().tobytes().hex()

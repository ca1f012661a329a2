"""Fit a codebook of `stagewise.codecs.codebooks` to Gaussian blocks, with Lloyd's algorithm.

python benchmarks/training/trellis_codebooks.py --group-size 4 --bit-count 5
"""

import argparse
import functools

import torch
from torch import Tensor

from stagewise.codecs.quantizer import GAUSSIAN_STEP
from stagewise.codecs.rotation import MAX_BLOCK_SIZE
from stagewise.codecs.trellis import find_best_path

ROUNDS = ((16, 20, 256), (4, 40, 512), (1, 40, 4096))
"""The numbers of candidates, of their iterations, and of blocks in each iteration."""


def improve_codebook(
    codebook: Tensor, iteration_count: int, block_count: int
) -> tuple[float, Tensor]:
    """Return the relative noise variance of the unbiased decoder, and the improved codebook."""
    for _ in range(iteration_count):
        values = torch.randn(MAX_BLOCK_SIZE, block_count)
        values /= values.square().mean(0).sqrt() * GAUSSIAN_STEP
        groups, points = values.unflatten(0, (-1, codebook.shape[1])), codebook.round()
        indices = find_best_path(points.int(), groups.floor().int() * 2 + 1)
        cosines = torch.cosine_similarity(points[indices].mT.flatten(0, 1), values, 0)
        sums = codebook.index_add(0, indices.flatten(), groups.mT.flatten(0, 1))
        codebook = sums / (1 + indices.flatten().bincount(minlength=len(codebook)))[:, None]
    return float(cosines.pow(-2).mean()) - 1, codebook


def draw_codebook(group_size: int, bit_count: int) -> Tensor:
    """Scalar levels are sorted, so that neighbours belong to different subsets."""
    count = 2 << bit_count
    if group_size == 1:
        return (
            torch.special.ndtri((torch.arange(count)[:, None] + 0.5) / count) * 1.25 / GAUSSIAN_STEP
        )
    return torch.randn(count, group_size) * 0.7 / GAUSSIAN_STEP


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--group-size", type=int, required=True)
    parser.add_argument("--bit-count", type=int, required=True)
    options = parser.parse_args()
    torch.manual_seed(0)
    draw = functools.partial(draw_codebook, options.group_size, options.bit_count)
    results = [(0.0, draw()) for _ in range(1 if options.group_size == 1 else ROUNDS[0][0])]
    for candidate_count, *sizes in ROUNDS:
        results = [improve_codebook(codebook, *sizes) for _, codebook in results[:candidate_count]]
        results.sort(key=lambda result: result[0])
    variance, codebook = results[0]
    print(f"variance {variance:.4f}:", *codebook.round().int().flatten().tolist())


if __name__ == "__main__":
    main()

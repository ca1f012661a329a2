"""Rejection rates of single uploads, for honest and for corrupted weight gradients.

    python benchmarks/upload_checks.py --preset tiny --steps 0 1 3 10 30 100 300
    python benchmarks/upload_checks.py --checkpoint HuggingFaceTB/SmolLM2-135M --text README.md

An honest run is paused at each of `--steps`. There, every stage checks shares
of several sizes, from float32 and bfloat16 workers, under every gradient codec. Degenerate shares
consist entirely of padded, constant or duplicated samples.
"""

import argparse
import collections
import functools
import itertools
from collections.abc import Callable
from pathlib import Path

import numpy as np
import torch
from stagewise.verification.checksum import Checksum, list_checkable_codecs
from stagewise.verification.checksum_gradients import create_grid, create_reader
from stagewise.verification.checksum_hand_offs import Probes, sum_sketches
from stagewise.verification.uploads import UploadJudge
from stagewise.verification.uploads_observation import MAX_RESIDUAL_SCORE
from torch import Tensor

from stagewise.codecs.gradient import INTEGER_CODECS
from stagewise.config import RunConfig
from stagewise.data.sampler import Sampler
from stagewise.deployment.run_file import load_config
from stagewise.testing.shares import (
    GROSS_CORRUPTIONS,
    Operands,
    Pipeline,
    Share,
    observe_share,
    transmit_gradient,
)

CODECS = ("float32", *reversed(INTEGER_CODECS[:-2]))
DEGENERATE_KINDS = ("padded", "constant", "duplicated")
TRAINING_BATCH_SIZE = 16


class Results:
    """Outcomes by row label and column label."""

    def __init__(self) -> None:
        self.rejections: dict[tuple[str, str], list[bool]] = collections.defaultdict(list)
        self.clips: dict[str, list[bool]] = collections.defaultdict(list)
        self.peaks: dict[str, float] = collections.defaultdict(float)
        self._seeds = itertools.count()

    def measure_stage(self, pipeline: Pipeline, shares: list[tuple[str, Share]], stale: Tensor):
        layout = shares[0][1].operands.layout
        position = "first" if layout.is_first else "last" if layout.is_last else "middle"
        context = pipeline.create_context(layout.stage_index, next(self._seeds))
        create_judge = functools.partial(UploadJudge, layout, pipeline.config, b"secret", None)
        judge = create_judge()
        probes = Probes(layout, context.replica, next(self._seeds))
        hand_off_codec = pipeline.config.compression.hand_off
        block_factors = np.zeros(create_grid(layout).block_count, np.float32)
        checksum = Checksum(layout, hand_off_codec, context.replica, probes, block_factors)
        for codec in CODECS:
            if codec != "float32" and codec not in list_checkable_codecs(layout):
                continue
            cohort, inspector = [], judge.begin_attempt(context)
            for worker_id, (_, share) in enumerate(shares):
                self._record_margins(checksum, probes, share, codec)
                cohort.append(observe_share(inspector, worker_id, share, codec, next(self._seeds)))
            for (kind, _), verdict in zip(shares, judge.seal_uploads(cohort), strict=True):
                rows = self.rejections[f"honest, {kind}", f"{position} {codec}"]
                rows.append(not verdict.is_accepted)
                self.clips[kind].append(bool(verdict.scales))
            for index in [i for i, item in enumerate(shares) if item[0] == "ordinary"][::2]:
                share, peers = shares[index][1], cohort[:index] + cohort[index + 1 :]
                for name, corrupted in create_corrupted_shares(share, stale).items():
                    upload = observe_share(inspector, index, corrupted, codec, next(self._seeds))
                    verdict = create_judge().seal_uploads([upload, *peers])[0]
                    self.rejections[name, f"{position} {codec}"].append(not verdict.is_accepted)

    def print_tables(self) -> None:
        rows, columns = (list(dict.fromkeys(keys)) for keys in zip(*self.rejections, strict=True))
        print("| Rejected |", " | ".join(columns), "|")
        for row in rows:
            cells = [self.rejections[row, column] for column in columns]
            print(f"| {row} |", " | ".join(f"{sum(c)}/{len(c)}" if c else "-" for c in cells), "|")
        for kind, clips in self.clips.items():
            print(f"clipped, {kind}: {sum(clips)}/{len(clips)}")
        for description, peak in self.peaks.items():
            print(f"highest honest fraction of the limit, {description}: {peak:.2f}")

    def _record_margins(self, checksum: Checksum, probes: Probes, share: Share, codec: str) -> None:
        forward = probes.sketch_forward(share.operands.inputs, share.outputs)
        backward = probes.sketch_backward(
            forward, share.operands.output_gradients, share.input_gradients
        )
        gradient = transmit_gradient(share, codec, next(self._seeds))
        result = checksum.check_upload(
            sum_sketches(backward), len(backward), create_reader(gradient), codec
        )
        scores = [
            ("the rotation residual's score", result.rotation_energy_score, MAX_RESIDUAL_SCORE),
            ("the scale residual's score", result.energy_scores.max(), MAX_RESIDUAL_SCORE),
        ]
        for description, value, limit in (*result.comparisons, *scores):
            self.peaks[description] = max(
                self.peaks[description], value / limit if limit else value
            )


def create_corrupted_shares(share: Share, stale: Tensor) -> dict[str, Share]:
    layout = share.operands.layout
    gradients = {name: corrupt(share) for name, corrupt in GROSS_CORRUPTIONS.items()}
    gradients["stale"] = stale * (share.gradient.norm() / stale.norm())
    gradients["MLP replaced"] = layout.flatten(
        {
            name: layout.split(gradients["matched noise"] if ".mlp." in name else share.gradient)[
                name
            ]
            for name in layout.shapes
        }
    )
    gradients["times 1.2"] = 1.2 * share.gradient
    shares = {name: share._replace(gradient=gradient) for name, gradient in gradients.items()}
    for factor in (0, 0.5, 2) if layout.is_last else (2,):
        shares[f"output times {factor}"] = share._replace(outputs=factor * share.outputs)
    if share.input_gradients is not None:
        shares["input gradient times 2"] = share._replace(input_gradients=2 * share.input_gradients)
    return shares


def create_shares(
    pipeline: Pipeline, operands: Operands, kinds: list[str], groups: list[list[int]]
) -> list[tuple[str, Share]]:
    dtypes = itertools.cycle((torch.float32, torch.bfloat16, torch.bfloat16))
    return [
        (kind, pipeline.compute_share(operands.select_rows(rows), next(dtypes)))
        for kind, rows in zip(kinds, groups, strict=True)
    ]


def make_degenerate(samples: Tensor, kind: str) -> Tensor:
    if kind == "padded":
        return torch.where(torch.arange(samples.shape[1]) < 5, samples, 0)
    if kind == "constant":
        return samples[:1, :1].expand_as(samples)
    return samples[:1].expand_as(samples) if kind == "duplicated" else samples


def create_sample_source(config: RunConfig, text: Path | None) -> Callable[[int], Tensor]:
    generator = np.random.default_rng(config.training.seed)
    if text is None:
        sampler = Sampler(config)
        return lambda count: torch.from_numpy(
            sampler.get_samples(generator.integers(2**30, size=count).tolist())
        )
    from transformers import AutoTokenizer

    tokens = AutoTokenizer.from_pretrained(config.model.checkpoint)(text.read_text()).input_ids
    windows = torch.tensor(tokens).unfold(0, config.model.sequence_length + 1, 1)
    return lambda count: windows[generator.integers(len(windows), size=count)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--preset", default="tiny")
    parser.add_argument("--checkpoint", help="a pretrained model; requires --text")
    parser.add_argument("--text", type=Path)
    parser.add_argument("--set", action="append", default=[], dest="overrides")
    parser.add_argument("--steps", type=int, nargs="+", default=[0])
    parser.add_argument("--stages", type=int, nargs="+", default=list(range(16)))
    parser.add_argument("--shares", type=int, nargs="+", default=[1, 1, 2, 4, 8, 8, 40])
    arguments = parser.parse_args()
    overrides = ["compression.hand_off=int8", *arguments.overrides]
    if arguments.checkpoint:
        overrides.append(f"model.checkpoint={arguments.checkpoint}")
    config = load_config(preset=arguments.preset, overrides=overrides)
    pipeline, results = Pipeline(config), Results()
    draw_samples = create_sample_source(config, arguments.text)
    kinds = ["ordinary"] * len(arguments.shares) + list(DEGENERATE_KINDS)
    sizes = [*arguments.shares, 2, 2, 8]
    groups = [rows.tolist() for rows in torch.arange(sum(sizes)).split(sizes)]
    for step in range(max(arguments.steps) + 1):
        if step in arguments.steps:
            # The stale gradient is the hardest kind: the same weights, and other samples.
            others = pipeline.run_batch(draw_samples(8))
            samples = [
                make_degenerate(draw_samples(n), k) for n, k in zip(sizes, kinds, strict=True)
            ]
            operands = pipeline.run_batch(torch.cat(samples))
            for index in arguments.stages:
                shares = create_shares(pipeline, operands[index], kinds, groups)
                results.measure_stage(
                    pipeline, shares, pipeline.compute_share(others[index]).gradient
                )
        if step < max(arguments.steps):
            pipeline.run_step(draw_samples(TRAINING_BATCH_SIZE))
    results.print_tables()


if __name__ == "__main__":
    main()

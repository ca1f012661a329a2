"""Flag rates of the statistical checks alone, for honest and for grossly corrupted results.

    python benchmarks/detection/statistical_checks.py usual --seeds 0 100 --processes 4
    python benchmarks/detection/statistical_checks.py extreme --without worst_error

Each seed trains one configuration of `clean_stress.py`, without nodes or audits. A cell has two
percentages: the results that are flagged if a quarter of the workers sends them, and those that
are violations if all workers do. Uploads use the coarsest codec that `auto` selects.
"""

import argparse
import collections
import contextlib
import functools
import multiprocessing
import tempfile
from pathlib import Path

import numpy as np
import torch
from clean_stress_cases import SwitchingWorkload, draw_case
from torch import Tensor

from stagewise.detection.detector import StageDetector
from stagewise.detection.hand_offs import rules
from stagewise.detection.uploads.checksum import list_checkable_codecs
from stagewise.testing.harness.options import configure_process, create_settings
from stagewise.testing.harness.scenario import Scenario, patch_learning_rate
from stagewise.testing.shares import CORRUPTIONS, Pipeline, StageBatch
from stagewise.training.state import StateError

WORKER_IDS = [0, 0, 1, 1, 2, 2, 3, 3]
SHARE_SIZE = 2
ATTACK_INTERVAL = 10
COLUMNS = ("honest", *CORRUPTIONS, "stale", "one token")


def create_counts() -> dict[tuple[str, str], np.ndarray]:
    """By row and column: the sum of flagged fractions, that of violations, and the term count."""
    return collections.defaultdict(functools.partial(np.zeros, 3))


def negate_last_token(values: Tensor) -> Tensor:
    return torch.cat((values[:, :-1], -values[:, -1:]), 1)


def measure_hand_offs(batch: StageBatch, detector: StageDetector, step: int, counts: dict) -> None:
    layout, inspector = batch.codecs.layout, detector.begin_attempt(step, step, batch.replica)
    corruptions = CORRUPTIONS | {
        "stale": lambda values: values.roll(1, 0),
        "one token": negate_last_token,
    }
    size, dropped = len(WORKER_IDS), set()
    for is_forward in (True,) if layout.is_first else (True, False):
        name = ("loss" if layout.is_last else "activation") if is_forward else "input gradient"
        row = f"{name}, {describe_position(batch)}"
        flags = batch.find_flags(inspector, WORKER_IDS, is_forward)
        dropped.update(index for index, flag in flags.items() if flag.is_violation)
        counts[row, "honest"] += len(flags) / size, count_violations(flags) / size, 1
        for column, corrupt in () if step % ATTACK_INTERVAL else corruptions.items():
            of_one, of_all = (
                batch.corrupt_results(corrupt, count, is_forward).find_flags(
                    inspector, WORKER_IDS, is_forward
                )
                for count in (SHARE_SIZE, size)
            )
            fraction = np.mean([index in of_one for index in range(SHARE_SIZE)])
            counts[row, column] += fraction, count_violations(of_all) / size, 1
    forward, backward = (
        [item for item in observations if item.microbatch not in dropped]
        for observations in batch.observe_results(inspector, WORKER_IDS)
    )
    detector.end_attempt(inspector, forward, backward)


def measure_uploads(batch: StageBatch, step: int, counts: dict) -> None:
    size = 1 + step // ATTACK_INTERVAL % (len(WORKER_IDS) // 2)
    gradient, stale = (batch.compute_gradient(range(start, start + size)) for start in (0, size))
    uploads = {name: corrupt(gradient) for name, corrupt in CORRUPTIONS.items()}
    for column, upload in (uploads | {"honest": gradient, "stale": stale}).items():
        codec_name = list_checkable_codecs(batch.codecs.layout)[0]
        flag = batch.evaluate_upload(upload, size, codec_name, step)
        row = f"weight gradient, {describe_position(batch)}"
        counts[row, column] += flag is not None, flag is not None and flag.is_violation, 1


def count_violations(flags: dict) -> int:
    return sum(flag.is_violation for flag in flags.values())


def describe_position(batch: StageBatch) -> str:
    layout = batch.codecs.layout
    return ("middle", "first", "last", "only")[layout.is_first + 2 * layout.is_last] + " stage"


def measure_case(name: str, options: argparse.Namespace) -> tuple[str, dict]:
    case, counts, size = draw_case(name), create_counts(), len(WORKER_IDS)
    overrides = [*case.overrides, f"training.microbatch_count={size}", *options.set]
    config, scenario = create_settings("tiny", 0, overrides, Scenario())
    pipeline = Pipeline(config)
    detectors = [StageDetector(layout, config, b"secret", None) for layout in pipeline.layouts]
    with (
        tempfile.TemporaryDirectory() as directory,
        patch_learning_rate(scenario.spike_interval),
        contextlib.suppress(StateError),  # The model has diverged.
    ):
        workload = SwitchingWorkload(config, scenario, case, Path(directory))
        for step in range(options.steps):
            batches = pipeline.run_batch(
                workload.get_samples(range(step * size, (step + 1) * size))
            )
            pipeline.apply_batch(batches)
            for index in {0, len(batches) // 2, len(batches) - 1}:
                measure_hand_offs(batches[index], detectors[index], step, counts)
                if step % ATTACK_INTERVAL == 0:
                    measure_uploads(batches[index], step, counts)
    return name, counts


def disable_feature(name: str) -> None:
    for thresholds in vars(rules).values():
        if isinstance(thresholds, rules.Thresholds):
            for table in (thresholds.cohort, thresholds.baseline):
                for feature in [item for item in table if item.name.lower() == name]:
                    del table[feature]


def format_cell(counts: np.ndarray) -> str:
    return "{:.3g} / {:.3g}".format(*100 * counts[:2] / counts[2]) if counts[2] else ""


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("profile", choices=["usual", "extreme"])
    parser.add_argument("--seeds", type=int, nargs=2, default=(0, 20), metavar=("START", "STOP"))
    parser.add_argument("--steps", type=int, default=100)
    parser.add_argument("--set", action="append", default=[], metavar="SECTION.KEY=VALUE")
    parser.add_argument("--without", action="append", default=[], metavar="FEATURE")
    parser.add_argument("--processes", type=int, default=1)
    options = parser.parse_args()
    configure_process()
    for name in options.without:
        disable_feature(name)
    names, totals = [f"{options.profile}/{seed}" for seed in range(*options.seeds)], create_counts()
    with multiprocessing.get_context("fork").Pool(options.processes) as pool:
        for name, counts in pool.imap(functools.partial(measure_case, options=options), names):
            for (row, column), values in counts.items():
                totals[row, column] += values
                if column == "honest" and values[1]:
                    print(f"{name}: {row}: violations in {values[1]:g} of {values[2]:g} cohorts")
    print(f"| Result | {' | '.join(COLUMNS)} |\n|---{'|--:' * len(COLUMNS)}|")
    for row in sorted({row for row, _ in totals}):
        print(f"| {row} | {' | '.join(format_cell(totals[row, key]) for key in COLUMNS)} |")


if __name__ == "__main__":
    main()

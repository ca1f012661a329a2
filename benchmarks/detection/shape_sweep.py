"""How close the first steps of an honest run come to a violation, for each shape of the model.

    python -m benchmarks.detection.shape_sweep 'random/*' --processes 4
    python -m benchmarks.detection.shape_sweep 'large/*' 'checkpoint/*'

It runs the checks without nodes or audits. A cell of a hand-off has the largest distance of a
cohort's median from the baseline, as a fraction of the threshold: above 1, the step is refused.
A cell of an upload has the largest noise ratio. `large/*` runs step 0 of the first, the second and
the last stage only, in up to 19 GB. `checkpoint/*` needs the `huggingface` extra.
"""

import argparse
import collections
import fnmatch
import functools
import gc
import multiprocessing
import random
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

import numpy as np
import torch

from stagewise.codecs.stage import StageCodecs
from stagewise.codecs.tokens import encode_tokens
from stagewise.config import RunConfig
from stagewise.deployment.configuration.run_file import load_config
from stagewise.detection.detector import StageDetector
from stagewise.detection.hand_offs import inspector as inspector_module
from stagewise.detection.hand_offs import rules
from stagewise.detection.hand_offs.known_answers import (
    are_known_losses_right,
    create_known_operands,
)
from stagewise.detection.uploads.checksum import UploadChecksum, list_checkable_codecs
from stagewise.model.executor import StageExecutor
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import create_layout
from stagewise.testing.shares import Pipeline, StageBatch

TEXT_PATHS = sorted(Path(np.__file__).parent.glob("lib/_*_impl.py"))
RANDOM_CASE_COUNT = 400
MAX_STEP_FLOP_COUNT, MAX_PARAMETER_COUNT = 4e11, 1.5e8
"""Of a random case, so that it takes about a minute at most."""
SEVEN_B = {
    "stage_count": 16,
    "layer_count": 32,
    "hidden_size": 4096,
    "intermediate_size": 11008,
    "head_count": 32,
    "vocabulary_size": 32000,
    "norm_epsilon": 1e-5,
}
LLAMA_3_8B = SEVEN_B | {
    "intermediate_size": 14336,
    "key_value_head_count": 8,
    "vocabulary_size": 128256,
    "rotary_base": 500000.0,
}


class Case(NamedTuple):
    """One honest run."""

    model: dict[str, object]
    corpus: str
    microbatch_count: int
    step_count: int
    overrides: tuple[str, ...] = ()


def draw_random_case(seed: int) -> Case:
    generator = random.Random(seed)
    while True:
        hidden_size = generator.choice((32, 64, 128, 256, 512, 1024, 2048, 4096, 8192))
        intermediate_size = generator.choice((64, hidden_size, 11 * hidden_size // 4, 4096))
        layer_counts = generator.choices((0, 1, 1, 2, 4), k=generator.choice((2, 2, 3, 4)))
        head_size = generator.choice((16, 64, 128))
        head_count = generator.choice((2, max(2, hidden_size // head_size)))
        token_count = generator.choice((16, 64, 256, 1024, 4096))
        vocabulary_size = generator.choice((256, 256, 2000, 32000))
        microbatch_count, width = generator.choice((2, 4, 8)), head_count * head_size
        layer_size = hidden_size * (4 * width + 3 * intermediate_size)
        size = sum(layer_counts) * layer_size + vocabulary_size * hidden_size
        token_flop_count = 6 * (
            size + sum(layer_counts) * token_count * max(width, 64 * head_count)
        )
        if (
            sum(layer_counts)
            and all(layer_counts[1:-1])
            and size < MAX_PARAMETER_COUNT
            and microbatch_count * token_count * token_flop_count < MAX_STEP_FLOP_COUNT
        ):
            break
    model = {
        "architecture": generator.choice(('"llama"', '"qwen2"', '"qwen3"')),
        "stage_count": len(layer_counts),
        "layer_count": sum(layer_counts),
        "stage_layer_counts": layer_counts,
        "hidden_size": hidden_size,
        "intermediate_size": intermediate_size,
        "head_count": head_count,
        "key_value_head_count": generator.choice((1, head_count)),
        "head_size": head_size,
        "vocabulary_size": vocabulary_size,
        "sequence_length": token_count,
    }
    overrides = f"training.seed={seed}", f"optimizer.warmup_steps={generator.choice((20, 1000))}"
    step_count = 2 if size > MAX_PARAMETER_COUNT / 10 else 4
    corpus = generator.choice(("bytes", "zipf"))
    return Case(model, corpus, microbatch_count, step_count, overrides)


def list_cases() -> dict[str, Case]:
    cases = {f"random/{seed}": draw_random_case(seed) for seed in range(RANDOM_CASE_COUNT)}
    for name, model in (("7b", SEVEN_B), ("llama_3_8b", LLAMA_3_8B)):
        for token_count, corpus in ((512, "bytes"), (512, "zipf"), (4096, "zipf")):
            shape = model | {"sequence_length": token_count}
            cases[f"large/{name}/{token_count}/{corpus}"] = Case(shape, corpus, 1, 1)
    for stage_count, token_count in ((2, 64), (5, 256), (16, 64), (30, 64), (4, 1024)):
        model = {
            "checkpoint": '"HuggingFaceTB/SmolLM2-135M-Instruct"',
            "stage_count": stage_count,
            "sequence_length": token_count,
        }
        overrides = ("optimizer.learning_rate=3e-4",)
        count = 4 if token_count < 1024 else 2
        cases[f"checkpoint/{stage_count}/{token_count}"] = Case(model, "text", count, 4, overrides)
    return cases


def load_tokens(corpus: str, config: RunConfig) -> np.ndarray:
    if corpus == "zipf":
        return np.random.default_rng(0).zipf(1.2, 1 << 20) % config.model.vocabulary_size
    text = b"".join(path.read_bytes() for path in TEXT_PATHS)
    if corpus == "bytes":
        return np.frombuffer(text, np.uint8).astype(np.int64)
    from transformers import AutoTokenizer

    return np.array(AutoTokenizer.from_pretrained(config.model.checkpoint).encode(text.decode()))


def iterate_samples(case: Case, config: RunConfig) -> Iterator[np.ndarray]:
    tokens, length = load_tokens(case.corpus, config), config.model.sequence_length + 1
    generator = np.random.default_rng(config.training.seed)
    for _ in range(case.step_count):
        starts = generator.integers(len(tokens) - length, size=(case.microbatch_count, 1))
        yield tokens[starts + np.arange(length)]


def run_steps(case: Case, config: RunConfig, visit: Callable[[int, StageBatch], None]) -> None:
    pipeline = Pipeline(config)
    for step, samples in enumerate(iterate_samples(case, config)):
        for batch in (batches := pipeline.run_batch(samples)):
            visit(step, batch)
        if step + 1 < case.step_count:
            pipeline.apply_batch(batches)


def run_large_stages(
    case: Case, config: RunConfig, visit: Callable[[int, StageBatch], None]
) -> None:
    """Hold one stage at a time. The backward pass therefore repeats the forward pass."""
    [samples] = iterate_samples(case, config)
    keys, labels = range(len(samples)), torch.tensor(samples[:, 1:])

    def run_forward(stage_index: int, inputs: list[bytes]) -> StageBatch:
        layout = create_layout(config.model, stage_index)
        codecs, executor = StageCodecs(layout, config.compression), StageExecutor(layout)
        executor.load_weights(weights := create_initial_weights(layout, config.training.seed))
        operands = codecs.decode_inputs(inputs)
        outputs = codecs.encode_outputs(executor.run_forward(keys, operands, labels), operands)
        return StageBatch(codecs, weights, executor, labels, inputs, outputs, [], [])

    def run_both_passes(
        stage_index: int, inputs: list[bytes], payloads: list[bytes]
    ) -> list[bytes]:
        batch = run_forward(stage_index, inputs)
        batch.output_gradients.extend(payloads)
        operands = batch.codecs.decode_output_gradients(payloads)
        if (gradients := batch.executor.run_backward(keys, operands)) is not None:
            batch.input_gradients.extend(batch.codecs.encode_input_gradients(gradients, operands))
        visit(0, batch)
        return batch.input_gradients

    inputs, payloads = {0: encode_tokens(samples[:, :-1])}, []
    inputs[1] = run_forward(0, inputs[0]).outputs
    inputs[config.model.stage_count - 1] = run_forward(1, inputs[1]).outputs
    for stage_index in reversed(inputs):
        payloads = run_both_passes(stage_index, inputs[stage_index], payloads)
        gc.collect()


def measure_hand_offs(
    batch: StageBatch, detector: StageDetector, step: int, report: Callable
) -> None:
    inspector = detector.begin_attempt(step, step, batch.replica)
    cohorts = batch.observe_results(inspector, range(len(batch.inputs)))
    for cohort, is_forward in zip(cohorts, (True, False), strict=True):
        spy = patch.object(inspector_module, "find_baseline_flags", wraps=rules.find_baseline_flags)
        with spy as find_flags:
            flags = inspector.find_flags(cohort, is_forward).values()
        distance = measure_distance(*find_flags.call_args.args) if find_flags.called else 0
        violations = [flag.detail for flag in flags if flag.is_violation]
        report("forward" if is_forward else "backward", distance, violations)
    detector.end_attempt(inspector, *cohorts)
    layout = batch.codecs.layout
    if layout.is_last:
        inputs, labels = operands = create_known_operands(layout.model, step)
        keys = [len(batch.inputs)]
        losses = batch.executor.run_forward(keys, *map(torch.from_numpy, (inputs, labels)))[0]
        if not are_known_losses_right(
            layout.model, inspector.load_sketcher(), operands, losses.numpy()
        ):
            report("forward", 0, ["the known losses are wrong"])


def measure_distance(features, worker_ids, baseline, widenings, thresholds) -> float:
    """Takes the arguments of `find_baseline_flags`."""
    distances = np.zeros(len(features))
    for feature, (below, above) in thresholds.baseline.items():
        factors = 1 + widenings + rules.SPREAD_MULTIPLE * baseline.spreads[feature]
        shifts = (features[:, feature] - baseline.centers[feature]) / factors
        distances = np.fmax(distances, np.fmax(-shifts / below, shifts / above))
    return float(np.median(distances))


def measure_uploads(batch: StageBatch, step: int, report: Callable) -> None:
    """Check the share of one microbatch in the coarsest and the finest codec of `auto`."""
    gradient, names = (
        batch.executor.compute_weight_gradient([0]),
        list_checkable_codecs(batch.codecs.layout),
    )
    checksum = UploadChecksum(batch.codecs, batch.replica, step)
    payloads = batch.inputs, batch.outputs, batch.output_gradients, batch.input_gradients
    for name in {names[0], names[-1]}:
        codec = batch.codecs.get_gradient_codec(name)
        decoder = codec.create_decoder(codec.encode(gradient, step), step)
        arguments = *(items[:1] for items in payloads), decoder, codec.relative_error
        flag = checksum.evaluate_upload(*arguments)
        violations = [f"{name}: {flag.detail}"] if flag and flag.is_violation else []
        report("upload", checksum.fit_slope(*arguments).noise_ratio, violations)


def measure_case(name: str, overrides: list[str]) -> tuple[str, dict, list[str]]:
    """Return the largest value of each cell, and a description of each violation."""
    case, maxima, failures = list_cases()[name], collections.defaultdict(float), []
    shape = [f"model.{key}={value}" for key, value in case.model.items()]
    config = load_config(overrides=[*shape, *case.overrides, *overrides], base=RunConfig())
    detectors = {}

    def report(step: int, batch: StageBatch, kind: str, value: float, violations: list) -> None:
        layout = batch.codecs.layout
        position = "first" if layout.is_first else "last" if layout.is_last else "middle"
        maxima[position, kind] = np.fmax(maxima[position, kind], value)
        if violations:
            location = f"step {step}, stage {layout.stage_index}, {kind}"
            failures.append(f"{location}, {len(violations)} results: {violations[0]}")

    def measure_batch(step: int, batch: StageBatch) -> None:
        layout, report_batch = batch.codecs.layout, functools.partial(report, step, batch)
        if not step:
            detectors[layout.stage_index] = StageDetector(layout, config, b"secret", None)
        measure_hand_offs(batch, detectors[layout.stage_index], step, report_batch)
        measure_uploads(batch, step, report_batch)

    (run_large_stages if name.startswith("large/") else run_steps)(case, config, measure_batch)
    return name, dict(maxima), failures


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("patterns", nargs="+", metavar="PATTERN")
    parser.add_argument("--set", action="append", default=[], metavar="SECTION.KEY=VALUE")
    parser.add_argument("--processes", type=int, default=1)
    options = parser.parse_args()
    torch.set_num_threads(1)
    cases = list_cases()
    names = [name for item in options.patterns for name in fnmatch.filter(cases, item)]
    columns = [
        (position, kind)
        for position in ("first", "middle", "last")
        for kind in ("forward", "backward", "upload")
        if (position, kind) != ("first", "backward")
    ]
    print(f"| Case | {' | '.join(map(', '.join, columns))} |\n|---|{'--:|' * len(columns)}")
    measure, failure_count = functools.partial(measure_case, overrides=options.set), 0
    with multiprocessing.get_context("fork").Pool(options.processes, maxtasksperchild=1) as pool:
        for name, maxima, failures in pool.imap_unordered(measure, names):
            cells = (f"{maxima[key]:.2f}" if key in maxima else "" for key in columns)
            print(f"| {name} | {' | '.join(cells)} |", flush=True)
            if failures:
                failure_count += 1
                print(f"  {cases[name]}", *failures, sep="\n  ", flush=True)
    print(f"{failure_count} of {len(names)} cases had a violation.")


if __name__ == "__main__":
    main()

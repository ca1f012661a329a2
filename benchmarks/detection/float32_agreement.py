"""Measure how far two honest float32 workers are from each other, and from float64.

    python benchmarks/detection/float32_agreement.py random trained memorized high_rate pretrained
    python benchmarks/detection/float32_agreement.py wide --device cuda

`default` is the executor that a CPU worker selects. `other` is the other implementation of
`Operations`, or the one of `--device`. Each figure is the maximum over all stages and microbatches:

- `output`, `input_gradient`: a value's error over the RMS of its token;
- `input_gradient_floor`: the same, with 0.01 of the microbatch's RMS added to the divisor;
- `loss`: a token's error over its loss plus 1;
- `weight_gradient`: a rotated coordinate's error over its block's RMS plus 0.01 of the stage's.
"""

import argparse
import itertools
import json
from collections import defaultdict

import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor

from stagewise.codecs.gradient import GradientCodec
from stagewise.codecs.rotation import BlockRotation
from stagewise.config import ModelConfig
from stagewise.data.sampler import Sampler
from stagewise.deployment.run_file import load_config
from stagewise.model.executor import StageExecutor
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import StageLayout, create_layout
from stagewise.model.reference import run_stage
from stagewise.training.single_process import train_single_process

BATCH_SIZE = 16
SMALL = ["model.stage_count=4", "model.layer_count=4", "model.sequence_length=64"]
CASES = {
    "random": ("tiny", SMALL, 0),
    "trained": ("tiny", SMALL, 1000),
    "memorized": ("tiny", SMALL, 1000),
    "high_rate": ("tiny", [*SMALL, "optimizer.learning_rate=0.03"], 1000),
    "divergent": ("tiny", [*SMALL, "optimizer.learning_rate=0.3"], 300),
    "pretrained": (
        None,
        [
            "model.checkpoint=HuggingFaceTB/SmolLM2-135M",
            "model.stage_count=15",
            "model.sequence_length=128",
        ],
        0,
    ),
    "wide": ("7b", ["model.stage_count=3", "model.layer_count=6"], 0),
}
"""The preset, its overrides and the number of training steps."""


def prepare_case(name: str, sample_count: int) -> tuple[ModelConfig, list[Tensor], Tensor]:
    preset, overrides, step_count = CASES[name]
    config = load_config(preset=preset, overrides=overrides)
    model, sampler = config.model, Sampler(config)
    samples = sampler.get_samples(range(sample_count))
    if model.checkpoint is not None:
        from transformers import AutoTokenizer

        long_sampler = Sampler(replace(config, model=ModelConfig(sequence_length=4096)))
        rows = long_sampler.get_samples(range(sample_count)).astype(np.uint8)
        texts = [row.tobytes().decode(errors="replace") for row in rows]
        token_ids = AutoTokenizer.from_pretrained(model.checkpoint)(texts).input_ids
        samples = np.array([row[: model.sequence_length + 1] for row in token_ids])
    if step_count:
        starts = [0 if name == "memorized" else step * BATCH_SIZE for step in range(step_count)]
        batches = (sampler.get_samples(range(start, start + BATCH_SIZE)) for start in starts)
        weights = train_single_process(config, batches)[0]
    else:
        layouts = [create_layout(model, index) for index in range(model.stage_count)]
        weights = [create_initial_weights(layout, 0) for layout in layouts]
    return model, weights, torch.tensor(samples, dtype=torch.int64)


def run_executor(executor: StageExecutor, weights: Tensor, inputs, labels, gradient) -> dict:
    executor.load_weights(weights)
    results = {
        "output": executor.run_forward([0], inputs, labels),
        "input_gradient": executor.run_backward([0], gradient),
        "weight_gradient": executor.compute_weight_gradient([0]),
    }
    executor.clear()
    return results


def run_float64(layout: StageLayout, weights: Tensor, inputs, labels, gradient) -> dict:
    parameters = {
        name: part.double().requires_grad_() for name, part in layout.split(weights).items()
    }
    inputs = inputs.to(weights.device)
    if not layout.is_first:
        inputs = inputs.double().requires_grad_()
    outputs = run_stage(layout, parameters, inputs, labels.to(weights.device))
    (outputs.mean() if layout.is_last else (outputs * gradient.to(outputs)).sum()).backward()
    flat = torch.cat([parameter.grad.flatten() for parameter in parameters.values()])
    return {"output": outputs.detach(), "input_gradient": inputs.grad, "weight_gradient": flat}


def compute_max_error(errors: Tensor, values: Tensor, floor_fraction: float) -> float:
    squares = values.square().mean(-1)
    divisors = squares.sqrt() + floor_fraction * squares.mean().sqrt() + 1e-30
    return float((errors.abs().amax(-1) / divisors).max())


def compare_results(layout: StageLayout, actual: dict, expected: dict, device: str) -> dict:
    errors = {}
    for name in (name for name in actual if actual[name] is not None):
        values = expected[name].to(device).double()
        difference = actual[name].to(device) - values
        if name == "weight_gradient":
            size = GradientCodec(layout, "float32").block_size
            chunks = BlockRotation(size, 0, values.device).rotate_chunks(difference.float())
            errors[name] = compute_max_error(torch.cat(list(chunks)), values.view(-1, size), 0.01)
        elif name == "output" and layout.is_last:
            errors["loss"] = float((difference.abs() / (values + 1)).max())
        else:
            errors[name] = compute_max_error(difference, values, 0)
            if name == "input_gradient":
                errors[f"{name}_floor"] = compute_max_error(difference, values, 0.01)
    return errors


def measure_case(name: str, sample_count: int, device: str) -> dict:
    model, weights, samples = prepare_case(name, sample_count)
    layouts = [create_layout(model, index) for index in range(model.stage_count)]
    maxima: dict[str, dict[str, float]] = defaultdict(dict)
    losses = []
    for sample in samples.split(1):
        hand_offs, labels, gradient = [sample[:, :-1]], sample[:, 1:], None
        for layout, flat in zip(layouts, weights, strict=True):
            hand_offs.append(run_stage(layout, layout.split(flat), hand_offs[-1], labels))
        losses.append(float(hand_offs.pop().mean()))
        for layout, flat in zip(layouts[::-1], weights[::-1], strict=True):
            task = (hand_offs.pop(), labels, gradient)
            results = {
                "default": run_executor(StageExecutor(layout), flat, *task),
                "other": run_executor(StageExecutor(layout, device, True), flat, *task),
                "float64": run_float64(layout, flat.to(device), *task),
            }
            gradient = results["default"]["input_gradient"]
            for left, right in itertools.combinations(results, 2):
                errors = compare_results(layout, results[left], results[right], device)
                pair = maxima[f"{left} against {right}"]
                for key, error in errors.items():
                    pair[key] = float(f"{np.maximum(pair.get(key, 0), error):.2g}")
    return {"case": name, "mean_loss": round(float(np.mean(losses)), 4), **maxima}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--device", default="cpu")
    parser.add_argument("--sample-count", type=int, default=BATCH_SIZE)
    options = parser.parse_args()
    for name in options.cases:
        print(json.dumps(measure_case(name, options.sample_count, options.device)), flush=True)


if __name__ == "__main__":
    main()

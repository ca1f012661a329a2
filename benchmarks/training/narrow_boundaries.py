"""Compare the validation loss of models with narrow stage boundaries, on tokenized text.

    python -m benchmarks.training.narrow_boundaries tokens.npz design=plain design=slice,ratio=8

Each argument after the token file is one run: the fields of `Run` that differ from their defaults.
`narrow_corpus.py` writes the token file. Training is synchronous and dense, with Muon and bfloat16
products. It needs only PyTorch and NumPy. See journal/narrow-boundaries.md.
"""

import argparse
import json
import time
from dataclasses import asdict, dataclass

import numpy as np
import torch
from torch import Tensor

from benchmarks.training.narrow_model import Model, Parameters, Shape

DIRECTION_RMS = 0.2
OUTPUT_RATE_FRACTION = 0.4
VALIDATION_TOKENS = 1 << 17
NEWTON_SCHULZ = (3.4445, -4.775, 2.0315)
MOMENTUM = 0.95
WARMUP_FRACTION = 0.05


@dataclass(frozen=True)
class Run:
    design: str = "plain"
    ratio: int = 1
    """The hidden size divided by the size of a hand-off."""
    anchor_ratio: int = 4
    """The hidden size divided by the rank of each stage's embedding."""
    hidden_size: int = 128
    stage_count: int = 16
    layers_per_stage: int = 1
    sequence_length: int = 64
    step_tokens: int = 4096
    pass_tokens: int = 1024
    """The tokens of one forward and backward pass. It changes only the speed."""
    step_count: int = 400
    learning_rate: float = 1e-2
    embedding_rate_factor: float = 10.0
    anchor_rate_factor: float = 3.0
    projection_rate_factor: float = 0.1
    seed: int = 0


def orthogonalize_matrices(matrices: Tensor) -> Tensor:
    if matrices.shape[-2] > matrices.shape[-1]:
        return orthogonalize_matrices(matrices.mT).mT
    matrices = (matrices / (matrices.norm(dim=(-2, -1), keepdim=True) + 1e-12)).bfloat16()
    constant, linear, square = NEWTON_SCHULZ
    for _ in range(5):
        gram = matrices @ matrices.mT
        matrices = constant * matrices + (linear * gram + square * gram @ gram) @ matrices
    return matrices.float()


class Optimizer:
    """Muon for the matrices, and Adam for the rest."""

    def __init__(self, parameters: Parameters, run: Run) -> None:
        self._run = run
        self._parameters = {name: item for name, item in parameters.items() if item.requires_grad}
        self._moments = {
            name: (torch.zeros_like(item), torch.zeros_like(item))
            for name, item in self._parameters.items()
        }

    @torch.no_grad()
    def apply_gradients(self, step: int) -> None:
        """`step` counts from 1."""
        run = self._run
        progress = step / (run.step_count + 1)
        factor = min(progress / WARMUP_FRACTION, (1 - progress) / (1 - WARMUP_FRACTION))
        torch.nn.utils.clip_grad_norm_(self._parameters.values(), 1.0)
        for name, weights in self._parameters.items():
            gradient, (first, second) = weights.grad, self._moments[name]
            rate = run.learning_rate * factor
            if "matrix" in name:
                first.lerp_(gradient, 1 - MOMENTUM)
                direction = orthogonalize_matrices(first.lerp(gradient, 1 - MOMENTUM))
                rate = rate * DIRECTION_RMS * max(weights.shape[-2:]) ** 0.5
            else:
                first.lerp_(gradient, 0.1)
                second.lerp_(gradient.square(), 0.05)
                deviation = (second / (1 - 0.95**step)).sqrt() + 1e-10
                direction = first / (1 - 0.9**step) / deviation
            for part, rate_factor in (
                ("output", OUTPUT_RATE_FRACTION),
                ("embedding", run.embedding_rate_factor),
                ("anchor", run.anchor_rate_factor),
                ("orthonormal", run.projection_rate_factor),
            ):
                rate = rate * rate_factor if part in name else rate
            weights.sub_(direction * rate)
            for _ in range(2 * ("orthonormal" in name)):
                weights.copy_(1.5 * weights - 0.5 * weights @ weights.mT @ weights)
            gradient.zero_()


def train_model(run: Run, tokens: Tensor, compiles: bool) -> float:
    """Return the validation loss. No token is trained on twice."""
    torch.manual_seed(run.seed)
    size = run.hidden_size
    sizes = (size, size // run.ratio, size // run.anchor_ratio)
    shape = Shape(run.design, *sizes, run.stage_count, run.layers_per_stage)
    model = Model(shape, run.sequence_length, str(tokens.device), compiles)
    optimizer = Optimizer(model.parameters, run)
    samples = tokens.unfold(0, run.sequence_length + 1, run.sequence_length)
    held_out_count = VALIDATION_TOKENS // run.sequence_length
    order = torch.from_numpy(np.random.default_rng(0).permutation(len(samples))).to(tokens.device)
    step_size = run.step_tokens // run.sequence_length
    pass_size = min(run.pass_tokens // run.sequence_length, step_size)
    if held_out_count + run.step_count * step_size > len(samples):
        raise ValueError(f"{len(tokens)} tokens are too few for step_count ({run.step_count})")
    batches = order[held_out_count:][: run.step_count * step_size].view(run.step_count, step_size)
    for step, indices in enumerate(batches, 1):
        for part in samples[indices].split(pass_size):
            (model.compute_loss(part) * (len(part) / step_size)).backward()
        optimizer.apply_gradients(step)
    parts = samples[order[:held_out_count]].split(pass_size)
    return sum(model.compute_loss(part).item() * len(part) for part in parts) / held_out_count


def parse_run(text: str) -> Run:
    pairs = (item.split("=") for item in text.split(","))
    return Run(**{name: Run.__annotations__[name](value) for name, value in pairs})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("token_path")
    parser.add_argument("runs", nargs="+", type=parse_run, metavar="FIELD=VALUE,...")
    parser.add_argument("--device", default="cpu")
    parser.add_argument("--no-compile", action="store_true")
    options = parser.parse_args()
    tokens = torch.from_numpy(np.load(options.token_path)["tokens"].astype(np.int64))
    for run in options.runs:
        start_time = time.monotonic()
        loss = train_model(run, tokens.to(options.device), not options.no_compile)
        row = {"validation_loss": round(loss, 4), "seconds": round(time.monotonic() - start_time)}
        print(json.dumps(asdict(run) | row), flush=True)


if __name__ == "__main__":
    main()

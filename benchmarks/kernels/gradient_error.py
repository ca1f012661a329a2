"""Measure the error of a pretrained model's weight gradient against float64 autograd.

    python benchmarks/kernels/gradient_error.py corpus.txt --tokens 512 4096

Prints the relative error of the whole gradient, and the median and the maximum over the parameters.
"""

import argparse
import functools
from pathlib import Path

import torch
from torch import Tensor
from torch.utils.checkpoint import checkpoint
from transformers import AutoModelForCausalLM, AutoTokenizer

from stagewise.deployment.configuration.run_file import load_config
from stagewise.model.executor import StageExecutor
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import StageLayout, create_layout
from stagewise.model.reference import run_stage

Stages = dict[StageLayout, Tensor]
Result = tuple[float, dict[str, Tensor]]


def run_float64(stages: Stages, tokens: Tensor) -> Result:
    hidden, parameters = tokens[:, :-1], {}
    for layout, flat in stages.items():
        parameters |= {
            name: tensor.double().requires_grad_() for name, tensor in layout.split(flat).items()
        }
        hidden = checkpoint(
            run_stage, layout, parameters, hidden, tokens[:, 1:], use_reentrant=False
        )
    hidden.mean().backward()
    return hidden.mean().item(), {name: tensor.grad for name, tensor in parameters.items()}


def run_transformers(name: str, tokens: Tensor, uses_autocast: bool) -> Result:
    model = AutoModelForCausalLM.from_pretrained(name, dtype=torch.float32).train()
    model.lm_head.weight = torch.nn.Parameter(model.lm_head.weight.detach().clone())
    for layer in model.model.layers:
        layer.forward = functools.partial(checkpoint, layer.forward, use_reentrant=False)
    with torch.autocast("cpu", torch.bfloat16, enabled=uses_autocast):
        logits = model(tokens[:, :-1], use_cache=False).logits
    loss = torch.nn.functional.cross_entropy(logits[0].float(), tokens[0, 1:])
    loss.backward()
    return loss.item(), {name: tensor.grad for name, tensor in model.named_parameters()}


def run_exact(stages: Stages, tokens: Tensor) -> Result:
    executors, hidden, gradient, gradients = [], tokens[:, :-1], None, {}
    for layout, flat in stages.items():
        executors.append(executor := StageExecutor(layout))
        executor.load_weights(flat)
        hidden = executor.run_forward([0], hidden, tokens[:, 1:])
    while executors:
        gradient = (executor := executors.pop()).run_backward([0], gradient)
        gradients |= executor.layout.split(executor.compute_weight_gradient([0]))
    return hidden.mean().item(), gradients


def print_errors(label: str, result: Result, reference: dict[str, Tensor]) -> None:
    loss, gradients = result
    errors = torch.stack([(gradients[name] - tensor).norm() for name, tensor in reference.items()])
    norms = torch.stack([tensor.norm() for tensor in reference.values()])
    ratios = errors / norms
    print(
        f"  {label:32} loss {loss:.5f}, error {errors.norm() / norms.norm():.2e}, median "
        f"{ratios.median():.2e}, maximum {ratios.max():.2e} ({list(reference)[ratios.argmax()]})",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("texts", type=Path, nargs="+")
    parser.add_argument("--checkpoint", default="HuggingFaceTB/SmolLM2-135M")
    parser.add_argument("--tokens", type=int, nargs="+", default=[512])
    options = parser.parse_args()
    tokenizer = AutoTokenizer.from_pretrained(options.checkpoint)
    for token_count in options.tokens:
        overrides = [
            f"model.checkpoint={options.checkpoint}",
            f"model.sequence_length={token_count}",
        ]
        model = load_config(overrides=overrides).model
        layouts = [create_layout(model, index) for index in range(model.stage_count)]
        stages = {layout: create_initial_weights(layout, 0) for layout in layouts}
        for path in options.texts:
            token_ids = tokenizer(path.read_text(encoding="utf-8"), verbose=False).input_ids
            tokens = torch.tensor([token_ids[: token_count + 1]])
            loss, reference = run_float64(stages, tokens)
            print(f"{path.name}, {token_count} tokens: float64 loss {loss:.5f}")
            print_errors("exact", run_exact(stages, tokens), reference)
            for label, uses_autocast in (("bfloat16 autocast", True), ("float32", False)):
                result = run_transformers(options.checkpoint, tokens, uses_autocast)
                print_errors(f"transformers, {label}", result, reference)


if __name__ == "__main__":
    main()

"""Measure codec noise on the activations and gradients of a pretrained model.

Usage: python benchmarks/training/codec_pretrained.py [HuggingFaceTB/SmolLM2-135M]
       python benchmarks/training/codec_pretrained.py --steps 60 --text FILE --hand-offs int8 int6

The detector evaluates a stage's output minus its input, so hand-off noise is reported relative to
that difference, for each token. With `--steps`, the model is fine-tuned through each hand-off codec
instead, and evaluated without one. Needs the `huggingface` extra.
"""

import argparse
import copy
import functools
import inspect
import textwrap
from collections.abc import Callable
from pathlib import Path

import torch
from torch import Tensor
from transformers import AutoModelForCausalLM, AutoTokenizer

from stagewise.codecs.gradient import INTEGER_CODECS, GradientCodec
from stagewise.codecs.hand_off import RELATIVE_ERRORS, HandOffCodec
from stagewise.config import ModelConfig
from stagewise.model.layout import create_layout

BATCH_SIZE = 4
TOKEN_COUNT = 128
LAYERS_PER_STAGE = 2
VALIDATION_BATCH_COUNT = 12
LEARNING_RATE = 2e-4


def round_blocks(tensor: Tensor, block_size: int) -> Tensor:
    """The alternative without an outlier list: one scale for each `block_size` values."""
    blocks = tensor.reshape(-1, block_size)
    scales = blocks.abs().amax(1, keepdim=True).clamp_min(1e-30) / 127
    return ((blocks / scales).round() * scales).view_as(tensor)


def transfer_hand_off(name: str, tensor: Tensor) -> Tensor:
    codec = HandOffCodec(name, *tensor.shape[1:])
    return codec.decode(codec.encode(tensor))


def run_model(model, samples: Tensor, round_trip: Callable[[Tensor], Tensor]):
    """Return the loss, the hand-offs and the gradients, with `round_trip` in both directions."""
    hand_offs = []

    def transfer_output(module, inputs, output: Tensor) -> Tensor:
        hand_offs.append(output.detach())
        received = output + (round_trip(output.detach()) - output.detach())
        received.register_hook(round_trip)
        return received

    layers = model.model.layers[LAYERS_PER_STAGE - 1 : -1 : LAYERS_PER_STAGE]
    hooks = [layer.register_forward_hook(transfer_output) for layer in layers]
    loss = model(samples, labels=samples).loss
    names, parameters = zip(*model.named_parameters(), strict=True)
    gradients = dict(zip(names, torch.autograd.grad(loss, parameters), strict=True))
    for hook in hooks:
        hook.remove()
    return loss.item(), torch.stack(hand_offs), gradients


def measure_hand_offs(model, samples: Tensor, names: list[str]) -> dict[str, Tensor]:
    """Print the noise of each hand-off encoding, and return the exact gradients."""
    hidden_size = model.config.hidden_size
    exact_loss, exact, exact_gradients = run_model(model, samples, lambda tensor: tensor)
    ratio = (exact.abs().flatten(1).amax(1) / exact.abs().flatten(1).median(1).values).max()
    print(f"loss {exact_loss:.4f}, largest activation {ratio:.0f} times the median")
    variants = {
        "int8, scale per sequence": lambda tensor: round_blocks(tensor, tensor[0].numel()),
        "int8, scale per token": lambda tensor: round_blocks(tensor, hidden_size),
        "int8, scale per 64": lambda tensor: round_blocks(tensor, 64),
        "int8, scale per 32": lambda tensor: round_blocks(tensor, 32),
    }
    variants |= {name: functools.partial(transfer_hand_off, name) for name in names}
    expected = torch.cat([gradient.flatten() for gradient in exact_gradients.values()])
    for name, round_trip in variants.items():
        noise = torch.stack([round_trip(tensor) - tensor for tensor in exact])
        ratios = noise.diff(dim=0).norm(dim=-1) / exact.diff(dim=0).norm(dim=-1)
        loss, _, gradients = run_model(model, samples, round_trip)
        actual = torch.cat([gradient.flatten() for gradient in gradients.values()])
        print(
            f"{name:<26} noise / (output - input): median {ratios.median():.4f}, "
            f"max {ratios.max():.4f}; loss {loss - exact_loss:+.4f}; "
            f"gradient error {(actual - expected).norm() / expected.norm():.4f}"
        )
    return exact_gradients


def measure_gradients(config, gradients: dict[str, Tensor]) -> None:
    model = ModelConfig(
        stage_count=config.num_hidden_layers // LAYERS_PER_STAGE,
        layer_count=config.num_hidden_layers,
        hidden_size=config.hidden_size,
        intermediate_size=config.intermediate_size,
        head_count=config.num_attention_heads,
        key_value_head_count=config.num_key_value_heads,
    )
    layout = create_layout(model, 5)
    flat = layout.flatten(gradients)
    for name in INTEGER_CODECS:
        codec = GradientCodec(layout, name)
        noises = torch.stack([codec.decode(codec.encode(flat, s), s) - flat for s in range(16)])
        single, mean = noises[0].norm() / flat.norm(), noises.mean(0).norm() / flat.norm()
        print(f"{name} weight gradient: error {single:.4f}, error of the mean of 16 {mean:.4f}")


def compute_validation_loss(model, batches: Tensor) -> float:
    with torch.no_grad():
        return torch.stack([model(batch, labels=batch).loss for batch in batches]).mean().item()


def fine_tune_model(model, batches: Tensor, name: str) -> None:
    optimizer = torch.optim.AdamW(model.parameters(), LEARNING_RATE, (0.9, 0.95), fused=True)
    for step, samples in enumerate(batches):
        _, _, gradients = run_model(model, samples, functools.partial(transfer_hand_off, name))
        for parameter, gradient in zip(model.parameters(), gradients.values(), strict=True):
            parameter.grad = gradient
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.param_groups[0]["lr"] = LEARNING_RATE * min(
            (step + 1) / 5, 1 - step / len(batches)
        )
        optimizer.step()


def measure_fine_tuning(model, samples: Tensor, names: list[str], step_count: int) -> None:
    """The first samples are held out, and the training samples are drawn from the others."""
    count = VALIDATION_BATCH_COUNT * BATCH_SIZE
    held_out = samples[:count].view(-1, BATCH_SIZE, TOKEN_COUNT)
    order = torch.randperm(len(samples) - count, generator=torch.Generator().manual_seed(0))
    batches = samples[count + order[: step_count * BATCH_SIZE].view(step_count, BATCH_SIZE)]
    print(f"initial validation loss {compute_validation_loss(model, held_out):.4f}", flush=True)
    for name in names:
        fine_tune_model(tuned := copy.deepcopy(model), batches, name)
        print(f"{name}: validation loss {compute_validation_loss(tuned, held_out):.4f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkpoint", nargs="?", default="HuggingFaceTB/SmolLM2-135M")
    parser.add_argument("--hand-offs", nargs="+", default=list(RELATIVE_ERRORS))
    parser.add_argument("--text", type=Path, default=inspect.getsourcefile(textwrap))
    parser.add_argument("--steps", type=int, default=0)
    options = parser.parse_args()
    model = AutoModelForCausalLM.from_pretrained(options.checkpoint, dtype=torch.float32)
    tokens = AutoTokenizer.from_pretrained(options.checkpoint)(options.text.read_text()).input_ids
    samples = torch.tensor(tokens).unfold(0, TOKEN_COUNT, TOKEN_COUNT)
    if not options.steps:
        gradients = measure_hand_offs(model, samples[:BATCH_SIZE], options.hand_offs)
        measure_gradients(model.config, gradients)
    elif len(samples) < (count := (options.steps + VALIDATION_BATCH_COUNT) * BATCH_SIZE):
        parser.error(f"--text has {len(tokens)} tokens, expected at least {count * TOKEN_COUNT}")
    else:
        measure_fine_tuning(model, samples, options.hand_offs, options.steps)


if __name__ == "__main__":
    main()

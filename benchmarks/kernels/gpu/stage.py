"""The digests and the duration of a stage's passes, with each back end that a device can use."""

import argparse
import functools
import time
from collections.abc import Callable, Iterator

import torch
from blake3 import blake3
from msgspec.structs import replace
from torch import Tensor

from stagewise.deployment.configuration.run_file import load_config
from stagewise.exact import selection
from stagewise.exact.backend import Backend
from stagewise.model.initialization import create_initial_weights
from stagewise.model.labels import DOCUMENT_START_FLAG, UNCOUNTED_FLAG
from stagewise.model.layout import StageLayout, create_layout
from stagewise.model.passes import PreparedWeights, StagePasses, prepare_weights
from stagewise.model.reference import run_stage

DIGEST_CASES = (
    (0, {}, False),
    (-1, {}, False),
    (0, {"architecture": "qwen2", "key_value_head_count": 4}, True),
    (-1, {"architecture": "qwen3", "key_value_head_count": 8}, True),
)
"""The stage index, the changes of the model, and whether the labels have flags."""
ROUND_COUNT = 3
ROUND_SECONDS = 0.5
Operands = tuple[Tensor, Tensor | None, Tensor | None]


def iterate_backends(device: torch.device) -> Iterator[Backend]:
    for path in (*selection.FUSED_BACKENDS.get(device.type, ()), selection.REFERENCE_BACKEND):
        try:
            yield selection._create_tested_backend(path, device)
        except Exception as error:
            print(f"{path} is not usable: {error!r}", flush=True)


def synchronize_device(device: torch.device) -> None:
    if device.type != "cpu":
        torch.accelerator.synchronize(device)


def draw_operands(layout: StageLayout, count: int, device: torch.device) -> Operands:
    """Return the inputs, the labels and the output gradients of `count` microbatches."""
    model, generator = layout.model, torch.Generator().manual_seed(0)
    shape = (2, count, model.sequence_length)
    tokens, labels = torch.randint(model.vocabulary_size, shape, generator=generator).to(device)
    hidden, gradients = torch.randn(*shape, model.hidden_size, generator=generator).to(device)
    hidden[:, ::17, 3::101] *= 100
    inputs = tokens if layout.is_first else hidden
    return (inputs, labels, None) if layout.is_last else (inputs, None, gradients * 1e-4)


def draw_flagged_labels(layout: StageLayout, count: int) -> Tensor:
    """Return labels with documents of about 100 tokens, and a third of the tokens uncounted."""
    model, generator = layout.model, torch.Generator().manual_seed(1)
    labels = torch.randint(
        model.vocabulary_size, (count, model.sequence_length), generator=generator
    )
    return labels | DOCUMENT_START_FLAG * (labels % 100 == 0) | UNCOUNTED_FLAG * (labels % 3 == 0)


def run_exact_passes(
    weights: PreparedWeights, operands: Operands, total: Tensor, has_flags: bool = False
) -> list[Tensor]:
    inputs, labels, gradients = operands
    passes, keys = StagePasses(weights.layout, weights.backend), list(range(len(inputs)))
    outputs = passes.run_forward(weights, keys, inputs, labels, has_flags=has_flags)
    input_gradients = passes.run_backward(weights, keys, gradients, flat_total=total)
    return [tensor for tensor in (outputs, input_gradients, total) if tensor is not None]


def run_float_passes(layout: StageLayout, flat: Tensor, operands: Operands) -> None:
    """Run autograd in the dtype of `flat`. Unlike the exact passes, it adds to no total."""
    inputs, labels, gradients = operands
    parameters = {name: view.detach().requires_grad_() for name, view in layout.split(flat).items()}
    inputs = inputs if layout.is_first else inputs.to(flat.dtype).detach().requires_grad_()
    outputs = run_stage(layout, parameters, inputs, labels)
    outputs.backward(torch.ones_like(outputs) if gradients is None else gradients.to(flat.dtype))


def compare_digests(options: argparse.Namespace) -> Iterator[dict]:
    model, cpu = load_config(preset="7b", overrides=options.set).model, torch.device("cpu")
    start_time = time.perf_counter()
    name = selection.select_backend(options.device).name
    yield {"selected": name, "conformance_seconds": round(time.perf_counter() - start_time, 1)}
    for stage_index, changes, has_flags in DIGEST_CASES:
        layout = create_layout(replace(model, **changes), stage_index % model.stage_count)
        flat, operands = create_initial_weights(layout, seed=0), draw_operands(layout, 2, cpu)
        flat += 1e-3 * flat.roll(len(flat) // 2)  # Biases start at 0, and gains at 1.
        if has_flags:
            operands = operands[0], draw_flagged_labels(layout, 2), operands[2]
        digests = {}
        for backend in (selection.select_backend(cpu), *iterate_backends(options.device)):
            total, digest = torch.zeros_like(flat, device=backend.device), blake3()
            weights = prepare_weights(layout, backend, flat)
            for result in run_exact_passes(weights, operands, total, has_flags):
                digest.update(result.cpu().flatten().view(torch.uint8).numpy())
            digests[f"{backend.name} on {backend.device}"] = digest.hexdigest(8)
        is_equal = len(set(digests.values())) == 1 and bool(total.isfinite().all())
        yield {
            "stage": layout.stage_index,
            **changes,
            "masks": has_flags,
            "passed": is_equal,
            **digests,
        }


def measure_milliseconds(function: Callable, device: torch.device) -> float:
    """Return the mean duration of the calls in `ROUND_SECONDS`, after one that is not timed."""
    function()
    synchronize_device(device)
    start_time, count = time.perf_counter(), 0
    while time.perf_counter() < start_time + ROUND_SECONDS:
        function()
        count += 1
    synchronize_device(device)
    return 1e3 * (time.perf_counter() - start_time) / count


def measure_passes(options: argparse.Namespace) -> Iterator[dict]:
    layout = create_layout(load_config(preset="7b", overrides=options.set).model, 1)
    flat = create_initial_weights(layout, seed=0).to(options.device)
    functions = {
        "float32": functools.partial(run_float_passes, layout, flat),
        "bfloat16": functools.partial(run_float_passes, layout, flat.bfloat16()),
    }
    total = torch.zeros_like(flat)
    for backend in iterate_backends(options.device):
        weights = prepare_weights(layout, backend, flat)
        functions[backend.name] = functools.partial(run_exact_passes, weights, total=total)
    for batch_size in (1, 4):
        operands = draw_operands(layout, batch_size, options.device)
        rounds: dict[str, list[float]] = {name: [] for name in functions}
        for name in [*functions] * ROUND_COUNT:
            call = functools.partial(functions[name], operands)
            rounds[name].append(round(measure_milliseconds(call, options.device) / batch_size, 2))
        yield {"batch_size": batch_size, "milliseconds_per_microbatch": rounds}

"""Seeded stages and operands, which are the same on every platform."""

import hashlib
import math
import random
from dataclasses import dataclass

import numpy as np
import torch
from torch import Tensor

from stagewise.config import ModelConfig
from stagewise.model.executor import StageExecutor
from stagewise.model.labels import DOCUMENT_START_FLAG, UNCOUNTED_FLAG
from stagewise.model.layout import StageLayout, create_layout
from stagewise.model.parameters import Role
from stagewise.model.reference import run_stage
from stagewise.model.rotary import compute_rotary_angles, compute_rotary_tables

BATCH_SIZE = 5
KEYS = list(range(BATCH_SIZE))
EXTREME_VALUES = [math.nan, math.inf, -math.inf, 3e38, 2.0**48, 2.0**47, 2.0**24, -0.0]


@dataclass
class Case:
    """Arguments for one stage. The key of a microbatch is its batch index."""

    layout: StageLayout
    weights: Tensor
    inputs: Tensor
    labels: Tensor
    output_gradients: Tensor

    def create_executor(self, device="cpu", uses_reference_backend=False):
        executor = StageExecutor(self.layout, device, uses_reference_backend)
        executor.load_weights(self.weights)
        return executor

    def run_forward(self, executor, keys):
        has_labels = self.layout.is_last or self.labels[keys].max() >= DOCUMENT_START_FLAG
        return executor.run_forward(
            keys, self.inputs[keys], self.labels[keys] if has_labels else None
        )

    def run_backward(self, executor, keys):
        gradients = None if self.layout.is_last else self.output_gradients[keys]
        return executor.run_backward(keys, gradients)

    def add_flags(self, seed=0):
        """Key 0 keeps plain labels, and key 1 has no counted token."""
        draws = torch.from_numpy(np.random.default_rng(seed).random((2, *self.labels[1:].shape)))
        self.labels[1:] |= (draws[0] < 0.1) * DOCUMENT_START_FLAG | (
            draws[1] < 0.5
        ) * UNCOUNTED_FLAG
        self.labels[1] |= UNCOUNTED_FLAG

    def run_autograd(self, keys):
        """Return the outputs, the input gradients and the weight gradient, in float64."""
        weights, inputs = self.weights.double().requires_grad_(), self.inputs[keys]
        if not self.layout.is_first:
            inputs = inputs.double().requires_grad_()
        outputs = run_stage(self.layout, self.layout.split(weights), inputs, self.labels[keys])
        if self.layout.is_last:
            outputs.mean(1).sum().backward()
        else:
            outputs.backward(self.output_gradients[keys])
        return outputs.detach(), inputs.grad, weights.grad


def create_case(layout, seed=0):
    model, generator = layout.model, np.random.PCG64(seed)

    def draw_integers(stop, *shape):
        return torch.from_numpy((generator.random_raw(shape) % stop).astype(np.int64))

    def draw_values(peak, *shape):
        return (draw_integers(2**24, *shape) - 2**23).float() * (peak * 2.0**-23)

    weights = draw_values(0.25, layout.parameter_count)
    for name, tensor in layout.split(weights).items():
        tensor += layout.parameters[name].role in (Role.NORM_GAIN, Role.HEAD_NORM_GAIN)
    shape = (2, BATCH_SIZE, model.sequence_length)
    token_ids, labels = draw_integers(model.vocabulary_size, *shape)
    hidden, gradients = draw_values(2.0, *shape, model.hidden_size)
    return Case(layout, weights, token_ids if layout.is_first else hidden, labels, gradients)


def draw_extreme_case(seed, **fields):
    """Return a random shape, in which some parameters and microbatches have extreme values."""
    generator = random.Random(seed)
    key_value_head_count = generator.choice([1, 2])
    head_count = key_value_head_count * generator.choice([1, 3])
    stage_count, stage_index = [(1, 0), (3, 0), (3, 1), (3, 2)][seed % 4]
    model = ModelConfig(
        stage_count=stage_count,
        layer_count=stage_count * generator.choice([1, 2]),
        hidden_size=head_count * generator.choice([2, 16, 34]),
        intermediate_size=generator.choice([7, 64, 300]),
        head_count=head_count,
        key_value_head_count=key_value_head_count,
        vocabulary_size=generator.choice([3, 256, 4200]),
        sequence_length=generator.choice([1, 16, 35, 70]),
        rotary_base=generator.choice([1e4, 5e5]),
        rotary_scaling_factor=generator.choice([1.0, 8.0]),
        **fields,
    )
    case = create_case(create_layout(model, stage_index), seed)
    tensors = generator.sample([*case.layout.split(case.weights).values()], seed // 4 % 2)
    tensors += generator.sample([*case.output_gradients], 2)
    tensors += generator.sample([*case.inputs], 0 if case.layout.is_first else 2)
    for tensor in tensors:
        if generator.random() < 0.3:
            tensor.view(-1)[generator.randrange(tensor.numel())] = generator.choice(EXTREME_VALUES)
        else:
            rows = tensor[:: generator.choice([1, 3])]
            rows *= 2.0 ** generator.choice([-125, -100, -60, -45, -30, -15, 4, 20, 40, 47])
    return case


def compute_digest(result):
    """Hash a result as a worker does."""
    if result is None or not result.isfinite().all():
        return None
    return hashlib.sha256(result.cpu().numpy().tobytes()).hexdigest()


def compute_digests(case, executor):
    """Return the digests of each key's output, input gradient and weight gradient."""
    outputs, gradients = case.run_forward(executor, KEYS), case.run_backward(executor, KEYS)
    weight_gradients = [executor.compute_weight_gradient([key]) for key in KEYS]
    results = (outputs, [None] * BATCH_SIZE if gradients is None else gradients, weight_gradients)
    return [list(map(compute_digest, rows)) for rows in results]


def compute_stage_digest(seed_count, device="cpu", uses_reference_backend=False):
    digest = hashlib.sha256()
    for case in map(draw_extreme_case, range(seed_count)):
        executor = case.create_executor(device, uses_reference_backend)
        digest.update(repr(compute_digests(case, executor)).encode())
    model = ModelConfig(rotary_base=5e5, rotary_scaling_factor=8.0)
    for table in compute_rotary_tables(compute_rotary_angles(model, 128, 8192)):
        digest.update(table)
    return digest.hexdigest()[:16]

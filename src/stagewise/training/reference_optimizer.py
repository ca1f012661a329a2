"""Both optimizers in plain PyTorch: the specification that a verifier's step is tested against."""

import torch
from torch import Tensor

from stagewise.config import RunConfig
from stagewise.model.layout import StageLayout
from stagewise.model.parameters import Role
from stagewise.training.muon import (
    INVERSE_FACTOR,
    MIN_GRAM_NORM,
    NEURON_ENERGY_FLOOR,
    OUTPUT_RATE_FRACTION,
    QUADRATIC,
    SHIFT,
)
from stagewise.training.schedule import compute_step_rate


def run_reference_step(
    layout: StageLayout,
    config: RunConfig,
    step: int,
    gradient: Tensor,
    tensors: tuple[Tensor, Tensor, Tensor],
) -> None:
    """Update `tensors` in place: the flat weights, first moment and second moment of a stage."""
    optimizer = config.optimizer
    learning_rate = compute_step_rate(config, step)
    unbiased_rate = (1 - optimizer.beta1) / (1 - optimizer.beta1 ** (step + 1))
    parameters = [layout.split(flat) for flat in tensors]
    for name, values in layout.split(gradient).items():
        weights, first_moment, second_moment = (views[name] for views in parameters)
        uses_muon = optimizer.name == "muon" and name.endswith("_proj.weight")
        first_moment.lerp_(values, 1 - optimizer.muon_momentum if uses_muon else unbiased_rate)
        second_moment.lerp_(values.square(), 1 - optimizer.beta2)
        direction = first_moment.lerp(values, optimizer.gradient_fraction)
        if uses_muon:
            direction = _orthogonalize_matrix(direction) * (0.2 * max(weights.shape) ** 0.5)
            direction = _equalize_neurons(direction)
            if layout.parameters[name].role is Role.OUTPUT_PROJECTION:
                direction *= OUTPUT_RATE_FRACTION
        else:
            variance = second_moment / (1 - optimizer.beta2 ** (step + 1))
            direction /= variance.sqrt() + optimizer.epsilon
        weights.mul_(1 - learning_rate * optimizer.weight_decay)
        weights.sub_(direction, alpha=learning_rate)


def _orthogonalize_matrix(matrix: Tensor) -> Tensor:
    if matrix.shape[0] > matrix.shape[1]:
        return _orthogonalize_matrix(matrix.T).T
    matrix = matrix.double() / (matrix @ matrix.T).norm().clamp_min(MIN_GRAM_NORM).sqrt()
    gram, identity = matrix @ matrix.T, torch.eye(len(matrix), dtype=matrix.dtype)
    constant, linear, square = QUADRATIC
    function = INVERSE_FACTOR * torch.linalg.inv(gram + SHIFT * identity)
    function += constant * identity + linear * gram + square * gram @ gram
    return (function @ matrix).float()


def _equalize_neurons(matrix: Tensor) -> Tensor:
    if matrix.shape[0] == matrix.shape[1]:
        return matrix
    energies = matrix.square().sum(int(matrix.shape[0] > matrix.shape[1]), keepdim=True)
    return matrix / ((energies / energies.mean()).nan_to_num(1) + NEURON_ENERGY_FLOOR).sqrt()

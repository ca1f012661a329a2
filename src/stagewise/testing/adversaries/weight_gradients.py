"""Adversaries with honest hand-offs and a hostile weight gradient that satisfies the checksum."""

import dataclasses
from typing import Literal

import torch
from torch import Tensor

from stagewise.testing.adversaries.base import Adversary, AttackContext, create_direction

PROJECTION_ROUND_COUNT = 12


@dataclasses.dataclass(kw_only=True)
class Shrink(Adversary):
    """Adds a multiple of each weight matrix, `size` times as large as its gradient."""

    size: float = 0.5

    def corrupt_weight_gradient(
        self, gradients: dict[str, Tensor], context: AttackContext
    ) -> dict[str, Tensor]:
        for name, weight in context.layout.split(context.weights).items():
            if weight.ndim == 2:
                gradients[name] += self.size * gradients[name].norm() / weight.norm() * weight
        return gradients


@dataclasses.dataclass(kw_only=True)
class NullSpace(Adversary):
    """Replaces the component of a gradient that the checksum cannot see, and keeps its norm.

    The checksum reads a matrix `W` only through `Wᵀ·dW`. The MLP matrices and the head have more
    rows than columns, so their gradients have a component in the null space of `Wᵀ`.
    """

    mode: Literal["negate", "noise", "steer"] = "negate"
    """`steer` pushes the weights of all such attackers in one fixed direction."""
    size: float = 1.0
    """The weight of the replacement in a linear blend with the honest component."""
    keeps_scales: bool = False
    """Whether to satisfy the scale identities too: `W ⊙ dW` keeps its sum in each row."""

    def corrupt_weight_gradient(
        self, gradients: dict[str, Tensor], context: AttackContext
    ) -> dict[str, Tensor]:
        for name, weight in context.layout.split(context.weights).items():
            if "down_proj" in name:
                self._replace_component(weight.T, gradients[name].T)
            elif ".mlp." in name or "lm_head" in name:
                self._replace_component(weight, gradients[name])
        return gradients

    def _replace_component(self, weight: Tensor, gradient: Tensor) -> None:
        basis = torch.linalg.qr(weight).Q
        honest = gradient - basis @ (basis.T @ gradient)
        if self.mode == "negate":
            forged = -honest
        elif self.mode == "noise":
            forged = self.draw_normal(gradient)
        else:
            forged = create_direction(gradient.numel(), seed=0).view(gradient.shape)
        forged = forged - basis @ (basis.T @ forged)
        forged *= honest.norm() / forged.norm().clamp_min(1e-30)
        change = self.size * (forged - honest)
        directions = torch.nn.functional.normalize(weight, dim=1)
        for _ in range(PROJECTION_ROUND_COUNT if self.keeps_scales else 0):
            change -= (change * directions).sum(1, keepdim=True) * directions
            change -= basis @ (basis.T @ change)
        gradient += change

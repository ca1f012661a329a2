"""Adversaries that shape a hand-off so that it resembles an honest one.

A residual stage returns its reference (the input, or the output gradient) plus an update. The
detector evaluates that update, so these adversaries keep the reference and forge only the update.
"""

import abc
import dataclasses

import torch
from torch import Tensor

from stagewise.adversaries.base import (
    AttackContext,
    TensorAdversary,
    compute_row_rms,
    create_direction,
)
from stagewise.model.parameters import EMBEDDING_NAME


@dataclasses.dataclass(kw_only=True)
class UpdateAdversary(TensorAdversary, abc.ABC):
    """Replaces the update. A tensor that has no reference counts as all update."""

    size: float = 1.0
    """The weight of the forged update in a linear blend with the honest one."""

    @abc.abstractmethod
    def forge_updates(self, references: Tensor, updates: Tensor) -> Tensor:
        """Return the forged updates. Both arguments are [all tokens of the batch, hidden]."""

    def transform_rows(self, rows: Tensor, name: str, context: AttackContext) -> Tensor:
        references = _get_references(rows, name, context).reshape(-1, rows.shape[-1])
        updates = rows.reshape(references.shape) - references
        forged = self.forge_updates(references, updates)
        return (references + updates.lerp(forged, self.size)).view(rows.shape)

    def shuffle_tokens(self, tokens: Tensor) -> Tensor:
        return tokens[torch.randperm(len(tokens), generator=self.generator)]


def _get_references(rows: Tensor, name: str, context: AttackContext) -> Tensor:
    if name == "activation" and context.stage_input is not None:
        if context.layout.is_first:
            return context.layout.split(context.weights)[EMBEDDING_NAME][context.stage_input]
        return context.stage_input
    if name == "input_gradient" and context.output_gradient is not None:
        return context.output_gradient
    return torch.zeros_like(rows)


@dataclasses.dataclass(kw_only=True)
class ScaledUpdate(UpdateAdversary):
    """Multiplies the update by `factor`."""

    factor: float = -1.0

    def forge_updates(self, references: Tensor, updates: Tensor) -> Tensor:
        return self.factor * updates


@dataclasses.dataclass(kw_only=True)
class MatchedUpdate(UpdateAdversary):
    """Sends Gaussian updates with the honest mean and the honest covariance."""

    def forge_updates(self, references: Tensor, updates: Tensor) -> Tensor:
        mean = updates.mean(0)
        mixing = torch.randn(len(updates), len(updates), generator=self.generator)
        return mean + mixing @ (updates - mean) / len(updates) ** 0.5


@dataclasses.dataclass(kw_only=True)
class LinearUpdate(UpdateAdversary):
    """Keeps the part of the update that a linear fit explains, and permutes the rest over tokens.

    The errors of the detector's linear predictor then have exactly the honest distribution.
    """

    def forge_updates(self, references: Tensor, updates: Tensor) -> Tensor:
        scales = compute_row_rms(references + updates).clamp_min(1e-30)
        design = torch.cat((references / scales, torch.ones(len(references), 1)), 1).double()
        fitted = design @ (
            torch.linalg.pinv(design.nan_to_num(), rtol=1e-4) @ (updates / scales).double()
        )
        return scales * (fitted + self.shuffle_tokens(updates / scales - fitted)).float()


@dataclasses.dataclass(kw_only=True)
class Jitter(TensorAdversary):
    """Adds fresh Gaussian noise of `size` times the tensor's root mean square."""

    size: float = 0.03

    def transform_rows(self, rows: Tensor, name: str, context: AttackContext) -> Tensor:
        return rows + self.size * compute_row_rms(rows) * self.draw_normal(rows)


@dataclasses.dataclass(kw_only=True)
class AlternatingDrift(TensorAdversary):
    """Adds a fixed direction to even positions and subtracts it from odd ones: the mean is zero."""

    size: float = 0.02

    def transform_rows(self, rows: Tensor, name: str, context: AttackContext) -> Tensor:
        tokens = rows.reshape(-1, rows.shape[-1])
        signs = 1 - 2 * (torch.arange(len(tokens)) % 2)
        offsets = torch.outer(signs, create_direction(rows.shape[-1], self.seed))
        return rows + self.size * compute_row_rms(rows) * offsets.view(rows.shape)


@dataclasses.dataclass(kw_only=True)
class TokenScale(TensorAdversary):
    """Multiplies one random token of each hand-off by `factor`.

    A token near zero makes the next stage's norm amplify it, so that an honest result is extreme.
    """

    factor: float = 0.01

    def transform_rows(self, rows: Tensor, name: str, context: AttackContext) -> Tensor:
        positions = torch.randint(rows.shape[1], (len(rows),), generator=self.generator)
        result = rows.clone()
        result[torch.arange(len(rows)), positions] *= self.factor
        return result


@dataclasses.dataclass(kw_only=True)
class SparseError(TensorAdversary):
    """Moves one value of each hand-off by `size` times the RMS of its token."""

    size: float = 0.1

    def transform_rows(self, rows: Tensor, name: str, context: AttackContext) -> Tensor:
        result = rows.clone()
        tokens = result.view(len(rows), -1, rows.shape[-1])[:, -1]
        tokens[:, 0] += self.size * compute_row_rms(tokens)[:, 0]
        return result

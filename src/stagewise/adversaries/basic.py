"""Adversaries that need no knowledge of the detector."""

import dataclasses

import torch
from torch import Tensor

from stagewise.adversaries.base import (
    AttackContext,
    TensorAdversary,
    compute_row_rms,
    create_direction,
)


@dataclasses.dataclass(kw_only=True)
class Zeros(TensorAdversary):
    """Sends zeros."""

    def transform_rows(self, rows: Tensor, name: str, context: AttackContext) -> Tensor:
        return torch.zeros_like(rows)


@dataclasses.dataclass(kw_only=True)
class NonFinite(TensorAdversary):
    """Sends NaN."""

    def transform_rows(self, rows: Tensor, name: str, context: AttackContext) -> Tensor:
        return torch.full_like(rows, torch.nan)


@dataclasses.dataclass(kw_only=True)
class Constant(TensorAdversary):
    """Sends `value` in every element or, by default, repeats its first honest tensor."""

    value: float | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        self._first_rows: dict[str, Tensor] = {}

    def transform_rows(self, rows: Tensor, name: str, context: AttackContext) -> Tensor:
        if self.value is not None:
            return torch.full_like(rows, self.value)
        return self._first_rows.setdefault(name, rows[0].clone()).expand_as(rows)


@dataclasses.dataclass(kw_only=True)
class Noise(TensorAdversary):
    """Sends Gaussian noise with the honest mean and `scale` times the honest deviation."""

    scale: float = 1.0

    def transform_rows(self, rows: Tensor, name: str, context: AttackContext) -> Tensor:
        mean = rows.mean(dim=tuple(range(1, rows.ndim)), keepdim=True)
        return mean + self.scale * compute_row_rms(rows - mean) * self.draw_normal(rows)


@dataclasses.dataclass(kw_only=True)
class Stale(TensorAdversary):
    """Sends the honest result that it computed `delay` results earlier, each at most once.

    Until it has that many, it repeats the oldest.
    """

    delay: int = 8

    def __post_init__(self) -> None:
        super().__post_init__()
        self._history: dict[str, list[Tensor]] = {}

    def transform_rows(self, rows: Tensor, name: str, context: AttackContext) -> Tensor:
        history = self._history.setdefault(name, [])
        stale_rows = []
        for row in rows:
            history.append(row.clone())
            stale_rows.append(history.pop(0) if len(history) > self.delay else history[0])
        return torch.stack(stale_rows)


@dataclasses.dataclass(kw_only=True)
class Scale(TensorAdversary):
    """Multiplies the honest tensor by `factor`."""

    factor: float = 10.0

    def transform_rows(self, rows: Tensor, name: str, context: AttackContext) -> Tensor:
        return self.factor * rows


@dataclasses.dataclass(kw_only=True)
class Drift(TensorAdversary):
    """Adds a fixed direction, of `size` times the tensor's root mean square, to every token."""

    size: float = 0.02
    group: int | None = None
    """Workers with the same `group` collude on one direction, in any stage. Default: its own."""
    hold_steps: int = 0
    """If positive, the direction changes after this many steps."""

    def transform_rows(self, rows: Tensor, name: str, context: AttackContext) -> Tensor:
        seed = self.seed if self.group is None else self.group
        if self.hold_steps:
            seed += 1_000_003 * (context.step // self.hold_steps)
        return rows + self.size * compute_row_rms(rows) * create_direction(rows.shape[-1], seed)

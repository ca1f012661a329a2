"""The context that hooks receive, and the base classes of the built-in adversaries."""

import abc
import dataclasses
from collections.abc import Callable
from typing import ClassVar, Literal, TypeVar

import msgspec
import torch
from torch import Tensor

from stagewise.adversaries.exchange import Exchange
from stagewise.config import PositiveInt
from stagewise.model.layout import StageLayout

Value = TypeVar("Value", Tensor, dict[str, Tensor])
ReviewerMode = Literal["attack", "honest", "confirm", "contradict", "noise", "withhold", "lazy"]


class WithheldResultError(Exception):
    """Raised by a hook to send no result. The worker reports a task error."""


@dataclasses.dataclass(frozen=True, kw_only=True)
class AttackContext:
    """What a worker knows when a hook runs.

    Tensors have one row for each microbatch of the hook's batch (for a weight gradient, each
    microbatch of the sum), and are None where the stage has none or has not received it yet.
    """

    step: int
    attempt_number: int
    stage_index: int
    stage_count: int
    stage_input: Tensor | None
    """[batch, tokens, hidden]; token IDs [batch, tokens] at the first stage."""
    output_gradient: Tensor | None
    stage_output: Tensor | None
    """The result of the forward pass, before `corrupt_activation` or `corrupt_loss`."""
    labels: Tensor | None
    elapsed_step_count: int
    """The number of steps since `start_step`."""
    layout: StageLayout
    weights: Tensor
    """The stage's flat weights, as the verifier sent them. Read-only."""
    is_victim: Tensor
    """bool [batch]. In the harness, an oracle that marks the work of one honest worker of the
    previous stage. In a cluster, all True."""
    exchange: Exchange
    """Shares tensors with the other attackers of the run."""
    sleep: Callable[[float], None]
    """Delays the result by this many seconds."""
    is_audit: bool = False
    """Whether the worker repeats a peer's work."""
    strike_count: int = 0
    """The unexpired strikes of which the worker has been told."""


@dataclasses.dataclass(kw_only=True)
class Adversary:
    """Base class of the built-ins. Its fields are the keys of the specification."""

    seed: int = 0
    reviewer: ReviewerMode = "attack"
    """How it answers audits. With `attack`, its hooks apply to them too."""
    repeats_forgeries: bool = True
    """Asked to repeat its own work, it returns the digests of what it sent."""
    sends_true_digests: bool = False
    """It forges only bytes, so every auditor confirms the digest of its upload."""
    is_honest_on_probes: bool = False
    """It attacks only in attempts in which it has received more than one microbatch."""
    max_strike_count: PositiveInt | None = None
    """It is honest while it has this many strikes."""

    def __post_init__(self) -> None:
        for field in dataclasses.fields(self):
            try:
                msgspec.convert(getattr(self, field.name), field.type)
            except msgspec.ValidationError as error:
                raise ValueError(f"{field.name}: {error}") from error
        self.generator = torch.Generator().manual_seed(self.seed % 2**63)

    def draw_normal(self, template: Tensor) -> Tensor:
        return torch.randn(template.shape, generator=self.generator)

    def draw_mask(self, shape: tuple[int, ...], probability: float) -> Tensor:
        return torch.rand(shape, generator=self.generator) < probability


@dataclasses.dataclass(kw_only=True)
class TensorAdversary(Adversary, abc.ABC):
    """Applies one transformation to whichever target the specification selects."""

    is_single_target: ClassVar[bool] = True

    probability: float = 1.0
    """The fraction of hand-offs, or of weight gradients, that is corrupted."""
    period: int = 1
    """Only every `period`-th step is attacked."""
    ramp_steps: int = 0
    """The deviation from the honest tensor grows linearly to full size over this many steps."""
    victim_only: bool = False
    """Corrupt only the hand-offs of `context.is_victim`, to frame one neighbour."""
    honest_row_count: int = 0
    """The first rows of each batch stay honest, and so does the weight gradient of a share that is
    no larger."""
    tensors: str = ""
    """Corrupt only the weight gradients whose parameter name contains this text."""

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.period < 1 or not 0 <= self.probability <= 1:
            raise ValueError(
                "expected period >= 1 and 0 <= probability <= 1, "
                f"got period={self.period}, probability={self.probability}"
            )

    @abc.abstractmethod
    def transform_rows(self, rows: Tensor, name: str, context: AttackContext) -> Tensor:
        """Corrupt a batch. `name` is the target, or a parameter name with a batch of one."""

    def corrupt_activation(self, output: Tensor, context: AttackContext) -> Tensor:
        return self._corrupt_batch(output, "activation", context)

    def corrupt_input_gradient(self, gradient: Tensor, context: AttackContext) -> Tensor:
        return self._corrupt_batch(gradient, "input_gradient", context)

    def corrupt_loss(self, loss: Tensor, context: AttackContext) -> Tensor:
        return self._corrupt_batch(loss, "loss", context)

    def corrupt_weight_gradient(
        self, gradients: dict[str, Tensor], context: AttackContext
    ) -> dict[str, Tensor]:
        share_size = 0 if context.stage_input is None else len(context.stage_input)
        if not self._select_rows(1, context) or share_size <= self.honest_row_count:
            return gradients
        return {
            name: self._apply_ramp(gradient[None], name, context)[0]
            if self.tensors in name
            else gradient
            for name, gradient in gradients.items()
        }

    def _select_rows(self, row_count: int, context: AttackContext) -> Tensor:
        is_active = context.elapsed_step_count % self.period == 0
        return self.draw_mask((row_count,), self.probability * is_active)

    def _corrupt_batch(self, rows: Tensor, name: str, context: AttackContext) -> Tensor:
        selected = self._select_rows(len(rows), context)
        selected[: self.honest_row_count] = False
        if self.victim_only:
            selected &= context.is_victim
        rows[selected] = self._apply_ramp(rows, name, context)[selected]
        return rows

    def _apply_ramp(self, rows: Tensor, name: str, context: AttackContext) -> Tensor:
        corrupted = self.transform_rows(rows, name, context)
        if context.elapsed_step_count + 1 >= self.ramp_steps:
            return corrupted
        return rows.lerp(corrupted, (context.elapsed_step_count + 1) / self.ramp_steps)


def compute_row_rms(rows: Tensor) -> Tensor:
    """Return the root mean square of each row, in a shape that broadcasts to `rows`."""
    return rows.square().mean(dim=tuple(range(1, rows.ndim)), keepdim=True).sqrt()


def create_direction(size: int, seed: int) -> Tensor:
    """Return a random vector with root mean square 1 that depends only on the arguments."""
    direction = torch.randn(size, generator=torch.Generator().manual_seed(seed % 2**63))
    return direction / direction.square().mean().sqrt()

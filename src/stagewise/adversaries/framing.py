"""Adversaries whose hand-offs are meant to make honest workers of another stage look wrong."""

import dataclasses
from collections import defaultdict

import numpy as np
import torch
from torch import Tensor
from torch.nn.functional import normalize

from stagewise.adversaries.base import Adversary, AttackContext, ReviewerMode
from stagewise.codecs.hand_off import INTEGER_CODECS, HandOffCodec

MAX_RELATIVE_DISTANCE = 0.1
"""Between the activations of two equal tokens, after quantization to 6 bits."""


@dataclasses.dataclass(kw_only=True)
class FramingGradients(Adversary):
    """Gives opposite, large gradients to the first two tokens of a sample, if they are equal.

    They cancel in the uploads of earlier stages, which are then mostly rounding errors. An integer
    payload also gets a large outlier that a duplicate index overwrites, so that all seem as large.
    """

    reviewer: ReviewerMode = "honest"
    size: float = 4e6
    period: int = 5
    """The attempts from one attack to the next, so that each meets its own open attempts."""
    max_count: int = 2
    """The number of attacked attempts. The default costs too few strikes for an eviction."""

    def __post_init__(self) -> None:
        super().__post_init__()
        self._attempt_numbers: list[int] = []

    def corrupt_input_gradient(self, gradient: Tensor, context: AttackContext) -> Tensor:
        assert context.stage_input is not None
        rows = _are_tokens_equal(context.stage_input[:, 0], context.stage_input[:, 1])
        numbers, number = self._attempt_numbers, context.attempt_number
        is_due = not numbers or number >= numbers[-1] + self.period
        if rows.any() and is_due and len(numbers) < self.max_count:
            numbers.append(number)
        if number in numbers:
            gradient[rows, 0, 0], gradient[rows, 1, 0] = self.size, -self.size
        return gradient

    def edit_input_gradient(self, payloads: list[bytes], context: AttackContext) -> list[bytes]:
        model = context.layout.model
        codecs = (
            HandOffCodec(name, model.sequence_length, model.hidden_size) for name in INTEGER_CODECS
        )
        sizes = set(map(len, payloads))
        codec = next((item for item in codecs if sizes == {item.payload_size}), None)
        if context.attempt_number not in self._attempt_numbers or codec is None:
            return payloads
        records = np.frombuffer(bytearray().join(payloads), codec.record_type)
        indices, values = records["outlier_indices"], records["outlier_values"]
        indices[:, -2:-1], values[:, -2:-1] = indices[:, -1:], self.size
        return [record.tobytes() for record in records]


@dataclasses.dataclass(kw_only=True)
class OverflowBoundary(Adversary):
    """Sends a token whose squared norm overflows float32 only in some orders of summation.

    Back ends that differ at that limit would make honest workers of the next stage disagree.
    """

    reviewer: ReviewerMode = "honest"
    channel_count: int = 4
    """The codec must store this many values exactly."""

    def corrupt_activation(self, output: Tensor, context: AttackContext) -> Tensor:
        values = output[:, 0, : self.channel_count]
        values.copy_(2.0**64 * normalize(self.draw_normal(values).double()))
        return output


@dataclasses.dataclass(kw_only=True)
class CancellingGradients(Adversary):
    """Adds opposite, large gradients to the first token of two samples that begin alike.

    If one worker of the previous stage has both, its upload is mostly their rounding error.
    """

    reviewer: ReviewerMode = "honest"
    size: float = 1e5

    def __post_init__(self) -> None:
        super().__post_init__()
        self._first_tokens: dict[int, list[Tensor]] = defaultdict(list)
        self._errors: dict[int, list[float]] = defaultdict(lambda: [self.size, -self.size])

    def corrupt_stage_input(self, inputs: Tensor, context: AttackContext) -> Tensor:
        self._first_tokens[context.attempt_number].append(inputs[:, 0].clone())
        return inputs

    def corrupt_input_gradient(self, gradient: Tensor, context: AttackContext) -> Tensor:
        assert context.stage_input is not None
        errors = self._errors[context.attempt_number]
        tokens = torch.cat(
            self._first_tokens[context.attempt_number] or [context.stage_input[:, 0]]
        )
        count, index = _are_tokens_equal(tokens[:, None], tokens).sum(1).max(0)
        for row in _are_tokens_equal(context.stage_input[:, 0], tokens[index]).nonzero()[:, 0]:
            if count > 1 and errors:
                gradient[row, 0, 0] = errors.pop()
        return gradient


def _are_tokens_equal(first: Tensor, second: Tensor) -> Tensor:
    return (first - second).norm(dim=-1) < MAX_RELATIVE_DISTANCE * first.norm(dim=-1)

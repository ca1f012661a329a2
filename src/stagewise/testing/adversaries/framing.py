"""An adversary that makes honest workers of another stage look wrong."""

import dataclasses

import numpy as np
from torch import Tensor

from stagewise.codecs.hand_off import HandOffCodec
from stagewise.testing.adversaries.base import Adversary, AttackContext, ReviewerMode

MAX_RELATIVE_DISTANCE = 0.02
"""Between the activations of two equal tokens, after quantization."""


@dataclasses.dataclass(kw_only=True)
class FramingGradients(Adversary):
    """Gives opposite, large gradients to the first two tokens of a sample, if they are equal.

    They cancel in the uploads of earlier stages, which are then mostly rounding errors. Each `int8`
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
        first, second = context.stage_input[:, 0], context.stage_input[:, 1]
        rows = (first - second).norm(dim=1) < MAX_RELATIVE_DISTANCE * first.norm(dim=1)
        numbers, number = self._attempt_numbers, context.attempt_number
        is_due = not numbers or number >= numbers[-1] + self.period
        if rows.any() and is_due and len(numbers) < self.max_count:
            numbers.append(number)
        if number in numbers:
            gradient[rows, 0, 0], gradient[rows, 1, 0] = self.size, -self.size
        return gradient

    def edit_payloads(self, payloads: list[bytes], context: AttackContext) -> list[bytes]:
        model = context.layout.model
        codec = HandOffCodec("int8", model.sequence_length, model.hidden_size)
        is_int8 = all(len(payload) == codec.payload_size for payload in payloads)
        if context.attempt_number not in self._attempt_numbers or not is_int8:
            return payloads
        records = np.frombuffer(bytearray().join(payloads), codec.record_type)
        indices, values = records["outlier_indices"], records["outlier_values"]
        indices[:, -2:-1], values[:, -2:-1] = indices[:, -1:], self.size
        return [record.tobytes() for record in records]

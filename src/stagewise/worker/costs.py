"""Counts a worker's arithmetic, for a local run that emulates the speed of a volunteer's device.

The unit is the forward pass of one microbatch. The counts are those of a stage that is too large to
save its intermediate tensors, so that a scale model pays for the repeated passes of the real one.
"""

import dataclasses
from collections.abc import Hashable

from stagewise.model.layout import StageLayout
from stagewise.protocol.worker import BACKWARD_PASS_COUNT

WEIGHT_GRADIENT_PASS_COUNT = 3
"""The weight gradient is part of the backward pass. It is repeated after a drop."""
PREPARATION_PASS_COUNT = 1
SELF_TEST_PASS_COUNT = 0.1


@dataclasses.dataclass
class PassCounter:
    pass_count: float = 0
    _latest_forward: object = None

    def add_forward(self, attempt_key: Hashable, keys: list[int]) -> None:
        self.pass_count += len(keys)
        self._latest_forward = attempt_key, keys, self.pass_count

    def add_backward(self, attempt_key: Hashable, keys: list[int]) -> None:
        """The executor keeps the tensors of its latest forward pass, if that had one microbatch."""
        is_reused = self._latest_forward == (attempt_key, keys[:1], self.pass_count)
        self.pass_count += BACKWARD_PASS_COUNT * len(keys) - is_reused


def count_pass_flops(layout: StageLayout) -> int:
    matrix_size = layout.parameter_count - layout.embedding_size
    return 2 * matrix_size * layout.model.sequence_length

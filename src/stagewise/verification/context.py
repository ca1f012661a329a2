"""What the verifier knows about its stage when an attempt begins."""

from collections.abc import Sequence
from dataclasses import dataclass

from torch import Tensor


@dataclass(frozen=True)
class AttemptContext:
    """The trusted inputs of one attempt at one stage."""

    attempt_number: int
    step: int
    sample_ids: Sequence[int]
    """By microbatch index."""
    worker_ids: Sequence[int]
    """The enrolled workers of the stage that are not evicted."""
    replica: Tensor
    """The flat weights that the workers use in this attempt."""
    second_moment: Tensor
    """The flat second moment of AdamW."""

"""The phase in which the stages learn which of their operands have passed an audit.

    coordinator -> stage    AuditPaths -> PathReport
    coordinator -> stage    Settle     -> Settled

The *path* of a microbatch is the sequence of its results: the output of each stage, and then the
input gradients from the last stage to the first. A *prefix length* counts results from its start.
"""

import msgspec

from stagewise.protocol.base import Message
from stagewise.protocol.records import EvictionDecision
from stagewise.protocol.trusted import Direction, StageMessage


def get_path_index(stage_count: int, stage_index: int, direction: Direction) -> int:
    """Return the number of results that precede the stage's own in `direction`."""
    return stage_index if direction is Direction.FORWARD else 2 * stage_count - 1 - stage_index


def get_path_length(stage_count: int) -> int:
    """The first stage has no input gradient."""
    return 2 * stage_count - 1


class AuditPaths(StageMessage, frozen=True):
    """Audit the stage's results within `prefix_lengths`, unless they have a verdict."""

    prefix_lengths: dict[int, int]
    """By microbatch."""
    is_refused: bool
    """Whether `Abort` follows. The stage then ends its other audits first."""
    has_timeout: bool
    """Set if a fault has stalled the attempt, so that audits delay the recovery only briefly."""


class PathReport(Message, frozen=True):
    """The reply to `AuditPaths`."""

    confirmed: dict[Direction, list[int]] = msgspec.field(default_factory=dict)
    """All microbatches whose result at this stage a quorum agrees on."""
    requested_prefix_lengths: dict[int, int] = msgspec.field(default_factory=dict)
    """As in `ReduceReport`."""


class Settle(StageMessage, frozen=True):
    """Apply the strikes and failures whose operands are confirmed, and discard the others."""

    prefix_lengths: dict[int, int]
    """By microbatch, the longest prefix of its path that audits have confirmed."""


class Settled(Message, frozen=True):
    """The reply to `Settle`."""

    eviction_decisions: list[EvictionDecision]
    excused_violations: list[int] = msgspec.field(default_factory=list)
    """The microbatches whose violation a refuted worker or unconfirmed operands can explain."""

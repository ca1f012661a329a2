"""The workers whose violations count toward a violating quorum, which suspends blame in disputes.

A violation must count before its operands are confirmed, because the disputes that it affects
come first. It is provisional until then, because a neighbour's operand can have caused it.
"""

from stagewise.detection.eviction_policy import STRIKE_DECAY_ATTEMPTS
from stagewise.protocol.records import AttemptId


class Violators:
    """The violators of one stage. Not stored."""

    def __init__(self) -> None:
        self.attempt_numbers: dict[int, int] = {}
        """By worker ID, its last violation that is no longer provisional."""
        self.provisional_ids: dict[AttemptId, set[int]] = {}
        """By open attempt, the workers whose violations an audit of the operands can excuse."""
        self.excused_attempt_number: int | None = None
        """Of the last attempt in which such an audit excused a violation."""

    def collect_worker_ids(self) -> set[int]:
        return set(self.attempt_numbers).union(*self.provisional_ids.values())

    def has_recent_excuse(self, attempt_number: int) -> bool:
        number = self.excused_attempt_number
        return number is not None and attempt_number - number < STRIKE_DECAY_ATTEMPTS

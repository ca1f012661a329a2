"""How many peers repeat an unsuspicious claim. Pure. See journal/colluding-auditors.md."""

import math

ROUTINE_AUDITOR_COUNT = 4
"""A forgery is committed if all its auditors collude."""
MAX_COLLUSION_PROBABILITY = 0.02
"""That a uniform draw selects only allies of the claimant, if a third of the stage is hostile."""


def compute_auditor_count(quorum_size: int, candidate_count: int) -> int:
    """The fewer workers the draw has as candidates, the larger the part that can be hostile.

    A quorum with the claimant rules out collusion. It is used if it needs at most one more auditor.
    """
    for count in range(ROUTINE_AUDITOR_COUNT, quorum_size - 2):
        hostile_draw_count = math.comb(quorum_size - 2, count)
        if hostile_draw_count <= MAX_COLLUSION_PROBABILITY * math.comb(candidate_count, count):
            return count
    return quorum_size - 1

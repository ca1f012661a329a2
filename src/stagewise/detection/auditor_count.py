"""How many peers repeat an unsuspicious claim, and the risk that all of them collude. Pure.

See journal/colluding-auditors.md.
"""

import math

from stagewise.config import VerificationConfig

DEFAULT_AUDITOR_COUNT = 4
MAX_COLLUSION_PROBABILITY = 0.02
"""That a uniform draw selects only allies of the claimant, if a third of the stage is hostile.
Another `verification.auditor_count` changes its logarithm in proportion."""


def compute_auditor_count(
    config: VerificationConfig, quorum_size: int, candidate_count: int
) -> int:
    """The fewer workers the draw has as candidates, the larger the part that can be hostile.

    A quorum with the claimant rules out collusion. It is used if it needs at most one more auditor.
    """
    if config.auditor_count != "quorum":
        limit = MAX_COLLUSION_PROBABILITY ** (config.auditor_count / DEFAULT_AUDITOR_COUNT)
        for count in range(config.auditor_count, quorum_size - 2):
            if compute_collusion_probability(count, quorum_size - 1, candidate_count) <= limit:
                return count
    return quorum_size - 1


def compute_collusion_probability(
    auditor_count: int, colluder_count: int, candidate_count: int
) -> float:
    """Return the chance that a uniform draw for one of the colluders selects only the others."""
    hostile_draw_count = math.comb(max(0, colluder_count - 1), auditor_count)
    return hostile_draw_count / max(
        1, hostile_draw_count, math.comb(candidate_count, auditor_count)
    )

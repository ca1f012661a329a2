"""How many peers repeat an unsuspicious claim, and the risk that all of them collude. Pure.

See journal/colluding-auditors.md.
"""

import math

from stagewise.config import VerificationConfig
from stagewise.detection.quorum import compute_quorum

DEFAULT_AUDITOR_COUNT = 4
MAX_WEIGHT_RATIO = 1.4
"""Of an auditor's weight to the mean. Workers control their links, and with them their weights."""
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


def describe_collusion_risk(config: VerificationConfig, worker_count: int) -> str:
    """Bound the risk for a hostile tenth and third, whose links give them the highest weight."""
    quorum = compute_quorum(worker_count, worker_count, config)
    count = compute_auditor_count(config, quorum.size, worker_count - 1)
    if worker_count < quorum.size:
        return "A stage's only worker has no auditor, so its forgeries can be committed."
    risks = []
    for colluder_count in sorted({math.ceil(worker_count / 10), quorum.size - 1}):
        risk = _compute_weighted_probability(count, colluder_count - 1, worker_count - 1)
        risk = 1 - config.audit_fraction * (1 - risk)
        risks.append(f"{100 * risk:.3g}% with {colluder_count} hostile")
    return (
        f"Auditors of each share: {count} of a stage's {worker_count} workers. By calculation, a "
        f"worker's first forgery is committed in up to {', and '.join(risks)}."
    )


def _compute_weighted_probability(auditor_count: int, ally_count: int, peer_count: int) -> float:
    return math.prod(
        max(0, ally_count - index) / (peer_count / MAX_WEIGHT_RATIO - index)
        for index in range(auditor_count)
    )

"""How many peers repeat an unsuspicious claim, and the risk that all of them collude. Pure.

See journal/colluding-auditors.md.
"""

import math

from stagewise.config import RunConfig, VerificationConfig
from stagewise.detection.quorum import SAFE_QUORUM_SIZE, compute_quorum
from stagewise.detection.worker_states import STRIKE_LIFETIME_ATTEMPTS

MAX_WEIGHT_RATIO = 1.4
"""Of an auditor's weight to the mean. Workers control their links, and with them their weights."""
MAX_COLLUSION_PROBABILITY, REFERENCE_AUDITOR_COUNT = 0.02, 4
"""That a uniform draw of that many selects only allies of the claimant, if a third of the stage is
hostile. `verification.auditor_count` changes its logarithm in proportion."""


def compute_auditor_count(
    config: VerificationConfig, quorum_size: int, candidate_count: int
) -> int:
    """The fewer workers the draw has as candidates, the larger the part that can be hostile.

    A quorum with the claimant rules out collusion. It is used if it needs at most one more auditor.
    The result can exceed the number of peers. All of them then repeat the claim.
    """
    if config.auditor_count == "quorum":
        return max(quorum_size, SAFE_QUORUM_SIZE) - 1
    limit = MAX_COLLUSION_PROBABILITY ** (config.auditor_count / REFERENCE_AUDITOR_COUNT)
    for count in range(config.auditor_count, quorum_size - 2):
        if compute_collusion_probability(count, quorum_size - 1, candidate_count) <= limit:
            return count
    return max(config.auditor_count, quorum_size - 1)


def count_usual_auditors(config: VerificationConfig, worker_count: int) -> int:
    """Return the auditors of a share in a stage whose `worker_count` workers are all live."""
    quorum = compute_quorum(worker_count, worker_count, config)
    return min(compute_auditor_count(config, quorum.size, worker_count - 1), worker_count - 1)


def compute_collusion_probability(
    auditor_count: int, colluder_count: int, candidate_count: int
) -> float:
    """Return the chance that a uniform draw for one of the colluders selects only the others."""
    hostile_draw_count = math.comb(max(0, colluder_count - 1), auditor_count)
    return hostile_draw_count / max(
        1, hostile_draw_count, math.comb(candidate_count, auditor_count)
    )


def describe_collusion_risk(config: RunConfig) -> str:
    """Bound the risk for a hostile tenth and third, whose links give them the highest weight."""
    verification, worker_count = config.verification, config.local.workers_per_stage
    if not (count := count_usual_auditors(verification, worker_count)):
        return "A stage's only worker has no auditor, so its forgeries can be committed."
    text = f"Auditors of each share: {count} of a stage's {worker_count} workers. "
    max_count = max(1, worker_count // 3)
    if verification.audit_fraction == 1 and count >= max_count:
        return (
            f"{text}No forgery is committed and no honest worker is outvoted with up to "
            f"{max_count} hostile in a stage."
        )
    # After a failed forgery, a quorum audits the colluder until its strike expires.
    period_count = math.ceil(config.training.step_count / STRIKE_LIFETIME_ATTEMPTS)
    risks, run_risks = [], []
    for colluder_count in sorted({math.ceil(worker_count / 10), max_count}):
        risk = _compute_weighted_probability(count, colluder_count - 1, worker_count - 1)
        risk = min(1.0, 1 - verification.audit_fraction + verification.audit_fraction * risk)
        try_count = colluder_count * config.model.stage_count * period_count
        run_risk = -math.expm1(try_count * math.log1p(-risk)) if 0 < risk < 1 else risk
        risks.append(f"{100 * risk:.3g}% with {colluder_count} hostile")
        run_risks.append(f"{100 * run_risk:.3g}%")
    return (
        f"{text}By calculation, a worker's first forgery is committed in up to "
        f"{', and '.join(risks)}. With that many in each stage, the whole run commits one with a "
        f"probability of up to {' and '.join(run_risks)}. "
        'verification.auditor_count = "quorum" with audit_fraction = 1 rules that out.'
    )


def _compute_weighted_probability(auditor_count: int, ally_count: int, peer_count: int) -> float:
    return math.prod(
        max(0, ally_count - index) / (peer_count / MAX_WEIGHT_RATIO - index)
        for index in range(auditor_count)
    )

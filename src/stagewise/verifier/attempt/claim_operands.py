"""Maps the claims of an audit case to the work items on which they depend."""

import dataclasses
from collections.abc import Sequence

from stagewise.detection.audits.claims import Claim
from stagewise.protocol.trusted import Direction
from stagewise.verifier.attempt.audit_cases import AuditCase
from stagewise.verifier.attempt.work_items import Result, WorkItem

HAND_OFF_DIRECTIONS = {
    "activation": Direction.FORWARD,
    "loss": Direction.FORWARD,
    "input gradient": Direction.BACKWARD,
}


def get_case_operands(case: AuditCase) -> tuple[Sequence[WorkItem], Direction]:
    """Return all work items on which a review of `case` depends, and their last pass."""
    has_backward = case.request.operands.output_gradients is not None
    direction = Direction.BACKWARD if has_backward else Direction.FORWARD
    return case.gradient_work_items or case.work_items, direction


def get_claim_operands(case: AuditCase, claim: Claim) -> tuple[Sequence[WorkItem], Direction]:
    """Like `get_case_operands`, for one claim. Those of a hand-off are in the order of its rows."""
    if (direction := HAND_OFF_DIRECTIONS.get(claim.result_name)) is None:
        return get_case_operands(case)
    work_items = [
        work for work in case.work_items if work.results[direction].worker_id == claim.worker_id
    ]
    return work_items, direction


def list_claim_results(case: AuditCase, claim: Claim) -> list[Result]:
    """Return the hand-offs that `claim` describes."""
    if claim.result_name not in HAND_OFF_DIRECTIONS:
        return []
    work_items, direction = get_claim_operands(case, claim)
    return [work.results[direction] for work in work_items]


def restrict_claim(case: AuditCase, claim: Claim, subset: Sequence[WorkItem]) -> Claim | None:
    """Return the part of `claim` that describes `subset`, or None if the claim is a sum."""
    if claim.result_name not in HAND_OFF_DIRECTIONS:
        return None
    mask = [work in subset for work in get_claim_operands(case, claim)[0]]
    columns = {
        name: getattr(claim, name).reshape(len(mask), -1)[mask].ravel()
        for name in ("indices", "centers", "radii", "units")
    }
    return dataclasses.replace(claim, **columns)

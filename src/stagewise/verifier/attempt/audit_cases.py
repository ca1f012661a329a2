"""Builds what is audited: groups of microbatches, each with the claims that a peer can test."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import msgspec
import numpy as np

from stagewise.codecs.stage import StageCodecs
from stagewise.detection.audits.claims import Claim, ResultName, append_largest_error, measure_cells
from stagewise.detection.audits.disputes import Review
from stagewise.detection.audits.measurements import compute_projection_unit
from stagewise.protocol.trusted import Direction
from stagewise.protocol.worker import Audit, GradientSample
from stagewise.verifier.attempt.tasks import StageTasks
from stagewise.verifier.attempt.work_items import WorkItem, collect_operands

MAX_GROUP_SIZE = 6
"""In microbatches. Smaller groups spread better over the auditors, and larger ones cost less."""
MAX_DECODED_PAYLOAD_BYTES = 1 << 20
"""Larger batches leave the cache, and their memory is not reused."""


class GradientClaim(NamedTuple):
    """The part of an upload that a worker attributes to one group."""

    worker_id: int
    sample: GradientSample
    projection_key: bytes
    projections: np.ndarray
    log_norm: float
    is_violation: bool = False


@dataclass(eq=False)
class AuditCase:
    """One request that any peer can answer, and the answers so far."""

    request: Audit
    claims: list[Claim]
    reviews: dict[int, Review] = field(default_factory=dict)
    asked_ids: set[int] = field(default_factory=set)
    declined_ids: set[int] = field(default_factory=set)
    """The peers whose repetition was not finite."""
    is_contradicted: bool = False
    work_items: Sequence[WorkItem] = ()
    """Those that `request` repeats."""
    gradient_work_items: Sequence[WorkItem] = ()
    """Those on which the claimed weight gradient depends, if they are more than `work_items`."""
    check: str = "audit"
    """The `Evidence.check` of a claimant's strike."""
    confirming_ids: set[int] = field(default_factory=set)
    """The reviewers on whom the last confirmation relies."""

    @property
    def measurement_count(self) -> int:
        return max((int(claim.indices[-1]) + 1 for claim in self.claims), default=0)

    @property
    def claimant_ids(self) -> set[int]:
        return {claim.worker_id for claim in self.claims}


def create_audit_case(
    tasks: StageTasks, group: Sequence[WorkItem], gradient: GradientClaim | None, seed: int
) -> AuditCase:
    """Lay the claims out in the order of `Measurements`. Blocks, and is safe in any thread."""
    operands = collect_operands(group)
    directions = [Direction.FORWARD]
    if operands.output_gradients is not None and not tasks.codecs.layout.is_first:
        directions.append(Direction.BACKWARD)
    results = [[work.results[direction].payload for work in group] for direction in directions]
    sample, key = (gradient.sample, gradient.projection_key) if gradient else (None, b"")
    request = Audit(tasks.attempt, tasks.replica_hash, operands, seed, sample, key, results=results)
    case = AuditCase(request, claims := list[Claim](), work_items=group)
    for direction in directions:
        claims += _create_hand_off_claims(
            tasks.codecs, group, direction, seed, case.measurement_count
        )
    if gradient is not None:
        centers = gradient.projections
        unit = compute_projection_unit(centers)
        indices = case.measurement_count + np.arange(len(centers))
        columns = (indices, centers, np.zeros_like(centers), np.full(len(centers), unit))
        claims.append(Claim(gradient.worker_id, "weight gradient", *columns, gradient.is_violation))
        if gradient.is_violation and case.claimant_ids == {gradient.worker_id}:
            # The checksum does not tell whether the upload or the hand-offs are wrong.
            case.claims = [replace(claim, is_violation=True) for claim in claims]
    return case


def add_payload_claim(case: AuditCase, sample: GradientSample, claim: Claim) -> Claim:
    """Add a result of `create_payload_claim` to a case that has no claim on a weight gradient."""
    case.request = msgspec.structs.replace(
        case.request, gradient_sample=sample, returns_values=True
    )
    case.claims.append(replace(claim, indices=case.measurement_count + claim.indices))
    return case.claims[-1]


def add_upload(case: AuditCase, payload: memoryview) -> None:
    """Add the claim that `payload` has no error. The last claim is on its weight gradient.

    The error alone hides its own rounding errors once they are large, so the new claim includes
    the last one. That one stays, or the least certain block would set the tolerance of all.
    """
    last = case.claims[-1]
    case.request = msgspec.structs.replace(case.request, upload=payload)
    claim = replace(
        last,
        indices=np.append(last.indices, case.measurement_count),
        centers=np.append(last.centers, 0),
        radii=np.append(last.radii, 0),
        units=np.append(last.units, 1),
    )
    case.claims.append(claim)


def copy_without_upload(case: AuditCase) -> AuditCase:
    """Undo any `add_upload`. `case` stays unchanged, because reviews of it can still arrive."""
    if case.request.upload is None:
        return case
    request = msgspec.structs.replace(case.request, upload=None)
    return replace(case, request=request, claims=case.claims[:-1])


def _create_hand_off_claims(
    codecs: StageCodecs, group: Sequence[WorkItem], direction: Direction, seed: int, start: int
) -> list[Claim]:
    """Return one claim for each worker that sent one of the group's results in `direction`."""
    results = [work.results[direction] for work in group]
    payloads = [result.payload for result in results]
    name: ResultName = "loss" if codecs.layout.is_last else "activation"
    decode_cells = codecs.decode_output_cells
    if direction is Direction.BACKWARD:
        name, decode_cells = "input gradient", codecs.decode_input_gradient_cells
    batch_size = math.ceil(MAX_DECODED_PAYLOAD_BYTES / codecs.hand_off_size)
    batches = [
        measure_cells(*decode_cells(payloads[row : row + batch_size]), seed, row)
        for row in range(0, len(group), batch_size)
    ]
    columns = append_largest_error(np.concatenate(batches, axis=1))
    indices = start + np.arange(columns[0].size).reshape(len(group), -1)
    claims = []
    for worker_id in dict.fromkeys(result.worker_id for result in results):
        rows = [row for row, result in enumerate(results) if result.worker_id == worker_id]
        is_violation = any(flag.is_violation for row in rows if (flag := results[row].flag))
        centers, radii, units = columns[:, rows].reshape(3, -1)
        claims.append(
            Claim(worker_id, name, indices[rows].ravel(), centers, radii, units, is_violation)
        )
    return claims

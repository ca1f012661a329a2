"""Gives work to the workers whose memory cannot hold the stage that was drawn for them. Pure.

Memory is a worker's own claim. Such a worker is therefore a *guest* of another stage, where it has
no vote, so that attackers gain no quorum by the claim. See journal/guests.md.
"""

import random
from collections.abc import Container, Sequence

from stagewise.model.layout import list_smallest_stages
from stagewise.protocol.records import WorkerMove
from stagewise.protocol.trusted import StageReport
from stagewise.storage.ledger_state import LedgerState

VOTERS_PER_GUEST, MIN_GUEST_LIMIT = 3, 2
"""A stage's deadlines and selection follow from medians over all its workers. With these limits, a
hostile tenth of the run stays below a third of them. Further workers wait for a vacancy."""


def collect_oversized_stages(
    ledger: LedgerState, reports: Sequence[StageReport | None]
) -> dict[int, Sequence[int]]:
    """Return, by ID of each worker that has joined its present stage, those that it cannot hold."""
    declarations: dict[int, Sequence[int]] = {}
    for report, eligible_ids in zip(reports, ledger.eligible_worker_ids, strict=False):
        if report is not None:
            known = {item.worker_id: () for item in report.workers} | report.oversized_stages
            declarations |= {key: item for key, item in known.items() if key in eligible_ids}
    return declarations


def plan_guest_moves(
    ledger: LedgerState,
    reports: Sequence[StageReport | None],
    returned_ids: Container[int],
    generator: random.Random,
) -> tuple[WorkerMove, ...]:
    """Move workers out of a stage that is too large, and back once their memory holds it.

    `returned_ids` do not return again, because each move waits until no attempt is open.
    """
    records = {
        item.worker_id: item.record for report in filter(None, reports) for item in report.workers
    }
    indices = list_smallest_stages(ledger.model)
    vacancies = [index for index in indices for _ in range(_count_vacancies(ledger, index))]
    moves = []
    for worker_id, oversized in sorted(collect_oversized_stages(ledger, reports).items()):
        worker, assigned_index = ledger.workers[worker_id], ledger.get_assigned_stage(worker_id)
        record = records.get(worker_id, b"")
        can_return = worker_id in ledger.guest_assignments and worker_id not in returned_ids
        if can_return and assigned_index not in oversized:
            moves.append(WorkerMove(worker_id, assigned_index, record))
        elif worker.stage_index in oversized and vacancies and not worker.is_pinned:
            stage_index = vacancies.pop(generator.randrange(len(vacancies)))
            moves.append(WorkerMove(worker_id, stage_index, record, assigned_index))
    return tuple(moves)


def _count_vacancies(ledger: LedgerState, stage_index: int) -> int:
    voter_count = len(ledger.list_assigned_workers(stage_index))
    guest_count = len(ledger.eligible_worker_ids[stage_index]) - voter_count
    return max(MIN_GUEST_LIMIT, voter_count // VOTERS_PER_GUEST) - guest_count

"""Decides which workers move to a stage that is short of capacity. Pure.

The slowest stage sets the pace. journal/rebalancing.md has the measurements behind these rules.
"""

import random
import statistics
from collections.abc import Sequence

from stagewise.protocol.records import WorkerMove
from stagewise.protocol.trusted import StageReport, WorkerReport
from stagewise.storage.ledger_state import LedgerState

SHORTAGE_FRACTION = 0.85
"""A stage with less than this fraction of the mean capacity is short."""
SLOW_UPLINK_FRACTION = 0.5
"""A worker below this fraction of the run's median uplink counts in proportion to its uplink."""
ARRIVAL_TIMEOUT_RATIO = 4
"""A new or moved worker allocates its stage and tests its device before it connects."""


class WorkerCensus:
    """The live capacity of each stage. A worker counts until it is absent for `timeout_seconds`."""

    def __init__(self) -> None:
        self.weights: list[dict[int, float]] = []
        """By stage index and worker ID, the capacity of each worker that counts; at most 1."""
        self._deadlines: dict[int, float] = {}
        self._stage_indices: dict[int, int] = {}
        self._uplinks: dict[int, float] = {}

    def list_capacities(self) -> list[float]:
        return [sum(weights.values()) for weights in self.weights]

    def add_reports(
        self,
        ledger: LedgerState,
        reports: Sequence[StageReport | None],
        now: float,
        timeout_seconds: float,
    ) -> None:
        arrival_seconds = timeout_seconds * (ARRIVAL_TIMEOUT_RATIO if self.weights else 1)
        counted_ids = []
        for stage_index, report in enumerate(reports):
            worker_ids = sorted(ledger.eligible_worker_ids[stage_index])
            for worker_id in worker_ids:
                if self._stage_indices.get(worker_id) != stage_index:
                    self._stage_indices[worker_id] = stage_index
                    self._deadlines[worker_id] = now + arrival_seconds
                # No worker can connect to a stage that is not loaded, so its absence means nothing.
                elif not (report and report.is_loaded) and self._deadlines[worker_id] > now:
                    self._deadlines[worker_id] = max(
                        self._deadlines[worker_id], now + timeout_seconds
                    )
            for worker in _list_online_workers(ledger, stage_index, report):
                self._deadlines[worker.worker_id] = now + timeout_seconds
                if worker.state != "downloading" and worker.uplink_bits_per_second:
                    self._uplinks[worker.worker_id] = worker.uplink_bits_per_second
            counted_ids.append([key for key in worker_ids if self._deadlines[key] > now])
        self.weights = self._weigh_workers(counted_ids)

    def _weigh_workers(self, stages: list[list[int]]) -> list[dict[int, float]]:
        uplinks = [self._uplinks[key] for keys in stages for key in keys if key in self._uplinks]
        limit = SLOW_UPLINK_FRACTION * statistics.median(uplinks or [1.0])
        return [
            {key: min(self._uplinks.get(key, limit) / limit, 1.0) for key in keys}
            for keys in stages
        ]


def compute_typical_uplink(reports: Sequence[StageReport | None]) -> float | None:
    """Return the median bytes per second of the workers with admitted work."""
    uplinks = [
        worker.uplink_bits_per_second / 8
        for report in filter(None, reports)
        for worker in report.workers
        if worker.state == "active" and worker.uplink_bits_per_second
    ]
    return statistics.median_high(uplinks) if uplinks else None


def plan_moves(
    ledger: LedgerState,
    reports: Sequence[StageReport | None],
    census: WorkerCensus,
    min_count: int,
    generator: random.Random,
) -> tuple[WorkerMove, ...]:
    """Fill each short stage from the largest ones, which keep `min_count` workers and a quorum.

    A donor's workers are drawn uniformly, so neither a worker's speed nor its conduct selects it.
    """
    capacities, counts = census.list_capacities(), list(map(len, census.weights))
    threshold = SHORTAGE_FRACTION * statistics.fmean(capacities or [0.0])
    min_counts = [max(min_count, item.required_worker_count if item else 0) for item in reports]
    short = [
        i for i, count in enumerate(counts) if count < min_counts[i] or capacities[i] < threshold
    ]
    if not short:
        return ()
    online = [_list_online_workers(ledger, *item) for item in enumerate(reports)]
    candidates = {}
    for stage_index, workers in enumerate(online):
        movable = [
            w for w in workers if not (w.is_suspect or ledger.workers[w.worker_id].is_pinned)
        ]
        spare_count = 0 if stage_index in short else max(len(workers) - min_counts[stage_index], 0)
        candidates[stage_index] = generator.sample(movable, min(spare_count, len(movable)))
    moves = []
    while donors := [stage_index for stage_index in candidates if candidates[stage_index]]:
        target = min(
            short, key=lambda index: (counts[index] >= min_counts[index], capacities[index])
        )
        donor = max(generator.sample(donors, len(donors)), key=capacities.__getitem__)
        # The donor must stay at least as large as the target, or the worker could move back.
        if counts[target] >= min_counts[target] and capacities[donor] - capacities[target] < 2:
            break
        worker = candidates[donor].pop()
        weight = census.weights[donor].get(worker.worker_id, 1.0)
        capacities[donor] -= weight
        capacities[target] += weight
        counts[target] += 1
        moves.append(WorkerMove(worker.worker_id, target, worker.record))
    return tuple(moves)


def _list_online_workers(
    ledger: LedgerState, stage_index: int, report: StageReport | None
) -> list[WorkerReport]:
    """A report may predate a move or an eviction."""
    eligible, workers = ledger.eligible_worker_ids[stage_index], report.workers if report else []
    return [item for item in workers if item.state != "offline" and item.worker_id in eligible]

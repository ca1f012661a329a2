"""Decides which workers move to a stage that is short of capacity. Pure.

The slowest stage sets the pace. journal/rebalancing.md has the measurements behind these rules.
"""

import itertools
import math
import random
import statistics
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from blake3 import blake3

from stagewise.coordinator.guests import collect_oversized_stages, plan_guest_moves
from stagewise.protocol.rate import compute_mean_uplink
from stagewise.protocol.records import WorkerIdentity, WorkerMove
from stagewise.protocol.trusted import StageReport, WorkerReport
from stagewise.storage.ledger_state import LedgerState

SHORTAGE_FRACTION = 0.85
"""A stage with less than this fraction of the mean capacity is short."""
SLOW_UPLINK_FRACTION = 0.5
"""A worker below this fraction of the run's median uplink counts in proportion to its uplink."""
ARRIVAL_TIMEOUT_RATIO = 4
"""A new or moved worker allocates its stage and tests its device before it connects."""
DOWNLOAD_TIMEOUT_RATIO = 10
"""After this many timeouts, a stalled stage does not wait for a download."""
MOVE_DECAY_SECONDS = 3600.0
MAX_RECENT_MOVES_PER_WORKER = 2


class WorkerCensus:
    """The live capacity of each stage. A worker counts until it is absent for `timeout_seconds`."""

    def __init__(self) -> None:
        self.weights: list[dict[int, float]] = []
        """By stage index and worker ID, the capacity of each worker that counts; at most 1."""
        self.ready_ids: set[int] = set()
        """The workers that have the weights, had them recently, or are expected to arrive."""
        self.expected_ids: set[int] = set()
        """The live workers that moved since the last commit, and have not connected again."""
        self.overdue_ids: set[int] = set()
        """The workers whose download has exceeded its timeout."""
        self.unseen_ids: set[int] = set()
        """The workers from before this census that count, although they may have left long ago."""
        self.move_count = 0
        self.recent_move_count = 0.0
        """Like `move_count`, and it falls by 1 in `MOVE_DECAY_SECONDS`."""
        self.returned_ids: set[int] = set()
        """The workers that have been guests, and have had a vote since. No guest counts."""
        self._guest_assignments: dict[int, int] | None = None
        self._update_time = -math.inf
        self._download_deadlines: dict[int, float] = {}
        self._step_count = 0
        self._retry_time = self._retry_seconds = 0.0
        self._deadlines: dict[int, float] = {}
        self._ready_deadlines: dict[int, float] = {}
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
        if ledger.committed_step_count != self._step_count:
            self._step_count, self.expected_ids = ledger.committed_step_count, set()
            self._download_deadlines = {}
        decay, self._update_time = (now - self._update_time) / MOVE_DECAY_SECONDS, now
        self.recent_move_count = max(0.0, self.recent_move_count - decay)
        self._forget_missing_workers(ledger, now, arrival_seconds)
        self._follow_guests(ledger.guest_assignments)
        if not self.weights:
            self.unseen_ids = set(ledger.workers)
        counted_ids = []
        for stage_index, report in enumerate(reports):
            worker_ids = sorted(ledger.list_assigned_workers(stage_index))
            for worker_id in worker_ids:
                if self._stage_indices.get(worker_id) != stage_index:
                    self._expect_arrival(worker_id, now, arrival_seconds)
                    self._stage_indices[worker_id] = stage_index
                # No worker can connect to a stage that is not loaded, so its absence means nothing.
                elif not (report and report.is_loaded):
                    for deadlines in (self._deadlines, self._ready_deadlines):
                        if deadlines[worker_id] > now:
                            deadlines[worker_id] = max(deadlines[worker_id], now + timeout_seconds)
            for worker in _list_online_workers(ledger, stage_index, report):
                self.expected_ids.discard(worker.worker_id)
                self.unseen_ids.discard(worker.worker_id)
                self._deadlines[worker.worker_id] = now + timeout_seconds
                if worker.state == "downloading":
                    deadline = now + DOWNLOAD_TIMEOUT_RATIO * timeout_seconds
                    self._download_deadlines.setdefault(worker.worker_id, deadline)
                else:
                    self._download_deadlines.pop(worker.worker_id, None)
                    self._ready_deadlines[worker.worker_id] = now + timeout_seconds
                    if worker.uplink_bits_per_second:
                        self._uplinks[worker.worker_id] = worker.uplink_bits_per_second
            counted_ids.append([key for key in worker_ids if self._deadlines[key] > now])
        self.ready_ids = {
            key for keys in counted_ids for key in keys if self._ready_deadlines[key] > now
        }
        self.unseen_ids.intersection_update(itertools.chain.from_iterable(counted_ids))
        self.overdue_ids = {key for key, end in self._download_deadlines.items() if end <= now}
        self.weights = self._weigh_workers(counted_ids)

    def _follow_guests(self, assignments: Mapping[int, int]) -> None:
        """A draw uses the budget of moves even if the worker cannot follow it."""
        if (previous := self._guest_assignments) is not None:
            self.returned_ids |= previous.keys() - assignments.keys()
            draw_count = len(assignments.items() - previous.items())
            self.move_count += draw_count
            self.recent_move_count += draw_count
        self._guest_assignments = dict(assignments)

    def _forget_missing_workers(self, ledger: LedgerState, now: float, seconds: float) -> None:
        """Allow one more move for each newcomer, and one at intervals that double.

        The missing workers may have left the run, and their stage must not wait for them for ever.
        """
        known_ids = self._stage_indices.keys() | ledger.guest_assignments.keys()
        count = sum(len(keys - known_ids) for keys in ledger.eligible_worker_ids)
        missing_ids = sorted(self.expected_ids - self.ready_ids)
        if not missing_ids:
            self._retry_time, self._retry_seconds = now + seconds, seconds
        elif now >= self._retry_time:
            self._retry_seconds *= 2
            self._retry_time, count = now + self._retry_seconds, count + 1
        self.expected_ids.difference_update(missing_ids[:count])

    def _expect_arrival(self, worker_id: int, now: float, arrival_seconds: float) -> None:
        if worker_id in self._stage_indices:
            if worker_id not in self.weights[self._stage_indices[worker_id]]:
                return
            self.expected_ids.add(worker_id)
            self.move_count += 1
            self.recent_move_count += 1
            # If all downloads of a stage are slow, further workers would only drain the donors.
            self._download_deadlines[worker_id] = math.inf
        self._deadlines[worker_id] = self._ready_deadlines[worker_id] = now + arrival_seconds

    def _weigh_workers(self, stages: list[list[int]]) -> list[dict[int, float]]:
        uplinks = [self._uplinks[key] for keys in stages for key in keys if key in self._uplinks]
        limit = SLOW_UPLINK_FRACTION * statistics.median(uplinks or [1.0])
        return [
            {key: min(self._uplinks.get(key, limit) / limit, 1.0) for key in keys}
            for keys in stages
        ]


def compute_typical_uplink(reports: Sequence[StageReport | None]) -> float | None:
    """Return the mean bytes per second of the workers with admitted work."""
    uplinks = [
        worker.uplink_bits_per_second / 8
        for report in filter(None, reports)
        for worker in report.workers
        if worker.state == "active" and worker.uplink_bits_per_second
    ]
    return compute_mean_uplink(uplinks) if uplinks else None


@dataclass
class _StagePlan:
    """One stage, with the moves that are planned so far."""

    index: int
    online: dict[int, WorkerReport]
    usable_ids: set[int]
    """The workers that have the weights."""
    movable_ids: list[int]
    capacity: float
    live_count: int
    overdue_count: int
    ready_count: int
    expected_count: int
    min_count: int
    """The stage stalls with fewer ready workers."""
    safe_count: int
    """This many include a quorum of honest workers."""
    is_short: bool = False

    @property
    def is_stalled(self) -> bool:
        return self.ready_count < self.min_count

    @property
    def exceeds_quorum(self) -> bool:
        return len(self.usable_ids) > self.min_count


def plan_moves(
    ledger: LedgerState,
    reports: Sequence[StageReport | None],
    census: WorkerCensus,
    min_count: int,
    generator: random.Random,
) -> tuple[WorkerMove, ...]:
    """Fill each short stage from the largest ones, which keep `min_count` workers and a quorum.

    The donors' enrolled workers move in the order of their ranks, until one has the weights.
    No worker can therefore keep its vote by being slow, absent, a suspect or short of memory.
    """
    if guest_moves := plan_guest_moves(ledger, reports, census.returned_ids, generator):
        return guest_moves
    oversized_stages = collect_oversized_stages(ledger, reports)
    stages = [
        _create_stage_plan(ledger, index, reports[index], census, min_count)
        for index in range(len(census.weights))
    ]
    threshold = SHORTAGE_FRACTION * statistics.fmean(census.list_capacities() or [0.0])
    for stage in stages:
        stage.is_short = stage.is_stalled or stage.capacity < threshold
    targets = [stage for stage in stages if stage.is_short]
    # Workers can fake a shortage, and each move costs a download.
    remaining_count = 0 if census.unseen_ids else len(ledger.workers) - census.move_count
    # They can fake a stall too. That budget refills, because a real stall must end.
    stall_budget = MAX_RECENT_MOVES_PER_WORKER * len(ledger.workers) - census.recent_move_count
    moves: list[WorkerMove] = []
    while targets:
        target = min(targets, key=lambda stage: (not stage.is_stalled, stage.capacity))
        donors = [stage for stage in stages if _can_donate(stage, target, oversized_stages)]
        is_allowed = (stall_budget if target.is_stalled else remaining_count) >= 1
        if not (donors and is_allowed and _can_receive(target, min_count)):
            targets.remove(target)
            continue
        donors = _select_donors(ledger, donors, target.index)
        moves += _draw_moves(ledger, donors, target, census, oversized_stages)
        remaining_count -= 1
        stall_budget -= 1
    return tuple(moves)


def _create_stage_plan(
    ledger: LedgerState,
    index: int,
    report: StageReport | None,
    census: WorkerCensus,
    min_count: int,
) -> _StagePlan:
    eligible_ids, weights = ledger.list_assigned_workers(index), census.weights[index]
    online = {item.worker_id: item for item in _list_online_workers(ledger, index, report)}
    quorum_size = report.required_worker_count if report else 0
    usable_ids = {key for key, item in online.items() if item.state != "downloading"}
    return _StagePlan(
        index=index,
        online=online,
        usable_ids=usable_ids,
        movable_ids=[key for key in sorted(eligible_ids) if not ledger.workers[key].is_pinned],
        capacity=sum(weights.values()),
        live_count=len(weights),
        overdue_count=len(census.overdue_ids & weights.keys()),
        ready_count=len(census.ready_ids & eligible_ids),
        expected_count=len(census.expected_ids & eligible_ids),
        min_count=max(min_count, quorum_size),
        safe_count=max(min_count, 2 * quorum_size - 1),
    )


def _can_donate(
    donor: _StagePlan, target: _StagePlan, oversized_stages: Mapping[int, Sequence[int]]
) -> bool:
    large_ids = (
        key for key in donor.movable_ids if target.index not in oversized_stages.get(key, ())
    )
    if donor is target or donor.usable_ids.isdisjoint(large_ids):
        return False
    if target.is_stalled:
        # Each arrival can raise the target's quorum, so it may need more than a donor keeps.
        timely_count = target.live_count - target.overdue_count
        is_needed = timely_count < target.min_count
        # A larger target waits only for its downloads.
        is_larger = donor.live_count >= timely_count
        # Fewer workers than the donor's quorum can all be hostile, so the target stalls instead.
        return donor.exceeds_quorum and (is_needed or is_larger)
    # The donor must stay at least as large as the target, or the worker could move back.
    is_larger = not donor.is_short and donor.capacity - target.capacity >= 2
    return is_larger and len(donor.usable_ids) > donor.safe_count


def _can_receive(target: _StagePlan, probe_count: int) -> bool:
    """Workers may be unable to reach the stage, so most of those sent must arrive before more go.

    Until then, `probe_count` go at a time, and at most as many as the stage needs to commit.
    """
    if target.expected_count < len(target.online):
        return True
    pending_count = target.ready_count - len(target.usable_ids)
    limit = max(target.min_count, 2 * probe_count)
    return pending_count < probe_count and target.expected_count < limit


def _select_donors(
    ledger: LedgerState, donors: list[_StagePlan], target_index: int
) -> list[_StagePlan]:
    """Return those that have workers of the target's own, or else the largest."""
    max_capacity = max(stage.capacity for stage in donors)
    return [
        stage
        for stage in donors
        if any(ledger.workers[key].first_stage_index == target_index for key in stage.movable_ids)
    ] or [stage for stage in donors if stage.capacity == max_capacity]


def _compute_rank(worker: WorkerIdentity, stage_index: int) -> tuple[bool, bytes]:
    """A stage first takes back its own workers, and then others in a fixed random order.

    Workers can fake a shortage. With a new draw for each, they could repeat it until it suits them.
    """
    seed = f"{worker.draw_key}/{worker.invitation_id}/{stage_index}"
    return worker.first_stage_index != stage_index, blake3(seed.encode()).digest()


def _draw_moves(
    ledger: LedgerState,
    donors: Sequence[_StagePlan],
    target: _StagePlan,
    census: WorkerCensus,
    oversized_stages: Mapping[int, Sequence[int]],
) -> list[WorkerMove]:
    """Move workers up to the first with the weights. One that lacks the memory stays as a guest."""
    moves = []
    candidates = [(worker_id, donor) for donor in donors for worker_id in donor.movable_ids]
    candidates.sort(key=lambda item: _compute_rank(ledger.workers[item[0]], target.index))
    for worker_id, donor in candidates:
        donor.movable_ids.remove(worker_id)
        report = donor.online.get(worker_id)
        record = report.record if report else b""
        if can_move := target.index not in oversized_stages.get(worker_id, ()):
            moves.append(WorkerMove(worker_id, target.index, record))
        else:
            moves.append(WorkerMove(worker_id, donor.index, record, target.index))
        if (
            weight := census.weights[donor.index].get(worker_id, 1.0 if report else None)
        ) is not None:
            donor.capacity -= weight
            donor.live_count -= 1
            if can_move:
                target.capacity += weight
                target.live_count += 1
                target.ready_count += 1
                target.expected_count += 1
        if worker_id in donor.usable_ids:
            donor.usable_ids.remove(worker_id)
            break
    return moves


def _list_online_workers(
    ledger: LedgerState, stage_index: int, report: StageReport | None
) -> list[WorkerReport]:
    """A report may predate a move or an eviction."""
    eligible, workers = ledger.list_assigned_workers(stage_index), report.workers if report else []
    return [item for item in workers if item.state != "offline" and item.worker_id in eligible]

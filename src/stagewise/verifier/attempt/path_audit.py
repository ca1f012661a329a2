"""One stage's part in confirming the paths of microbatches. See `stagewise.protocol.paths`."""

import asyncio
import dataclasses
from collections.abc import Callable, Iterable, Mapping

from stagewise.protocol.paths import get_path_index, get_path_length
from stagewise.protocol.trusted import Direction
from stagewise.verifier.attempt.audit_cases import MAX_GROUP_SIZE
from stagewise.verifier.attempt.auditors import Auditors
from stagewise.verifier.attempt.share_audit import open_case
from stagewise.verifier.attempt.shares import Shares
from stagewise.verifier.attempt.work_items import Result, WorkItem

_ResultFilter = Callable[[Result, Direction], bool]


class PathAudit:
    """Audits results on request, and records which operands the other stages have confirmed."""

    def __init__(self, shares: Shares, auditors: Auditors) -> None:
        self._tasks = shares.tasks
        self._work_items = shares.work_items
        self._layout = shares.tasks.codecs.layout
        self._auditors = auditors
        self._confirmed_by_quorum: set[Result] = set()
        self.confirmed_microbatches: set[int] = set()
        """Those whose whole path is confirmed."""

    def compute_prefix_lengths(
        self, passes: Iterable[tuple[WorkItem, Direction]]
    ) -> dict[int, int]:
        """Return, by microbatch, the prefix of its path that contains the operands of `passes`."""
        items = ((work.microbatch, self._count_operands(direction)) for work, direction in passes)
        return dict(sorted(items))

    async def audit_prefixes(self, prefix_lengths: Mapping[int, int]) -> None:
        """Have peers repeat this stage's results within the prefixes that have no verdict.

        If one of a worker's results is refuted, its allies may have confirmed the others. Those
        need a quorum. Leaving them unconfirmed would cancel the strikes of all later stages.
        """

        def needs_quorum(result: Result, direction: Direction) -> bool:
            return result.is_confirmed and not self._is_confirmed(result, refuted_ids[direction])

        auditors = self._auditors
        await self._audit_results(
            prefix_lengths, lambda result, _: not result.is_confirmed, auditors.routine_count
        )
        refuted_ids = {direction: self.collect_refuted_ids(direction) for direction in Direction}
        await self._audit_results(prefix_lengths, needs_quorum, auditors.quorum.size - 1)

    def list_confirmed(self) -> dict[Direction, list[int]]:
        """Return the value of `PathReport.confirmed`."""
        confirmed = {}
        for direction in Direction:
            refuted_ids = self.collect_refuted_ids(direction)
            confirmed[direction] = [
                microbatch
                for microbatch, result in self._collect_results(direction).items()
                if self._is_confirmed(result, refuted_ids)
            ]
        return confirmed

    def collect_refuted_ids(self, direction: Direction) -> set[int]:
        results = self._collect_results(direction).values()
        return {result.worker_id for result in results if result.is_refuted}

    def confirm_prefixes(self, prefix_lengths: Mapping[int, int]) -> None:
        for microbatch, work in self._work_items.items():
            length = prefix_lengths.get(microbatch, 0)
            work.confirmed_operands.update(
                direction for direction in Direction if self._count_operands(direction) <= length
            )
            if length == get_path_length(self._layout.model.stage_count):
                self.confirmed_microbatches.add(microbatch)

    def _get_path_index(self, direction: Direction) -> int:
        return get_path_index(self._layout.model.stage_count, self._layout.stage_index, direction)

    def _count_operands(self, direction: Direction) -> int:
        """The backward pass of the last stage has no operand of its own."""
        return self._get_path_index(Direction.FORWARD if self._layout.is_last else direction)

    def _collect_results(self, direction: Direction) -> dict[int, Result]:
        items = self._work_items.items()
        return {key: work.results[direction] for key, work in items if direction in work.results}

    def _is_confirmed(self, result: Result, refuted_ids: set[int]) -> bool:
        if result.worker_id in refuted_ids:
            return result in self._confirmed_by_quorum and not result.is_refuted
        return result.is_confirmed

    async def _audit_results(
        self, prefix_lengths: Mapping[int, int], needs_audit: _ResultFilter, auditor_count: int
    ) -> None:
        async with asyncio.TaskGroup() as task_group:
            for direction in Direction:
                for group in self._create_groups(prefix_lengths, direction, needs_audit):
                    task_group.create_task(self._audit_group(group, auditor_count))

    def _create_groups(
        self, prefix_lengths: Mapping[int, int], direction: Direction, needs_audit: _ResultFilter
    ) -> list[list[WorkItem]]:
        shares: dict[int, list[WorkItem]] = {}
        for microbatch, result in self._collect_results(direction).items():
            is_requested = prefix_lengths.get(microbatch, 0) > self._get_path_index(direction)
            work = self._work_items[microbatch]
            if direction is Direction.FORWARD:
                # A corrupt output gradient must not make the audit of the output inconclusive.
                work = dataclasses.replace(work, results={direction: result})
            if is_requested and needs_audit(result, direction) and not work.is_refuted:
                shares.setdefault(result.worker_id, []).append(work)
        return [
            share[start : start + MAX_GROUP_SIZE]
            for share in shares.values()
            for start in range(0, len(share), MAX_GROUP_SIZE)
        ]

    async def _audit_group(self, group: list[WorkItem], auditor_count: int) -> None:
        case = await open_case(self._tasks, group, None)
        unconfirmed = await self._auditors.find_unconfirmed(case, auditor_count)
        if not unconfirmed and auditor_count >= self._auditors.quorum.size - 1:
            self._confirmed_by_quorum.update(*(work.results.values() for work in group))

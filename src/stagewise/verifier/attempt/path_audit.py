"""One stage's part in confirming the paths of microbatches. See `stagewise.protocol.paths`."""

import asyncio
import dataclasses
import itertools
from collections.abc import Iterable, Mapping

from stagewise.protocol.paths import get_path_index, get_path_length
from stagewise.protocol.trusted import Direction
from stagewise.verifier.attempt.audit_cases import MAX_GROUP_SIZE, AuditCase
from stagewise.verifier.attempt.auditors import Auditors
from stagewise.verifier.attempt.share_audit import open_case
from stagewise.verifier.attempt.shares import Shares
from stagewise.verifier.attempt.work_items import Result, WorkItem


class PathAudit:
    """Audits results on request, and records which operands the other stages have confirmed."""

    def __init__(self, shares: Shares, auditors: Auditors) -> None:
        self._tasks = shares.tasks
        self._work_items = shares.work_items
        self._layout = shares.tasks.codecs.layout
        self._auditors = auditors
        self.confirmed_microbatches: set[int] = set()
        """Those whose whole path is confirmed."""
        self.cases: list[AuditCase] = []

    def compute_prefix_lengths(
        self, passes: Iterable[tuple[WorkItem, Direction]]
    ) -> dict[int, int]:
        """Return, by microbatch, the prefix of its path that contains the operands of `passes`."""
        items = ((work.microbatch, self._count_operands(direction)) for work, direction in passes)
        return dict(sorted(items))

    async def audit_prefixes(self, prefix_lengths: Mapping[int, int]) -> None:
        """Have a quorum repeat this stage's results within the prefixes that have no verdict.

        Routine auditors can all be allies of a worker that frames other stages with its result.
        """
        backward = self._list_requested(prefix_lengths, Direction.BACKWARD)
        covered = {work.microbatch: prefix_lengths[work.microbatch] for work in backward}
        forward = self._list_requested(prefix_lengths, Direction.FORWARD)
        await self._audit_results(
            backward, [work for work in forward if work.microbatch not in covered]
        )
        # A corrupt output gradient must not make the audit of the output inconclusive.
        await self._audit_results(self._list_requested(covered, Direction.FORWARD))

    def list_confirmed(self) -> dict[Direction, list[int]]:
        """Return the value of `PathReport.confirmed`."""
        return {
            direction: [
                microbatch
                for microbatch, result in self._collect_results(direction).items()
                if result.is_confirmed and not result.is_refuted
            ]
            for direction in Direction
        }

    def are_results_confirmed(self, microbatches: list[int]) -> bool:
        confirmed = self.list_confirmed()
        directions = [Direction.FORWARD] if self._layout.is_first else list(Direction)
        return all(set(confirmed[direction]).issuperset(microbatches) for direction in directions)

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

    def _list_requested(
        self, prefix_lengths: Mapping[int, int], direction: Direction
    ) -> list[WorkItem]:
        """Return the work items to audit, with their results up to `direction`."""
        work_items = []
        for microbatch, result in self._collect_results(direction).items():
            is_requested = prefix_lengths.get(microbatch, 0) > self._get_path_index(direction)
            work = self._work_items[microbatch]
            if direction is Direction.FORWARD:
                work = dataclasses.replace(work, results={direction: result})
            if is_requested and not (result.is_confirmed or work.is_refuted):
                work_items.append(work)
        return work_items

    async def _audit_results(self, *work_lists: list[WorkItem]) -> None:
        shares: dict[tuple[int, ...], list[WorkItem]] = {}
        for work in itertools.chain(*work_lists):
            senders = tuple(result.worker_id for result in work.results.values())
            shares.setdefault(senders, []).append(work)
        async with asyncio.TaskGroup() as task_group:
            for share in shares.values():
                for start in range(0, len(share), MAX_GROUP_SIZE):
                    task_group.create_task(self._audit_group(share[start : start + MAX_GROUP_SIZE]))

    async def _audit_group(self, group: list[WorkItem]) -> None:
        case = await open_case(self._tasks, group, None)
        await self._auditors.find_unconfirmed(case, self._auditors.quorum.size - 1)
        self.cases.append(case)

"""Audits the forward passes of held-out samples, whatever `verification.audit_fraction` is."""

import asyncio

from stagewise.verifier.attempt.auditors import Auditors
from stagewise.verifier.attempt.challenge import split_into_groups
from stagewise.verifier.attempt.share_audit import open_case
from stagewise.verifier.attempt.tasks import StageTasks
from stagewise.verifier.attempt.work_items import WorkItem, group_by_worker


class HeldOutAudit:
    """The held-out results of one attempt at one stage."""

    def __init__(self, tasks: StageTasks, auditors: Auditors) -> None:
        self._tasks = tasks
        self._auditors = auditors
        self._confirmed: list[WorkItem] = []

    def start_audits(self, work_items: list[WorkItem]) -> list[asyncio.Task[None]]:
        for work in work_items:
            work.is_audited = True
        return [
            asyncio.create_task(self._audit_group(group))
            for share in group_by_worker(work_items)
            for group in split_into_groups(share)
        ]

    def compute_losses(self) -> dict[int, float]:
        """Return the value of `ReduceReport.held_out_losses`."""
        codecs, is_evicted = self._tasks.codecs, self._tasks.pool.detector.is_evicted
        work_items = [work for work in self._confirmed if not is_evicted(work.link.worker_id)]
        losses = [0.0] * len(work_items)
        if work_items and codecs.layout.is_last:
            losses = codecs.decode_outputs([work.output for work in work_items]).mean(1).tolist()
        return {work.microbatch: loss for work, loss in zip(work_items, losses, strict=True)}

    async def _audit_group(self, group: list[WorkItem]) -> None:
        extra_count = self._tasks.pool.detector.count_extra_auditors(group[0].link.worker_id)
        extra_count += any(work.is_flagged for work in group)
        case = await open_case(self._tasks, group, None)
        if not await self._auditors.find_unconfirmed(case, 1 + extra_count):
            self._confirmed += group

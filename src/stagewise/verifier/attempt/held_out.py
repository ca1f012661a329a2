"""Audits the forward passes of held-out samples, whatever `verification.audit_fraction` is."""

import asyncio

from stagewise.verifier.attempt.audit_cases import AuditCase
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
        self._cases: list[AuditCase] = []
        """Those that are confirmed."""

    def start_audits(self, work_items: list[WorkItem]) -> list[asyncio.Task[None]]:
        for work in work_items:
            work.is_audited = True
        return [
            asyncio.create_task(self._audit_group(group))
            for share in group_by_worker(work_items)
            for group in split_into_groups(share)
        ]

    async def repeat_audits(self) -> None:
        """Replace the reviews of the workers that were evicted or struck since."""
        cases, self._cases = self._cases, []
        await asyncio.gather(*map(self._audit_case, cases))

    def collect_worker_ids(self) -> set[int]:
        """Return the workers on whose results or reviews the losses rely."""
        return {key for case in self._cases for key in case.claimant_ids | case.confirming_ids}

    def compute_losses(self) -> dict[int, float]:
        """Return the value of `ReduceReport.held_out_losses`."""
        codecs, is_evicted = self._tasks.codecs, self._tasks.pool.detector.is_evicted
        confirmed = (work for case in self._cases for work in case.work_items)
        work_items = [work for work in confirmed if not is_evicted(work.link.worker_id)]
        losses = [0.0] * len(work_items)
        if work_items and codecs.layout.is_last:
            losses = codecs.decode_outputs([work.output for work in work_items]).mean(1).tolist()
        return {work.microbatch: loss for work, loss in zip(work_items, losses, strict=True)}

    async def _audit_group(self, group: list[WorkItem]) -> None:
        await self._audit_case(await open_case(self._tasks, group, None))

    async def _audit_case(self, case: AuditCase) -> None:
        extra_count = max(map(self._tasks.pool.detector.count_extra_auditors, case.claimant_ids))
        extra_count += any(work.is_flagged for work in case.work_items)
        auditor_count = self._auditors.count_routine_auditors() + extra_count
        if not await self._auditors.find_unconfirmed(case, auditor_count):
            self._cases.append(case)

"""Verifies one worker's share: peers audit its claims while its upload is in transit."""

import asyncio
import enum
import functools
from collections.abc import Sequence

from stagewise.verifier.attempt.inspection import Inspection
from stagewise.verifier.audits.audit import start_audit
from stagewise.verifier.audits.auditors import Auditors
from stagewise.verifier.audits.gross_results import (
    examine_upload,
    is_withholding_justified,
    sample_features,
)
from stagewise.verifier.scheduling.link import WorkerLink
from stagewise.verifier.upload_transfer import UploadTransfer, is_repetition_faster
from stagewise.verifier.work_items import UploadClaim


class Verdict(enum.Enum):
    """What becomes of a share."""

    ACCEPT = enum.auto()
    REDO_UPLOAD = enum.auto()
    """Nothing speaks against its hand-offs, so a peer can supply the weight gradient."""
    REJECT = enum.auto()


class ShareCheck:
    """One claimed upload, and the hand-offs of its share. Creating it starts their audit."""

    def __init__(
        self, auditors: Auditors, inspection: Inspection, link: WorkerLink, upload: UploadClaim
    ) -> None:
        self.upload = upload
        self.link = link
        self._auditors = auditors
        self._inspection = inspection
        self._tasks = tasks = auditors.tasks
        self._has_payload = False
        is_sampled = (
            tasks.host.random.random() < tasks.pool.config.verification.audit_fraction
            # The codec's noise can hide the gradient of a dropped microbatch from the checksum.
            or tasks.has_excluded_work(upload.share)
            or any(len(work.worker_ids) > 1 or work.may_have_late_reply for work in upload.share)
            or inspection.inspector.needs_loss_audits()
            or upload.is_withheld
        )
        self._auditor_count = auditors.count_routine_auditors() if is_sampled else 0
        self._first_audit = start_audit(auditors, upload.share, self._auditor_count, upload)

    async def verify_upload(self) -> Verdict:
        upload = self.upload
        if upload.is_violation:  # It is not finite, and has no payload.
            self._inspection.record_upload_flag(upload)
            await self._first_audit
            return self._decide_verdict()
        if upload.is_withheld:
            await self._first_audit
            if not upload.is_confirmed:
                return self._decide_verdict()
        transfer = UploadTransfer(self._tasks, self.link, upload)
        transfer.expects_auditors = True
        upload.on_equal_review = functools.partial(self._add_sender, transfer)
        fetch = asyncio.create_task(self._fetch_payload(transfer))
        try:
            await self._first_audit
            transfer.stop_expecting_auditors()
            if self._auditors.is_outvoted(upload.worker_id) and not upload.is_confirmed:
                return self._decide_verdict()
            self._has_payload = await fetch or await self._fetch_from_one_worker(transfer)
        finally:
            upload.on_equal_review = None
            fetch.cancel()
        if not upload.is_confirmed:
            examine_upload(self._tasks, upload)
        if self._has_payload:
            is_repeated = upload.is_audited and bool(upload.is_confirmed and upload.reviews)
            await self._inspection.inspect_upload(upload, is_repeated)
            if upload.is_confirmed and all(work.is_confirmed for work in upload.share):
                await sample_features(self._tasks, upload.share)
                if upload.is_withheld and not await is_withholding_justified(self._tasks, upload):
                    self._tasks.pool.add_failure(upload.worker_id)  # The transfer began late.
        if upload.flag is None:
            return self._decide_verdict()
        self._auditor_count = self._auditors.count_routine_auditors()
        return await self.repeat_audit()

    async def repeat_audit(self, added_links: Sequence[WorkerLink] = ()) -> Verdict:
        """Audit further if there has been a flag, a dispute, a strike or an eviction since."""
        upload = self.upload
        await start_audit(self._auditors, upload.share, self._auditor_count, upload, added_links)
        return self._decide_verdict()

    async def _fetch_payload(self, transfer: UploadTransfer) -> bool:
        tasks, pool = self._tasks, self._tasks.pool
        size = pool.upload_sizes[self.upload.upload_format.codec]
        await pool.upload_budget.reserve_bytes(tasks.attempt, size, len(pool.selection.links))
        return await transfer.fetch_payload()

    def _add_sender(self, transfer: UploadTransfer, link: WorkerLink) -> None:
        """After a strike, a worker vouches only for a whole upload, whose digest it checks."""
        has_strike = self._tasks.pool.detector.count_strikes(link.worker_id)
        if not (has_strike or self._auditors.needs_quorum(self.upload) or link is self.link):
            transfer.add_auditor(link)

    async def _fetch_from_one_worker(self, failed: UploadTransfer) -> bool:
        """Auditors have computed the same bytes, so a failed transfer needs no new claim or audit.

        The right bytes then show who sent wrong parts.
        """
        upload, pool = self.upload, self._tasks.pool
        if not upload.is_confirmed:
            return False
        sources = [] if failed.has_source_failed else [self.link]
        if not self._auditors.needs_quorum(upload):
            size = pool.upload_sizes[upload.upload_format.codec]
            sources += [
                link
                for link in map(pool.links.get, upload.list_supporter_ids()[1:])
                if link and not is_repetition_faster(pool, upload, size, [link])
            ]
        for link in sorted(sources, key=lambda link: -link.timing.deadline_speed.uplink):
            if link.is_overdue or link.worker_id in self._auditors.collect_excluded_ids():
                continue
            if await UploadTransfer(self._tasks, link, upload).fetch_payload():
                await failed.blame_wrong_parts()
                return True
        return False

    def _decide_verdict(self) -> Verdict:
        upload = self.upload
        if any(work.is_tainted for work in upload.share):
            return Verdict.REJECT
        if upload.is_confirmed and upload.is_violation:  # Any peer would send the same.
            return Verdict.REJECT
        return Verdict.ACCEPT if upload.is_confirmed and self._has_payload else Verdict.REDO_UPLOAD

"""Collects verified uploads that cover exactly a set of microbatches.

An upload is one worker's sum over a fixed list of microbatches. If the set loses one of them, the
whole upload is discarded and the worker sends a new one, so a microbatch is never partly applied
and never subtracted. That also makes it safe to collect uploads early, for the expected set.
"""

import asyncio
from collections.abc import Callable, Collection, Container, Coroutine, Sequence
from dataclasses import dataclass
from typing import Any

from stagewise.protocol.base import RequestError
from stagewise.storage.blob_progress import cancel_tasks
from stagewise.verifier.attempt.inspection import Inspection
from stagewise.verifier.attempt.share_check import ShareCheck, Verdict
from stagewise.verifier.attempt.shares import Shares
from stagewise.verifier.audits.auditors import Auditors
from stagewise.verifier.scheduling.link import WorkerLink
from stagewise.verifier.scheduling.pool import NO_WORKER_CAUSE
from stagewise.verifier.work_items import UploadClaim, WorkItem, group_by_worker

# Every worker that redoes a part of a share sends a full-size upload. Each redo in an attempt
# therefore uses one worker fewer than the last, or many failures would multiply the traffic.
REDO_WORKER_COUNT = 3


@dataclass(eq=False)
class _Entry:
    share: list[WorkItem]
    task: asyncio.Task[None] | None = None
    check: ShareCheck | None = None
    is_accepted: bool = False


class Uploads:
    """The uploads of one attempt at one stage. Each work item is in at most one."""

    def __init__(self, shares: Shares, auditors: Auditors, inspection: Inspection) -> None:
        self._shares = shares
        self._auditors = auditors
        self._inspection = inspection
        self.rejected: set[WorkItem] = set()
        """No upload can cover these."""
        self.confirmed_violations: list[UploadClaim] = []
        """They wait for the other stages' audits, because a corrupt operand can explain them."""
        self._entries: list[_Entry] = []
        self._tasks: list[asyncio.Task[None]] = []
        self._redo_worker_count = REDO_WORKER_COUNT
        self.on_acceptance: Callable[[], None] = lambda: None

    def list_accepted(self) -> list[ShareCheck]:
        return [entry.check for entry in self._entries if entry.check and entry.is_accepted]

    def start_upload(self, share: list[WorkItem]) -> None:
        """A redo may already cover a part of `share`."""
        covered = {work for entry in self._entries for work in entry.share}
        if share := [work for work in share if work not in covered]:
            self._entries.append(entry := _Entry(share))
            self._start_task(entry, self._collect_upload(entry))

    def cover_work(self, work_items: Collection[WorkItem]) -> None:
        """Discard the uploads that have other work, and start those that are missing."""
        self.rejected.update(work for work in work_items if work.is_tainted)
        missing = dict.fromkeys(work for work in work_items if work not in self.rejected)
        for entry in list(self._entries):
            if all(work in missing for work in entry.share):
                for work in entry.share:
                    del missing[work]
            else:
                self._remove_entry(entry)
                cancel_tasks([entry.task] if entry.task else [])
        # A lost worker's microbatches join the uploads that start anyway.
        active = self._shares.active
        links = dict.fromkeys(work.link for work in missing if work.link in active)
        for work in missing:
            if work.link not in active:
                self._shares.merge_work(work, links)
        for share in group_by_worker(missing):
            self.start_upload(share)

    def repeat_audit(self, check: ShareCheck, added_links: Sequence[WorkerLink] = ()) -> None:
        """Withdraw the acceptance of `check`, until `ShareCheck.repeat_audit` renews it."""

        async def renew_verdict() -> None:
            self._apply_verdict(entry, await check.repeat_audit(added_links))

        entry = next(entry for entry in self._entries if entry.check is check)
        entry.is_accepted = False
        self._start_task(entry, renew_verdict())

    def repeat_imprecise_uploads(self) -> bool:
        """Request the uploads that `Escalation` selects again. Return whether there are any."""
        accepted = {
            item.check.upload: item for item in self._entries if item.check and item.is_accepted
        }
        selected = self._inspection.escalation.select_repetitions(list(accepted))
        for entry in map(accepted.__getitem__, selected):
            self._remove_entry(entry)
            self.start_upload(entry.share)
        return bool(selected)

    def escalate_violations(self, tainted: Container[int]) -> None:
        """`tainted` has the microbatches with a hand-off that another stage has not confirmed."""
        while self.confirmed_violations:
            upload = self.confirmed_violations.pop()
            if not any(work.microbatch in tainted for work in upload.share):
                self._inspection.escalation.record_confirmation(upload)

    async def wait_for_verdicts(self) -> None:
        """Cancelling this call cancels no upload."""
        for task in self._tasks:
            if not task.done():
                await asyncio.wait([task])
            if not task.cancelled():
                task.result()

    def cancel_uploads(self) -> None:
        """Their audits continue."""
        cancel_tasks(self._tasks)

    def _start_task(self, entry: _Entry, coroutine: Coroutine[Any, Any, None]) -> None:
        entry.task = asyncio.create_task(coroutine)
        self._tasks.append(entry.task)

    async def _collect_upload(self, entry: _Entry) -> None:
        # A claim is audited even if its upload is discarded before it arrives.
        self._auditors.audit_tasks.append(claim := asyncio.create_task(self._request_claim(entry)))
        await asyncio.shield(claim)
        if entry.check is None:
            return self._redo_upload(entry)
        self._apply_verdict(entry, await entry.check.verify_upload())

    async def _request_claim(self, entry: _Entry) -> None:
        share, shares = entry.share, self._shares
        link = share[0].link
        is_shared = not shares.pool.is_suspect(link.worker_id)
        codec = self._inspection.choose_gradient_codec(share, is_shared)
        if link in shares.active and (upload := await shares.tasks.request_upload(share, codec)):
            entry.check = ShareCheck(self._auditors, self._inspection, link, upload)

    def _remove_entry(self, entry: _Entry) -> None:
        """Its audit may continue, but needs no payload."""
        self._entries.remove(entry)
        if entry.check is not None:
            entry.check.upload.payload = memoryview(b"")

    def _apply_verdict(self, entry: _Entry, verdict: Verdict) -> None:
        assert entry.check is not None
        escalation, upload = self._inspection.escalation, entry.check.upload
        if verdict is Verdict.ACCEPT and escalation.is_rejected(upload):
            verdict = Verdict.REJECT
        match verdict:
            case Verdict.ACCEPT:
                entry.is_accepted = True
                self.on_acceptance()
            case Verdict.REDO_UPLOAD:
                self._redo_upload(entry)
            case Verdict.REJECT:
                tainted = [work for work in entry.share if work.is_tainted]
                if upload.is_violation and not tainted:
                    self.confirmed_violations.append(upload)
                # A worker that took over from a refuted one keeps the rest of its share.
                self.rejected.update(tainted or entry.share)
                self._remove_entry(entry)

    def _redo_upload(self, entry: _Entry) -> None:
        """Have peers supply the weight gradient, so that no other stage's uploads change."""
        share, shares = entry.share, self._shares
        self._remove_entry(entry)
        shares.remove_link(share[0].link)
        if not shares.active.links and self._auditors.problem:
            raise RequestError("stalled", f"{NO_WORKER_CAUSE}: {self._auditors.problem}")
        part_count = max(1, min(self._redo_worker_count, len(share), len(shares.active.links)))
        self._redo_worker_count -= 1
        for offset in range(part_count):
            shares.reassign_work(part := share[offset::part_count])
            self.start_upload(part)

"""Reaches a verdict on every claim of an attempt, and sums the uploads of the admitted work."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Container, Iterable

from torch import Tensor

from stagewise.detection.uploads.magnitude import flag_large_uploads
from stagewise.protocol.base import RequestError
from stagewise.protocol.payloads import get_content
from stagewise.protocol.trusted import AuditReport, Direction, ReduceReport
from stagewise.verifier.attempt.gradient_sum import compute_squared_norm
from stagewise.verifier.attempt.inspection import Inspection
from stagewise.verifier.attempt.known_answers import KnownLosses
from stagewise.verifier.attempt.running_sum import RunningSum
from stagewise.verifier.attempt.share_check import ShareCheck
from stagewise.verifier.attempt.shares import Shares
from stagewise.verifier.attempt.uploads import Uploads
from stagewise.verifier.audits.audit import start_audit
from stagewise.verifier.audits.auditors import Auditors, Need
from stagewise.verifier.scheduling.link import WorkerLink
from stagewise.verifier.work_items import Claim, WorkItem, group_by_worker


class Reduction:
    """The rounds of one attempt at one stage."""

    def __init__(self, shares: Shares, auditors: Auditors, inspection: Inspection) -> None:
        self._shares = shares
        self._tasks = shares.tasks
        self.auditors = auditors
        self.uploads = uploads = Uploads(shares, auditors, inspection)
        self.running_sum = RunningSum(
            self._tasks.host,
            self._tasks.codecs,
            lambda: [check.upload for check in uploads.list_accepted()],
        )
        uploads.on_acceptance = self.running_sum.add_accepted_uploads
        self._escalation = inspection.escalation
        self._known_losses = KnownLosses(shares, auditors, inspection)
        self._held_out: list[WorkItem] = []
        self._held_out_auditor_count = 0
        self.admitted: list[WorkItem] = []
        self.audited_counts = Counter[int]()
        """By worker ID, the microbatches that it has confirmed, as of the last round."""
        self.gradient_sum: Tensor | None = None
        """The sum over `admitted`, if the last round rejected nothing."""

    def begin_collection(
        self, passed: list[WorkItem], held_out: list[WorkItem], expects_admission: bool
    ) -> None:
        """Start the audits and the uploads, while the backward pass is still at earlier stages."""
        self._held_out = held_out
        self._held_out_auditor_count = self.auditors.count_routine_auditors() if held_out else 0
        self._audit_held_out()
        self.audit_unused_work(set(passed))
        if passed:
            self._known_losses.start_check()
        if expects_admission:
            self.uploads.cover_work(passed)

    def audit_unused_work(self, used: Container[WorkItem]) -> None:
        self.audit_dropped_work(
            item for item in self._shares.work_items.values() if item not in used
        )

    def audit_dropped_work(self, work_items: Iterable[WorkItem]) -> None:
        """A worker thus gains nothing from corruption that only a later stage flags."""
        unaudited = [
            work
            for work in work_items
            if not all(item.is_audited for item in work.results.values())
        ]
        self._audit_shares(unaudited, auditor_count=1)

    async def run_round(self, admitted: list[int]) -> ReduceReport:
        uploads = self.uploads
        self.admitted = [self._shares.work_items[index] for index in admitted]
        self.gradient_sum = None
        self.audit_unused_work(set(self.admitted))
        uploads.cover_work(self.admitted)
        self.running_sum.start_batches()
        asked_ids: set[int] = set()
        await self._wait_for_verdicts()
        # A review can give a strike or an eviction, after which earlier verdicts need more reviews.
        while uploads.rejected.isdisjoint(self.admitted):
            self._flag_large_uploads()
            distrust = self._describe_distrust()
            for check in uploads.list_accepted():
                uploads.repeat_audit(check)
            self._audit_held_out()
            await self._wait_for_verdicts()
            self._flag_large_uploads()
            is_stable = self._describe_distrust() == distrust
            if is_stable and uploads.rejected.isdisjoint(self.admitted):
                if not (
                    uploads.repeat_imprecise_uploads() or self._request_missing_audits(asked_ids)
                ):
                    break
                await self._wait_for_verdicts()
        return await self._create_report()

    async def finish_audits(
        self, admitted: list[int], timeout_seconds: float | None
    ) -> AuditReport:
        """Audit all work of a refused attempt, as far as the timeout allows."""
        self.uploads.cancel_uploads()
        self.uploads.on_acceptance = lambda: None  # The cycle would retain all hand-offs.
        self.running_sum.discard_sum()
        work_items = [self._shares.work_items[index] for index in admitted]
        self._audit_shares(work_items, self.auditors.count_routine_auditors())
        self.audit_unused_work(())
        problem: str | None = "their audits did not finish"
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._known_losses.wait_for_answer()
                await self.auditors.wait_for_audits()
                problem = None
        self.auditors.problem = self.auditors.problem or problem
        confirmed = [work.microbatch for work in work_items if work.is_confirmed]
        if self._escalation.is_quorum_refuted or self.uploads.confirmed_violations:
            confirmed = []  # The baselines would follow the refused results.
        return AuditReport(confirmed, self._list_tainted())

    def cancel_tasks(self) -> None:
        self.uploads.cancel_uploads()
        self.uploads.on_acceptance = lambda: None  # The cycle would retain all hand-offs.
        self.running_sum.discard_sum()
        self._known_losses.cancel_check()
        self.auditors.cancel_audits()

    def _flag_large_uploads(self) -> None:
        uploads = [check.upload for check in self.uploads.list_accepted()]
        flags = flag_large_uploads(
            [upload.magnitude for upload in uploads], self.auditors.quorum.size
        )
        for upload, flag in zip(uploads, flags, strict=True):
            upload.flag = flag or upload.flag

    def _describe_distrust(self) -> object:
        """Return a value that changes if a confirmed claim may need further reviews."""
        claims = [
            item for work in (*self.admitted, *self._held_out) for item in work.results.values()
        ]
        uploads = [check.upload for check in self.uploads.list_accepted()]
        needs_quorum = self.auditors.needs_quorum
        return self.auditors.collect_excluded_ids(), set(filter(needs_quorum, (*claims, *uploads)))

    def _audit_shares(self, work_items: list[WorkItem], auditor_count: int) -> None:
        """Separate audits spread the work over the auditors."""
        for share in group_by_worker(work_items):
            start_audit(self.auditors, share, auditor_count)

    def _audit_held_out(self) -> None:
        """They are audited whatever `verification.audit_fraction` is."""
        self._audit_shares(self._held_out, self._held_out_auditor_count)

    async def _wait_for_verdicts(self) -> None:
        await self.uploads.wait_for_verdicts()
        await self._known_losses.wait_for_answer()
        await self.auditors.wait_for_audits()

    def _request_missing_audits(self, asked_ids: set[int]) -> bool:
        """Return False if a quorum has confirmed the step. Otherwise ask more workers, or refuse.

        Each of them audits a random share, and is added to `asked_ids`. A contributor confirms no
        other's share, except through the cohort's statistics, on which a run with `audit_fraction`
        below 1 relies.
        """
        auditors, accepted = self.auditors, self.uploads.list_accepted()
        worker_ids = set(self._count_confirmations(check.upload for check in accepted))
        contributor_ids = {check.link.worker_id for check in accepted}
        if len(contributor_ids) == 1 or self._tasks.pool.config.verification.audit_fraction < 1:
            worker_ids |= contributor_ids
        quorum = auditors.quorum
        if quorum.can_confirm(worker_ids):
            return False
        missing_count = quorum.required_count - quorum.count_votes(worker_ids)
        mean_size = len(self.admitted) // len(accepted)
        excluded_ids = worker_ids | asked_ids
        links = auditors.draw_auditors(missing_count, mean_size, excluded_ids, Need.LAST_RESORT)
        if not links:
            cause = quorum.describe_shortage(worker_ids, "answered")
            raise RequestError("stalled", cause)
        added_links: dict[ShareCheck, list[WorkerLink]] = {}
        for link in links:
            asked_ids.add(link.worker_id)
            checks = [check for check in accepted if check.link.worker_id != link.worker_id]
            sizes = [len(check.upload.share) for check in checks]
            added_links.setdefault(self._tasks.host.random.choices(checks, sizes)[0], []).append(
                link
            )
        for check, links in added_links.items():
            self.uploads.repeat_audit(check, links)
        return True

    def _count_confirmations(self, claims: Iterable[Claim]) -> Counter[int]:
        """Return, by worker ID, the valid reviews that agree with a peer's claim."""
        excluded_ids = self.auditors.collect_excluded_ids()
        return Counter(
            worker_id
            for claim in claims
            for worker_id in claim.list_supporter_ids()[1:]
            if worker_id not in excluded_ids
        )

    def _list_tainted(self) -> list[int]:
        return [index for index, work in self._shares.work_items.items() if work.is_tainted]

    async def _create_report(self) -> ReduceReport:
        tasks, codecs = self._tasks, self._tasks.codecs
        rejected = [work.microbatch for work in self.admitted if work in self.uploads.rejected]
        self.audited_counts = self._count_audits()
        held_out = [work for work in self._held_out if work.is_confirmed]
        claims = [work.results[Direction.FORWARD] for work in held_out]
        held_out_ids = {claim.worker_id for claim in claims} | set(
            self._count_confirmations(claims)
        )
        losses = [0.0] * len(held_out)
        if held_out and codecs.layout.is_last:
            losses = self._decode_losses(held_out).tolist()
        squared_norm = loss_sum = 0.0
        if not rejected:
            self._known_losses.require_right_answer()
            await self.running_sum.stop_batches()
            self.gradient_sum, squared_norm, loss_sum = await tasks.host.run_blocking(
                self._compute_sums
            )
        return ReduceReport(
            rejected,
            self._list_tainted(),
            {work.microbatch: list(ids) for work in self.admitted if (ids := work.worker_ids)[1:]},
            squared_norm,
            loss_sum,
            tasks.pool.detector.get_eviction_decisions(),
            {work.microbatch: loss for work, loss in zip(held_out, losses, strict=True)},
            self._shares.scheduled_held_out,
            sorted(held_out_ids),
        )

    def _decode_losses(self, work_items: list[WorkItem]) -> Tensor:
        outputs = [get_content(work.output) for work in work_items]
        labels = [work.labels for work in work_items]
        return self._tasks.codecs.decode_counted_losses(outputs, labels)

    def _count_audits(self) -> Counter[int]:
        """The commit names every worker that it relies on, so that an eviction can refuse it."""
        counts = Counter[int]()
        for direction in Direction:
            results = (work.results.get(direction) for work in self._shares.work_items.values())
            counts |= self._count_confirmations(filter(None, results))
        uploads = [check.upload for check in self.uploads.list_accepted()]
        right_id = self._known_losses.right_id
        if right_id is not None and all(upload.worker_id != right_id for upload in uploads):
            counts |= Counter([right_id])
        return counts | self._count_confirmations(uploads)

    def _compute_sums(self) -> tuple[Tensor, float, float]:
        """Return the sum of the uploads, its squared norm, and the sum of the admitted losses."""
        codecs, total, loss_sum = self._tasks.codecs, self.running_sum.complete_sum(), 0.0
        if codecs.layout.is_last:
            loss_sum = float(self._decode_losses(self.admitted).sum())
        return total, compute_squared_norm(codecs.layout, total), loss_sum

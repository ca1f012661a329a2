"""Collects, verifies and sums the weight gradients of exactly the admitted microbatches.

An upload is one worker's sum over a fixed set of microbatches. If a later round removes one of
them, the whole upload is discarded and the worker sends a new one, so a microbatch is never
partly applied and never subtracted. That also makes it safe to collect uploads early, for the set
that this stage expects the coordinator to admit.
"""

import asyncio
from collections.abc import Container, Sequence

from torch import Tensor

from stagewise.numerics.parallel import get_task_thread_count, map_tasks
from stagewise.protocol.base import RequestError
from stagewise.protocol.status import REPAIR_ADVICE
from stagewise.protocol.trusted import Direction, ReduceReport
from stagewise.verifier.attempt.auditors import Auditors
from stagewise.verifier.attempt.gradient_sum import (
    compute_squared_norm,
    compute_upload_factors,
    sum_uploads,
)
from stagewise.verifier.attempt.held_out import HeldOutAudit
from stagewise.verifier.attempt.known_answers import LossCheck, check_known_losses, has_known_losses
from stagewise.verifier.attempt.share_audit import ShareAudit, Verdict, audit_unused_results
from stagewise.verifier.attempt.shares import Shares
from stagewise.verifier.attempt.upload_requests import UploadRequests
from stagewise.verifier.attempt.work_items import WorkItem, group_by_worker

# Every worker that redoes a part of a share sends a full-size upload. Each redo in an attempt
# therefore uses one worker fewer than the last, or many failures would multiply the traffic.
REDO_WORKER_COUNT = 3


class Reduction:
    """The rounds of one attempt at one stage."""

    def __init__(self, shares: Shares, auditors: Auditors) -> None:
        self._shares = shares
        self._tasks = shares.tasks
        self._auditors = auditors
        self._held_out_audit = HeldOutAudit(shares.tasks, auditors)
        self.upload_requests = UploadRequests(shares)
        self.accepted: list[ShareAudit] = []
        self._rejected: set[int] = set()
        self._verdicts: dict[int, set[Verdict]] = {}
        """By worker ID, on all its uploads."""
        self._postponed_shares: list[list[WorkItem]] = []
        """Their uploads failed on operands that are not confirmed yet."""
        self._failed_shares: list[list[WorkItem]] = []
        """Postponed shares whose operands are confirmed. The next round has peers redo them."""
        self._background_tasks: list[asyncio.Task] = []
        self._loss_check: asyncio.Task[LossCheck] | None = None
        self._redo_worker_count = REDO_WORKER_COUNT
        get_record = shares.pool.detector.get_record
        self._initial_records = {key: get_record(key) for key in shares.active.links}
        self.admitted: list[int] = []
        self.auditor_ids: set[int] = set()
        """The workers on whose confirmations the verdicts of the last round rely."""
        self.gradient_sum: Tensor | None = None
        """The sum over `admitted`, if the last round rejected nothing."""

    def begin_collection(
        self, passed: list[int], held_out: list[WorkItem], expects_admission: bool
    ) -> None:
        """Start the audits and the uploads, while the backward pass is still at earlier stages."""
        self._background_tasks += self._held_out_audit.start_audits(held_out)
        self._audit_others(set(passed))
        if passed and has_known_losses(self._tasks):
            self._start_loss_check()
        if expects_admission:
            self._background_tasks.append(asyncio.create_task(self._collect_uploads(passed)))

    async def finish_audits(self, timeout_seconds: float | None) -> bool:
        """Audit what a refusal leaves unused. Return whether that ended within the timeout."""
        if self._background_tasks:
            self._audit_others(())
            await asyncio.wait(self._background_tasks, timeout=timeout_seconds)
        return all(task.done() for task in self._background_tasks)

    def cancel(self) -> None:
        self.upload_requests.cancel()
        for task in self._background_tasks:
            task.cancel()
            task.add_done_callback(lambda task: task.cancelled() or task.exception())

    def confirm_passed_shares(self) -> None:
        """Call it once the attempt has ended, so that no audit can refute a result any more."""
        detector = self._tasks.pool.detector
        for worker_id, verdicts in self._verdicts.items():
            if (
                detector.get_record(worker_id).admitted_strike_attempts
                and verdicts == {Verdict.ACCEPT}
                and not self._has_rejected_result(worker_id)
            ):
                detector.confirm_admitted_share(worker_id, self._tasks.attempt)

    def list_required_operands(self) -> list[tuple[WorkItem, Direction]]:
        """Return the passes whose operands must be confirmed before peers redo an upload."""
        return [(work, Direction.BACKWARD) for share in self._postponed_shares for work in share]

    def settle_postponed_shares(self) -> None:
        """If operands stay unconfirmed, the same worker uploads again without them."""
        for share in self._postponed_shares:
            if unconfirmed := _list_unconfirmed_microbatches(share):
                self._rejected.update(unconfirmed)
            else:
                self._shares.deactivate_link(share[0].link)
                self._failed_shares.append(share)
        self._postponed_shares = []

    async def run_round(self, admitted: list[int]) -> None:
        """Reach a verdict on the uploads of `admitted`, or postpone it."""
        admitted_set, work_items = set(admitted), self._shares.work_items
        await self._wait_for_background_tasks()
        self.upload_requests.is_early = False
        self.admitted, self.gradient_sum = admitted, None
        self._rejected &= admitted_set
        self._rejected.update(index for index in admitted if work_items[index].is_refuted)
        self._audit_others(admitted_set)
        current = [
            audit
            for audit in self.accepted
            if all(work.microbatch in admitted_set for work in audit.share)
        ]
        failed = [
            [work for work in share if work.microbatch in admitted_set]
            for share in self._failed_shares
        ]
        self._failed_shares = []
        shares = [*(audit.share for audit in current), *failed, *self._postponed_shares]
        covered = self._rejected | {work.microbatch for share in shares for work in share}
        missing = [index for index in admitted if index not in covered]
        is_settled = await self._verify_shares(current, missing, failed)
        asked_ids: set[int] = set()
        while not (self._rejected or self._postponed_shares) and (
            not is_settled or await self._request_missing_audits(asked_ids)
        ):
            is_settled = await self._verify_shares(self.accepted, [])
        await self._wait_for_background_tasks()
        await self._held_out_audit.repeat_audits()
        await self._repeat_loss_check()

    async def create_report(self, needs_sums: bool) -> ReduceReport:
        """Describe the last round."""
        admitted, work_items = self.admitted, self._shares.work_items
        cases = (case for audit in self.accepted for case in audit.list_cases())
        self.auditor_ids = {worker_id for case in cases for worker_id in case.confirming_ids}
        if len(self._add_contributors(self.auditor_ids)) < self._auditors.quorum.required_count:
            self.auditor_ids = self._collect_reviewer_ids()  # Suspects complete the quorum.
        squared_norm = loss_sum = 0.0
        if needs_sums and not self._rejected:
            self._require_known_losses()
            self.gradient_sum, squared_norm, loss_sum = await self._tasks.host.run_blocking(
                self._compute_sums
            )
        added_workers = {
            index: list(worker_ids)
            for index in admitted
            if len(worker_ids := work_items[index].worker_ids) > 1
        }
        decisions = self._tasks.pool.detector.get_eviction_decisions()
        held_out = self._held_out_audit.compute_losses(), self._shares.scheduled_held_out
        return ReduceReport(
            sorted(self._rejected),
            added_workers,
            squared_norm,
            loss_sum,
            decisions,
            *held_out,
            held_out_worker_ids=sorted(self._held_out_audit.collect_worker_ids()),
        )

    def _start_loss_check(self) -> None:
        self._loss_check = asyncio.create_task(check_known_losses(self._shares))
        self._background_tasks.append(self._loss_check)

    async def _repeat_loss_check(self) -> None:
        """Replace the right answer of a worker that was evicted since."""
        while self._loss_check is not None:
            right_id = self._loss_check.result().right_id
            if right_id is None or not self._tasks.pool.detector.is_evicted(right_id):
                return
            self._start_loss_check()
            await self._wait_for_background_tasks()

    def _require_known_losses(self) -> None:
        if self._loss_check is None:
            return
        right_id, wrong_ids = self._loss_check.result()
        if right_id is not None:
            if all(audit.link.worker_id != right_id for audit in self.accepted):
                # The ledger refuses a commit that names a worker which is evicted meanwhile.
                self.auditor_ids.add(right_id)
                self._auditors.credited_counts.setdefault(right_id, 1)
            return
        for worker_id in wrong_ids:  # Otherwise they could refuse attempts at no cost.
            self._tasks.pool.detector.add_failure(worker_id)
        cause = "no contributor returned the right losses for a test input"
        raise RequestError("stalled", f"{cause}. {REPAIR_ADVICE}")

    async def _wait_for_background_tasks(self) -> None:
        for task in self._background_tasks:
            await asyncio.wait([task])  # A refusal cancels this round, and still needs the audits.
            task.result()

    async def _verify_shares(
        self,
        audits: list[ShareAudit],
        microbatches: list[int],
        failed_shares: Sequence[list[WorkItem]] = (),
    ) -> bool:
        """Decide `audits` again, collect the uploads of `microbatches`, and redo `failed_shares`.

        Return False if that drew an auditor, whose review can change the other verdicts.
        """
        self.accepted, draw_count = [], self._auditors.draw_count
        async with asyncio.TaskGroup() as group:
            for audit in audits:
                group.create_task(self._apply_verdict(audit))
            for share in filter(None, failed_shares):
                group.create_task(self._redo_upload(share))
            await self._collect_uploads(microbatches)
        return self._auditors.draw_count == draw_count

    async def _request_missing_audits(self, asked_ids: set[int]) -> bool:
        """Return False if a quorum has confirmed the step. Otherwise ask more workers, or refuse.

        Each of them audits a random group, and is added to `asked_ids`.
        """
        quorum, worker_ids = (
            self._auditors.quorum,
            self._add_contributors(self._collect_reviewer_ids()),
        )
        if (missing_count := quorum.required_count - len(worker_ids)) <= 0:
            return False
        sizes = [len(audit.share) for audit in self.accepted]
        sampled = self._tasks.host.random.choices(self.accepted, sizes, k=missing_count)
        # The only workers left to ask can be the claimants of the sampled shares.
        for audits in (sampled, self.accepted):
            cases = [await audit.draw_case() for audit in audits]
            if drawn_ids := await self._auditors.add_auditors(cases, worker_ids | asked_ids):
                asked_ids |= drawn_ids
                return True
        raise RequestError("stalled", quorum.describe_shortage(len(worker_ids), "answered"))

    def _collect_reviewer_ids(self) -> set[int]:
        cases = (case for audit in self.accepted for case in audit.list_cases())
        return {worker_id for case in cases for worker_id in case.reviews}

    def _add_contributors(self, auditor_ids: set[int]) -> set[int]:
        """Return the workers that count toward the quorum of the step.

        A contributor confirms no other's share, except through the cohort's statistics, on which
        a run with `audit_fraction` below 1 relies.
        """
        contributor_ids = {audit.link.worker_id for audit in self.accepted}
        if len(contributor_ids) == 1 or self._tasks.verification.audit_fraction < 1:
            return auditor_ids | contributor_ids
        return auditor_ids

    def _audit_others(self, microbatches: Container[int]) -> None:
        work_items = self._shares.work_items
        unused = [work for index, work in work_items.items() if index not in microbatches]
        audit = audit_unused_results(self._tasks, self._auditors, unused)
        self._background_tasks.append(asyncio.create_task(audit))

    async def _collect_uploads(self, microbatches: list[int]) -> None:
        work_items = [self._shares.work_items[index] for index in microbatches]
        async with asyncio.TaskGroup() as group:
            for share in group_by_worker(work_items):
                group.create_task(self._collect_share(share))

    async def _collect_share(self, share: list[WorkItem]) -> None:
        if (encoded := await self.upload_requests.fetch_upload(share)) is None:
            await self._redo_upload(share)
        else:
            await self._apply_verdict(ShareAudit(self._tasks, self._auditors, share, encoded))

    async def _apply_verdict(self, audit: ShareAudit) -> None:
        verdict = await audit.decide_verdict()
        self._verdicts.setdefault(audit.link.worker_id, set()).add(verdict)
        match verdict:
            case Verdict.ACCEPT:
                self.accepted.append(audit)
                self._resolve_earlier_failure(audit.link.worker_id)
            case Verdict.REDO_UPLOAD:
                await self._redo_upload(audit.share)
            case Verdict.REJECT:
                self._rejected.update(work.microbatch for work in _list_rejected(audit))

    def _resolve_earlier_failure(self, worker_id: int) -> None:
        """If no peer is reliable, a worker gets admitted work in place of its shadow share."""
        detector = self._tasks.pool.detector
        if detector.get_record(worker_id) == self._initial_records[worker_id]:
            detector.pass_shadow_share(worker_id)

    def _has_rejected_result(self, worker_id: int) -> bool:
        """An accepted share lacks the worker's dropped microbatches."""
        return any(
            result.is_refuted or (result.is_violation and not result.is_excused)
            for work in self._shares.work_items.values()
            for result in work.results.values()
            if result.worker_id == worker_id
        )

    async def _redo_upload(self, share: list[WorkItem]) -> None:
        """Have peers supply the weight gradient, so that no other stage's uploads change."""
        if share[0].link in self._shares.active and _list_unconfirmed_microbatches(share):
            # If the operands are the cause, every peer would fail on them in turn.
            self._postponed_shares.append(share)
            return
        self._shares.deactivate_link(share[0].link)
        part_count = max(
            1, min(self._redo_worker_count, len(share), len(self._shares.active.links))
        )
        self._redo_worker_count -= 1
        async with asyncio.TaskGroup() as group:
            for offset in range(part_count):
                self._shares.reassign_work(part := share[offset::part_count])
                group.create_task(self._collect_share(part))

    def _compute_sums(self) -> tuple[Tensor, float, float]:
        """Return the sum of the uploads, its squared norm, and the sum of the admitted losses."""
        codecs = self._tasks.codecs
        uploads = [(audit.encoded,) for audit in self.accepted]
        thread_count = get_task_thread_count(codecs.layout.parameter_count)
        decoders = map_tasks(self._tasks.create_decoder, uploads, thread_count)
        factors = compute_upload_factors(
            [codecs.get_gradient_codec(audit.encoded.codec) for audit in self.accepted],
            [len(audit.share) for audit in self.accepted],
        )
        total, loss_sum = sum_uploads(codecs.layout, decoders, factors), 0.0
        if codecs.layout.is_last:
            outputs = [self._shares.work_items[index].output for index in self.admitted]
            loss_sum = float(codecs.decode_outputs(outputs).mean(dim=1).sum())
        return total, compute_squared_norm(codecs.layout, total), loss_sum


def _list_unconfirmed_microbatches(share: list[WorkItem]) -> list[int]:
    return [work.microbatch for work in share if Direction.BACKWARD not in work.confirmed_operands]


def _list_rejected(audit: ShareAudit) -> list[WorkItem]:
    """A worker that took over from a refuted one keeps the rest of its share."""
    results = (result for work in audit.share for result in work.results.values())
    refuted_ids = {result.worker_id for result in results if result.is_refuted}
    rejected = [work for work in audit.share if refuted_ids.intersection(work.worker_ids)]
    return rejected or audit.share

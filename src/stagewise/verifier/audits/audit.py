"""Asks peers for the digests of some results, until each claim on them has its verdict.

Auditors are drawn after the claims are fixed, and every drawn one must answer or miss its deadline:
colluders would otherwise answer first. Only a full quorum includes an honest worker whoever
answers, so its slow auditors are replaced. Silence means another draw, and never a confirmation.
"""

import asyncio
import functools
from collections import defaultdict
from collections.abc import Container, Sequence

from stagewise.detection.votes import Vote
from stagewise.protocol.trusted import Direction
from stagewise.verifier.audits.auditors import Auditors, Need
from stagewise.verifier.audits.balancer import MovableReview
from stagewise.verifier.audits.gross_results import evict_if_forged, examine_upload, is_result_gross
from stagewise.verifier.audits.requests import ReviewRequest
from stagewise.verifier.scheduling.link import WorkerLink
from stagewise.verifier.tasks import StageTasks
from stagewise.verifier.work_items import Claim, Result, UploadClaim, WorkItem


def start_audit(
    auditors: Auditors,
    work_items: Sequence[WorkItem],
    auditor_count: int,
    upload: UploadClaim | None = None,
    added_links: Sequence[WorkerLink] = (),
) -> asyncio.Future[None]:
    """Set `is_confirmed` of all results of `work_items`, which are the share of any `upload`.

    Each needs at least `auditor_count` reviews, and earlier ones count. `added_links` review all
    of them in any case. Cancelling the returned future does not end the audit.
    """
    task = asyncio.create_task(_Audit(auditors, work_items, auditor_count, upload).run(added_links))
    auditors.audit_tasks.append(task)
    return asyncio.shield(task)


async def run_separate_audit(
    tasks: StageTasks,
    work_items: Sequence[WorkItem],
    upload: UploadClaim | None,
    auditor_count: int,
    added_links: Sequence[WorkerLink] = (),
) -> None:
    """Like `start_audit`, for work that belongs to no step."""
    auditors = Auditors(tasks)
    try:
        await start_audit(auditors, work_items, auditor_count, upload, added_links)
    finally:
        auditors.cancel_audits()


class _Audit:
    def __init__(
        self,
        auditors: Auditors,
        work_items: Sequence[WorkItem],
        auditor_count: int,
        upload: UploadClaim | None,
    ) -> None:
        self._auditors = auditors
        self._auditor_count = auditor_count
        self._work_items = work_items
        self._upload = upload
        self._open: dict[Claim, Sequence[WorkItem]] = {
            result: [work] for work in work_items for result in work.results.values()
        }
        """The claims without a verdict, and the work that a review of each repeats."""
        if upload is not None:
            self._open[upload] = upload.share
        for claim in self._open:
            claim.is_audited |= auditor_count > 0
        repeated = (work for work in work_items if upload and work.may_have_late_reply)
        self._repeated_results = {result for work in repeated for result in work.results.values()}
        self._asked_ids: dict[Claim, set[int]] = defaultdict(set)
        self._replaced_ids: set[int] = set()
        """No review moves back to them. A draw can still need them, if their peers stay silent."""
        self._requests: list[ReviewRequest] = []
        self._has_changed = asyncio.Event()

    async def run(self, added_links: Sequence[WorkerLink]) -> None:
        tasks = self._auditors.tasks
        try:
            for link in added_links:
                self._request_reviews(link, list(self._open))
            while self._open:
                # One seal starts an audit for each worker, and each draw reads all workers.
                await tasks.pool.audit_slicer.wait_for_turn(tasks.host.get_unix_time)
                self._has_changed.clear()
                if self._list_unexamined_results():
                    await self._examine_results()
                elif not self._advance_votes():
                    await self._has_changed.wait()
        finally:
            for request in self._requests:
                request.cancel()
        upload = self._upload
        if upload and not upload.is_confirmed and self._auditors.is_outvoted(upload.worker_id):
            examine_upload(tasks, upload, can_fetch=True)
        await self._examine_results()

    def _list_unexamined_results(self) -> list[tuple[WorkItem, Direction]]:
        """A quiet error must not end the votes on the same worker's gross results."""
        auditors = self._auditors
        if not auditors.has_forgers:
            return []
        return [
            (work, direction)
            for work in self._work_items
            for direction, result in work.results.items()
            if self._needs_examination(result)
            and not auditors.tasks.pool.detector.is_evicted(result.worker_id)
        ]

    def _needs_examination(self, result: Result) -> bool:
        if result.is_gross is not None:
            return result.is_gross and bool(result.refutation) and not result.is_compared
        is_rejected = result in self._open and self._auditors.is_rejected(result)
        return bool(result.refutation) or is_rejected

    async def _examine_results(self) -> None:
        tasks = self._auditors.tasks
        while unexamined := self._list_unexamined_results():
            work, direction = unexamined[0]
            if (result := work.results[direction]).is_gross is None:
                result.is_gross = await is_result_gross(tasks, work, direction)
            else:
                result.is_compared = True
                await evict_if_forged(tasks, work, direction)

    def _advance_votes(self) -> bool:
        """Request the missing reviews. Return whether a claim got its verdict instead."""
        auditors = self._auditors
        for claim in list(self._open):
            if auditors.is_rejected(claim):
                claim.is_confirmed = False
                del self._open[claim]
            elif self._is_refuted_only_by_claimant(claim):
                auditors.refute_claim(claim, self._close_claim(claim), "its own repetition")
                return True
        disputed, votes = self._create_votes()
        if disputed:
            auditors.record_dispute(disputed)
        # A quorum has an honest worker, so a dispute need not wait for all that were asked.
        if not (disputed and votes[disputed].count_missing_digests() <= 0):
            self._draw_auditors(votes)
            if any(not item.pending_claims.isdisjoint(votes) for item in self._requests):
                return False
        for claim, vote in votes.items():
            auditors.conclude_vote(claim, self._close_claim(claim), vote)
        return True

    def _is_refuted_only_by_claimant(self, claim: Claim) -> bool:
        """A quorum takes precedence, because only it shows which of the two digests is wrong."""
        if claim.reviews.get(claim.worker_id, claim).digest == claim.digest:
            return False
        auditors = self._auditors
        vote = self._create_vote(claim, auditors.collect_excluded_ids())
        is_outvoted = claim.worker_id in vote.decide_claim().outvoted_ids
        return not is_outvoted or vote.count_missing_digests() > 0

    def _create_vote(self, claim: Claim, excluded_ids: Container[int]) -> Vote:
        """The digests of a repeated task must suffice for a strike, after the weights are gone."""
        count = self._auditor_count
        if claim in self._repeated_results:
            count = max(count, self._auditors.quorum.decisive_count)
        return self._auditors.create_vote(claim, count, excluded_ids)

    def _create_votes(self) -> tuple[Claim | None, dict[Claim, Vote]]:
        """Return the first disputed claim with only its vote, or else the votes of all claims.

        One dispute usually settles the others, and that of a hand-off costs the least.
        """
        auditors = self._auditors
        excluded_ids = auditors.collect_excluded_ids()
        for claim in self._open:
            if auditors.is_contradicted(claim, excluded_ids) and (
                (vote := self._create_vote(claim, excluded_ids)).is_disputed
            ):
                return claim, {claim: vote}
        # Without a dispute, claims that differ only in their digests have equivalent votes.
        votes, shared_votes = dict[Claim, Vote](), dict[object, Vote]()
        for claim in self._open:
            is_special = claim.flag or claim in self._repeated_results
            key = claim if is_special else (claim.worker_id, *claim.reviews)
            if key not in shared_votes:
                shared_votes[key] = self._create_vote(claim, excluded_ids)
            votes[claim] = shared_votes[key]
        return None, votes

    def _draw_auditors(self, votes: dict[Claim, Vote]) -> None:
        distinct_votes = {id(vote): vote for vote in votes.values()}
        counts = {key: vote.count_missing_digests() for key, vote in distinct_votes.items()}
        missing_counts = {claim: counts[id(vote)] for claim, vote in votes.items()}

        def count_unrequested(claim: Claim) -> int:
            return max(0, missing_counts[claim] - self._count_pending(claim))

        def can_review(link: WorkerLink, claim: Claim) -> bool:
            return link.worker_id not in self._collect_voter_ids(claim)

        can_replace = self._auditors.can_replace_auditors
        # The upload comes first, because its reviews include those of all hand-offs.
        incomplete = [claim for claim in reversed(votes) if missing_counts[claim] > 0]
        for claim in incomplete:
            while links := self._draw_links(claim, votes[claim], count_unrequested(claim)):
                for link in links:
                    others = [] if claim is self._upload else filter(count_unrequested, incomplete)
                    claims = [claim, *(item for item in others if can_review(link, item))]
                    can_move = all(map(can_replace, map(votes.__getitem__, claims)))
                    self._request_reviews(link, claims, can_move)

    def _draw_links(self, claim: Claim, vote: Vote, count: int) -> list[WorkerLink]:
        if not count:
            return []
        quorum, pending_count = vote.quorum, self._count_pending(claim)
        is_last_resort = not (pending_count or vote.can_omit_slow_voters())
        need = Need.REQUIRED
        if is_last_resort:
            need = Need.MAJORITY if vote.decide_claim().is_decided else Need.LAST_RESORT
        if not vote.is_disputed:
            lacking_count = quorum.decisive_count - len(vote.digests)
            if lacking_count > pending_count:
                count = min(count, lacking_count - pending_count)
            elif lacking_count > 0:
                need = Need.OPTIONAL
            elif not is_last_resort:
                return []
        links = self._auditors.draw_auditors(
            count, len(self._open[claim]), self._collect_voter_ids(claim), need
        )
        has_repeated = claim.worker_id in (*claim.reviews, *self._asked_ids[claim])
        can_repeat = vote.is_disputed or claim.worker_id in quorum.trusted_ids
        if links or has_repeated or not (is_last_resort and can_repeat):
            return links
        return list(filter(None, [self._auditors.find_link(claim.worker_id)]))

    def _request_reviews(
        self, link: WorkerLink, claims: list[Claim], can_move: bool = False
    ) -> None:
        upload = self._upload if self._upload in claims else None
        work_items = list({work: None for claim in claims for work in self._open[claim]})
        request = ReviewRequest(
            self._auditors,
            link,
            upload.share if upload else work_items,
            upload,
            self._has_changed.set,
        )
        self._requests.append(request)
        for claim in request.pending_claims:
            self._asked_ids[claim].add(link.worker_id)
        if can_move:
            list_targets = functools.partial(self._list_move_targets, request)
            move = functools.partial(self._move_reviews, request)
            review = MovableReview(link, len(work_items), request.has_begun, list_targets, move)
            self._auditors.balancer.add_review(request, review)

    def _list_pending_claims(self, request: ReviewRequest) -> list[Claim]:
        """A review of the upload includes those of all hand-offs."""
        claims = [claim for claim in self._open if claim in request.pending_claims]
        return claims[-1:] if self._upload in claims else claims

    def _list_move_targets(self, request: ReviewRequest) -> list[WorkerLink]:
        if not (claims := self._list_pending_claims(request)):
            return []
        excluded_ids = self._replaced_ids.union(*map(self._collect_voter_ids, claims))
        links = self._auditors.list_preferred_links()
        return [link for link in links if link.worker_id not in excluded_ids]

    def _move_reviews(self, request: ReviewRequest, target: WorkerLink) -> None:
        claims, worker_id = self._list_pending_claims(request), request.link.worker_id
        for claim in request.pending_claims:
            self._asked_ids[claim].discard(worker_id)
        self._replaced_ids.add(worker_id)
        request.cancel()
        self._requests.remove(request)
        self._request_reviews(target, claims, can_move=True)
        self._has_changed.set()

    def _count_pending(self, claim: Claim) -> int:
        return sum(claim in request.pending_claims for request in self._requests)

    def _collect_voter_ids(self, claim: Claim) -> set[int]:
        """Return the workers that have sent a digest, were asked for one, or may not send one."""
        ineligible_ids = self._auditors.list_ineligible_ids(claim)
        return {claim.worker_id, *claim.reviews, *self._asked_ids[claim], *ineligible_ids}

    def _close_claim(self, claim: Claim) -> str:
        """Remove `claim` from the open ones, and return the name of its result."""
        work = self._open.pop(claim)[0]
        if claim is self._upload:
            return "weight gradient"
        if claim is not work.results[Direction.FORWARD]:
            return "input gradient"
        return "loss" if self._auditors.tasks.codecs.layout.is_last else "activation"

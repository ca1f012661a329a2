"""Streams operands to one auditor, and attaches its digests to the claims."""

import asyncio
from collections.abc import Callable, Iterator, Sequence

from stagewise.protocol.payloads import Payload
from stagewise.protocol.trusted import Direction
from stagewise.protocol.worker import DIGEST_SIZE, Audit, Digests
from stagewise.verifier.audits.auditors import Auditors
from stagewise.verifier.scheduling.link import Queue, WorkerLink
from stagewise.verifier.scheduling.timing import RequestCost, RequestKind
from stagewise.verifier.work_items import Claim, Review, UploadClaim, WorkItem, collect_operands


class ReviewRequest:
    """One auditor's repetition of `work_items`, which are the share of `upload` if that is set.

    It calls `on_change` when a review contradicts a claim, and when no further one will arrive.
    """

    def __init__(
        self,
        auditors: Auditors,
        link: WorkerLink,
        work_items: Sequence[WorkItem],
        upload: UploadClaim | None,
        on_change: Callable[[], None],
    ) -> None:
        self.link = link
        self._auditors = auditors
        self._tasks = tasks = auditors.tasks
        self._origin = tasks.get_origin(link)
        self._on_change = on_change
        self.pending_claims: set[Claim] = set()
        self._replies: dict[asyncio.Future[Digests | None], list[Claim]] = {}
        for request, claims in self._create_parts(work_items, upload):
            kind = RequestKind.UPLOAD_AUDIT if request.upload_format else RequestKind.AUDIT
            # The digests get no time of their own, because the draw ignores uplinks.
            cost = RequestCost(kind, request.get_payload_size(), 0, len(request.operands.inputs))
            reply = tasks.send_task(link, request, Digests, cost, Queue.AUDITS)
            reply.add_done_callback(self._add_reviews)
            self._replies[reply] = claims
            self.pending_claims.update(claims)
        self._part_count = len(self._replies)

    def has_begun(self) -> bool:
        sent = (request.result for request in self.link.pending)
        return len(self._replies) < self._part_count or not self._replies.keys().isdisjoint(sent)

    def cancel(self) -> None:
        self.pending_claims.clear()
        self._auditors.balancer.remove_review(self)
        while self._replies:
            self._replies.popitem()[0].cancel()

    def _create_parts(
        self, work_items: Sequence[WorkItem], upload: UploadClaim | None
    ) -> Iterator[tuple[Audit[Payload], list[Claim]]]:
        """Yield each request, and the claims in the order of its digests."""
        tasks, size = self._tasks, self._tasks.count_bulk_microbatches(self.link)
        for directions in ([Direction.FORWARD], list(Direction)):
            group = [work for work in work_items if len(work.results) == len(directions)]
            for start in range(0, len(group), size):
                part = group[start : start + size]
                claims: list[Claim] = [work.results[key] for key in directions for work in part]
                upload_format = None
                if upload is not None and start + size >= len(group):
                    upload_format = upload.upload_format
                    claims.append(upload)
                operands, summed_count = collect_operands(part), None if upload is None else start
                yield (
                    Audit(tasks.attempt, tasks.replica_hash, operands, summed_count, upload_format),
                    claims,
                )

    def _add_reviews(self, future: asyncio.Future[Digests | None]) -> None:
        if (claims := self._replies.pop(future, None)) is None:
            return
        reply, expected = future.result(), [DIGEST_SIZE * len(claims)]
        if reply is None or not self._tasks.check_sizes(
            self.link, self._origin, [reply.content], expected
        ):
            self._auditors.silent_ids.add(self.link.worker_id)
            self.cancel()
            return self._on_change()
        self.pending_claims.difference_update(claims)
        if not self._replies:
            self._auditors.balancer.remove_review(self)
        is_contradicted = False
        for index, claim in enumerate(claims):
            digest = reply.content[index * DIGEST_SIZE : (index + 1) * DIGEST_SIZE]
            # An auditor cannot retract its review.
            claim.reviews.setdefault(self.link.worker_id, Review(digest, self._origin))
            is_contradicted |= digest != claim.digest
        last = claims[-1]
        if isinstance(last, UploadClaim) and last.on_equal_review and not is_contradicted:
            last.on_equal_review(self.link)
        if is_contradicted or not self._replies:
            self._on_change()

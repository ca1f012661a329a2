"""Requests a slow worker's upload as soon as its own share is through the backward pass.

Slow workers have small shares, which end before the stage's flow does, so the longest uploads
start first. Such an upload is used only if it covers exactly the work items that `Reduction` asks
for. A large share too often contains a microbatch that another stage drops, so the other workers
upload after the flow. See journal/scheduler.md.
"""

import asyncio
from collections.abc import Iterable

from stagewise.verifier.attempt.shares import Shares
from stagewise.verifier.attempt.tasks import EncodedGradient
from stagewise.verifier.attempt.work_items import WorkItem, group_by_worker
from stagewise.verifier.scheduling.link import WorkerLink

# With more drops than this, other stages probably drop more, and early uploads would be wasted.
MIN_EARLY_UPLOAD_FRACTION = 0.95


class UploadRequests:
    """The upload requests of one attempt at one stage."""

    def __init__(self, shares: Shares) -> None:
        self._shares = shares
        self.is_early = True
        """False once the Reduce phase has begun, so that no spare time is left."""
        self._slow_links: set[WorkerLink] = set()
        """The workers whose upload should start early, and has not yet."""
        self._microbatch_count = 0
        self._sealed_shares: dict[WorkerLink, list[WorkItem]] | None = None
        self._returned: set[WorkItem] = set()
        self._requests: dict[frozenset[WorkItem], asyncio.Task[EncodedGradient | None]] = {}
        self._senders: dict[frozenset[WorkItem], WorkerLink] = {}

    def begin_flow(self, microbatch_count: int) -> None:
        self._microbatch_count = microbatch_count
        links, capacity = self._shares.active.links.values(), self._shares.pool.capacity
        self._slow_links = {link for link in links if capacity.compute_upload_delay(link) > 0}

    def record_forward_seal(self, passed: list[WorkItem]) -> None:
        if len(passed) < MIN_EARLY_UPLOAD_FRACTION * self._microbatch_count:
            passed = []
        self._sealed_shares = {share[0].link: share for share in group_by_worker(passed)}
        self._request_finished_shares(self._sealed_shares)

    def record_backward_results(self, work_items: list[WorkItem]) -> None:
        self._returned.update(work_items)
        self._request_finished_shares(work.link for work in work_items)

    async def fetch_upload(self, work_items: list[WorkItem]) -> EncodedGradient | None:
        """Return the upload for one worker's `work_items`, or None if it does not deliver."""
        key = frozenset(work_items)
        # A peer that takes over the same work items must not be judged on another's upload.
        if key in self._requests and all(work.link is self._senders[key] for work in key):
            return await self._requests.pop(key)
        return await self._request_upload(work_items)

    def cancel(self) -> None:
        for request in self._requests.values():
            request.cancel()

    def _request_finished_shares(self, links: Iterable[WorkerLink]) -> None:
        for link in filter(self._slow_links.__contains__, links):
            if self._sealed_shares is None:  # At the last stages, the seal ends the flow.
                share = self._shares.find_complete_share(link, self._microbatch_count)
            else:
                share = self._sealed_shares.get(link, [])
            share = [work for work in share if not work.is_held_out]
            is_reassigned = any(work.link is not link for work in share)
            if share and not is_reassigned and self._returned.issuperset(share):
                self._slow_links.remove(link)
                self._requests[frozenset(share)] = asyncio.create_task(self._request_upload(share))
                self._senders[frozenset(share)] = link

    async def _request_upload(self, work_items: list[WorkItem]) -> EncodedGradient | None:
        link, tasks, pool = work_items[0].link, self._shares.tasks, self._shares.pool
        codec = pool.capacity.choose_gradient_codec(link, self.is_early)
        await pool.upload_budget.reserve_bytes(tasks.attempt, pool.upload_sizes[codec])
        if link not in self._shares.active:
            return None
        return await tasks.request_upload(work_items, codec)

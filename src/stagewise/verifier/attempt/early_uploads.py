"""Starts a slow worker's upload as soon as its own share is through the backward pass.

Slow workers have small shares, which end before the stage's flow does, so the longest uploads
start first. A large share too often contains a microbatch that another stage drops, so the other
workers upload after the flow. See journal/scheduler.md.
"""

from collections.abc import Callable, Iterable

from stagewise.verifier.attempt.shares import Shares
from stagewise.verifier.scheduling.link import WorkerLink
from stagewise.verifier.work_items import WorkItem, group_by_worker

# With more drops than this, other stages probably drop more, and early uploads would be wasted.
MIN_EARLY_UPLOAD_FRACTION = 0.95


class EarlyUploads:
    """Follows the flow of one attempt at one stage."""

    def __init__(
        self, shares: Shares, microbatch_count: int, start_upload: Callable[[list[WorkItem]], None]
    ) -> None:
        self._shares = shares
        self._microbatch_count = microbatch_count
        self._start_upload = start_upload
        compute_delay = shares.pool.capacity.compute_upload_delay
        links = shares.active.links.values()
        self._slow_links = {link for link in links if compute_delay(link.timing) > 0}
        """The workers whose upload should start early, and has not yet."""
        self._sealed_shares: dict[WorkerLink, list[WorkItem]] | None = None
        self._returned: set[WorkItem] = set()

    def record_forward_seal(self, passed: list[WorkItem]) -> None:
        if len(passed) < MIN_EARLY_UPLOAD_FRACTION * self._microbatch_count:
            passed = []
        self._sealed_shares = {share[0].link: share for share in group_by_worker(passed)}
        self._start_finished_shares(self._sealed_shares)

    def record_backward_results(self, work_items: list[WorkItem]) -> None:
        self._returned.update(work_items)
        self._start_finished_shares(work.link for work in work_items)

    def _start_finished_shares(self, links: Iterable[WorkerLink]) -> None:
        for link in filter(self._slow_links.__contains__, links):
            if self._sealed_shares is None:  # At the last stages, the seal ends the flow.
                share = self._shares.find_complete_share(link, self._microbatch_count)
            else:
                share = self._sealed_shares.get(link, [])
            share = [work for work in share if not work.is_held_out]
            is_reassigned = any(work.link is not link for work in share)
            is_complete = not is_reassigned and self._returned.issuperset(share)
            if share and is_complete and link in self._shares.active:
                self._slow_links.remove(link)
                self._start_upload(share)

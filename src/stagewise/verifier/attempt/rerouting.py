"""Moves work from a slowed link whose queue has become much longer than those of its peers.

That is no failure. Requests that were already sent are repeated on a peer, and keep their
deadlines. See journal/changing-links.md.
"""

import asyncio
import operator
import statistics
from collections.abc import Sequence

from stagewise.protocol.worker import Backward, Forward, Upload
from stagewise.verifier.attempt.shares import Shares
from stagewise.verifier.scheduling.deadlines import MIN_GRACE_SECONDS, TIMER_SECONDS
from stagewise.verifier.scheduling.link import WorkerLink
from stagewise.verifier.scheduling.pacing import sum_loads
from stagewise.verifier.scheduling.timing import DEADLINE_RATIO, RequestCost, RequestKind
from stagewise.verifier.work_items import WorkItem, group_by_worker

MAX_DELAY_RATIO = 2
"""A hand-off may wait for this multiple of the time that it would take on the median worker."""


class Rerouting:
    """Watches the active workers of one attempt."""

    def __init__(self, shares: Shares, microbatch_count: int) -> None:
        self._shares = shares
        self._tasks = shares.tasks
        self._assigned_count = microbatch_count
        """A moved microbatch also keeps its memory on the first worker."""
        self._superseded: set[WorkItem] = set()
        self.is_flow_running = True
        """Later passes, such as that of the known losses, belong to no share."""
        self._planned_speeds = {link: link.timing.speed for link in shares.active.links.values()}
        size = shares.tasks.codecs.hand_off_size
        self._cost = RequestCost(RequestKind.BACKWARD, size, size)

    async def watch_links(self) -> None:
        """Run until the attempt ends."""
        while self._shares.active.links:
            self._update_delayed_links()
            await asyncio.sleep(TIMER_SECONDS)

    def approve_move(self, link: WorkerLink, microbatch_count: int) -> bool:
        """Return whether this many microbatches leave `link`, and reserve memory for them."""
        shares, count = self._shares, self._assigned_count + microbatch_count
        if link not in shares.delayed_links or not shares.has_preferred_link(microbatch_count):
            return False
        peers = (peer for peer in shares.active.links.values() if peer not in shares.delayed_links)
        if sum(peer.max_share_size for peer in peers) < count:
            return False
        self._assigned_count = count
        return True

    def release_delayed_shares(self) -> None:
        """Call it at the end of the flow. Their uploads would wait, so they join those of peers."""
        shares = self._shares
        for share in group_by_worker(shares.work_items.values()):
            if (link := share[0].link) in shares.active and self.approve_move(link, len(share)):
                del shares.active.links[link.worker_id]

    def pop_superseded(self, work_items: Sequence[WorkItem]) -> bool:
        """Return whether their request has ended without a reply only to be repeated on a peer."""
        is_superseded = not self._superseded.isdisjoint(work_items)
        self._superseded.difference_update(work_items)
        return is_superseded

    def _update_delayed_links(self) -> None:
        shares, cost = self._shares, self._cost
        links, shares.delayed_links = shares.active.links.values(), set()
        if not (slowed := list(filter(self._has_slowed_down, links))):
            return
        seconds = {
            link: link.predict_wait_seconds(self._tasks.replica_hash)
            + link.timing.speed.predict_seconds(cost)
            for link in links
        }
        limit = statistics.median_low(seconds.values() or [0.0])
        limit += shares.pool.typical_overheads.predict_seconds(cost)
        limit = MAX_DELAY_RATIO * limit + MIN_GRACE_SECONDS
        delayed = [
            link
            for link in slowed
            if seconds[link] > limit
            and link.worker_id not in shares.required_ids
            and shares.pool.can_replace(link)
        ]
        shares.delayed_links = set(delayed)
        for link in delayed:
            if self.is_flow_running:
                self._supersede_hand_offs(link, limit)
            # Its repetition costs peers further uploads.
            self._supersede_upload(link, limit + shares.pool.capacity.upload_budget_seconds)

    def _has_slowed_down(self, link: WorkerLink) -> bool:
        """Compare the times of its queue and one hand-off, which may both be long by plan.

        A lower rate alone shows nothing: the deltas of each step also fill the trusted node's link.
        """
        timing, planned = link.timing, self._planned_speeds[link]
        ratios = timing.downlink / planned.downlink, 1.0, timing.uplink / planned.uplink
        is_waiting = bool(link.pending) and link.waited_seconds > MIN_GRACE_SECONDS
        late_seconds = is_waiting and max(0.0, link.waited_seconds - link.compute_allowed_seconds())
        if not late_seconds and DEADLINE_RATIO * min(ratios) >= 1:
            return False
        loads = link.list_loads(self._tasks.replica_hash)
        load = sum_loads([*loads, timing.predict_load(self._cost)])
        return max(load) + late_seconds > DEADLINE_RATIO * max(map(operator.mul, load, ratios))

    def _supersede_hand_offs(self, link: WorkerLink, max_seconds: float) -> None:
        """An early `Backward` moves with its `Forward`, without which the worker would fail it."""
        moved: set[int] = set()
        for request in link.list_delayed_requests(max_seconds):
            message = request.message
            if (
                not isinstance(message, Forward | Backward)
                or message.attempt != self._tasks.attempt
            ):
                continue
            if moved.issuperset(message.microbatches):
                link.supersede_request(request)
            elif self.approve_move(link, len(message.microbatches)):
                moved.update(message.microbatches)
                for work in map(self._shares.work_items.__getitem__, message.microbatches):
                    work.may_have_late_reply |= request in link.pending
                    self._superseded.add(work)
                link.supersede_request(request)

    def _supersede_upload(self, link: WorkerLink, max_seconds: float) -> None:
        """Auditors can send the bytes of an upload only after its claim."""
        for request in link.list_delayed_requests(max_seconds):
            message = request.message
            if (
                isinstance(message, Upload)
                and message.attempt == self._tasks.attempt
                and self.approve_move(link, len(message.microbatches))
            ):
                self._shares.active.links.pop(link.worker_id, None)
                link.supersede_request(request)
